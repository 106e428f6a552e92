package workload

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"github.com/rookline/lockcell/internal/base/clock"
	"github.com/rookline/lockcell/internal/drill/history"
)

// A worker ID is, in decimal, the task ID, six digits of generation and six digits of worker index.
const (
	workerIDsPerGeneration = maxWorkerCount
	workerIDsPerTask       = 1_000_000 * workerIDsPerGeneration
)

// GetWorkerIDRange returns the lowest and the highest ID that a worker of the task with taskID can have.
func GetWorkerIDRange(taskID uint32) (first, last uint64) {
	first = uint64(taskID) * workerIDsPerTask
	return first, first + workerIDsPerTask - 1
}

// worker is one emulated process. Its replacement is a new worker with the next generation.
type worker struct {
	id         uint64
	index      int
	generation int
	history    *history.Writer
	gate       *networkGate

	// lifetime ends when the worker has crashed or closed.
	lifetime    context.Context
	endLifetime context.CancelFunc
	// loadContext is for timed operations. It also ends at the task's drain timeout.
	loadContext context.Context
	endLoad     context.CancelFunc

	// The next fields are constant once the worker is published in taskRun.workers.
	clients []Client
	// session is that of a task with one session for each worker.
	session Session
	// shards belongs to the task dispatch, and member to the task shards.
	shards []*shardSession
	member *groupMember
	// changes receives the watch events of the task fleet. Its occasional reads hold stopMutex for reading.
	changes   chan struct{}
	stopMutex sync.RWMutex
	// mirroredNumber is the newest publication that the worker of a mirror task has.
	mirroredNumber atomic.Uint64

	// iterationMutex serializes the iterations that use session to acquire a lock.
	iterationMutex sync.Mutex
	// lastHandoffTime is when session last received a lock that it had waited for.
	lastHandoffTime time.Duration
	isQueued        atomic.Bool

	hasEnded   atomic.Bool
	isReplaced atomic.Bool
	// interruptionEnd is when the last pause or disconnection of the worker ends, or 0 if it had none.
	interruptionEnd atomic.Int64
}

func newWorker(taskID uint32, index, generation int, writer *history.Writer) *worker {
	w := &worker{
		id:    uint64(taskID)*workerIDsPerTask + uint64(generation)*workerIDsPerGeneration + uint64(index),
		index: index, generation: generation, history: writer,
	}
	w.lifetime, w.endLifetime = context.WithCancel(context.Background())
	w.loadContext, w.endLoad = context.WithCancel(w.lifetime)
	w.gate = newNetworkGate(w.lifetime)
	return w
}

// crash reports whether the worker was still running.
func (w *worker) crash() bool {
	if w.hasEnded.Swap(true) {
		return false
	}
	w.history.Write(&history.Record{Kind: history.KindWorkerCrash, Worker: w.id, Completed: clock.Now()})
	// The connections close first: a client that sees its context end would send cancellations.
	w.gate.disconnectUntil(never)
	w.endLifetime()
	for _, client := range w.clients {
		client.Abort()
	}
	return true
}

// close ends the worker's sessions, which releases its locks.
func (w *worker) close(ctx context.Context) error {
	if w.hasEnded.Swap(true) {
		return nil
	}
	defer w.endLifetime()
	defer context.AfterFunc(ctx, w.endLifetime)()
	var failures []error
	for _, client := range w.clients {
		failures = append(failures, client.Close(ctx))
	}
	return errors.Join(failures...)
}

func (w *worker) injectFault(fault *Fault) error {
	start := clock.Now()
	end := start + fault.Duration
	switch fault.Kind {
	case FaultCrash:
		w.crash()
		return nil
	case FaultPause:
		w.gate.pauseUntil(end)
	case FaultDisconnect:
		w.gate.disconnectUntil(end)
	default:
		return fmt.Errorf("unknown worker fault %q", fault.Kind)
	}
	if fault.Duration > 0 {
		w.interruptionEnd.Store(max(w.interruptionEnd.Load(), int64(end)))
		w.history.Write(&history.Record{Kind: history.KindWorkerPause, Worker: w.id, Path: string(fault.Kind), Sent: start, Completed: end})
	}
	return nil
}

// isHealthySince reports whether the worker is running, and was neither paused nor cut off since start.
func (w *worker) isHealthySince(start time.Duration) bool {
	return !w.hasEnded.Load() && time.Duration(w.interruptionEnd.Load()) < start
}
