package clientcore

import (
	"cmp"
	"errors"
	"slices"
	"time"

	"github.com/rookline/lockcell/internal/core/topology/distance"
)

const (
	// targetConnectionCount is one active and one standby connection.
	targetConnectionCount = 2
	// rebalanceInterval is the mean time between changes of Pool.home to a random voter.
	rebalanceInterval = 5 * time.Minute
)

var errRetired = errors.New("replaced by a connection to another replica")

// role orders the endpoints before anything else does.
type role uint8

const (
	roleGatewayOnly role = iota
	roleVoter
	// roleUnlisted is a former member, a spare endpoint or a standby member.
	roleUnlisted
)

func (e *endpoint) getRole() role {
	switch {
	case e.isGatewayOnly:
		return roleGatewayOnly
	case e.isUnlisted() || e.isStandbyMember:
		return roleUnlisted
	default:
		return roleVoter
	}
}

// isWorking reports whether c counts as one of the pool's two connections. A gateway that is only slow does.
func (c *connection) isWorking() bool { return c.status.GetServing() && !c.isDormant }

func (e *endpoint) isPrimary() bool { return e.connection != nil && e.connection.status.GetIsPrimary() }

// isOnFallbackVoter reports whether the pool uses a voter although the cell has gateway-only members.
func (p *Pool) isOnFallbackVoter() bool {
	return p.hasGatewayOnlyMembers && p.active != nil && !p.active.endpoint.isGatewayOnly
}

// compareBool orders false before true.
func compareBool(a, b bool) int {
	switch {
	case a == b:
		return 0
	case b:
		return -1
	default:
		return 1
	}
}

// compareLocation is negative if a has the better role or location for the active connection or, if partner is not nil,
// for the standby of partner. A standby should be near, and should not fail together with the partner's zone.
func (p *Pool) compareLocation(a, b, partner *endpoint) int {
	zoneOrder := cmp.Or(compareBool(a.isAvoided, b.isAvoided), cmp.Compare(a.distance, b.distance))
	if partner != nil {
		zoneOrder = compareBool(a.zone != "" && a.zone == partner.zone, b.zone != "" && b.zone == partner.zone)
	}
	regionOrder := cmp.Compare(max(a.distance, distance.Near), max(b.distance, distance.Near))
	order := cmp.Or(cmp.Compare(a.getRole(), b.getRole()), regionOrder, zoneOrder)
	if order == 0 && a.isGatewayOnly {
		return cmp.Compare(b.score, a.score)
	}
	return order
}

// comparePrimaryRole is negative if a is a backup and b the primary, or the converse with Pool.prefersPrimary.
func (p *Pool) comparePrimaryRole(a, b *endpoint) int {
	if p.prefersPrimary {
		a, b = b, a
	}
	return compareBool(a.isPrimary(), b.isPrimary())
}

// comparePreference is compareLocation, then comparePrimaryRole, and then prefers home to another voter.
func (p *Pool) comparePreference(a, b, partner *endpoint) int {
	return cmp.Or(
		p.compareLocation(a, b, partner),
		p.comparePrimaryRole(a, b),
		compareBool(a != p.home, b != p.home),
	)
}

// selectPair returns the endpoints of the two working connections that the pool keeps. Either can be nil. first is
// active unless its gateway is slow.
func (p *Pool) selectPair() (first, standby *endpoint) {
	selectBest := func(partner *endpoint) (best *endpoint) {
		for _, c := range p.connections {
			e := c.endpoint
			if c.isWorking() && e != partner && (best == nil || p.comparePreference(e, best, partner) < 0) {
				best = e
			}
		}
		return best
	}
	first = selectBest(nil)
	return first, selectBest(first)
}

// isBetterThanPair reports whether a connection to e would be worth its handshake. The primary is a sufficient standby.
func (p *Pool) isBetterThanPair(e, first, standby *endpoint) bool {
	return p.comparePreference(e, first, nil) < 0 || p.compareLocation(e, standby, first) < 0
}

