package sim

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/rookline/lockcell/internal/clientcore"
	"github.com/rookline/lockcell/internal/protocol/peerwire"
	"github.com/rookline/lockcell/internal/testing/knownissue"
)

// startClone boots an undetectable copy of the disk of original. peers send to it instead of to original.
func (s *simulation) startClone(original *host, peers ...*host) *host {
	clone := &host{
		simulation: s, name: original.name, peers: original.peers, timing: s.timing, clock: s.bootClock(),
		disk: original.disk.cloneDurable(), hasLostData: true,
	}
	s.removalTargets = append(s.removalTargets, original, clone) // Like a removed member, either may set its data aside.
	s.routeToClone(clone, peers...)
	clone.start()
	original.lostDisks = append(original.lostDisks, clone.disk)
	return clone
}

func (s *simulation) routeToClone(clone *host, peers ...*host) {
	for _, h := range s.hosts {
		if h.cloneByName = nil; slices.Contains(peers, h) {
			h.cloneByName = map[string]*host{clone.name: clone}
		}
	}
}

// requireOneServingSide separates clone and cloneSide from the others, of which originalSide is one. The checkers fail
// the run on a second primary of a term, a lost entry or a stale read.
func (s *simulation) requireOneServingSide(clone *host, cloneSide []*host, originalSide *host, resumeOriginal func()) {
	s.routeToClone(clone, cloneSide...)
	s.network.addRule(newPartition(append([]*host{clone}, cloneSide...)...))
	resumeOriginal()
	s.runFor(400 * time.Millisecond) // A primary without a majority has not stepped down yet.
	for range 2 {
		var operations []*operation
		for _, gateway := range []*host{cloneSide[0], originalSide} {
			s.sendOnce(gateway, newGetRequest(filePaths[0]))
			operations = append(operations, s.sendOnce(gateway, s.newPutRequest(filePaths[0])))
			s.runFor(5 * pollInterval)
		}
		s.runFor(5 * time.Second)
		s.requireTrue(operations[0].outcome != clientcore.Succeeded || operations[1].outcome != clientcore.Succeeded, "at most one side serves")
	}
	clone.cutPower()
	s.routeToClone(clone)
}

func TestAdmittedCloneSupersedesTheOriginal(t *testing.T) {
	for _, replicaCount := range []int{3, 5} {
		for _, originalKeepsPrimary := range []bool{false, true} {
			for _, restartsOriginal := range []bool{false, true} {
				t.Run(fmt.Sprintf("replicas=%d,originalKeepsPrimary=%t,restartsOriginal=%t", replicaCount, originalKeepsPrimary, restartsOriginal), func(t *testing.T) {
					runCloneScript(t, replicaCount, originalKeepsPrimary, restartsOriginal)
				})
			}
		}
	}
}

func runCloneScript(t *testing.T, replicaCount int, originalKeepsPrimary, restartsOriginal bool) {
	t.Helper()
	runScript(t, newSettings(replicaCount), func(s *simulation, hosts []*host) {
		original, others := hosts[replicaCount-1], hosts[:replicaCount-1]
		resume := s.pause(&original.process.tasks)
		if restartsOriginal {
			original.kill()
			resume = original.start
		}
		clone := s.startClone(original, others...)
		s.waitUntil("the clone is ready", clone.isReady)
		if originalKeepsPrimary {
			slices.Reverse(others)
		}
		s.requireOneServingSide(clone, others[:replicaCount/2], others[replicaCount/2], resume)
	})
}

// The original never learns of the clone, so only the candidate or primary can discount its answers.
func TestUninformedOriginalCompletesNoQuorum(t *testing.T) {
	for _, originalKeepsPrimary := range []bool{false, true} {
		runScript(t, newSettings(3), func(s *simulation, hosts []*host) {
			original, others := hosts[2], hosts[:2]
			resume := s.pause(&original.process.tasks)
			clone := s.startClone(original, others...)
			s.waitUntil("the clone is ready", clone.isReady)
			if originalKeepsPrimary {
				slices.Reverse(others)
			}
			s.dropMessages(concealSupersession, nil, original)
			s.requireOneServingSide(clone, others[:1], others[1], resume)
			s.requireTrue(!others[1].isPrimary(), "the side of the original has no primary")
		})
	}
}

