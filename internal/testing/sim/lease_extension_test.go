package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/rookline/lockcell/internal/core/consensus/entrydata"
	"github.com/rookline/lockcell/internal/protocol/logwire"
	"github.com/rookline/lockcell/internal/protocol/peerwire"
	"github.com/rookline/lockcell/internal/protocol/wire"
	"github.com/rookline/lockcell/internal/testing/knownissue"
)

// The outage begins just before the crashed client's lease ends, where an extension delays the expiry most.
func TestExtensionGrowsWithTheOutage(t *testing.T) {
	const lease, tolerance = wire.DefaultSessionLease, time.Second
	for outage, extension := range map[time.Duration]struct{ minimum, maximum time.Duration }{
		1300 * time.Millisecond: {0, 0},
		1700 * time.Millisecond: {0, 0},
		2200 * time.Millisecond: {2200 * time.Millisecond, 2200 * time.Millisecond},
		6 * time.Second:         {6 * time.Second, 6 * time.Second},
		30 * time.Second:        {lease - time.Second, lease - time.Second},
	} {
		t.Run(outage.String(), func(t *testing.T) {
			runScript(t, newSettings(3), func(s *simulation, hosts []*host) {
				s.addClientWithSession(lease)
				crashed := s.addClientWithSession(lease)
				crashed.crash()
				s.runFor(lease - time.Second)
				for _, backup := range hosts[1:] {
					s.schedule(nil, outage, s.pause(&backup.process.tasks))
				}
				s.runFor(time.Second + outage + extension.minimum - tolerance)
				s.requireTrue(s.model.findSession(crashed.session.id) != nil, "the session has been extended")
				s.runFor(extension.maximum - extension.minimum + 2*tolerance)
				s.requireTrue(s.model.findSession(crashed.session.id) == nil, "the session has expired")
			})
		})
	}
}

// An outage counts from the last commit. In an idle cell, that precedes the stall.
func TestStallBelowTwoSecondsAfterACommitExtendsNoLease(t *testing.T) {
	const lease, stall, tolerance = wire.DefaultSessionLease, 1700 * time.Millisecond, time.Second
	runScript(t, newSettings(3), func(s *simulation, hosts []*host) {
		s.addClientWithSession(lease)
		crashed := s.addClientWithSession(lease)
		crashed.crash()
		s.runFor(lease - time.Second)
		extensionCount := s.result.Coverage[stateLeasesExtended]
		write := s.sendOnce(hosts[0], s.newPutRequest(filePaths[0]))
		s.stopWhen("the write completes", func() bool { return write.response != nil })
		s.runFor(5 * time.Millisecond) // The backups apply it.
		for _, backup := range hosts[1:] {
			s.schedule(nil, stall, s.pause(&backup.process.tasks))
		}
		s.runFor(time.Second + stall - tolerance)
		s.requireTrue(s.model.findSession(crashed.session.id) != nil, "the session has its whole lease")
		s.runFor(2 * tolerance)
		s.requireTrue(s.model.findSession(crashed.session.id) == nil, "the session has expired")
		s.requireTrue(s.result.Coverage[stateLeasesExtended] == extensionCount, "no lease is extended")
	})
}

// The clients' renewals are spread over their interval, so one session meets the outage with its least remaining time.
func TestExtensionCoversTheReconnectsOfShortLeases(t *testing.T) {
	const lease, clientCount = wire.MinSessionLease, 4
	for name, beginOutage := range outageByName {
		for _, outage := range []time.Duration{800 * time.Millisecond, 1500 * time.Millisecond, 2200 * time.Millisecond} {
			t.Run(fmt.Sprint(name, " of ", outage), func(t *testing.T) {
				runScript(t, newSettings(3), func(s *simulation, hosts []*host) {
					for range clientCount {
						s.addClientWithSession(lease)
						s.runFor(lease / 3 / clientCount)
					}
					for _, h := range hosts {
						s.schedule(nil, outage, beginOutage(s, h))
					}
					s.runFor(outage + 3*lease)
					s.requireNever("expired a session")
				})
			})
		}
	}
}

// The backup resumes after the outage has begun, and finds the primary's last messages in its socket.
func TestDelayedMessagesOfThePrimaryHideNoOutage(t *testing.T) {
	const lease, outage = wire.DefaultSessionLease, 8 * time.Second
	runScript(t, newSettings(3), func(s *simulation, hosts []*host) {
		primary, backup := hosts[0], hosts[1]
		disconnected := s.addClientWithSession(lease)
		disconnected.crash()
		s.runFor(lease - 3*time.Second)
		s.restrictCandidates(backup)
		resumeBackup := s.pause(&backup.process.tasks)
		s.runFor(500 * time.Millisecond)
		resumePrimary := s.pause(&primary.process.tasks)
		s.runFor(outage)
		resumeBackup()
		s.stopWhen("the backup wins", backup.isPrimary)
		s.runFor(outage)
		s.requireTrue(s.model.findSession(disconnected.session.id) != nil, "the session has been extended")
		resumePrimary()
	})
}

