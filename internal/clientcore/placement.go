package clientcore

import (
	"cmp"
	"hash/crc32"
	"math/rand/v2"
	"slices"
	"time"
)

const (
	// maxJoinDuration is the time over which a fleet moves to a new gateway-only member.
	maxJoinDuration = 20 * time.Second
	// returnDelay is the mean time before the placement dials a failed member again. The next member is dialed first.
	returnDelay = 4 * time.Second
	// maxPlacementDoublings limits the backoff of placement dials to a mean of 16 s.
	maxPlacementDoublings = 4
	// maxPlacementSockets bounds the connections and dials for one list of a placement. An outage of the cell
	// would otherwise make every client dial every member.
	maxPlacementSockets = targetConnectionCount + 1
)

// placement keeps the pool's two connections on gateway-only members, if the cell has any.
//
// Each pool orders those members by a hash of its seed and their names (rendezvous hashing), and uses the first two that work.
// A fleet is thus spread evenly without coordination, and the addition or failure of a member moves only that member's share.
//
// These dials have their own backoff and leave the dialSchedule alone, so advertised addresses that a client cannot
// reach never delay its dials of the configured endpoints.
type placement struct {
	seed      uint64
	createdAt time.Duration
	// gateways holds the gateway-only members, and newVoters the learned voters that no dial has reached yet.
	// Both are in the order of preference.
	gateways, newVoters []*endpoint
	// dialAt is the time of the next dial, or 0 while none is needed. isUrgent says that no gateway was serving when it was set.
	dialAt   time.Duration
	isUrgent bool
	// attemptCount counts the dials since the last successful one.
	attemptCount int
	// isDialExpected is set while a connection to a gateway-only member is likely to come, so that no voter needs to be the standby.
	isDialExpected bool
}

// endpointPlacement is the state of a placement for one endpoint.
type endpointPlacement struct {
	// gatewayScore is 0 except for a gateway-only member. The highest score is preferred.
	gatewayScore uint64
	// isPlacementDial says that the placement has started the dial in progress.
	isPlacementDial bool
	// The placement does not dial the endpoint before eligibleAt. placementFailureCount counts its consecutive failures.
	eligibleAt            time.Duration
	placementFailureCount int
}

func (l *placement) computeScore(e *endpoint) uint64 {
	nameHash := uint64(crc32.ChecksumIEEE([]byte(e.memberName)))
	return max(rand.NewPCG(l.seed, nameHash).Uint64(), 1)
}

// updatePlacement follows a change of the endpoints.
func (p *Pool) updatePlacement(now time.Duration) {
	l := &p.placement
	l.gateways, l.newVoters = nil, nil
	for _, e := range p.slots {
		if !e.isListed || !p.directory.FindMember(e.memberName).GetGatewayOnly() {
			e.gatewayScore = 0
			if e.isListed && e.isLearned && !e.wasReached {
				l.newVoters = append(l.newVoters, e)
			}
			continue
		}
		if e.gatewayScore == 0 {
			// All clients learn of a new member together. One that has just started has no connection worth keeping.
			joinDuration := min(now-l.createdAt, maxJoinDuration)
			e.gatewayScore, e.eligibleAt = l.computeScore(e), now+time.Duration(p.phase*float64(joinDuration))
		}
		l.gateways = append(l.gateways, e)
	}
	compareScores := func(a, b *endpoint) int { return cmp.Compare(l.computeScore(b), l.computeScore(a)) }
	slices.SortFunc(l.gateways, compareScores)
	slices.SortFunc(l.newVoters, compareScores)
}

// maintainPlacement dials and closes connections, and returns when to check again. Pool.connections must be sorted.
func (p *Pool) maintainPlacement(now time.Duration) time.Duration {
	l := &p.placement
	if p.home != nil && (p.home.isFormerMember() || (p.active != nil && p.active.endpoint.gatewayScore != 0)) {
		p.home = nil
	}
	target, eligibleAt := selectPlacementTarget(l.gateways, now)
	hasPendingDial := slices.ContainsFunc(p.slots, func(e *endpoint) bool { return e.isPlacementDial })
	isJoining := eligibleAt < now+dialDelay
	l.isDialExpected = len(l.gateways) > 0 && (target != nil || hasPendingDial || isJoining) && l.attemptCount < targetConnectionCount
	if p.getDialDelay(now) != Never {
		voter, voterEligibleAt := selectPlacementTarget(l.newVoters, now)
		eligibleAt = min(eligibleAt, voterEligibleAt)
		// Failing dials alternate between the lists, since a firewall or an outage can affect all of one.
		if voter != nil && (target == nil || l.attemptCount%2 == 1) && (!l.isDialExpected || p.countConnectionsBefore(rankStalled, now) == 0) {
			target = voter
		}
	}
	return min(eligibleAt, p.maybeDialPlacementTarget(target, hasPendingDial, now), p.closeDisplacedConnections(now))
}

