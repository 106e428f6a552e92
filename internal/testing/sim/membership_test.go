package sim

import (
	"slices"
	"strings"
	"testing"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/rookline/lockcell/internal/protocol/peerwire"
	"github.com/rookline/lockcell/internal/protocol/wire"
)

// The outgoing voters lack the primary and the replaced voter, so the election needs the replica that missed the change.
func TestVoterThatMissedAJointChangeVotes(t *testing.T) {
	for _, hasRebooted := range []bool{false, true} {
		runScript(t, newSettings(5), func(s *simulation, hosts []*host) {
			primary, outdated, replaced := hosts[0], hosts[1], hosts[2]
			outdated.kill()
			replaced.restartOnEmptyDisk()
			s.stopAtNextTransition("promoting a learner")
			s.runFor(2 * pollInterval)
			s.requireTrue(s.log.isJoint, "the configuration is joint")
			primary.cutPower()
			if hasRebooted {
				outdated.cutPower()
				outdated.start()
				s.confirmDisks(outdated)
			}
			outdated.start()
			s.writeFile(hosts[3])
		})
	}
}

func TestAdmittedReplicaRejoinsAfterItsLearnerIsRemoved(t *testing.T) {
	runScript(t, newSettings(3), func(s *simulation, hosts []*host) {
		erased := hosts[1]
		releaseReply := s.holdNextMessage(isHeartbeatReply, erased)
		erased.restartOnEmptyDisk()
		s.dropMessages(selectRaftTypes(raftpb.MsgSnap), nil)
		s.stopAtNextTransition("admitted, cold_start=false")
		s.dropMessages(isAnyMessage, erased)
		s.runFor(pollInterval)
		releaseReply()
		s.stopAtNextTransition("removing a learner whose voter has returned")
		s.runFor(time.Second)
	})
}

func TestIdleCellRemembersThatAChangeCommitted(t *testing.T) {
	runScript(t, newSettings(3), func(s *simulation, hosts []*host) {
		hosts[1].restartOnEmptyDisk()
		s.runFor(3 * time.Second)
		cutPowerOfHosts(hosts...)
		startHosts(hosts[1:]...)
		s.confirmDisks(hosts[1:]...)
		s.writeFile(hosts[1])
	})
}

func TestCellGrowsAndShrinksToAnotherReplica(t *testing.T) {
	runScript(t, newSettings(1), func(s *simulation, _ []*host) {
		s.writeFile(s.hosts[0])
		s.addHosts(2)
		for _, added := range s.hosts[1:] {
			added.start()
			s.requireSuccess(s.sendOnce(s.hosts[0], newAdministerRequest(wire.Administer_ADD_MEMBER, added.name, added.peers[added.name])))
		}
		for _, removed := range s.hosts[:2] {
			s.waitUntilHealthy()
			s.requireSuccess(s.sendOnce(s.hosts[2], newAdministerRequest(wire.Administer_REMOVE_MEMBER, removed.name, "")))
			removed.cutPower()
		}
		s.requireSuccess(s.sendOnce(s.hosts[2], newGetRequest(filePaths[0])))
	})
}

func TestUnsafeAdministrationIsRefused(t *testing.T) {
	runScript(t, newSettings(3), func(s *simulation, hosts []*host) {
		primary, running, stopped := hosts[0].name, hosts[1].name, hosts[2].name
		hosts[2].cutPower()
		s.runFor(time.Second)
		for _, c := range []struct {
			action                             wire.Administer_Action
			name, peerAddress, expectedMessage string
		}{
			{wire.Administer_REMOVE_MEMBER, running, "", "would lose the majority"},
			{wire.Administer_REMOVE_MEMBER, primary, "", "would lose the majority"},
			{wire.Administer_REMOVE_MEMBER, "unknown", "", "has no member"},
			{wire.Administer_CHECK_STOP, running, "", "would lose its majority"},
			{wire.Administer_REPLACE_MEMBER, running, "other:7601", "would lose its majority"},
			{wire.Administer_REPLACE_MEMBER, stopped, hosts[0].peers[running], "already has peer address"},
			{wire.Administer_ADD_MEMBER, "new", hosts[0].peers[running], "already has peer address"},
			{wire.Administer_ADD_MEMBER, running, "other:7601", "exists with peer address"},
			{wire.Administer_TRANSFER_PRIMARY, stopped, "", "reachable, caught-up voter"},
		} {
			op := s.sendOnce(hosts[1], newAdministerRequest(c.action, c.name, c.peerAddress))
			if s.waitForOutcome(op); !strings.Contains(op.response.GetError().GetMessage(), c.expectedMessage) {
				s.failf("script", "%v returned %v, expected an error with %q", op.request, op.response, c.expectedMessage)
			}
		}
		s.requireTrue(s.log.getMembership().Version == 1 && hosts[0].isPrimary(), "the refusals changed nothing")
		s.requireSuccess(s.sendOnce(hosts[1], newAdministerRequest(wire.Administer_CHECK_STOP, stopped, "")))
		s.requireSuccess(s.sendOnce(hosts[1], newAdministerRequest(wire.Administer_REMOVE_MEMBER, stopped, "")))
	})
}

