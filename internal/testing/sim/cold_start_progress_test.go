package sim

import (
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/rookline/lockcell/internal/core/raftadapter"
	"github.com/rookline/lockcell/internal/core/replica"
	"github.com/rookline/lockcell/internal/protocol/peerwire"
	"github.com/rookline/lockcell/internal/testing/knownissue"
)

// bootPartlyConnected boots hosts, of which the first reaches only the last.
func (s *simulation) bootPartlyConnected(hosts []*host) {
	cutPowerOfHosts(hosts...)
	s.startPartlyConnected(hosts)
}

func (s *simulation) startPartlyConnected(hosts []*host) {
	unreachable := hosts[1 : len(hosts)-1]
	s.network.rules = nil
	s.network.addRule(&linkRule{matches: func(from, to *host, _ *peerwire.PeerMessage) bool {
		return from == hosts[0] && slices.Contains(unreachable, to) || to == hosts[0] && slices.Contains(unreachable, from)
	}})
	startHosts(hosts...)
}

func TestPartlyConnectedVoterBlocksNoColdStart(t *testing.T) {
	runScript(t, newSettings(5), func(s *simulation, hosts []*host) {
		s.dropMessages(selectRaftTypes(raftpb.MsgApp), hosts[0])
		s.sendOnce(hosts[0], s.newPutRequest(filePaths[0]))
		s.runFor(2 * pollInterval)
		s.bootPartlyConnected(hosts)
		s.writeFile(hosts[1])
	})
}

func TestPartlyConnectedCopyOutvotesTwoOldDisks(t *testing.T) {
	runScript(t, newSettings(5), func(s *simulation, hosts []*host) {
		image := hosts[1].disk.cloneDurable()
		s.rollBackLastWrite(hosts)
		hosts[1].rollBack(image, false)
		for _, h := range hosts {
			h.disk.isRolledBack = false // The fault model would end the run at the vote of a replica that does not reach the copy.
		}
		s.bootPartlyConnected(hosts)
		s.requireService(hosts[1])
	})
}

// The schedule of seed 47101862 on 3a6293b. A restart drops a divergence, and the primary has truncated the disputed entry.
func TestReplayOfATruncatedEntryEndsADispute(t *testing.T) {
	runScript(t, newSettingsWithoutRetention(3), func(s *simulation, hosts []*host) {
		primary, diverged := hosts[0], hosts[1]
		s.requireSnapshot(primary, hosts[2])
		s.runFor(time.Second)
		diverged.getEngine().nextFlush = s.now + time.Hour
		diverged.divergeAtNextEntry()
		s.sendOnce(primary, s.newPutRequest(filePaths[0]))
		s.stopWhen("the replica has diverged at a synced entry", func() bool {
			return diverged.disk.divergedIndex != 0 && !diverged.getEngine().core.IsWriting()
		})
		image := diverged.disk.cloneDurable()
		s.runFor(100 * time.Millisecond)
		s.sendOnce(primary, s.newPutRequest(filePaths[0]))
		s.runFor(time.Second)
		// Only a lack of disk space truncates an unconfirmed entry.
		s.requireNoError(replica.TruncateLog(primary.disk, primary.getEngine().core.TruncationLimits(), replica.Retention{MaxBytes: 0}))
		s.requireTrue(primary.hasCondition("state_disputed") && primary.disk.log.FirstIndex() > image.log.LastIndex()+1 &&
			image.log.HardState().GetCommit() < diverged.disk.divergedIndex, "only a snapshot continues the image, which does not know of the commit")
		diverged.restartOnImage(image, false)
		s.network.rules = nil
		s.waitUntilHealthy()
	})
}

// The schedule of seed 47103363 on 3a6293b.
func TestDelayedReportRenewsNoDisputeThatAnOperatorHasEnded(t *testing.T) {
	runScript(t, newSettingsWithoutRetention(5), func(s *simulation, hosts []*host) {
		correct, diverged := hosts[0], hosts[1]
		s.startDispute(hosts, diverged)
		releaseReport := s.holdNextMessage(isChecksumReport, diverged, correct)
		diverged.restartOnEmptyDisk()
		correct.restartWithConfirmedState()
		releaseReport()
		s.runFor(time.Second)
		s.requireTrue(!correct.hasCondition("state_disputed"), "the dispute has ended")
	})
}

