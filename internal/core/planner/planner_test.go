package planner_test

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rookline/lockcell/internal/core/planner"
	"github.com/rookline/lockcell/internal/core/state"
	"github.com/rookline/lockcell/internal/protocol/logwire"
	"github.com/rookline/lockcell/internal/protocol/wire"
	"github.com/rookline/lockcell/internal/storage/kv"
	"github.com/rookline/lockcell/internal/testing/knownissue"
)

func TestSharesFollowWeightsWithTheFewestMoves(t *testing.T) {
	f := newFleet(t, "shard_count:120")
	a, b := f.join("weight:1"), f.join("weight:3")
	f.runFor(settleTime)
	require.Equal(t, []int{30, 90}, countShards(a, b))
	require.Equal(t, 120, f.takeGrantCount())

	c := f.join("weight:2")
	f.runFor(settleTime)
	require.Equal(t, []int{20, 60, 40}, countShards(a, b, c))
	require.Equal(t, 40, f.takeGrantCount())

	f.executeAs(b, "leave_group", "")
	f.settle()
	require.Equal(t, []int{40, 0, 80}, countShards(a, b, c))
	f.executeAs(a, "join_group", "weight:2")
	f.runFor(settleTime)
	require.Equal(t, []int{60, 60}, countShards(a, c))
	require.Equal(t, 60+20, f.takeGrantCount())
	require.Zero(t, f.unownedReleaseCount)
}

func TestFirstWorkerOfAStartingFleetGetsALimitedShare(t *testing.T) {
	f := newFleet(t, "shard_count:3000")
	first := f.join("")
	f.runFor(3*time.Second - clockStep)
	require.Zero(t, first.shardCount)
	require.Empty(t, f.listConditions())
	for _, expected := range []int{128, 512, 2048, 3000} {
		f.runFor(3 * time.Second)
		require.Equal(t, expected, first.shardCount)
	}
}

func TestContinualJoinsDelayTheStartAndTheBalanceForALimitedTime(t *testing.T) {
	f := newFleet(t, "shard_count:300")
	var workers []*worker
	for range 15 {
		require.Empty(t, f.owners)
		workers = append(workers, f.join(""))
		f.runFor(time.Second)
	}
	f.requireBalance(workers...)
	require.Equal(t, 300, f.takeGrantCount())
	late := f.join("")
	for range 60 {
		require.Zero(t, late.shardCount)
		f.runFor(time.Second)
		f.join("")
	}
	f.requireBalance(append(workers, late)...)
}

func TestRollingDeploymentMovesEachShardOnce(t *testing.T) {
	for _, batchSize := range []int{1, 7, 30} {
		f := newFleet(t, "shard_count:100")
		var replacements []*worker
		for batch := range slices.Chunk(f.start(30), batchSize) {
			for range batch {
				replacements = append(replacements, f.join(""))
			}
			for _, old := range batch {
				f.runFor(time.Second)
				f.executeAs(old, "leave_group", "")
			}
		}
		f.runFor(settleTime)
		f.requireBalance(replacements...)
		require.Equal(t, 100, f.takeGrantCount(), "batches of %d", batchSize)
		require.Zero(t, f.unownedReleaseCount)
	}
}

func TestDeploymentThatStopsFirstMovesOnlyOneShareTwice(t *testing.T) {
	f := newFleet(t, "shard_count:100")
	var replacements []*worker
	for _, old := range f.start(30) {
		f.executeAs(old, "leave_group", "")
		f.runFor(time.Second)
		replacements = append(replacements, f.join(""))
		f.runFor(time.Second)
	}
	f.runFor(settleTime)
	f.requireBalance(replacements...)
	require.LessOrEqual(t, f.takeGrantCount(), 100+2*4)
	require.Zero(t, f.unownedReleaseCount)
}

func TestRestartedWorkerGetsOnlyTheShardsOfItsCrashedSession(t *testing.T) {
	f := newFleet(t, "shard_count:40")
	workers := f.start(4)
	workers[0].isCrashed = true
	f.runFor(time.Second)
	workers[0] = f.join("")
	f.runFor(wire.DefaultSessionLease - time.Second)
	f.requireBalance(workers...)
	require.Equal(t, 10, f.takeGrantCount())
}

