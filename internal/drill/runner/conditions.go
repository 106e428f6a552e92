package runner

import (
	"context"
	"fmt"
	"slices"

	"github.com/rookline/lockcell/internal/base/clock"
	"github.com/rookline/lockcell/internal/drill/agent"
	"github.com/rookline/lockcell/internal/drill/history"
	"github.com/rookline/lockcell/internal/drill/network"
	"github.com/rookline/lockcell/internal/drill/script"
	"github.com/rookline/lockcell/internal/drill/slowdisk"
)

// This file has the faults that slow members down without stopping them, and heal.

// activeCondition is a fault that heal ends.
type activeCondition struct {
	faultIndex int
	kind       history.FaultKind
	// member is set if a later fault of the same kind and member replaces this one.
	member *replica
	// end is nil for a fault that is part of cell.linkRules.
	end func(context.Context) error
}

// addCondition records a fault that began at start and has taken effect.
func (c *cell) addCondition(next activeCondition, fault history.Fault) {
	c.conditions = slices.DeleteFunc(c.conditions, func(earlier activeCondition) bool {
		isReplaced := next.member != nil && earlier.member == next.member && earlier.kind == fault.Kind
		if isReplaced {
			c.recorder.recordRepair(earlier.faultIndex)
		}
		return isReplaced
	})
	next.kind, next.faultIndex = fault.Kind, c.recorder.recordFault(fault)
	c.conditions = append(c.conditions, next)
}

// limitMembers calls setLimit for each target, with isLimited false at the next heal.
func (c *cell) limitMembers(
	ctx context.Context, kind history.FaultKind, verb string, selectors []script.Target,
	setLimit func(ctx context.Context, r *replica, isLimited bool) error,
) error {
	targets, err := c.resolveTargets(ctx, selectors...)
	if err != nil {
		return err
	}
	c.recorder.printEvent("%s %s", verb, joinNames(targets))
	start := clock.Now()
	err = runConcurrently(ctx, targets, func(ctx context.Context, r *replica) error { return setLimit(ctx, r, true) })
	if err != nil {
		return err
	}
	for _, r := range targets {
		c.addCondition(
			activeCondition{member: r, end: func(ctx context.Context) error { return setLimit(ctx, r, false) }},
			history.Fault{Kind: kind, Replicas: []string{r.Name}, Start: start})
	}
	return nil
}

func (c *cell) slowMembers(ctx context.Context, command script.SlowNode) error {
	return c.limitMembers(ctx, history.FaultSlow, "slow down", command.Targets,
		func(ctx context.Context, r *replica, isLimited bool) error {
			request := agent.SlowRequest{Replica: r.Name}
			if isLimited {
				request.Percent, request.Period = command.Percent, command.Period
			}
			_, err := callAgent(ctx, r.machine, agent.SlowReplica, request)
			return err
		})
}

func (c *cell) limitDisks(ctx context.Context, command script.LimitDisk) error {
	return c.limitMembers(ctx, history.FaultDiskLimit, "limit the disk of", command.Targets,
		func(ctx context.Context, r *replica, isLimited bool) error {
			request := agent.LimitDiskRequest{Replica: r.Name}
			if isLimited {
				request.Limit = slowdisk.Limit{
					BytesPerSecond: command.BytesPerSecond,
					SyncsPerSecond: command.SyncsPerSecond,
				}
			}
			_, err := callAgent(ctx, r.machine, agent.LimitDisk, request)
			return err
		})
}

func (c *cell) limitLinks(ctx context.Context, command script.LimitLink) error {
	targets, err := c.resolveTargets(ctx, command.Targets...)
	if err != nil {
		return err
	}
	c.recorder.printEvent("limit the link of %s", joinNames(targets))
	limit := network.LinkLimit{BytesPerSecond: command.BytesPerSecond, PacketsPerSecond: command.PacketsPerSecond}
	start := clock.Now()
	if err := c.addNetworkRules(ctx, network.Rule{From: listNames(targets), LinkLimit: limit}); err != nil {
		return err
	}
	for _, r := range targets {
		fault := history.Fault{Kind: history.FaultLinkLimit, Replicas: []string{r.Name}, Start: start}
		c.addCondition(activeCondition{member: r}, fault)
	}
	return nil
}

func (c *cell) delayZones(ctx context.Context, command script.DelayZones) error {
	zones, err := c.plan.zones.resolveNames(command.Zones[:]...)
	if err != nil {
		return err
	}
	c.recorder.printEvent("delay the traffic between the zones %s and %s", zones[0], zones[1])
	first, second := c.listZoneEndpoints(zones[0]), c.listZoneEndpoints(zones[1])
	delay := network.Condition{MinDelay: command.Delay.Min, MaxDelay: command.Delay.Max}
	start := clock.Now()
	err = c.addNetworkRules(
		ctx,
		network.Rule{
			From:      first,
			To:        second,
			Condition: delay,
		},
		network.Rule{From: second, To: first, Condition: delay},
	)
	if err == nil {
		members := listNames(c.selectReplicas(func(r *replica) bool { return slices.Contains(zones, r.zone) }))
		c.addCondition(activeCondition{}, history.Fault{Kind: history.FaultZoneDelay, Replicas: members, Start: start})
	}
	return err
}

// healConditions ends every fault of the network, and every limit that is not that of limitcpu.
func (c *cell) healConditions(ctx context.Context) error {
	if len(c.conditions) == 0 {
		return nil
	}
	c.recorder.printEvent("heal")
	conditions := c.conditions
	c.conditions = nil
	for _, ended := range conditions {
		c.recorder.recordRepair(ended.faultIndex)
	}
	conditions = slices.DeleteFunc(conditions, func(ended activeCondition) bool { return ended.end == nil })
	err := runConcurrently(
		ctx,
		conditions,
		func(ctx context.Context, ended activeCondition) error { return ended.end(ctx) },
	)
	if err != nil || len(c.linkRules) == 0 {
		return err
	}
	c.linkRules = nil
	return c.sendNetworkRules(ctx)
}

// sendEndpoints tells each machine that has a shaper which member or zone is at which address.
func (c *cell) sendEndpoints(ctx context.Context, machines []*machine, workerZones map[*machine]string) error {
	var endpoints []network.Endpoint
	for _, m := range machines {
		endpoint := network.Endpoint{Name: network.FormatZoneClients(workerZones[m])}
		if members := c.selectReplicas(func(r *replica) bool { return r.machine == m }); len(members) > 0 {
			endpoint = agent.DescribeEndpoint(members[0].Member)
		} else if !m.HasWorkers {
			continue
		}
		endpoint.Address = m.ShaperAddress
		if !endpoint.Address.IsValid() {
			continue
		}
		if slices.ContainsFunc(
			endpoints,
			func(other network.Endpoint) bool { return other.Address == endpoint.Address },
		) {
			return fmt.Errorf("network nftables needs an address for each machine, but two have %s", endpoint.Address)
		}
		endpoints = append(endpoints, endpoint)
		if m.HasWorkers {
			c.machines = append(c.machines, m)
		}
	}
	if len(endpoints) == 0 {
		return nil
	}
	return runConcurrently(ctx, c.machines, func(ctx context.Context, m *machine) error {
		_, err := callAgent(ctx, m, agent.SetEndpoints, endpoints)
		return err
	})
}
