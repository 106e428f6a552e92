package server

import (
	"github.com/rookline/lockcell/internal/base/handoff"
	"github.com/rookline/lockcell/internal/base/mailbox"
	"github.com/rookline/lockcell/internal/core/apply"
	"github.com/rookline/lockcell/internal/core/logstream"
	"github.com/rookline/lockcell/internal/core/node"
	"github.com/rookline/lockcell/internal/protocol/logwire"
	"github.com/rookline/lockcell/internal/server/latency"
)

// applyStepBytes of entries take a few milliseconds. The results of a backlog are reported after each such step, so the
// first request in it does not wait for the last.
const applyStepBytes = 64 << 10

// applier applies committed entries as a task of the loop, and installs snapshots on a goroutine of its own.
type applier struct {
	inbox mailbox.Mailbox[*logwire.CommittedBatch]
	task  handoff.Task
	// semaphore is full while the engine's machine is being changed, and after the engine has stopped.
	semaphore chan struct{}
}

// Apply implements node.Workers.
func (e *engine) Apply(batches []*logwire.CommittedBatch) {
	e.server.recordCommits(batches)
	e.applier.inbox.PutWithoutWakeup(batches...)
	e.server.scheduler.Start(&e.applier.task)
}

// changeMachine runs change with exclusive use of the machine, unless the engine has stopped. An error stops it.
func (e *engine) changeMachine(change func() error) error {
	select {
	case e.applier.semaphore <- struct{}{}:
		defer func() { <-e.applier.semaphore }()
	case <-e.ctx.Done():
	}
	if err := e.ctx.Err(); err != nil {
		return err
	}
	err := change()
	if err != nil {
		e.stop(err)
	}
	return err
}

func (e *engine) runApplyTask() (needsRound bool) { return e.changeMachine(e.applyQueued) == nil }

// runSnapshotInstaller returns after the last change of the machine.
func (e *engine) runSnapshotInstaller() {
	for {
		select {
		case installed := <-e.snapshots.installations:
			installed <- e.changeMachine(func() error {
				if err := e.applyQueued(); err != nil {
					return err
				}
				return e.installSnapshot()
			})
		case <-e.ctx.Done():
			e.applier.semaphore <- struct{}{}
			return
		}
	}
}

func (e *engine) applyQueued() error {
	for batches := e.applier.inbox.TakeAll(nil); len(batches) > 0; {
		batchCount := countBatchesOfStep(batches)
		if err := e.applyStep(batches[:batchCount]); err != nil {
			return err
		}
		batches = batches[batchCount:]
		if len(batches) > 0 {
			e.server.mesh.Wake()
		}
	}
	return nil
}

// countBatchesOfStep returns how many of batches are applied before their results are reported.
func countBatchesOfStep(batches []*logwire.CommittedBatch) int {
	sizeBytes := 0
	for index, batch := range batches {
		sizeBytes += logstream.MeasureEntries(batch.Entries...)
		if sizeBytes >= applyStepBytes {
			return index + 1
		}
	}
	return len(batches)
}

func (e *engine) applyStep(batches []*logwire.CommittedBatch) error {
	defer e.server.metrics.latency.StartStage(latency.StageApply).Finish()
	output, err := apply.Batches(e.machine, batches, e.server.gatewayNonce)
	if err != nil {
		return err
	}
	e.server.inbox.PutWithoutWakeup(node.Applied{Replica: e.replica, Batches: batches, Output: output})
	return nil
}
