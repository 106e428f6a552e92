// Package handoff decides where the tasks of an event loop run.
//
// Waking a thread costs tens of microseconds on a virtual machine, and the thread may then wait for a core. A task
// that has recently been short therefore runs inline, on the loop's goroutine. A longer one is handed off to a
// goroutine of its own, so that a loaded process uses several cores. If an inline task stalls, for example on a disk,
// it keeps the goroutine and another one continues the loop.
//
// See journal/decisions/one-loop-one-timer.md.
package handoff

import (
	"context"
	"runtime"
	"slices"
	"sync/atomic"
	"time"

	"github.com/rookline/lockcell/internal/base/clock"
	"github.com/rookline/lockcell/internal/base/wakeup"
)

const (
	// maxInlineDuration is the mean duration above which a task is handed off. It is several times the cost of that.
	maxInlineDuration = 300 * time.Microsecond
	// stallCheckInterval is the period of Scheduler.WatchForStalls. An inline task delays the loop by less than two.
	stallCheckInterval = 5 * time.Millisecond
)

// The states of a Task.
const (
	stateIdle int32 = iota
	// stateRequested says that a run has yet to begin. An earlier one may be in progress.
	stateRequested
	stateRunning
)

// Task is recurring work. Its runs never overlap.
type Task struct {
	// Run does the pending work, and reports whether the loop has to run a round because of it.
	Run func() (needsRound bool)

	state        atomic.Int32
	meanDuration time.Duration
	isInline     bool
}

// IsIdle reports whether no run is requested or in progress. Only Scheduler.Start ends that state.
func (t *Task) IsIdle() bool { return t.state.Load() == stateIdle }

// IsInline reports to Run whether it was called by the loop.
func (t *Task) IsInline() bool { return t.isInline }

// Abandon makes t idle although a run is in progress. That run must not return: it ends with runtime.Goexit.
func (t *Task) Abandon() { t.state.Store(stateIdle) }

// runOnce leaves t in a state other than stateIdle.
func (t *Task) runOnce(isInline bool) (needsRound bool) {
	t.state.Swap(stateRunning) // Unlike a store, it also orders the run after the latest Start.
	t.isInline = isInline
	startedAt := time.Now()
	needsRound = t.Run()
	// The bound keeps one preemption from deciding about the next runs.
	sample := min(time.Since(startedAt), 3*maxInlineDuration)
	t.meanDuration += (sample - t.meanDuration) / 8
	return needsRound
}

func (t *Task) tryFinish() bool { return t.state.CompareAndSwap(stateRunning, stateIdle) }

// Scheduler runs the tasks of one loop. Start, RunInline and Close belong to that loop.
type Scheduler struct {
	wakeLoop func()
	inline   []*Task
	runCount uint64
	// currentRun is the number of the inline run in progress, or 0. Whoever clears it continues the loop.
	currentRun atomic.Uint64
	// hasRun is signalled at each inline run.
	hasRun chan struct{}
	// idleWorkers is unbuffered. Its receivers are the goroutines that have finished a task.
	idleWorkers chan *Task
	closed      chan struct{}
}

// NewScheduler returns a Scheduler whose tasks call wakeLoop to start a round. wakeLoop must not block.
func NewScheduler(wakeLoop func()) *Scheduler {
	return &Scheduler{
		wakeLoop: wakeLoop, hasRun: make(chan struct{}, 1), idleWorkers: make(chan *Task), closed: make(chan struct{}),
	}
}

// Close ends the Scheduler's goroutines once their tasks are finished. It does not wait for them.
func (s *Scheduler) Close() { close(s.closed) }

// Start ensures that a run of task begins after this call: in RunInline, or on another goroutine.
func (s *Scheduler) Start(task *Task) {
	previousState := task.state.Swap(stateRequested)
	switch {
	case previousState != stateIdle:
	case task.meanDuration <= maxInlineDuration:
		s.inline = append(s.inline, task)
	default:
		s.handOff(task)
	}
}

// handOff prefers an idle goroutine, because a new one would copy its stack several times to grow it.
func (s *Scheduler) handOff(task *Task) {
	select {
	case s.idleWorkers <- task:
	default:
		go s.runWorker(task)
	}
}

func (s *Scheduler) runWorker(task *Task) {
	for {
		s.runBeside(task)
		select {
		case task = <-s.idleWorkers:
		case <-s.closed:
			return
		}
	}
}

func (s *Scheduler) runBeside(task *Task) {
	for isFinished := false; !isFinished; {
		needsRound := task.runOnce(false)
		isFinished = task.tryFinish()
		if needsRound {
			s.wakeLoop()
		}
	}
}

// RunInline runs the started tasks that were not handed off, and reports whether one of them needs a round.
//
// If a task stalls, RunInline does not return: the calling goroutine exits after that task. The loop must therefore
// call it only where it can be resumed from its beginning.
func (s *Scheduler) RunInline() (needsRound bool) {
	for len(s.inline) > 0 {
		task := s.inline[0]
		s.inline = slices.Delete(s.inline, 0, 1)
		s.runCount++
		runNumber := s.runCount
		s.currentRun.Store(runNumber)
		wakeup.Notify(s.hasRun)

		needsRound = task.runOnce(true) || needsRound
		if !task.tryFinish() {
			s.handOff(task)
		}
		if !s.currentRun.CompareAndSwap(runNumber, 0) {
			s.wakeLoop()
			runtime.Goexit()
		}
	}
	return needsRound
}

// WatchForStalls calls resumeLoop on a new goroutine whenever an inline task has stalled, until ctx ends.
// It polls, because a timer for each task would wake a thread each time. It sleeps while no task runs.
func (s *Scheduler) WatchForStalls(ctx context.Context, resumeLoop func()) {
	for {
		observedRun := s.currentRun.Load()
		if observedRun == 0 {
			select {
			case <-s.hasRun:
			case <-ctx.Done():
			}
		}
		if clock.Sleep(ctx, stallCheckInterval) != nil {
			return
		}
		if observedRun != 0 && s.currentRun.CompareAndSwap(observedRun, 0) {
			go resumeLoop()
		}
	}
}
