package sim

import (
	"testing"
	"time"

	"github.com/rookline/lockcell/internal/core/consensus"
	"github.com/rookline/lockcell/internal/protocol/logwire"
	"github.com/rookline/lockcell/internal/protocol/wire"
)

func TestRemovalIsRecordedOnceAlthoughItsPrimaryCrashesAtItsCommit(t *testing.T) {
	runScript(t, newSettings(5), func(s *simulation, hosts []*host) {
		removal := s.sendOnce(hosts[0], newAdministerRequest(wire.Administer_REMOVE_MEMBER, hosts[4].name, ""))
		removal.caller = &logwire.Caller{Principal: "alice", Operator: true}
		s.stopWhen("the removal commits", func() bool {
			return consensus.FindMember(s.log.getMembership(), hosts[4].name) == nil
		})
		s.requireTrue(s.log.reference.Position().RecordedMembershipVersion == 0, "no entry has recorded it yet")
		hosts[0].kill()
		s.runFor(5 * time.Second)
		list := &wire.Request_ListAdministrativeChanges{ListAdministrativeChanges: &wire.ListAdministrativeChanges{}}
		changes := s.log.reference.Read(&wire.Request{Operation: list}, nil).GetAdministrativeChanges().Changes
		s.requireTrue(len(changes) == 2 && changes[0].Operation == "remove_member" && changes[0].Principal == "alice" &&
			changes[0].Arguments[0].Value == hosts[4].name, "the history has the initialization and the removal")
	})
}
