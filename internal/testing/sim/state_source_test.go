package sim

import (
	"fmt"
	"testing"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/rookline/lockcell/internal/protocol/peerwire"
)

// The correct voter starts after the election. Its admission needs a commit, which needs the receiver's snapshot.
func TestUnadmittedVoterPreventsAnUnconfirmedSnapshot(t *testing.T) {
	runScript(t, newSettingsWithoutRetention(3), func(s *simulation, hosts []*host) {
		diverged, receiver := hosts[0], hosts[1]
		allowSnapshots := s.requireSnapshot(diverged, receiver)
		diverged.divergeAtNextEntry()
		s.restartBeforeApply(diverged, hosts[2])
		allowSnapshots()
		s.waitUntil("the diverged replica reports the dispute", func() bool { return diverged.hasCondition("state_disputed") })
		s.runFor(10 * time.Second)
		s.requireTrue(receiver.disk.divergedIndex == 0, "the receiver has no diverged state")
		s.hasOperator = true
	})
}

func TestVoterThatJoinsNoElectionDoesNotBlockASnapshot(t *testing.T) {
	runScript(t, newSettingsWithoutRetention(3), func(s *simulation, hosts []*host) {
		primary, unadmitted := hosts[0], hosts[2]
		allowSnapshots := s.requireSnapshot(primary, hosts[1])
		s.restartBeforeApply(primary, unadmitted)
		isVoteRequest := selectRaftTypes(raftpb.MsgPreVote, raftpb.MsgVote)
		s.dropMessages(isVoteRequest, unadmitted)
		s.dropMessages(isVoteRequest, nil, unadmitted)
		allowSnapshots()
		s.stopAtNextTransition("installing a snapshot")
		s.requireService(primary)
	})
}

// restartBeforeApply restarts backup with a write in its log that only primary has applied.
func (s *simulation) restartBeforeApply(primary, backup *host) {
	stopDropping := s.writeWithoutCommitNotice(primary, backup)
	backup.kill()
	backup.start()
	stopDropping()
}

// writeWithoutCommitNotice applies a write on primary, and drops the messages that tell backup of its commit.
func (s *simulation) writeWithoutCommitNotice(primary, backup *host) (stopDropping func()) {
	machine := primary.getEngine().machine
	previousIndex := machine.Position().Index
	stopDropping = s.dropMessages(func(message *peerwire.PeerMessage) bool {
		return max(message.Heartbeat.GetCommit(), message.Raft.GetCommit()) > previousIndex
	}, primary, backup)
	s.sendOnce(primary, s.newPutRequest(filePaths[0]))
	s.stopWhen("the primary applies the write", func() bool { return machine.Position().Index > previousIndex })
	return stopDropping
}

// The correct voters restart one entry ahead of the winner, so they remember no checksum at its index.
func TestVoterWithALaterStatePreventsAnUnconfirmedSnapshot(t *testing.T) {
	runScript(t, newSettingsWithoutRetention(5), func(s *simulation, hosts []*host) {
		diverged := hosts[1]
		cutPowerOfHosts(hosts[3:]...)
		s.writeFilesFor(time.Second, hosts[0])
		diverged.divergeAtNextEntry()
		s.writeFile(hosts[0])
		s.writeWithoutCommitNotice(hosts[0], diverged)
		s.runFor(10 * time.Millisecond)
		for _, h := range hosts[:3] {
			h.disk.store.Flush()
			h.cutPower()
		}
		s.network.rules = nil
		s.dropMessages(selectRaftTypes(raftpb.MsgPreVote), hosts[0])
		s.dropMessages(selectRaftTypes(raftpb.MsgPreVote), hosts[2])
		startHosts(hosts...)
		s.stopWhen("the diverged replica wins", diverged.isPrimary)
		s.network.rules = nil
		s.writeUntilSnapshotIsInstalled(hosts[2])
	})
}

