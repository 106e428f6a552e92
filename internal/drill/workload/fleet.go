package workload

import (
	"cmp"
	"context"
	"fmt"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/rookline/lockcell/internal/base/clock"
	"github.com/rookline/lockcell/internal/protocol/wire"
)

// The methods in this file add, select, replace and close the workers of a taskRun.

func (r *taskRun) addWorker(ctx context.Context, index, generation int) error {
	return r.publishWorker(ctx, newWorker(r.TaskID, index, generation, r.host.history))
}

// publishWorker sets up w and publishes it in r.workers.
func (r *taskRun) publishWorker(ctx context.Context, w *worker) error {
	err := r.behavior.setUpWorker(ctx, w)
	r.mutex.Lock()
	isPublished := err == nil && !r.isClosing
	if isPublished {
		r.workers[w.index/r.Slice.Count].Store(w)
	}
	r.mutex.Unlock()
	if !isPublished {
		r.closeWorkers(context.WithoutCancel(ctx), []*worker{w})
	}
	if err != nil {
		return fmt.Errorf("set up worker %d: %w", w.index, err)
	}
	return nil
}

// connectClient adds a Client to a worker that is being set up.
func (r *taskRun) connectClient(ctx context.Context, w *worker) (Client, error) {
	config := ClientConfig{
		WorkerID:       w.id,
		History:        r.host.history,
		Replicas:       r.Environment.Replicas,
		Protocol:       r.Task.Protocol,
		DisableHedging: r.Task.DisableHedging,
		StaysOnPrimary: r.Task.StaysOnPrimary,
		SessionLease:   cmp.Or(r.Task.SessionLease, wire.DefaultSessionLease),
		Dial:           w.gate.dial,
	}
	if r.PinnedReplica != nil {
		config.Replicas, config.IsPinned, config.DisableHedging = []Replica{*r.PinnedReplica}, true, true
	}
	client, err := r.host.driver.Connect(ctx, config)
	if err != nil {
		return nil, err
	}
	w.clients = append(w.clients, client)
	return client, nil
}

// replaceWorker starts the next generation of w in the background, once.
func (r *taskRun) replaceWorker(w *worker) {
	if w.isReplaced.Swap(true) {
		return
	}
	r.startBackground(func() {
		for r.backgroundContext.Err() == nil {
			err := r.addWorker(r.backgroundContext, w.index, w.generation+1)
			if err == nil || clock.Sleep(r.backgroundContext, retirementDelay) != nil {
				break
			}
			r.host.logFailure(w, err)
		}
		if !w.hasEnded.Load() {
			if w.member != nil {
				_ = w.member.drain(r.backgroundContext) // Closing the worker also hands its shards over.
			}
			_ = clock.Sleep(r.backgroundContext, retirementDelay) // The end of the task only shortens the delay.
			r.closeWorkers(context.Background(), []*worker{w})
		}
	})
}

// startBackground reports whether it started run, which it does unless the task is closing.
func (r *taskRun) startBackground(run func()) bool {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if !r.isClosing {
		r.background.Go(run)
	}
	return !r.isClosing
}

func (r *taskRun) listLiveWorkers() []*worker {
	var live []*worker
	for slot := range r.workers {
		if w := r.workers[slot].Load(); w != nil && !w.hasEnded.Load() {
			live = append(live, w)
		}
	}
	return live
}

// drawWorker returns a random live worker other than excluded, or nil if there is none.
func (r *taskRun) drawWorker(excluded *worker) *worker {
	first := r.random.IntN(len(r.workers))
	for offset := range r.workers {
		if w := r.workers[(first+offset)%len(r.workers)].Load(); w != excluded && !w.hasEnded.Load() {
			return w
		}
	}
	return nil
}

// scheduleArrivals adds the slice's share of a Poisson process with ratePerSecond for the whole task.
func (r *taskRun) scheduleArrivals(start time.Duration, ratePerSecond float64, arrive func(w *worker, intended time.Duration)) {
	share := float64(len(r.workers)) / float64(r.Task.WorkerCount)
	// The number of draws from r.random depends on replies, so it cannot repeat the arrival times of a seed.
	intervals := newRandom(r.random.Uint64(), 0)
	r.scheduler.addPoissonArrivals(start, ratePerSecond*share, intervals, func(intended time.Duration) {
		if w := r.drawWorker(nil); w != nil {
			arrive(w, intended)
		}
	})
}

// scheduleCrashes crashes and replaces one even worker of the task in each Task.CrashInterval.
func (r *taskRun) scheduleCrashes(start time.Duration) {
	r.scheduleReplacements(start, r.Task.CrashInterval, 0, r.crashAndReplaceWorker)
}

func (r *taskRun) crashAndReplaceWorker(w *worker) {
	wasRunning := w.crash()
	if wasRunning {
		r.replaceWorker(w)
	}
}

// scheduleReplacements calls remove in the background, in each interval, for one worker whose index has the
// given parity. Every slice computes the same sequence and executes its own part of it.
func (r *taskRun) scheduleReplacements(start, interval time.Duration, parity int, remove func(*worker)) {
	if interval == 0 || r.Task.WorkerCount == 1 {
		return
	}
	removalIndex := 0
	// The first one is early, so that a short drill with few workers still sees a takeover.
	first := start + min(interval, fullCrashInterval)/2
	r.scheduler.addArrivals(first, func() time.Duration { return interval }, func(time.Duration) {
		index := selectEvenWorker(r.Environment.Seed, removalIndex, r.Task.WorkerCount) + parity
		removalIndex++
		if index%r.Slice.Count == r.Slice.Index && index < r.Task.WorkerCount {
			r.startBackground(func() { remove(r.workers[index/r.Slice.Count].Load()) })
		}
	})
}

// closeWorkers abandons the remaining sessions once one worker has exceeded closeTimeout.
func (r *taskRun) closeWorkers(ctx context.Context, workers []*worker) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	var group errgroup.Group
	group.SetLimit(r.getSetupConcurrency())
	for _, w := range workers {
		group.Go(func() error {
			workerContext, cancelWorker := context.WithTimeout(ctx, closeTimeout)
			defer cancelWorker()
			err := w.close(workerContext)
			if workerContext.Err() != nil && w.interruptionEnd.Load() == 0 {
				cancel()
			}
			return err
		})
	}
	if err := group.Wait(); err != nil {
		r.host.logger.Warn("some sessions were not closed and will expire", "task_id", r.TaskID, "error", err)
	}
}
