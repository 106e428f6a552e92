package server

import (
	"slices"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/rookline/lockcell/internal/core/replica"
)

// maintenance is what the log writer needs to know from the core.
type maintenance struct {
	isRecoveryDurable bool
}

func (e *engine) requestMaintenance() {
	select {
	case e.maintenance <- maintenance{e.core.IsRecoveryDurable()}:
	default:
	}
}

func (e *engine) runLogWriter() error {
	for {
		select {
		case <-e.logInbox.ready:
			if err := e.persistWithinSpace(slices.Clone(e.logInbox.takeAll())); err != nil {
				return err
			}
		case request := <-e.maintenance:
			if err := e.maintainDirectory(request); err != nil {
				return err
			}
		case <-e.ctx.Done():
			return nil
		}
	}
}

func (e *engine) persistMessages(messages []*raftpb.Message) error {
	if err := replica.Persist(e.core.Log(), messages, e.awaitInstallation); err != nil {
		return err
	}
	e.coreInbox.put(func(core *replica.Core) { core.FinishPersist(messages) })
	return nil
}

func (e *engine) maintainDirectory(request maintenance) error {
	if err := e.manageSpace(); err != nil {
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
	e.coreInbox.put(func(core *replica.Core) { core.FinishApply(batches, output) })
	return nil
}
