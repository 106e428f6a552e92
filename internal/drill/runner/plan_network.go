package runner

import (
	"cmp"
	"errors"
	"fmt"
	"slices"

	"github.com/rookline/lockcell/internal/drill/agent"
	"github.com/rookline/lockcell/internal/drill/script"
	"github.com/rookline/lockcell/internal/drill/system"
)

// networkNeeds is what one step requires of the mechanism that injects network faults.
type networkNeeds struct {
	isFault, includesClients bool
	// isShaping means that nftables alone cannot inject the fault.
	isShaping bool
	// distinguishesZones means that the fault depends on the zone of a worker.
	distinguishesZones bool
	// proxyLimitation says why the proxy cannot inject the fault, or is empty.
	proxyLimitation string
}

func getNetworkNeeds(command any) networkNeeds {
	switch command := command.(type) {
	case script.StopNode:
		isSilent := command.Mode == script.StopSilent
		return networkNeeds{isFault: isSilent, includesClients: isSilent}
	case script.Partition:
		return getLinkNeeds(command.Links, false)
	case script.DegradeLink:
		return getLinkNeeds(command.Links, command.Delay.Max > 0 || command.BytesPerSecond > 0)
	case script.DelayZones:
		return networkNeeds{isFault: true, includesClients: true, isShaping: true, distinguishesZones: true}
	case script.LimitLink:
		return networkNeeds{isFault: true, isShaping: true, proxyLimitation: "limit the link of a member"}
	}
	return networkNeeds{}
}

func getLinkNeeds(links script.Links, isShaping bool) networkNeeds {
	isZone := links.Targets[0] == script.TargetZone
	return networkNeeds{
		isFault: true, includesClients: links.IncludesClients || isZone,
		isShaping: isShaping || isZone, distinguishesZones: isZone,
	}
}

// selectNetwork selects the mechanism of the network faults, if the script has any.
func (p *plan) selectNetwork(config *Config) error {
	mechanism := config.Script.Settings.Network
	if config.Inventory != nil {
		mechanism = cmp.Or(mechanism, config.Inventory.Network)
	}
	var proxyErr error
	for step := range config.Script.AllSteps() {
		needs := getNetworkNeeds(step.Command)
		if !needs.isFault {
			continue
		}
		p.open.Network = script.NetworkProxy
		p.open.HasClientFaults = p.open.HasClientFaults || needs.includesClients
		p.shapesMembers = p.shapesMembers || needs.isShaping
		p.shapesWorkers = p.shapesWorkers || needs.isShaping && needs.includesClients
		p.distinguishesZones = p.distinguishesZones || needs.distinguishesZones
		if _, supportsProxy := config.System.(system.PeerIdentifier); !supportsProxy {
			needs.proxyLimitation = "inject the network faults of " + config.System.Name()
		}
		if needs.proxyLimitation != "" && proxyErr == nil {
			proxyErr = config.Script.WrapError(step.Line,
				fmt.Errorf("network proxy cannot %s: use --set network=nftables", needs.proxyLimitation))
		}
	}
	switch {
	case p.open.Network == "":
	case mechanism == script.NetworkNftables || mechanism == "" && proxyErr != nil:
		p.open.Network = script.NetworkNftables
	default:
		p.open.AnnouncesZones = p.distinguishesZones
		return proxyErr
	}
	return nil
}

// usesNamespaces reports whether the run emulates separate machines on the runner's machine.
func (p *plan) usesNamespaces(config *Config) bool {
	return config.Inventory == nil && p.open.Network == script.NetworkNftables
}

// buildOpenRequest returns the request for the agent of m, which needs only the privileges of its roles.
func (p *plan) buildOpenRequest(m InventoryMachine) agent.OpenRequest {
	request, hasMembers := p.open, m.HasReplicas || m.HasGateways
	request.Host = m.Host
	request.NeedsCPULimits = request.NeedsCPULimits && hasMembers
	request.NeedsDiskLimits = request.NeedsDiskLimits && hasMembers
	request.NeedsShaper = request.Network == script.NetworkNftables &&
		(hasMembers && p.shapesMembers || p.runsWorkers(m) && p.shapesWorkers)
	return request
}

// checkZones rejects a step that refers to a zone which the run does not have.
func (p *plan) checkZones(command any) error {
	delay, isDelay := command.(script.DelayZones)
	if len(p.zones) == 0 && (isDelay || slices.Contains(script.ListTargets(command), script.TargetZone)) {
		return errors.New("this step needs zones: pass --set zones=N, or end the lines of the inventory in zone=NAME")
	}
	if !isDelay {
		return nil
	}
	_, err := p.zones.resolveNames(delay.Zones[:]...)
	return err
}