// The restarted voter is admitted by its vote, applies a stamp of its previous start, and wins before a heartbeat proves any contact.
func TestSecondFailoverToARestartedVoterExtendsNoLease(t *testing.T) {
	runScript(t, newSettings(3), func(s *simulation, hosts []*host) {
		restarted := hosts[0]
		s.addClientWithSession(wire.DefaultSessionLease)
		s.runFor(5 * time.Second)
		extensionCount := s.result.Coverage[stateLeasesExtended]
		resumeCommits := s.dropMessages(selectRaftTypes(raftpb.MsgAppResp), nil)
		s.sendOnce(restarted, s.newPutRequest(filePaths[0]))
		s.runFor(20 * time.Millisecond)
		s.dropMessages(func(message *peerwire.PeerMessage) bool { return message.Heartbeat.GetMatchIndex() != 0 }, nil, restarted)
		resumeVotes := s.dropMessages(func(message *peerwire.PeerMessage) bool {
			return hasRaftType(message, raftpb.MsgVoteResp) && message.FromId != restarted.disk.getRaftID()
		}, nil)
		restarted.kill()
		restarted.start()
		s.stopAtNextTransition("became primary")
		resumeVotes()
		resumeCommits()
		s.stopWhen("the restarted voter has caught up", restarted.getEngine().core.IsRecoveryDurable)
		s.runFor(10 * time.Millisecond)
		s.restrictCandidates(restarted)
		s.findPrimary().resign()
		s.stopWhen("the restarted voter wins", restarted.isPrimary)
		s.writeFile(restarted)
		s.requireTrue(s.result.Coverage[stateLeasesExtended] == extensionCount, "no entry has extended the leases")
	})
}

// The restarted voter reads the answer to its admission request only after the outage, and reports its service to the winner.
func TestDelayedAdmissionHidesNoOutage(t *testing.T) {
	const lease, outage = wire.DefaultSessionLease, 8 * time.Second
	runScript(t, newSettings(3), func(s *simulation, hosts []*host) {
		primary, restarted, other := hosts[0], hosts[1], hosts[2]
		disconnected := s.addClientWithSession(lease)
		disconnected.crash()
		s.runFor(lease - 3*time.Second)
		releaseAdmission := s.holdMessages(func(message *peerwire.PeerMessage) bool { return message.Status.GetAdmissionIndex() != 0 }, nil, restarted)
		restarted.kill()
		restarted.start()
		s.runFor(500 * time.Millisecond)
		resumeRestarted := s.pause(&restarted.process.tasks)
		releaseAdmission()
		s.runFor(10 * time.Millisecond)
		primary.kill()
		other.kill()
		s.runFor(outage)
		resumeRestarted()
		s.restrictCandidates(primary)
		primary.start()
		other.start()
		s.stopWhen("the former primary wins", primary.isPrimary)
		s.runFor(outage)
		s.requireTrue(s.model.findSession(disconnected.session.id) != nil, "the session has been extended")
	})
}

// The primary commits an entry only after the outage, steps down with the next one uncommitted, and wins again.
func TestDelayedAcknowledgementHidesNoOutage(t *testing.T) {
	const lease, outage = wire.DefaultSessionLease, 8 * time.Second
	runScript(t, newSettings(3), func(s *simulation, hosts []*host) {
		primary := hosts[0]
		disconnected := s.addClientWithSession(lease)
		disconnected.crash()
		s.runFor(lease - 3*time.Second)
		releaseAcknowledgements := s.holdMessages(selectRaftTypes(raftpb.MsgAppResp), nil, primary)
		s.sendOnce(hosts[1], s.newPutRequest(filePaths[0]))
		s.runFor(20 * time.Millisecond)
		resumeAppends := s.dropMessages(selectRaftTypes(raftpb.MsgApp), primary)
		s.sendOnce(hosts[1], s.newPutRequest(filePaths[0]))
		s.runFor(40 * time.Millisecond)
		resumePrimary := s.pause(&primary.process.tasks)
		releaseAcknowledgements()
		s.runFor(10 * time.Millisecond)
		hosts[1].kill()
		hosts[2].kill()
		s.runFor(outage)
		resumeAppends()
		resumePrimary()
		s.stopWhen("the primary steps down", func() bool { return !primary.isPrimary() })
		s.restrictCandidates(primary)
		hosts[1].start()
		s.stopWhen("the former primary wins", primary.isPrimary)
		s.runFor(outage)
		s.requireTrue(s.model.findSession(disconnected.session.id) != nil, "the session has been extended")
	})
}

