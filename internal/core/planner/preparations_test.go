package planner_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rookline/lockcell/internal/protocol/logwire"
	"github.com/rookline/lockcell/internal/protocol/wire"
	"github.com/rookline/lockcell/internal/testing/knownissue"
)

const prepareTime = 3 * time.Second

// joinPreparing adds a worker that takes prepareTime for each shard.
func (f *fleet) joinPreparing(fields string) *worker {
	w := f.join("prepares:true " + fields)
	w.prepareTime = prepareTime
	return w
}

// startPreparing is start for such workers, which all have one host.
func (f *fleet) startPreparing(workerCount int) (workers []*worker) {
	for index := range workerCount {
		workers = append(workers, f.joinPreparing(fmt.Sprintf(`name:"w%d" host:"h"`, index)))
	}
	f.runFor(settleTime)
	f.takeGrantCount()
	return workers
}

func TestOwnerIsRevokedOnlyWhenItsSuccessorHasPrepared(t *testing.T) {
	f := newFleet(t, "shard_count:10")
	workers := f.startPreparing(2)
	f.executeAs(workers[0], "leave_group", "")
	f.runFor(prepareTime - clockStep)
	f.reopen()
	require.Equal(t, []int{5, 5}, countShards(workers...))
	require.EqualValues(t, 5, f.getInfo().PreparingCount)
	require.Zero(t, f.getInfo().MoveCount)

	f.runFor(clockStep)
	f.requireBalance(workers[1])
	require.Zero(t, f.unownedReleaseCount)
	for _, cause := range f.releaseCauses {
		require.Equal(t, wire.Event_WORKER_LEAVING, cause)
	}
}

func TestPreparationIsCancelledWhenItsReasonEnds(t *testing.T) {
	f := newFleet(t, "shard_count:10")
	workers := f.startPreparing(2)
	f.changeGroup(`CORDON worker_name:"w0"`)
	f.runFor(time.Second)
	require.Len(t, workers[1].preparations, 5)
	f.changeGroup(`UNCORDON worker_name:"w0"`)
	f.settle()
	require.Empty(t, workers[1].preparations)

	workers[0].isCrashed = true
	f.runFor(wire.DefaultSessionLease - 2*time.Second)
	require.EqualValues(t, 5, f.getInfo().PreparingCount)
	workers[0].isCrashed = false
	f.runFor(settleTime)
	require.Zero(t, f.getInfo().PreparingCount)
	require.Zero(t, f.getInfo().MoveCount)
}

func TestShardsOfACrashedWorkerAreUnservedAndPreparedBeforeItsExpiry(t *testing.T) {
	f := newFleet(t, "shard_count:10 max_concurrent_moves:1")
	workers := f.startPreparing(2)
	workers[0].isCrashed = true
	f.runFor(wire.DefaultSessionLease / 2)
	require.EqualValues(t, 5, f.getInfo().UnservedCount)
	require.Equal(t, []string{"shards_unserved"}, f.listConditions())
	require.Len(t, workers[1].preparations, 5)

	f.runFor(prepareTime)
	require.Empty(t, workers[1].preparations)
	require.Equal(t, []int{5, 5}, countShards(workers...))
	f.runFor(wire.DefaultSessionLease/2 - prepareTime)
	f.requireBalance(workers[1])
	require.Zero(t, f.unownedReleaseCount)
	require.Empty(t, f.listConditions())
}

func TestShardsOfACrashedWorkerAvoidAWorkerThatHasNeverPrepared(t *testing.T) {
	f := newFleet(t, "shard_count:12")
	workers := f.startPreparing(3)
	workers[0].isCrashed = true
	f.joinPreparing("").prepareTime = time.Hour
	f.runFor(wire.DefaultSessionLease)
	f.requireBalance(workers[1:]...)
}

func TestPreparationThatTimesOutCountsAgainstItsWorker(t *testing.T) {
	f := newFleet(t, "shard_count:12 prepare_timeout_ms:4000")
	workers := f.startPreparing(2)
	hanging := f.joinPreparing("")
	hanging.prepareTime = time.Hour
	f.executeAs(workers[0], "leave_group", "")
	f.runFor(4*time.Second + prepareTime)
	f.requireBalance(workers[1])
	require.Equal(t, []string{"shard_handlers_failing"}, f.listConditions())

	f.executeAs(workers[1], "leave_group", "")
	f.settle()
	f.requireBalance(hanging)
}

