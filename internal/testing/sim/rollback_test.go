package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/rookline/lockcell/internal/clientcore"
	"github.com/rookline/lockcell/internal/core/replica"
	"github.com/rookline/lockcell/internal/protocol/peerwire"
)

// c votes for e and forgets it. If a heartbeat round admitted c, then a would commit on a, b and c,
// and e would still win with the delayed vote of d.
func TestAdmissionOutdatesAForgottenVote(t *testing.T) {
	runScript(t, newSettings(5), func(s *simulation, hosts []*host) {
		a, c, d, e := hosts[0], hosts[2], hosts[3], hosts[4]
		image := c.disk.cloneDurable()
		s.restrictCandidates(e)
		s.dropMessages(isAnyMessage, a, e)
		s.dropMessages(selectRaftTypes(raftpb.MsgApp), a, d)
		resumeHeartbeats := s.dropMessages(isHeartbeat, a, c, d)
		releaseRequest := s.holdMessages(selectRaftTypes(raftpb.MsgVote), e, d)
		s.holdNextMessage(selectRaftTypes(raftpb.MsgVoteResp), c)()
		resumeCandidate := s.pause(&e.process.tasks)

		c.restartOnImage(image, false)
		resumeHeartbeats()
		write := s.sendOnce(a, s.newPutRequest(filePaths[0]))
		s.runFor(time.Second)
		s.requireTrue(a.isPrimary() && write.outcome == clientcore.Pending, "the write does not commit through c")

		s.dropMessages(isAnyMessage, a, d)
		s.waitUntil("d suspects a", func() bool { return d.getEngine().core.Primary() == "" })
		releaseRequest()
		s.runFor(pollInterval)
		resumeCandidate()
		s.stopWhen("e wins", e.isPrimary)
	})
}

func TestRolledBackLogOfSufficientLengthIsSetAside(t *testing.T) {
	runScript(t, newSettings(3), func(s *simulation, hosts []*host) {
		a, b := hosts[0], hosts[1]
		heal := s.network.addRule(newPartition(a))
		for range 10 {
			s.sendOnce(a, s.newPutRequest(filePaths[0]))
			s.runFor(pollInterval)
		}
		a.cutPower()
		image := a.disk.cloneDurable()
		s.waitUntil("the others elect a primary", func() bool { return s.findPrimary() != nil && b.isReady() })
		heal()
		a.start()
		s.waitUntilHealthy()

		s.requireTrue(image.log.LastIndex() > s.log.getLastIndex()+1, "the image has more entries than have committed")
		a.restartOnImage(image, false)
		s.stopAtNextTransition("set its data aside")
	})
}

func TestCopiedDisksFormNoMajority(t *testing.T) {
	runScript(t, newSettings(5), func(s *simulation, hosts []*host) {
		a, b, c := hosts[0], hosts[1], hosts[2]
		imageOfB, imageOfC := b.disk.cloneDurable(), c.disk.cloneDurable()
		s.dropMessages(selectRaftTypes(raftpb.MsgApp), a, hosts[3:]...)
		s.writeFile(a)

		resume := s.pause(&a.process.tasks)
		b.restartOnImage(imageOfB, true)
		c.restartOnImage(imageOfC, true)
		s.runFor(5 * time.Second)
		s.requireTrue(!slices.ContainsFunc(hosts[1:], (*host).isPrimary), "no replica wins without the write")
		resume()
	})
}

func TestEmptyDiskFormsNoMajority(t *testing.T) {
	runScript(t, newSettings(5), func(s *simulation, hosts []*host) {
		s.dropMessages(selectRaftTypes(raftpb.MsgApp), hosts[0], hosts[3:]...)
		s.writeFile(hosts[0])
		cutPowerOfHosts(hosts[:2]...)
		hosts[2].restartOnEmptyDisk()
		s.runFor(5 * time.Second)
		s.requireTrue(s.findPrimary() == nil, "no replica wins without the write")
	})
}