// The restarted voter's lease clock is far behind that of its first heartbeat, which it reads only after the outage.
func TestDelayedFirstHeartbeatHidesNoOutage(t *testing.T) {
	const lease, outage = wire.DefaultSessionLease, 8 * time.Second
	runScript(t, newSettings(3), func(s *simulation, hosts []*host) {
		primary, restarted, other := hosts[0], hosts[1], hosts[2]
		restarted.kill()
		disconnected := s.addClientWithSession(lease)
		disconnected.crash()
		s.runFor(lease - 3*time.Second)
		releaseHeartbeats := s.holdMessages(isHeartbeat, nil, restarted)
		resumeAppends := s.dropMessages(selectRaftTypes(raftpb.MsgApp), nil, restarted)
		restarted.start()
		s.stopWhen("the voter is admitted", func() bool {
			return restarted.getEngine() != nil && restarted.getEngine().core.IsAdmissionCommitted()
		})
		s.runFor(200 * time.Millisecond)
		resumeRestarted := s.pause(&restarted.process.tasks)
		releaseHeartbeats()
		s.runFor(10 * time.Millisecond)
		primary.kill()
		other.kill()
		s.runFor(outage)
		resumeAppends()
		resumeRestarted()
		s.restrictCandidates(primary)
		primary.start()
		other.start()
		s.stopWhen("the former primary wins", primary.isPrimary)
		s.runFor(outage)
		s.requireTrue(s.model.findSession(disconnected.session.id) != nil, "the session has been extended")
	})
}

// The paused primary proposes an extension in its old term, and the first entry of its paused successor replaces it.
func TestReplacedExtensionHidesNoOutage(t *testing.T) {
	const lease, outage = wire.DefaultSessionLease, 8 * time.Second
	for name, isWinnerRestarted := range map[string]bool{"the proposer wins": false, "a restarted voter wins": true} {
		t.Run(name, func(t *testing.T) {
			runScript(t, newSettings(3), func(s *simulation, hosts []*host) {
				proposer, successor, other := hosts[0], hosts[1], hosts[2]
				disconnected := s.addClientWithSession(lease)
				disconnected.crash()
				s.runFor(lease - 4*time.Second)
				core := proposer.getEngine().core
				s.stopWhen("a stamp is proposed", func() bool { return core.CountUncommitted() > 0 })
				s.runFor(20 * time.Millisecond)
				releaseSuccessor := s.holdMessages(isAnyMessage, successor, proposer)
				resumeOther := s.dropMessages(isAnyMessage, other, proposer)
				resumeCommits := s.dropMessages(selectRaftTypes(raftpb.MsgAppResp), other)
				resumeProposer := s.pause(&proposer.process.tasks)
				resumeCandidates := s.restrictCandidates(successor)
				s.stopWhen("the successor wins", successor.isPrimary)
				s.runFor(20 * time.Millisecond)
				defer s.pause(&successor.process.tasks)()
				resumeCandidates()
				resumeCommits()
				s.runFor(outage)
				resumeProposer()
				s.stopWhen("an extension is proposed", func() bool { return core.CountUncommitted() > 0 })
				winner := proposer
				if isWinnerRestarted {
					winner = other
					other.kill()
					other.start()
				} else {
					releaseSuccessor()
				}
				resumeOther()
				s.restrictCandidates(winner)
				s.stopWhen("the proposer steps down", func() bool { return !proposer.isPrimary() })
				s.stopWhen("the election ends", winner.isPrimary)
				s.runFor(outage)
				s.requireTrue(s.model.findSession(disconnected.session.id) != nil, "the session has been extended")
			})
		})
	}
}

