package state

import (
	"cmp"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rookline/lockcell/internal/core/state/codec"
	"github.com/rookline/lockcell/internal/core/state/sessions"
	"github.com/rookline/lockcell/internal/core/state/slab"
	"github.com/rookline/lockcell/internal/protocol/logwire"
	"github.com/rookline/lockcell/internal/protocol/wire"
	"github.com/rookline/lockcell/internal/storage/kv"
)

// TestSessionsExpireInOrderOfDeadline has more sessions than share a timer, and reuses their records
// with other leases. Each entry removes one due session, which must be the earliest.
func TestSessionsExpireInOrderOfDeadline(t *testing.T) {
	h := newHarness(t, 0)
	h.tx.Bounds.MaxExpiryWorkPerEntry = 1
	random := rand.New(rand.NewPCG(1, 2))
	deadlines, leases := map[uint64]time.Duration{}, map[uint64]time.Duration{}
	var now time.Duration
	for step := range 4000 {
		advance := time.Duration(random.IntN(2)) * 20 * time.Millisecond
		now += advance
		id := h.tx.Header.SessionID - random.Uint64N(min(h.tx.Header.SessionID+1, 300))
		var request *wire.Request
		switch isAlive, choice := deadlines[id] > now, random.IntN(4); {
		case isAlive && choice == 0:
			request = newRequest(&wire.CloseSession{SessionId: id})
			delete(deadlines, id)
		case isAlive:
			request, deadlines[id] = newRequest(&wire.RenewSessions{SessionIds: []uint64{id}}), now+leases[id]
		default:
			id = h.tx.Header.SessionID + 1
			leases[id] = time.Duration(1+random.IntN(8)) * time.Second
			request, deadlines[id] = newRequest(&wire.CreateSession{LeaseMs: uint32(leases[id].Milliseconds())}),
				now+leases[id]
		}
		entry := newLogEntry(nil, request)
		entry.ClockAdvanceNs = int64(advance)
		require.Nil(t, h.applyLogEntry(entry)[0].Error)
		expected := slices.Sorted(maps.Keys(deadlines))
		if len(expected) > 0 {
			earliest := slices.MinFunc(expected,
				func(a, b uint64) int { return cmp.Compare(deadlines[a], deadlines[b]) })
			if deadlines[earliest] <= now {
				delete(deadlines, earliest)
				expected = slices.DeleteFunc(expected, func(id uint64) bool { return id == earliest })
			}
		}
		hasID := func(id uint64, r slab.Reference) bool { return h.sessions.Get(r).ID == id }
		require.True(t, slices.EqualFunc(expected, h.sessions.ListInOrder(), hasID), "sessions after step %d", step)
		if step%1000 == 999 {
			h.reopen()
		}
	}
	require.Greater(t, len(deadlines), 4*sessions.CountPerTimer)
}

// newFleetEntries returns entries in which each of sessionCount sessions, of three principals, joins
// a lock and renews twice.
func newFleetEntries(sessionCount uint64) (entries []*logwire.Entry) {
	for id := uint64(1); id <= sessionCount; id++ {
		acquire := newRequest(&wire.Acquire{
			Path: fmt.Sprint("/shards/", id*7919%(sessionCount/2)), SessionId: id, Wait: true,
		})
		acquire.Id = &wire.RequestId{SessionId: id, Number: 1}
		entry := newLogEntry(&logwire.Caller{Principal: fmt.Sprint("principal-", id%3), Operator: true},
			newRequest(&wire.CreateSession{Nonce: fmt.Appendf(nil, "%016d", id)}), acquire,
			newRequest(&wire.RenewSessions{SessionIds: []uint64{id, id - min(id, 300)}}))
		entry.ClockAdvanceNs = int64(time.Millisecond)
		entries = append(entries, entry)
	}
	return entries
}

// TestLongApplyAndReopeningChangeNoResult applies the same entries twice, so that the second pass
// finds each session, nonce and result again, and then lets all sessions expire.
func TestLongApplyAndReopeningChangeNoResult(t *testing.T) {
	const sessionCount = 1024
	single, grouped := newHarness(t, 0), newHarness(t, 0)
	fleet := newFleetEntries(sessionCount)
	expiry := slices.Repeat([]*logwire.Entry{{ClockAdvanceNs: int64(100 * time.Millisecond)}}, 200)
	for _, entries := range [][]*logwire.Entry{fleet, fleet, expiry} {
		actual := grouped.applyLogEntries(entries...)
		require.Len(t, actual.Checksums, len(entries))
		for index, entry := range entries {
			expected := single.applyLogEntries(entry)
			require.Equal(t, expected.Checksums[0], actual.Checksums[index])
			for _, result := range expected.Results {
				require.Nil(t, result.Response.Error)
				require.Equal(t, wire.AppendMessage(nil, result.Response),
					wire.AppendMessage(nil, actual.Results[0].Response))
				actual.Results = actual.Results[1:]
			}
		}
		require.Equal(t, single.getDigest(), grouped.getDigest())
		grouped.reopen()
	}
	require.EqualValues(t, sessionCount, grouped.tx.Header.SessionID)
	require.Zero(t, single.Usage().SessionCount)
	require.True(t, single.sessions.IsEmpty())
}

func TestOpenRejectsLeasesThatDoNotMatchTheSessions(t *testing.T) {
	h := newHarness(t, 0)
	sessionID := h.openSession("")
	for name, leaseOwnerIDs := range map[string][]uint64{
		"none": nil, "another": {sessionID + 1}, "extra": {sessionID, sessionID + 1},
	} {
		store := h.store.(*kv.MemoryStore).Clone()
		batch := store.NewBatch()
		batch.Delete(codec.BuildNumberKey(nil, codec.KindSessionLease, sessionID))
		for _, id := range leaseOwnerIDs {
			batch.Set(codec.BuildNumberKey(nil, codec.KindSessionLease, id), []byte{1, 0, 0, 0, 0})
		}
		require.NoError(t, batch.Commit(0))
		_, err := Open(store)
		require.ErrorIs(t, err, kv.ErrCorrupt, name)
	}
}
