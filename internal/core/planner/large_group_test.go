package planner_test

import (
	"flag"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rookline/lockcell/internal/core/planner"
	"github.com/rookline/lockcell/internal/protocol/logwire"
	"github.com/rookline/lockcell/internal/protocol/wire"
)

var (
	largeShardCount  = flag.Int("planner.shards", 1_000_000, "number of shards in BenchmarkLargeGroup")
	largeWorkerCount = flag.Int("planner.workers", 60_000, "number of workers in BenchmarkLargeGroup")
)

// phaseMeter sums the time of a phase of BenchmarkLargeGroup.
type phaseMeter struct {
	*fleet
	planTime, applyTime time.Duration
}

// applyTimed bypasses the fleet's records of the events, which cost more than the entry.
func (m *phaseMeter) applyTimed(body *logwire.Entry) (hasDueWork bool) {
	startedAt := time.Now()
	output := m.applyUnobserved(body)
	m.applyTime += time.Since(startedAt)
	return output.Position.HasDueWork
}

// runFor advances the lease clock in steps of 200 ms, while survivors renew. The planner runs until it is done.
func (m *phaseMeter) runFor(duration time.Duration, survivors []uint64) {
	const step = 200 * time.Millisecond
	for ; duration > 0; duration -= step {
		if duration%(4*time.Second) == 0 {
			for ids := range slices.Chunk(survivors, 1000) {
				renewal := &wire.RenewSessions{SessionIds: ids}
				m.submit(&wire.Request{Operation: &wire.Request_RenewSessions{RenewSessions: renewal}})
			}
		}
		for hasDueWork := m.applyTimed(&logwire.Entry{ClockAdvanceNs: int64(step)}); hasDueWork; {
			hasDueWork = m.applyTimed(&logwire.Entry{})
		}
		for m.runPlanner() {
		}
	}
}

func (m *phaseMeter) runPlanner() (hasRequests bool) {
	startedAt := time.Now()
	requests := m.planner.Plan(m.machine)
	m.planTime += time.Since(startedAt)
	for _, request := range requests {
		m.applyTimed(newEntry(request))
	}
	return len(requests) > 0
}

func (m *phaseMeter) report(b *testing.B, phase string) {
	b.Helper()
	b.ReportMetric(m.planTime.Seconds(), phase+"-plan-s")
	b.ReportMetric(m.applyTime.Seconds(), phase+"-apply-s")
	m.planTime, m.applyTime = 0, 0
}

// BenchmarkLargeGroup times the first assignment, 20 idle seconds, and the crash of a third of the workers.
func BenchmarkLargeGroup(b *testing.B) {
	for b.Loop() {
		m := phaseMeter{fleet: newFleet(b, fmt.Sprint("shard_count:", *largeShardCount))}
		var all, survivors []uint64
		for index := range *largeWorkerCount {
			all = append(all, m.join(fmt.Sprintf(`name:"w%d" prepares:true`, index)).id)
			if index%3 != 0 {
				survivors = append(survivors, all[index])
			}
		}
		m.runFor(8*time.Second, all)
		require.Zero(b, m.getInfo().UnownedCount)
		m.report(b, "first")
		m.runFor(20*time.Second, all)
		m.report(b, "idle")
		m.runFor(6*time.Second, survivors) // The last renewal of the others was 4 s ago.
		m.report(b, "prepare")
		m.runFor(4*time.Second, survivors)
		require.Zero(b, m.getInfo().UnownedCount)
		require.Len(b, survivors, int(m.getInfo().WorkerCount))
		m.report(b, "takeover")
	}
}

// startLargeRound returns a fleet whose planner has made the first of three commands of one round.
func startLargeRound(t *testing.T) (f *fleet, workers []*worker, first *wire.Request) {
	t.Helper()
	const count = 3 * planner.MaxAssignmentsPerPlan
	f = newFleet(t, fmt.Sprint("start_delay_ms:0 shard_count:", count))
	for index := range count {
		workers = append(workers, f.join(fmt.Sprintf(`name:"w%d" labels:"zone=%d"`, index, index%3)))
	}
	requests := f.planner.Plan(f.machine)
	require.Len(t, requests, 1)
	return f, workers, requests[0]
}

