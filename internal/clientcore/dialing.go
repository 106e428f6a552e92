package clientcore

import (
	"slices"
	"time"

	"github.com/rookline/lockcell/internal/protocol/wire"
)

// dialDelay is the unit of the delays before dials. They keep the handshakes of thousands of clients out of
// the failover that caused them, and spread them.
const dialDelay = time.Second

// endpoint is one configured or learned address, with at most one connection or dial.
type endpoint struct {
	index      int
	address    string
	connection *connection
	isDialing  bool
	dialedAt   time.Duration
	// dialError is the result of the last dial.
	dialError error
	// wasRefused says that a gateway has processed that dial and refused it.
	wasRefused bool
	// failureCount counts the recent failed dials and lost connections. The next dial waits until retryAt.
	failureCount int
	retryAt      time.Duration
	// delay is the longest recent wait for a probe or a handshake.
	delay time.Duration
	// heldHello is not nil while the dial has an open socket and waits for the survey.
	heldHello *wire.ServerHello
	memberInfo
	endpointPlacement
}

func (e *endpoint) isIdle() bool { return e.connection == nil && !e.isDialing }

func (e *endpoint) recordDelay(delay time.Duration) { e.delay = max(e.delay/2, delay) }

func (p *Pool) recordFailure(e *endpoint, now time.Duration) {
	if now > e.retryAt+2*dialRefillTime {
		e.failureCount = 0
	}
	e.failureCount++
	e.retryAt = p.getRetryTime(e.failureCount, now)
	e.eligibleAt = max(e.eligibleAt, now+p.addPhase(returnDelay))
}

// dialSchedule decides when the pool dials. A dial is urgent if no connection can serve calls. Any other only
// adds a standby or reaches a better gateway.
type dialSchedule struct {
	budget   dialBudget
	isUrgent bool
	// isOutage is set once an urgent need has emptied the budget or outlasted the silence timeout.
	isOutage bool
	// dueAt is when the need for a connection has lasted long enough for a dial, or 0 without a need.
	dueAt time.Duration
	// dialedAt is the start of the latest dial, which was of lastTarget. pendingCount counts the dials in progress.
	dialedAt                 time.Duration
	lastTarget               *endpoint
	pendingCount             int
	rebalanceAt, retainUntil time.Duration
	// Before overloadedUntil, the gateways are known to be slow rather than failed.
	overloadedUntil time.Duration
	// lostCount is how many connections are still missing since the last loss.
	lostCount int
	// callInterval is the smoothed time between two calls, the last of which began at calledAt.
	callInterval, calledAt time.Duration
}

func (s *dialSchedule) recordCall(now time.Duration) {
	s.callInterval += (min(now-s.calledAt, dialRefillTime) - s.callInterval) / 2
	s.calledAt = now
}

// recordOverload also restarts the retention of extra connections, whose gateways look healthy only while they are idle.
func (p *Pool) recordOverload(now time.Duration) {
	p.dials.overloadedUntil, p.dials.retainUntil = now+p.scaleToLease(minSilenceTimeout), 0
}

// getDialDelay returns the mean time for which the current need for a connection must last before a dial, or Never.
func (p *Pool) getDialDelay(now time.Duration) time.Duration {
	switch {
	case p.active == nil:
		return 0
	case p.active.getRank(now) > rankStalled:
		return p.scaleToLease(dialDelay / 4)
	case p.active.getRank(now) == rankStalled:
		return p.scaleToLease(dialDelay)
	}
	hasStandby := p.countConnectionsBefore(rankSilent, now) >= targetConnectionCount
	if hasStandby && p.connections[0].getRank(now) == rankPreferred && !p.isHomeMissing() {
		return Never
	}
	meanDelay := dialDelay
	if p.isReconnecting() {
		meanDelay *= 2
	}
	// The rate of handshakes is thus in proportion to the cell's request rate, and not to its number of clients.
	return max(meanDelay, 2*p.dials.callInterval)
}

// isReconnecting reports whether the next connection replaces a lost or silent one.
func (p *Pool) isReconnecting() bool {
	return p.dials.lostCount > 0 || slices.ContainsFunc(p.connections, func(c *connection) bool { return c.isSilent })
}

func (p *Pool) isHomeMissing() bool { return p.home != nil && p.home.isIdle() }

// maybeDial starts a dial if one is due, and returns when to check again.
func (p *Pool) maybeDial(now time.Duration) time.Duration {
	s := &p.dials
	p.updateUrgency(now)
	meanDelay := p.getDialDelay(now)
	if meanDelay == Never || len(p.survey.candidates) > 0 || (p.placement.isDialExpected && !s.isUrgent) {
		s.dueAt = 0
		return Never
	}
	if dueAt := now + p.addPhase(meanDelay); s.dueAt == 0 || dueAt < s.dueAt {
		s.dueAt = dueAt
	}
	// A paused replica accepts connections and never answers, so a slow dial is joined by another.
	stagger := p.addPhase(max(meanDelay, dialDelay/2))
	if !p.hasServingConnection(now) {
		stagger = p.scaleToLease(stagger)
	}
	if dialTime := max(s.dueAt, p.getPermittedDialTime(stagger, now)); now < dialTime {
		return dialTime
	}
	target := p.selectEndpoint(now)
	if target == nil {
		return Never
	}
	if now < target.retryAt {
		return target.retryAt
	}
	if target.isSpare {
		target.retryAt = now // Its connection can be retired without a failure, and the other endpoints must be dialed in between.
	}
	s.budget.spendDial(p.phase, now)
	p.startDial(target, now)
	return now + stagger
}

