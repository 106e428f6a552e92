package clientcore

import (
	"slices"
	"time"
)

const (
	// dialDelay is the unit of the delays before dials. They keep the handshakes of thousands of clients out of
	// the failover that caused them, and spread them.
	dialDelay = time.Second
	// stormDialDelay applies once every endpoint has failed, because all other clients are then dialing too.
	stormDialDelay = 8 * time.Second
)

// endpoint is one configured address, with at most one connection or dial.
type endpoint struct {
	index      int
	address    string
	connection *connection
	isDialing  bool
	dialedAt   time.Duration
	// dialError is the result of the last dial.
	dialError error
	// failureCount counts the recent failed dials and lost connections. The next dial waits until retryAt.
	failureCount int
	retryAt      time.Duration
	// delay is the longest recent wait for a probe or a handshake.
	delay time.Duration
}

func (e *endpoint) isIdle() bool { return e.connection == nil && !e.isDialing }

func (e *endpoint) recordDelay(delay time.Duration) { e.delay = max(e.delay/2, delay) }

func (p *Pool) recordFailure(e *endpoint, now time.Duration) {
	if now > e.retryAt+stormDialDelay {
		e.failureCount = 0
	}
	e.failureCount++
	e.retryAt = p.getRetryTime(e.failureCount, now)
}

// dialReason says why the pool needs another connection, from the least to the most urgent.
type dialReason uint8

const (
	reasonNone dialReason = iota
	// reasonDegraded means that calls are served, but without a standby or not by the gateway that should.
	reasonDegraded
	reasonAllStalled
	reasonNoneServing
	reasonNoConnection
)

type dialSchedule struct {
	reason dialReason
	// A dial waits for dialAt, which follows from reason, and for backoffUntil, which follows from the previous dial.
	dialAt, backoffUntil     time.Duration
	rebalanceAt, retainUntil time.Duration
	// Before overloadedUntil, the gateways are known to be slow rather than failed.
	overloadedUntil time.Duration
	// pendingCount counts the dials in progress, and failureCount those that failed since the last success.
	pendingCount, failureCount int
	// lostCount is how many connections are still missing since the last loss.
	lostCount int
	// callInterval is the smoothed time between two calls, the last of which began at calledAt.
	callInterval, calledAt time.Duration
}

func (s *dialSchedule) recordCall(now time.Duration) {
	s.callInterval += (min(now-s.calledAt, stormDialDelay/2) - s.callInterval) / 2
	s.calledAt = now
}

// recordOverload also restarts the retention of extra connections, whose gateways look healthy only while they are idle.
func (s *dialSchedule) recordOverload(now time.Duration) {
	s.overloadedUntil, s.retainUntil = now+minSilenceTimeout, 0
}

func (p *Pool) getDialReason(now time.Duration) (reason dialReason, meanDelay time.Duration) {
	switch {
	case p.active == nil:
		return reasonNoConnection, 0
	case p.active.getRank(now) > rankStalled:
		return reasonNoneServing, dialDelay / 4
	case p.active.getRank(now) == rankStalled:
		return reasonAllStalled, dialDelay
	case p.connections[0].getRank(now) > rankPreferred || p.countConnectionsBefore(rankSilent, now) < targetConnectionCount ||
		p.isHomeMissing():
		if meanDelay = dialDelay; p.isReconnecting() {
			meanDelay *= 2
		}
		// The rate of handshakes is thus in proportion to the cell's request rate, and not to its number of clients.
		return reasonDegraded, max(meanDelay, 2*p.dials.callInterval)
	default:
		return reasonNone, 0
	}
}

// isReconnecting reports whether the next connection replaces a lost or silent one.
func (p *Pool) isReconnecting() bool {
	return p.dials.lostCount > 0 || slices.ContainsFunc(p.connections, func(c *connection) bool { return c.isSilent })
}

func (p *Pool) isHomeMissing() bool { return p.home != nil && p.home.isIdle() }

func (p *Pool) isInStorm() bool { return p.dials.failureCount > len(p.endpoints) }

// maybeDial starts a dial if one is due, and returns when to check again.
func (p *Pool) maybeDial(now time.Duration) time.Duration {
	s := &p.dials
	if reason, meanDelay := p.getDialReason(now); reason != s.reason {
		// Failed dials of a standby must not delay one that calls need. A connection that was opened
		// in a storm still does, because it probably only looks silent.
		if s.pendingCount == 0 && (reason == reasonNoConnection || (reason > max(s.reason, reasonDegraded) && s.failureCount > 0)) {
			s.backoffUntil = 0
		}
		s.reason, s.dialAt = reason, now+p.addJitter(meanDelay)
	}
	if s.reason == reasonNone {
		return Never
	}
	if dialTime := max(s.dialAt, s.backoffUntil); now < dialTime {
		return dialTime
	}
	// In an overloaded cell a third gateway is no better, unless the others refuse open reads.
	if now < s.overloadedUntil && len(p.connections) >= targetConnectionCount && !p.isHomeMissing() && !p.selectReadTarget(now).status.GetStale() {
		return s.overloadedUntil
	}
	target := p.selectEndpoint()
	if target == nil {
		return Never
	}
	if now < target.retryAt {
		return target.retryAt
	}
	// A paused replica accepts connections and never answers, so a slow dial is joined by another.
	stagger := dialDelay / 2
	if p.isInStorm() {
		stagger = stormDialDelay
	}
	target.isDialing, target.dialedAt, s.backoffUntil = true, now, now+p.addJitter(stagger)
	s.pendingCount++
	p.config.Host.Dial(target.index)
	return s.backoffUntil
}

// selectEndpoint returns the idle endpoint to dial, or nil: home if calls are being served, else a random one
// that has never failed, else the one that failed longest ago. A failed primary thus restarts without clients, which
// makes it the next primary, whose failure then moves no client.
func (p *Pool) selectEndpoint() (selected *endpoint) {
	if p.dials.reason == reasonDegraded && p.isHomeMissing() {
		return p.home
	}
	for _, index := range p.config.Random.Perm(len(p.endpoints)) {
		if e := &p.endpoints[index]; e.isIdle() && (selected == nil || e.retryAt < selected.retryAt) {
			selected = e
		}
	}
	return selected
}

// finishDial records that the dial of target ended with err, which may be nil, and sets the backoff of the next.
func (p *Pool) finishDial(target *endpoint, err error, now time.Duration) {
	s := &p.dials
	s.pendingCount--
	target.isDialing, target.dialError, p.maintainAt = false, err, now
	var meanDelay time.Duration
	switch {
	case err == nil && p.isInStorm():
		meanDelay = stormDialDelay
	case err == nil || s.failureCount+1+len(p.connections) < len(p.endpoints):
		// Each endpoint gets one attempt without a backoff.
	case p.countConnectionsBefore(rankSilent, now) == 0:
		meanDelay = initialBackoff << maxBackoffDoublings
	default:
		// An open connection reports when its gateway serves again.
		meanDelay = stormDialDelay / 2
	}
	if s.failureCount++; err == nil {
		s.failureCount, s.reason = 0, reasonNone // A reason that remains gets a new delay.
	}
	s.backoffUntil = now + p.addJitter(meanDelay)
}
