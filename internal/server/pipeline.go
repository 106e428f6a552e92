package server

import (
	"slices"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/rookline/lockcell/internal/core/node"
	"github.com/rookline/lockcell/internal/core/replica"
)

func (e *engine) runLogWriter() error {
	ticker := time.NewTicker(maintenanceInterval)
	defer ticker.Stop()
	if err := e.maintainDirectory(); err != nil {
		return err
	}
	for {
		select {
		case <-e.logInbox.ready:
			if err := e.persistWithinSpace(slices.Clone(e.logInbox.takeAll())); err != nil {
				return err
			}
		case <-ticker.C:
			if err := e.maintainDirectory(); err != nil {
				return err
			}
		case <-e.ctx.Done():
			return nil
		}
	}
}

func (e *engine) persistMessages(messages []*raftpb.Message) error {
	if err := replica.Persist(e.replica.Core.Log(), messages, e.awaitInstallation); err != nil {
		return err
	}
	e.server.inbox.put(node.Persisted{Replica: e.replica, Messages: messages})
	return nil
}

func (e *engine) maintainDirectory() error {
	connectionCount := uint32(e.server.service.Statistics().Connections)
	isRecoveryDurable, _ := callCore(e, func(core *replica.Core) bool {
		core.SetConnectionCount(connectionCount)
		return core.IsRecoveryDurable()
	})
	if err := e.manageSpace(); err != nil {
		return err
	}
	e.directory.RefreshConflictPaths()
	if isRecoveryDurable {
		e.directory.MarkSetAsideSuperseded()
	}
	if isRecoveryDurable && e.directory.IsCopied() {
		return e.directory.ClearCopied()
	}
	// An idle replica applies nothing, and would not notice a failed read or compaction otherwise.
	return e.directory.Err()
}

func (e *engine) runApplier() error {
	for {
		var err error
		select {
		case <-e.applyInbox.ready:
			err = e.applyQueued()
		case installed := <-e.snapshots.installations:
			if err = e.applyQueued(); err == nil {
				err = e.installSnapshot()
			}
			installed <- err
		case <-e.ctx.Done():
			return nil
		}
		if err != nil {
			return err
		}
	}
}

func (e *engine) applyQueued() error {
	batches := slices.Clone(e.applyInbox.takeAll())
	if len(batches) == 0 {
		return nil
	}
	output, err := replica.ApplyBatches(e.machine, batches, e.server.gatewayNonce)
	if err != nil {
		return err
	}
	e.server.inbox.put(node.Applied{Replica: e.replica, Batches: batches, Output: output})
	return nil
}