func TestWorkerThatHasStoppedRenewingGetsNoShard(t *testing.T) {
	f := newFleet(t, "shard_count:40")
	workers := f.start(4)
	workers[0].isCrashed = true
	f.runFor(3 * time.Second)
	workers[1].isCrashed = true
	f.runFor(wire.DefaultSessionLease - 3*time.Second)
	require.Equal(t, []int{0, 10, 15, 15}, countShards(workers...))
}

func TestResizeInBothDirections(t *testing.T) {
	f := newFleet(t, "shard_count:300")
	workers := f.start(7)
	f.changeGroup("CONFIGURE settings{shard_count:600}")
	f.settle()
	f.requireBalance(workers...)
	require.Equal(t, 300, f.takeGrantCount())
	f.changeGroup("CONFIGURE settings{shard_count:10}")
	f.settle()
	f.requireBalance(workers...)
	require.Less(t, slices.Max(slices.Collect(maps.Keys(f.owners))), uint32(10))
}

func TestCordonOutlastsARejoinAndOverridesAPin(t *testing.T) {
	f := newFleet(t, "shard_count:6")
	workers := f.start(2)
	for index := range 4 {
		f.changeGroup(fmt.Sprintf(`PIN index:%d worker_name:"w0"`, index))
	}
	f.settle()
	require.Equal(t, []int{4, 2}, countShards(workers...))
	require.Equal(t, []uint64{workers[1].id, workers[1].id}, []uint64{f.owners[4], f.owners[5]})

	f.changeGroup(`CORDON worker_name:"w0"`)
	rejoined := f.join(`name:"w0"`)
	f.runFor(settleTime)
	f.requireBalance(workers[1])

	f.executeAs(workers[0], "leave_group", "")
	f.changeGroup(`UNCORDON worker_name:"w0"`)
	f.settle()
	require.Equal(t, 4, rejoined.shardCount)
	f.changeGroup("UNPIN index:0")
	f.runFor(settleTime)
	f.requireBalance(rejoined, workers[1])
	require.Zero(t, f.unownedReleaseCount)
}

func TestMovesAreLimitedAndStuckMovesAreReported(t *testing.T) {
	f := newFleet(t, "shard_count:60 max_concurrent_moves:1")
	workers := f.start(2)
	workers[0].isStuck = true
	workers = append(workers, f.join(""))
	f.runFor(settleTime)
	require.Equal(t, []int{30, 30, 0}, countShards(workers...))
	require.Equal(t, uint32(1), f.getInfo().MovingCount)
	require.Empty(t, f.listConditions())

	f.runFor(30 * time.Second)
	require.Equal(t, []int{30, 16, 14}, countShards(workers...), "the others balance among themselves")
	require.Equal(t, []string{"shard_moves_stuck"}, f.listConditions())
	workers[0].isStuck = false
	f.settle()
	f.requireBalance(workers...)
	require.Empty(t, f.listConditions())
}

func TestShardsBeyondTheLimitPerWorkerAreReportedAsUnowned(t *testing.T) {
	f := newFleet(t, "shard_count:10 max_shards_per_worker:4")
	workers := f.start(2)
	require.Equal(t, []int{4, 4}, countShards(workers...))
	require.Equal(t, []string{"shards_unowned"}, f.listConditions())
	f.changeGroup("CONFIGURE settings{max_shards_per_worker:3}")
	f.settle()
	require.Equal(t, uint32(4), f.getInfo().UnownedCount)
	f.changeGroup("CONFIGURE settings{max_shards_per_worker:0}")
	f.settle()
	f.requireBalance(workers...)
	require.Empty(t, f.listConditions())
}

func TestFailingWorkerIsAvoidedForADoublingTime(t *testing.T) {
	f := newFleet(t, "shard_count:12")
	workers := f.start(3)
	for _, backoff := range []time.Duration{time.Minute, 2 * time.Minute} {
		f.reportFailures(workers[0])
		f.runFor(backoff - clockStep)
		f.requireBalance(workers[1:]...)
		require.Equal(t, []string{"shard_handlers_failing"}, f.listConditions())
		f.runFor(clockStep)
		require.Equal(t, 1, workers[0].shardCount)
		f.runFor(trialPeriod)
		f.requireBalance(workers...)
	}
}

