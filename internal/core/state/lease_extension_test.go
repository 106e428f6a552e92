package state

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rookline/lockcell/internal/protocol/logwire"
	"github.com/rookline/lockcell/internal/protocol/wire"
)

func (h *harness) requireRemainingLease(sessionID uint64, expected time.Duration) {
	for range 2 {
		actual := h.Read(newRequest(&wire.GetSession{SessionId: sessionID}), nil).GetSession()
		require.Equal(h.t, expected.Milliseconds(), actual.GetRemainingMs())
		h.reopen()
	}
}

func TestExtensionsApplyOnceAfterTheLeaseRecordIsRewritten(t *testing.T) {
	h := newHarness(t, 0)
	sessionID := h.openSession("worker")
	h.advanceClock(10 * time.Second)
	h.applyLogEntry(&logwire.Entry{ExtendLeases: true, OutageMs: 2000})
	h.requireSuccess(newRequest(&wire.Transaction{Operations: []*wire.FileOperation{
		{Kind: wire.FileOperation_PUT, Path: "/ephemeral", EphemeralSessionId: sessionID},
	}}))
	h.requireRemainingLease(sessionID, 4*time.Second)
	h.applyLogEntry(&logwire.Entry{ExtendLeases: true, OutageMs: 3000})
	h.requireRemainingLease(sessionID, 7*time.Second)
	h.requireSuccess(newRequest(&wire.RevokeSession{SessionId: sessionID}))
	h.applyLogEntry(&logwire.Entry{ExtendLeases: true, OutageMs: 3000})
	h.requireRemainingLease(sessionID, 7*time.Second)
}

func TestExtensionBeforeFormat4RestartsTheLeaseOnce(t *testing.T) {
	h := newFormat2Harness(t)
	h.applyLogEntry(&logwire.Entry{StateFormat: 3})
	sessionID := h.openSession("worker")
	for _, expected := range []time.Duration{wire.DefaultSessionLease, 2 * time.Second} {
		h.advanceClock(10 * time.Second)
		h.applyLogEntry(&logwire.Entry{ExtendLeases: true, OutageMs: 3000})
		h.requireRemainingLease(sessionID, expected)
	}
	h.applyLogEntry(&logwire.Entry{StateFormat: wire.StateFormat4, ExtendLeases: true, OutageMs: 3000})
	h.requireRemainingLease(sessionID, 5*time.Second)
}