// c votes for a and forgets it, before any other replica knows the term. A second vote, for d, would
// give that term two primaries although only a and c are faulty.
func TestRecoveringReplicaLeavesTheElectionToACaughtUpMajority(t *testing.T) {
	runScript(t, newSettings(5), func(s *simulation, hosts []*host) {
		e, a, b, c, d := hosts[0], hosts[1], hosts[2], hosts[3], hosts[4]
		image := c.disk.cloneDurable()
		s.restrictCandidates(a, d)
		allowD := s.restrictCandidates(a)
		s.dropMessages(isAnyMessage, a, d)
		s.dropMessages(selectRaftTypes(raftpb.MsgVote), a, e)
		s.dropMessages(selectRaftTypes(raftpb.MsgVote, raftpb.MsgApp), d, a, b)
		s.dropMessages(isHeartbeat, d)
		releaseRequest := s.holdMessages(selectRaftTypes(raftpb.MsgVote), a, b)
		term := e.getEngine().core.Term()
		stopHidingTerm := s.dropMessages(func(message *peerwire.PeerMessage) bool { return message.Status.GetTerm() > term }, nil)
		e.resign()
		s.holdNextMessage(selectRaftTypes(raftpb.MsgVoteResp), c)()
		resumeA := s.pause(&a.process.tasks)

		c.restartOnImage(image, false)
		stopHidingTerm()
		s.runFor(3 * time.Second)
		allowD()
		s.holdNextMessage(selectRaftTypes(raftpb.MsgVote), d, c)()
		releaseRequest()
		s.runFor(pollInterval)
		resumeA()
		s.runFor(pollInterval)
		s.requireTrue(a.isPrimary() && a.getEngine().core.Term() == d.getEngine().core.Term(), "a wins the term for which d campaigns")
	})
}

// b votes for a, both forget it, and a campaigns for the same term again.
func TestDelayedVoteDoesNotCountForALaterStart(t *testing.T) {
	runScript(t, newSettings(5), func(s *simulation, hosts []*host) {
		e, a, b, c, d := hosts[0], hosts[1], hosts[2], hosts[3], hosts[4]
		imageOfA, imageOfB := a.disk.cloneDurable(), b.disk.cloneDurable()
		s.restrictCandidates(a)
		s.dropMessages(selectRaftTypes(raftpb.MsgVote), a, c, d, e)
		e.resign()
		s.holdNextMessage(selectRaftTypes(raftpb.MsgVote), a, b)()
		s.dropMessages(isAnyMessage, nil, c, d, e)
		releaseVote := s.holdNextMessage(selectRaftTypes(raftpb.MsgVoteResp), b)
		term := a.getEngine().core.Term()

		s.network.rules = nil
		allowCandidates := s.restrictCandidates()
		a.restartOnImage(imageOfA, false)
		b.restartOnImage(imageOfB, false)
		s.runFor(100 * time.Millisecond)
		allowCandidates()
		s.restrictCandidates(a)
		s.dropMessages(selectRaftTypes(raftpb.MsgVote), a, b, e)
		hasVoted := func(h *host) bool { return h.disk.log.HardState().GetVote() == a.disk.getRaftID() }
		s.stopWhen("a, c and d vote for a", func() bool { return hasVoted(a) && hasVoted(c) && hasVoted(d) })
		releaseVote()
		s.runFor(pollInterval)
		s.requireTrue(!a.isPrimary() && a.getEngine().core.Term() == term, "the forgotten vote completes no quorum of its term")
	})
}

// The primary outlasts the wait of the cold start, because late heartbeats have raised its timeouts.
func TestColdStartRespectsTheLogOfAVoterThatHasAPrimary(t *testing.T) {
	chosen := newSettings(3)
	chosen.timing.SilenceTimeout = chosen.timing.MaxSilenceTimeout
	runScript(t, chosen, func(s *simulation, hosts []*host) {
		a, b, c := hosts[0], hosts[1], hosts[2]
		image := b.disk.cloneDurable()
		c.cutPower()
		s.writeFile(a)
		b.restartOnImage(image, false)
		c.start()
	})
}

