package planner_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/encoding/prototext"
	"google.golang.org/protobuf/proto"

	"github.com/rookline/lockcell/internal/core/state"
	"github.com/rookline/lockcell/internal/protocol/logwire"
	"github.com/rookline/lockcell/internal/protocol/wire"
	"github.com/rookline/lockcell/internal/testing/knownissue"
)

func (f *fleet) listGrants(w *worker) []*wire.ShardGrant {
	return f.executeAs(w, "get_worker_shards", "").GetWorkerShards().Grants
}

func (f *fleet) closeSession(w *worker) {
	w.isCrashed = true
	f.execute(fmt.Sprintf("close_session{session_id:%d}", w.id))
}

// runDependencyOutage makes every handler fail after timeout, also after a new grant. The workers notice the outage a
// clockStep apart. It returns the highest number of unowned shards.
func (f *fleet) runDependencyOutage(workers []*worker, timeout, duration time.Duration) (maxUnownedCount int) {
	reportTimes := map[uint64]time.Duration{}
	for elapsed := time.Duration(0); elapsed < duration; elapsed += clockStep {
		for _, w := range workers[:min(len(workers), 1+int(elapsed/clockStep))] {
			for _, grant := range f.listGrants(w) {
				if _, isKnown := reportTimes[grant.Sequencer]; !isKnown {
					reportTimes[grant.Sequencer] = elapsed + timeout
				}
				if elapsed >= reportTimes[grant.Sequencer] {
					reportTimes[grant.Sequencer] += reportInterval
					f.executeAs(w, "report_shard_failure", prototext.Format(grant))
				}
			}
		}
		f.runFor(clockStep)
		maxUnownedCount = max(maxUnownedCount, int(f.getInfo().Settings.GetShardCount())-len(f.owners))
	}
	return maxUnownedCount
}

func TestOutageOfADependencyLeavesEveryShardOwned(t *testing.T) {
	for _, size := range []struct{ workerCount, shardCount int }{{6, 60}, {2, 2}, {2, 10}, {3, 3}, {6, 3}, {8, 2}, {12, 200}} {
		for _, timeout := range []time.Duration{2 * time.Second, 5 * time.Second, 25 * time.Second} {
			t.Run(fmt.Sprint(size, timeout), func(t *testing.T) {
				f := newFleet(t, fmt.Sprint("shard_count:", size.shardCount))
				workers := f.startPreparing(size.workerCount)
				require.Zero(t, f.runDependencyOutage(workers, timeout, 150*time.Second))
				f.runFor(5 * time.Minute)
				f.requireBalance(workers...)
				require.Empty(t, f.listConditions())
				require.Zero(t, f.unownedReleaseCount)
			})
		}
	}
}

func TestNoShardMovesAsFailedAfterAnOutageOfADependency(t *testing.T) {
	f := newFleet(t, "shard_count:60")
	workers := f.startPreparing(6)
	f.runDependencyOutage(workers, 5*time.Second, 20*time.Second)
	clear(f.releaseCauses)
	for range 2 * time.Minute / clockStep {
		f.runFor(clockStep)
		for index, cause := range f.releaseCauses {
			require.Equal(t, wire.Event_REBALANCE, cause, "shard %d", index)
		}
	}
	f.requireBalance(workers...)
}

func TestRestartsOfABadWorkerStartNoBackoffOfAShard(t *testing.T) {
	for _, healthyCount := range []int{1, 2, 5} {
		for _, closesSession := range []bool{true, false} {
			f := newFleet(t, fmt.Sprint("rebalance_delay_ms:0 shard_count:", healthyCount+1))
			workers := f.start(healthyCount)
			for restartCount := range 4 {
				bad, hasFailed := f.join(`host:"bad"`), false
				bad.fails = func(uint32) bool {
					hasFailed = true
					return true
				}
				for stepCount := 0; !hasFailed; stepCount++ {
					require.Less(t, stepCount, 1000)
					f.runFor(clockStep)
				}
				if !closesSession && restartCount == 3 {
					f.runFor(wire.DefaultSessionLease/2 + clockStep) // Until then the dead sessions reduce the healthy workers' shares.
				}
				f.requireBalance(workers...)
				require.Zero(t, f.countShardsInBackoff())
				if bad.isCrashed = true; closesSession {
					f.closeSession(bad)
				}
			}
		}
	}
}

