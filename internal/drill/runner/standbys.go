package runner

import (
	"context"
	"fmt"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/rookline/lockcell/internal/base/clock"
	"github.com/rookline/lockcell/internal/cli/promotion"
	"github.com/rookline/lockcell/internal/drill/agent"
	"github.com/rookline/lockcell/internal/drill/history"
	"github.com/rookline/lockcell/internal/drill/script"
	"github.com/rookline/lockcell/internal/drill/system"
	"github.com/rookline/lockcell/internal/protocol/wire"
)

// isVoter reports whether r is a voter of the current cell. It is safe for concurrent use.
func (c *cell) isVoter(r *replica) bool {
	return !r.IsGatewayOnly && r.IsStandby == c.isPromoted.Load()
}

// isReplaced reports whether r is a voter of the cell that the promotion has replaced.
func (c *cell) isReplaced(r *replica) bool {
	return !r.IsGatewayOnly && !r.IsStandby && c.isPromoted.Load()
}

// startStandbys starts the next count standby members, and returns when they have caught up.
func (c *cell) startStandbys(ctx context.Context, count int) error {
	standbys := c.selectReplicas(func(r *replica) bool { return r.IsStandby && r.hasState(stateUnstarted) })[:count]
	c.recorder.printEvent("add the standby members %s", joinNames(standbys))
	if err := startFirstProcesses(ctx, standbys); err != nil {
		return err
	}
	return c.waitUntilHealthy(ctx, recoveryTimeout)
}

// recordStandbySample omits the catch-up after a start. It is safe for concurrent use.
func (c *cell) recordStandbySample(r *replica, status system.Status, requestedAt time.Duration) {
	if status.IsStandby && status.IsReady {
		r.hasCaughtUp.Store(true)
	}
	if status.IsStandby && r.hasCaughtUp.Load() {
		sample := history.StandbySample{Time: requestedAt, Revision: status.Revision}
		c.recorder.update(func(run *history.Run) { run.StandbySamples = append(run.StandbySamples, sample) })
	}
}

// promoteStandbys takes the steps of "lockcell promote" through the agents.
func (c *cell) promoteStandbys(ctx context.Context, command script.Promote) error {
	standbys := c.selectReplicas(func(r *replica) bool { return r.IsStandby })
	c.recorder.printEvent("promote %s", joinNames(standbys))
	ctx, cancel := context.WithTimeout(ctx, recoveryTimeout)
	defer cancel()
	start := clock.Now()
	result, err := promotion.Run(ctx, promotion.Options{
		Endpoints: listNames(standbys), Call: c.sendPromotionRequest,
		IsPlanned: command.IsPlanned, GrantDelay: command.GrantDelay,
	})
	if err != nil {
		return fmt.Errorf("promote: %w", err)
	}
	revision := result.Status.GetPromotion().GetRevision()
	c.recorder.update(func(run *history.Run) {
		run.Promotion = &history.Promotion{
			Start: start, End: clock.Now(), Revision: revision,
			IsPlanned: command.IsPlanned, GrantDelay: command.GrantDelay,
		}
		c.termOffset.Store(run.Primaries[len(run.Primaries)-1].Term)
		c.isPromoted.Store(true)
	})
	c.recorder.printEvent("the new cell has the history up to revision %d", revision)
	_, err = c.waitForPrimary(ctx, stepTimeout)
	return err
}

func (c *cell) sendPromotionRequest(ctx context.Context, name string, request *wire.Request) (*wire.Response, error) {
	encoded, err := proto.Marshal(request)
	if err != nil {
		return nil, err
	}
	members := c.selectReplicas(func(r *replica) bool { return r.Name == name })
	if len(members) == 0 {
		return nil, fmt.Errorf("no member is named %q", name)
	}
	encoded, err = callAgent(ctx, members[0].machine, agent.SendPromotionRequest,
		agent.PromotionRequest{Replica: name, Request: encoded})
	if err != nil {
		return nil, err
	}
	response := new(wire.Response)
	return response, proto.Unmarshal(encoded, response)
}