// concealSupersession selects appends, and removes from the other messages what a superseded process would learn from them.
func concealSupersession(message *peerwire.PeerMessage) bool {
	if message.Status != nil {
		message.Status.ReceiverIncarnation = nil
	}
	if message.Heartbeat != nil {
		message.Heartbeat.MatchIndex, message.Heartbeat.MatchTerm = 0, 0
	}
	return hasRaftType(message, raftpb.MsgApp)
}

// No primary admits the clone: it votes in a cold start.
func TestCloneInAColdStartSupersedesTheOriginal(t *testing.T) {
	runScript(t, newSettings(3), func(s *simulation, hosts []*host) {
		s.runColdStartWithClone(hosts, selectRaftTypes(), false)
	})
}

func TestCloneInAColdStartSupersedesTheOriginalOnALaggingVoter(t *testing.T) {
	for _, replicaCount := range []int{3, 5} {
		for _, restartsVerified := range []bool{false, true} {
			t.Run(fmt.Sprintf("replicas=%d,restartsVerified=%t", replicaCount, restartsVerified), func(t *testing.T) {
				runScript(t, newSettings(replicaCount), func(s *simulation, hosts []*host) {
					s.runColdStartWithClone(hosts, selectRaftTypes(raftpb.MsgApp), restartsVerified)
				})
			})
		}
	}
}

// The size limit of an append separates the first entry of the term from the incarnations.
func TestCloneInAColdStartSupersedesTheOriginalOnAVoterWithOnlyTheFirstEntry(t *testing.T) {
	runScript(t, newSettings(3), func(s *simulation, hosts []*host) {
		previousTerm := hosts[0].getEngine().core.Term()
		s.runColdStartWithClone(hosts, func(message *peerwire.PeerMessage) bool {
			if !hasRaftType(message, raftpb.MsgApp) {
				return false
			}
			entries := message.Raft.Entries
			if index := slices.IndexFunc(entries, func(entry *peerwire.RaftEntry) bool { return entry.Term > previousTerm }); index >= 0 {
				message.Raft.Entries = entries[:index+1]
			}
			return message.Raft.LogTerm > previousTerm
		}, false)
	})
}

// runColdStartWithClone reboots so many hosts that they are a majority with the clone. The others stay verified, and
// miss the messages that isMissed selects.
func (s *simulation) runColdStartWithClone(hosts []*host, isMissed messageFilter, restartsVerified bool) {
	rebooted, verified, original := hosts[:len(hosts)/2], hosts[len(hosts)/2:len(hosts)-1], hosts[len(hosts)-1]
	resume := s.pause(&original.process.tasks)
	cutPowerOfHosts(rebooted...)
	allowCandidates := s.restrictCandidates(rebooted[0])
	s.dropMessages(isMissed, rebooted[0], verified...)
	clone := s.startClone(original, hosts[:len(hosts)-1]...)
	startHosts(rebooted...)
	s.stopWhen("the rebooted voter wins", rebooted[0].isPrimary)
	s.runFor(time.Second)
	allowCandidates()
	s.requireOneServingSide(clone, rebooted, verified[0], func() {
		if resume(); restartsVerified {
			killHosts(verified...)
			startHosts(verified...)
		}
	})
}

func TestColdStartOfFiveDoesNotWaitForTwoLaggingVoters(t *testing.T) {
	for _, rebootCount := range []int{3, 5} {
		t.Run(fmt.Sprintf("rebootCount=%d", rebootCount), func(t *testing.T) {
			runScript(t, newSettings(5), func(s *simulation, hosts []*host) {
				killHosts(hosts[3:]...)
				s.writeFile(hosts[0])
				cutPowerOfHosts(hosts[:rebootCount]...)
				s.dropMessages(selectRaftTypes(raftpb.MsgApp), nil, hosts[3:]...)
				startHosts(hosts...)
				s.requireService(hosts[0])
			})
		})
	}
}

