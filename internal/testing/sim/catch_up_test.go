package sim

import (
	"fmt"
	"testing"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/rookline/lockcell/internal/protocol/peerwire"
)

func newSettingsWithoutRetention(replicaCount int) settings {
	chosen := newSettings(replicaCount)
	chosen.flushInterval, chosen.logRetentionBytes = maintenanceInterval, 0
	return chosen
}

func (s *simulation) writeFilesFor(duration time.Duration, gateway *host) {
	for end := s.now + duration; s.now < end; s.runFor(maintenanceInterval) {
		s.writeFile(gateway)
	}
}

func (s *simulation) requireSnapshotCount(expected int) {
	actual := s.result.Coverage["installing a snapshot"]
	s.requireTrue(actual == expected, fmt.Sprintf("%d snapshots are installed, not %d", expected, actual))
}

func TestLaggingBackupNeedsNoSnapshotEvenAfterAFailover(t *testing.T) {
	chosen := newSettingsWithoutRetention(5)
	chosen.stateBytes = 1 << 30
	runScript(t, chosen, func(s *simulation, hosts []*host) {
		primary, lagging, gateway := hosts[0], hosts[1], hosts[2]
		resumeAppends := s.dropMessages(selectRaftTypes(raftpb.MsgApp), nil, lagging)
		s.writeFilesFor(8*time.Second, gateway)
		primary.cutPower()
		s.writeFilesFor(3*time.Second, gateway)
		primary.start()
		resumeAppends()
		s.waitUntilHealthy()
		s.requireSnapshotCount(0)

		lastIndex := s.log.getLastIndex()
		for _, h := range hosts {
			s.waitUntil("each replica truncates its log", func() bool { return h.disk.log.FirstIndex() >= lastIndex })
		}
	})
}

func TestLogIsNotRetainedForASilentBackupOrBeyondTheStateSize(t *testing.T) {
	for stateBytes, isDropped := range map[uint64]messageFilter{1 << 30: isAnyMessage, 100: selectRaftTypes(raftpb.MsgApp)} {
		chosen := newSettingsWithoutRetention(3)
		chosen.stateBytes = stateBytes
		runScript(t, chosen, func(s *simulation, hosts []*host) {
			s.dropMessages(isDropped, nil, hosts[1])
			lastIndex := hosts[1].disk.log.LastIndex()
			s.writeFilesFor(8*time.Second, hosts[0])
			for _, h := range []*host{hosts[0], hosts[2]} {
				s.requireTrue(h.disk.log.FirstIndex() > lastIndex+1, "the log is truncated beyond the backup's last entry")
			}
		})
	}
}

// The primary commits nothing without the receiver, so it resigns and is elected again during the transfer.
func TestSnapshotThatOutlastsTheSendersTermRestoresTheMajority(t *testing.T) {
	chosen := newSettingsWithoutRetention(3)
	chosen.minSnapshotTransferTime = 10 * time.Second
	runScript(t, chosen, func(s *simulation, hosts []*host) {
		primary, lagging := hosts[0], hosts[1]
		reconnect := s.dropMessages(isAnyMessage, nil, lagging)
		s.writeFilesFor(time.Second, primary)
		hosts[2].cutPower()
		reconnect()
		s.sendOnce(primary, s.newPutRequest(filePaths[0]))
		s.stopAtNextTransition("accepted a snapshot of an earlier term")
		s.writeFile(primary)
		s.requireSnapshotCount(1)
	})
}

// The successor has stored the snapshot's last entry, but cannot commit it without the receiver.
func TestSnapshotBeyondTheSuccessorsCommitIndexDoesNotBlockTheNextOne(t *testing.T) {
	runScript(t, newSettingsWithoutRetention(3), func(s *simulation, hosts []*host) {
		sender, receiver, successor := hosts[0], hosts[1], hosts[2]
		allowSnapshots := s.dropMessages(selectRaftTypes(raftpb.MsgSnap), nil, receiver)
		reconnect := s.dropMessages(isAnyMessage, nil, receiver)
		s.writeFilesFor(time.Second, sender)
		reconnect()
		s.stopAtNextTransition("sending a snapshot")

		snapshotIndex := successor.disk.log.LastIndex() + 1
		s.sendOnce(sender, s.newPutRequest(filePaths[0]))
		s.stopWhen("the successor stores an entry", func() bool { return successor.disk.log.LastIndex() >= snapshotIndex })
		s.dropMessages(isAnyMessage, sender, successor)
		s.stopWhen("the sender applies it", func() bool { return sender.getEngine().machine.Position().Index >= snapshotIndex })
		allowSnapshots()
		s.stopWhen("the transfer starts", func() bool { return receiver.getEngine().isReceivingSnapshot })
		s.runFor(maxSnapshotTransferTime)
		sender.cutPower()

		s.stopWhen("the successor is elected", successor.isPrimary)
		s.requireTrue(successor.getEngine().core.CommitIndex() < snapshotIndex && receiver.getEngine().isReceivingSnapshot,
			"a snapshot beyond the successor's commit index is waiting")
		s.writeFile(successor)
		s.requireSnapshotCount(1)
	})
}

// The first probe needs a second on the link, during which the backup answers heartbeats.
func TestProbeOnASlowLinkSendsItsEntriesOnce(t *testing.T) {
	runScript(t, newSettings(3), func(s *simulation, hosts []*host) {
		primary, lagging := hosts[0], hosts[2]
		lagging.cutPower()
		s.writeFilesFor(time.Second, primary)
		appendWithEntriesCount := 0
		deliverAppends := s.holdMessages(func(message *peerwire.PeerMessage) bool {
			if len(message.GetRaft().GetEntries()) > 0 && message.Raft.Index <= lagging.disk.log.LastIndex() {
				appendWithEntriesCount++
			}
			return appendWithEntriesCount > 0 && hasRaftType(message, raftpb.MsgApp)
		}, primary, lagging)
		lagging.start()
		s.stopWhen("the primary sends the missing entries", func() bool { return appendWithEntriesCount > 0 })
		s.runFor(time.Second)
		s.requireTrue(appendWithEntriesCount == 1, fmt.Sprintf("they are sent once, not %d times", appendWithEntriesCount))
		deliverAppends()
		s.waitUntilHealthy()
	})
}
