package sim

import (
	"testing"
	"time"

	"go.etcd.io/raft/v3/raftpb"
)

// The backups notice the resignation only after a long silence, and the diverged replica has the longest log.
func TestDivergedPrimaryIsNotElectedAgain(t *testing.T) {
	chosen := newSettings(3)
	chosen.timing.SilenceTimeout = 2 * time.Second
	runScript(t, chosen, func(s *simulation, hosts []*host) {
		diverged := hosts[0]
		diverged.divergeAtNextEntry()
		s.writeFile(diverged)
		s.dropMessages(selectRaftTypes(raftpb.MsgApp), diverged)
		s.sendOnce(diverged, s.newPutRequest(filePaths[0]))
		s.stopAtNextTransition("no longer primary")
		s.stopAtNextTransition("became primary")
		s.requireTrue(!diverged.isPrimary(), "another replica wins")
	})
}

// The snapshot replaces the diverged state before the replica gets a checksum for an index that it had applied incorrectly.
func TestSnapshotDiscardsTheChecksumsOfADivergedState(t *testing.T) {
	chosen := newSettings(3)
	chosen.flushInterval, chosen.logRetentionBytes = maintenanceInterval, 0
	runScript(t, chosen, func(s *simulation, hosts []*host) {
		primary, diverged := hosts[0], hosts[1]
		releaseHeartbeats := s.holdMessages(isHeartbeat, primary, diverged)
		diverged.divergeAtNextEntry()
		s.writeFile(primary)
		s.runFor(time.Second)
		s.dropMessages(isAnyMessage, primary, diverged)
		s.runFor(time.Second)

		s.network.rules = nil
		s.stopAtNextTransition("repaired after a data loss")
		releaseHeartbeats()
		s.runFor(pollInterval)
	})
}

// Only the longest log can win a cold start, so its replica must pass it on before it resigns.
func TestDivergedWinnerOfAColdStartReplicatesItsLog(t *testing.T) {
	chosen := newSettings(3)
	chosen.writeLatency = 15 * time.Millisecond
	runScript(t, chosen, func(s *simulation, hosts []*host) {
		diverged := hosts[0]
		s.dropMessages(isHeartbeatReply, nil)
		diverged.divergeAtNextEntry()
		s.writeFile(diverged)
		s.runFor(100 * time.Millisecond)
		s.dropMessages(selectRaftTypes(raftpb.MsgApp), diverged)
		s.sendOnce(diverged, s.newPutRequest(filePaths[0]))
		s.runFor(100 * time.Millisecond)
		for _, backup := range hosts[1:] {
			backup.disk.store.Flush()
			backup.cutPower()
			backup.start()
		}

		s.network.rules = nil
		s.dropMessages(selectRaftTypes(raftpb.MsgApp), diverged)
		s.stopAtNextTransition("became primary")
		s.runFor(time.Second)
		s.requireTrue(diverged.isPrimary(), "the winner waits for its first commit")
		read := s.sendOnce(diverged, newGetRequest(filePaths[0]))
		s.network.rules = nil
		s.stopAtNextTransition("no longer primary")
		s.runFor(pollInterval)
		s.requireTrue(read.response == nil, "the diverged primary has served no read")
	})
}

// The transfer takes less time than the comparison that deposes the primary.
func TestDivergedPrimaryDoesNotSpreadItsStateBySnapshot(t *testing.T) {
	runScript(t, newSettingsWithoutRetention(5), func(s *simulation, hosts []*host) {
		diverged, receiver := hosts[0], hosts[1]
		allowSnapshots := s.dropMessages(selectRaftTypes(raftpb.MsgSnap), nil, receiver)
		reconnect := s.dropMessages(isAnyMessage, nil, receiver)
		s.writeFilesFor(time.Second, diverged)
		reconnect()
		s.stopAtNextTransition("sending a snapshot")
		s.runFor(snapshotRetryDelay - 20*time.Millisecond)
		diverged.divergeAtNextEntry()
		s.writeFile(diverged)
		allowSnapshots()
		s.stopWhen("a snapshot is accepted", func() bool { return receiver.getEngine().stagedSnapshot != nil })
		s.stopWhen("the snapshot is installed", func() bool { return receiver.getEngine().stagedSnapshot == nil })
		s.requireTrue(receiver.disk.divergedIndex == 0, "the installed state has not diverged")
	})
}
