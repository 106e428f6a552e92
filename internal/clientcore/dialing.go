package clientcore

import (
	"cmp"
	"errors"
	"slices"
	"time"
)

const (
	// maxSocketCount bounds the connections and dials of a pool together.
	maxSocketCount = targetConnectionCount + 1
	// dialDelay is the unit of the delays before dials. They keep the handshakes of thousands of clients out of
	// the failover that caused them, and spread them.
	dialDelay = time.Second
	// extraConnectionRetention is the mean time for which a third connection stays open after a fault. An overloaded
	// cell fails and recovers repeatedly, and must not pay for handshakes each time.
	extraConnectionRetention = 20 * time.Second
	// busyRetention is how long gateways count as busy after dialSchedule.recoveredAt.
	busyRetention = time.Minute
)

var errNotServing = errors.New("the replica serves no requests, and the client needs the socket to dial another")

// dialNeed is the reason for a dial, from the least to the most urgent.
type dialNeed uint8

const (
	// needPlacement means that two connections work. Only a dial of a better endpoint is useful.
	needPlacement dialNeed = iota
	// needStandby means that fewer than two connections work, or that all gateways lag or are about to stop.
	needStandby
	// needService means that no connection can serve calls. Such a dial is urgent.
	needService
)

// dialSchedule decides when the pool dials. journal/decisions/dial-scheduler.md has the scenario behind each rule.
type dialSchedule struct {
	budget dialBudget
	// need has lasted since neededAt.
	need     dialNeed
	neededAt time.Duration
	// isOutage is set once an urgent need has emptied the budget or outlasted the silence timeout.
	isOutage bool
	// dueAt is when the need has lasted long enough for a dial, or 0 without a target.
	dueAt time.Duration
	// attemptCount counts the dials since the need began or a dial succeeded.
	attemptCount int
	// gatewayAttemptCount counts the dials of gateway-only members since one succeeded.
	gatewayAttemptCount int
	// dialedAt is the start of the latest dial, which was of lastTarget. groupDialNumbers orders the latest dials of
	// the groups.
	dialedAt         time.Duration
	lastTarget       *endpoint
	groupDialNumbers [groupCount]int
	// Before overloadedUntil, the gateways are known to be slow rather than failed.
	overloadedUntil time.Duration
	// recoveredAt is when an urgent need last ended whose connections had stayed open, or 0.
	recoveredAt time.Duration
	// A third connection stays open until retainUntil.
	retainUntil time.Duration
	// lostCount is how many connections are still missing since the last loss.
	lostCount int
	// callInterval is the smoothed time between two calls, the last of which began at calledAt.
	callInterval, calledAt time.Duration
}

func (s *dialSchedule) recordCall(now time.Duration) {
	s.callInterval += (min(now-s.calledAt, dialRefillTime) - s.callInterval) / 2
	s.calledAt = now
}

func (p *Pool) recordOverload(now time.Duration) {
	p.dials.overloadedUntil = now + p.scaleToLease(minSilenceTimeout)
}

// IsDialOptional reports whether the pool has a use for the dial of the endpoint at index only if the member serves
// and has room. Another member should refuse it before the TLS handshake. Host.Dial may call it.
func (p *Pool) IsDialOptional(index int) bool { return p.slots[index].isDialOptional }

// IsDialRedundant is IsDialOptional for a pool whose calls another connection serves, so that no session depends on
// the dial.
func (p *Pool) IsDialRedundant(index int) bool {
	return p.IsDialOptional(index) && p.dials.need != needService
}

// maybeDial starts a dial if one is due, and returns when to check again.
func (p *Pool) maybeDial(now time.Duration) time.Duration {
	s := &p.dials
	if len(p.survey.candidates) > 0 {
		return Never
	}
	p.updateNeed(now)
	target, eligibleAt := p.selectDialTarget(now)
	if target == nil {
		s.dueAt = 0
		return eligibleAt
	}
	if dueAt := now + p.getDialDelay(now); s.dueAt == 0 || dueAt < s.dueAt {
		s.dueAt = dueAt
	}
	if dialTime := max(s.dueAt, target.retryAt, p.getPermittedDialTime(now)); now < dialTime {
		return dialTime
	}
	if p.countSockets() >= maxSocketCount {
		unneeded := p.selectUnneededSocket(target, now)
		if unneeded == nil {
			return now + p.scaleToLease(dialDelay)
		}
		p.abandonSocket(unneeded, now)
	}
	s.budget.spendDial(p.phase, now)
	s.attemptCount++
	if s.need != needService {
		s.dueAt = 0
	}
	if target.isGatewayOnly {
		s.gatewayAttemptCount++
	}
	s.groupDialNumbers[target.getGroup()] = slices.Max(s.groupDialNumbers[:]) + 1
	// A voter is only the fallback of a client that knows gateway-only members.
	p.startDial(target, p.countAnsweringConnections() > 0 || (p.hasGatewayOnlyMembers && !target.isGatewayOnly), now)
	return now // A paused replica accepts connections and never answers, so the next dial needs a timer.
}

