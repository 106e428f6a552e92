package clientcore

import (
	"cmp"
	"errors"
	"slices"
	"time"
)

const (
	// targetConnectionCount is one active and one standby connection.
	targetConnectionCount = 2
	// moveDelay is the mean delay before open reads leave a failed gateway. They leave one that works after twice that.
	moveDelay = 500 * time.Millisecond
	// extraConnectionRetention is the mean time for which connections stay open when they are no longer needed.
	// An overloaded cell fails and recovers repeatedly, and must not pay for handshakes each time.
	extraConnectionRetention = 20 * time.Second
	// rebalanceInterval is the mean time between changes of Pool.home to a random endpoint.
	rebalanceInterval = 5 * time.Minute
)

var (
	errRetired    = errors.New("replaced by a connection to another replica")
	errNotServing = errors.New("the replica has no primary")
)

// maintainConnections applies timeouts, selects the active connection, dials, and sets maintainAt. It runs after
// every event that can change a rank, and not for an ordinary call.
func (p *Pool) maintainConnections(now time.Duration) {
	for _, c := range slices.Backward(p.connections) {
		p.applyTimeout(c, now)
		if now >= c.stalledUntil+stallRetention {
			c.stalledUntil = 0 // A standby completes no request that would clear it.
		}
	}
	if now >= p.dials.rebalanceAt {
		p.home, p.dials.rebalanceAt = p.endpoints[p.config.Random.IntN(len(p.endpoints))], now+p.addJitter(rebalanceInterval)
	}
	wakeTime := Never
	for _, c := range slices.Backward(p.connections) {
		wakeTime = min(wakeTime, p.redialLoadBalancer(c, now))
	}
	wakeTime = min(wakeTime, p.advanceSurvey(now))
	p.selectActive(now)
	wakeTime = min(wakeTime, p.maintainPlacement(now))
	wakeTime = min(wakeTime, p.dials.rebalanceAt, p.maybeDial(now), p.closeExtraConnections(now))
	for _, c := range p.connections {
		wakeTime = min(wakeTime, p.scheduleMoves(c, now), p.getTimeoutTime(c))
		if now < c.stalledUntil {
			wakeTime = min(wakeTime, c.stalledUntil)
		} else if c.stalledUntil != 0 {
			wakeTime = min(wakeTime, c.stalledUntil+stallRetention)
		}
	}
	p.maintainAt = wakeTime
}

// redialLoadBalancer closes c if no gateway serves and the next connection of its endpoint can lead to another one. Silence
// closes only the connection of a spare endpoint. It returns when to check again.
func (p *Pool) redialLoadBalancer(c *connection, now time.Duration) time.Duration {
	if p.hasServingConnection(now) || (c.status.GetServing() && !c.endpoint.isSpare) || !p.mustFindServingGateway(c.endpoint) {
		c.redialAt = 0
		return Never
	}
	if c.redialAt == 0 || c.hasUnrepeatableCall() {
		c.redialAt = now + p.addJitter(p.scaleToLease(dialDelay))
	}
	if now < c.redialAt {
		return c.redialAt
	}
	p.abandonConnection(c, ConnectionLost, errNotServing, now)
	return Never
}

func (c *connection) hasUnrepeatableCall() bool {
	for _, sent := range c.copies {
		if !sent.call.HasEnded() && !sent.call.copies.IsRepeatable() {
			return true
		}
	}
	return false
}

// abandonConnection closes a connection to which the pool does not want to return.
func (p *Pool) abandonConnection(c *connection, kind ConnectionEventKind, cause error, now time.Duration) {
	if p.home == c.endpoint {
		p.home = nil
	}
	p.removeConnection(c, kind, cause, now)
}

// wakeCalls makes the calls with a copy on c consider a hedge.
func (p *Pool) wakeCalls(c *connection, now time.Duration) {
	for _, sent := range c.copies { // The order of timers does not depend on that of its insertions.
		if sent.call.heap == &p.timers {
			p.timers.moveCall(sent.call, now)
		}
	}
}

func (p *Pool) sortConnections(now time.Duration) {
	getAffinity := func(c *connection) int {
		switch {
		case c.endpoint == p.home:
			return 2
		case c == p.active:
			return 1
		default:
			return 0
		}
	}
	// Among stalled connections the one that failed longest ago is first, so retries visit all of them.
	slices.SortStableFunc(p.connections, func(a, b *connection) int {
		return cmp.Or(
			cmp.Compare(a.getSheddingRank(now), b.getSheddingRank(now)),
			cmp.Compare(a.getRank(now), b.getRank(now)),
			cmp.Compare(a.stalledUntil, b.stalledUntil),
			cmp.Compare(b.endpoint.gatewayScore, a.endpoint.gatewayScore),
			getAffinity(b)-getAffinity(a),
		)
	})
}

// getSheddingRank is 0 for a working connection that its gateway has not asked to leave, and otherwise 1. Even the primary
// is thus better than a slow gateway, whose connection remains the standby.
func (c *connection) getSheddingRank(now time.Duration) int {
	if c.getRank(now) > rankAvoided || c.status.GetShedding() || c.status.GetDraining() {
		return 1
	}
	return 0
}

// selectActive activates the best connection.
func (p *Pool) selectActive(now time.Duration) {
	if len(p.connections) == 0 {
		return
	}
	if p.home != nil && p.home.connection != nil && p.home.connection.status.GetIsPrimary() {
		p.home = p.findIdleVoter(p.home.connection)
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
	if p.home == nil && best.getRank(now) == rankPreferred {
		p.home = best.endpoint
	}
}

// findIdleVoter returns the endpoint to which primary directs its clients, or nil. If they stayed on their standbys,
// repeated failovers would leave all clients on two of five voters.
func (p *Pool) findIdleVoter(primary *connection) *endpoint {
	name := primary.status.GetIdleVoter()
	index := slices.IndexFunc(p.endpoints, func(e *endpoint) bool { return e.memberName == name })
	if name == "" || index < 0 {
		return nil
	}
	return p.endpoints[index]
}

// closeExtraConnections closes the idle connections beyond the best two, and returns when to try again. While
// fewer are usable all stay open: their gateways report when they serve again, so an outage costs one handshake
// for each endpoint instead of one a second.
func (p *Pool) closeExtraConnections(now time.Duration) time.Duration {
	if len(p.connections) <= targetConnectionCount || p.dials.dueAt != 0 {
		p.dials.retainUntil = 0
		return Never
	}
	if now < p.dials.retainUntil {
		return p.dials.retainUntil
	}
	for _, c := range slices.Backward(p.connections[targetConnectionCount:]) {
		if p.dials.retainUntil != 0 && c != p.active && c.isIdle() {
			p.abandonConnection(c, ConnectionClosed, errRetired, now)
		}
	}
	p.dials.retainUntil = now + p.addJitter(extraConnectionRetention)
	return p.dials.retainUntil
}

func (c *connection) isIdle() bool {
	for _, sent := range c.copies {
		if !sent.call.HasEnded() {
			return false
		}
	}
	return len(c.reads) == 0
}
