package sim

import (
	"strings"
	"testing"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/rookline/lockcell/internal/protocol/peerwire"
	"github.com/rookline/lockcell/internal/protocol/wire"
)

func (s *simulation) requireRefusal(op *operation, expectedMessage string) {
	if s.waitForOutcome(op); !strings.Contains(op.response.GetError().GetMessage(), expectedMessage) {
		s.failf("script", "%v returned %v, expected an error with %q", op.request, op.response, expectedMessage)
	}
}

func TestChangeBesideAReplacementKeepsTheMajority(t *testing.T) {
	for action, address := range map[wire.Administer_Action]string{
		wire.Administer_REMOVE_MEMBER: "", wire.Administer_REPLACE_MEMBER: "second:7601", wire.Administer_CHECK_STOP: "",
	} {
		options := newSettings(3)
		options.routesByAddress = true
		runScript(t, options, func(s *simulation, hosts []*host) {
			primary, replaced := hosts[0], hosts[1].name
			release := s.holdMessages(selectRaftTypes(raftpb.MsgAppResp), nil)
			first := s.sendOnce(primary, newAdministerRequest(wire.Administer_REPLACE_MEMBER, replaced, "first:7601"))
			s.runFor(3 * pollInterval)
			second := s.sendOnce(primary, newAdministerRequest(action, hosts[2].name, address))
			s.runFor(3 * pollInterval)
			release()
			s.requireSuccess(first)
			s.requireRefusal(second, "would lose")
			s.requireSuccess(s.sendOnce(primary, newAdministerRequest(wire.Administer_REPLACE_MEMBER, replaced, primary.peers[replaced])))
		})
	}
}

func TestVoterWithABacklogIsNoPartOfTheRemainingMajority(t *testing.T) {
	runScript(t, newSettings(3), func(s *simulation, hosts []*host) {
		primary, current, lagging := hosts[0], hosts[1], hosts[2]
		allowCatchUp := s.dropMessages(selectRaftTypes(raftpb.MsgApp), primary, lagging)
		s.writeFile(primary)
		s.requireRefusal(s.sendOnce(primary, newAdministerRequest(wire.Administer_CHECK_STOP, current.name, "")), "would lose")
		s.requireRefusal(s.sendOnce(primary, newAdministerRequest(wire.Administer_REMOVE_MEMBER, current.name, "")), "would lose")
		s.requireRefusal(s.sendOnce(primary, newAdministerRequest(wire.Administer_TRANSFER_PRIMARY, lagging.name, "")), "caught-up voter")
		allowCatchUp()
		s.requireSuccess(s.sendOnce(primary, newAdministerRequest(wire.Administer_CHECK_STOP, current.name, "")))
	})
}

func TestDistantLearnerIsPromotedUnderSteadyWrites(t *testing.T) {
	runScript(t, newSettings(3), func(s *simulation, hosts []*host) {
		primary, erased := hosts[0], hosts[2]
		s.dropMessages(func(message *peerwire.PeerMessage) bool {
			if hasRaftType(message, raftpb.MsgSnap) {
				return false
			}
			encoded := wire.AppendMessage(nil, message)
			s.schedule(nil, 150*time.Millisecond, func() { s.network.deliver(erased, primary, encoded) })
			return true
		}, erased, primary)
		erased.restartOnEmptyDisk()
		for deadline := s.now + 5*time.Second; s.result.Coverage["promoting a learner"] == 0; s.writeFile(primary) {
			s.requireTrue(s.now < deadline, "the learner is promoted")
		}
	})
}
