package workload

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"math"
	"math/rand/v2"
	"strconv"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/rookline/lockcell/internal/clock"
	"github.com/rookline/lockcell/internal/wire"
)

const (
	never = time.Duration(math.MaxInt64)

	// setupTimeout bounds one untimed step, such as the set-up of one worker. It exceeds the grace period.
	setupTimeout     = 90 * time.Second
	setupConcurrency = 128
	// closeTimeout bounds the closing of one worker. Its sessions otherwise end by expiry.
	closeTimeout = 10 * time.Second
	// retirementDelay lets the operations of a worker whose session expired receive their rejections.
	retirementDelay = time.Second
)

// behavior is what distinguishes one task from another.
type behavior interface {
	// setUpWorker creates the clients and sessions of a worker or of its replacement.
	setUpWorker(ctx context.Context, w *worker) error
	// finishSetup runs once, after setUpWorker has run for the slice's first workers.
	finishSetup(ctx context.Context) error
	// scheduleLoad adds the task's arrivals, on the scheduler's goroutine.
	scheduleLoad(start time.Duration)
}

// taskRun is one Host's slice of one task.
type taskRun struct {
	Prepare
	host     *Host
	behavior behavior
	// directory holds the files and locks that no other task uses.
	directory string
	contents  *contentSource
	// workers holds the latest generation of each worker of the slice.
	workers []atomic.Pointer[worker]

	scheduler *scheduler
	// random belongs to the scheduler's goroutine.
	random   *rand.Rand
	executor *executor
	// measurementStart is the first intended time that counts toward the latency figures.
	measurementStart time.Duration
	// lastClosedLoopStart is the intended time of the latest iteration that the scheduler did not start.
	lastClosedLoopStart atomic.Int64

	mutex     sync.Mutex
	startTime time.Duration
	isClosing bool
	// loadEnded is closed after the last timed operation. loadErr is valid then.
	loadEnded chan struct{}
	loadErr   error

	// background holds the goroutines that replace workers or wait for shards.
	background        sync.WaitGroup
	backgroundContext context.Context
	endBackground     context.CancelFunc
}

func formatTasksDirectory(prefix string) string { return prefix + "/tasks" }

func newTaskRun(host *Host, prepare *Prepare) (*taskRun, error) {
	streamID := (uint64(prepare.TaskID)+1)<<32 | uint64(prepare.Slice.Index)
	r := &taskRun{
		Prepare:   *prepare,
		host:      host,
		directory: formatTasksDirectory(prepare.Environment.Prefix) + "/" + strconv.Itoa(int(prepare.TaskID)),
		contents:  &contentSource{seed: prepare.Environment.Seed, streamID: streamID},
		workers:   make([]atomic.Pointer[worker], len(prepare.Slice.selectIndexes(prepare.Task.WorkerCount))),
		scheduler: newScheduler(),
		random:    newRandom(prepare.Environment.Seed, streamID),
		executor:  newExecutor(),
		loadEnded: make(chan struct{}),
	}
	switch r.Task.Name {
	case TaskCreateFile, TaskOverwrite, TaskRead, TaskLock, TaskCounter:
		r.behavior = &simpleTask{taskRun: r}
	case TaskDispatch:
		r.behavior = newDispatchTask(r)
	default:
		return nil, fmt.Errorf("unknown task %q", r.Task.Name)
	}
	r.backgroundContext, r.endBackground = context.WithCancel(context.Background())
	return r, nil
}

func (r *taskRun) setUp(ctx context.Context) error {
	err := runConcurrently(ctx, setupConcurrency, r.Slice.selectIndexes(r.Task.WorkerCount),
		func(ctx context.Context, index int) error { return r.addWorker(ctx, index, 0) })
	if err != nil {
		return err
	}
	return r.behavior.finishSetup(ctx)
}

