package runner

import (
	"context"

	"github.com/rookline/lockcell/internal/drill/history"
	"github.com/rookline/lockcell/internal/drill/script"
	"github.com/rookline/lockcell/internal/drill/system"
	"github.com/rookline/lockcell/internal/drill/workload"
)

// startedTask is a task and the processes that execute it.
type startedTask struct {
	id        uint32
	processes []*workerProcess
}

// runTask returns when a background task has started, or a foreground task has ended.
func (w *workerPool) runTask(ctx context.Context, command script.RunTask, pinned *workload.Replica) error {
	w.lastTaskID++
	task := startedTask{w.lastTaskID, w.selectProcesses(command.Task.IsBystander)}
	if pinned != nil {
		pin := history.PinnedTask{Replica: pinned.Name}
		pin.FirstWorker, pin.LastWorker = workload.GetWorkerIDRange(task.id)
		w.recorder.update(func(run *history.Run) { run.PinnedTasks = append(run.PinnedTasks, pin) })
	}
	err := executeOnEach(ctx, task.processes, func(p *workerProcess) workload.Operation {
		return workload.Operation{Prepare: &workload.Prepare{
			TaskID: task.id, Task: command.Task, Slice: p.slice, Environment: w.environment, PinnedReplica: pinned,
		}}
	})
	if err == nil {
		// Each process starts on receipt. With a common start time, a late receipt would count as latency of the cell.
		err = executeOnEach(ctx, task.processes, func(*workerProcess) workload.Operation {
			return workload.Operation{Start: &workload.Start{TaskID: task.id}}
		})
	}
	if err != nil {
		return err
	}
	if command.IsBackground {
		w.backgroundTasks = append(w.backgroundTasks, task)
		return nil
	}
	return finishTask(ctx, task)
}

// finishTask closes no session before every process has finished its operations.
func finishTask(ctx context.Context, task startedTask) error {
	for _, operation := range []workload.Operation{{Join: &workload.Join{TaskID: task.id}}, {Close: &workload.Close{TaskID: task.id}}} {
		if err := executeOnEach(ctx, task.processes, func(*workerProcess) workload.Operation { return operation }); err != nil {
			return err
		}
	}
	return nil
}

func (w *workerPool) joinTasks(ctx context.Context) error {
	tasks := w.backgroundTasks
	w.backgroundTasks = nil
	if err := runConcurrently(ctx, tasks, finishTask); err != nil {
		return err
	}
	return w.copies.joinCopies(ctx)
}

func (w *workerPool) runCommand(ctx context.Context, command script.RunCommand) error {
	credentials, err := w.issueCredentials(system.WorkerPrincipal)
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
	return executeOnEach(ctx, w.selectProcesses(false), func(p *workerProcess) workload.Operation {
		return workload.Operation{Preload: &workload.Preload{Environment: w.environment, Slice: p.slice, FirstIndex: firstIndex}}
	})
}

func (w *workerPool) auditCell(ctx context.Context) error {
	if len(w.processes) > 0 {
		w.recorder.printEvent("reading the final state")
	}
	return executeOnEach(ctx, w.selectProcesses(false), func(p *workerProcess) workload.Operation {
		return workload.Operation{Audit: &workload.Audit{Environment: w.environment, Slice: p.slice}}
	})
}