func TestLastHealthyWorkerDoesNotGetEveryShard(t *testing.T) {
	f := newFleet(t, "shard_count:100")
	workers := f.start(20)
	for _, w := range workers[1:] {
		f.reportFailures(w)
	}
	f.runFor(time.Second)
	require.Equal(t, 4*5, workers[0].shardCount)
	require.Len(t, f.owners, 100)
}

func TestWorkersQueueBehindExternalHolders(t *testing.T) {
	f := newFleet(t, "shard_count:12")
	external := f.addSession()
	for index := range uint32(12) {
		f.execute(fmt.Sprintf("acquire{path:%q session_id:%d}", wire.GetShardPath(groupPath, index), external.id))
	}
	workers := f.start(1)
	workers = append(workers, f.join(""))
	f.runFor(settleTime)
	require.Equal(t, uint32(12), f.getInfo().ExternalCount)
	f.execute(fmt.Sprintf("close_session{session_id:%d}", external.id))
	f.requireBalance(workers...)
	require.Zero(t, f.unownedReleaseCount)
	require.Zero(t, f.refusalCount)
}

func TestWaitBehindAnExternalHolderLeavesNoOtherShardUnowned(t *testing.T) {
	f := newFleet(t, "shard_count:2 max_shards_per_worker:1")
	external := f.addSession()
	f.execute(fmt.Sprintf("acquire{path:%q session_id:%d}", wire.GetShardPath(groupPath, 0), external.id))
	workers := f.start(2)
	owner := f.workers[f.owners[1]]
	require.NotNil(t, owner)
	f.executeAs(owner, "leave_group", "")
	f.settle()
	require.ElementsMatch(t, []int{0, 1}, countShards(workers...))
	require.Zero(t, owner.shardCount)
	require.Zero(t, f.refusalCount)
}

func TestClaimQuotaCausesNoRefusedCommands(t *testing.T) {
	f := newFleet(t, "shard_count:10")
	f.execute("set_limits{limits{max_lock_claims:6}}")
	workers := f.start(2)
	require.Equal(t, []int{3, 3}, countShards(workers...))
	f.executeAs(workers[0], "leave_group", "")
	f.settle()
	require.Equal(t, []int{0, 6}, countShards(workers...))
	require.Zero(t, f.refusalCount)
}

func TestWorkerCanLeaveWhileTheDisksAreFull(t *testing.T) {
	f := newFleet(t, "shard_count:10")
	workers := f.start(2)
	f.diskPressure = logwire.DiskPressure_DISK_PRESSURE_REFUSE_ACQUIRES
	f.executeAs(workers[0], "leave_group", "")
	f.runFor(time.Second)
	require.EqualValues(t, 1, f.getInfo().WorkerCount)
	f.diskPressure = 0
	f.runFor(time.Second)
	f.requireBalance(workers[1])
	require.Zero(t, f.refusalCount)
}

func TestShardsOfADepartedWorkerMoveWhileAcquiresAreRefused(t *testing.T) {
	f := newFleet(t, "shard_count:10")
	workers := f.start(2)
	f.diskPressure = logwire.DiskPressure_DISK_PRESSURE_REFUSE_ACQUIRES
	f.closeSession(workers[0])
	f.runFor(settleTime)
	knownissue.ExpectFailure(t, "storage-5", countShards(workers[1])[0] == 10)
	f.diskPressure = 0
	f.runFor(time.Second)
	f.requireBalance(workers[1])
}

func TestSuccessorCanLeaveWhileThePinnedOwnerIsStuck(t *testing.T) {
	f := newFleet(t, "shard_count:1")
	f.start(1)[0].isStuck = true
	successor := f.join(`name:"successor"`)
	f.changeGroup(`PIN worker_name:"successor"`)
	f.settle()
	f.changeGroup(`PIN worker_name:"w0"`)
	f.executeAs(successor, "leave_group", "")
	f.settle()
	require.EqualValues(t, 1, f.getInfo().WorkerCount)
}

// Each command waits until the previous one is applied, so their number determines how long new shards are unowned.
func TestResizeTakesFewCommandsAndFewReleases(t *testing.T) {
	const commandCount = 3000/planner.MaxAssignmentsPerPlan + 1
	f := newFleet(t, "shard_count:100")
	workers := f.start(100)
	f.changeGroup("CONFIGURE settings{shard_count:3100}")
	for range commandCount {
		f.submit(f.planner.Plan(f.machine)[0])
	}
	f.requireBalance(workers...)

	f.changeGroup("CONFIGURE settings{shard_count:100}")
	entryCount := len(f.log)
	for range commandCount {
		f.submit(f.planner.Plan(f.machine)[0])
		f.releaseRevokedShards()
	}
	f.requireBalance(workers...)
	require.Less(t, len(f.log)-entryCount, len(workers)+3*commandCount, "expected about one release for each worker")
}

