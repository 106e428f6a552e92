package workload

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/rookline/lockcell/internal/base/clock"
	"github.com/rookline/lockcell/internal/drill/history"
)

// BurstKind selects what all workers of a fleet task do at the same moment.
type BurstKind string

// The kinds of bursts. docs/reference/workload.md describes them.
const (
	BurstRead      BurstKind = "read"
	BurstWrite     BurstKind = "write"
	BurstAcquire   BurstKind = "acquire"
	BurstContend   BurstKind = "contend"
	BurstWatch     BurstKind = "watch"
	BurstReconnect BurstKind = "reconnect"
	BurstStop      BurstKind = "stop"
	BurstStart     BurstKind = "start"
)

// ChangeWatcher is implemented by the clients that can report the events of a watch.
type ChangeWatcher interface {
	// WatchChanges is Client.Watch, and calls onChange, which must not block, for each event.
	WatchChanges(ctx context.Context, path string, onChange func()) error
}

// fleetTask has workers that hold sessions, watch one file and occasionally read another, between the bursts.
type fleetTask struct {
	*taskRun
	// burstCount is equal in all slices, because each executes every Burst, one at a time.
	burstCount int
}

func (t *fleetTask) formatSharedPath() string { return t.directory + "/shared" }

// formatWatchedPath returns a file that only BurstWatch writes, so that each event belongs to one burst.
func (t *fleetTask) formatWatchedPath() string { return t.directory + "/watched" }

func (t *fleetTask) setUpWorker(ctx context.Context, w *worker) error {
	client, err := t.connectClient(ctx, w)
	if err != nil {
		return err
	}
	watcher, isSupported := client.(ChangeWatcher)
	if !isSupported {
		return errors.New("task fleet needs the native client of lockcell")
	}
	for sessionIndex := w.index; sessionIndex < t.Task.SessionCount; sessionIndex += t.Task.WorkerCount {
		w.session, err = client.OpenSession(ctx)
		if err != nil {
			return err
		}
	}
	w.changes = make(chan struct{}, 1)
	return watcher.WatchChanges(ctx, t.formatWatchedPath(), func() { trySend(w.changes, struct{}{}) })
}

func (t *fleetTask) finishSetup(ctx context.Context) error {
	if t.Slice.Index != 0 {
		return nil
	}
	return t.writeFile(ctx, t.workers[0].Load(), t.formatSharedPath())
}

func (t *fleetTask) scheduleLoad(start time.Duration) {
	t.scheduleArrivals(start, t.Task.Rate, func(w *worker, intended time.Duration) {
		t.submit(w, history.ClassRead, intended, func() {
			w.stopMutex.RLock()
			defer w.stopMutex.RUnlock()
			if !w.hasEnded.Load() {
				// measureOperation records the error.
				_ = t.measureOperation(w, history.ClassRead, intended, func(ctx context.Context) error { return t.readSharedFile(ctx, w) })
			}
		})
	})
}

func (t *fleetTask) readSharedFile(ctx context.Context, w *worker) error {
	_, err := w.clients[0].Get(ctx, t.formatSharedPath())
	return err
}

func (t *fleetTask) writeFile(ctx context.Context, w *worker, path string) error {
	return w.clients[0].Put(ctx, Write{File: File{path, t.contents.generateContent(t.Task.FileBytes)}})
}

// burst is one execution of a Burst. The first operation of every worker is due at start.
type burst struct {
	*fleetTask
	start time.Duration
	// ctx ends after Task.DrainTimeout.
	ctx context.Context
}

func (h *Host) executeBurst(ctx context.Context, kind BurstKind) error {
	var group errgroup.Group
	for _, r := range h.listTasks() {
		if task, isFleet := r.behavior.(*fleetTask); isFleet {
			group.Go(func() error { return task.executeBurst(ctx, kind) })
		}
	}
	return group.Wait()
}

// executeBurst returns when every worker of the slice has finished its part. The history has any failed operations.
func (t *fleetTask) executeBurst(ctx context.Context, kind BurstKind) error {
	ctx, cancel := context.WithTimeout(ctx, t.Task.DrainTimeout)
	defer cancel()
	t.burstCount++
	b := &burst{fleetTask: t, start: clock.Now(), ctx: ctx}
	workers := t.listLiveWorkers()
	switch kind {
	case BurstRead:
		runOnEach(workers, b.readFile)
	case BurstWrite:
		runOnEach(workers, b.writeOwnFile)
	case BurstAcquire:
		runOnEach(workers, b.acquireOwnLock)
	case BurstContend:
		b.contendForLock(workers)
	case BurstWatch:
		b.changeWatchedFile(workers)
	case BurstReconnect:
		runOnEach(workers, b.reconnectWorker)
	case BurstStop:
		runOnEach(workers, b.stopWorker)
	case BurstStart:
		b.startWorkers()
	default:
		return fmt.Errorf("unknown burst %q", kind)
	}
	return nil
}