// The verified voters are a majority, so the votes of the rebooted ones can arrive after the election.
func TestRebootedVotersDoNotWaitForALaggingVerifiedMajority(t *testing.T) {
	for _, replicaCount := range []int{3, 5} {
		runScript(t, newSettings(replicaCount), func(s *simulation, hosts []*host) {
			rebooted, lagging := hosts[:replicaCount/2], hosts[replicaCount/2+1:]
			killHosts(lagging...)
			s.writeFile(hosts[0])
			cutPowerOfHosts(rebooted...)
			s.dropMessages(selectRaftTypes(raftpb.MsgApp), nil, lagging...)
			rebooted[0].extraWriteLatency = 10 * time.Millisecond
			startHosts(hosts...)
			s.requireService(hosts[0])
		})
	}
}

func TestCloneBesideAVerifiedMajoritySupersedesTheOriginalOnALaggingVoter(t *testing.T) {
	runScript(t, newSettings(3), func(s *simulation, hosts []*host) {
		original, winner, lagging := hosts[0], hosts[1], hosts[2]
		resume := s.pause(&original.process.tasks)
		allowCandidates := s.restrictCandidates()
		s.dropMessages(selectRaftTypes(raftpb.MsgApp), winner, lagging)
		clone := s.startClone(original, winner, lagging)
		s.runFor(time.Second)
		allowCandidates()
		allowCandidates = s.restrictCandidates(winner)
		s.runFor(2 * time.Second)
		allowCandidates()
		s.requireOneServingSide(clone, []*host{winner}, lagging, resume)
	})
}

func TestVoterThatMissedAColdStartCompletesAMajorityWithARebootedOne(t *testing.T) {
	for _, repeatsElection := range []bool{false, true} {
		runScript(t, newSettings(3), func(s *simulation, hosts []*host) {
			lagging := hosts[2]
			lagging.kill()
			s.writeFile(hosts[0])
			cutPowerOfHosts(hosts[:2]...)
			resumeAppends := s.dropMessages(selectRaftTypes(raftpb.MsgApp), nil, lagging)
			startHosts(hosts...)
			if repeatsElection {
				resumeCommits := s.dropMessages(selectRaftTypes(raftpb.MsgAppResp), nil)
				s.stopAtNextTransition("no longer primary")
				resumeCommits()
			}
			s.requireService(hosts[0])
			s.runFor(time.Second)
			s.findPrimary().kill()
			resumeAppends()
			s.requireService(lagging)
		})
	}
}

// The incarnation of the rebooted voter precedes the election, in which it is named but does not vote.
func TestFenceDoesNotExcludeAVoterThatWasAdmittedBeforeTheElection(t *testing.T) {
	runScript(t, newSettings(5), func(s *simulation, hosts []*host) {
		rebooted, lagging := hosts[3], hosts[4]
		resumeLagging := s.dropMessages(selectRaftTypes(raftpb.MsgApp), nil, lagging)
		resumeRebooted := s.dropMessages(selectRaftTypes(raftpb.MsgApp, raftpb.MsgVote), nil, rebooted)
		rebooted.cutPower()
		rebooted.start()
		s.runFor(time.Second)
		allowCandidates := s.restrictCandidates()
		hosts[0].resign()
		s.runFor(time.Second)
		allowCandidates()
		s.writeFile(hosts[0])
		resumeRebooted()
		s.waitUntil("the rebooted voter is ready", rebooted.isReady)
		killHosts(hosts[:2]...)
		hosts[2].resign()
		resumeLagging()
		s.requireService(rebooted)
	})
}