func TestRoundOfSeveralCommandsContinuesWithoutReadingTheGroup(t *testing.T) {
	f, workers, first := startLargeRound(t)
	require.Nil(t, f.submit(first).Error)
	late := f.join(`name:"late" weight:100`)
	for range 2 {
		require.Nil(t, f.submit(f.planner.Plan(f.machine)[0]).Error)
	}
	require.Zero(t, late.shardCount)
	f.requireBalance(workers...)
}

func TestLongRoundTripEnlargesTheCommands(t *testing.T) {
	f, _, first := startLargeRound(t)
	require.Nil(t, f.submit(first).Error)
	f.planner.SetRoundTrip(time.Second)
	require.Len(t, f.planner.Plan(f.machine)[0].GetAssignShards().Assignments, 2*planner.MaxAssignmentsPerPlan)
	require.True(t, f.planner.HasBacklog())
}

func TestRoundEndsAtALostCommand(t *testing.T) {
	f, workers, _ := startLargeRound(t)
	f.runFor(time.Second)
	f.requireBalance(workers...)
	require.Zero(t, f.refusalCount)
}

func TestRoundEndsAtAChangeOfTheSettings(t *testing.T) {
	f, workers, first := startLargeRound(t)
	require.Nil(t, f.submit(first).Error)
	f.changeGroup(`CORDON label:"zone=0"`)
	for _, assignment := range f.planner.Plan(f.machine)[0].GetAssignShards().Assignments {
		require.NotZero(t, slices.Index(workers, f.workers[assignment.SessionId])%3, "the receiver is cordoned")
	}
}

func TestDefaultLimitOfMovesFollowsTheShardCount(t *testing.T) {
	for format, expected := range map[uint32]uint32{wire.StateFormat5: 256, wire.StateFormat6: 2000} {
		f := newFleetWithFormat(t, "shard_count:10", format)
		require.EqualValues(t, 256, f.getInfo().Settings.GetMaxConcurrentMoves())
		f.changeGroup("CONFIGURE settings{shard_count:100000}")
		f.reopen()
		require.Equal(t, expected, f.getInfo().Settings.GetMaxConcurrentMoves())
		f.changeGroup("CONFIGURE settings{max_concurrent_moves:256}")
		f.changeGroup("CONFIGURE settings{shard_count:200000}")
		require.EqualValues(t, 256, f.getInfo().Settings.GetMaxConcurrentMoves())
	}
}

// Computing a large round can take longer than the interval at which a group is planned again.
func TestRoundContinuesAfterASlowCommand(t *testing.T) {
	f, _, first := startLargeRound(t)
	f.applyUnobserved(&logwire.Entry{ClockAdvanceNs: int64(time.Second)})
	require.Nil(t, f.submit(first).Error)
	late := f.join(`name:"late" weight:100`)
	require.Nil(t, f.submit(f.planner.Plan(f.machine)[0]).Error)
	require.Zero(t, late.shardCount)
}

func TestRoundOfSeveralCommandsGroupsTheShardsOfAWorker(t *testing.T) {
	const workerCount, shardsPerWorker = 512, 8
	f := newFleet(t, fmt.Sprint("start_delay_ms:0 shard_count:", workerCount*shardsPerWorker))
	for index := range workerCount {
		f.join(fmt.Sprintf(`name:"w%d"`, index))
	}
	shardCounts := map[uint64]int{}
	for _, assignment := range f.planner.Plan(f.machine)[0].GetAssignShards().Assignments {
		shardCounts[assignment.SessionId]++
	}
	require.Len(t, shardCounts, planner.MaxAssignmentsPerPlan/shardsPerWorker)
}