func TestShardThatFailsOnThreeWorkersOfOneNameAndHostHasABackoff(t *testing.T) {
	f := newFleet(t, "shard_count:12")
	for range 4 {
		f.join(`name:"w" host:"h"`).fails = func(index uint32) bool { return index == 0 }
		f.runFor(clockStep)
	}
	f.runFor(settleTime)
	require.Equal(t, 1, f.countShardsInBackoff())
	require.Zero(t, f.getInfo().FailingWorkerCount)
}

func TestExpiredFailureReportsMoveNoShard(t *testing.T) {
	f := newFleet(t, "shard_count:60")
	workers := f.startPreparing(6)
	for _, w := range workers {
		f.reportFailures(w)
	}
	f.runFor(70 * time.Second)
	f.executeAs(workers[0], "report_shard_failure", prototext.Format(f.listGrants(workers[0])[0]))
	f.runFor(prepareTime + time.Second)
	require.Equal(t, 1, f.takeGrantCount())
}

func TestUnloadableShardKeepsNoOtherFromANewWorker(t *testing.T) {
	for _, workerCount := range []int{1, 3} {
		f := newFleet(t, "shard_count:40")
		workers := f.startPreparing(workerCount)
		grants, added := f.listGrants(workers[0]), f.joinPreparing("")
		added.isUnloadable = func(index uint32) bool { return index == grants[len(grants)-1].Index }
		f.runFor(settleTime)
		require.EqualValues(t, 1, f.getInfo().FailureCount)
		require.Equal(t, 40/(workerCount+1)-1, added.shardCount)
		f.reopen()
		f.runFor(time.Minute)
		f.requireBalance(append(workers, added)...)
		require.Empty(t, f.listConditions())
	}
}

func TestOwnerKeepsAShardThatItsPinnedWorkersCannotPrepare(t *testing.T) {
	f := newFleet(t, "shard_count:8")
	workers := f.startPreparing(4)
	pinnedIndex := f.listGrants(workers[0])[0].Index
	for number := 1; number < len(workers); number++ {
		workers[number].isUnloadable = func(index uint32) bool { return index == pinnedIndex }
		f.changeGroup(fmt.Sprintf(`PIN index:%d worker_name:"w%d"`, pinnedIndex, number))
		f.runFor(settleTime)
	}
	require.Equal(t, 1, f.countShardsInBackoff())
	require.Zero(t, f.grantCounts[pinnedIndex])
	workers[3].isUnloadable = nil
	f.runFor(time.Minute)
	require.Equal(t, workers[3].id, f.owners[pinnedIndex])
}

func TestShardThatFailsOnItsPinnedWorkerMovesForTheBackoff(t *testing.T) {
	f := newFleet(t, "shard_count:3")
	workers := f.startPreparing(3)
	pinnedIndex := f.listGrants(workers[0])[0].Index
	f.changeGroup(fmt.Sprintf(`PIN index:%d worker_name:"w0"`, pinnedIndex))
	f.reportFailures(workers[0])
	f.runFor(settleTime)
	require.Zero(t, f.getInfo().UnservedCount)
	f.runFor(time.Minute)
	require.Equal(t, workers[0].id, f.owners[pinnedIndex])
}

func TestWorkerThatFailsAndClosesItsSessionInALoopGetsNoShards(t *testing.T) {
	f := newFleet(t, "shard_count:32")
	workers := f.start(3)
	for restartCount := range 12 {
		w := f.join(`name:"crashing"`)
		f.runFor(7 * time.Second)
		require.Equal(t, restartCount >= 2, w.shardCount == 0, "restart %d", restartCount)
		f.reportFailures(w)
		f.closeSession(w)
	}
	workers = append(workers, f.join(`name:"crashing"`))
	f.runFor(2 * settleTime)
	f.requireBalance(workers...)

	f.closeSession(workers[3])
	f.join(`name:"crashing"`)
	require.Zero(t, f.getInfo().FailingWorkerCount, "the close of a healthy worker is no crash")
}

