package planner_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rookline/lockcell/internal/core/state"
	"github.com/rookline/lockcell/internal/protocol/wire"
)

// trialPeriod is for how long after its backoff a worker has only one shard.
const trialPeriod = 30 * time.Second

func TestWorkerInACrashLoopLosesItsShards(t *testing.T) {
	for name, fields := range map[string]string{
		"same name":        `name:"looping" value:"%d"`,
		"same host":        `name:"looping-%d" host:"h" prepares:true`,
		"host in the name": `name:"h:%d"`,
	} {
		t.Run(name, func(t *testing.T) {
			f := newFleet(t, "shard_count:30")
			workers := f.startPreparing(3)
			for second := range 120 {
				f.join(fmt.Sprintf(fields, second)).isCrashed = true
				if second == 3 {
					f.executeAs(workers[0], "leave_group", "")
				}
				f.runFor(time.Second)
				if second == 50 {
					f.reopen()
				}
				if second >= 25 {
					f.requireBalance(workers[1:]...)
					require.Equal(t, []string{"shard_handlers_failing"}, f.listConditions())
				}
			}
			repaired := f.join(fmt.Sprintf(fields, 0))
			f.runFor(2 * settleTime)
			f.requireBalance(workers[1], workers[2], repaired)
			require.NoError(t, f.machine.VerifyRecords(func(_, _ []byte) error { return nil }))
		})
	}
}

// A crash loop leaves a session for each restart within the lease. Those must not reduce the healthy workers' shares.
func TestDrainDuringACrashLoopGivesNoShardToADeadSession(t *testing.T) {
	f := newFleet(t, "shard_count:30")
	workers := f.startPreparing(3)
	for restartCount := range 100 {
		looping := f.joinPreparing(fmt.Sprintf(`name:"looping-%d" host:"h"`, restartCount))
		looping.isCrashed = true
		if restartCount == 80 {
			f.executeAs(workers[0], "leave_group", "")
		}
		f.runFor(clockStep)
		shardCounts := countShards(workers...)
		require.Equal(t, 30, shardCounts[0]+shardCounts[1]+shardCounts[2])
	}
	f.requireBalance(workers[1:]...)
}

func TestDrainEarlyInACrashLoopGivesNoShardToADeadSession(t *testing.T) {
	for _, fields := range []string{`name:"looping"`, `host:"looping"`} {
		f := newFleet(t, "shard_count:30")
		workers := f.startPreparing(3)
		crashWorker := func() { f.joinPreparing(fields).isCrashed = true }
		crashWorker()
		f.runFor(13 * time.Second)
		for range 15 {
			crashWorker()
		}
		f.executeAs(workers[0], "leave_group", "")
		f.runFor(3 * time.Second)
		f.requireBalance(workers[1:]...)
	}
}

func TestRestartsOfACrashedFleetLimitTheShareOfItsSurvivor(t *testing.T) {
	f := newFleet(t, "shard_count:100")
	workers := f.start(20)
	for _, w := range workers[2:] {
		w.isCrashed = true
	}
	f.runFor(time.Second)
	for index := 2; index < len(workers); index++ {
		f.join(fmt.Sprintf(`name:"w%d"`, index))
	}
	f.runFor(12 * time.Second)
	f.changeGroup("CONFIGURE settings{shard_count:1000}")
	f.runFor(time.Second)
	require.Len(t, f.owners, 1000)
	require.Equal(t, []int{4 * 50, 4 * 50}, countShards(workers[:2]...))
}

func TestCrashBackoffOutgrowsTheLifetimeOfAWorker(t *testing.T) {
	f := newFleet(t, "shard_count:30")
	f.startPreparing(3)
	for restartCount := range 12 {
		w := f.joinPreparing(`name:"crashing"`)
		f.runFor(20 * time.Second)
		if restartCount >= 4 {
			require.Zero(t, w.shardCount)
		}
		w.isCrashed = true
	}
}

func TestShardsThatFailEverywhereCountAgainstNoWorker(t *testing.T) {
	for _, size := range []struct{ workerCount, failingCount uint32 }{{2, 1}, {3, 10}, {30, 1}} {
		f := newFleet(t, "shard_count:60")
		var workers []*worker
		isRepaired := false
		for range size.workerCount {
			w := f.join("")
			w.fails = func(index uint32) bool { return index < size.failingCount && !isRepaired }
			workers = append(workers, w)
		}
		f.runFor(2 * time.Minute)
		f.reopen()
		info := f.getInfo()
		require.Equal(t, size.failingCount, info.UnservedCount)
		require.Equal(t, size.failingCount, info.FailingShardCount)
		require.Equal(t, []string{"shards_unserved"}, f.listConditions())
		require.LessOrEqual(t, f.grantCounts[0], 3+4, "expected three attempts, and retries after 5, 10, 20 and 40 s")
		require.Len(t, f.execute(`list_shards{path:"/g" filter:UNSERVED}`).GetShards().Owners, int(size.failingCount))

		isRepaired = true
		f.runFor(70 * time.Second)
		require.Empty(t, f.listConditions())
		f.runFor(5 * time.Minute)
		f.requireBalance(workers...)
		require.Empty(t, f.execute(`list_shards{path:"/g"}`).GetShards().Owners[0].LastFailure)
		require.Zero(t, f.refusalCount)
	}
}

