package runner

import (
	"context"
	"errors"
	"fmt"
	"sync/atomic"
	"time"

	"github.com/rookline/lockcell/internal/base/clock"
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
	if percent := command.Task.PeakPercent; percent > 0 {
		command.Task.Rate = min(w.peakRate*percent/100, workload.MaxRate)
		if command.Task.Rate == 0 {
			return errors.New("the step with rate=max completed no iteration, so there is no peak")
		}
	}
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
	start := clock.Now()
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
	iterationCount, err := joinTask(ctx, task)
	if command.Task.IsSaturating && err == nil {
		w.peakRate = float64(iterationCount) / (clock.Now() - start).Seconds()
		w.recorder.printEvent("the peak is %.0f iterations/s", w.peakRate)
	}
	if err != nil {
		return err
	}
	return closeTask(ctx, task)
}

// finishTask closes no session before every process has finished its operations.
func finishTask(ctx context.Context, task startedTask) error {
	if _, err := joinTask(ctx, task); err != nil {
		return err
	}
	return closeTask(ctx, task)
}

func joinTask(ctx context.Context, task startedTask) (closedLoopIterationCount int64, err error) {
	return sumResults(ctx, task.processes, workload.Operation{Join: &workload.Join{TaskID: task.id}},
		func(result workload.Result) int64 { return result.ClosedLoopIterationCount })
}

// sumResults executes operation on all processes at once.
func sumResults(
	ctx context.Context, processes []*workerProcess, operation workload.Operation, getCount func(workload.Result) int64,
) (int64, error) {
	var total atomic.Int64
	err := runConcurrently(ctx, processes, func(ctx context.Context, p *workerProcess) error {
		result, err := p.executeOperation(ctx, operation)
		total.Add(getCount(result))
		return err
	})
	return total.Load(), err
}

func closeTask(ctx context.Context, task startedTask) error {
	return executeOnEach(ctx, task.processes, func(*workerProcess) workload.Operation {
		return workload.Operation{Close: &workload.Close{TaskID: task.id}}
	})
}

// changeGroups repeats a wait for convergence until every shard has a running handler. The cell cannot tell that,
// because it counts the shards of a crashed worker as served until its session expires.
func (w *workerPool) changeGroups(ctx context.Context, change workload.GroupChange) error {
	const pollInterval = 100 * time.Millisecond
	timeout := change.ConvergenceTimeout
	for deadline := clock.Now() + timeout; ; {
		unservedCount, err := sumResults(ctx, w.processes, workload.Operation{GroupChange: &change},
			func(result workload.Result) int64 { return int64(result.UnservedShardCount) })
		if err != nil || !change.AwaitsConvergence || unservedCount <= 0 {
			return err
		}
		change.ConvergenceTimeout = deadline - clock.Now() - pollInterval
		if change.ConvergenceTimeout <= 0 {
			return fmt.Errorf("%d shards have no running handler after %v", unservedCount, timeout)
		}
		if err := sleepFor(ctx, pollInterval); err != nil {
			return err
		}
	}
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
