package clientcore

import (
	"cmp"
	"slices"
	"time"
)

// dialGroup is a set of endpoints that a firewall or a fault can affect together.
type dialGroup uint8

const (
	groupGateways dialGroup = iota
	groupVoters
	// groupNewVoters holds the learned voters that no dial has reached yet.
	groupNewVoters
	groupCount
)

// After this many dials without success, the pool searches for any endpoint that works.
const maxPreferredAttemptCount = 2

func (e *endpoint) getGroup() dialGroup {
	switch {
	case e.isGatewayOnly:
		return groupGateways
	case e.isListed && e.isLearned && !e.wasReached:
		return groupNewVoters
	default:
		return groupVoters
	}
}

func (p *Pool) countGroups() (count int) {
	for group := range groupCount {
		if slices.ContainsFunc(p.slots, func(e *endpoint) bool { return e.getGroup() == group }) {
			count++
		}
	}
	return count
}

// selectDialTarget returns the idle endpoint to dial for the current need. Without one, it returns when the backoff of
// one ends.
func (p *Pool) selectDialTarget(now time.Duration) (target *endpoint, eligibleAt time.Duration) {
	s := &p.dials
	first, standby := p.selectPair()
	candidates := make([]*endpoint, 0, 32)
	eligibleAt = Never
	for _, e := range p.slots {
		switch {
		case !e.isIdle() || e.isUnlisted() || p.awaitsPromotion(e):
		case s.need == needService:
			candidates = append(candidates, e)
		case s.need == needPlacement && !p.isBetterThanPair(e, first, standby):
		case now < e.eligibleAt:
			eligibleAt = min(eligibleAt, e.eligibleAt)
		default:
			candidates = append(candidates, e)
		}
	}
	if s.need == needService {
		candidates = append(candidates, p.addSpareEndpoints()...)
		isDue := func(e *endpoint) bool { return p.isDialDue(e, now) }
		admitsOnlyDue := len(p.connections) >= maxSocketCount && p.hasSocketsAtVoterMajority()
		if admitsOnlyDue && slices.ContainsFunc(candidates, isDue) {
			candidates = slices.DeleteFunc(candidates, func(e *endpoint) bool { return !isDue(e) })
		}
	}
	switch {
	case len(candidates) == 0:
		return nil, eligibleAt
	case s.need == needService || (s.need == needStandby && s.attemptCount >= maxPreferredAttemptCount):
		return p.selectSearchTarget(candidates, now), Never
	default:
		return p.selectPreferredTarget(candidates, first), Never
	}
}

// selectPreferredTarget returns the best candidate to replace first, or else the best standby for it. Failed candidates
// take turns after the others, so that none hides a working one.
//
// Among equal voters it returns the one that failed longest ago. A failed primary thus restarts without clients, which
// makes it the next primary, whose failure then moves no client.
func (p *Pool) selectPreferredTarget(candidates []*endpoint, first *endpoint) *endpoint {
	selectBest := func(partner *endpoint) *endpoint {
		return slices.MinFunc(candidates, func(a, b *endpoint) int {
			return cmp.Or(
				cmp.Compare(a.getRole(), b.getRole()),
				cmp.Compare(a.getFailedDialTime(), b.getFailedDialTime()),
				p.comparePreference(a, b, partner),
				cmp.Compare(a.getGroup(), b.getGroup()),
				cmp.Compare(a.retryAt, b.retryAt),
				cmp.Compare(b.score, a.score),
			)
		})
	}
	if best := selectBest(nil); first == nil || p.comparePreference(best, first, nil) < 0 {
		return best
	}
	return selectBest(first)
}

// getFailedDialTime returns the start of the latest dial of e if that has failed, and otherwise 0.
func (e *endpoint) getFailedDialTime() time.Duration {
	if e.dialFailureCount == 0 {
		return 0
	}
	return e.dialedAt
}

// selectSearchTarget returns the candidate that has least in common with the recent failures. The groups take turns, so
// do the zones of the gateway-only members, and so do the endpoints of each.
func (p *Pool) selectSearchTarget(candidates []*endpoint, now time.Duration) *endpoint {
	s := &p.dials
	turns := s.groupDialNumbers
	// The voters cannot carry a large fleet, so they get only the clients that have failed at several gateways.
	prefersGateways := s.gatewayAttemptCount < maxPreferredAttemptCount
	if s.need == needService {
		prefersGateways = prefersGateways && now < p.getOverdueTime()
	} else {
		prefersGateways = prefersGateways || p.active.endpoint.isGatewayOnly
	}
	if prefersGateways {
		turns[groupGateways] = -1
	}
	failedAtByZone := make(map[string]time.Duration)
	for _, e := range p.slots {
		failedAt := e.retryAt
		if e.isDialing || (e.connection != nil && e.connection.getRank(now) >= rankStalled) {
			failedAt = now
		}
		if e.isGatewayOnly {
			failedAtByZone[e.zone] = max(failedAtByZone[e.zone], failedAt)
		}
	}
	getZoneFailureTime := func(e *endpoint) time.Duration {
		if !e.isGatewayOnly {
			return 0
		}
		return failedAtByZone[e.zone]
	}
	return slices.MinFunc(candidates, func(a, b *endpoint) int {
		return cmp.Or(
			cmp.Compare(turns[a.getGroup()], turns[b.getGroup()]),
			cmp.Compare(a.getGroup(), b.getGroup()),
			cmp.Compare(getZoneFailureTime(a), getZoneFailureTime(b)),
			cmp.Compare(a.retryAt, b.retryAt),
			p.comparePreference(a, b, nil),
			cmp.Compare(b.score, a.score),
		)
	})
}
