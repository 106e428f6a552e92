package workload

import (
	"context"
	"fmt"
	"sync/atomic"
	"time"

	"github.com/rookline/lockcell/internal/base/clock"
	"github.com/rookline/lockcell/internal/drill/history"
)

// releasedLock is a grant whose sequencer is stale.
type releasedLock struct {
	worker *worker
	lock   Lock
}

// jobClaim is the schedule of one session on the lock of a job.
type jobClaim struct {
	worker      *worker
	session     Session
	path        string
	releaseTime deadline
}

func (t *dispatchTask) newJobClaim(w *worker, path string, releaseTime time.Duration) jobClaim {
	return jobClaim{w, drawElement(t.random, w.shards).session, path, t.scheduler.signalAt(releaseTime)}
}

// takeFreeLockPath returns the path of a lock that no job of any slice is using.
func (t *dispatchTask) takeFreeLockPath() string {
	if len(t.freeLockPaths) > 0 {
		return <-t.freeLockPaths
	}
	t.lockPathCount++
	return fmt.Sprintf("%s/jobs/%d-%d", t.directory, t.Slice.Index, t.lockPathCount)
}

func (t *dispatchTask) startUncontendedJob(w *worker, intended time.Duration) {
	claim := t.newJobClaim(w, t.takeFreeLockPath(), intended+jobLockHoldTime)
	t.submit(w, history.ClassLock, intended, func() {
		m := t.startMeasurement(w, history.ClassLock, intended)
		if lock, _, err := m.acquireLock(w.loadContext, claim.session, claim.path); err == nil {
			t.finishJob(claim, lock)
		}
	})
}

func (t *dispatchTask) finishJob(claim jobClaim, lock Lock) {
	if t.releaseLock(claim.worker, lock, claim.releaseTime.wait()) {
		trySend(t.freeLockPaths, claim.path)
		trySend(t.releasedLocks, releasedLock{claim.worker, lock})
	}
}

// contendedJob has a holder, and a contender that acquires in the middle of the holder's hold time.
type contendedJob struct {
	holder, contender jobClaim
	contentionTime    deadline
	// waitContext ends if the holder fails to release. The contender then withdraws.
	waitContext context.Context
	// handoffTime is the intended time of the holder's release, or 0 before it.
	handoffTime atomic.Int64
}

func (t *dispatchTask) startContendedJob(w *worker, intended time.Duration) {
	contender := t.drawWorker(w)
	if contender == nil {
		t.startUncontendedJob(w, intended)
		t.startUncontendedJob(w, intended)
		return
	}
	path := t.takeFreeLockPath()
	job := &contendedJob{
		holder:         t.newJobClaim(w, path, intended+jobLockHoldTime),
		contender:      t.newJobClaim(contender, path, intended+2*jobLockHoldTime),
		contentionTime: t.scheduler.signalAt(intended + jobLockHoldTime/2),
	}
	t.submit(w, history.ClassLock, intended, func() { t.runHolder(job, intended) })
}

func (t *dispatchTask) runHolder(job *contendedJob, intended time.Duration) {
	w := job.holder.worker
	m := t.startMeasurement(w, history.ClassLock, intended)
	lock, _, err := m.acquireLock(w.loadContext, job.holder.session, job.holder.path)
	if err != nil {
		return
	}
	waitContext, cancelWait := context.WithCancel(job.contender.worker.loadContext)
	job.waitContext = waitContext
	t.submit(job.contender.worker, history.ClassLock, job.contentionTime.intended, func() {
		defer cancelWait()
		t.runContender(job)
	})
	handoffTime := job.holder.releaseTime.wait()
	job.handoffTime.Store(int64(handoffTime))
	if !t.releaseLock(w, lock, handoffTime) {
		cancelWait()
	}
}

// runContender records the contended acquire as one operation. Its latency is the longer of two
// intervals: from its intended time until it is queued, and from the intended time of the holder's
// release until the grant arrives. The hold time between them is not latency of the system.
func (t *dispatchTask) runContender(job *contendedJob) {
	w := job.contender.worker
	m := t.startMeasurement(w, history.ClassLock, job.contentionTime.wait())
	w.gate.waitUntilResumed()
	var queuedTime time.Duration
	lock, err := job.contender.session.Acquire(job.waitContext, job.contender.path, func() { queuedTime = clock.Now() })
	now, handoffTime := clock.Now(), max(time.Duration(job.handoffTime.Load()), m.intended)
	hasWithdrawn := err != nil && job.waitContext.Err() != nil && w.loadContext.Err() == nil
	switch {
	case hasWithdrawn && queuedTime == 0:
		m.record(history.OutcomeCompleted, now)
	case !hasWithdrawn && (err != nil || queuedTime == 0):
		m.finish(err)
	case hasWithdrawn || !job.holder.worker.isHealthySince(handoffTime) || queuedTime-m.intended > now-handoffTime:
		m.record(history.OutcomeCompleted, queuedTime)
	default:
		m.intended, m.started = handoffTime, handoffTime
		m.record(history.OutcomeCompleted, now)
	}
	if err == nil {
		t.finishJob(job.contender, lock)
	}
}
