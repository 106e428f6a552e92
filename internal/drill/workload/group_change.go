package workload

import (
	"context"
	"time"

	"github.com/rookline/lockcell/internal/base/clock"
)

// changeGroup executes the slice's part of change.
func (t *shardsTask) changeGroup(ctx context.Context, change *GroupChange) error {
	if change.CrashCount > 0 {
		t.crashWorkers(change.CrashCount)
	}
	if change.ReplacementDuration > 0 {
		t.startReplacement(change.ReplacementDuration, change.StopsFirst)
	}
	if change.ShardCount > 0 {
		return t.resizeGroup(ctx, change.ShardCount)
	}
	return nil
}

// crashWorkers crashes the next workerCount workers of a permutation that every slice computes.
func (t *shardsTask) crashWorkers(workerCount int) {
	indexes := newRandom(t.Environment.Seed, uint64(t.TaskID)).Perm(t.Task.WorkerCount)
	end := int(t.crashCount.Add(int64(workerCount)))
	for _, index := range indexes[min(end-workerCount, len(indexes)):min(end, len(indexes))] {
		if index%t.Slice.Count == t.Slice.Index {
			t.workers[index/t.Slice.Count].Load().crash()
		}
	}
}

// startReplacement replaces the live workers at a constant rate, whether or not the cell keeps up with it.
func (t *shardsTask) startReplacement(duration time.Duration, stopsFirst bool) {
	start, replace := clock.Now(), t.replaceWorker
	if stopsFirst {
		replace = t.drainAndReplaceWorker
	}
	t.replacementEnd.Store(max(t.replacementEnd.Load(), int64(start+duration)))
	for _, w := range t.listLiveWorkers() {
		w.member.awaitsReplacement.Store(true)
		dueTime := start + duration/time.Duration(t.Task.WorkerCount)*time.Duration(w.index)
		t.startBackground(func() {
			if clock.Sleep(t.backgroundContext, dueTime-clock.Now()) == nil && !w.hasEnded.Load() {
				replace(w)
			}
		})
	}
}

func (t *shardsTask) resizeGroup(ctx context.Context, shardCount int) error {
	t.shardCount.Store(int64(shardCount))
	if t.Slice.Index != 0 {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, setupTimeout)
	defer cancel()
	return t.host.useClient(ctx, &t.Environment, t.Slice, 0, func(client Client) error {
		sent := clock.Now()
		err := client.(GroupClient).ResizeGroup(ctx, t.getGroup())
		if err == nil {
			t.recordShardCount(sent, shardCount)
		}
		return err
	})
}
