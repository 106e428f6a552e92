package runner

import (
	"cmp"
	"context"
	"fmt"
	"slices"

	"github.com/rookline/lockcell/internal/drill/agent"
	"github.com/rookline/lockcell/internal/drill/history"
	"github.com/rookline/lockcell/internal/drill/system"
	"github.com/rookline/lockcell/internal/network/pki"
)

// assignMachines returns the machine of each of memberCount members. It takes the machines with hasRole in turn.
func assignMachines(machines []*machine, memberCount int, hasRole func(*machine) bool) []*machine {
	eligible := slices.DeleteFunc(slices.Clone(machines), func(m *machine) bool { return !hasRole(m) })
	assigned := make([]*machine, memberCount)
	for index := range assigned {
		assigned[index] = eligible[index%len(eligible)]
	}
	return assigned
}

// createMembers reserves the addresses of every member that the script ever starts, because network filters need them all.
func (c *cell) createMembers(ctx context.Context, machines []*machine) error {
	replicaCount, gatewayIndex := c.plan.replicaCount, c.plan.replicaCount+c.plan.standbyCount
	assigned := slices.Concat(
		assignMachines(machines, gatewayIndex, func(m *machine) bool { return m.HasReplicas }),
		assignMachines(machines, c.plan.gatewayCount, func(m *machine) bool { return m.HasGateways }),
	)
	userCountByHost := map[string]int{}
	for _, m := range machines {
		if m.HasWorkers {
			userCountByHost[m.Host]++
		}
		if slices.Contains(assigned, m) {
			c.machines = append(c.machines, m)
		}
	}
	for _, m := range assigned {
		userCountByHost[m.Host]++
	}
	var members []system.Member
	for index, m := range assigned {
		request := agent.CreateReplicaRequest{Index: index, HasOwnMachine: userCountByHost[m.Host] == 1 && !agent.IsLoopback(m.Host)}
		if index >= gatewayIndex {
			request.Index, request.IsGatewayOnly = index-gatewayIndex, true
		} else if index >= replicaCount {
			request.Index, request.IsStandby = index-replicaCount, true
		}
		if request.Zone = m.Zone; !request.IsStandby { // The zones of a script are those of the voters' region.
			request.Zone = cmp.Or(m.Zone, c.plan.zones.selectInTurn(request.Index))
		}
		member, err := c.createMember(ctx, m, request)
		if err != nil {
			return err
		}
		members = append(members, member)
		c.replicas = append(c.replicas, &replica{Member: member, machine: m, zone: request.Zone, state: stateUnstarted})
	}
	c.recorder.update(func(run *history.Run) {
		run.Replicas, run.Gateways = listNames(c.replicas[:replicaCount]), listNames(c.replicas[gatewayIndex:])
		run.Standbys = listNames(c.replicas[replicaCount:gatewayIndex])
		run.ZoneByMember = map[string]string{}
		for _, r := range c.selectReplicas(func(r *replica) bool { return r.zone != "" }) {
			run.ZoneByMember[r.Name] = r.zone
		}
	})
	return runConcurrently(ctx, c.machines, func(ctx context.Context, m *machine) error {
		_, err := callAgent(ctx, m, agent.SetMembers, members)
		return err
	})
}

// createMember adds the credentials to request and sends it to m.
func (c *cell) createMember(ctx context.Context, m *machine, request agent.CreateReplicaRequest) (member system.Member, err error) {
	name, role := request.FormatMemberName(), pki.RoleReplica
	if request.IsStandby {
		role = pki.RoleStandby
	}
	request.Operator, err = c.plan.issueCredentials("drill-operator", pki.RoleOperator)
	if err != nil {
		return member, err
	}
	request.Replica, err = c.plan.issueCredentials(name, role, m.Host, agent.LoopbackHost)
	if err != nil {
		return member, err
	}
	member, err = callAgent(ctx, m, agent.CreateReplica, request)
	if err != nil {
		return member, fmt.Errorf("create replica %s: %w", name, err)
	}
	return member, nil
}