// The paused primary proposes an extension, which commits only in its next term.
func TestExtensionThatSurvivesAnElectionIsNotRepeated(t *testing.T) {
	const lease, outage = wire.DefaultSessionLease, 4 * time.Second
	runScript(t, newSettings(3), func(s *simulation, hosts []*host) {
		primary := hosts[0]
		crashed := s.addClientWithSession(lease)
		crashed.crash()
		s.runFor(lease - time.Second)
		s.stopWhen("a stamp is proposed", func() bool { return primary.getEngine().core.CountUncommitted() > 0 })
		s.runFor(20 * time.Millisecond)
		resumePrimary := s.pause(&primary.process.tasks)
		hosts[1].kill()
		hosts[2].kill()
		s.runFor(outage)
		resumePrimary()
		s.stopWhen("the primary steps down", func() bool { return !primary.isPrimary() })
		hosts[1].start()
		s.stopWhen("the former primary wins", primary.isPrimary)
		s.runFor(outage)
		s.requireTrue(s.model.findSession(crashed.session.id) != nil, "the session has been extended")
		s.runFor(2 * time.Second)
		s.requireTrue(s.model.findSession(crashed.session.id) == nil, "the session has expired")
	})
}

// The first commit after the outage includes a stamp from before it. The primary crashes before a backup has its extension.
func TestStampOfAnEarlierTermHidesNoOutage(t *testing.T) {
	const lease, outage = wire.DefaultSessionLease, 8 * time.Second
	runScript(t, newSettings(3), func(s *simulation, hosts []*host) {
		primary := hosts[0]
		disconnected := s.addClientWithSession(lease)
		disconnected.crash()
		s.runFor(lease - 3*time.Second)
		resumeCommits := s.dropMessages(selectRaftTypes(raftpb.MsgAppResp), nil)
		s.runFor(200 * time.Millisecond) // A stamp is replicated.
		resumeMessages := s.dropMessages(isAnyMessage, nil)
		s.runFor(outage)
		resumeCommits()
		releaseAcknowledgements := s.holdMessages(selectRaftTypes(raftpb.MsgAppResp), nil, primary)
		resumeCandidates := s.restrictCandidates(primary)
		resumeMessages()
		s.stopWhen("the former primary wins", primary.isPrimary)
		s.runFor(40 * time.Millisecond)
		s.dropMessages(carriesExtension, primary)
		releaseAcknowledgements()
		s.runFor(200 * time.Millisecond)
		primary.kill()
		resumeCandidates()
		s.runFor(outage)
		s.requireTrue(s.model.findSession(disconnected.session.id) != nil, "the session has been extended")
	})
}

// The first primary after the outage admits a voter, and crashes before a backup has its extension.
func TestAdmissionBeforeTheExtensionHidesNoOutage(t *testing.T) {
	const lease, outage = wire.DefaultSessionLease, 8 * time.Second
	runScript(t, newSettings(3), func(s *simulation, hosts []*host) {
		primary, successor, admitted := hosts[0], hosts[1], hosts[2]
		disconnected := s.addClientWithSession(lease)
		disconnected.crash()
		s.runFor(lease - 3*time.Second)
		for _, h := range hosts {
			h.kill()
		}
		s.runFor(outage)
		releaseAcknowledgements := s.holdMessages(selectRaftTypes(raftpb.MsgAppResp), nil, primary)
		resumeCandidates := s.restrictCandidates(primary)
		primary.start()
		successor.start()
		s.stopWhen("the former primary wins", primary.isPrimary)
		core := primary.getEngine().core
		s.runFor(20 * time.Millisecond)
		uncommittedCount := core.CountUncommitted()
		admitted.start()
		s.stopWhen("the admission is proposed", func() bool { return core.CountUncommitted() > uncommittedCount })
		resumeAppends := s.dropMessages(carriesExtension, primary)
		releaseAcknowledgements()
		s.stopWhen("the voter is admitted", admitted.getEngine().core.IsAdmissionCommitted)
		primary.kill()
		resumeAppends()
		resumeCandidates()
		s.restrictCandidates(successor)
		s.runFor(300 * time.Millisecond)
		primary.start()
		s.stopWhen("the successor wins", successor.isPrimary)
		s.runFor(outage)
		s.requireTrue(s.model.findSession(disconnected.session.id) != nil, "the session has been extended")
	})
}

// The voter is cut off from its start until just before the failover, which it wins before it has applied a stamp.
func TestFailoverAfterALateAdmissionExtendsNoLease(t *testing.T) {
	runScript(t, newSettings(3), func(s *simulation, hosts []*host) {
		primary, restarted := hosts[0], hosts[1]
		s.addClientWithSession(wire.DefaultSessionLease)
		resumeRequests := s.dropMessages(isAnyMessage, restarted)
		resumeAnswers := s.dropMessages(isAnyMessage, nil, restarted)
		restarted.kill()
		restarted.start()
		s.runFor(5 * time.Second)
		extensionCount := s.result.Coverage[stateLeasesExtended]
		resumeRequests()
		resumeAnswers()
		core, primaryCore := restarted.getEngine().core, primary.getEngine().core
		s.stopWhen("the restarted voter has the whole log", func() bool {
			return core.IsRecoveryDurable() && core.CommitIndex() == primaryCore.CommitIndex()+primaryCore.CountUncommitted()
		})
		s.dropMessages(selectRaftTypes(raftpb.MsgPreVote, raftpb.MsgVote), hosts[2])
		primary.kill()
		s.stopWhen("the restarted voter wins", restarted.isPrimary)
		s.writeFile(restarted)
		s.requireTrue(s.result.Coverage[stateLeasesExtended] == extensionCount, "no entry has extended the leases")
	})
}

