package server

import (
	"context"
	"sync/atomic"
	"time"

	"github.com/rookline/lockcell/internal/base/clock"
	"github.com/rookline/lockcell/internal/core/node"
	"github.com/rookline/lockcell/internal/core/planner"
	"github.com/rookline/lockcell/internal/core/router"
	"github.com/rookline/lockcell/internal/protocol/wire"
)

const (
	// planInterval is the least pause of a planner without a backlog. It delays the start of a move, not its handover.
	// After a longer round the pause is as long as that round, so a large group that keeps changing takes half a core.
	planInterval = 20 * time.Millisecond
	// applyPollInterval is how often a planner with a backlog checks whether its requests have been applied.
	applyPollInterval = time.Millisecond
)

// runPlanner assigns the shards of all groups whenever this replica is the primary, until ctx ends.
func (s *server) runPlanner(ctx context.Context) {
	var shardPlanner planner.Planner
	var pause atomic.Int64
	// idleIndex, unless it is 0, is that of a state without work. A plan follows from the state, so only a later entry
	// ends the wait.
	var idleIndex atomic.Uint64
	hasWork := func(n *node.Node) bool {
		if n.Core() == nil || !n.Core().IsPrimary() {
			return false
		}
		pause.Store(int64(n.Core().Proposer().GetBulkPause()))
		machine := s.machine.Load()
		return machine.HasShardWorkers() && machine.Position().Index != idleIndex.Load()
	}
	for previous := s.proposeAssignments(ctx, nil); ctx.Err() == nil; {
		if !s.waitUntil(ctx, time.Hour, hasWork) {
			continue
		}
		if shardPlanner.HasBacklog() {
			_ = clock.Sleep(ctx, time.Duration(pause.Load()))
		}
		startedAt, machine := time.Now(), s.machine.Load()
		idleIndex.Store(machine.Position().Index)
		requests := shardPlanner.Plan(machine)
		planDuration := time.Since(startedAt)
		if len(requests) > 0 {
			idleIndex.Store(0)
		}
		unanswered := s.proposeAssignments(ctx, requests)
		if !shardPlanner.HasBacklog() {
			<-unanswered.Done()
			_ = clock.Sleep(ctx, max(planInterval, planDuration))
			continue
		}
		// A response waits until a backup has applied the request too. The next request commits meanwhile.
		<-previous.Done()
		for unanswered.Err() == nil && !shardPlanner.AreRequestsApplied() {
			_ = clock.Sleep(unanswered, applyPollInterval)
		}
		previous = unanswered
		shardPlanner.SetRoundTrip(time.Since(startedAt) - planDuration)
		if current := s.engine.Load(); current != nil && current.space.latest.Load().IsLow() {
			// Assignments take far more space than their log entries, which therefore cause no measurement.
			_ = clock.Sleep(ctx, maintenanceInterval)
		}
	}
}

// proposeAssignments returns a context that ends with ctx, or when all requests are answered. It ignores errors, because
// the next plan follows from the state.
func (s *server) proposeAssignments(ctx context.Context, requests []*wire.Request) context.Context {
	unanswered, finish := context.WithCancel(ctx)
	remainingCount := len(requests) // Only the loop changes it.
	recordResponse := func(*wire.Response) {
		remainingCount--
		if remainingCount == 0 {
			finish()
		}
	}
	for _, request := range requests {
		s.inbox.Put(node.Request{Call: &router.Call{Request: request, Done: recordResponse}})
	}
	if len(requests) == 0 {
		finish()
	}
	return unanswered
}
