package planner_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// runWithReports is runFor while the workers repeat the reports of the shards on which they fail.
func (f *fleet) runWithReports(workers []*worker, duration time.Duration) {
	const reportInterval = 30 * time.Second
	for ; duration > 0; duration -= reportInterval {
		for _, w := range workers {
			for _, grant := range f.listGrants(w) {
				if w.fails(grant.Index) {
					f.executeAs(w, "report_shard_failure", fmt.Sprintf("index:%d sequencer:%d", grant.Index, grant.Sequencer))
				}
			}
		}
		f.runFor(reportInterval)
	}
}

func TestGoodShardIsNotExchangedForABadOneWithABadWorker(t *testing.T) {
	for shardCount := uint32(2); shardCount <= 3; shardCount++ {
		for goodIndex := range shardCount {
			f := newFleet(t, fmt.Sprint("shard_count:", shardCount))
			workers := f.start(2)
			workers[1].fails = func(uint32) bool { return true }
			f.reportFailures(workers[1])
			f.runFor(5 * time.Second)
			workers[0].fails = func(index uint32) bool { return index != goodIndex }
			f.runWithReports(workers, 6*time.Minute)
			require.Equal(t, workers[0].id, f.owners[goodIndex], "shard %d of %d", goodIndex, shardCount)
		}
	}
}

func TestRetriesOfABlamedShardLeaveTheLeastLoadedWorker(t *testing.T) {
	f := newFleet(t, "shard_count:3")
	f.changeGroup("SET_COSTS costs{index:0 cost:5} costs{index:1 cost:5}")
	workers := f.start(3)
	badWorker, isRepaired := f.workers[f.owners[2]], false
	for _, w := range workers {
		w.fails = func(index uint32) bool { return w == badWorker || index == 2 && !isRepaired }
	}
	f.reportFailures(badWorker)
	f.runFor(8 * time.Second)
	require.Equal(t, 1, f.countShardsAtFault())
	isRepaired = true
	f.runWithReports(workers, 15*time.Minute)
	require.Zero(t, f.getInfo().UnservedCount)
	require.Len(t, f.owners, 3)
	require.Zero(t, badWorker.shardCount)
}

func TestCrashLoopGetsNoShardsFromAWorkerWithOneBadShard(t *testing.T) {
	f := newFleet(t, "shard_count:12")
	workers := f.start(2)
	survivor, restarted := workers[0], workers[1]
	badIndex := f.listGrants(survivor)[0].Index
	survivor.fails = func(index uint32) bool { return index == badIndex }
	for restartCount := range 60 {
		restarted.isCrashed = true
		restarted = f.join(`name:"w1"`)
		for _, grant := range f.listGrants(survivor) {
			if restartCount%10 == 0 && survivor.fails(grant.Index) {
				f.executeAs(survivor, "report_shard_failure", fmt.Sprintf("index:%d sequencer:%d", grant.Index, grant.Sequencer))
			}
		}
		f.runFor(3 * time.Second)
		if restartCount >= 10 {
			require.GreaterOrEqual(t, survivor.shardCount, 11, "restart %d", restartCount)
		}
	}
}
