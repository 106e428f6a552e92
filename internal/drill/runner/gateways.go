package runner

import (
	"cmp"
	"context"
	"fmt"
	"slices"

	"github.com/rookline/lockcell/internal/drill/agent"
	"github.com/rookline/lockcell/internal/drill/script"
	"github.com/rookline/lockcell/internal/drill/system"
	"github.com/rookline/lockcell/internal/drill/workload"
	"github.com/rookline/lockcell/internal/protocol/wire"
)

// startGateways starts the next gateway-only members and adds them to the cell.
func (c *cell) startGateways(ctx context.Context, command script.StartGateways) error {
	gateways := c.selectReplicas(func(r *replica) bool { return r.IsGatewayOnly && r.hasState(stateUnstarted) })
	gateways = gateways[:command.Count]
	if command.Count == 0 {
		return nil
	}
	c.recorder.printEvent("add the gateway-only members %s", joinNames(gateways))
	if err := startFirstProcesses(ctx, gateways); err != nil {
		return err
	}
	for _, gateway := range gateways {
		if err := c.changeMembership(ctx, wire.Administer_ADD_MEMBER, gateway); err != nil {
			return err
		}
	}
	if !command.WaitsUntilReady {
		return nil
	}
	return c.waitUntilHealthy(ctx, recoveryTimeout)
}

// changeMembership adds or removes a running member, unless it is a gateway that joins and leaves by itself. The
// gateways of a --server-binary of release 65b3af6 do not.
func (c *cell) changeMembership(ctx context.Context, action wire.Administer_Action, member *replica) error {
	if member.IsGatewayOnly {
		var status system.Status
		err := waitUntil(ctx, stepTimeout, "get the status of "+member.Name, func(ctx context.Context) (err error) {
			status, err = c.observeReplica(ctx, member)
			return cmp.Or(err, requireAnswer(status))
		})
		if err != nil || status.IsSubscriber {
			return err
		}
	}
	return c.administerCell(ctx, action, member)
}

func requireAnswer(status system.Status) error {
	if status.Version == "" {
		return fmt.Errorf("no answer: %s", status.Problem)
	}
	return nil
}

func startFirstProcesses(ctx context.Context, members []*replica) error {
	return runConcurrently(ctx, members, func(ctx context.Context, r *replica) error {
		r.mutex.Lock()
		defer r.mutex.Unlock()
		r.state = stateRunning
		return r.applyAction(ctx, agent.ActionStart)
	})
}

// listEndpoints returns the members with which new workers are configured. selection is script.Settings.Endpoints.
func (c *cell) listEndpoints(selection string) []workload.Replica {
	var voters, standbys, gateways []workload.Replica
	for _, r := range c.replicas {
		switch {
		case r.IsStandby:
			standbys = append(standbys, *r.describeForWorkers())
		case !r.IsGatewayOnly:
			voters = append(voters, *r.describeForWorkers())
		case !r.hasState(stateUnstarted):
			gateways = append(gateways, *r.describeForWorkers())
		}
	}
	switch {
	case selection == script.EndpointsAll:
		return slices.Concat(voters, gateways, standbys)
	case selection == script.EndpointsReplicas || len(gateways) == 0:
		return append(voters, standbys...)
	default:
		return append(gateways, standbys...)
	}
}
