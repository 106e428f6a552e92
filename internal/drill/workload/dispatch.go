package workload

import (
	"context"
	"math/rand/v2"
	"strconv"
	"sync/atomic"
	"time"

	"github.com/rookline/lockcell/internal/base/clock"
)

const (
	// fallbackFileCount is the size of the dataset that dispatch creates if no files were preloaded.
	fallbackFileCount = 1000
	// reuseQueueLength bounds each queue of paths and grants that later operations use again.
	reuseQueueLength = 4096
)

// dispatchTask is the reference load. This file has its set-up, dispatch_files.go its reads and writes,
// and dispatch_locks.go its lock operations.
type dispatchTask struct {
	*taskRun
	datasetPrefix string
	shardMapCount int

	// Jobs send to these queues, and the scheduler's goroutine receives.
	createdPaths  chan string
	freeLockPaths chan string
	releasedLocks chan releasedLock

	// The remaining fields belong to the scheduler's goroutine.
	popularity    zipfSampler
	createdCount  int
	lockPathCount int
}

// shardSession is a session that owns one shard or is its standby.
type shardSession struct {
	shardClaim
	worker  *worker
	client  Client
	session Session
	// lock is nil while the session is the standby.
	lock atomic.Pointer[Lock]
}

func newDispatchTask(r *taskRun) *dispatchTask {
	t := &dispatchTask{
		taskRun:       r,
		datasetPrefix: r.Environment.Prefix,
		shardMapCount: (r.Task.WorkerCount + workersPerShardMap - 1) / workersPerShardMap,
		createdPaths:  make(chan string, reuseQueueLength),
		freeLockPaths: make(chan string, reuseQueueLength),
		releasedLocks: make(chan releasedLock, 16),
	}
	fileCount := r.Environment.PreloadedFileCount
	if fileCount == 0 {
		t.datasetPrefix, fileCount = r.directory, fallbackFileCount
	}
	t.popularity = newZipfSampler(r.random, r.Environment.Seed, fileCount)
	return t
}

func (t *dispatchTask) formatShardMapPath(index int) string {
	return t.directory + "/maps/" + strconv.Itoa(index%t.shardMapCount)
}

func (t *dispatchTask) setUpWorker(ctx context.Context, w *worker) error {
	client, err := t.connectClient(ctx, w)
	if err != nil {
		return err
	}
	if err := client.Watch(ctx, t.formatShardMapPath(w.index)); err != nil {
		return err
	}
	for index, claim := range assignShards(w.index, t.Task.WorkerCount, t.Task.SessionCount/2) {
		if t.Task.ClientPerSession && index > 0 {
			if client, err = t.connectClient(ctx, w); err != nil {
				return err
			}
		}
		session, err := client.OpenSession(ctx)
		if err != nil {
			return err
		}
		w.shards = append(w.shards, &shardSession{shardClaim: claim, worker: w, client: client, session: session})
	}
	if err := t.claimShards(ctx, w, true); err != nil || w.generation == 0 {
		return err
	}
	return t.claimShards(ctx, w, false)
}

// finishSetup queues the standbys after the preferred claims, so that ownership is about even.
func (t *dispatchTask) finishSetup(ctx context.Context) error {
	if t.Environment.PreloadedFileCount == 0 {
		formatPath := func(index int) string { return formatDatasetPath(t.datasetPrefix, index) }
		if err := t.createFiles(ctx, fallbackFileCount, formatPath); err != nil {
			return err
		}
	}
	if err := t.createFiles(ctx, t.Task.SessionCount/2, t.formatShardStatePath); err != nil {
		return err
	}
	claimRemainingShards := func(ctx context.Context, w *worker) error { return t.claimShards(ctx, w, false) }
	return runConcurrently(ctx, t.getSetupConcurrency(), t.listLiveWorkers(), claimRemainingShards)
}

// claimShards returns when each session of w whose claim matches isPreferred is owner or standby.
func (t *dispatchTask) claimShards(ctx context.Context, w *worker, isPreferred bool) error {
	for _, shard := range w.shards {
		if shard.isPreferred != isPreferred {
			continue
		}
		claimed := make(chan error, 1)
		if !t.startBackground(func() { t.acquireShard(shard, claimed) }) {
			return context.Canceled
		}
		select {
		case err := <-claimed:
			if err != nil {
				return err
			}
		case <-ctx.Done():
			return ctx.Err()
		}
	}
	return nil
}

// acquireShard sends one value to claimed. A standby that takes over announces it in a shard map.
func (t *dispatchTask) acquireShard(shard *shardSession, claimed chan<- error) {
	w, isStandby := shard.worker, false
	lock, err := shard.session.Acquire(w.lifetime, t.directory+"/shards/"+strconv.Itoa(shard.shardIndex), func() {
		isStandby = true
		claimed <- nil
	})
	if err == nil {
		shard.lock.Store(&lock)
	}
	if !isStandby {
		claimed <- err
		return
	}
	if err == nil && !t.scheduler.hasEndedAt(clock.Now()) {
		const shardMapBytes = 512
		file := File{t.formatShardMapPath(shard.shardIndex), t.contents.generateContent(shardMapBytes)}
		err = shard.client.Put(w.lifetime, Write{File: file, Fence: lock})
	}
	if err != nil {
		t.handleFailure(w, err)
	}
}

func (t *dispatchTask) scheduleLoad(start time.Duration) {
	scale := t.Task.RateScale * float64(t.Task.WorkerCount) / fullWorkerCount
	for _, stream := range []struct {
		fullRate float64
		arrive   func(*worker, time.Duration)
	}{
		{datasetReadRate, t.readDatasetFile},
		{shardStateReadRate, t.readShardState},
		{absentReadRate, t.readAbsentFile},
		{currentCheckRate, t.checkCurrentSequencer},
		{staleCheckRate, t.checkStaleSequencer},
		{overwriteRate, t.overwriteDatasetFile},
		{shardStateWriteRate, t.writeShardState},
		{shardMapWriteRate, t.writeShardMap},
		{createOrDeleteRate, t.createOrDeleteFile},
		{uncontendedJobRate, t.startUncontendedJob},
		{contendedJobRate, t.startContendedJob},
	} {
		t.scheduleArrivals(start, stream.fullRate*scale, stream.arrive)
	}
	t.scheduleCrashes(start)
}

// drawOwnedShard returns a session that owns its shard, preferably of w. It returns nil if a few
// workers own none.
func (t *dispatchTask) drawOwnedShard(w *worker) *shardSession {
	const maxAttemptCount = 16
	for attempt := 0; attempt < maxAttemptCount && w != nil; attempt++ {
		first := t.random.IntN(len(w.shards))
		for offset := range w.shards {
			if shard := w.shards[(first+offset)%len(w.shards)]; shard.lock.Load() != nil {
				return shard
			}
		}
		w = t.drawWorker(w)
	}
	return nil
}

func drawElement[T any](random *rand.Rand, elements []T) T {
	return elements[random.IntN(len(elements))]
}

// trySend drops value if queue is full.
func trySend[T any](queue chan<- T, value T) {
	select {
	case queue <- value:
	default:
	}
}
