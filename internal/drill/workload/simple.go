package workload

import (
	"context"
	"encoding/binary"
	"fmt"
	"strconv"
	"time"

	"github.com/rookline/lockcell/internal/base/clock"
	"github.com/rookline/lockcell/internal/drill/history"
)

// A counter file holds unique bytes followed by the value.
const counterFileBytes = minFileBytes + 8

// simpleTask is a task whose workers repeat one short iteration.
type simpleTask struct {
	*taskRun
	// arrivalCount belongs to the scheduler's goroutine.
	arrivalCount int
}

// iteration identifies one run of the task's operations.
type iteration struct {
	worker   *worker
	intended time.Duration
	// number is unique among the iterations of one worker.
	number int
}

func (t *simpleTask) setUpWorker(ctx context.Context, w *worker) error {
	client, err := t.connectClient(ctx, w)
	if err == nil && t.Task.Name != TaskRead {
		w.session, err = client.OpenSession(ctx)
	}
	return err
}

// finishSetup creates those files of a read or overwrite task that do not exist yet.
func (t *simpleTask) finishSetup(ctx context.Context) error {
	keys := t.Slice.selectIndexes(t.Task.KeyCount)
	if t.Task.FileBytes == 0 || len(keys) == 0 {
		return nil
	}
	return t.host.useClient(ctx, &t.Environment, t.Slice, 0, func(client Client) error {
		return runConcurrently(ctx, t.getSetupConcurrency(), keys, func(ctx context.Context, key int) error {
			file := File{t.formatSharedPath(key), t.contents.generateContent(t.Task.FileBytes)}
			return ignoreError(client.Put(ctx, Write{File: file, IsCreate: true}), ErrExists)
		})
	})
}

// formatSharedPath returns a path that all read and overwrite tasks of the run share.
func (t *simpleTask) formatSharedPath(key int) string {
	return formatTasksDirectory(t.Environment.Prefix) + "/shared/" + strconv.Itoa(key)
}

func (t *simpleTask) scheduleLoad(start time.Duration) {
	if t.Task.Rate == 0 || !t.Task.IsFinite() {
		// A task without a bound may be joined at once, and still runs one iteration for each worker.
		t.scheduleConsecutiveIterations(start, t.Task.countConsecutiveIterations())
	}
	if t.Task.Rate == 0 {
		return
	}
	t.scheduleArrivals(start, t.Task.Rate, func(w *worker, intended time.Duration) {
		t.arrivalCount++
		next := iteration{worker: w, intended: intended, number: t.arrivalCount}
		t.submit(w, t.getFirstClass(), intended, func() { t.runIteration(next) })
		if t.arrivalCount == t.Task.IterationCount*len(t.workers) {
			t.scheduler.endAt(intended)
		}
	})
	if t.Task.IterationCount > 0 {
		t.scheduler.addArrivals(start, func() time.Duration { return time.Second }, func(now time.Duration) {
			if t.drawWorker(nil) == nil {
				t.scheduler.endAt(now)
			}
		})
	}
}

// scheduleConsecutiveIterations runs a closed loop on each worker.
func (t *simpleTask) scheduleConsecutiveIterations(start time.Duration, iterationCount int) {
	started := t.scheduler.signalAt(start)
	for _, w := range t.listLiveWorkers() {
		t.submit(w, t.getFirstClass(), start, func() {
			<-started.reached
			intended := start
			for number := 0; number < iterationCount && w.loadContext.Err() == nil && !t.scheduler.hasEndedAt(intended); number++ {
				t.lastClosedLoopStart.Store(int64(intended))
				t.runIteration(iteration{worker: w, intended: intended, number: number})
				t.closedLoopIterationCount.Add(1)
				intended = clock.Now()
			}
		})
	}
}

func (t *simpleTask) getFirstClass() history.Class {
	switch t.Task.Name {
	case TaskRead:
		return history.ClassRead
	case TaskCreateFile, TaskOverwrite:
		return history.ClassWrite
	default:
		return history.ClassLock
	}
}