// A large group that does not change is planned rarely, which must not delay the preparations after a crash.
func TestLargeGroupIsPlannedWhenAWorkerMissesItsRenewal(t *testing.T) {
	const workerCount = 20_000
	f := newFleet(t, fmt.Sprint("start_delay_ms:0 rebalance_delay_ms:0 shard_count:", 10))
	var sessionIDs []uint64
	for range workerCount {
		sessionIDs = append(sessionIDs, f.join("").id)
	}
	assignments := f.planner.Plan(f.machine)[0]
	require.Nil(t, f.submit(assignments).Error)
	crashedID := assignments.GetAssignShards().Assignments[0].SessionId
	f.applyUnobserved(&logwire.Entry{ClockAdvanceNs: int64(wire.DefaultSessionLease/2 - 300*time.Millisecond)})
	for ids := range slices.Chunk(slices.DeleteFunc(sessionIDs, func(id uint64) bool { return id == crashedID }), 1000) {
		f.submit(&wire.Request{Operation: &wire.Request_RenewSessions{RenewSessions: &wire.RenewSessions{SessionIds: ids}}})
	}
	require.Empty(t, f.planner.Plan(f.machine))
	f.applyUnobserved(&logwire.Entry{ClockAdvanceNs: int64(301 * time.Millisecond)})
	requests := f.planner.Plan(f.machine)
	require.Len(t, requests, 1)
	require.False(t, f.planner.AreRequestsApplied())
	require.Nil(t, f.submit(requests[0]).Error)
	require.True(t, f.planner.AreRequestsApplied())
}

func TestMassCrashGivesEachReceiverTheShardsOfFewOwners(t *testing.T) {
	const workerCount, shardsPerWorker = 600, 20
	f := newFleet(t, fmt.Sprint("shard_count:", workerCount*shardsPerWorker))
	workers := f.start(workerCount)
	ownerBySequencer := map[uint64]*worker{}
	for _, w := range workers[:workerCount/2] {
		w.isCrashed = true
		for _, grant := range f.listGrants(w) {
			ownerBySequencer[grant.Sequencer] = w
		}
	}
	renewal := new(wire.RenewSessions)
	for _, w := range workers[workerCount/2:] {
		renewal.SessionIds = append(renewal.SessionIds, w.id)
	}
	f.apply(&logwire.Entry{ClockAdvanceNs: int64(wire.DefaultSessionLease/2 + time.Second)})
	f.submit(&wire.Request{Operation: &wire.Request_RenewSessions{RenewSessions: renewal}})
	pairs := map[[2]uint64]bool{}
	for requests := f.planner.Plan(f.machine); len(requests) > 0; requests = f.planner.Plan(f.machine) {
		for _, assignment := range requests[0].GetAssignShards().Assignments {
			pairs[[2]uint64{ownerBySequencer[assignment.Sequencer].id, assignment.SessionId}] = true
		}
		require.Nil(t, f.submit(requests[0]).Error)
	}
	require.Less(t, len(pairs), len(ownerBySequencer)/2)
	f.runFor(wire.DefaultSessionLease / 2)
	f.requireBalance(workers[workerCount/2:]...)
	require.Equal(t, len(ownerBySequencer), f.takeGrantCount())
}

func TestRoundRevokesALimitedNumberOfPreparedShardsByOwner(t *testing.T) {
	const workerCount, shardsPerWorker = 512, 8
	f := newFleet(t, fmt.Sprint("max_concurrent_moves:100000 shard_count:", workerCount*shardsPerWorker))
	for index := range workerCount {
		f.joinPreparing(fmt.Sprintf(`name:"w%d" labels:"zone=%d"`, index, index%2)).prepareTime = 0
	}
	f.runFor(settleTime)
	f.changeGroup(`CORDON label:"zone=0"`)
	for requests := f.planner.Plan(f.machine); len(requests) > 0; requests = f.planner.Plan(f.machine) {
		require.Nil(t, f.submit(requests[0]).Error)
	}
	require.EqualValues(t, workerCount/2*shardsPerWorker, f.getInfo().PreparingCount)
	for _, w := range f.workers {
		f.sendReports(w)
	}
	require.Nil(t, f.submit(f.planner.Plan(f.machine)[0]).Error)
	require.Nil(t, f.submit(f.planner.Plan(f.machine)[0]).Error)
	revokedOwnerCount := 0
	for _, w := range f.workers {
		if slices.ContainsFunc(f.listGrants(w), (*wire.ShardGrant).GetRevoked) {
			revokedOwnerCount++
		}
	}
	require.Equal(t, 2*planner.MaxAssignmentsPerPlan/shardsPerWorker, revokedOwnerCount)
}
