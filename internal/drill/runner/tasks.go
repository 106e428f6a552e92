package runner

import (
	"context"
	"errors"
	"fmt"
	"sync/atomic"
	"time"

	"github.com/rookline/lockcell/internal/clock"
	"github.com/rookline/lockcell/internal/drill/history"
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
	return runConcurrently(ctx, taskIDs, w.finishTask)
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

// injectFault selects count of the live workers uniformly, or all for workload.AllWorkers.
func (w *workerPool) injectFault(ctx context.Context, kind workload.FaultKind, count int, duration time.Duration) error {
	countByProcess, err := w.distributeFault(ctx, count)
	if err != nil {
		return err
	}
	start := clock.Now()
	var affectedCount atomic.Int64
	err = runConcurrently(ctx, w.processes, func(ctx context.Context, p *workerProcess) error {
		if countByProcess[p] == 0 {
			return nil
		}
		result, err := p.executeOperation(ctx, workload.Operation{Fault: &workload.Fault{Kind: kind, Count: countByProcess[p], Duration: duration}})
		affectedCount.Add(int64(result.AffectedWorkerCount))
		return err
	})
	w.recorder.printEvent("%s %d workers", kind, affectedCount.Load())
	if kind == workload.FaultDisconnect && duration == 0 {
		w.recorder.recordWorkerFault(history.WorkerFault{Kind: string(kind), WorkerCount: int(affectedCount.Load()), Start: start})
	}
	if err == nil && affectedCount.Load() == 0 {
		return errors.New("the step needs a worker, but none is running")
	}
	return err
}

func (w *workerPool) distributeFault(ctx context.Context, count int) (map[*workerProcess]int, error) {
	countByProcess := map[*workerProcess]int{}
	if count == workload.AllWorkers {
		for _, process := range w.processes {
			countByProcess[process] = workload.AllWorkers
		}
		return countByProcess, nil
	}
	if _, err := w.queryProgress(ctx); err != nil {
		return nil, err
	}
	var processByWorker []*workerProcess
	for _, process := range w.processes {
		for range process.getLatestResult().LiveWorkerCount {
			processByWorker = append(processByWorker, process)
		}
	}
	if count > len(processByWorker) {
		return nil, fmt.Errorf("the step needs %d workers, but %d are running", count, len(processByWorker))
	}
	for _, index := range w.random.Perm(len(processByWorker))[:count] {
		countByProcess[processByWorker[index]]++
	}
	return countByProcess, nil
}