// addWorker sets up a worker and publishes it in r.workers.
func (r *taskRun) addWorker(ctx context.Context, index, generation int) error {
	w := newWorker(r.TaskID, index, generation, r.host.history)
	err := r.behavior.setUpWorker(ctx, w)
	r.mutex.Lock()
	isPublished := err == nil && !r.isClosing
	if isPublished {
		r.workers[index/r.Slice.Count].Store(w)
	}
	r.mutex.Unlock()
	if !isPublished {
		r.closeWorkers(context.WithoutCancel(ctx), []*worker{w})
	}
	if err != nil {
		return fmt.Errorf("set up worker %d: %w", index, err)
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
			if err == nil || Sleep(r.backgroundContext, retirementDelay) != nil {
				break
			}
			r.host.logFailure(w, err)
		}
		if !w.hasEnded.Load() {
			_ = Sleep(r.backgroundContext, retirementDelay) // The end of the task only shortens the delay.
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
	r.scheduler.addPoissonArrivals(start, ratePerSecond*share, r.random, func(intended time.Duration) {
		if w := r.drawWorker(nil); w != nil {
			arrive(w, intended)
		}
	})
}

// scheduleCrashes crashes and replaces one worker of the task in each Task.CrashInterval. Every slice
// computes the same sequence and executes its own part of it.
func (r *taskRun) scheduleCrashes(start time.Duration) {
	if r.Task.CrashInterval == 0 || r.Task.WorkerCount == 1 {
		return
	}
	crashIndex := 0
	getInterval := func() time.Duration { return r.Task.CrashInterval }
	r.scheduler.addArrivals(start+min(r.Task.CrashInterval, fullCrashInterval)/2, getInterval, func(time.Duration) {
		index := selectCrashedWorker(r.Environment.Seed, crashIndex, r.Task.WorkerCount)
		crashIndex++
		if index%r.Slice.Count != r.Slice.Index {
			return
		}
		r.startBackground(func() {
			if w := r.workers[index/r.Slice.Count].Load(); w.crash() {
				r.replaceWorker(w)
			}
		})
	})
}

func (r *taskRun) start(startTime time.Duration) error {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.startTime != 0 || r.isClosing {
		return fmt.Errorf("task %d was already started or closed", r.TaskID)
	}
	r.startTime = cmp.Or(startTime, clock.Now())
	r.measurementStart = r.startTime + r.Task.Warmup
	if r.Task.Duration > 0 {
		r.scheduler.endAt(r.startTime + r.Task.Duration)
	}
	go r.generateLoad(r.startTime)
	return nil
}

func (r *taskRun) generateLoad(startTime time.Duration) {
	defer close(r.loadEnded)
	if len(r.workers) > 0 {
		r.behavior.scheduleLoad(startTime)
	}
	if r.loadErr = r.scheduler.run(); r.loadErr != nil {
		r.scheduler.abort()
	}
	drainContext, cancel := context.WithCancel(context.Background())
	defer cancel()
	go r.enforceDrainTimeout(drainContext)
	r.executor.close()
}

// enforceDrainTimeout ends the timed operations in flight, which are then recorded as unfinished, once
// no iteration has started for Task.DrainTimeout.
func (r *taskRun) enforceDrainTimeout(ctx context.Context) {
	for remaining := r.Task.DrainTimeout; remaining > 0; {
		if Sleep(ctx, remaining) != nil {
			return
		}
		remaining = time.Duration(r.lastClosedLoopStart.Load()) + r.Task.DrainTimeout - clock.Now()
	}
	for _, w := range r.listLiveWorkers() {
		w.endLoad()
	}
}

var errNotStarted = errors.New("the task was not started")

func (r *taskRun) join(ctx context.Context, interrupt bool) error {
	r.mutex.Lock()
	startTime := r.startTime
	r.mutex.Unlock()
	if startTime == 0 {
		return errNotStarted
	}
	if interrupt || !r.Task.IsFinite() {
		r.scheduler.endAt(max(clock.Now(), startTime+1))
	}
	select {
	case <-r.loadEnded:
		return r.loadErr
	case <-ctx.Done():
		return ctx.Err()
	}
}

// close returns when the task writes no more records. If ctx has ended, it abandons the sessions.
func (r *taskRun) close(ctx context.Context) {
	r.mutex.Lock()
	r.isClosing = true
	wasStarted := r.startTime != 0
	r.mutex.Unlock()
	r.scheduler.endAt(0)
	r.endBackground()
	r.closeWorkers(ctx, r.listLiveWorkers())
	r.background.Wait()
	if wasStarted {
		<-r.loadEnded
	}
}

// closeWorkers abandons the remaining sessions once one worker has exceeded closeTimeout.
func (r *taskRun) closeWorkers(ctx context.Context, workers []*worker) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	var group errgroup.Group
	group.SetLimit(setupConcurrency)
	for _, w := range workers {
		group.Go(func() error {
			workerContext, cancelWorker := context.WithTimeout(ctx, closeTimeout)
			defer cancelWorker()
			err := w.close(workerContext)
			if workerContext.Err() != nil && !w.wasInterrupted.Load() {
				cancel()
			}
			return err
		})
	}
	if err := group.Wait(); err != nil {
		r.host.logger.Warn("some sessions were not closed and will expire", slog.Any("task_id", r.TaskID), slog.Any("error", err))
	}
}
