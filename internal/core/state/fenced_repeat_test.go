package state

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/rookline/lockcell/internal/core/state/txn"
	"github.com/rookline/lockcell/internal/protocol/logwire"
	"github.com/rookline/lockcell/internal/protocol/wire"
	"github.com/rookline/lockcell/internal/storage/kv"
)

func newHarnessWithFormat(t *testing.T, format uint32) *harness {
	t.Helper()
	h := openHarness(t, kv.NewMemoryStore(), txn.DefaultBounds)
	h.applyLogEntry(&logwire.Entry{Initialize: &logwire.Initialize{Floor: 1, StateFormat: format}})
	return h
}

func newFencedPut(content, lockPath string, sequencer uint64) *wire.Request {
	request := newPutRequest("/order", []byte(content))
	request.Id = &wire.RequestId{Key: "order"}
	request.GetTransaction().Conditions = []*wire.Condition{{
		Kind: wire.Condition_SEQUENCER, Path: lockPath, Value: sequencer,
	}}
	return request
}

func (h *harness) acquireInNewSession(path string) (sessionID, sequencer uint64) {
	sessionID = h.openSession("holder")
	return sessionID, h.requireSuccess(
		newRequest(&wire.Acquire{Path: path, SessionId: sessionID})).GetAcquire().Sequencer
}

func TestKeyedWriteIsRepeatedUnderALaterGrant(t *testing.T) {
	h := newHarnessWithFormat(t, wire.StateFormat5)
	sessionID, firstSequencer := h.acquireInNewSession("/l")
	first := h.requireSuccess(newFencedPut("truck", "/l", firstSequencer))
	h.requireSuccess(newRequest(&wire.CloseSession{SessionId: sessionID}))
	_, sequencer := h.acquireInNewSession("/l")

	repeated := h.requireSuccess(newFencedPut("truck", "/l", sequencer))
	require.True(t, repeated.Deduplicated)
	require.Equal(t, first.Revision, repeated.Revision)
	for _, different := range []*wire.Request{
		newFencedPut("other", "/l", sequencer), newFencedPut("truck", "/other", sequencer),
	} {
		require.Equal(t, wire.Code_REQUEST_ID_REUSED, h.submitRequest(different).GetError().GetCode())
	}
}

func TestResultOfFormat4KeepsItsSequencer(t *testing.T) {
	h := newHarnessWithFormat(t, wire.StateFormat4)
	_, sequencer := h.acquireInNewSession("/l")
	h.requireSuccess(newFencedPut("truck", "/l", sequencer))
	for range 2 {
		require.True(t, h.requireSuccess(newFencedPut("truck", "/l", sequencer)).Deduplicated)
		require.Equal(t, wire.Code_REQUEST_ID_REUSED,
			h.submitRequest(newFencedPut("truck", "/l", sequencer+1)).GetError().GetCode())
		h.applyLogEntry(&logwire.Entry{StateFormat: wire.StateFormat5})
	}
}