func TestPartlyConnectedVoterWhoseNeighborNeedsASnapshotBlocksNoColdStart(t *testing.T) {
	runScript(t, newSettingsWithoutRetention(5), func(s *simulation, hosts []*host) {
		s.requireSnapshot(hosts[0], hosts[4])
		s.dropMessages(selectRaftTypes(raftpb.MsgApp), hosts[0])
		s.sendOnce(hosts[0], s.newPutRequest(filePaths[0]))
		s.runFor(2 * pollInterval)
		s.bootPartlyConnected(hosts)
		s.runFor(5 * time.Second)
		s.requireTrue(s.findPrimary() != nil, "the other four have a primary")
		s.writeFile(hosts[1])
	})
}

// The third unverified voter does not campaign, because the logs of the verified ones are more current.
func TestPartlyConnectedVoterBlocksNoVerifiedCandidate(t *testing.T) {
	for _, restartsVerified := range []bool{false, true} {
		runScript(t, newSettingsWithoutRetention(5), func(s *simulation, hosts []*host) {
			holder, verified, lagging, neighbor := hosts[0], hosts[1:3], hosts[3], hosts[4]
			s.requireSnapshot(holder, neighbor)
			lagging.kill()
			s.writeFile(holder)
			s.dropMessages(selectRaftTypes(raftpb.MsgApp), holder)
			s.sendOnce(holder, s.newPutRequest(filePaths[0]))
			s.runFor(2 * pollInterval)
			if cutPowerOfHosts(holder, lagging, neighbor); restartsVerified {
				killHosts(verified...)
			}
			s.startPartlyConnected(hosts)
			s.waitUntil("the other four have a primary", func() bool { return s.findPrimary() != nil })
			s.writeFile(verified[0])
		})
	}
}

// The neighbor does not campaign, because it hears the holder, and the others do not, because they hear the neighbor.
func TestPartlyConnectedVoterBlocksNoVerifiedNeighbor(t *testing.T) {
	for _, rebootsHolder := range []bool{false, true} {
		runScript(t, newSettings(5), func(s *simulation, hosts []*host) {
			holder, rebooted, neighbor := hosts[0], hosts[1:4], hosts[4]
			s.dropMessages(selectRaftTypes(raftpb.MsgApp), holder, rebooted...)
			s.sendOnce(holder, s.newPutRequest(filePaths[0]))
			s.runFor(2 * pollInterval)
			s.dropMessages(selectRaftTypes(raftpb.MsgApp), holder)
			s.sendOnce(holder, s.newPutRequest(filePaths[0]))
			s.runFor(10 * pollInterval)
			s.requireTrue(holder.disk.log.LastIndex() > neighbor.disk.log.LastIndex() && neighbor.disk.log.LastIndex() > rebooted[0].disk.log.LastIndex(),
				"the neighbor has the second longest log")
			killHosts(holder, neighbor)
			if cutPowerOfHosts(rebooted...); rebootsHolder {
				holder.cutPower()
			}
			s.startPartlyConnected(hosts)
			s.runFor(5 * time.Second)
			s.requireTrue(s.findPrimary() != nil, "the other four have a primary")
			s.writeFile(neighbor)
		})
	}
}