// The rebooted voter is unverified in an election, and becomes verified by an admission of the previous term.
func TestFenceDoesNotExcludeAVoterThatCatchesUpWithoutTheEntriesOfTheElection(t *testing.T) {
	for _, restartsMajority := range []bool{false, true} {
		runScript(t, newSettings(3), func(s *simulation, hosts []*host) {
			winner, rebooted := hosts[0], hosts[2]
			rebooted.cutPower()
			rebooted.start()
			s.waitUntilHealthy()
			previousTerm := winner.getEngine().core.Term()
			resumeAppends := s.dropMessages(selectRaftTypes(raftpb.MsgApp), nil, rebooted)
			rebooted.cutPower()
			rebooted.start()
			s.runFor(time.Second)
			s.writeFile(winner) // The commit of the admission becomes durable.
			s.dropMessages(func(message *peerwire.PeerMessage) bool {
				if hasRaftType(message, raftpb.MsgApp) {
					isNew := func(entry *peerwire.RaftEntry) bool { return entry.Term > previousTerm }
					message.Raft.Entries = slices.DeleteFunc(slices.Clone(message.Raft.Entries), isNew)
				}
				return false
			}, winner)
			allowWinner, allowOthers := s.restrictCandidates(), s.restrictCandidates(winner)
			winner.kill()
			winner.start()
			s.runFor(time.Second)
			allowWinner()
			s.stopWhen("the restarted voter wins", winner.isPrimary)
			resumeAppends()
			s.stopWhen("the rebooted voter has caught up", rebooted.getEngine().core.IsRecoveryDurable)
			s.runFor(5 * pollInterval)
			s.requireTrue(hosts[1].getEngine().core.Fences()[0].Term != 0, "the other voter has a fence")
			if winner.kill(); restartsMajority {
				killHosts(hosts[1:]...)
				startHosts(hosts[1:]...)
			}
			allowOthers()
			s.requireService(hosts[1])
		})
	}
}

// The incarnation that follows the fence is of a later start and an earlier term.
func TestFenceOfAFailedElectionDoesNotExcludeALaterStart(t *testing.T) {
	runScript(t, newSettings(5), func(s *simulation, hosts []*host) {
		candidate, rebooted := hosts[3], hosts[4]
		allowCandidate, allowOthers := s.restrictCandidates(), s.restrictCandidates(candidate)
		hosts[0].resign()
		rebooted.cutPower()
		rebooted.start()
		s.runFor(time.Second)
		previousTerm, core := candidate.getEngine().core.Term(), candidate.getEngine().core
		reconnect := s.dropMessages(func(message *peerwire.PeerMessage) bool {
			return core.Term() > previousTerm && !hasRaftType(message, raftpb.MsgPreVote)
		}, candidate)
		allowCandidate()
		s.stopWhen("two elections have begun", func() bool { return core.Fences()[0].Term >= previousTerm+2 })
		endPartition := s.network.addRule(newPartition(candidate))
		reconnect()
		rebooted.kill()
		rebooted.start()
		allowOthers()
		s.waitUntil("the rebooted voter is ready", rebooted.isReady)
		killHosts(hosts[:2]...)
		endPartition()
		s.runFor(3 * time.Second)
		s.writeFile(rebooted)
	})
}

// The candidate takes a status of the first start for the latest, although its log has the incarnation of the second.
func TestFenceFromADelayedStatusDoesNotExcludeALaterStart(t *testing.T) {
	runScript(t, newSettings(3), func(s *simulation, hosts []*host) {
		winner, lagging, rebooted := hosts[1], hosts[0], hosts[2]
		rebooted.cutPower()
		rebooted.start()
		releaseStatus := s.holdNextMessage(func(message *peerwire.PeerMessage) bool {
			return message.Status.GetElecting() && message.Status.EchoNonce != 0
		}, rebooted, winner)
		rebooted.cutPower()
		rebooted.start()
		s.waitUntilHealthy()
		s.writeFile(winner)
		allowCandidates := s.restrictCandidates()
		lagging.resign()
		s.runFor(3 * time.Second)
		resumeStatuses := s.dropMessages(func(message *peerwire.PeerMessage) bool {
			return message.Status != nil && message.Status.DiskTrust == peerwire.DiskTrust_DISK_VERIFIED
		}, rebooted, winner)
		s.dropMessages(selectRaftTypes(raftpb.MsgApp), winner)
		allowCandidates()
		allowCandidates = s.restrictCandidates(winner)
		s.holdNextMessage(selectRaftTypes(raftpb.MsgPreVote), winner)()
		releaseStatus()
		s.stopWhen("the candidate wins", winner.isPrimary)
		s.runFor(pollInterval)
		winner.kill()
		resumeStatuses()
		allowCandidates()
		s.requireService(lagging)
	})
}