func (p *Pool) startDial(target *endpoint, isOptional bool, now time.Duration) {
	target.isDialing, target.isDialOptional, target.dialedAt = true, isOptional, now
	target.wasRefused, target.wasAbandoned = false, false
	p.dials.dialedAt, p.dials.lastTarget = now, target
	p.config.Host.Dial(target.index, target.address)
}

// finishDial records that the dial of target ended with err, which may be nil.
func (p *Pool) finishDial(target *endpoint, err error, now time.Duration) {
	target.isDialing, target.dialError, p.maintainAt = false, err, now
	if err != nil {
		p.recordDialFailure(target, now)
	}
}

// recordDialSuccess follows a dial of target that has reached a serving gateway. A need that remains gets a new delay.
func (p *Pool) recordDialSuccess(target *endpoint) {
	p.dials.dueAt, p.dials.attemptCount = 0, 0
	if target.isGatewayOnly {
		p.dials.gatewayAttemptCount = 0
	}
	// A zone returns as a whole. The next dial then goes to its best member, and not to each better one in turn.
	hasReturned := target.dialFailureCount > 0 && target.zone != ""
	for _, e := range p.slots {
		if e == target || (hasReturned && e.zone == target.zone && e.dialFailureCount > 0) {
			e.dialFailureCount, e.eligibleAt = 0, 0
		}
	}
}

// updateNeed also abandons the dials in progress after an outage, which spares their gateways the handshakes.
func (p *Pool) updateNeed(now time.Duration) {
	s, need := &p.dials, needPlacement
	switch _, standby := p.selectPair(); {
	case p.countConnectionsBefore(rankStalled, now) == 0:
		need = needService
	case standby == nil || p.countConnectionsBefore(rankAvoided, now) == 0:
		need = needStandby
	}
	wasOutage, isDormant := s.isOutage, p.active != nil && p.active.isDormant
	s.isOutage = need == needService && (wasOutage || isDormant || now < s.budget.getDialTime(true))
	if max(need, s.need) != needPlacement && p.countSockets() >= maxSocketCount {
		s.retainUntil = now + p.addPhase(extraConnectionRetention)
	}
	if need == s.need {
		return
	}
	wasBacklog := false
	if s.need == needService && len(p.connections) >= targetConnectionCount && s.neededAt > p.createdAt {
		s.recoveredAt, wasBacklog = now, p.active.credit.GetHasWriteBacklog()
	}
	// At the start of a write backlog all gateways look silent, and all clients dial. Gateways that are slow without
	// reporting one fail and recover repeatedly, and would be dialed again after each cancellation.
	if s.need == needService && (wasOutage || wasBacklog || s.lastTarget.isSpare) && len(p.survey.candidates) == 0 {
		for _, e := range p.slots {
			if e.isDialing {
				p.abandonSocket(e, now)
			}
		}
	}
	s.need, s.neededAt, s.dueAt, s.attemptCount = need, now, 0, 0
}

// getDialDelay returns the time for which the current need must last before a dial.
func (p *Pool) getDialDelay(now time.Duration) time.Duration {
	s := &p.dials
	switch {
	case p.active == nil:
		return 0
	case s.need != needService:
	case p.isProbablyBusy(now):
		return p.getOverdueTime() - now
	case p.active.getRank(now) == rankStalled || (p.hasGatewayOnlyMembers && p.countAnsweringConnections() > 1):
		return p.addPhase(p.scaleToLease(dialDelay))
	default:
		return p.addPhase(p.scaleToLease(dialDelay / 4))
	}
	delay := dialDelay << min(max(s.attemptCount-1, 0)/2, maxDialDoublings)
	if s.attemptCount > 0 || p.isOnFallbackVoter() {
		return p.addPhase(delay)
	}
	if p.isReconnecting() {
		delay *= 2
	}
	// The rate of handshakes is thus in proportion to the cell's request rate, and not to its number of clients.
	return p.addPhase(max(delay, 2*s.callInterval))
}