func (p *Pool) startDial(target *endpoint, now time.Duration) {
	target.isDialing, target.dialedAt, target.wasRefused = true, now, false
	if !target.isPlacementDial {
		p.dials.dialedAt, p.dials.lastTarget = now, target
		p.dials.pendingCount++
	}
	p.config.Host.Dial(target.index, target.address)
}

// updateUrgency cancels the dials in progress at the end of an outage, which spares their gateways the handshakes.
func (p *Pool) updateUrgency(now time.Duration) {
	s := &p.dials
	wasUrgent, wasOutage := s.isUrgent, s.isOutage
	s.isUrgent = p.countConnectionsBefore(rankStalled, now) == 0
	isDormant := p.active != nil && p.active.isDormant
	s.isOutage = s.isUrgent && (wasOutage || isDormant || now < s.budget.getDialTime(true))
	if !wasUrgent || s.isUrgent {
		return
	}
	s.dueAt = 0
	// Gateways that are only slow fail and recover repeatedly, and would be dialed again after each cancellation.
	if !wasOutage || len(p.survey.candidates) > 0 {
		return
	}
	s.pendingCount = 0
	for index, e := range p.slots {
		if e.isDialing && !e.isPlacementDial {
			e.isDialing, e.retryAt = false, now
			p.config.Host.Close(index)
		}
	}
}

// getPermittedDialTime returns when the budget, the dials in progress and the cell's load permit the next dial.
func (p *Pool) getPermittedDialTime(stagger, now time.Duration) time.Duration {
	s := &p.dials
	dialTime := s.budget.getDialTime(s.isUrgent)
	if s.pendingCount > 0 {
		dialTime = max(dialTime, s.dialedAt+stagger)
	}
	if s.isUrgent {
		dialTime = min(dialTime, s.dialedAt+max(stagger, p.getMaxDialInterval(now)))
	}
	// In an overloaded cell a third gateway is no better, unless the others refuse open reads.
	if len(p.connections) >= targetConnectionCount && !p.isHomeMissing() && !p.selectReadTarget(now).status.GetStale() {
		dialTime = max(dialTime, s.overloadedUntil)
	}
	return dialTime
}

// getMaxDialInterval returns how long an empty budget may delay an urgent dial after the previous one.
//
// The cell leaves a session one lease after an outage, in which the pool must get past every endpoint outside the serving
// majority, so their dials share half of the lease. A dial that no gateway has accepted costs only the client's machine. It delays
// nothing if its target is none of those endpoints, or if no connection or pending dial could report the end of the outage.
func (p *Pool) getMaxDialInterval(now time.Duration) time.Duration {
	switch last := p.dials.lastTarget; {
	case p.hasServingConnection(now):
	case last != nil && (p.isAccepted(last) || last.wasRefused || (!last.isDialing && last.dialError == nil)) && p.mayBeLoadBalancer(last):
		return p.scaleToLease(dialDelay) // It can select the same replica repeatedly.
	case slices.Contains(p.endpoints, last) && (p.dials.pendingCount > 0 || p.countConnectionsBefore(rankSilent, now) > 0):
	case last == nil || (!p.isAccepted(last) && !last.wasRefused):
		return 0
	}
	const minMinorityCount = 2
	minorityCount := max(len(p.endpoints)-len(p.config.Endpoints)/2-1, minMinorityCount)
	return p.minLease / 2 / time.Duration(minorityCount)
}

// isAccepted reports whether e has a connection, or a dial with a TCP connection.
func (p *Pool) isAccepted(e *endpoint) bool {
	return e.connection != nil || (e.isDialing && p.config.Host.IsAcknowledged(e.index))
}

func (p *Pool) hasServingConnection(now time.Duration) bool {
	return p.countConnectionsBefore(rankNotServing, now) > 0
}

// selectEndpoint returns the idle endpoint to dial, or nil: home if calls are being served, else a random one
// that has never failed, else the one that failed longest ago. A failed primary thus restarts without clients, which
// makes it the next primary, whose failure then moves no client.
func (p *Pool) selectEndpoint(now time.Duration) (selected *endpoint) {
	if !p.dials.isUrgent && p.isHomeMissing() {
		return p.home
	}
	candidates := p.endpoints
	if p.dials.isUrgent {
		candidates = slices.Concat(candidates, p.addSpareEndpoints())
	}
	// The backoff of the placement can exceed a lease. Its voters may be unreachable, so they get at most every second dial.
	if !p.hasServingConnection(now) && (slices.Contains(candidates, p.dials.lastTarget) || !slices.ContainsFunc(candidates, (*endpoint).isIdle)) {
		candidates = slices.Concat(candidates, p.placement.newVoters)
	}
	for _, index := range p.config.Random.Perm(len(candidates)) {
		if e := candidates[index]; e.isIdle() && (selected == nil || e.retryAt < selected.retryAt) {
			selected = e
		}
	}
	return selected
}

// finishDial records that the dial of target ended with err, which may be nil.
func (p *Pool) finishDial(target *endpoint, err error, now time.Duration) {
	target.isDialing, target.dialError, p.maintainAt = false, err, now
	if target.isPlacementDial {
		p.finishPlacementDial(target, err, now)
		return
	}
	p.dials.pendingCount--
	if err == nil {
		p.dials.dueAt = 0 // A need that remains gets a new delay.
	}
}
