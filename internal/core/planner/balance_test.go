package planner_test

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestPinnedCostlyShardLeavesItsWorkerNoOther(t *testing.T) {
	f := newFleet(t, "shard_count:61")
	workers := f.start(3)
	f.changeGroup(`PIN index:7 worker_name:"w0"`)
	f.changeGroup("SET_COSTS costs{index:7 cost:50}")
	f.settle()
	require.Equal(t, []int{1, 30, 30}, countShards(workers...))
	require.EqualValues(t, 50, f.execute(`get_group{path:"/g"}`).GetGroup().Workers[0].Cost)
}

func TestNoWorkerExceedsItsShareByMoreThanItsLargestShard(t *testing.T) {
	const shardCount = 200
	for seed := range uint64(10) {
		random, f := rand.New(rand.NewPCG(seed, 0)), newFleet(t, fmt.Sprint("shard_count:", shardCount))
		workerCount := 2 + random.IntN(60)
		f.startPreparing(workerCount)
		costs, totalCost := make([]int, shardCount), 0
		for index := range costs {
			costs[index] = 100 / (1 + random.IntN(100))
			totalCost += costs[index]
			f.changeGroup(fmt.Sprintf("SET_COSTS costs{index:%d cost:%d}", index, costs[index]))
		}
		f.runFor(time.Minute)
		loads, largestCosts := map[uint64]int{}, map[uint64]int{}
		for index, owner := range f.owners {
			loads[owner] += costs[index]
			largestCosts[owner] = max(largestCosts[owner], costs[index])
		}
		for owner, load := range loads {
			require.LessOrEqual(t, load-largestCosts[owner], totalCost/workerCount, "seed %d", seed)
		}
		f.takeGrantCount()
		f.reopen()
		f.runFor(settleTime)
		require.Zero(t, f.takeGrantCount(), "seed %d", seed)
	}
}

func TestOneCordonDrainsAZone(t *testing.T) {
	f := newFleet(t, "shard_count:60")
	var workers []*worker
	for index := range 6 {
		workers = append(workers, f.joinPreparing(fmt.Sprintf(`labels:"rack=%d" labels:"zone=%d"`, index, index/2)))
	}
	f.runFor(settleTime)
	f.changeGroup(`CORDON label:"zone=0"`)
	f.reopen()
	f.runFor(prepareTime)
	f.requireBalance(workers[2:]...)
	f.changeGroup(`UNCORDON label:"zone=0"`)
	f.runFor(prepareTime)
	f.requireBalance(workers...)
	require.Zero(t, f.unownedReleaseCount)
}

func TestShardsOfManySmallGroupsAreSpreadOverTheirWorkers(t *testing.T) {
	const groupCount = 48
	for _, name := range []string{"", "equal"} {
		f := newFleet(t, "shard_count:1")
		for range 4 {
			w := f.addSession()
			for index := range groupCount {
				f.execute(fmt.Sprintf(`join_group{path:"/g%d" session_id:%d name:%q settings{shard_count:1 start_delay_ms:0}}`, index, w.id, name))
			}
		}
		shardCounts := map[uint64]int{}
		for _, request := range f.planner.Plan(f.machine) {
			shardCounts[request.GetAssignShards().Assignments[0].SessionId]++
		}
		require.Len(t, shardCounts, 4)
		require.Less(t, slices.Max(slices.Collect(maps.Values(shardCounts))), groupCount/2)
	}
}
