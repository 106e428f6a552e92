package gateway

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/rookline/lockcell/internal/core/state"
	"github.com/rookline/lockcell/internal/protocol/logwire"
	"github.com/rookline/lockcell/internal/protocol/wire"
)

func TestReadWaitsForTheConfirmationOfTheRuleThatPermitsIt(t *testing.T) {
	h := newHarness(t, Limits{})
	h.mutate(newPut(1, "/file"))
	c := h.connectReader()
	unconfirmed := h.applyRequest(newReaderRule(wire.PermissionRead))
	require.Nil(t, c.call(newGet("/file")))

	h.Publish(unconfirmed, false)
	h.runUntilIdle()
	require.Equal(t, 1, c.countResponses(succeeded))
}

func newReaderRule(permissions uint32) *wire.Request {
	rule := &wire.AclRule{Path: "/", Principal: "reader", Permissions: permissions}
	return &wire.Request{Operation: &wire.Request_SetAcl{SetAcl: &wire.SetAcl{Rule: rule}}}
}

func (h *harness) connectReader() *testClient {
	c := h.connect()
	c.Caller = &logwire.Caller{Principal: "reader"}
	return c
}

func TestUnconfirmedRulePermitsNoWatch(t *testing.T) {
	h := newHarness(t, Limits{})
	h.mutate(newReaderRule(wire.PermissionRead))
	c := h.connectReader()
	require.Nil(t, c.call(newWatch(&wire.Watch{Path: "/file"})).Error)

	h.mutate(newReaderRule(0))
	h.mutate(newPut(1, "/file"))
	h.applyRequest(newReaderRule(wire.PermissionRead))
	h.runUntilIdle()
	require.Equal(t, wire.Code_PERMISSION_DENIED, c.responses[1].GetError().GetCode())
}

func TestUnconfirmedRuleDeniesNoWatch(t *testing.T) {
	h := newHarness(t, Limits{})
	h.mutate(newReaderRule(wire.PermissionRead))
	c := h.connectReader()
	require.Nil(t, c.call(newWatch(&wire.Watch{Path: "/file"})).Error)

	h.mutate(newPut(1, "/file"))
	h.applyRequest(newReaderRule(0))
	h.runUntilIdle()
	require.Len(t, c.responses[1].GetWatch().GetEvents(), 1)
}

func TestWatchWaitsForTheConfirmationOfAReplacedState(t *testing.T) {
	h := newHarness(t, Limits{})
	h.mutate(newReaderRule(wire.PermissionRead))
	c := h.connectReader()
	require.Nil(t, c.call(newWatch(&wire.Watch{Path: "/file"})).Error)

	h.mutate(newPut(1, "/file"))
	h.SetMachine(h.machine)
	h.runUntilIdle()
	require.Len(t, c.responses, 1)

	h.Publish(&state.Output{Position: h.machine.Position()}, true)
	h.runUntilIdle()
	require.Len(t, c.responses[1].GetWatch().GetEvents(), 1)
}