// The shards of one worker are scattered, so a view that read their neighbors too would fall behind a deployment.
func TestViewReadsOnlyTheChangedShards(t *testing.T) {
	f := newFleet(t, "shard_count:2000")
	leaving := f.start(50)[0]
	view := state.GroupView{GroupVersion: state.GroupVersion{Path: groupPath}}
	countReadShards := func() (readCount int) {
		require.True(t, f.machine.UpdateGroupView(&view, func(uint32, state.ShardView) { readCount++ }))
		return readCount
	}
	require.GreaterOrEqual(t, countReadShards(), 2000)
	f.executeAs(leaving, "leave_group", "")
	f.settle()
	require.Equal(t, 40, countReadShards())
}

// changeAtRandom returns the live workers after one random change.
func (f *fleet) changeAtRandom(random *rand.Rand, workers []*worker) []*worker {
	name, index := fmt.Sprintf(`"w%d"`, random.IntN(4)), random.Uint32N(f.getInfo().Settings.GetShardCount())
	if len(workers) == 0 || random.IntN(5) == 0 {
		w := f.join(fmt.Sprintf("name:%s prepares:%t labels:\"zone=%d\"", name, random.IntN(4) > 0, random.IntN(2)))
		w.prepareTime = time.Duration(random.IntN(4)) * time.Second
		return append(workers, w)
	}
	position := random.IntN(len(workers))
	switch w := workers[position]; random.IntN(11) {
	case 0:
		w.isStuck = false
		f.executeAs(w, "leave_group", "")
		return slices.Delete(workers, position, position+1)
	case 1:
		w.isCrashed = true
		return slices.Delete(workers, position, position+1)
	case 2:
		w.isStuck = !w.isStuck
	case 3:
		f.reportFailures(w)
	case 4:
		f.changeGroup(fmt.Sprintf("CONFIGURE settings{shard_count:%d max_shards_per_worker:%d}", 1+random.IntN(150), random.IntN(3)*10))
	case 5:
		f.changeGroup([]string{"CORDON", "UNCORDON"}[random.IntN(2)] + " worker_name:" + name)
	case 6:
		f.changeGroup(fmt.Sprintf("PIN index:%d worker_name:%s", index, name))
	case 7:
		external := f.addSession()
		external.isCrashed = true
		for offset := range uint32(15) {
			f.execute(fmt.Sprintf("acquire{path:%q session_id:%d wait:true}", wire.GetShardPath(groupPath, index+offset), external.id))
		}
	case 8:
		f.changeGroup(fmt.Sprint("DISABLE index:", index))
		f.runFor(time.Second)
		f.changeGroup(fmt.Sprint("ENABLE index:", index))
	default:
		expected := f.execute(`get_group{path:"/g"}`).String() + f.execute(`list_shards{path:"/g"}`).String()
		f.reopen()
		require.Equal(f.tb, expected, f.execute(`get_group{path:"/g"}`).String()+f.execute(`list_shards{path:"/g"}`).String())
	}
	return workers
}

// requireCountsOfMoves compares the counts that entries maintain with the shards of each worker.
func (f *fleet) requireCountsOfMoves() {
	detail, total := f.execute(`get_group{path:"/g"}`).GetGroup(), [3]uint32{}
	shardByIndex := map[uint32]*wire.ShardOwner{}
	for _, shard := range f.execute(`list_shards{path:"/g" filter:ALL}`).GetShards().Owners {
		shardByIndex[shard.Index] = shard
	}
	for _, info := range detail.Workers {
		var movingCount, stuckCount uint32
		for _, shard := range shardByIndex {
			if shard.SessionId == info.SessionId && shard.Revoked {
				movingCount++
			}
			if shard.SessionId == info.SessionId && shard.Stuck {
				stuckCount++
			}
		}
		require.Equal(f.tb, []uint32{movingCount, stuckCount}, []uint32{info.MovingCount, info.StuckCount})
		total = [3]uint32{total[0] + movingCount, total[1] + stuckCount, total[2] + info.PreparingCount}
	}
	require.Equal(f.tb, total, [3]uint32{detail.Info.MovingCount, detail.Info.StuckCount, detail.Info.PreparingCount})
	for _, shard := range shardByIndex {
		if !shard.Revoked && shard.MoveReason != wire.Event_REQUESTED {
			total[2]--
		}
	}
	// The listing omits a shard beyond the shard count while a session outside the group holds it.
	if f.execute(`get_usage{}`).GetUsage().SessionCount == uint64(detail.Info.WorkerCount) {
		require.Zero(f.tb, total[2], "the count of preparations")
	}
}