func (t *simpleTask) runIteration(i iteration) {
	w, client := i.worker, i.worker.clients[0]
	key := int(mixBits(mixBits(t.Environment.Seed^mixBits(w.id))+uint64(i.number)) % uint64(max(t.Task.KeyCount, 1)))
	// measure records every error.
	switch t.Task.Name {
	case TaskCreateFile:
		_ = t.createAndVerifyFile(i)
	case TaskOverwrite:
		_ = t.measureOperation(w, history.ClassWrite, i.intended, func(ctx context.Context) error {
			return client.Put(ctx, Write{File: File{t.formatSharedPath(key), t.contents.generateContent(t.Task.FileBytes)}})
		})
	case TaskRead:
		_ = t.measureOperation(w, history.ClassRead, i.intended, func(ctx context.Context) error {
			_, err := client.Get(ctx, t.formatSharedPath(key))
			return err
		})
	case TaskLock:
		t.runUnderLock(i, t.directory+"/locks/"+strconv.Itoa(key), func(Lock) { _ = clock.Sleep(w.loadContext, t.Task.HoldTime) })
	case TaskCounter:
		t.runUnderLock(i, t.directory+"/locks/"+strconv.Itoa(key), func(lock Lock) {
			_ = t.incrementCounter(w, clock.Now(), t.directory+"/counters/"+strconv.Itoa(key), lock)
		})
	}
}

func (t *simpleTask) createAndVerifyFile(i iteration) error {
	client := i.worker.clients[0]
	file := File{fmt.Sprintf("%s/%d-%d", t.directory, i.worker.index, i.number), t.contents.generateContent(t.Task.FileBytes)}
	err := t.measureOperation(i.worker, history.ClassWrite, i.intended, func(ctx context.Context) error {
		return client.Put(ctx, Write{File: file, IsCreate: true})
	})
	if err != nil {
		return err
	}
	return t.measureOperation(i.worker, history.ClassRead, clock.Now(), func(ctx context.Context) error {
		content, err := client.Get(ctx, file.Path)
		if err == nil && string(content) != string(file.Content) {
			return fmt.Errorf("file %q differs from the content that was written", file.Path)
		}
		return err
	})
}

// runUnderLock acquires the lock at path, calls criticalSection and releases the lock.
func (t *simpleTask) runUnderLock(i iteration, path string, criticalSection func(Lock)) {
	w := i.worker
	// A worker that waits for a crashed holder would otherwise accumulate a lease's worth of iterations.
	if w.isQueued.Load() && t.Task.IterationCount == 0 {
		return
	}
	m := t.startMeasurement(w, history.ClassLock, i.intended)
	w.iterationMutex.Lock()
	defer w.iterationMutex.Unlock()
	// The time for which an earlier iteration waited for another holder is not latency of the system.
	if delay := w.lastHandoffTime - m.started; delay > 0 {
		m.intended, m.started = m.intended+delay, m.started+delay
	}
	lock, wasQueued, err := m.acquireLock(w.loadContext, w.session, path)
	if wasQueued {
		w.lastHandoffTime = clock.Now()
	}
	switch {
	case err == nil:
		criticalSection(lock)
		t.releaseLock(w, lock, clock.Now())
	case wasQueued:
		failedWait := t.startMeasurement(w, history.ClassLock, w.lastHandoffTime)
		failedWait.finish(err)
	}
}

// incrementCounter relies on the fence alone: the write has no condition on the file's revision.
func (r *taskRun) incrementCounter(w *worker, intended time.Duration, path string, lock Lock) error {
	var value uint64
	err := r.measureOperation(w, history.ClassRead, intended, func(ctx context.Context) error {
		content, err := w.clients[0].Get(ctx, path)
		if err != nil {
			return ignoreError(err, ErrNotFound)
		}
		if len(content) != counterFileBytes {
			return fmt.Errorf("counter %q has %d bytes, expected %d", path, len(content), counterFileBytes)
		}
		value = binary.BigEndian.Uint64(content[minFileBytes:])
		return nil
	})
	if err != nil {
		return err
	}
	if err := clock.Sleep(w.loadContext, r.Task.HoldTime); err != nil {
		return err
	}
	return r.measureOperation(w, history.ClassWrite, clock.Now(), func(ctx context.Context) error {
		content := binary.BigEndian.AppendUint64(r.contents.generateContent(minFileBytes), value+1)
		return w.clients[0].Put(ctx, Write{File: File{path, content}, Fence: lock, CounterValue: value + 1})
	})
}
