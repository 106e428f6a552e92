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
	"github.com/rookline/lockcell/internal/drill/workload"
)

// workerSelection holds the targets of one fault: emulated workers, and copies of the command.
type workerSelection struct {
	countByProcess map[*workerProcess]int
	copies         []*commandCopy
}

func (w *workerPool) injectFault(ctx context.Context, command script.FaultWorkers, duration time.Duration) error {
	selection, err := w.selectWorkers(ctx, command)
	if err != nil {
		return err
	}
	start, kind := clock.Now(), command.Kind
	for _, c := range selection.copies {
		w.copies.injectFault(c, kind, duration)
	}
	var affectedCount atomic.Int64
	err = runConcurrently(ctx, w.processes, func(ctx context.Context, p *workerProcess) error {
		count := selection.countByProcess[p]
		if count == 0 {
			return nil
		}
		result, err := p.executeOperation(ctx, workload.Operation{Fault: &workload.Fault{Kind: kind, Count: count, Duration: duration}})
		affectedCount.Add(int64(result.AffectedWorkerCount))
		return err
	})
	emulatedCount := int(affectedCount.Load())
	if emulatedCount == 0 {
		if err == nil && len(selection.copies) == 0 {
			return errors.New("the step needs a worker, but none is running")
		}
		return err
	}
	w.recorder.printEvent("%s %d workers", kind, emulatedCount)
	if kind == workload.FaultDisconnect && duration == 0 {
		w.recorder.recordWorkerFault(history.WorkerFault{Kind: string(kind), WorkerCount: emulatedCount, Start: start})
	}
	return err
}

// selectWorkers selects command.Count of the live workers uniformly, or all for workload.AllWorkers.
func (w *workerPool) selectWorkers(ctx context.Context, command script.FaultWorkers) (workerSelection, error) {
	selection := workerSelection{countByProcess: map[*workerProcess]int{}}
	processes, copies := w.selectProcesses(false), w.copies.listFaultTargets(command.Kind)
	if command.SelectsOnlyCopies {
		processes = nil
	}
	if command.Count == workload.AllWorkers {
		for _, process := range processes {
			selection.countByProcess[process] = workload.AllWorkers
		}
		selection.copies = copies
		return selection, nil
	}
	if _, err := w.queryProgress(ctx); err != nil {
		return selection, err
	}
	var processByWorker []*workerProcess
	for _, process := range processes {
		for range process.getLatestResult().LiveWorkerCount {
			processByWorker = append(processByWorker, process)
		}
	}
	liveCount := len(processByWorker) + len(copies)
	if command.Count > liveCount {
		return selection, fmt.Errorf("the step needs %d workers, but %d are running", command.Count, liveCount)
	}
	for _, index := range w.random.Perm(liveCount)[:command.Count] {
		if index < len(processByWorker) {
			selection.countByProcess[processByWorker[index]]++
		} else {
			selection.copies = append(selection.copies, copies[index-len(processByWorker)])
		}
	}
	return selection, nil
}
