package clientcore

import (
	"cmp"

	"github.com/rookline/lockcell/internal/core/topology/distance"
)

// maxExploredLocationCount bounds the dials with which a pool that is far from all members looks for a nearer one.
const maxExploredLocationCount = 8

// getLocation returns the key of Pool.roundTrips. One member stands for its zone, so that few dials measure all.
func (e *endpoint) getLocation() string { return cmp.Or(e.zone, e.address) }

// measureRoundTrips repeats the measurement of a connection until it is known to be near.
func (p *Pool) measureRoundTrips() {
	if p.config.GetRoundTrip == nil {
		return
	}
	for _, c := range p.connections {
		location := c.endpoint.getLocation()
		known, isKnown := p.roundTrips[location]
		if isKnown && !distance.IsMuchSlower(known, 0) {
			continue
		}
		if measured := p.config.GetRoundTrip(c.endpoint.index); measured > 0 && (!isKnown || measured < known) {
			p.roundTrips[location] = measured
			p.updateDistances()
		}
	}
}

func (p *Pool) forgetRoundTrip(e *endpoint) {
	delete(p.roundTrips, e.getLocation())
	p.updateDistances()
}

// updateDistances follows a change of the members or of the round trips.
//
// An endpoint without a measurement counts as near. It also counts as having no delay, so that a pool whose connections
// are all remote dials it, unless the pool has measured its own zone.
func (p *Pool) updateDistances() {
	least, hasUnmeasured := Never, false
	for _, e := range p.slots {
		if e.isUnlisted() || e.isGatewayOnly != p.hasGatewayOnlyMembers {
			continue
		}
		roundTrip, isKnown := p.roundTrips[e.getLocation()]
		least, hasUnmeasured = min(least, cmp.Or(roundTrip, Never)), hasUnmeasured || !isKnown
	}
	mayExplore := hasUnmeasured && len(p.roundTrips) < maxExploredLocationCount && p.roundTrips[p.config.Zone] == 0
	if mayExplore || least == Never {
		least = 0
	}
	nearCount, hasRemote := 0, false
	for _, e := range p.slots {
		e.distance = distance.Estimate(p.config.Zone, e.zone, p.roundTrips[e.getLocation()], least)
		switch {
		case e.getRole() != roleVoter:
		case e.distance <= distance.Near:
			nearCount++
		default:
			hasRemote = true
		}
	}
	p.prefersPrimary = !p.hasGatewayOnlyMembers && hasRemote && nearCount == 2 && p.slots[0].score%2 == 0
}
