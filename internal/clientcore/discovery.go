package clientcore

import (
	"cmp"
	"net/netip" //nolint:depguard // It only parses addresses.
	"slices"
	"time"

	"github.com/rookline/lockcell/internal/protocol/wire"
)

// memberInfo is what the pool has learned about an endpoint from the cell.
type memberInfo struct {
	// memberName is the member that last answered at the address or, before that, the one that advertises it.
	memberName string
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
		target.hasChangedMember = target.hasChangedMember || (target.memberName != "" && target.memberName != hello.GetStatus().GetName())
		target.memberName = hello.GetStatus().GetName()
	}
	p.learnDirectory(hello.GetMemberDirectory(), now)
}

// learnDirectory applies received, which may be nil. A gateway that was removed or cut off has an outdated directory, and one
// from a restarted primary lacks addresses for a moment. Neither makes the pool forget a member.
func (p *Pool) learnDirectory(received *wire.MemberDirectory, now time.Duration) {
	if received != nil && received.MembershipVersion >= p.directory.GetMembershipVersion() {
		merged := &wire.MemberDirectory{MembershipVersion: received.MembershipVersion}
		for _, member := range received.Members {
			merged.Members = append(merged.Members, &wire.MemberAddresses{
				Name: member.Name, GatewayOnly: member.GatewayOnly,
				ClientAddress: cmp.Or(member.ClientAddress, p.directory.FindMember(member.Name).GetClientAddress()),
			})
		}
		p.directory = merged
	}
	if !p.config.DisableDiscovery {
		p.updateEndpoints(now)
	}
}

func (p *Pool) forgetDirectory(now time.Duration) {
	p.directory = nil
	for _, e := range p.getConfiguredEndpoints() {
		e.memberName = ""
	}
	p.updateEndpoints(now)
}

// updateEndpoints derives Pool.endpoints and the placement from the directory.
func (p *Pool) updateEndpoints(now time.Duration) {
	for _, e := range p.slots {
		e.isListed = false
	}
	var missing []*wire.MemberAddresses
	for _, member := range p.directory.GetMembers() {
		if e := p.findEndpoint(member); e != nil {
			e.memberName, e.isListed = member.Name, true
		} else if MayFollowAddress(member.ClientAddress, p.config.UsesTLS) {
			missing = append(missing, member)
		}
	}
	for _, member := range missing {
		p.addLearnedEndpoint(member)
	}
	p.endpoints = slices.DeleteFunc(slices.Clone(p.slots), func(e *endpoint) bool {
		return e.isLearned && (!e.isListed || !e.wasReached)
	})
	p.updatePlacement(now)
	p.maintainAt = now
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

// MayFollowAddress reports whether a client may dial an advertised address. Without TLS nothing authenticates the directory
// or the gateway, so requests must not leave the machine on its word.
func MayFollowAddress(address string, usesTLS bool) bool {
	if usesTLS {
		return address != ""
	}
	parsed, err := netip.ParseAddrPort(address)
	return err == nil && parsed.Addr().IsLoopback()
}

// addLearnedEndpoint reuses the index of a former member, so that the slots do not grow with each change of the membership.
func (p *Pool) addLearnedEndpoint(member *wire.MemberAddresses) {
	index := slices.IndexFunc(p.slots, func(e *endpoint) bool { return e.isFormerMember() && !e.isSpare && e.isIdle() && e != p.home })
	if index < 0 {
		index, p.slots = len(p.slots), append(p.slots, nil)
	}
	p.slots[index] = &endpoint{
		index: index, address: member.ClientAddress,
		memberInfo: memberInfo{memberName: member.Name, isLearned: true, isListed: true},
	}
}

func (e *endpoint) isFormerMember() bool { return e.isLearned && !e.isListed }