// c votes for a and forgets it. It hears from every voter, but no other knows the term of a.
func TestColdStartRefusesATermThatAPeerHadBefore(t *testing.T) {
	runScript(t, newSettings(5), func(s *simulation, hosts []*host) {
		b, a, c, d, e := hosts[0], hosts[1], hosts[2], hosts[3], hosts[4]
		image, term := c.disk.cloneDurable(), b.getEngine().core.Term()+1
		s.dropMessages(func(m *peerwire.PeerMessage) bool { return !hasRaftType(m, raftpb.MsgPreVote) }, a, b, d, e)
		s.dropMessages(func(m *peerwire.PeerMessage) bool { return m.Status.GetTerm() >= term }, c, b, d, e)
		s.dropMessages(selectRaftTypes(raftpb.MsgVote), b, a, d, e)
		s.restrictCandidates(a, b)
		allowB := s.restrictCandidates(a)
		b.resign()
		s.holdNextMessage(selectRaftTypes(raftpb.MsgVoteResp), c)
		s.restrictCandidates(b)
		c.restartOnImage(image, false)
		c.postToCore((*replica.Core).Retire) // Its own campaign would raise its term.
		s.runFor(time.Second)
		s.requireTrue(b.getEngine().core.Term() < term && c.getEngine().core.Term() < term, "b and c are in an earlier term than a")
		allowB()
		s.stopWhen("c votes for b", func() bool {
			state := c.disk.log.HardState()
			return state.GetTerm() >= term && state.GetVote() == b.disk.getRaftID()
		})
		s.requireTrue(c.disk.log.HardState().GetTerm() > term, "c votes only in a later term")
	})
}

func TestCopiedDiskStaysMarkedUntilItsSnapshotIsDurable(t *testing.T) {
	chosen := newSettings(3)
	chosen.flushInterval, chosen.logRetentionBytes = maintenanceInterval, 0
	runScript(t, chosen, func(s *simulation, hosts []*host) {
		copied := hosts[1]
		copied.cutPower()
		s.writeFile(hosts[0])
		s.runFor(time.Second)
		copied.extraWriteLatency = maxExtraWriteLatency
		copied.restartOnImage(copied.disk, true)
		s.stopAtNextTransition("repaired after a data loss")
		copied.extraWriteLatency = 0
	})
}

// Only a heartbeat tells a backup that it has lost acknowledged entries. Until then it rejects every append.
func TestRolledBackBackupWithoutHeartbeatsCausesNoAppendLoop(t *testing.T) {
	runScript(t, newSettings(3), func(s *simulation, hosts []*host) {
		primary, backup := hosts[0], hosts[1]
		image := backup.disk.cloneDurable()
		s.writeFile(primary)
		s.runFor(100 * time.Millisecond)
		resumeHeartbeats := s.dropMessages(isHeartbeat, primary, backup)
		rejectionCount := 0
		s.dropMessages(func(message *peerwire.PeerMessage) bool {
			if hasRaftType(message, raftpb.MsgAppResp) && message.Raft.Reject {
				rejectionCount++
			}
			return false
		}, backup, primary)
		backup.restartOnImage(image, false)
		s.stopWhen("the backup rejects an append", func() bool { return rejectionCount > 0 })
		s.runFor(100 * time.Millisecond)
		rejectionCount = 0
		s.runFor(time.Second)
		s.requireTrue(rejectionCount == 0, fmt.Sprintf("the backup rejects 0 further appends, not %d", rejectionCount))
		resumeHeartbeats()
		s.stopAtNextTransition("repaired after a data loss")
	})
}
