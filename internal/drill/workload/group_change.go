package workload

import (
	"cmp"
	"context"
	"fmt"
	"time"

	"github.com/rookline/lockcell/internal/base/clock"
)

// changeGroup executes the slice's part of change.
func (t *shardsTask) changeGroup(ctx context.Context, change *GroupChange) error {
	requiredCount, remainingCount := change.CrashCount+change.MisbehavingCount, t.Task.WorkerCount-int(t.faultedCount.Load())
	if requiredCount > remainingCount {
		return fmt.Errorf("the step needs %d workers without an earlier fault, but the task has %d", requiredCount, remainingCount)
	}
	switch {
	case change.CrashCount > 0:
		for _, w := range t.selectFaultedWorkers(change.CrashCount) {
			w.crash()
		}
	case change.MisbehavingCount > 0:
		t.breakWorkers(change.MisbehavingCount)
	case change.FailingShardCount > 0:
		t.breakShards(change.FailingShardCount)
	case change.ReplacementDuration > 0:
		t.startReplacement(change.ReplacementDuration, change.StopsFirst)
	case change.ShardCount > 0:
		return t.resizeGroup(ctx, change.ShardCount)
	case change.SkewsCosts:
		return t.skewCosts(ctx)
	case change.CordonsZone:
		return t.cordonZone(ctx)
	case change.RouterCount > 0:
		t.startRouters(change.RouterCount)
	case change.AwaitsConvergence:
		return t.waitForConvergence(ctx, cmp.Or(change.ConvergenceTimeout, convergenceTimeout))
	}
	return nil
}

// listFaultOrder returns a permutation of the worker indexes, which every slice computes.
func (t *shardsTask) listFaultOrder() []int {
	return newRandom(t.Environment.Seed, uint64(t.TaskID)).Perm(t.Task.WorkerCount)
}

// selectFaultedWorkers takes the next workerCount workers of listFaultOrder, and returns those of this slice by
// their position in it.
func (t *shardsTask) selectFaultedWorkers(workerCount int) map[int]*worker {
	indexes, selected := t.listFaultOrder(), map[int]*worker{}
	end := int(t.faultedCount.Add(int64(workerCount)))
	for position := end - workerCount; position < min(end, len(indexes)); position++ {
		if index := indexes[position]; index%t.Slice.Count == t.Slice.Index {
			selected[position] = t.workers[index/t.Slice.Count].Load()
		}
	}
	return selected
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
	return t.administerGroup(ctx, func(ctx context.Context, client GroupClient) error {
		sent := clock.Now()
		err := client.ResizeGroup(ctx, t.getGroup())
		if err == nil {
			t.recordShardCount(sent, shardCount)
		}
		return err
	})
}

func (t *shardsTask) skewCosts(ctx context.Context) error {
	t.hasSkewedCosts.Store(true)
	return t.administerGroup(ctx, func(ctx context.Context, client GroupClient) error {
		group, costs := t.getGroup(), map[int]int{}
		for index := range group.ShardCount {
			costs[index] = getSkewedCost(index)
		}
		return client.SetShardCosts(ctx, group, costs)
	})
}

func (t *shardsTask) cordonZone(ctx context.Context) error {
	t.hasCordonedZone.Store(true)
	return t.administerGroup(ctx, func(ctx context.Context, client GroupClient) error {
		return client.CordonZone(ctx, t.getGroup(), 0)
	})
}

// administerGroup calls change only in the first slice.
func (t *shardsTask) administerGroup(ctx context.Context, change func(context.Context, GroupClient) error) error {
	if t.Slice.Index != 0 {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, setupTimeout)
	defer cancel()
	return t.host.useClient(ctx, &t.Environment, t.Slice, 0, func(client Client) error { return change(ctx, client.(GroupClient)) })
}
