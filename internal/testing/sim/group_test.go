package sim

import (
	"testing"

	"github.com/rookline/lockcell/internal/protocol/wire"
)

// A join that has timed out can commit after the worker has joined again and begun to leave.
func TestLateJoinDoesNotCancelALeave(t *testing.T) {
	runScript(t, newSettings(3), func(s *simulation, _ []*host) {
		s.startPlanners(map[*process]bool{})
		w := &workload{client: s.addClientWithSession(wire.DefaultSessionLease)}
		startCall := func(request *wire.Request) *operation {
			return w.startSessionCall(request, progressTimeout, func(*operation) {})
		}
		startJoin := func() *operation {
			return startCall(&wire.Request{Operation: &wire.Request_JoinGroup{JoinGroup: &wire.JoinGroup{Path: groupPath, SessionId: w.session.id, Name: "a"}}})
		}
		s.requireSuccess(startCall(w.newGroupChange(wire.ChangeGroup_CREATE)))
		s.requireSuccess(startJoin())
		s.stopWhen("the worker has a shard", func() bool { return s.model.countShardClaims(w.session.id) > 0 })
		s.requireSuccess(startJoin())
		s.requireSuccess(startCall(&wire.Request{Operation: &wire.Request_LeaveGroup{LeaveGroup: &wire.LeaveGroup{Path: groupPath, SessionId: w.session.id}}}))
		join := startJoin()
		s.stopWhen("the join is refused", func() bool { return join.response.GetError().GetCode() == wire.Code_FAILED_PRECONDITION })
		request := &wire.GetWorkerShards{Path: groupPath, SessionId: w.session.id}
		read := w.startCall(&wire.Request{Operation: &wire.Request_GetWorkerShards{GetWorkerShards: request}}, progressTimeout, func(*operation) {})
		s.stopWhen("the worker is still leaving", func() bool { return read.response.GetWorkerShards().GetLeaving() })
	})
}
