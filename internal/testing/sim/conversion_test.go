package sim

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/rookline/lockcell/internal/clientcore"
	"github.com/rookline/lockcell/internal/core/consensus"
	"github.com/rookline/lockcell/internal/protocol/peerwire"
	"github.com/rookline/lockcell/internal/protocol/wire"
)

const stateSnapshotInstalled = "installing a snapshot"

func TestConversionSeeds(t *testing.T) { requireSeedsPass(t, RunConversionSeed) }

// runConversionScript starts three voters with state format 5 and learnerCount gateway-only members. After script, all
// must be subscribers, and none may have loaded a snapshot.
func runConversionScript(t *testing.T, learnerCount int, script func(s *simulation, learners []*host)) {
	t.Helper()
	requireScenario(t, func(s *simulation) {
		chosen := newSettings(3)
		chosen.logRetentionBytes = 1 << 30
		chosen.withholdsUpgrade = true
		s.startHealthyCell(chosen)
		learners := s.addGatewayOnlyMembers(learnerCount)
		s.runFor(time.Second)
		s.requireTrue(!learners[0].isSubscriber(), "a gateway-only member is a learner until the upgrade")
		snapshotCount := s.result.Coverage[stateSnapshotInstalled]
		script(s, learners)
		s.waitForConversions()
		s.checkRecovery()
		s.requireTrue(s.result.Coverage[stateSnapshotInstalled] == snapshotCount, "no member loads a snapshot")
	})
}

func TestLearnersBecomeSubscribersInTurnAndFailNoRequest(t *testing.T) {
	runConversionScript(t, 3, func(s *simulation, learners []*host) {
		s.writeFile(learners[0])
		s.permitUpgrade()
		var operations []*operation
		for range 2000 {
			unreadyCount := 0
			for _, h := range learners {
				operations = append(operations, s.sendOnce(h, s.newPutRequest(filePaths[0])),
					s.sendOnce(h, newGetRequest(filePaths[0])))
				if !h.isReady() {
					unreadyCount++
				}
			}
			s.requireTrue(unreadyCount <= 1, "one member at a time is not ready")
			s.runFor(time.Millisecond)
		}
		for _, h := range learners {
			s.requireTrue(h.isSubscriber(), "the conversion has happened under load")
		}
		for _, op := range operations {
			s.requireSuccess(op)
		}
	})
}

func TestConvertedLearnerDropsItsUncommittedEntries(t *testing.T) {
	runConversionScript(t, 1, func(s *simulation, learners []*host) {
		learner := learners[0]
		s.permitUpgrade()
		s.stopWhen("the cell upgrades", func() bool { return s.log.reference.Position().Format >= wire.StateFormat6 })
		deposed := s.findPrimary()
		heal := s.network.addRule(newPartition(deposed, learner))
		for range 20 {
			s.sendOnce(deposed, s.newPutRequest(filePaths[1]))
			s.runFor(time.Millisecond)
		}
		deposed.kill()
		learner.kill()
		suffix := learner.disk.log.LastIndex()
		s.requireTrue(suffix > s.log.getLastIndex(), "the learner has stored uncommitted entries")
		heal()
		s.waitUntil("the successor converts the stopped learner", func() bool {
			return consensus.FindMember(s.log.getMembership(), learner.name).IsSubscriber
		})
		startHosts(deposed, learner)
	})
}

func TestConversionSurvivesAFailureOfEachWrite(t *testing.T) {
	for writeCount := 1; writeCount <= 6; writeCount++ {
		runConversionScript(t, 1, func(s *simulation, learners []*host) {
			s.permitUpgrade()
			s.stopWhen("the primary converts the learner", func() bool {
				return consensus.FindMember(s.log.getMembership(), learners[0].name).IsSubscriber
			})
			learners[0].disk.writesUntilFailure = writeCount
			s.waitUntil("the write fails", func() bool {
				s.sendOnce(s.hosts[0], s.newPutRequest(filePaths[0]))
				return s.result.Coverage["a write failed"] > 0
			})
			learners[0].cutPower()
			learners[0].start()
		})
	}
}

// requireExclusion requires that member reports problem, and serves no write.
func (s *simulation) requireExclusion(member *host, problem string) {
	s.waitUntil("the member reports "+problem, func() bool {
		return strings.Contains(member.getEngine().getStatus().Problem, problem)
	})
	write := s.sendOnce(member, s.newPutRequest(filePaths[0]))
	s.waitForOutcome(write)
	s.requireTrue(write.outcome != clientcore.Succeeded, "the member serves no write")
}

func TestRemovedSubscriberCanBeAddedInEitherRole(t *testing.T) {
	runScript(t, newSettings(3), func(s *simulation, voters []*host) {
		member := s.addGatewayOnlyMembers(1)[0]
		s.removalTargets = append(s.removalTargets, member)
		for _, isGatewayOnly := range []bool{true, false, true} {
			s.requireSuccess(s.sendOnce(voters[0], newAdministerRequest(wire.Administer_CHECK_STOP, member.name, "")))
			s.requireSuccess(s.sendOnce(voters[0], newAdministerRequest(wire.Administer_REMOVE_MEMBER, member.name, "")))
			s.requireExclusion(member, consensus.RemovedText)
			s.requireSuccess(s.sendOnce(voters[0], newAddRequest(member, isGatewayOnly)))
			s.waitForConversions()
			s.requireTrue(member.isSubscriber() == isGatewayOnly, "the member has the role of its addition")
			s.writeFile(member)
		}
	})
}

func TestReplacedSubscriberStopsServing(t *testing.T) {
	chosen := newSettings(3)
	chosen.routesByAddress = true
	runScript(t, chosen, func(s *simulation, voters []*host) {
		member := s.addGatewayOnlyMembers(1)[0]
		replaceMember := func(address string) {
			s.requireSuccess(s.sendOnce(voters[0], newAdministerRequest(wire.Administer_REPLACE_MEMBER, member.name, address)))
		}
		replaceMember("elsewhere:7601")
		s.requireExclusion(member, "replaced by the process at elsewhere:7601")
		replaceMember(member.peers[member.name])
		s.waitForConversions()
	})
}

func TestStatusNamesAGatewayOnlyMemberOfThePreviousRelease(t *testing.T) {
	runScript(t, newSettings(3), func(s *simulation, _ []*host) {
		member := s.addGatewayOnlyMembers(1)[0]
		isNamed := func() bool {
			return strings.Contains(fmt.Sprint(s.findPrimary().getEngine().getStatus().Conditions), "member_outdated")
		}
		endFormat5 := s.dropMessages(reportFormat5, member)
		endIgnoringFlag := s.dropMessages(func(message *peerwire.PeerMessage) bool {
			if message.Status.GetMembership() != nil {
				message.Status.Membership = proto.CloneOf(message.Status.Membership)
				consensus.FindMember(message.Status.Membership, member.name).IsSubscriber = false
			}
			return false
		}, nil, member)
		member.restartOnEmptyDisk()
		s.waitUntil("the status names the member", isNamed)
		endFormat5()
		endIgnoringFlag()
		member.restartOnEmptyDisk()
		s.waitForConversions()
		s.requireTrue(!isNamed(), "the condition ends")
	})
}
