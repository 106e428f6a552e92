package server

import (
	"fmt"
	"slices"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/rookline/lockcell/internal/base/mailbox"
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
		if core != e.replica.Core {
			return true
		}
		e.directory.DeferPeriodicFlush(core.KeepsFlushedState())
		if n.Now() >= dueAt && len(requests) == 0 {
			dueAt = n.Now() + maintenanceInterval
			requests <- maintenance{core.TruncationLimits(), core.IsRecoveryDurable()}
		}
		return false
	}))
	return requests
}

// watchCommitIndex reports each new commit index once no write is pending, so that the log holds the entries up to it.
func (e *engine) watchCommitIndex() *mailbox.Mailbox[uint64] {
	indexes, reportedIndex := &mailbox.Mailbox[uint64]{Ready: make(chan struct{}, 1)}, uint64(0)
	e.server.inbox.Put(node.Wait(func(n *node.Node) bool {
		core := n.Core()
		if core == e.replica.Core && !core.IsWriting() && core.CommitIndex() > reportedIndex {
			reportedIndex = core.CommitIndex()
			indexes.Put(reportedIndex)
		}
		return core != e.replica.Core
	}))
	return indexes
}

// writeCommitIndex lets a later start tell entries that the cell has lost from entries that never committed.
func (e *engine) writeCommitIndex(index uint64) error {
	log := e.replica.Core.Log()
	if stored := log.HardState(); index > stored.GetCommit() {
		if err := log.Append(&raftpb.HardState{Term: new(stored.GetTerm()), Vote: new(stored.GetVote()), Commit: &index}, nil); err != nil {
			return err
		}
	}
	return log.WriteHardState()
}

func (e *engine) runLogWriter() error {
	maintenanceRequests, commitIndexes := e.scheduleMaintenance(), e.watchCommitIndex()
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
		case <-commitIndexes.Ready:
			if indexes := commitIndexes.TakeAll(nil); len(indexes) > 0 {
				if err := e.writeCommitIndex(indexes[len(indexes)-1]); err != nil {
					return fmt.Errorf("write the commit index: %w", err)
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
	e.server.recordLogStep(messages, (*latency.EntryLog).RecordSync)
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
	e.server.inbox.Put(node.Func(func(n *node.Node) { n.SetConnectionCount(connectionCount) }))
	if core := e.replica.Core; core != nil {
		core.Log().RestoreRecord()
	}
	if err := e.manageSpace(request.limits); err != nil {
		return err
	}
	if err := e.collectDamage(); err != nil {
		return err
	}
	e.directory.RefreshConflictPaths()
	if request.isRecoveryDurable {
		e.directory.MarkSetAsideSuperseded()
	}
	if request.isRecoveryDurable && e.directory.IsCopied() {
		return e.directory.ClearCopied()
	}
	// An idle replica applies nothing, and would not notice a failed flush or compaction otherwise.
	return e.directory.Err()
}