// writeUntilSnapshotIsInstalled writes more in each term than the one append that a backup gets before the first commit.
func (s *simulation) writeUntilSnapshotIsInstalled(gateway *host) {
	s.waitUntil("a snapshot is installed", func() bool {
		operation := s.newPutOperation("/uncommitted")
		operation.Content = make([]byte, 2<<10)
		s.sendOnce(gateway, newTransactionRequest(operation))
		return s.result.Coverage["installing a snapshot"] > 0
	})
}

// The diverged replica keeps the disputed entry in its log, but returns to a state that the two others contradict.
func TestDisputeEndsWhenThePeerContradictsAConfirmedState(t *testing.T) {
	runScript(t, newSettingsWithoutRetention(3), func(s *simulation, hosts []*host) {
		correct, receiver, diverged := hosts[0], hosts[1], hosts[2]
		// Heartbeats would make the diverged replica set its data aside.
		s.dropMessages(isHeartbeat, nil, diverged)
		diverged.divergeAtNextEntry()
		s.writeFilesFor(time.Second, correct)
		s.dropMessages(selectRaftTypes(raftpb.MsgApp, raftpb.MsgSnap), nil, receiver)
		resumeApplier := s.pause(&diverged.applier)
		s.sendOnce(correct, s.newPutRequest(filePaths[0]))
		s.runFor(20 * time.Millisecond)
		image := diverged.disk.cloneDurable()
		s.requireTrue(image.divergedIndex != 0, "the image has diverged")
		resumeApplier()
		for range 10 {
			s.runFor(maintenanceInterval)
			s.sendOnce(correct, s.newPutRequest(filePaths[0]))
		}
		s.requireTrue(correct.hasCondition("state_disputed"), "the correct replica reports the dispute")
		diverged.kill()
		diverged.rollBack(image, true)
		diverged.start()
	})
}

func isChecksumReport(message *peerwire.PeerMessage) bool { return message.ChecksumReport != nil }

// The report of the diverged state arrives after its sender has been rolled back and admitted again.
func TestDelayedChecksumReportDoesNotBlockASnapshot(t *testing.T) {
	runScript(t, newSettingsWithoutRetention(3), func(s *simulation, hosts []*host) {
		correct, diverged := hosts[0], hosts[2]
		image := diverged.disk.cloneDurable()
		allowSnapshots := s.requireSnapshot(correct, hosts[1])
		s.dropMessages(selectRaftTypes(raftpb.MsgSnap), nil, diverged)
		releaseReports := s.holdMessages(isChecksumReport, diverged, correct)
		diverged.divergeAtNextEntry()
		s.sendOnce(correct, s.newPutRequest(filePaths[0]))
		s.runFor(20 * time.Millisecond)
		diverged.kill()
		diverged.rollBack(image, false)
		cutPowerOfHosts(diverged, hosts[1])
		startHosts(diverged, hosts[1])
		s.stopAtNextTransition("admitted, cold_start=true")
		s.runFor(100 * time.Millisecond)
		releaseReports()
		s.stopWhen("the correct replica reports the dispute", func() bool { return correct.hasCondition("state_disputed") })
		allowSnapshots()
	})
}

// One report differs at two entries. Its sender is rolled back to a log with both, and applies only the first again.
func TestDisputeEndsWhenItsFirstIndexIsConfirmed(t *testing.T) {
	runScript(t, newSettingsWithoutRetention(3), func(s *simulation, hosts []*host) {
		correct, diverged := hosts[0], hosts[2]
		s.requireSnapshot(correct, hosts[1])
		allowReports := s.dropMessages(isChecksumReport, diverged)
		resumeApplier := s.pause(&diverged.applier)
		for range 2 {
			s.sendOnce(correct, s.newPutRequest(filePaths[0]))
			s.runFor(20 * time.Millisecond)
		}
		image := diverged.disk.cloneDurable()
		diverged.divergeAtNextEntry()
		resumeApplier()
		s.runFor(20 * time.Millisecond)
		allowReports()
		s.stopWhen("the correct replica reports the dispute", func() bool { return correct.hasCondition("state_disputed") })
		for range 10 {
			s.sendOnce(correct, s.newPutRequest(filePaths[0]))
			s.runFor(maintenanceInterval)
		}
		diverged.kill()
		diverged.rollBack(image, true)
		diverged.start()
	})
}