// getOverdueTime returns when an urgent need has lasted so long that it endangers the sessions. No rule that spares
// busy gateways or the voters applies after that.
func (p *Pool) getOverdueTime() time.Duration {
	if p.countAnsweringConnections() >= targetConnectionCount {
		return p.dials.neededAt + p.minLease/3 // The next member probably works, or is as slow as these.
	}
	return p.dials.neededAt + p.minLease/4
}

// isProbablyBusy reports whether both gateways have recently failed and recovered, as they do in an overloaded cell.
func (p *Pool) isProbablyBusy(now time.Duration) bool {
	return p.dials.recoveredAt != 0 && now < p.dials.recoveredAt+busyRetention &&
		len(p.connections) >= targetConnectionCount && p.isMemberAddress(p.active.endpoint.address)
}

// isReconnecting reports whether the next connection replaces a lost or silent one.
func (p *Pool) isReconnecting() bool {
	return p.dials.lostCount > 0 || p.countAnsweringConnections() < len(p.connections)
}

// getPermittedDialTime returns when the budget, the previous dial and the cell's load permit the next dial.
func (p *Pool) getPermittedDialTime(now time.Duration) time.Duration {
	s := &p.dials
	dialTime := s.budget.getDialTime(s.need == needService || p.isOnFallbackVoter())
	if s.need == needService {
		dialTime = min(dialTime, s.dialedAt+p.getMaxDialInterval())
		if s.attemptCount > 0 {
			dialTime = max(dialTime, s.dialedAt+p.getMinDialInterval())
		}
	}
	// In an overloaded cell a third gateway is no better, unless the others refuse open reads.
	if len(p.connections) >= targetConnectionCount && !p.isOnFallbackVoter() &&
		!p.selectReadTarget(now).status.GetStale() {
		dialTime = max(dialTime, s.overloadedUntil)
	}
	return dialTime
}

// getMinDialInterval returns the time between two urgent dials that the budget permits.
func (p *Pool) getMinDialInterval() time.Duration {
	const handshakeRoundTripCount = 4
	last, socketCount := p.dials.lastTarget, p.countSockets()
	interval := min(p.getDialStagger(), p.getMaxDialInterval())
	// Two gateways that answer suggest that the whole cell is electing a primary or overloaded. They report its end.
	isCellFault := p.countAnsweringConnections() >= targetConnectionCount && p.isMemberAddress(last.address)
	// A gateway-only member that has accepted the dial may only be busy, which must not send a fleet to the voters.
	isQueued := last.isGatewayOnly && last.isDialing && last.dialedAt < p.getOverdueTime() &&
		p.config.Host.IsAcknowledged(last.index)
	switch {
	case socketCount == 0:
		return 0
	case isCellFault || (last.isDialing && p.mayBeLoadBalancer(last)):
		interval = p.getMaxDialInterval()
	case isQueued:
		interval = min(p.getMaxDialInterval(), p.getOverdueTime()-last.dialedAt)
	case socketCount >= maxSocketCount && p.cellID == 0:
		interval = surveyTimeout // The survey then need not repeat the abandoned dial.
	}
	return max(interval, handshakeRoundTripCount*p.roundTrips[last.getLocation()])
}

func (p *Pool) getDialStagger() time.Duration { return p.scaleToLease(p.addPhase(dialDelay / 2)) }