// The removed primary has the longer log, and only it knows that the joint configuration has ended.
func TestLastVoterLearnsFromTheRemovedOneThatTheChangeCommitted(t *testing.T) {
	runScript(t, newSettings(2), func(s *simulation, hosts []*host) {
		remaining, removed := hosts[0], hosts[1]
		s.restrictCandidates(removed)
		s.dropMessages(selectRaftTypes(raftpb.MsgAppResp), removed)
		s.sendOnce(remaining, newAdministerRequest(wire.Administer_REMOVE_MEMBER, removed.name, ""))
		s.runFor(50 * time.Millisecond)
		remaining.kill()
		remaining.start()
		s.stopWhen("the configuration is joint", func() bool { return s.log.isJoint })

		var lastIndex uint64 // precedes the final configuration
		s.holdNextMessage(func(m *peerwire.PeerMessage) bool {
			return slices.ContainsFunc(m.Raft.GetEntries(), func(entry *peerwire.RaftEntry) bool {
				isFinal := raftpb.EntryType(entry.Type) == raftpb.EntryConfChangeV2 && entry.Index > s.log.configurationIndex
				if isFinal {
					lastIndex = entry.Index - 1
				}
				return isFinal
			})
		}, removed)()
		releaseAcknowledgement := s.holdMessages(func(m *peerwire.PeerMessage) bool { return m.Raft.GetIndex() > lastIndex }, remaining)
		s.stopWhen("both logs hold the final configuration", func() bool { return remaining.disk.log.LastIndex() > lastIndex })
		s.dropMessages(isAnyMessage, removed)
		s.sendOnce(removed, s.newPutRequest(filePaths[0]))
		s.runFor(pollInterval)
		releaseAcknowledgement()
		s.stopAtNextTransition("no longer primary")
		s.requireTrue(!s.log.isJoint && removed.disk.log.LastIndex() > remaining.disk.log.LastIndex(), "the removal has committed")
	})
}

// The replica is erased twice, and a status of its first empty start arrives after the second has rejoined.
func TestDelayedStatusOfAnErasedStartAddsNoLearner(t *testing.T) {
	const addition = "adding an empty replica as a learner"
	runScript(t, newSettings(3), func(s *simulation, hosts []*host) {
		primary, erased := hosts[0], hosts[2]
		erased.restartOnEmptyDisk()
		release := s.holdNextMessage(func(message *peerwire.PeerMessage) bool {
			status := message.Status
			return status.GetPhase() == peerwire.Phase_PHASE_RECOVERING && status.LastIndex == 0 && status.EchoNonce != 0
		}, erased, primary)
		s.runFor(time.Second)
		erased.restartOnEmptyDisk()
		s.runFor(time.Second)
		s.waitUntilHealthy()
		additionCount := s.result.Coverage[addition]
		s.requireTrue(additionCount == 2, "each empty start became a learner")
		resume := s.pause(&erased.process.tasks)
		s.runFor(100 * time.Millisecond)
		release()
		s.runFor(time.Second)
		resume()
		s.requireTrue(s.result.Coverage[addition] == additionCount, "the delayed status adds no learner")
	})
}

// A message with a Raft ID that is no longer a member arrives after the latest status of an empty learner.
func TestDelayedMessageKeepsTheNewLearner(t *testing.T) {
	const addition = "adding an empty replica as a learner"
	runScript(t, newSettings(5), func(s *simulation, hosts []*host) {
		primary, erased := hosts[0], hosts[1]
		s.sendOnce(primary, s.newPutRequest(filePaths[0]))
		releaseReply := s.holdNextMessage(selectRaftTypes(raftpb.MsgAppResp), erased, primary)
		erased.restartOnEmptyDisk()
		s.waitUntilHealthy()

		allowCatchUp := s.dropMessages(selectRaftTypes(raftpb.MsgApp, raftpb.MsgSnap), nil, erased)
		erased.restartOnEmptyDisk()
		s.stopAtNextTransition(addition)
		s.runFor(time.Second)
		reconnect := s.dropMessages(isAnyMessage, erased, primary)
		s.runFor(2 * s.linkLatency)
		releaseReply()
		s.runFor(time.Second)
		reconnect()
		allowCatchUp()
		s.waitUntilHealthy()
		s.requireTrue(s.result.Coverage[addition] == 2, "the primary has added one learner for each erasure")
	})
}

// The outdated replica knows the Raft ID of the removed one only from the outgoing voters that its peers report.
func TestColdStartCountsAVoterThatIsBeingRemoved(t *testing.T) {
	runScript(t, newSettings(5), func(s *simulation, hosts []*host) {
		primary, outdated, removed := hosts[0], hosts[1], hosts[2]
		outdated.kill()
		removed.restartOnEmptyDisk()
		s.runFor(3 * time.Second)
		resumeApplier := s.pause(&primary.applier)
		s.sendOnce(primary, newAdministerRequest(wire.Administer_REMOVE_MEMBER, removed.name, ""))
		s.stopWhen("the configuration is joint", func() bool { return s.log.isJoint })
		s.writeFile(hosts[3]) // The entry makes the commit index durable.
		s.runFor(pollInterval)
		cutPowerOfHosts(hosts...)
		resumeApplier()
		s.requireTrue(s.log.isJoint && len(s.listMembers()) == 4, "the removal is incomplete")
		startHosts(hosts[1:]...)
		s.requireService(hosts[3])
	})
}
