package clientcore

import (
	"cmp"
	"slices"
	"time"
)

// An endpoint has one socket. If it is a load balancer, a socket that leads to a failed replica hides all the others. While no gateway
// serves, the pool therefore dials the same address again as a spare endpoint. The first socket stays open, because its gateway may only
// be slow. A spare endpoint is learned and not listed, so its connection is closed once it is neither active nor in use.

// mayBeLoadBalancer reports whether another connection to the address of e could reach a voter for which the pool has no endpoint.
func (p *Pool) mayBeLoadBalancer(e *endpoint) bool {
	configuredIndex := slices.Index(p.config.Endpoints, e.address)
	if p.config.DisableProbes || p.cellID == 0 || configuredIndex < 0 {
		return false
	}
	voterCount, advertiserCount := 0, 0
	for _, member := range p.directory.GetMembers() {
		if !member.GatewayOnly {
			voterCount++
		}
		if member.ClientAddress == e.address {
			advertiserCount++
		}
	}
	return advertiserCount != 1 && (len(p.endpoints) == 1 || p.slots[configuredIndex].hasChangedMember || p.countDistinctEndpoints() < voterCount)
}

// countDistinctEndpoints counts the endpoints at which the same member last answered as one.
func (p *Pool) countDistinctEndpoints() int {
	names := make(map[string]bool)
	for _, e := range p.endpoints {
		names[cmp.Or(e.memberName, e.address)] = true
	}
	return len(names)
}

// mustFindServingGateway reports whether e is the pool's last means to reach another replica behind a load balancer.
func (p *Pool) mustFindServingGateway(e *endpoint) bool {
	return (e.isSpare || len(p.endpoints) == 1) && p.mayBeLoadBalancer(e)
}

// GetDialHedgeInterval returns how often Host.Dial should open another socket for the endpoint at index while none has been
// answered, or Never. A load balancer may select a paused replica.
func (p *Pool) GetDialHedgeInterval(index int) time.Duration {
	if !p.mustFindServingGateway(p.slots[index]) {
		return Never
	}
	return p.scaleToLease(dialDelay)
}

// addSpareEndpoints returns the spare endpoint of each load balancer whose socket is in use, and creates those that are missing.
func (p *Pool) addSpareEndpoints() (spares []*endpoint) {
	for _, e := range p.getConfiguredEndpoints() {
		isRedialed := (e.connection == nil || !e.connection.status.GetServing()) && p.mustFindServingGateway(e)
		if !p.isAccepted(e) || isRedialed || !p.mayBeLoadBalancer(e) {
			continue
		}
		index := slices.IndexFunc(p.slots, func(spare *endpoint) bool { return spare.isSpare && spare.address == e.address })
		if index < 0 {
			index = len(p.slots)
			p.slots = append(p.slots, &endpoint{index: index, address: e.address, memberInfo: memberInfo{isLearned: true, isSpare: true}})
		}
		spares = append(spares, p.slots[index])
	}
	return spares
}
