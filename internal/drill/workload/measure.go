package workload

import (
	"context"
	"errors"
	"time"

	"github.com/rookline/lockcell/internal/base/clock"
	"github.com/rookline/lockcell/internal/drill/history"
)

// measurement times one operation, from its intended time until the caller has the result.
type measurement struct {
	run    *taskRun
	worker *worker
	class  history.Class
	// started minus intended is the generator's scheduling lag.
	intended, started time.Duration
	// breakdown is nil unless the operation is sampled.
	breakdown *breakdownMeter
}

func (r *taskRun) startMeasurement(w *worker, class history.Class, intended time.Duration) measurement {
	r.host.inFlightCount.Add(1)
	return measurement{run: r, worker: w, class: class, intended: intended, started: clock.Now()}
}

// finish records the operation. err is nil for a rejection that the task expects.
func (m *measurement) finish(err error) {
	outcome := history.OutcomeCompleted
	if err != nil {
		outcome = history.OutcomeUnfinished
		if m.worker.loadContext.Err() == nil {
			outcome = history.OutcomeFailed
			m.run.handleFailure(m.worker, err)
		}
	}
	m.record(outcome, clock.Now())
}

func (m *measurement) record(outcome history.Outcome, completed time.Duration) {
	host := m.run.host
	host.inFlightCount.Add(-1)
	if outcome == history.OutcomeCompleted {
		host.completedCount.Add(1)
		if m.intended < m.run.measurementStart {
			return
		}
	} else if m.worker.isHealthySince(m.intended) {
		host.failedCount.Add(1)
	}
	host.history.Write(&history.Record{
		Kind: history.KindMeasurement, Worker: m.worker.id, Class: m.class, Outcome: outcome,
		Intended: m.intended, Sent: m.started, Completed: completed, Breakdown: m.breakdown.finish(completed - m.intended),
	})
}

// handleFailure replaces a worker whose session has expired, as a process supervisor would.
func (r *taskRun) handleFailure(w *worker, err error) {
	if w.hasEnded.Load() {
		return
	}
	if w.isHealthySince(clock.Now()) {
		r.host.logFailure(w, err)
	}
	if errors.Is(err, ErrSessionExpired) {
		r.replaceWorker(w)
	}
}

// measureOperation runs and times operation on the calling goroutine.
func (r *taskRun) measureOperation(w *worker, class history.Class, intended time.Duration, operation func(context.Context) error) error {
	m := r.startMeasurement(w, class, intended)
	w.gate.waitUntilResumed()
	err := operation(m.sampleOperation(w.loadContext))
	m.finish(err)
	return err
}

// acquireLock finishes the measurement when the acquire is granted or queued, and then waits for the
// grant. The wait depends on the holder and is not part of the acquire's latency.
func (m *measurement) acquireLock(ctx context.Context, session Session, path string) (lock Lock, wasQueued bool, err error) {
	m.worker.gate.waitUntilResumed()
	lock, err = session.Acquire(m.sampleOperation(ctx), path, func() {
		wasQueued = true
		m.worker.isQueued.Store(true)
		m.finish(nil)
	})
	if wasQueued {
		m.worker.isQueued.Store(false)
	} else {
		m.finish(err)
	}
	return lock, wasQueued, err
}

// submit starts job, whose first operation has the given class and intended time. If too many jobs
// are running, that operation is recorded as unfinished instead.
func (r *taskRun) submit(w *worker, class history.Class, intended time.Duration, job func()) {
	if !r.executor.trySubmit(job) {
		m := r.startMeasurement(w, class, intended)
		m.record(history.OutcomeUnfinished, m.started)
	}
}

// submitOperation starts a job that has one operation.
func (r *taskRun) submitOperation(w *worker, class history.Class, intended time.Duration, operation func(context.Context) error) {
	r.submit(w, class, intended, func() {
		_ = r.measureOperation(w, class, intended, operation) // measureOperation has recorded the error.
	})
}

// releaseLock times a release and reports whether it succeeded.
func (r *taskRun) releaseLock(w *worker, lock Lock, intended time.Duration) bool {
	return r.measureOperation(w, history.ClassLock, intended, lock.Release) == nil
}

// ignoreError returns err unless it matches expected.
func ignoreError(err, expected error) error {
	if errors.Is(err, expected) {
		return nil
	}
	return err
}

// requireError returns nil only if err matches expected.
func requireError(err, expected error) error {
	if err == nil {
		return errors.New("the operation succeeded, expected: " + expected.Error())
	}
	return ignoreError(err, expected)
}