// Only one voter campaigns. When the restarted holder begins to answer, the campaign backoff exceeds the lifetime of a log read.
func TestLogSuffixIsRelayedFromTheDisk(t *testing.T) {
	runScript(t, newSettingsWithoutRetention(5), func(s *simulation, hosts []*host) {
		holder, lagging, neighbor := hosts[0], hosts[2:4], hosts[4]
		s.requireSnapshot(holder, neighbor)
		s.dropMessages(selectRaftTypes(raftpb.MsgApp), holder, lagging...)
		s.sendOnce(holder, s.newPutRequest(filePaths[0]))
		s.runFor(2 * pollInterval)
		s.dropMessages(selectRaftTypes(raftpb.MsgApp), holder)
		s.sendOnce(holder, s.newPutRequest(filePaths[0]))
		s.runFor(10 * pollInterval)
		s.requireTrue(holder.disk.log.LastIndex() > hosts[1].disk.log.LastIndex(), "the holder has the longest log")
		s.bootPartlyConnected(hosts)
		for range 3 {
			s.runFor(1500 * time.Millisecond)
			holder.kill()
			holder.start()
		}
		// The pre-vote and the vote of a campaign each cause a request. Both precede the end of the read.
		s.network.addRule(&linkRule{matches: func(_, to *host, message *peerwire.PeerMessage) bool {
			if to == holder && hasRaftType(message, raftpb.MsgProp) {
				s.schedule(nil, 50*time.Millisecond, s.pause(&holder.logWriter))
			}
			return false
		}})
		s.waitUntil("the other four have a primary", func() bool { return s.findPrimary() != nil })
		s.writeFile(hosts[1])
	})
}

// The candidate would not know that the changes have committed, and would win with two votes of its former three voters.
func TestRelayedMembershipChangesLetNoMinorityElect(t *testing.T) {
	runScript(t, newSettings(3), func(s *simulation, hosts []*host) {
		primary, holder, lagging := hosts[0], hosts[1], hosts[2]
		lagging.kill()
		s.addHosts(3)
		added := s.hosts[len(hosts):]
		startHosts(added...)
		for _, h := range added[:2] {
			s.requireSuccess(s.sendOnce(primary, newAddRequest(h, false)))
			s.runFor(3 * time.Second)
		}
		resumeMessages := s.dropMessages(isAnyMessage, nil, holder)
		s.requireSuccess(s.sendOnce(primary, newAddRequest(added[2], true)))
		s.writeFile(primary)
		killHosts(added...)
		primary.cutPower()
		resumeMessages()
		primary.start()
		s.runFor(5 * time.Second)
		lagging.start()
		s.runFor(10 * time.Second)
		s.requireTrue(s.findPrimary() == nil, "two verified voters of five have no primary")
		startHosts(added...)
		s.requireService(lagging)
	})
}

// The receiver's log ends with a change whose commit it does not know, so it campaigns in the previous configuration.
func TestLogSuffixAfterAnUncommittedMembershipChangeLetsNoMinorityElect(t *testing.T) {
	const promotionChangeCount = 4 // The address, the two changes that add a learner, and the first of its promotion.
	runScript(t, newSettings(3), func(s *simulation, hosts []*host) {
		primary, holder, receiver := hosts[0], hosts[1], hosts[2]
		s.addHosts(3)
		added, changeIndexes := s.hosts[len(hosts):], map[uint64]bool{}
		startHosts(added...)
		s.keepsMessageOrder = true
		resumeReceiver := s.dropMessages(func(message *peerwire.PeerMessage) bool {
			if len(changeIndexes) >= promotionChangeCount {
				return true
			}
			if message.Raft != nil {
				for _, entry := range raftadapter.DecodeMessage(message).Entries {
					if entry.GetType() == raftpb.EntryConfChangeV2 {
						changeIndexes[entry.GetIndex()] = true
						s.schedule(nil, 0, func() { s.sendOnce(primary, s.newPutRequest(filePaths[0])) })
					}
				}
			}
			return false
		}, nil, receiver)
		for _, h := range added[:2] {
			s.requireSuccess(s.sendOnce(primary, newAddRequest(h, false)))
			s.runFor(time.Second)
			s.writeFile(primary)
		}
		lastIndex := receiver.disk.log.LastIndex()
		s.requireTrue(changeIndexes[lastIndex] && receiver.getEngine().core.CommitIndex() < lastIndex, "the receiver's last entry is an uncommitted change")
		resumeHolder := s.dropMessages(isAnyMessage, nil, holder)
		s.requireSuccess(s.sendOnce(primary, newAddRequest(added[2], true)))
		s.writeFile(primary)
		killHosts(added...)
		primary.cutPower()
		resumeHolder()
		primary.start()
		s.runFor(3 * time.Second)
		resumeReceiver()
		// The holder sends no suffix while it writes, as it does to refuse a pre-vote.
		resumePreVotes := s.dropMessages(selectRaftTypes(raftpb.MsgPreVote), receiver, holder)
		s.stopWhen("the receiver stores a suffix", func() bool { return receiver.disk.log.LastIndex() > lastIndex })
		resumePreVotes()
		s.runFor(3 * time.Second)
		s.requireTrue(s.findPrimary() == nil, "two verified voters of five have no primary")
		startHosts(added...)
		s.requireService(receiver)
	})
}

