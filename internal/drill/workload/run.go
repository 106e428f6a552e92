package workload

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"strconv"
	"sync"
	"sync/atomic"
	"time"

	"github.com/rookline/lockcell/internal/base/clock"
)

const (
	never = time.Duration(math.MaxInt64)

	// setupTimeout bounds one untimed step, such as the set-up of one worker. It exceeds the grace period.
	setupTimeout = 90 * time.Second
	// maxSetupConcurrency bounds the untimed steps in flight from one Host, and totalSetupConcurrency those from all.
	maxSetupConcurrency   = 128
	totalSetupConcurrency = 2048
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

// stateVerifier is a behavior with a check that runs after its load.
type stateVerifier interface {
	verifyState(ctx context.Context) error
}

// closePreparer is a behavior with a step that precedes the closing of its workers.
type closePreparer interface {
	prepareClose(ctx context.Context)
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
	lastClosedLoopStart      atomic.Int64
	closedLoopIterationCount atomic.Int64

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
	case TaskFleet:
		r.behavior = &fleetTask{taskRun: r}
	case TaskMirror:
		r.behavior = &mirrorTask{taskRun: r}
	case TaskShards:
		r.behavior = newShardsTask(r)
	default:
		return nil, fmt.Errorf("unknown task %q", r.Task.Name)
	}
	r.backgroundContext, r.endBackground = context.WithCancel(context.Background())
	return r, nil
}

func (r *taskRun) getSetupConcurrency() int {
	return min(max(totalSetupConcurrency/r.Slice.Count, 1), maxSetupConcurrency)
}

func (r *taskRun) setUp(ctx context.Context) error {
	err := runConcurrently(ctx, r.getSetupConcurrency(), r.Slice.selectIndexes(r.Task.WorkerCount),
		func(ctx context.Context, index int) error { return r.addWorker(ctx, index, 0) })
	if err != nil {
		return err
	}
	return r.behavior.finishSetup(ctx)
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
		r.scheduler.fireRemainingEvents()
	}
	drainContext, cancel := context.WithCancel(context.Background())
	defer cancel()
	go r.enforceDrainTimeout(drainContext)
	r.executor.close()
}

// enforceDrainTimeout ends the timed operations once no iteration has started for Task.DrainTimeout.
func (r *taskRun) enforceDrainTimeout(ctx context.Context) {
	for remaining := r.Task.DrainTimeout; remaining > 0; {
		if clock.Sleep(ctx, remaining) != nil {
			return
		}
		remaining = time.Duration(r.lastClosedLoopStart.Load()) + r.Task.DrainTimeout - clock.Now()
	}
	r.endTimedOperations()
}

// endTimedOperations ends those in flight, which are recorded as unfinished.
func (r *taskRun) endTimedOperations() {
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
	case <-ctx.Done():
		return ctx.Err()
	}
	if verifier, hasFinalCheck := r.behavior.(stateVerifier); hasFinalCheck && r.loadErr == nil && !interrupt {
		return verifier.verifyState(ctx)
	}
	return r.loadErr
}

// close returns when the task writes no more records. If ctx has ended, it abandons the sessions.
func (r *taskRun) close(ctx context.Context) {
	r.mutex.Lock()
	r.isClosing = true
	wasStarted := r.startTime != 0
	r.mutex.Unlock()
	r.scheduler.endAt(0)
	r.endBackground()
	r.endTimedOperations()
	if preparer, hasStep := r.behavior.(closePreparer); hasStep && wasStarted {
		preparer.prepareClose(ctx)
	}
	r.closeWorkers(ctx, r.listLiveWorkers())
	r.background.Wait()
	if wasStarted {
		<-r.loadEnded
	}
}
