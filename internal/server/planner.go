package server

import (
	"context"
	"time"

	"github.com/rookline/lockcell/internal/base/clock"
	"github.com/rookline/lockcell/internal/core/node"
	"github.com/rookline/lockcell/internal/core/planner"
	"github.com/rookline/lockcell/internal/core/router"
	"github.com/rookline/lockcell/internal/protocol/wire"
)

// planInterval is the least pause of a planner without a backlog. It delays the start of a move, not its handover. After a
// longer round the pause is as long as that round, so a large group that keeps changing takes half a core.
const planInterval = 20 * time.Millisecond

// runPlanner assigns the shards of all groups whenever this replica is the primary, until ctx ends.
func (s *server) runPlanner(ctx context.Context) {
	var shardPlanner planner.Planner
	hasWork := func(n *node.Node) bool {
		return n.Core() != nil && n.Core().IsPrimary() && s.machine.Load().HasShardWorkers()
	}
	for ctx.Err() == nil {
		if !s.waitUntil(ctx, time.Hour, hasWork) {
			continue
		}
		startedAt := time.Now()
		requests := shardPlanner.Plan(s.machine.Load())
		planDuration := time.Since(startedAt)
		if s.proposeAssignments(ctx, requests); !shardPlanner.HasBacklog() {
			_ = clock.Sleep(ctx, max(planInterval, planDuration))
		} else if current := s.engine.Load(); current != nil && current.space.latest.Load().IsLow() {
			// Assignments take far more space than their log entries, which therefore cause no measurement.
			_ = clock.Sleep(ctx, maintenanceInterval)
		}
	}
}

// proposeAssignments waits for the responses to requests. It ignores errors, because the next plan follows from the state.
func (s *server) proposeAssignments(ctx context.Context, requests []*wire.Request) {
	responses := make(chan *wire.Response, len(requests))
	for _, request := range requests {
		s.inbox.Put(node.Request{Call: &router.Call{Request: request, Done: func(response *wire.Response) { responses <- response }}})
	}
	for range requests {
		select {
		case <-responses:
		case <-ctx.Done():
		}
	}
}