// Expected to fail: only a primary can replace an entry. The cell serves once the link is repaired.
func TestPartlyConnectedVoterWithAConflictingLogBlocksNoColdStart(t *testing.T) {
	var blockedCount atomic.Int64
	runScript(t, newSettings(5), func(s *simulation, hosts []*host) {
		s.dropMessages(selectRaftTypes(raftpb.MsgApp), nil)
		s.sendOnce(hosts[0], s.newPutRequest(filePaths[0]))
		s.runFor(2 * pollInterval)
		hosts[0].cutPower()
		slices.Reverse(hosts)
		s.restrictCandidates(hosts[0])
		s.stopWhen("the next primary is elected", hosts[0].isPrimary)
		s.runFor(2 * pollInterval)
		s.bootPartlyConnected(hosts)
		if s.runFor(5 * time.Second); s.findPrimary() == nil {
			blockedCount.Add(1)
		}
	})
	knownissue.ExpectFailure(t, "consensus-4", blockedCount.Load() == 0)
}

// Expected to fail: each start reports the longest log again, and ends before it wins or copies its entries.
func TestCrashLoopOfTheLongestLogBlocksNoColdStart(t *testing.T) {
	var blockedCount atomic.Int64
	runScript(t, newSettings(5), func(s *simulation, hosts []*host) {
		holder := hosts[0]
		resumeAppends := s.dropMessages(selectRaftTypes(raftpb.MsgApp), holder)
		s.sendOnce(holder, s.newPutRequest(filePaths[0]))
		s.runFor(2 * pollInterval)
		cutPowerOfHosts(hosts...)
		resumeAppends()
		for range 6 {
			startHosts(hosts...)
			s.runFor(150 * time.Millisecond)
			holder.kill()
			s.runFor(500 * time.Millisecond)
		}
		if s.findPrimary() == nil {
			blockedCount.Add(1)
		}
		s.writeFile(hosts[1])
	})
	knownissue.ExpectFailure(t, "elections-2", blockedCount.Load() == 0)
}

// Expected to fail: with a voter absent, the first entries commit only on four unverified disks.
func TestColdStartOfFourOfFiveDoesNotWaitForALaggingVoter(t *testing.T) {
	var blockedCount atomic.Int64
	runScript(t, newSettings(5), func(s *simulation, hosts []*host) {
		killHosts(hosts[3:]...)
		s.writeFile(hosts[0])
		cutPowerOfHosts(hosts...)
		resumeAppends := s.dropMessages(selectRaftTypes(raftpb.MsgApp), nil, hosts[3])
		startHosts(hosts[:4]...)
		s.stopAtNextTransition("became primary")
		if s.runFor(5 * time.Second); !hosts[0].isReady() {
			blockedCount.Add(1)
		}
		resumeAppends()
		s.requireService(hosts[0])
	})
	knownissue.ExpectFailure(t, "known-20 (lagging voter)", blockedCount.Load() == 0)
}

// Nothing shows which of the two states is correct.
func TestMajorityEndsADisputeWithoutAnOperator(t *testing.T) {
	var blockedCount atomic.Int64
	runScript(t, newSettingsWithoutRetention(5), func(s *simulation, hosts []*host) {
		s.startDispute(hosts, hosts[1])
		s.network.rules = nil
		if s.runFor(10 * time.Second); hosts[0].hasCondition("state_disputed") {
			blockedCount.Add(1)
		}
	})
	knownissue.ExpectFailure(t, "known-20 (dispute)", blockedCount.Load() == 0)
}