func runOnEach(workers []*worker, run func(*worker)) {
	var group sync.WaitGroup
	for _, w := range workers {
		group.Go(func() { run(w) })
	}
	group.Wait()
}

// timeOperation records operation, which fails if it outlasts the burst's timeout.
func (b *burst) timeOperation(w *worker, class history.Class, operation func(context.Context) error) {
	// measureOperation records the error.
	_ = b.measureOperation(w, class, b.start, func(context.Context) error { return operation(b.ctx) })
}

func (b *burst) readFile(w *worker) {
	b.timeOperation(w, history.ClassRead, func(ctx context.Context) error { return b.readSharedFile(ctx, w) })
}

func (b *burst) writeOwnFile(w *worker) {
	path := fmt.Sprintf("%s/files/%d", b.directory, w.index)
	b.timeOperation(w, history.ClassWrite, func(ctx context.Context) error { return b.writeFile(ctx, w, path) })
}

func (b *burst) acquireOwnLock(w *worker) {
	m := b.startMeasurement(w, history.ClassLock, b.start)
	lock, _, err := m.acquireLock(b.ctx, w.session, fmt.Sprintf("%s/locks/%d", b.directory, w.id))
	if err == nil {
		// measureOperation records the error.
		_ = b.measureOperation(w, history.ClassLock, clock.Now(), func(context.Context) error { return lock.Release(b.ctx) })
	}
}

// contendForLock times each acquire until it is granted or queued. The waiters then withdraw, all at once.
func (b *burst) contendForLock(workers []*worker) {
	ctx, withdraw := context.WithCancel(b.ctx)
	var unanswered sync.WaitGroup
	unanswered.Add(len(workers))
	go func() {
		unanswered.Wait()
		withdraw()
	}()
	path := fmt.Sprintf("%s/locks/contended-%d", b.directory, b.burstCount)
	runOnEach(workers, func(w *worker) {
		m := b.startMeasurement(w, history.ClassLock, b.start)
		var once sync.Once
		finish := func(err error) {
			once.Do(func() {
				m.finish(err)
				unanswered.Done()
			})
		}
		lock, err := w.session.Acquire(ctx, path, func() { finish(nil) })
		finish(err)
		if err == nil {
			<-ctx.Done()
			_ = lock.Release(b.ctx) // No later burst uses this lock.
		}
	})
}

// changeWatchedFile times each worker from the start of the write until it has read the new content.
func (b *burst) changeWatchedFile(workers []*worker) {
	path := b.formatWatchedPath()
	var writer sync.WaitGroup
	if b.Slice.Index == 0 && len(workers) > 0 {
		writer.Go(func() {
			b.timeOperation(workers[0], history.ClassWrite, func(ctx context.Context) error { return b.writeFile(ctx, workers[0], path) })
		})
	}
	runOnEach(workers, func(w *worker) {
		b.timeOperation(w, history.ClassRead, func(ctx context.Context) error {
			select {
			case <-w.changes:
			case <-w.lifetime.Done():
			case <-ctx.Done():
				return fmt.Errorf("wait for the change of %q: %w", path, ctx.Err())
			}
			_, err := w.clients[0].Get(ctx, path)
			return err
		})
	})
	writer.Wait()
}

func (b *burst) reconnectWorker(w *worker) {
	w.gate.disconnectUntil(0)
	b.readFile(w)
}

// stopWorker lets the worker's occasional reads finish, and closes its sessions.
func (b *burst) stopWorker(w *worker) {
	b.timeOperation(w, history.ClassWrite, func(ctx context.Context) error {
		w.stopMutex.Lock()
		defer w.stopMutex.Unlock()
		return w.close(ctx)
	})
}

// startWorkers replaces every worker that has stopped or crashed. Each set-up is one timed operation.
func (b *burst) startWorkers() {
	var replacements []*worker
	for slot := range b.workers {
		if w := b.workers[slot].Load(); w.hasEnded.Load() {
			replacements = append(replacements, newWorker(b.TaskID, w.index, w.generation+1, b.host.history))
		}
	}
	runOnEach(replacements, func(w *worker) {
		b.timeOperation(w, history.ClassWrite, func(ctx context.Context) error { return b.publishWorker(ctx, w) })
	})
}
