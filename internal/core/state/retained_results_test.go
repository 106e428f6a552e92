package state

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rookline/lockcell/internal/protocol/wire"
)

func TestPrincipalWithoutRulesUsesNoStorageQuota(t *testing.T) {
	h := newHarness(t, 0)
	request := newRequest(&wire.CloseSession{SessionId: 12345})
	request.Id = &wire.RequestId{Key: "key"}
	responses := h.applyLogEntry(newLogEntry(&wire.Caller{Principal: "removed"}, request, request))
	require.Equal(t, wire.Code_SESSION_EXPIRED, responses[0].GetError().GetCode())
	require.True(t, responses[1].Deduplicated)
	require.Zero(t, h.Usage().StoredBytes)
}

func TestEachResultExpiresOnTimeAfterTheRetentionChanges(t *testing.T) {
	const resultCount = 600
	for _, h := range []*harness{newHarness(t, 0), newFormat2Harness(t)} {
		retentions := []time.Duration{wire.MaxResultRetention, time.Hour, 2 * time.Hour, wire.MinResultRetention, 30 * time.Minute}
		for index, retention := range retentions {
			if index == len(retentions)-1 {
				h.applyLogEntry(&wire.Entry{StateFormat: FormatVersion})
			}
			h.retainResults(resultCount, retention)
		}
		for index, retention := range slices.Sorted(slices.Values(retentions)) {
			for expiredCount, advance := range []time.Duration{retention - h.Position().LeaseClock, 1} {
				h.reopen()
				require.True(t, h.Position().NeedsClock)
				h.advanceClock(advance)
				h.completeDueWork()
				require.Equal(t, (len(retentions)-index-expiredCount)*resultCount, h.countKeys(kindCallerResult), "at %v", h.Position().LeaseClock)
			}
		}
		require.False(t, h.Position().NeedsClock)
		require.Zero(t, h.countKeys(kindResultRun)+h.countKeys(kindResultQueue))
		require.Equal(t, getChargedFileBytes("/keyed", 0), h.Usage().StoredBytes)
	}
}
