package shards

import (
	"cmp"
	"context"
	"fmt"
	"time"

	"github.com/rookline/lockcell/client"
)

// PrepareFunc loads what a [Handler] needs, and returns it for Shard.Prepared. It runs on its own goroutine, and the
// handler is called only after it has succeeded.
//
// In a planned move, the previous owner serves the shard until PrepareFunc has returned. So it must not act as the
// owner, and the handler must catch up with what has changed since. For a shard that has no owner, it is called after
// the grant. An error, or a call that exceeds the group's prepare timeout, counts as [Shard.ReportFailure].
//
// ctx ends when the result is no longer needed: when the move is cancelled, or after the last call of the handler for
// this grant. Use [context.AfterFunc] to free the result.
type PrepareFunc func(ctx context.Context, preparation Preparation) (prepared any, err error)

// Preparation is a shard that the worker is about to serve.
type Preparation struct {
	Index int
	// Granted is closed once the worker owns the shard, which is then unserved until PrepareFunc returns.
	Granted <-chan struct{}
}

// preparationTask is one call of Config.Prepare.
type preparationTask struct {
	startedAt time.Time
	granted   chan struct{}
	cancel    context.CancelFunc
	// done is closed after prepared and err are set.
	done     chan struct{}
	prepared any
	err      error
}

// startPreparation calls Config.Prepare, if there is one.
func (m *membership) startPreparation(index int, isGranted bool) *preparationTask {
	ctx, cancel := context.WithCancel(m.lifetime)
	task := &preparationTask{
		startedAt: time.Now(), granted: make(chan struct{}), cancel: cancel, done: make(chan struct{}),
	}
	if isGranted {
		close(task.granted)
	}
	if m.config.Prepare == nil {
		close(task.done)
		return task
	}
	// Nothing waits for a call whose context has ended, because it owns nothing.
	go func() {
		defer close(task.done)
		task.prepared, task.err = m.config.Prepare(ctx, Preparation{Index: index, Granted: task.granted})
	}()
	return task
}

func (m *membership) acceptPreparation(request *client.ShardPreparation) {
	task := m.startPreparation(request.Index, false)
	m.preparations.Store(request, task)
	go m.answerPreparation(request, task)
}

// takePreparation returns the task that has prepared for grant, or nil.
func (m *membership) takePreparation(grant *client.ShardGrant) *preparationTask {
	stored, isPrepared := m.preparations.LoadAndDelete(grant.Preparation)
	if !isPrepared {
		return nil
	}
	task := stored.(*preparationTask)
	close(task.granted)
	return task
}

// answerPreparation reports the result of task, and returns when request has ended.
func (m *membership) answerPreparation(request *client.ShardPreparation, task *preparationTask) {
	for done := task.done; ; done = nil {
		select {
		case <-done:
			if task.err != nil {
				m.config.Logger.Warn("the preparation of a shard failed", "group", m.config.Path,
					"shard", request.Index, "error", task.err)
			}
			_ = request.Finish(task.err) // The cell cancels a preparation whose report is lost.
		case <-request.Cancelled():
			m.preparations.Delete(request)
			task.cancel()
			return
		case <-task.granted:
			return
		case <-m.lifetime.Done():
			return
		}
	}
}

// completePreparation returns a task that has succeeded for shard, or else one that has not when ctx ends. It begins
// with task, unless that is nil.
func (m *membership) completePreparation(ctx context.Context, shard Shard, task *preparationTask) *preparationTask {
	var reportedAt time.Time
	for {
		if task == nil {
			task = m.startPreparation(shard.Index, true)
		}
		m.waitForPreparation(ctx, shard, task)
		if ctx.Err() != nil || task.err == nil {
			return task
		}
		if time.Since(reportedAt) >= failureWindow {
			reportedAt = time.Now()
			shard.startFailureReport(ctx, task.err)
		}
		task.cancel()
		waitBeforeRetry(ctx)
		if ctx.Err() != nil {
			return task
		}
		task = nil
	}
}

// waitForPreparation returns when task is done or ctx ends. Meanwhile the cell considers the shard served, so the
// worker itself reports a task that exceeds the prepare timeout.
func (m *membership) waitForPreparation(ctx context.Context, shard Shard, task *preparationTask) {
	timeout := cmp.Or(m.PrepareTimeout(), failureWindow)
	for delay := timeout - time.Since(task.startedAt); ; delay = failureWindow {
		select {
		case <-task.done:
		case <-ctx.Done():
			return
		case <-time.After(delay):
		}
		select {
		case <-task.done: // The timeout can have passed since then.
			return
		default:
			shard.startFailureReport(ctx, fmt.Errorf("not prepared within the prepare timeout of %v", timeout))
		}
	}
}
