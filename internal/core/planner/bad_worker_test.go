package planner_test

import (
	"fmt"
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/encoding/prototext"

	"github.com/rookline/lockcell/internal/protocol/logwire"
	"github.com/rookline/lockcell/internal/protocol/wire"
	"github.com/rookline/lockcell/internal/testing/knownissue"
)

// runWithReports is runFor while the workers repeat the reports of the shards on which they fail.
func (f *fleet) runWithReports(workers []*worker, duration time.Duration) {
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

func TestRetriesOfAFailingShardLeaveTheLeastLoadedWorker(t *testing.T) {
	f := newFleet(t, "shard_count:3")
	f.changeGroup("SET_COSTS costs{index:0 cost:5} costs{index:1 cost:5}")
	workers := f.start(3)
	badWorker, isRepaired := f.workers[f.owners[2]], false
	for _, w := range workers {
		w.fails = func(index uint32) bool { return w == badWorker || index == 2 && !isRepaired }
	}
	f.reportFailures(badWorker)
	f.runFor(8 * time.Second)
	require.Equal(t, 1, f.countShardsInBackoff())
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

func TestBadWorkerGetsOneShardWhenItsBackoffEndsInAnOutage(t *testing.T) {
	f := newFleet(t, "shard_count:12")
	workers := f.start(3)
	badWorker := workers[1]
	f.reportFailures(badWorker)
	f.runFor(12 * time.Second)
	require.Zero(t, badWorker.shardCount)
	f.runDependencyOutage(workers, 5*time.Second, 80*time.Second)
	require.LessOrEqual(t, badWorker.shardCount, 1)
}

func TestDrainAfterAnOutageMovesNoShardOfOtherWorkers(t *testing.T) {
	f := newFleet(t, "shard_count:60")
	workers := f.startPreparing(6)
	for _, w := range workers {
		f.reportFailures(w)
	}
	f.runFor(18 * time.Second)
	f.executeAs(workers[0], "leave_group", "")
	f.runFor(time.Second)
	f.closeSession(workers[0])
	f.runFor(2 * time.Minute)
	require.Equal(t, 10, f.takeGrantCount())
	f.requireBalance(workers[1:]...)
}

func TestRetriesOfAShardThatFailsSlowlyMoveNoOtherShard(t *testing.T) {
	f := newFleet(t, "shard_count:6")
	for range f.start(3) {
		f.failShardUntilItMoves(0)
	}
	f.takeGrantCount()
	for range 10 {
		f.runFor(20 * time.Second)
		f.failShardUntilItMoves(0)
	}
	require.Equal(t, 10, f.grantCounts[0])
	require.Len(t, f.grantCounts, 1)
}

// The bad workers have the lowest load, and the failures of a shard in its backoff count against none of them.
func TestRepairedShardIsServedSoonBesideIdleBadWorkers(t *testing.T) {
	f := newFleet(t, "shard_count:2")
	workers := f.start(6)
	healthyWorker, isRepaired := f.workers[f.owners[1]], false
	for _, w := range workers {
		w.fails = func(index uint32) bool { return w != healthyWorker || index == 0 && !isRepaired }
	}
	f.reportFailures(f.workers[f.owners[0]])
	f.runFor(8 * time.Second)
	require.Equal(t, 1, f.countShardsInBackoff())
	isRepaired = true
	f.runWithReports(workers, 3*time.Minute)
	require.Equal(t, healthyWorker.id, f.owners[1])
	require.Equal(t, healthyWorker.id, f.owners[0])
}

func TestShardLeavesABadWorkerForOneOnWhichItFailedLongAgo(t *testing.T) {
	f := newFleet(t, "shard_count:6")
	workers := f.start(3)
	f.changeGroup(`CORDON worker_name:"w2"`)
	f.runFor(settleTime)
	healthyWorker, badWorker := workers[0], workers[1]
	grants := f.listGrants(healthyWorker)
	goodIndex, badIndex := grants[0].Index, grants[1].Index
	f.executeAs(healthyWorker, "report_shard_failure", fmt.Sprintf("index:%d sequencer:%d", goodIndex, grants[0].Sequencer))
	f.runFor(time.Second)
	require.Equal(t, badWorker.id, f.owners[goodIndex])
	healthyWorker.fails = func(index uint32) bool { return index == badIndex }
	badWorker.fails = func(uint32) bool { return true }
	f.reportFailures(badWorker)
	f.runWithReports(workers, 15*time.Minute)
	require.GreaterOrEqual(t, healthyWorker.shardCount, 4)
	require.Equal(t, healthyWorker.id, f.owners[goodIndex])
}

// The bad worker's former shards notice the outage first. Their second failures end its backoff.
func TestBadWorkerStaysFailingAtTheStartOfAnOutage(t *testing.T) {
	f := newFleet(t, "shard_count:12")
	badWorker := f.start(3)[1]
	formerGrants := f.listGrants(badWorker)
	f.reportFailures(badWorker)
	f.runFor(12 * time.Second)
	require.Zero(t, badWorker.shardCount)
	failShard := func(index uint32) {
		f.failShard(index)
		f.runFor(clockStep)
	}
	for _, grant := range formerGrants {
		failShard(grant.Index)
		failShard(grant.Index)
	}
	for _, index := range slices.Sorted(maps.Keys(f.owners)) {
		failShard(index)
	}
	require.LessOrEqual(t, badWorker.shardCount, 1)
}

func TestResizeAfterAnOutageMovesNoServedShard(t *testing.T) {
	f := newFleet(t, "shard_count:30")
	for _, w := range f.startPreparing(6) {
		f.reportFailures(w)
	}
	f.runFor(18 * time.Second)
	require.Zero(t, f.takeGrantCount())
	f.changeGroup("CONFIGURE settings{shard_count:32}")
	f.runFor(10 * time.Second)
	require.Len(t, f.owners, 32)
	require.Equal(t, 2, f.takeGrantCount())
}

func TestSuccessorWhoseRuleWasRemovedIsNotGranted(t *testing.T) {
	for _, test := range []struct {
		name               string
		format             uint32
		isOperator         bool
		remainingRulePath  string
		expectedShardCount int
	}{
		{"client", wire.StateFormat5, false, "/other", 0},
		{"client with a rule for the shard", wire.StateFormat5, false, wire.GetShardPath(groupPath, 0), 0},
		{"client with a rule for the group", wire.StateFormat5, false, groupPath, 1},
		{"operator", wire.StateFormat5, true, "/other", 1},
		{"state format 4", wire.StateFormat4, false, "/other", 1},
	} {
		t.Run(test.name, func(t *testing.T) {
			f := newFleetWithFormat(t, "shard_count:1", test.format)
			owner := f.start(1)[0]
			submitAsWorker := func(text string) *wire.Response {
				request := new(wire.Request)
				require.NoError(t, prototext.Unmarshal([]byte(text), request))
				command := &logwire.Command{Request: request, Caller: &logwire.Caller{Principal: "worker", Operator: test.isOperator}}
				response := f.apply(&logwire.Entry{Batches: []*logwire.CommandBatch{{Commands: []*logwire.Command{command}}}}).Results[0].Response
				require.Nil(t, response.Error, text)
				return response
			}
			for _, path := range []string{"/", test.remainingRulePath} {
				f.execute(fmt.Sprintf(`set_acl{rule{path:%q principal:"worker" permissions:%d}}`, path, wire.PermissionLock))
			}
			successor := &worker{id: submitAsWorker("create_session{}").GetSession().Id}
			f.workers[successor.id] = successor
			submitAsWorker(fmt.Sprintf(`join_group{path:"/g" session_id:%d name:"successor"}`, successor.id))
			f.executeAs(owner, "leave_group", "")
			for _, request := range f.planner.Plan(f.machine) {
				require.Nil(t, f.submit(request).Error)
			}
			require.Len(t, owner.revoked, 1)
			f.execute(`set_acl{rule{path:"/" principal:"worker"}}`)
			f.reopen()
			f.releaseRevokedShards()
			require.Zero(t, owner.shardCount)
			require.Equal(t, test.expectedShardCount, successor.shardCount)

			replacement := f.join(`name:"replacement"`)
			f.runFor(time.Second)
			require.Equal(t, 1, successor.shardCount+replacement.shardCount)
		})
	}
}

// runPinnedFailure pins the only shard of w0, which then fails on the workers for which fails is true.
func runPinnedFailure(t *testing.T, fails func(isTarget, isPinned bool, elapsed time.Duration) bool) (*fleet, uint32) {
	t.Helper()
	f := newFleet(t, "shard_count:3")
	workers := f.start(3)
	pinnedIndex, startedAt := f.listGrants(workers[0])[0].Index, f.machine.Position().LeaseClock
	f.changeGroup(fmt.Sprintf(`PIN index:%d worker_name:"w0"`, pinnedIndex))
	for _, w := range workers {
		w.fails = func(index uint32) bool {
			return fails(w == workers[0], index == pinnedIndex, f.machine.Position().LeaseClock-startedAt)
		}
	}
	f.reportFailures(workers[0])
	f.runFor(15 * time.Minute)
	return f, pinnedIndex
}

// A pin keeps a failing shard off the other workers, so the cell cannot learn that the shard is repaired and that the
// worker of the pin is bad. The history in which only the shard is bad has the same log.
func TestRepairedShardLeavesTheBadWorkerOfItsPin(t *testing.T) {
	f, pinnedIndex := runPinnedFailure(t, func(isTarget, isPinned bool, elapsed time.Duration) bool {
		return isTarget || isPinned && elapsed < 8*time.Second
	})
	withBadShard, _ := runPinnedFailure(t, func(_, isPinned bool, _ time.Duration) bool { return isPinned })
	f.requireEqualLogs(withBadShard)
	isServed := f.getInfo().UnservedCount == 0

	f.changeGroup(fmt.Sprint("UNPIN index:", pinnedIndex))
	f.runFor(15 * time.Minute)
	require.Zero(t, f.getInfo().UnservedCount)
	knownissue.ExpectFailure(t, "fleets-3", isServed)
}

func TestPinKeepsAFailingShardOffOtherWorkers(t *testing.T) {
	f := newFleet(t, "shard_count:3")
	workers := f.start(3)
	badIndex := f.listGrants(workers[0])[0].Index
	f.changeGroup(fmt.Sprintf(`PIN index:%d worker_name:"w0"`, badIndex))
	for _, w := range workers {
		w.fails = func(index uint32) bool { return index == badIndex }
	}
	f.reportFailures(workers[0])
	f.runFor(8 * time.Second)
	require.Equal(t, 1, f.countShardsInBackoff())
	for _, w := range workers[1:] {
		w.fails = func(index uint32) bool {
			require.NotEqual(t, badIndex, index)
			return false
		}
	}
	f.runWithReports(workers, 15*time.Minute)
}
