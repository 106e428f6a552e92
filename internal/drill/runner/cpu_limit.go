package runner

import (
	"context"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/rookline/lockcell/internal/drill/agent"
	"github.com/rookline/lockcell/internal/drill/script"
)

// limitedStatusInterval is the time between two status requests to a replica with a CPU limit.
const limitedStatusInterval = 5 * time.Second

func (c *cell) limitCPU(ctx context.Context, command script.LimitCPU) error {
	targets, err := c.resolveTargets(ctx, script.TargetAll)
	if err != nil {
		return err
	}
	if command.Percent == 0 {
		targets = c.replicas // A stopped replica keeps its limit for its next start.
	}
	c.isCPULimited.Store(command.Percent > 0)
	var calls errgroup.Group
	for _, target := range targets {
		request := agent.LimitCPURequest{Replica: target.Name, Percent: command.Percent, MeasurementTime: command.MeasurementTime}
		calls.Go(func() error {
			coreCount, err := callAgent(ctx, target.machine, agent.LimitCPU, request)
			if coreCount > 0 {
				c.recorder.printEvent("%s is limited to %.3f cores", target.Name, coreCount)
			}
			return err
		})
	}
	return calls.Wait()
}
