package runner

import (
	"context"
	"slices"

	"github.com/rookline/lockcell/internal/base/clock"
	"github.com/rookline/lockcell/internal/drill/agent"
	"github.com/rookline/lockcell/internal/drill/history"
	"github.com/rookline/lockcell/internal/drill/network"
	"github.com/rookline/lockcell/internal/drill/script"
)

func (c *cell) partitionReplicas(ctx context.Context, command script.Partition) error {
	kind := history.FaultOneWay
	if command.Inbound && command.Outbound {
		kind = history.FaultPartition
	}
	return c.injectLinkFault(ctx, kind, command.Links, network.Condition{IsDropping: true})
}

func (c *cell) degradeLinks(ctx context.Context, command script.DegradeLink) error {
	return c.injectLinkFault(ctx, history.FaultLink, command.Links, network.Condition{
		MinDelay: command.Delay.Min, MaxDelay: command.Delay.Max, LossPercent: command.LossPercent, BytesPerSecond: command.BytesPerSecond,
	})
}

func (c *cell) injectLinkFault(ctx context.Context, kind history.FaultKind, links script.Links, condition network.Condition) error {
	targets, err := c.resolveTargets(ctx, links.Targets...)
	if err != nil {
		return err
	}
	c.recorder.printEvent("%s %s", map[history.FaultKind]string{
		history.FaultPartition: "partition", history.FaultOneWay: "partition one direction of", history.FaultLink: "degrade the links of",
	}[kind], joinNames(targets))
	// The links within a group stay intact. The target all puts each replica in its own group.
	groups := [][]string{listNames(targets)}
	fault := history.Fault{Kind: kind, Start: clock.Now(), IncludesClients: links.IncludesClients}
	var rules network.Rules
	switch links.Targets[0] {
	case script.TargetAll:
		started := c.selectReplicas(func(r *replica) bool { return !r.hasState(stateUnstarted) })
		groups = slices.Collect(slices.Chunk(listNames(started), 1))
		for _, group := range groups {
			rules = append(rules, c.buildRules(group, links, condition)...)
		}
	case script.TargetZone:
		fault.Zone, fault.IncludesClients = c.lastTarget.zone, true
		groups[0] = listNames(c.selectReplicas(func(r *replica) bool { return r.zone == fault.Zone }))
		rules = c.buildZoneRules(fault.Zone, links, condition)
	default:
		rules = c.buildRules(groups[0], links, condition)
	}
	if err := c.addNetworkRules(ctx, rules...); err != nil {
		return err
	}
	for _, fault.Replicas = range groups {
		c.addCondition(activeCondition{}, fault)
	}
	return nil
}

// buildZoneRules applies condition to the selected traffic between zone and the other zones.
func (c *cell) buildZoneRules(zone string, links script.Links, condition network.Condition) network.Rules {
	var others []string
	for _, other := range c.plan.zones {
		if other != zone {
			others = append(others, c.listZoneEndpoints(other)...)
		}
	}
	return buildRulesBetween(c.listZoneEndpoints(zone), others, links, condition)
}

// buildRules applies condition to the selected traffic between group and everything else.
func (c *cell) buildRules(group []string, links script.Links, condition network.Condition) network.Rules {
	others := listNames(c.selectReplicas(func(r *replica) bool { return !slices.Contains(group, r.Name) }))
	if links.IncludesClients {
		others = append(others, network.Clients)
	}
	return buildRulesBetween(group, others, links, condition)
}

func buildRulesBetween(group, others []string, links script.Links, condition network.Condition) (rules network.Rules) {
	if links.Inbound {
		rules = append(rules, network.Rule{From: others, To: group, Condition: condition})
	}
	if links.Outbound {
		rules = append(rules, network.Rule{From: group, To: others, Condition: condition})
	}
	return rules
}

// addNetworkRules applies rules until the next heal.
func (c *cell) addNetworkRules(ctx context.Context, rules ...network.Rule) error {
	c.linkRules = append(c.linkRules, rules...)
	return c.sendNetworkRules(ctx)
}

// setSilenced starts or ends dropping all traffic of targets. heal does not end it.
func (c *cell) setSilenced(ctx context.Context, targets []*replica, isSilenced bool) error {
	hasChanged := false
	for _, r := range targets {
		hasChanged = hasChanged || r.isSilenced != isSilenced
		r.isSilenced = isSilenced
	}
	if !hasChanged {
		return nil
	}
	return c.sendNetworkRules(ctx)
}

func (c *cell) sendNetworkRules(ctx context.Context) error {
	rules := slices.Clone(c.linkRules)
	allTraffic := script.Links{Inbound: true, Outbound: true, IncludesClients: true}
	for _, r := range c.replicas {
		if r.isSilenced {
			rules = append(rules, c.buildRules([]string{r.Name}, allTraffic, network.Condition{IsDropping: true})...)
		}
	}
	return runConcurrently(ctx, c.machines, func(ctx context.Context, m *machine) error {
		_, err := callAgent(ctx, m, agent.SetNetworkRules, rules)
		return err
	})
}
