package state

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/rookline/lockcell/internal/protocol/logwire"
	"github.com/rookline/lockcell/internal/protocol/wire"
)

func TestWaiterWhoseRuleWasRemovedIsNotGranted(t *testing.T) {
	h := newHarness(t, 0)
	submitAs := func(caller *logwire.Caller, request *wire.Request) *wire.Response {
		response := h.applyLogEntry(newLogEntry(caller, request))[0]
		require.Nil(t, response.Error)
		return response
	}
	h.requireSuccess(
		newRequest(&wire.SetAcl{Rule: &wire.AclRule{Path: "/", Principal: "worker", Permissions: wire.PermissionLock}}))
	var sessionIDs []uint64
	for _, caller := range []*logwire.Caller{nil, {Principal: "worker"}, {Principal: "operator", Operator: true}} {
		sessionID := submitAs(caller, newRequest(&wire.CreateSession{})).GetSession().Id
		submitAs(caller, newRequest(&wire.Acquire{Path: "/lock", SessionId: sessionID, Wait: true}))
		sessionIDs = append(sessionIDs, sessionID)
	}
	h.requireSuccess(newRequest(&wire.SetAcl{Rule: &wire.AclRule{Path: "/", Principal: "worker"}}))
	h.reopen()
	h.requireSuccess(newRequest(&wire.CloseSession{SessionId: sessionIDs[0]}))

	lock := h.Read(newRequest(&wire.GetLock{Path: "/lock"}), nil).GetLock()
	require.Equal(t, sessionIDs[2], lock.Holders[0].SessionId)
	require.Empty(t, lock.Waiters)
}
