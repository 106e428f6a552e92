package server

import (
	"slices"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/rookline/lockcell/internal/core/consensus"
	"github.com/rookline/lockcell/internal/core/node"
	"github.com/rookline/lockcell/internal/core/replica"
	"github.com/rookline/lockcell/internal/server/latency"
)

// maintenance is what the log writer needs to know from the core.
type maintenance struct {
	limits            consensus.TruncationLimits
	isRecoveryDurable bool
}

// scheduleMaintenance uses rounds that the loop has anyway, so it needs no timer, and the log writer waits for no round.
func (e *engine) scheduleMaintenance() <-chan maintenance {
	requests, dueAt := make(chan maintenance, 1), time.Duration(0)
	e.server.inbox.Put(node.Wait(func(n *node.Node) bool {
		core := n.Core()
		if core == e.replica.Core && n.Now() >= dueAt && len(requests) == 0 {
			dueAt = n.Now() + maintenanceInterval
			requests <- maintenance{core.TruncationLimits(), core.IsRecoveryDurable()}
		}
		return core != e.replica.Core
	}))
	return requests
}

func (e *engine) runLogWriter() error {
	maintenanceRequests := e.scheduleMaintenance()
	for {
		select {
		case <-e.logInbox.Ready:
			if err := e.persistWithinSpace(e.logInbox.TakeAll(nil)); err != nil {
				return err
			}
		case <-e.identityInbox.Ready:
			if identities := e.identityInbox.TakeAll(nil); len(identities) > 0 {
				if err := e.directory.SaveIdentity(identities[len(identities)-1]); err != nil {
					return err
				}
			}
		case request := <-maintenanceRequests:
			if err := e.maintainDirectory(request); err != nil {
				return err
			}
		case <-e.ctx.Done():
			return nil
		}
	}
}

func (e *engine) persistMessages(messages []*raftpb.Message) error {
	timer := e.server.metrics.latency.StartStage(latency.StageFsync)
	if err := replica.Persist(e.replica.Core.Log(), messages, e.awaitInstallation); err != nil {
		return err
	}
	e.server.inbox.Put(node.Persisted{Replica: e.replica, Messages: messages})
	if slices.ContainsFunc(messages, func(message *raftpb.Message) bool { return len(message.Entries) > 0 }) {
		timer.Finish()
	}
	return nil
}

func (e *engine) maintainDirectory(request maintenance) error {
	if err := e.directory.CheckPath(); err != nil {
		return err
	}
	connectionCount := uint32(e.server.service.Statistics().Connections)
	e.postToCore(func(core *replica.Core) { core.SetConnectionCount(connectionCount) })
	e.replica.Core.Log().RestoreRecord()
	if err := e.manageSpace(request.limits); err != nil {
		return err
	}
	e.directory.RefreshConflictPaths()
	if request.isRecoveryDurable {
		e.directory.MarkSetAsideSuperseded()
	}
	if request.isRecoveryDurable && e.directory.IsCopied() {
		return e.directory.ClearCopied()
	}
	// An idle replica applies nothing, and would not notice a failed read or compaction otherwise.
	return e.directory.Err()
}