func TestRetriesOfAFailingShardReachAWorkerThatCanServeIt(t *testing.T) {
	f := newFleet(t, "shard_count:24")
	var workers []*worker
	failedSessionIDs := map[uint64]bool{}
	for range 6 {
		w := f.join("")
		// Shard 7 always fails on its first three owners, and on no other.
		w.fails = func(index uint32) bool {
			if index == 7 && len(failedSessionIDs) < 3 {
				failedSessionIDs[w.id] = true
			}
			return index == 7 && failedSessionIDs[w.id]
		}
		workers = append(workers, w)
	}
	f.runFor(10 * time.Minute)
	require.Empty(t, f.listConditions())
	f.requireBalance(workers...)
}

func TestRetriesOfAFailingShardMoveNoOtherShard(t *testing.T) {
	f := newFleet(t, "shard_count:24")
	for range 6 {
		w := f.join("")
		w.fails = func(index uint32) bool { return index == 7 }
	}
	f.runFor(settleTime)
	f.takeGrantCount()
	f.runFor(10 * time.Minute)
	require.Len(t, f.grantCounts, 1)
	require.Positive(t, f.grantCounts[7])
}

func TestNothingMovesWhileEveryShardFailsOnEveryWorker(t *testing.T) {
	f := newFleet(t, "shard_count:30")
	for _, w := range f.start(5) {
		f.reportFailures(w)
	}
	f.runFor(30 * time.Second)
	require.Zero(t, f.takeGrantCount())
	require.EqualValues(t, 30, f.getInfo().UnservedCount)
}

func TestDisabledShardHasNoOwnerAndRaisesNoCondition(t *testing.T) {
	f := newFleet(t, "shard_count:4")
	workers := f.start(2)
	f.changeGroup(`PIN index:3 worker_name:"w0"`)
	f.changeGroup("DISABLE index:3")
	f.runFor(settleTime)
	require.NotContains(t, f.owners, uint32(3))
	require.Equal(t, wire.Event_SHARD_DISABLED, f.releaseCauses[3])
	require.Empty(t, f.listConditions())
	f.changeGroup("ENABLE index:3")
	f.settle()
	f.requireBalance(workers...)
	require.Zero(t, f.refusalCount)
}

// Workers that cannot prepare have the lowest load, so they are the first receivers of every move.
func TestWorkersThatCannotPrepareStartNoBackoffOfAShard(t *testing.T) {
	for name, startMoves := range map[string]func(*fleet){
		"rebalance": func(*fleet) {},
		"cordon":    func(f *fleet) { f.changeGroup(`CORDON worker_name:"w0"`) },
	} {
		t.Run(name, func(t *testing.T) {
			const badWorkerCount = 8
			f := newFleet(t, "shard_count:24 max_concurrent_moves:1")
			workers := f.startPreparing(4)
			var badWorkers []*worker
			for range badWorkerCount {
				w := f.joinPreparing("")
				w.prepareFailure = "no database"
				badWorkers = append(badWorkers, w)
			}
			startMoves(f)
			f.runFor(50 * time.Second)
			require.EqualValues(t, badWorkerCount, f.getInfo().FailingWorkerCount)
			require.Equal(t, make([]int, badWorkerCount), countShards(badWorkers...))
			require.Equal(t, name == "cordon", workers[0].shardCount == 0)
			require.Zero(t, f.countShardsInBackoff())
		})
	}
}

// countShardsInBackoff counts the shards that have failed on a second worker.
func (f *fleet) countShardsInBackoff() (shardCount int) {
	view := state.GroupView{GroupVersion: state.GroupVersion{Path: groupPath}}
	f.machine.UpdateGroupView(&view, func(_ uint32, shard state.ShardView) {
		if shard.Failure.Backoff != 0 {
			shardCount++
		}
	})
	return shardCount
}

func TestRestartsAfterTheExpiryOfAFleetLimitTheShareOfANewWorker(t *testing.T) {
	for _, host := range []string{"", "h"} {
		f := newFleet(t, "shard_count:120")
		for _, w := range f.startPreparing(12) {
			w.isCrashed = true
		}
		f.runFor(wire.DefaultSessionLease)
		for index := range 11 {
			f.join(fmt.Sprintf(`name:"w%d" host:%q`, index, host))
		}
		replacement := f.join(`name:"replacement"`)
		f.runFor(3 * time.Second)
		require.Len(t, f.owners, 120)
		require.Equal(t, 4*10, replacement.shardCount, "host %q", host)
	}
}

