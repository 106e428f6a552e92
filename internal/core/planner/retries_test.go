package planner_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rookline/lockcell/internal/protocol/logwire"
	"github.com/rookline/lockcell/internal/protocol/wire"
)

// startWithBadShard makes shard 0 fail on all workers, and returns them.
func (f *fleet) startWithBadShard(workerCount int) []*worker {
	workers := f.startPreparing(workerCount)
	for _, w := range workers {
		w.fails = func(index uint32) bool { return index == 0 }
	}
	f.failShard(0)
	return workers
}

func TestFailingShardAlwaysHasAnOwnerAndMovesAfterADoublingBackoff(t *testing.T) {
	f := newFleet(t, "shard_count:12")
	f.startWithBadShard(4)
	var pauses []time.Duration
	for len(pauses) < 7 {
		ownerID, grantedAt := f.owners[0], f.machine.Position().LeaseClock
		for f.owners[0] == ownerID && f.machine.Position().LeaseClock < grantedAt+2*time.Minute {
			f.runFor(clockStep)
			require.Len(t, f.owners, 12)
			require.EqualValues(t, 1, f.getInfo().UnservedCount)
		}
		pauses = append(pauses, (f.machine.Position().LeaseClock-grantedAt-prepareTime)/time.Second)
	}
	require.Equal(t, []time.Duration{0, 5, 10, 20, 40, 60, 60}, pauses, "in seconds")
	require.Equal(t, wire.Event_SHARD_RETRIED, f.releaseCauses[0])
}

func TestFailedShardStaysWithItsOwnerIfNoOtherWorkerCanPrepareIt(t *testing.T) {
	f := newFleet(t, "shard_count:12")
	for _, w := range f.startWithBadShard(4) {
		w.isUnloadable = w.fails
	}
	f.runFor(5 * time.Minute)
	require.Zero(t, f.takeGrantCount())
	require.Equal(t, []string{"shards_unserved"}, f.listConditions())
}

func TestShardIsRetriedAlthoughEachOwnerReportsOnlyOnce(t *testing.T) {
	f := newFleet(t, "shard_count:12")
	f.startPreparing(4)
	for failureCount := range 8 {
		ownerID := f.owners[0]
		f.failShard(0)
		f.runFor(min(5*time.Second<<failureCount, time.Minute) + prepareTime)
		require.NotEqual(t, ownerID, f.owners[0], "failure %d", failureCount)
	}
}

func TestLimitOfConcurrentMovesDoesNotProlongAMassFailure(t *testing.T) {
	f := newFleet(t, "shard_count:120 max_concurrent_moves:4")
	workers := f.startPreparing(3)
	f.reportFailures(workers[0])
	f.runFor(prepareTime)
	f.requireBalance(workers[1:]...)
}

func TestFrequentReportsOfAShardInItsBackoffDoNotChangeTheGroup(t *testing.T) {
	f := newFleet(t, "shard_count:12")
	f.startWithBadShard(4)
	f.runFor(prepareTime)
	versions := f.machine.AppendGroupVersions(nil)
	f.failShard(0)
	require.Equal(t, versions, f.machine.AppendGroupVersions(nil))
}

func TestWorkerThatStillFailsSlowlyAfterItsBackoffInterruptsOneShard(t *testing.T) {
	f := newFleet(t, "shard_count:40")
	badWorker := f.startPreparing(4)[0]
	f.reportFailures(badWorker)
	f.runFor(time.Minute + prepareTime + 25*time.Second)
	require.Equal(t, 1, badWorker.shardCount)
	f.reportFailures(badWorker)
	f.runFor(time.Minute)
	require.Zero(t, badWorker.shardCount)
}

func TestFailingWorkerTakesAsManyFailedShardsAsItServes(t *testing.T) {
	f := newFleet(t, "shard_count:12")
	workers := f.start(2)
	for _, grant := range f.listGrants(workers[0])[:4] {
		f.reportFailure(workers[0], grant)
	}
	f.reportFailures(workers[1])
	f.runFor(time.Second)
	require.Equal(t, []int{6 + 2, 6 - 2}, countShards(workers...))
}

func TestCrashLoopIsRecognizedBeforeItsFirstExpiry(t *testing.T) {
	for _, fields := range []string{`name:"looping"`, `host:"looping"`} {
		f := newFleet(t, "shard_count:30")
		workers := f.start(3)
		for range 7 {
			f.join(fields).isCrashed = true
			f.runFor(time.Second)
		}
		f.executeAs(workers[0], "leave_group", "")
		f.settle()
		require.Zero(t, workers[0].shardCount)
		for range 20 {
			f.join(fields).isCrashed = true
			f.runFor(time.Second)
			f.requireBalance(workers[1:]...)
		}
	}
}

func TestDrainAsksAnotherWorkerAfterEachFailedPreparation(t *testing.T) {
	f := newFleet(t, "shard_count:4")
	workers := f.startPreparing(4)
	var askedIDs []uint64
	for _, w := range workers {
		w.isUnloadable = func(uint32) bool {
			require.NotEqual(t, []uint64{w.id}, askedIDs[max(len(askedIDs)-1, 0):])
			askedIDs = append(askedIDs, w.id)
			return true
		}
	}
	f.executeAs(workers[0], "leave_group", "")
	f.settle()
	require.Len(t, askedIDs, 3)
	f.requireBalance(workers[1:]...)
}

func TestFailuresOfStateFormat5EndAfterTheUpgrade(t *testing.T) {
	for _, duration := range []time.Duration{0, prepareTime, 2 * prepareTime, time.Minute} {
		t.Run(fmt.Sprint(duration), func(t *testing.T) {
			f := newFleetWithFormat(t, "shard_count:12", wire.StateFormat5)
			workers := f.startWithBadShard(4)
			f.runFor(duration)
			f.apply(&logwire.Entry{StateFormat: wire.StateFormat6})
			f.reopen()
			f.runFor(2 * time.Minute)
			require.Equal(t, []string{"shards_unserved"}, f.listConditions())
			for _, w := range workers {
				w.fails = nil
			}
			f.runFor(3 * time.Minute)
			require.Empty(t, f.listConditions())
			f.requireBalance(workers...)
			require.Zero(t, f.refusalCount)
			require.NoError(t, f.machine.VerifyRecords(func(_, _ []byte) error { return nil }))
		})
	}
}
