package clientcore

import (
	"cmp"
	"net/netip" //nolint:depguard // It only parses addresses.
	"slices"
	"time"

	"github.com/rookline/lockcell/internal/protocol/wire"
)

// maxJoinDuration is the time over which a fleet moves to a new gateway-only member.
const maxJoinDuration = 20 * time.Second

// memberInfo is what the pool has learned about an endpoint from the cell.
type memberInfo struct {
	// memberName is the member that last answered at the address or, before that, the one that advertises it.
	memberName string
	// zone and isGatewayOnly are those of that member in the directory.
	zone          string
	isGatewayOnly bool
	// isStandbyMember is set for a configured address that the directory or its latest hello has named as one.
	isStandbyMember bool
	// hasChangedMember is set once a second member has answered at a configured address.
	hasChangedMember bool
	// isLearned is set unless the endpoint is one of PoolConfig.Endpoints.
	isLearned bool
	// isSpare is set for the second endpoint of a configured address; see load_balancer.go.
	isSpare bool
	// wasReached is set once a dial has succeeded. Until then a learned address may be unreachable from this client.
	wasReached bool
	// isListed is set while the endpoint stands for a member of the directory.
	isListed bool
}

func (p *Pool) getConfiguredEndpoints() []*endpoint { return p.slots[:len(p.config.Endpoints)] }

// learnFromHello processes the hello of a gateway of the pool's cell, or of none.
func (p *Pool) learnFromHello(target *endpoint, hello *wire.ServerHello, now time.Duration) {
	target.wasReached = true
	p.lineage.recordStatus(hello.GetStatus())
	if !target.isLearned {
		name := hello.GetStatus().GetName()
		target.hasChangedMember = target.hasChangedMember || (target.memberName != "" && target.memberName != name)
		target.memberName = name
	}
	p.learnDirectory(hello.GetMemberDirectory(), now)
}

// learnDirectory applies received, which may be nil. A gateway that was removed or cut off has an outdated
// directory, and one from a restarted primary lacks addresses for a moment. Neither makes the pool forget a member.
func (p *Pool) learnDirectory(received *wire.MemberDirectory, now time.Duration) {
	if received != nil && received.MembershipVersion >= p.directory.GetMembershipVersion() {
		merged := &wire.MemberDirectory{MembershipVersion: received.MembershipVersion}
		for _, member := range received.Members {
			merged.Members = append(merged.Members, &wire.MemberAddresses{
				Name: member.Name, GatewayOnly: member.GatewayOnly, Zone: member.Zone,
				ClientAddress: cmp.Or(member.ClientAddress, p.directory.FindMember(member.Name).GetClientAddress()),
			})
		}
		p.directory = merged
		for _, e := range p.getConfiguredEndpoints() {
			e.isStandbyMember = e.isStandbyMember || slices.Contains(received.StandbyAddresses, e.address)
		}
	}
	if !p.config.DisableDiscovery {
		p.updateEndpoints(now)
	}
}

func (p *Pool) forgetDirectory(now time.Duration) {
	p.directory = nil
	clear(p.roundTrips)
	for _, e := range p.getConfiguredEndpoints() {
		e.memberName = ""
	}
	p.updateEndpoints(now)
}

// updateEndpoints derives the endpoints from the directory.
func (p *Pool) updateEndpoints(now time.Duration) {
	for _, e := range p.slots {
		e.isListed = false
	}
	var missing []*wire.MemberAddresses
	for _, member := range p.directory.GetMembers() {
		if e := p.findEndpoint(member); e != nil {
			p.listEndpoint(e, member, now)
		} else if MayFollowAddress(member.ClientAddress, p.config.UsesTLS) {
			missing = append(missing, member)
		}
	}
	for _, member := range missing {
		p.listEndpoint(p.addLearnedEndpoint(member.ClientAddress), member, now)
	}
	p.endpoints, p.hasGatewayOnlyMembers, p.maintainAt = nil, false, now
	for _, e := range p.slots {
		e.isGatewayOnly = e.isGatewayOnly && e.isListed
		p.hasGatewayOnlyMembers = p.hasGatewayOnlyMembers || e.isGatewayOnly
		if !e.isLearned || (e.isListed && e.wasReached) {
			p.endpoints = append(p.endpoints, e)
		}
	}
	p.updateDistances()
}

func (p *Pool) listEndpoint(e *endpoint, member *wire.MemberAddresses, now time.Duration) {
	if member.GatewayOnly && !e.isGatewayOnly {
		// All clients learn of a new member together. One that has just started has no connection worth keeping.
		e.eligibleAt = now + time.Duration(p.phase*float64(min(now-p.createdAt, maxJoinDuration)))
	}
	e.memberName, e.zone, e.isGatewayOnly, e.isListed = member.Name, member.Zone, member.GatewayOnly, true
	e.isStandbyMember = false
}

// findEndpoint returns the endpoint that stands for member, or nil. A configured address, such as that of a proxy,
// takes precedence over the one that the member advertises.
func (p *Pool) findEndpoint(member *wire.MemberAddresses) *endpoint {
	for _, e := range p.slots {
		hasName, hasAddress := e.memberName == member.Name, e.address == member.ClientAddress
		if (hasName && hasAddress) || (!e.isLearned && (hasName || hasAddress)) {
			return e
		}
	}
	return nil
}

// MayFollowAddress reports whether a client may dial an advertised address. Without TLS nothing authenticates the
// directory or the gateway, so requests must not leave the machine on its word.
func MayFollowAddress(address string, usesTLS bool) bool {
	if usesTLS {
		return address != ""
	}
	parsed, err := netip.ParseAddrPort(address)
	return err == nil && parsed.Addr().IsLoopback()
}

// addLearnedEndpoint reuses the index of a former member, so that the slots do not grow with each change of the
// membership.
func (p *Pool) addLearnedEndpoint(address string) *endpoint {
	isFree := func(e *endpoint) bool { return e.isUnlisted() && !e.isSpare && e.isIdle() && e != p.home }
	index := slices.IndexFunc(p.slots, isFree)
	if index < 0 {
		index, p.slots = len(p.slots), append(p.slots, nil)
	}
	p.slots[index] = p.newEndpoint(index, address, memberInfo{isLearned: true})
	return p.slots[index]
}

// isUnlisted reports whether e is a former member or a spare endpoint.
func (e *endpoint) isUnlisted() bool { return e.isLearned && !e.isListed }

func (p *Pool) countListedVoters() (voterCount int) {
	for _, member := range p.directory.GetMembers() {
		if !member.GatewayOnly {
			voterCount++
		}
	}
	return voterCount
}

// countVoters also counts the configured endpoints that the directory does not explain.
func (p *Pool) countVoters() (voterCount int) {
	for _, e := range p.getConfiguredEndpoints() {
		if !e.isGatewayOnly && !e.isStandbyMember {
			voterCount++
		}
	}
	return max(voterCount, p.countListedVoters())
}