// getMaxDialInterval returns how long an empty budget may delay an urgent dial after the previous one.
//
// The cell leaves a session one lease after an outage, in which the pool must get past every voter outside the serving
// majority. Their dials, and those of the other groups in between, share half of the lease.
func (p *Pool) getMaxDialInterval() time.Duration {
	const minMinorityCount = 2
	last := p.dials.lastTarget
	if last == nil || (p.countSockets() == 0 && !last.wasRefused && !p.hasGatewayOnlyMembers) {
		return p.getDialStagger() // No member has worked on the dial, and no socket could report the cell's return.
	}
	if len(p.connections) == 0 && p.survey.conflict == nil && p.getDialRejection() != nil && !last.wasRefused {
		// Only a new rejection fails the calls, so the dial of a failed member must not take its turn.
		if last.wasRejected() {
			return p.getDialStagger()
		}
		return 0
	}
	interval := p.minLease / 2 / time.Duration(max((p.countVoters()-1)/2, minMinorityCount))
	if slices.ContainsFunc(p.getConfiguredEndpoints(), p.mayBeLoadBalancer) {
		// It can select failed replicas repeatedly, and so can a second one.
		interval = p.scaleToLease(dialDelay) / time.Duration(min(len(p.config.Endpoints), 2))
	}
	return interval / time.Duration(p.countGroups())
}

// selectUnneededSocket returns the endpoint whose socket the dial of target replaces, or nil if that must wait. The
// earlier accepted dials stay, because each may have a position in the queue of a busy replica.
func (p *Pool) selectUnneededSocket(target *endpoint, now time.Duration) (newest *endpoint) {
	// A member that reports no primary may have been removed from the cell, so every endpoint still gets a rare dial.
	isTargetDue := p.isDialDue(target, now) &&
		slices.ContainsFunc(p.connections, func(c *connection) bool { return c.getRank(now) == rankNotServing })
	if p.dials.need == needPlacement || (p.dials.need == needService && !isTargetDue && p.hasSocketsAtVoterMajority()) {
		return nil
	}
	for _, e := range p.slots {
		switch {
		case !e.isDialing || p.awaitsPromotion(e):
		case !p.config.Host.IsAcknowledged(e.index):
			return e
		case p.dials.need == needService && (newest == nil || e.dialedAt > newest.dialedAt):
			newest = e
		}
	}
	if newest != nil {
		return newest
	}
	for _, c := range slices.Backward(p.connections) {
		if (p.dials.need == needService || !c.isWorking()) && !c.hasUnrepeatableCall() &&
			!p.awaitsPromotion(c.endpoint) {
			return c.endpoint
		}
	}
	return nil
}

// isDialDue reports whether e has had no recent dial for the current need. An abandoned dial does not count once all
// sockets are connections, because those can lead to removed members while e was only paused.
func (p *Pool) isDialDue(e *endpoint, now time.Duration) bool {
	return e.dialedAt <= max(p.dials.neededAt, now-maxDormancy) ||
		e.wasAbandoned && len(p.connections) >= maxSocketCount
}

// hasSocketsAtVoterMajority reports whether every majority includes a voter that will answer on an open socket.
func (p *Pool) hasSocketsAtVoterMajority() bool {
	voterNames := make(map[string]bool)
	for _, e := range p.slots {
		switch {
		case e.isGatewayOnly || e.isUnlisted():
		case e.connection != nil && e.connection.status.GetCellId() == 0: // It may never join the cell.
		case e.connection != nil:
			voterNames[cmp.Or(e.connection.status.GetName(), e.address)] = true
		case e.isDialing && p.config.Host.IsAcknowledged(e.index) && p.isMemberAddress(e.address):
			voterNames[cmp.Or(e.memberName, e.address)] = true
		}
	}
	return p.cellID != 0 && len(voterNames) > p.countVoters()/2
}

// abandonSocket closes the dial or the connection of e, which has not served the pool.
func (p *Pool) abandonSocket(e *endpoint, now time.Duration) {
	if e.connection != nil {
		p.removeConnection(e.connection, ConnectionClosed, errNotServing, now)
	} else {
		if e.wasRejected() {
			e.dialError = nil
		}
		e.isDialing, e.wasAbandoned = false, true
		p.config.Host.Close(e.index)
	}
	p.recordDialFailure(e, now)
}

func (p *Pool) countSockets() (socketCount int) {
	for _, e := range p.slots {
		if e.hasSocket() && !p.awaitsPromotion(e) {
			socketCount++
		}
	}
	return socketCount
}

func (p *Pool) countAnsweringConnections() (connectionCount int) {
	for _, c := range p.connections {
		if !c.isSilent && !p.awaitsPromotion(c.endpoint) {
			connectionCount++
		}
	}
	return connectionCount
}

func (c *connection) hasUnrepeatableCall() bool {
	for _, sent := range c.copies {
		if !sent.call.HasEnded() && !sent.call.copies.IsRepeatable() {
			return true
		}
	}
	return false
}
