package gateway

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/rookline/lockcell/internal/protocol/logwire"
	"github.com/rookline/lockcell/internal/protocol/wire"
)

func newSharedHarness(t *testing.T) *harness {
	t.Helper()
	h := newHarness(t, Limits{})
	rule := &wire.AclRule{Path: "/", Principal: "*", Permissions: wire.PermissionRead | wire.PermissionWrite}
	h.mutate(&wire.Request{Operation: &wire.Request_SetAcl{SetAcl: &wire.SetAcl{Rule: rule}}})
	return h
}

// sendWritesAs returns the new connection on which it has sent the writes.
func (h *harness) sendWritesAs(principal string, writeCount int) *testClient {
	c := h.connect()
	c.Caller = &logwire.Caller{Principal: principal}
	for range writeCount {
		c.send(newPut(1, "/a"))
	}
	return c
}

func TestBacklogOfAPrincipalDelaysNoOtherClient(t *testing.T) {
	h := newSharedHarness(t)
	h.isHolding = true
	for range 10 {
		h.sendWritesAs("flood", 1000)
	}
	h.runFor(ProbePeriod)
	startedCount := len(h.routed)
	require.InDelta(t, 256, startedCount, 5)
	other, sibling := h.sendWritesAs("other", 1), h.sendWritesAs("flood", 1)
	require.Len(t, h.routed, startedCount+1)
	require.Greater(t, h.getCredit(&other.Client).WindowBytes, h.getCredit(&sibling.Client).WindowBytes)

	h.isHolding = false
	h.runRound()
	require.Len(t, other.responses, 1)
	h.runRound()
	require.Len(t, sibling.responses, 1, "the connections of one principal take turns")
	h.runUntilIdle()
	require.Equal(t, 1000, h.clients[0].countResponses(succeeded))
	h.runFor(2 * ProbePeriod)
	require.Empty(t, h.shares.loadByPrincipal)
}

func TestWaitForAShareIsBounded(t *testing.T) {
	h := newSharedHarness(t)
	h.isHolding = true
	c := h.sendWritesAs("flood", 1000)
	h.runFor(shareQueueTimeout)
	startedCount := len(h.routed)
	h.isHolding = false
	h.runUntilIdle()
	require.Equal(t, 1000-startedCount, c.countResponses(wire.Code_OVERLOADED))

	h.isHolding = true
	h.sendWritesAs("flood", 1000)
	h.SetStatus(&wire.GatewayStatus{Serving: false})
	h.runUntilIdle()
	require.Len(t, h.routed, 1000, "the router has every request during an outage")
}

func TestStalledReaderDoesNotHoldTheShareOfItsPrincipal(t *testing.T) {
	h := newSharedHarness(t)
	h.mutate(newPut(wire.MaxFileSizeBytes, "/large"))
	stalled, sibling := h.sendWritesAs("team", 0), h.sendWritesAs("team", 1)
	stalled.isStalled = true
	for range 2000 {
		stalled.send(newGet("/large"))
	}
	h.runUntilIdle()
	require.NotNil(t, sibling.call(newGet("/a")).GetFile())
}
