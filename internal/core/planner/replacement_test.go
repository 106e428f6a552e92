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

const (
	// replacementPeriodPerShard is the rate of the drill shard-migration: 2 minutes for 1,000,000 shards.
	replacementPeriodPerShard = 120 * time.Microsecond
	// planPause is the least pause of the server's planner without a backlog.
	planPause = 20 * time.Millisecond
)

var (
	commandRoundTrip = flag.Duration("planner.roundtrip", 10*time.Millisecond, "of a command in BenchmarkReplacement")
	plannerSlowdown  = flag.Int("planner.slowdown", 1, "factor for the time of the planner in BenchmarkReplacement")
)

// replacement is a fleet whose lease clock advances by the real time of the planner. Applying takes no time.
type replacement struct {
	*fleet
	// liveIDs holds the sessions that renew. The first leftCount have been asked to leave.
	liveIDs    []uint64
	leftCount  int
	renewedAt  time.Duration
	answers    []timedRequest
	grantCount int
	planTime   time.Duration
}

type timedRequest struct {
	dueAt   time.Duration
	request *wire.Request
}

func (r *replacement) getClock() time.Duration { return r.machine.Position().LeaseClock }

// applyRequest also lets the workers answer: revocations at once, and preparations after prepareTime.
func (r *replacement) applyRequest(request *wire.Request) {
	output := r.applyUnobserved(newEntry(request))
	r.log[len(r.log)-1].Body = nil
	for _, event := range output.Events.NewMessages() {
		switch index := event.Group.GetIndex(); event.Type {
		case wire.Event_SHARD_GRANTED:
			r.grantCount++
		case wire.Event_SHARD_REVOKED:
			r.applyRequest(&wire.Request{Operation: &wire.Request_ReleaseShards{ReleaseShards: &wire.ReleaseShards{
				Path: groupPath, SessionId: event.SessionId,
				Grants: []*wire.ShardGrant{{Index: index, Sequencer: event.Sequencer}},
			}}})
		case wire.Event_SHARD_PREPARE:
			r.answers = append(r.answers, timedRequest{r.getClock() + prepareTime, &wire.Request{
				Operation: &wire.Request_ReportPreparations{ReportPreparations: &wire.ReportPreparations{
					Path: groupPath, SessionId: event.SessionId,
					Preparations: []*wire.ShardPreparation{{Index: index, Revision: event.Revision}},
				}},
			}})
		default:
		}
	}
}

func (r *replacement) addWorker() {
	r.liveIDs = append(r.liveIDs, r.join(fmt.Sprintf(`name:"w%d" prepares:true`, len(r.liveIDs))).id)
}

// runStep makes one call of Plan.
func (r *replacement) runStep() {
	startedAt := time.Now()
	requests := r.planner.Plan(r.machine)
	duration := time.Since(startedAt) * time.Duration(*plannerSlowdown)
	r.planTime += duration
	for _, request := range requests {
		r.applyRequest(request)
	}
	if !r.planner.HasBacklog() {
		duration += max(planPause, duration)
	} else {
		r.planner.SetRoundTrip(*commandRoundTrip)
	}
	r.applyUnobserved(&logwire.Entry{ClockAdvanceNs: int64(min(duration+*commandRoundTrip, 2*time.Second))})
	if r.getClock() >= r.renewedAt+3*time.Second {
		r.renewedAt = r.getClock()
		for ids := range slices.Chunk(r.liveIDs, 1000) {
			renewal := &wire.RenewSessions{SessionIds: ids}
			r.applyRequest(&wire.Request{Operation: &wire.Request_RenewSessions{RenewSessions: renewal}})
		}
	}
	for ; len(r.answers) > 0 && r.answers[0].dueAt <= r.getClock(); r.answers = r.answers[1:] {
		r.applyRequest(r.answers[0].request)
	}
}

// A round takes longer the more shards wait for their revocation, so a fixed number for each would let them accumulate.
func TestRevocationsOfARoundGrowWithTheirBacklogAndArePaced(t *testing.T) {
	const shardCount = 16_384
	f := newFleet(t, fmt.Sprint("shard_count:", shardCount))
	leaving := f.start(1)[0]
	successor := f.joinPreparing("")
	successor.prepareTime = 0
	f.executeAs(leaving, "leave_group", "")
	for requests := f.planner.Plan(f.machine); len(requests) > 0; requests = f.planner.Plan(f.machine) {
		require.Nil(t, f.submit(requests[0]).Error)
	}
	f.sendReports(successor)
	for range shardCount / 8 / planner.MaxAssignmentsPerPlan {
		require.Nil(t, f.submit(f.planner.Plan(f.machine)[0]).Error)
		require.False(t, f.planner.HasBacklog())
		f.executeAs(successor, "leave_group", "") // A new round would cancel its preparations.
	}
	require.Len(t, leaving.revoked, shardCount/8)
}

// BenchmarkReplacement replaces every worker at a constant rate, as the drill shard-migration does.
func BenchmarkReplacement(b *testing.B) {
	for b.Loop() {
		r := replacement{fleet: newFleet(b, fmt.Sprint("shard_count:", *largeShardCount))}
		for range *largeWorkerCount {
			r.addWorker()
		}
		for r.grantCount < *largeShardCount {
			r.runStep()
		}
		startedAt := r.getClock()
		interval := replacementPeriodPerShard * time.Duration(*largeShardCount / *largeWorkerCount)
		r.grantCount, r.planTime = 0, 0
		for r.leftCount < *largeWorkerCount || int(r.getInfo().WorkerCount) > *largeWorkerCount {
			dueCount := min(int((r.getClock()-startedAt)/interval), *largeWorkerCount)
			for ; r.leftCount < dueCount; r.leftCount++ {
				r.addWorker()
				r.executeAs(r.workers[r.liveIDs[r.leftCount]], "leave_group", "")
			}
			r.runStep()
		}
		require.Zero(b, r.getInfo().UnownedCount)
		b.ReportMetric((r.getClock() - startedAt).Seconds(), "replacement-s")
		b.ReportMetric(r.planTime.Seconds(), "plan-s")
		b.ReportMetric(float64(r.grantCount)/float64(*largeShardCount), "moves/shard")
	}
}