func TestCrashBackoffAppliesExactlyToTheRestartOfAWorker(t *testing.T) {
	for name, test := range map[string]struct{ shardCount, outageMs uint32 }{
		"after an outage":                  {12, 6000},
		"after a removal in several steps": {6000, 0},
	} {
		t.Run(name, func(t *testing.T) {
			f := newFleet(t, fmt.Sprint("shard_count:", test.shardCount))
			crashed := f.join(`host:"h"`)
			f.runFor(time.Second)
			f.join(`host:"h"`)
			f.runFor(settleTime)
			crashed.isCrashed = true
			f.join(`host:"h"`)
			f.runFor(3 * time.Second)
			f.apply(&logwire.Entry{ExtendLeases: test.outageMs != 0, OutageMs: test.outageMs})
			f.reopen()
			f.runFor(wire.DefaultSessionLease)
			listed := f.execute(`get_group{path:"/g"}`).GetGroup().Workers
			require.Len(t, listed, 2)
			require.Equal(t, []bool{false, true}, []bool{listed[0].Failing, listed[1].Failing})
		})
	}
}

// requireEqualLogs requires that no rule could tell the histories of f and other apart.
func (f *fleet) requireEqualLogs(other *fleet) {
	f.tb.Helper()
	require.True(f.tb, slices.EqualFunc(f.log, other.log, func(a, b state.Entry) bool { return proto.Equal(a.Body, b.Body) }))
}

// runCrashes crashes three of six workers, one lease apart.
func runCrashes(t *testing.T, shardCount int, selectWorker func(f *fleet, next *worker) *worker) *fleet {
	t.Helper()
	f := newFleet(t, fmt.Sprint("shard_count:", shardCount))
	for _, next := range f.startPreparing(6)[:3] {
		selectWorker(f, next).isCrashed = true
		f.runFor(wire.DefaultSessionLease)
	}
	return f
}

// The cell does not recognize such a shard, so this test is expected to fail. The next test shows why.
func TestShardThatCrashesItsWorkersHasABackoff(t *testing.T) {
	f := runCrashes(t, 36, func(f *fleet, _ *worker) *worker { return f.workers[f.owners[0]] })
	knownissue.ExpectFailure(t, "known-8", f.countShardsInBackoff() == 1)
}

func TestUnrelatedCrashesHaveTheLogOfAShardThatCrashesItsWorkers(t *testing.T) {
	crashCounts := make([]int, 1024)
	unrelated := runCrashes(t, len(crashCounts), func(f *fleet, next *worker) *worker {
		for _, grant := range f.listGrants(next) {
			crashCounts[grant.Index]++
		}
		return next
	})
	require.Len(t, unrelated.owners, len(crashCounts))
	require.Contains(t, crashCounts, 3)
	index := uint32(slices.Index(crashCounts, 3))
	unrelated.requireEqualLogs(runCrashes(t, len(crashCounts), func(f *fleet, _ *worker) *worker { return f.workers[f.owners[index]] }))
}

func TestBadShardsAtAStrideHaveBackoffs(t *testing.T) {
	for _, size := range []struct{ shardCount, stride uint32 }{{1024, 16}, {128, 2}, {640, 5}} {
		f := newFleet(t, fmt.Sprint("shard_count:", size.shardCount))
		for range 4 {
			f.join("").fails = func(index uint32) bool {
				require.Less(t, f.grantCounts[index], 20, "shard %d moves without a backoff", index)
				return index%size.stride == 0
			}
		}
		f.runFor(settleTime)
		require.EqualValues(t, size.shardCount/size.stride, f.countShardsInBackoff(), size)
	}
}