// Expected to fail: a deposed primary appends the incarnation of the second start, before the uncommitted one of the first.
func TestFenceOfAnUncommittedIncarnationDoesNotExcludeALaterStart(t *testing.T) {
	runScript(t, newSettings(5), func(s *simulation, hosts []*host) {
		deposed, candidate, rebooted := hosts[0], hosts[1], hosts[4]
		resume := s.pause(&deposed.process.tasks)
		reconnect := s.network.addRule(newPartition(deposed))
		allowCandidates := s.restrictCandidates(candidate)
		s.dropMessages(selectRaftTypes(raftpb.MsgApp), candidate)
		rebooted.cutPower()
		s.stopWhen("the candidate wins", candidate.isPrimary)
		rebooted.start()
		s.runFor(time.Second)
		rebooted.cutPower()
		reconnect()
		reconnect = s.network.addRule(newPartition(deposed, rebooted))
		rebooted.start()
		s.runFor(100 * time.Millisecond)
		resume()
		s.stopWhen("the deposed primary steps down", func() bool { return !deposed.isPrimary() })
		s.dropMessages(selectRaftTypes(raftpb.MsgVote), candidate)
		candidate.resign()
		reconnect()
		s.stopWhen("the candidate has a fence", func() bool { return candidate.getEngine().core.Fences()[0].Term != 0 })
		reconnect = s.network.addRule(newPartition(candidate))
		allowCandidates()
		allowCandidates = s.restrictCandidates(deposed)
		s.waitUntil("the rebooted voter is ready", rebooted.isReady)
		killHosts(deposed, hosts[2])
		allowCandidates()
		reconnect()
		s.runFor(5 * time.Second)
		knownissue.ExpectFailure(t, "fences-3", s.findPrimary() != nil)
		s.requireFenceIsReported(rebooted)

		rebooted.cutPower() // The remedy that the status gives.
		rebooted.start()
		s.confirmDisks(rebooted)
		s.stopWhen("a primary is elected", func() bool { return s.findPrimary() != nil })
	})
}

func (s *simulation) listHostsFromPrimary() []*host {
	primaryIndex := slices.Index(s.hosts, s.findPrimary())
	return slices.Concat(s.hosts[primaryIndex:], s.hosts[:primaryIndex])
}

func (s *simulation) requireFenceIsReported(fenced *host) {
	s.requireTrue(slices.ContainsFunc(s.hosts, func(h *host) bool {
		return h.getEngine() != nil && strings.Contains(h.getEngine().core.Status().Problem, "another copy of the data directory of "+fenced.name)
	}), "a status names the fenced voter")
}

func TestCloneSupersedesTheOriginalOnAConfirmedDisk(t *testing.T) {
	for _, usesFiles := range []bool{false, true} {
		chosen := newSettings(3)
		chosen.usesFiles = usesFiles
		runScript(t, chosen, func(s *simulation, hosts []*host) {
			winner, lagging, original := hosts[0], hosts[1], hosts[2]
			original.kill()
			winner.cutPower()
			allowCandidates := s.restrictCandidates(winner)
			resumeAppends := s.dropMessages(selectRaftTypes(raftpb.MsgApp), winner, lagging)
			clone := s.startClone(original, winner, lagging)
			winner.start()
			s.waitUntil("the rebooted voter is ready", winner.isReady)
			s.writeFile(winner)
			cutPowerOfHosts(winner, lagging, clone)
			s.routeToClone(clone)
			allowCandidates()
			resumeAppends()
			startHosts(lagging, original)
			s.confirmDisks(lagging)
			s.runFor(5 * time.Second)
			s.requireTrue(s.findPrimary() == nil, "no replica wins without the write")
			s.requireFenceIsReported(original)
			winner.start()
			s.confirmDisks(winner) // The original now counts as outdated.
		})
	}
}

