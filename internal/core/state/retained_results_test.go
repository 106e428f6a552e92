package state

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rookline/lockcell/internal/core/state/codec"
	"github.com/rookline/lockcell/internal/core/state/files"
	"github.com/rookline/lockcell/internal/protocol/logwire"
	"github.com/rookline/lockcell/internal/protocol/wire"
	"github.com/rookline/lockcell/internal/storage/kv"
)

func TestPrincipalWithoutRulesUsesNoStorageQuota(t *testing.T) {
	h := newHarness(t, 0)
	request := newRequest(&wire.CloseSession{SessionId: 12345})
	request.Id = &wire.RequestId{Key: "key"}
	responses := h.applyLogEntry(newLogEntry(&logwire.Caller{Principal: "removed"}, request, request))
	require.Equal(t, wire.Code_SESSION_EXPIRED, responses[0].GetError().GetCode())
	require.True(t, responses[1].Deduplicated)
	require.Zero(t, h.Usage().StoredBytes)
}

func TestEachResultExpiresOnTimeAfterTheRetentionChanges(t *testing.T) {
	const resultCount = 600
	for _, h := range []*harness{newHarness(t, 0), newFormat2Harness(t)} {
		retentions := []time.Duration{
			wire.MaxResultRetention, time.Hour, 2 * time.Hour, wire.MinResultRetention, 30 * time.Minute,
		}
		for index, retention := range retentions {
			if index == len(retentions)-1 {
				h.applyLogEntry(&logwire.Entry{StateFormat: FormatVersion})
			}
			h.retainResults(resultCount, retention)
		}
		for index, retention := range slices.Sorted(slices.Values(retentions)) {
			for expiredCount, advance := range []time.Duration{retention - h.Position().LeaseClock, 1} {
				h.reopen()
				require.True(t, h.Position().NeedsClock)
				h.advanceClock(advance)
				h.completeDueWork()
				require.Equal(t, (len(retentions)-index-expiredCount)*resultCount, h.countKeys(codec.KindCallerResult),
					"at %v", h.Position().LeaseClock)
			}
		}
		require.False(t, h.Position().NeedsClock)
		require.Zero(t, h.countKeys(codec.KindResultRun)+h.countKeys(codec.KindResultQueue))
		require.Equal(t, files.GetChargedBytes("/keyed", 0), h.Usage().StoredBytes)
	}
}

// corruptResultStore fails the checksum of every stored result of a keyed request.
type corruptResultStore struct{ kv.Store }

func (s corruptResultStore) NewBatch() kv.Batch { return corruptResultBatch{s.Store.NewBatch()} }

type corruptResultBatch struct{ kv.Batch }

func (b corruptResultBatch) Get(key []byte, read func([]byte) error) (bool, error) {
	if key[0] == codec.KindCallerResult {
		return false, kv.ErrCorrupt
	}
	return b.Batch.Get(key, read)
}

func TestUnreadableResultExpiresWithTheEffectsOfAnIntactOne(t *testing.T) {
	intact, damaged := newHarness(t, 0), newHarness(t, 0)
	intact.retainResults(1, time.Hour)
	damaged.retainResults(1, time.Hour)
	damaged.Machine = openHarness(t, corruptResultStore{damaged.store}, damaged.tx.Bounds).Machine
	for _, h := range []*harness{intact, damaged} {
		h.advanceClock(2 * time.Hour)
		h.completeDueWork()
		require.Zero(t, h.countKeys(codec.KindCallerResult))
	}
	require.Equal(t, intact.Position().Checksum, damaged.Position().Checksum)
	require.ErrorIs(t, damaged.Damage(), kv.ErrCorrupt)
}
