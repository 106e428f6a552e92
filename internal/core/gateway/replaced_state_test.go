package gateway

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rookline/lockcell/internal/core/state"
	"github.com/rookline/lockcell/internal/protocol/logwire"
	"github.com/rookline/lockcell/internal/protocol/wire"
	"github.com/rookline/lockcell/internal/storage/kv"
)

func TestRulesOfAnEmptiedStateDenyNoWatch(t *testing.T) {
	h := newHarness(t, Limits{})
	rule := &wire.AclRule{Path: "/", Principal: "reader", Permissions: wire.PermissionRead}
	require.Nil(t, h.mutate(&wire.Request{Operation: &wire.Request_SetAcl{SetAcl: &wire.SetAcl{Rule: rule}}}).Error)
	c := h.connect()
	c.Caller = &logwire.Caller{Principal: "reader"}
	require.Nil(t, c.call(newWatch(&wire.Watch{Path: "/", Recursive: true})).Error)

	empty, err := state.Open(kv.NewMemoryStore())
	require.NoError(t, err)
	h.SetMachine(empty)
	h.runFor(time.Minute)
	require.Equal(t, wire.Code_UNAVAILABLE, c.responses[len(c.responses)-1].GetError().GetCode())
}
