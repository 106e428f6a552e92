package clientcore

import (
	"cmp"
	"slices"
)

// An endpoint has one socket. If it is a load balancer, a socket that leads to a failed replica hides all the others.
// While no gateway serves, the pool therefore dials the same address again as a spare endpoint, like any other member.

// mayBeLoadBalancer reports whether another connection to the address of e could reach a voter for which the pool has
// no endpoint.
func (p *Pool) mayBeLoadBalancer(e *endpoint) bool {
	configuredIndex := slices.Index(p.config.Endpoints, e.address)
	if p.config.DisableProbes || p.cellID == 0 || configuredIndex < 0 || e.isStandbyMember {
		return false
	}
	return !p.isMemberAddress(e.address) && (len(p.endpoints) == 1 ||
		p.slots[configuredIndex].hasChangedMember || p.countDistinctVoters() < p.countListedVoters())
}

// isMemberAddress reports whether exactly one member advertises address. Without a directory, the pool assumes so.
func (p *Pool) isMemberAddress(address string) bool {
	advertiserCount := 0
	for _, member := range p.directory.GetMembers() {
		if member.ClientAddress == address {
			advertiserCount++
		}
	}
	return advertiserCount == 1 || (p.directory == nil && len(p.endpoints) > 1)
}

// countDistinctVoters counts the endpoints at which the same voter last answered as one.
func (p *Pool) countDistinctVoters() int {
	names := make(map[string]bool)
	for _, e := range p.endpoints {
		if !e.isLearned || !e.isGatewayOnly {
			names[cmp.Or(e.memberName, e.address)] = true
		}
	}
	return len(names)
}

// addSpareEndpoints returns an idle spare endpoint for each load balancer whose socket is in use, and creates those
// that are missing.
func (p *Pool) addSpareEndpoints() (spares []*endpoint) {
	for _, e := range p.getConfiguredEndpoints() {
		if e.isIdle() || !p.mayBeLoadBalancer(e) {
			continue
		}
		isSpare := func(spare *endpoint) bool { return spare.isSpare && spare.address == e.address && spare.isIdle() }
		index := slices.IndexFunc(p.slots, isSpare)
		if index < 0 {
			index = len(p.slots)
			p.slots = append(p.slots, p.newEndpoint(index, e.address, memberInfo{isLearned: true, isSpare: true}))
		}
		// The address takes its turn after the other endpoints, although this spare may never have failed.
		for _, other := range p.slots {
			if other.address == e.address {
				p.slots[index].retryAt = max(p.slots[index].retryAt, other.dialedAt)
			}
		}
		spares = append(spares, p.slots[index])
	}
	return spares
}
