package workload

import (
	"context"
	"fmt"
	"strconv"
	"time"

	"github.com/rookline/lockcell/internal/drill/history"
)

// The functions of this file run on the scheduler's goroutine. Each starts exactly one operation of its
// class; when the state for its own operation is missing, it starts a substitute.

// AbsentFileSuffix ends the paths that dispatch reads and never creates.
const AbsentFileSuffix = ".absent"

func (r *taskRun) formatShardStatePath(shardIndex int) string {
	return r.directory + "/state/" + strconv.Itoa(shardIndex)
}

func (t *dispatchTask) submitGet(w *worker, intended time.Duration, path string, shouldExist bool) {
	client := drawElement(t.random, w.clients)
	t.submitOperation(w, history.ClassRead, intended, func(ctx context.Context) error {
		_, err := client.Get(ctx, path)
		if !shouldExist {
			return requireError(err, ErrNotFound)
		}
		return err
	})
}

func (t *dispatchTask) readDatasetFile(w *worker, intended time.Duration) {
	t.submitGet(w, intended, formatDatasetPath(t.datasetPrefix, t.popularity.drawIndex()), true)
}

func (t *dispatchTask) readAbsentFile(w *worker, intended time.Duration) {
	path := formatDatasetPath(t.datasetPrefix, t.popularity.drawIndex()) + AbsentFileSuffix
	t.submitGet(w, intended, path, false)
}

func (t *dispatchTask) readShardState(w *worker, intended time.Duration) {
	path := t.formatShardStatePath(t.random.IntN(t.Task.SessionCount / 2))
	t.submitGet(w, intended, path, true)
}

func (t *dispatchTask) checkCurrentSequencer(w *worker, intended time.Duration) {
	shard := t.drawOwnedShard(w)
	if shard == nil {
		t.readShardState(w, intended)
		return
	}
	t.submitOperation(shard.worker, history.ClassRead, intended, (*shard.lock.Load()).Check)
}

func (t *dispatchTask) checkStaleSequencer(w *worker, intended time.Duration) {
	if len(t.releasedLocks) > 0 {
		if released := <-t.releasedLocks; !released.worker.hasEnded.Load() {
			t.submitOperation(released.worker, history.ClassRead, intended, func(ctx context.Context) error {
				return requireError(released.lock.Check(ctx), ErrStaleLock)
			})
			return
		}
	}
	t.checkCurrentSequencer(w, intended)
}

// submitPut generates the content of write. Each write draws a new size, so the sizes of the popular
// files follow the distribution over time instead of depending on the seed.
func (t *dispatchTask) submitPut(w *worker, client Client, intended time.Duration, write Write) {
	sizeBytes := drawFileSize(t.random)
	t.submitOperation(w, history.ClassWrite, intended, func(ctx context.Context) error {
		write.Content = t.contents.generateContent(sizeBytes)
		err := client.Put(ctx, write)
		if err == nil && write.IsCreate {
			trySend(t.createdPaths, write.Path)
		}
		return err
	})
}

func (t *dispatchTask) overwriteDatasetFile(w *worker, intended time.Duration) {
	path := formatDatasetPath(t.datasetPrefix, t.popularity.drawIndex())
	t.submitPut(w, drawElement(t.random, w.clients), intended, Write{File: File{Path: path}})
}

func (t *dispatchTask) writeShardState(w *worker, intended time.Duration) {
	t.writeFencedFile(w, intended, t.formatShardStatePath)
}

func (t *dispatchTask) writeShardMap(w *worker, intended time.Duration) {
	t.writeFencedFile(w, intended, t.formatShardMapPath)
}

func (t *dispatchTask) writeFencedFile(w *worker, intended time.Duration, formatPath func(shardIndex int) string) {
	shard := t.drawOwnedShard(w)
	if shard == nil {
		t.overwriteDatasetFile(w, intended)
		return
	}
	write := Write{File: File{Path: formatPath(shard.shardIndex)}, Fence: *shard.lock.Load()}
	t.submitPut(shard.worker, shard.client, intended, write)
}

func (t *dispatchTask) createOrDeleteFile(w *worker, intended time.Duration) {
	client := drawElement(t.random, w.clients)
	if len(t.createdPaths) > 0 && t.random.IntN(2) == 0 {
		path := <-t.createdPaths
		t.submitOperation(w, history.ClassWrite, intended, func(ctx context.Context) error { return client.Delete(ctx, path) })
		return
	}
	t.createdCount++
	path := fmt.Sprintf("%s/orders/%d-%d", t.directory, t.Slice.Index, t.createdCount)
	t.submitPut(w, client, intended, Write{File: File{Path: path}, IsCreate: true})
}
