package state

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rookline/lockcell/internal/protocol/logwire"
	"github.com/rookline/lockcell/internal/protocol/wire"
)

func TestWaitersAreGrantedOnlyWhileAcquiresAreAccepted(t *testing.T) {
	const pressure = logwire.DiskPressure_DISK_PRESSURE_REFUSE_ACQUIRES
	h := newHarness(t, 0)
	var sessionIDs []uint64
	for range 4 {
		sessionID := h.submitUnderPressure(0, nil, newRequest(&wire.CreateSession{})).GetSession().Id
		h.requireSuccess(newRequest(&wire.Acquire{Path: "/lock", SessionId: sessionID, Wait: true}))
		sessionIDs = append(sessionIDs, sessionID)
		if len(sessionIDs) <= 2 {
			h.requireSuccess(newRequest(&wire.Acquire{Path: "/abandoned", SessionId: sessionID, Wait: true}))
		}
	}
	getLock := func() *wire.LockInfo { return h.Read(newRequest(&wire.GetLock{Path: "/lock"}), nil).GetLock() }
	for _, sessionID := range sessionIDs[:2] {
		require.Nil(t, h.submitUnderPressure(pressure, nil, newRequest(&wire.CloseSession{SessionId: sessionID})).Error)
		h.reopen()
		output := h.applyLogEntries(&logwire.Entry{DiskPressure: pressure, ClockAdvanceNs: int64(time.Second)})
		require.False(t, output.Position.HasDueWork, "the primary would propose entries without a pause")
		require.Empty(t, getLock().Holders)
	}
	require.EqualValues(t, 1, h.tx.Header.DelayCount, "a lock without waiters keeps no record")

	h.reopen()
	responses := h.applyLogEntry(newLogEntry(nil, newRequest(&wire.Acquire{Path: "/lock", SessionId: sessionIDs[3]})))
	require.Equal(t, wire.Code_LOCK_HELD, responses[0].GetError().GetCode())
	require.Equal(t, sessionIDs[2], getLock().Holders[0].SessionId)
	require.Len(t, getLock().Waiters, 1)
	require.Zero(t, h.tx.Header.DelayCount)
	h.getDigest()
}

// A refusal would say that the session has no claim.
func TestRepeatedAcquireIsNotRefusedForDiskSpace(t *testing.T) {
	for _, pressure := range []logwire.DiskPressure{logwire.DiskPressure_DISK_PRESSURE_REFUSE_ACQUIRES, refuseGrowth} {
		h := newHarness(t, 0)
		var sessionIDs []uint64
		for range 3 {
			sessionIDs = append(sessionIDs,
				h.submitUnderPressure(0, nil, newRequest(&wire.CreateSession{})).GetSession().Id)
		}
		acquire := func(pressure logwire.DiskPressure, sessionIndex int) *wire.Error {
			return h.submitUnderPressure(pressure, nil,
				newRequest(&wire.Acquire{Path: "/lock", SessionId: sessionIDs[sessionIndex], Wait: true})).Error
		}
		require.Nil(t, acquire(0, 0))
		require.Nil(t, acquire(0, 1))
		require.Equal(t, wire.Code_ALREADY_HELD, acquire(pressure, 0).GetCode())
		require.Nil(t, acquire(pressure, 1))
		require.Equal(t, wire.Code_QUOTA_EXCEEDED, acquire(pressure, 2).GetCode())
		require.EqualValues(t, 2, h.tx.Header.ClaimCount)
	}
}