func (p *Pool) sortConnections(now time.Duration) {
	// Among stalled connections the one that failed longest ago is first, so retries visit all of them.
	slices.SortStableFunc(p.connections, func(a, b *connection) int {
		return cmp.Or(
			cmp.Compare(a.getRank(now), b.getRank(now)),
			p.compareLoad(a, b, now),
			cmp.Compare(a.stalledUntil, b.stalledUntil),
			p.comparePreference(a.endpoint, b.endpoint, nil),
			compareBool(a != p.active, b != p.active),
		)
	})
}

// compareLoad is negative if the gateway of a should get the calls instead of that of b, which has the same rank.
//
// A gateway that has asked the client to leave remains the standby, unless the other is much farther away. Next, the
// primary's role decides, even if an equally near backup has stalled recently.
func (p *Pool) compareLoad(a, b *connection, now time.Duration) int {
	x, y := a.endpoint, b.endpoint
	if a.getRank(now) != rankPreferred || max(x.distance, distance.Near) != max(y.distance, distance.Near) {
		return 0
	}
	if order := compareBool(a.status.GetShedding(), b.status.GetShedding()); order != 0 || x.distance != y.distance {
		return order
	}
	return p.comparePrimaryRole(x, y)
}

// selectActive activates the best connection.
func (p *Pool) selectActive(now time.Duration) {
	if len(p.connections) == 0 {
		return
	}
	if p.home != nil && (p.home.isUnlisted() || p.home.isPrimary()) {
		p.home = nil
	}
	p.sortConnections(now)
	best := p.connections[0]
	if p.active != best {
		if p.active != nil {
			p.wakeCalls(p.active, now)
		}
		p.active, best.lateness = best, 0 // The lateness is that of when the client left the connection.
		p.observeConnection(best.endpoint, ConnectionEvent{Kind: ConnectionActivated, Replica: best.status.GetName()})
	}
	if p.home == nil && best.getRank(now) == rankPreferred && !best.endpoint.isPrimary() {
		p.home = best.endpoint
	}
}

// followReferral makes the voter that the new status of c names the home of a client that uses c.
func (p *Pool) followReferral(c *connection) {
	name := c.status.GetIdleVoter()
	if name == "" || c != p.active {
		return
	}
	for _, e := range p.slots {
		if e.memberName == name && p.compareLocation(e, c.endpoint, nil) <= 0 {
			p.home = e
			return
		}
	}
}

// maybeRebalance moves home to a random one of the nearest voters when that is due, and returns the next time.
func (p *Pool) maybeRebalance(now time.Duration) time.Duration {
	if now >= p.rebalanceAt {
		shuffled := p.shuffleEndpoints(p.endpoints)
		p.forgetRoundTrip(shuffled[0])
		p.home = slices.MinFunc(shuffled, func(a, b *endpoint) int { return p.compareLocation(a, b, nil) })
		p.rebalanceAt = now + p.addJitter(rebalanceInterval)
	}
	return p.rebalanceAt
}

// closeExtraConnections closes the idle connections besides the pair, and returns when to try again. Without a pair all
// stay open, because their gateways report when they serve again.
func (p *Pool) closeExtraConnections(now time.Duration) time.Duration {
	wakeTime := Never
	first, standby := p.selectPair()
	for _, c := range slices.Backward(p.connections) {
		switch e := c.endpoint; {
		case !e.isUnlisted() && (e == first || e == standby || p.dials.need != needPlacement):
		case p.dials.need == needService:
		case now < p.dials.retainUntil && e.getRole() == first.getRole():
			wakeTime = min(wakeTime, p.dials.retainUntil)
		case c == p.active || !c.isIdle():
			wakeTime = min(wakeTime, now+moveDelay)
		default:
			p.abandonConnection(c, ConnectionClosed, errRetired, now)
			if !c.isWorking() {
				p.recordDialFailure(e, now)
			}
		}
	}
	return wakeTime
}

func (c *connection) isIdle() bool {
	for _, sent := range c.copies {
		if !sent.call.HasEnded() {
			return false
		}
	}
	return len(c.reads) == 0
}
