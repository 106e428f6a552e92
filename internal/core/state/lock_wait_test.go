package state

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rookline/lockcell/internal/core/state/codec"
	"github.com/rookline/lockcell/internal/protocol/wire"
)

// waitHarness has the lock /l, which one session holds and another awaits for 1 s under the key "key".
type waitHarness struct {
	*harness
	holderID, sequencer, waiterID uint64
}

func newWaitHarness(t *testing.T, format uint32) *waitHarness {
	t.Helper()
	h := &waitHarness{harness: newHarnessWithFormat(t, format)}
	h.holderID, h.sequencer = h.acquireInNewSession("/l")
	h.waiterID = h.openSession("waiter")
	require.Nil(t, h.submitCopy(1000).Error)
	return h
}

func (h *waitHarness) submitCopy(remainingWaitMs uint32) *wire.Response {
	request := newRequest(&wire.Acquire{Path: "/l", SessionId: h.waiterID, Wait: true})
	request.Id = &wire.RequestId{Key: "key"}
	request.AcquireAttempt = &wire.AcquireAttempt{RemainingWaitMs: remainingWaitMs}
	return h.submitRequest(request)
}

func (h *waitHarness) withdraw(remainingWaitMs uint32) {
	request := newRequest(&wire.CancelAcquire{
		Path: "/l", SessionId: h.waiterID, KeepGrant: true, WaiterId: &wire.RequestId{Key: "key"},
	})
	request.AcquireAttempt = &wire.AcquireAttempt{RemainingWaitMs: remainingWaitMs}
	h.requireSuccess(request)
}

func (h *waitHarness) newRelease() *wire.Request {
	return newRequest(&wire.Release{Path: "/l", SessionId: h.holderID, Sequencer: h.sequencer})
}

func (h *waitHarness) getWaiterCount() int { return int(h.locks.DescribeLock("/l").WaiterCount) }

func TestEndOfAWaitBecomesTheResultOfItsKey(t *testing.T) {
	for name, test := range map[string]struct {
		endWait      func(*waitHarness)
		expectedCode wire.Code
	}{
		"grant":    {func(h *waitHarness) { h.requireSuccess(h.newRelease()) }, wire.Code_CODE_UNSPECIFIED},
		"deadline": {func(h *waitHarness) { h.advanceClock(time.Second) }, wire.Code_LOCK_HELD},
		"timeout":  {func(h *waitHarness) { h.withdraw(0) }, wire.Code_LOCK_HELD},
		"release at the deadline": {func(h *waitHarness) {
			entry := newLogEntry(nil, h.newRelease())
			entry.ClockAdvanceNs = int64(time.Second)
			h.applyLogEntry(entry)
		}, wire.Code_LOCK_HELD},
		"cancellation": {func(h *waitHarness) {
			h.requireSuccess(newRequest(&wire.CancelAcquire{Path: "/l", SessionId: h.waiterID, KeepGrant: true}))
		}, wire.Code_CANCELLED},
		"close": {func(h *waitHarness) {
			h.requireSuccess(newRequest(&wire.CloseSession{SessionId: h.waiterID}))
		}, wire.Code_SESSION_EXPIRED},
	} {
		t.Run(name, func(t *testing.T) {
			h, reopened := newWaitHarness(t, wire.StateFormat6), newWaitHarness(t, wire.StateFormat6)
			reopened.reopen()
			for _, each := range []*waitHarness{h, reopened} {
				test.endWait(each)
				response := each.submitCopy(1000)
				require.Equal(t, test.expectedCode, response.GetError().GetCode())
				require.True(t, response.Deduplicated)
				require.Equal(t, name == "grant", response.GetAcquire().GetSequencer() > each.sequencer)
				require.Zero(t, each.getWaiterCount())
			}
			require.Equal(t, h.getDigest(), reopened.getDigest())
		})
	}
}

func TestCopyOfAWaitExtendsItsDeadlineAndRejoinsAfterADisconnect(t *testing.T) {
	h := newWaitHarness(t, wire.StateFormat6)
	require.True(t, h.submitCopy(3000).Deduplicated)
	h.advanceClock(2 * time.Second)
	require.Equal(t, 1, h.getWaiterCount())
	h.withdraw(500)
	require.Zero(t, h.getWaiterCount())
	require.False(t, h.submitCopy(1000).Deduplicated)
	require.Equal(t, 1, h.getWaiterCount())
	h.advanceClock(time.Second)
	require.Equal(t, wire.Code_LOCK_HELD, h.submitCopy(1000).GetError().GetCode())
	h.getDigest()
}

func TestFormat5IgnoresTheDeadlineOfAWait(t *testing.T) {
	h := newWaitHarness(t, wire.StateFormat5)
	h.advanceClock(2 * time.Second)
	require.Equal(t, 1, h.getWaiterCount())
}

func TestOvertakenAcquireIsRefusedForTheLifetimeOfItsID(t *testing.T) {
	h := newHarnessWithFormat(t, wire.StateFormat6)
	sessionID := h.requireSuccess(newRequest(&wire.CreateSession{LeaseMs: 60_000})).GetSession().Id
	arrivalIndex, requestCount := h.Position().Index, uint64(0)
	submitAcquire := func(path string, arrivalIndex uint64) *wire.Response {
		requestCount++
		request := newRequest(&wire.Acquire{Path: path, SessionId: sessionID})
		request.Id = &wire.RequestId{GatewayNonce: 1, Number: requestCount, ExpiresAtNs: int64(time.Minute)}
		request.AcquireAttempt = &wire.AcquireAttempt{ArrivalIndex: arrivalIndex}
		return h.submitRequest(request)
	}
	h.advanceClock(29 * time.Second)
	sequencer := submitAcquire("/l", arrivalIndex).GetAcquire().GetSequencer()
	repeatIndex := h.Position().Index
	h.requireSuccess(newRequest(&wire.Release{Path: "/l", SessionId: sessionID, Sequencer: sequencer}))
	h.advanceClock(30 * time.Second)

	require.Equal(t, repeatIndex, submitAcquire("/l", arrivalIndex).GetError().GetSupersedingIndex())
	require.Nil(t, submitAcquire("/other", arrivalIndex).Error)
	require.Nil(t, submitAcquire("/l", repeatIndex).Error)
	h.advanceClock(time.Minute)
	h.completeDueWork()
	require.Zero(t, h.countKeys(codec.KindGatewayResult))
	h.getDigest()
}