func TestRandomChangesEndInBalanceAndInEqualReplicas(t *testing.T) {
	seedCount := uint64(20)
	if testing.Short() {
		seedCount = 3
	}
	for seed := range seedCount {
		random, f := rand.New(rand.NewPCG(seed, 0)), newFleet(t, "shard_count:50 max_concurrent_moves:5 release_timeout_ms:3000")
		var workers []*worker
		for range 60 {
			workers = f.changeAtRandom(random, workers)
			f.requireCountsOfMoves()
			if random.IntN(2) == 0 {
				f.runFor(time.Duration(random.IntN(3)) * time.Second)
			}
		}
		f.changeGroup("CONFIGURE settings{max_shards_per_worker:0}")
		detail := f.execute(`get_group{path:"/g"}`).GetGroup()
		for _, name := range detail.CordonedNames {
			f.changeGroup(fmt.Sprintf("UNCORDON worker_name:%q", name))
		}
		for _, pin := range detail.Pins {
			f.changeGroup(fmt.Sprint("UNPIN index:", pin.Index))
		}
		for _, w := range workers {
			w.isStuck = false
		}
		workers = append(workers, f.join(""))
		for f.runFor(settleTime); f.getInfo().FailingWorkerCount+f.getInfo().PreparingCount > 0; {
			f.runFor(settleTime)
		}
		f.runFor(settleTime + trialPeriod)
		f.requireBalance(workers...)
		require.Zero(t, f.refusalCount, "seed %d", seed)
		require.NoError(t, f.machine.VerifyRecords(func(_, _ []byte) error { return nil }))

		replica, err := state.Open(kv.NewMemoryStore())
		require.NoError(t, err)
		output, err := replica.Apply(f.log, 1)
		require.NoError(t, err)
		require.Equal(t, f.machine.Position().Checksum, output.Position.Checksum, "seed %d", seed)
	}
}

// BenchmarkPlan times the first plan of a new primary, and a later plan that follows a change.
func BenchmarkPlan(b *testing.B) {
	for _, shardCount := range []int{20_000, 200_000} {
		f := newFleet(b, fmt.Sprint("shard_count:", shardCount))
		f.executeAs(f.start(6000)[0], "leave_group", "")
		b.Run(fmt.Sprint("first/", shardCount), func(b *testing.B) {
			for b.Loop() {
				require.Len(b, new(planner.Planner).Plan(f.machine), 1)
			}
		})
		b.Run(fmt.Sprint("later/", shardCount), func(b *testing.B) {
			b.ReportAllocs()
			for b.Loop() {
				f.changeGroup("UNPIN")
				require.Len(b, f.planner.Plan(f.machine), 1)
			}
		})
	}
}

func TestRandomSizesAndLimitsEndInAStableBalance(t *testing.T) {
	for workerCount := 1; workerCount <= 13; workerCount++ {
		random, f := rand.New(rand.NewPCG(uint64(workerCount), 0)), newFleet(t, "shard_count:1 rebalance_delay_ms:0")
		workers := f.start(workerCount)
		for range 10 {
			shardCount, limit := 1+random.IntN(40), random.IntN(1+random.IntN(21))
			f.changeGroup(fmt.Sprintf("CONFIGURE settings{shard_count:%d max_shards_per_worker:%d}", shardCount, limit))
			f.settle()
			if limit > 0 {
				shardCount = min(shardCount, limit*workerCount)
			}
			shardCounts := countShards(workers...)
			require.Len(t, f.owners, shardCount)
			require.LessOrEqual(t, slices.Max(shardCounts)-slices.Min(shardCounts), 1, shardCounts)
			f.takeGrantCount()
			f.runFor(time.Second)
			require.Zero(t, f.takeGrantCount())
		}
	}
}