func TestDrainEndsAlthoughEveryPreparationTimesOut(t *testing.T) {
	f := newFleet(t, "shard_count:20 prepare_timeout_ms:1000")
	workers := f.startPreparing(20)
	f.executeAs(workers[0], "leave_group", "")
	f.runFor(3 * time.Second)
	f.requireBalance(workers[1:]...)
	require.Empty(t, f.listConditions())
}

func TestShardOfACrashedWorkerMovesOnceToAStandbyWorker(t *testing.T) {
	f := newFleet(t, "shard_count:4")
	f.startPreparing(6)
	f.workers[f.owners[0]].isCrashed = true
	hanging := f.joinPreparing("weight:2")
	hanging.prepareTime = time.Hour
	f.runFor(wire.DefaultSessionLease)
	require.Zero(t, hanging.shardCount)
	require.Equal(t, 1, f.workers[f.owners[0]].shardCount)
	f.runFor(settleTime)
	require.Equal(t, 1, f.takeGrantCount())
}

// Until the expiry, such a worker cannot be told from one that needs another second, and whose progress must not be discarded.
func TestShardsOfACrashedWorkerAvoidAWorkerThatHasBegunToHang(t *testing.T) {
	for name, shardCount := range map[string]int{"serving": 12, "standby": 2} {
		t.Run(name, func(t *testing.T) {
			runCrash := func(successorPrepareTime time.Duration) (f *fleet, inheritedCount int) {
				f = newFleet(t, fmt.Sprint("shard_count:", shardCount))
				workers := f.startPreparing(3)
				slices.SortStableFunc(workers, func(a, b *worker) int { return a.shardCount - b.shardCount })
				successor, initialShardCount := workers[0], workers[0].shardCount
				successor.prepareTime, workers[2].isCrashed = successorPrepareTime, true
				f.runFor(wire.DefaultSessionLease)
				require.Zero(t, workers[2].shardCount)
				return f, successor.shardCount - initialShardCount
			}
			withSlowWorker, _ := runCrash(wire.DefaultSessionLease/2 + time.Second)
			f, inheritedCount := runCrash(time.Hour)
			f.requireEqualLogs(withSlowWorker)
			knownissue.ExpectFailure(t, "known-8", inheritedCount == 0)
		})
	}
}

func TestShardsOfACrashedWorkerAvoidAWorkerWithAnEarlierUnansweredPreparation(t *testing.T) {
	f := newFleet(t, "shard_count:24")
	workers := f.startPreparing(4)
	workers[0].prepareTime = time.Hour
	f.executeAs(workers[3], "leave_group", "")
	f.runFor(prepareTime + time.Second)
	workers[2].isCrashed = true
	f.runFor(wire.DefaultSessionLease)
	require.Equal(t, []int{6, 16, 0, 2}, countShards(workers...))
}

func TestMoveForBalanceLeavesNoShardWithoutAnOwnerOnFullDisks(t *testing.T) {
	for _, pressure := range []logwire.DiskPressure{logwire.DiskPressure_DISK_PRESSURE_REFUSE_ACQUIRES, logwire.DiskPressure_DISK_PRESSURE_REFUSE_GROWTH} {
		f := newFleet(t, "shard_count:10")
		owner, successor := f.startPreparing(1)[0], f.joinPreparing(`name:"successor"`)
		for len(successor.preparations) == 0 {
			f.runFor(clockStep)
		}
		successor.prepareTime = 0
		f.sendReports(successor)
		f.diskPressure = pressure
		f.runFor(settleTime)
		shardCounts := countShards(owner, successor)
		require.Equal(t, 10, shardCounts[0]+shardCounts[1], "pressure %v", pressure)
		f.diskPressure = 0
		f.runFor(settleTime)
		f.requireBalance(owner, successor)
	}
}

// Between its revocation and its release, a shard counts towards the load of the worker that has prepared it.
func TestBalanceLeavesARevokedShardToTheWorkerThatHasPreparedIt(t *testing.T) {
	f := newFleet(t, "shard_count:6 rebalance_delay_ms:0")
	first := f.startPreparing(1)[0]
	first.isStuck = true
	second := f.joinPreparing("")
	f.runFor(5 * time.Second)
	require.EqualValues(t, 3, f.getInfo().MovingCount)
	f.joinPreparing("")
	f.runFor(time.Second)
	first.isStuck = false
	f.settle()
	require.Equal(t, 3, second.shardCount)
}