// The outdated replica applies the disputed entry again only after a commit, which needs the third replica's snapshot.
func TestDisputeEndsWhenAnOutdatedPeerCannotApplyTheEntry(t *testing.T) {
	runScript(t, newSettingsWithoutRetention(3), func(s *simulation, hosts []*host) {
		correct, diverged := hosts[0], hosts[2]
		s.requireSnapshot(correct, hosts[1])
		s.rollBackDisputingPeer(correct, diverged, diverged, true)
	})
}

// In a cell of five, the outdated replica and a diverged primary are within the fault model together.
func TestDisputeWithAnOutdatedPeerRemainsIfThePrimaryCanHaveDiverged(t *testing.T) {
	for _, keepsEntry := range []bool{true, false} {
		t.Run(fmt.Sprintf("keepsEntry=%t", keepsEntry), func(t *testing.T) {
			runScript(t, newSettingsWithoutRetention(5), func(s *simulation, hosts []*host) {
				diverged, correct, stopped, receivers := hosts[0], hosts[1], hosts[2], hosts[3:]
				for _, receiver := range receivers {
					s.requireSnapshot(diverged, receiver)
				}
				resumeApplier := s.pause(&stopped.applier)
				s.rollBackDisputingPeer(diverged, correct, diverged, keepsEntry)
				stopped.kill()
				resumeApplier()
				s.network.rules = nil
				s.runFor(10 * time.Second)
				s.requireTrue(diverged.hasCondition("state_disputed"), "the diverged replica still reports the dispute")
				s.hasOperator = true
			})
		})
	}
}

// rollBackDisputingPeer makes diverged, which is primary or peer, apply a write incorrectly. It then restarts peer on
// an outdated disk. With keepsEntry, its log has that entry above its commit index; otherwise it ends before the entry.
func (s *simulation) rollBackDisputingPeer(primary, peer, diverged *host, keepsEntry bool) {
	s.runFor(100 * time.Millisecond)
	image := peer.disk.cloneDurable()
	diverged.divergeAtNextEntry()
	stopDropping := s.writeWithoutCommitNotice(primary, peer)
	s.runFor(20 * time.Millisecond)
	if keepsEntry {
		image = peer.disk.cloneDurable()
	}
	stopDropping()
	s.stopWhen("the primary reports the dispute", func() bool { return primary.hasCondition("state_disputed") })
	for range 10 {
		s.sendOnce(primary, s.newPutRequest(filePaths[0]))
		s.runFor(maintenanceInterval)
	}
	peer.kill()
	peer.rollBack(image, true)
	peer.start()
}

// Four of five must store the first entry after a power loss, so nothing commits until one replica has a snapshot.
func TestDamagedWinnerOfAColdStartIsReplacedWithoutACommit(t *testing.T) {
	for _, damagedCount := range []int{1, 2} {
		t.Run(fmt.Sprintf("%d damaged", damagedCount), func(t *testing.T) {
			chosen := newSettingsWithoutRetention(5)
			chosen.keepsMessageOrder = true // A pre-vote that overtakes its sender's status is ignored, and the next rank wins.
			runScript(t, chosen, func(s *simulation, hosts []*host) {
				cutPowerOfHosts(hosts[3:]...)
				s.writeFilesFor(time.Second, hosts[0])
				s.dropMessages(selectRaftTypes(raftpb.MsgApp), hosts[0])
				s.sendOnce(hosts[0], s.newPutRequest("/uncommitted"))
				s.runFor(100 * time.Millisecond)
				for _, damaged := range hosts[:damagedCount] {
					s.requireTrue(damaged.damageFile(), "a file is damaged")
					damaged.disk.store.Flush()
				}
				cutPowerOfHosts(hosts...)
				s.network.rules = nil
				startHosts(hosts...)
				s.writeUntilSnapshotIsInstalled(hosts[2])
				s.requireTrue(s.result.Coverage["stepping down, cause=entries do not commit"] <= damagedCount, "no damaged replica wins twice")
			})
		})
	}
}
