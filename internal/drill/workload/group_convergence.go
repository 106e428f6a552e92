package workload

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/rookline/lockcell/internal/base/clock"
)

const (
	convergencePollInterval = 100 * time.Millisecond
	// convergenceTimeout covers the drain of a zone at full size, in which 256 shards at a time preload for 3 s.
	convergenceTimeout        = 2 * setupTimeout
	assignmentTimeoutPerShard = 500 * time.Microsecond
	maxSkewedCost             = 100
	// A worker may exceed its share of skewed costs by maxShareExcess of it, or by its largest shard.
	maxShareExcess = 0.1
)

// getSkewedCost follows Zipf's law in each maxSkewedCost consecutive shards.
func getSkewedCost(shardIndex int) int { return maxSkewedCost / (1 + shardIndex%maxSkewedCost) }

// getAssignmentTimeout bounds the convergence at the start and at the end of the task.
func (t *shardsTask) getAssignmentTimeout() time.Duration {
	return max(setupTimeout, time.Duration(t.getGroup().ShardCount)*assignmentTimeoutPerShard)
}

// countUnservedShards returns the slice's part of Result.UnservedShardCount. The first slice counts all shards, and
// every slice subtracts those that it serves.
func (t *shardsTask) countUnservedShards() (count int) {
	if t.Slice.Index == 0 {
		count = t.getGroup().ShardCount - int(t.failingShardCount.Load())
	}
	for _, w := range t.listLiveWorkers() {
		count -= len(w.member.listShards())
	}
	return count
}

// waitForConvergence waits until every live worker has its share and every shard that can be served is.
func (t *shardsTask) waitForConvergence(ctx context.Context, timeout time.Duration) error {
	return waitForCheck(ctx, timeout, t.checkConvergence)
}

// waitForCheck repeats check, which concerns a group, until it succeeds.
func waitForCheck(ctx context.Context, timeout time.Duration, check func(context.Context) error) error {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	for {
		err := check(ctx)
		if err == nil {
			return nil
		}
		if clock.Sleep(ctx, convergencePollInterval) != nil {
			return fmt.Errorf("the group did not converge: %w", err)
		}
	}
}

func (t *shardsTask) checkConvergence(ctx context.Context) error {
	group, workers := t.getGroup(), t.listLiveWorkers()
	servableCount := group.ShardCount - int(t.failingShardCount.Load())
	checkShare := t.newShareCheck(servableCount)
	for _, w := range workers {
		if err := t.checkWorker(w, checkShare); err != nil {
			return fmt.Errorf("worker %d: %w", w.id, err)
		}
	}
	if t.Slice.Index != 0 || len(workers) == 0 {
		return nil
	}
	count, err := workers[0].clients[0].(GroupClient).CountSettledShards(ctx, group)
	if err == nil && count != servableCount {
		return fmt.Errorf("the cell reports %d shards as served and not moving, expected %d", count, servableCount)
	}
	return err
}

func (t *shardsTask) checkWorker(w *worker, checkShare func([]*ownedShard) error) error {
	shards, isCordoned := w.member.listShards(), t.hasCordonedZone.Load() && w.index%zoneCount == 0
	switch {
	case w.member.awaitsReplacement.Load():
		return errors.New("it has not been replaced")
	case isCordoned && len(shards) > 0:
		return fmt.Errorf("it is cordoned, but serves %d shards", len(shards))
	case isCordoned || t.getMisbehavior(w) != misbehavior{}:
		return nil
	default:
		return checkShare(shards)
	}
}

// newShareCheck returns a function that checks the running handlers of one healthy worker.
func (t *shardsTask) newShareCheck(servableCount int) func([]*ownedShard) error {
	if t.hasSkewedCosts.Load() {
		share := t.computeCostShare()
		return func(shards []*ownedShard) error { return checkCostShare(shards, share) }
	}
	return func(shards []*ownedShard) error {
		if minimum := servableCount / t.Task.WorkerCount; len(shards) < minimum {
			return fmt.Errorf("it serves %d shards, expected at least %d", len(shards), minimum)
		}
		return nil
	}
}

func (t *shardsTask) computeCostShare() float64 {
	totalCost, workerCount := 0, 0
	for index := range t.getGroup().ShardCount {
		totalCost += getSkewedCost(index)
	}
	for _, index := range t.listFaultOrder()[min(int(t.faultedCount.Load()), t.Task.WorkerCount):] {
		if index%zoneCount != 0 || !t.hasCordonedZone.Load() {
			workerCount++
		}
	}
	return float64(totalCost) / float64(workerCount)
}

func checkCostShare(shards []*ownedShard, share float64) error {
	totalCost, largestCost := 0, 0
	for _, shard := range shards {
		totalCost += getSkewedCost(shard.index)
		largestCost = max(largestCost, getSkewedCost(shard.index))
	}
	if float64(totalCost) > share+max(maxShareExcess*share, float64(largestCost)) {
		return fmt.Errorf("its shards cost %d and the largest %d, but its share is %.1f", totalCost, largestCost, share)
	}
	return nil
}