// The verified voter stores the first entry before the winner's disk does, and the vote of the clone arrives in between.
func TestLateVoteOfACloneSupersedesTheOriginalOnAVoterWithOnlyTheFirstEntry(t *testing.T) {
	runScript(t, newSettings(3), func(s *simulation, hosts []*host) {
		original, winner, lagging := hosts[0], hosts[1], hosts[2]
		resume := s.pause(&original.process.tasks)
		allowCandidates := s.restrictCandidates()
		clone := s.startClone(original, winner, lagging)
		releaseVote := s.holdMessages(selectRaftTypes(raftpb.MsgVoteResp), clone)
		s.runFor(time.Second)
		allowCandidates()
		allowCandidates = s.restrictCandidates(winner)
		s.stopWhen("the verified voter wins", winner.isPrimary)
		resumeWrites := s.pause(&winner.logWriter)
		s.runFor(20 * time.Millisecond)
		s.dropMessages(selectRaftTypes(raftpb.MsgApp), winner, lagging)
		releaseVote()
		s.runFor(150 * time.Millisecond)
		resumeWrites()
		s.writeFile(winner)
		allowCandidates()
		s.requireOneServingSide(clone, []*host{winner}, lagging, resume)
	})
}

// The data directory runs on another machine, and is then reverted on the machine that still has its earlier record.
func TestRecordOfASupersededStartCompletesNoMajority(t *testing.T) {
	runScript(t, newSettings(3), func(s *simulation, hosts []*host) {
		holder, other, original := hosts[0], hosts[1], hosts[2]
		original.kill()
		moved := s.startClone(original, holder, other)
		s.waitUntil("the moved replica is ready", moved.isReady)
		other.kill()
		s.writeFile(holder)
		killHosts(holder, moved)
		s.routeToClone(moved)
		startHosts(original, other)
		s.runFor(10 * time.Second)
		s.requireTrue(s.findPrimary() == nil && original.disk.isOutdated, "no replica wins without the write")
	})
}

func TestCloneThatCannotBeAdmittedLeavesTheMajorityIntact(t *testing.T) {
	runScript(t, newSettings(3), func(s *simulation, hosts []*host) {
		primary, original := hosts[0], hosts[1]
		hosts[2].cutPower()
		s.runFor(10 * time.Second)
		resume := s.pause(&original.process.tasks)
		clone := s.startClone(original, primary)
		s.runFor(3 * time.Second)
		clone.cutPower()
		s.routeToClone(clone)
		resume()
		s.writeFile(original)
	})
}

// There is no partition: each peer alternates between the two processes, and receives from both.
func TestAlternatingProcessesOfOneMemberLoseNoWrite(t *testing.T) {
	for _, replicaCount := range []int{3, 5} {
		runScript(t, newSettings(replicaCount), func(s *simulation, hosts []*host) {
			others := hosts[:replicaCount-1]
			clone := s.startClone(hosts[replicaCount-1], others...)
			for range 50 {
				s.runFor(s.drawSkewedDuration(300*time.Millisecond, 6))
				s.routeToClone(clone, slices.DeleteFunc(slices.Clone(others), func(*host) bool { return s.drawBool(0.5) })...)
				startHosts(others...)
				gateway := drawElement(s.random, others...)
				s.sendOnce(gateway, s.newPutRequest(filePaths[0]))
				s.sendOnce(gateway, newGetRequest(filePaths[0]))
				if s.drawBool(0.2) {
					drawElement(s.random, others...).kill()
				}
			}
			clone.cutPower()
			s.routeToClone(clone)
		})
	}
}