// selectPlacementTarget returns the endpoint to dial so that the first two working candidates have a connection, or nil.
// Failed candidates take turns after the others, so that none hides a working one. It also returns when a better
// candidate becomes eligible.
func selectPlacementTarget(candidates []*endpoint, now time.Duration) (target *endpoint, eligibleAt time.Duration) {
	eligibleAt = Never
	workingCount, socketCount := 0, 0
	for _, e := range candidates {
		switch {
		case workingCount == targetConnectionCount || socketCount == maxPlacementSockets:
			return target, eligibleAt
		case e.connection != nil && e.connection.getRank(now) == rankPreferred:
			workingCount++
			socketCount++
		case !e.isIdle():
			socketCount++
		case now < e.eligibleAt:
			eligibleAt = min(eligibleAt, e.eligibleAt)
		case target == nil || e.getFailedDialTime() < target.getFailedDialTime():
			target = e
		}
	}
	return target, eligibleAt
}

// getFailedDialTime returns the start of the latest dial of e if the placement's has failed, and otherwise 0.
func (e *endpoint) getFailedDialTime() time.Duration {
	if e.placementFailureCount == 0 {
		return 0
	}
	return e.dialedAt
}

// maybeDialPlacementTarget dials target, which may be nil, once a dial has been needed for a random delay.
// It returns when to check again.
func (p *Pool) maybeDialPlacementTarget(target *endpoint, hasPendingDial bool, now time.Duration) time.Duration {
	l := &p.placement
	if target == nil {
		l.dialAt = 0
		return Never
	}
	isUrgent := p.countConnectionsBefore(rankNotServing, now) == 0
	if l.dialAt == 0 || isUrgent != l.isUrgent {
		doublingCount := l.attemptCount / targetConnectionCount
		if isUrgent {
			doublingCount = 0
		}
		l.dialAt, l.isUrgent = now+p.drawPlacementBackoff(doublingCount), isUrgent
	}
	if now < l.dialAt && (p.active != nil || hasPendingDial) {
		return l.dialAt
	}
	l.dialAt, target.isPlacementDial = 0, true
	l.attemptCount++
	p.startDial(target, now)
	return now // The next candidate needs a timer, in case this dial is slow.
}

func (p *Pool) drawPlacementBackoff(doublingCount int) time.Duration {
	return p.addJitter(dialDelay << min(doublingCount, maxPlacementDoublings))
}

// finishPlacementDial records that a dial of the placement ended with err, which may be nil.
func (p *Pool) finishPlacementDial(target *endpoint, err error, now time.Duration) {
	target.isPlacementDial = false
	if err == nil {
		target.placementFailureCount, p.placement.attemptCount, p.placement.dialAt = 0, 0, 0
	} else {
		target.placementFailureCount++
	}
	target.eligibleAt = now + p.drawPlacementBackoff(target.placementFailureCount)
}

// closeDisplacedConnections closes the idle connections to former members and, once two gateway-only members work, to voters.
// It returns when to try again.
func (p *Pool) closeDisplacedConnections(now time.Duration) time.Duration {
	gatewayCount := 0
	wakeTime := Never
	for _, c := range slices.Clone(p.connections) {
		switch {
		case c.endpoint.gatewayScore != 0:
			if c.getRank(now) == rankPreferred {
				gatewayCount++
			}
		case gatewayCount < targetConnectionCount && !c.endpoint.isFormerMember():
		case c == p.active || !c.isIdle() || now < p.dials.overloadedUntil:
			wakeTime = now + moveDelay
		default:
			p.abandonConnection(c, ConnectionClosed, errRetired, now)
		}
	}
	return wakeTime
}
