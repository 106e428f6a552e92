package runner

import (
	"fmt"

	"github.com/rookline/lockcell/internal/drill/agent"
	"github.com/rookline/lockcell/internal/drill/network"
)

// countWorkerMachines returns how many machines separate the workers of each zone, and the bystanders.
func (p *plan) countWorkerMachines() int {
	if p.open.HasBystander {
		return max(len(p.workerZones), 1) + 1
	}
	return max(len(p.workerZones), 1)
}

// countCores returns the cores for the worker processes of m. The namespaces of one machine share its cores.
func (w *workerPool) countCores(m *machine) int {
	if m.namespace == nil {
		return m.CoreCount
	}
	return max(m.CoreCount/max(len(w.plan.workerZones), 1), 1)
}

// listNamespaceRoles returns the machines that network nftables needs. The first one is for workers.
func (p *plan) listNamespaceRoles() (roles []InventoryMachine) {
	for range p.countWorkerMachines() {
		roles = append(roles, InventoryMachine{HasWorkers: true})
	}
	for index := range p.replicaCount + p.standbyCount + p.gatewayCount {
		isGateway := index >= p.replicaCount+p.standbyCount
		roles = append(roles, InventoryMachine{HasReplicas: !isGateway, HasGateways: isGateway})
	}
	return roles
}

// startNamespaceAgents emulates an inventory on this machine, with an agent in each of several network namespaces.
func (r *Runner) startNamespaceAgents() (err error) {
	r.router, err = network.NewRouter()
	if err != nil {
		return fmt.Errorf("network nftables on one machine: %w", err)
	}
	for index, role := range r.plan.listNamespaceRoles() {
		host, err := r.router.AddHost()
		if err != nil {
			return err
		}
		role.Host = host.Address.String()
		m := &machine{InventoryMachine: role, isLocal: true, namespace: &host}
		m.client, m.waitForCleanup, err = agent.StartInNamespace(
			r.config.buildLocalAgentConfig(), host, fmt.Sprint("agent-", index))
		if err != nil {
			return err
		}
		r.machines = append(r.machines, m)
	}
	return nil
}