// The backups apply the extension before a heartbeat has proven their contact to the primary, which crashes before its next stamp.
func TestAppliedExtensionIsNotRepeated(t *testing.T) {
	const outage = 3 * time.Second
	for name, isContactProven := range map[string]bool{"a heartbeat follows": true, "no heartbeat follows": false} {
		t.Run(name, func(t *testing.T) {
			runScript(t, newSettings(3), func(s *simulation, hosts []*host) {
				primary := hosts[0]
				s.addClientWithSession(wire.DefaultSessionLease)
				s.runFor(time.Second)
				extensionCount := s.result.Coverage[stateLeasesExtended]
				resumeMessages := s.dropMessages(isAnyMessage, nil)
				s.runFor(outage)
				resumeHeartbeats := s.dropMessages(func(message *peerwire.PeerMessage) bool { return message.Heartbeat.GetMatchIndex() != 0 }, primary)
				resumeCandidates := s.restrictCandidates(primary)
				resumeMessages()
				s.stopWhen("the leases are extended", func() bool { return s.result.Coverage[stateLeasesExtended] > extensionCount })
				s.runFor(20 * time.Millisecond)
				if isContactProven {
					resumeHeartbeats()
					s.runFor(20 * time.Millisecond)
				}
				primary.kill()
				resumeCandidates()
				s.runFor(outage)
				if isExtendedOnce := s.result.Coverage[stateLeasesExtended] == extensionCount+1; isContactProven {
					s.requireTrue(isExtendedOnce, "one entry has extended the leases")
				} else {
					knownissue.ExpectFailure(t, "timelines-4", isExtendedOnce)
				}
			})
		})
	}
}

func carriesExtension(message *peerwire.PeerMessage) bool {
	return slices.ContainsFunc(message.Raft.GetEntries(), func(entry *peerwire.RaftEntry) bool {
		var body logwire.Entry
		return body.UnmarshalVT(entrydata.GetPayload(&raftpb.Entry{Data: entry.Data})) == nil && body.ExtendLeases
	})
}

func TestShortRestartOfAMajorityExtendsNoLease(t *testing.T) {
	runScript(t, newSettings(5), func(s *simulation, hosts []*host) {
		s.addClientWithSession(wire.DefaultSessionLease)
		s.runFor(time.Second)
		extensionCount := s.result.Coverage[stateLeasesExtended]
		for _, backup := range hosts[2:] {
			backup.kill()
		}
		for _, backup := range hosts[2:] {
			backup.start()
		}
		s.runFor(1500 * time.Millisecond)
		s.requireTrue(s.isHealthy(), "the outage is shorter than 2 s")
		knownissue.ExpectFailure(t, "chronicles-1", s.result.Coverage[stateLeasesExtended] == extensionCount)
	})
}

// The returning primary proves its contact with the new one although its own log was longer before the truncation.
func TestFormerPrimaryWithATruncatedLogExtendsNoLeaseAgain(t *testing.T) {
	runScript(t, newSettings(3), func(s *simulation, hosts []*host) {
		s.addClientWithSession(wire.DefaultSessionLease)
		former, heal := hosts[0], s.network.addRule(newPartition(hosts[0]))
		hosts[1].kill()
		hosts[2].kill()
		for range 100 {
			s.sendOnce(former, s.newPutRequest(filePaths[0]))
			s.runFor(2 * time.Millisecond)
		}
		s.runFor(3 * time.Second)
		startHosts(hosts[1:]...)
		s.waitUntil("a primary is elected", func() bool { return hosts[1].isReady() })
		heal()
		s.waitUntilHealthy()
		s.runFor(time.Second)
		extensionCount := s.result.Coverage[stateLeasesExtended]
		s.requireSuccess(s.sendOnce(former, newAdministerRequest(wire.Administer_TRANSFER_PRIMARY, former.name, "")))
		s.runFor(time.Second)
		s.requireTrue(s.result.Coverage[stateLeasesExtended] == extensionCount, "the transfer extends no lease")
	})
}