// replaceBadWorker lets one worker fail all 60 shards, and then adds six on which only badShardCount shards fail.
func replaceBadWorker(t *testing.T, closesSession bool, badShardCount int) *fleet {
	t.Helper()
	f := newFleet(t, "shard_count:60")
	bad := f.start(1)[0]
	f.reportFailures(bad)
	if closesSession {
		f.closeSession(bad)
	}
	for range 6 {
		f.join("").fails = func(index uint32) bool { return int(index)%(60/badShardCount) == 7 }
	}
	f.runFor(settleTime)
	require.Zero(t, bad.shardCount)
	return f
}

func TestReportsOfAWorkerThatHasLeftHideNoBadShard(t *testing.T) {
	for _, badShardCount := range []int{1, 3} {
		f := replaceBadWorker(t, true, badShardCount)
		require.Equal(t, badShardCount, f.countShardsInBackoff())
		require.Zero(t, f.getInfo().FailingWorkerCount)
	}
}

func TestReportsOfAWorkerThatHasLostItsShardsHideNoBadShard(t *testing.T) {
	for _, badShardCount := range []int{1, 3} {
		f := replaceBadWorker(t, false, badShardCount)
		require.Equal(t, badShardCount, f.countShardsInBackoff())
		require.EqualValues(t, 1, f.getInfo().FailingWorkerCount)
	}
}

func TestFailuresOnWorkersThatHaveLeftKeepNoShardFromANewWorker(t *testing.T) {
	f := newFleet(t, "shard_count:4")
	owner := f.startPreparing(1)[0]
	var badWorkers []*worker
	for range 2 {
		bad := f.joinPreparing("weight:100")
		bad.prepareFailure = "no database"
		badWorkers = append(badWorkers, bad)
		f.runFor(settleTime)
	}
	for _, bad := range badWorkers {
		f.executeAs(bad, "leave_group", "")
	}
	added := f.joinPreparing("")
	f.runFor(settleTime)
	f.requireBalance(owner, added)
}

func TestFailureOfARemovedShardIsNotForgottenRepeatedlyInStateFormat4(t *testing.T) {
	f := newFleetWithFormat(t, "shard_count:128", wire.StateFormat4)
	f.reportFailures(f.start(1)[0])
	f.changeGroup("CONFIGURE settings{shard_count:64}")
	f.runFor(6 * time.Minute)
	require.Zero(t, f.refusalCount)
}

func TestRestartDuringAnOutageIsInTheCrashBackoff(t *testing.T) {
	for _, outageMs := range []uint32{0, 2500, 6000, 60_000} {
		f := newFleet(t, "shard_count:12")
		crashed := f.start(2)[0]
		f.execute(fmt.Sprintf("renew_sessions{session_ids:%d}", crashed.id))
		crashed.isCrashed = true
		f.apply(&logwire.Entry{ExtendLeases: outageMs != 0, OutageMs: outageMs, ClockAdvanceNs: int64(clockStep)})
		f.join(`name:"w0"`)
		for stepCount := 0; f.getInfo().WorkerCount > 2; stepCount++ {
			require.Less(t, stepCount, 1000)
			f.runFor(clockStep)
		}
		require.EqualValues(t, 1, f.getInfo().FailingWorkerCount, "outage of %d ms", outageMs)
	}
}

func TestShardWithoutAWorkerHidesNoOutageOfADependency(t *testing.T) {
	f := newFleet(t, "shard_count:24")
	f.execute(fmt.Sprintf(`acquire{path:"/g/shards/0" session_id:%d}`, f.addSession().id))
	require.Zero(t, f.runDependencyOutage(f.startPreparing(4), 5*time.Second, 150*time.Second))
	require.Zero(t, f.countShardsInBackoff())
}

func TestReportsOfOneOfTwoWorkersHideNoBadShard(t *testing.T) {
	f := newFleet(t, "shard_count:60")
	bad := f.start(1)[0]
	f.reportFailures(bad)
	f.join("").fails = func(index uint32) bool { return index == 7 }
	f.runFor(settleTime)
	require.Zero(t, bad.shardCount)
	require.Equal(t, 1, f.countShardsInBackoff())
	require.EqualValues(t, 1, f.getInfo().FailingWorkerCount)
}
