package sim

import (
	"testing"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/rookline/lockcell/internal/core/node"
	"github.com/rookline/lockcell/internal/protocol/logwire"
	"github.com/rookline/lockcell/internal/protocol/wire"
)

// After a storage error the gateway has the last flushed state, which lacks the rule that permits the watches.
func TestReopenedStateDeniesNoPermittedWatch(t *testing.T) {
	const watchCount = 50 // One of them is always due for a progress notification.
	runScript(t, newSettings(3), func(s *simulation, hosts []*host) {
		backup, c := hosts[1], s.addClient()
		c.endpoints, c.caller = []*host{backup}, &logwire.Caller{Principal: principals[0]}
		s.requireSuccess(s.sendOnce(backup, newSetRuleRequest("/", principals[0], wire.PermissionRead)))
		for range watchCount {
			c.startCall(newWatchRequest(&wire.Watch{Path: filePaths[0]}), unlimitedTimeout, func(*operation) {})
		}
		s.runFor(time.Second)
		resumeApplier := s.pause(&backup.applier)
		backup.getEngine().tasks.hasEnded = true
		backup.process.node.Step(node.Detach{Replica: backup.getEngine().replica})
		backup.dropUnsyncedWrites()
		backup.process.startEngine()
		s.runFor(500 * time.Millisecond)
		resumeApplier()
		s.writeFile(hosts[0])
		s.requireTrue(len(c.openReads) == watchCount, "all watches are open")
		s.checkOpenReads()
	})
}

func TestWatchDeliversTheEventsThatASnapshotCovers(t *testing.T) {
	runScript(t, newSettingsWithoutRetention(3), func(s *simulation, hosts []*host) {
		primary, backup, c := hosts[0], hosts[1], s.addClient()
		c.endpoints = []*host{backup}
		watch := c.startCall(newWatchRequest(&wire.Watch{Path: filePaths[0]}), unlimitedTimeout, func(*operation) {})
		s.stopWhen("the watch starts", func() bool { return watch.watchCursor != 0 })
		allowAppends := s.dropMessages(selectRaftTypes(raftpb.MsgApp), primary, backup)
		for primary.disk.log.FirstIndex() <= backup.disk.log.LastIndex()+1 {
			s.writeFilesFor(maintenanceInterval, primary)
		}
		allowAppends()
		s.stopWhen("a snapshot is installed", func() bool { return s.result.Coverage["installing a snapshot"] > 0 })
		s.writeFile(backup)
		s.checkOpenReads()
	})
}