func TestRestartsThatShareANameLimitTheShareOfANewWorker(t *testing.T) {
	f := newFleet(t, "shard_count:117")
	joinFleet := func() (workers []*worker) {
		for index := range 12 {
			workers = append(workers, f.join(fmt.Sprintf(`name:"h%d" host:"h%[1]d"`, index/2)))
		}
		return workers
	}
	workers := joinFleet()
	f.runFor(settleTime)
	for _, w := range workers {
		w.isCrashed = true
	}
	f.runFor(wire.DefaultSessionLease)
	joinFleet()
	f.reopen()
	added := f.join(`name:"added"`)
	f.runFor(3 * time.Second)
	require.Len(t, f.owners, 117)
	require.Equal(t, 4*9, added.shardCount)
}

// runPartialOutage starts three workers, on which 21 of 24 shards fail and then recover.
func (f *fleet) runPartialOutage() (workers []*worker) {
	f.tb.Helper()
	isRepaired := false
	for range 3 {
		w := f.join("")
		w.fails = func(index uint32) bool { return index >= 3 && !isRepaired }
		workers = append(workers, w)
	}
	f.runFor(settleTime)
	require.Equal(f.tb, 21, f.countShardsInBackoff())
	isRepaired = true
	f.runFor(settleTime)
	return workers
}

func TestShardsThatHaveRecoveredAreBalanced(t *testing.T) {
	f := newFleet(t, "shard_count:24")
	workers := f.runPartialOutage()
	for range 3 {
		workers = append(workers, f.join(""))
	}
	f.runFor(time.Minute)
	f.requireBalance(workers...)
}

func TestWorkerThatStillFailsAfterItsBackoffInterruptsOneShard(t *testing.T) {
	f := newFleet(t, "shard_count:40")
	workers := f.startPreparing(4)
	failureCount := 0
	workers[0].fails = func(uint32) bool {
		failureCount++
		return true
	}
	f.reportFailures(workers[0])
	f.runFor(time.Minute + settleTime)
	require.Equal(t, 1, failureCount)
	workers[0].fails = nil
	f.runFor(2*time.Minute + trialPeriod)
	f.requireBalance(workers...)
}

func TestRecoveredWorkerGetsItsShareAlthoughItsFirstMoveIsStuck(t *testing.T) {
	f := newFleet(t, "shard_count:36")
	workers := f.start(4)
	f.reportFailures(workers[0])
	f.runFor(time.Second)
	workers[1].isStuck = true
	f.runFor(2 * time.Minute)
	require.GreaterOrEqual(t, workers[0].shardCount, 7)
}

func TestBadWorkerStartsNoBackoffOfARecoveredShard(t *testing.T) {
	f := newFleet(t, "shard_count:24")
	workers := f.runPartialOutage()
	f.runFor(time.Minute)
	f.join("").fails = func(uint32) bool { return true }
	f.runFor(settleTime)
	require.EqualValues(t, 1, f.getInfo().FailingWorkerCount)
	require.Zero(t, f.getInfo().UnservedCount)
	f.requireBalance(workers...)
}

func TestShardThatFailsSlowlyStaysInItsBackoff(t *testing.T) {
	f := newFleet(t, "shard_count:12")
	f.start(3)
	for failureCount := 1; failureCount <= 9; failureCount++ {
		f.runFor(25 * time.Second)
		f.failShardUntilItMoves(0)
		require.Equal(t, failureCount >= 2, f.getInfo().FailingWorkerCount == 0, "failure %d", failureCount)
	}
}

func TestRestartsAfterStaggeredCrashesLimitTheShareOfANewWorker(t *testing.T) {
	for name, test := range map[string]struct {
		field       string
		drainsFirst bool
	}{
		"one name": {"name", false}, "one name with drains": {"name", true},
		"one host": {"host", false}, "one host with drains": {"host", true},
	} {
		t.Run(name, func(t *testing.T) {
			f := newFleet(t, "shard_count:119")
			joinFleet := func() (workers []*worker) {
				for index := range 16 {
					workers = append(workers, f.join(fmt.Sprintf(`%s:"h%d"`, test.field, index%4)))
				}
				return workers
			}
			workers := joinFleet()
			f.runFor(settleTime)
			for _, w := range workers[:12] {
				if w.isCrashed = true; test.drainsFirst {
					f.executeAs(w, "leave_group", "")
					f.closeSession(w)
				}
			}
			f.runFor(7 * time.Second)
			for _, w := range workers[12:] {
				w.isCrashed = true
			}
			f.runFor(wire.DefaultSessionLease)
			joinFleet()
			added := f.join(`name:"added"`)
			f.runFor(3 * time.Second)
			require.Len(t, f.owners, 119)
			require.Equal(t, 4*7, added.shardCount)
		})
	}
}
