package gateway

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/rookline/lockcell/internal/protocol/wire"
)

func TestReadWaitsForTheConfirmationOfTheRuleThatPermitsIt(t *testing.T) {
	h := newHarness(t, Limits{})
	h.mutate(newPut(1, "/file"))
	c := h.connect()
	c.Caller = &wire.Caller{Principal: "reader"}
	rule := &wire.AclRule{Path: "/", Principal: "reader", Permissions: wire.PermissionRead}
	unconfirmed := h.applyRequest(&wire.Request{Operation: &wire.Request_SetAcl{SetAcl: &wire.SetAcl{Rule: rule}}})
	require.Nil(t, c.call(newGet("/file")))

	h.Publish(unconfirmed, false)
	h.runUntilIdle()
	require.Equal(t, 1, c.countResponses(succeeded))
}
