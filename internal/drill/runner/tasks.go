package runner

import (
	"context"

	"github.com/rookline/lockcell/internal/drill/script"
	"github.com/rookline/lockcell/internal/drill/workload"
)

// runTask returns when a background task has started, or a foreground task has ended.
func (w *workerPool) runTask(ctx context.Context, command script.RunTask, pinned *workload.Replica) error {
	w.lastTaskID++
	taskID := w.lastTaskID
	err := w.executeOnAll(ctx, func(p *workerProcess) workload.Operation {
		return workload.Operation{Prepare: &workload.Prepare{
			TaskID: taskID, Task: command.Task, Slice: p.slice, Environment: w.environment, PinnedReplica: pinned,
		}}
	})
	if err == nil {
		// Each process starts on receipt. With a common start time, a late receipt would count as latency of the cell.
		err = w.executeOnAll(ctx, func(*workerProcess) workload.Operation {
			return workload.Operation{Start: &workload.Start{TaskID: taskID}}
		})
	}
	if err != nil {
		return err
	}
	if command.IsBackground {
		w.backgroundTaskIDs = append(w.backgroundTaskIDs, taskID)
		return nil
	}
	return w.finishTask(ctx, taskID)
}

// finishTask closes no session before every process has finished its operations.
func (w *workerPool) finishTask(ctx context.Context, taskID uint32) error {
	for _, operation := range []workload.Operation{{Join: &workload.Join{TaskID: taskID}}, {Close: &workload.Close{TaskID: taskID}}} {
		if err := w.executeOnAll(ctx, func(*workerProcess) workload.Operation { return operation }); err != nil {
			return err
		}
	}
	return nil
}

func (w *workerPool) joinTasks(ctx context.Context) error {
	taskIDs := w.backgroundTaskIDs
	w.backgroundTaskIDs = nil
	if err := runConcurrently(ctx, taskIDs, w.finishTask); err != nil {
		return err
	}
	return w.copies.joinCopies(ctx)
}

func (w *workerPool) runCommand(ctx context.Context, command script.RunCommand) error {
	credentials, err := w.issueCredentials()
	if err == nil {
		err = w.copies.prepareEnvironment(w.environment.Replicas, credentials)
	}
	if err != nil {
		return err
	}
	return w.copies.runCopies(ctx, command)
}

func (w *workerPool) preloadFiles(ctx context.Context, count int) error {
	firstIndex := w.environment.PreloadedFileCount
	w.environment.PreloadedFileCount += count
	w.requestedFileCount.Add(int64(count))
	return w.executeOnAll(ctx, func(p *workerProcess) workload.Operation {
		return workload.Operation{Preload: &workload.Preload{Environment: w.environment, Slice: p.slice, FirstIndex: firstIndex}}
	})
}

func (w *workerPool) auditCell(ctx context.Context) error {
	if len(w.processes) > 0 {
		w.recorder.printEvent("reading the final state")
	}
	return w.executeOnAll(ctx, func(p *workerProcess) workload.Operation {
		return workload.Operation{Audit: &workload.Audit{Environment: w.environment, Slice: p.slice}}
	})
}
