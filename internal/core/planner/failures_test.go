package planner_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rookline/lockcell/internal/protocol/wire"
)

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
