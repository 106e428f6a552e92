package clientcore

import (
	"cmp"
	"slices"
	"time"
)

// A standby member serves only after its promotion, which it reports on an open connection. A pool that has been
// unserved for longer than a failover therefore keeps one socket to a standby member. That socket and its dials are
// additional, so the standby members never delay the search for a member of the pool's cell.

// standbyRotationInterval is the mean time after which the pool tries another standby member, because a promotion can
// leave one out.
const standbyRotationInterval = 10 * time.Second

// awaitsPromotion reports whether e is a standby member, unless the pool has no other kind of endpoint.
func (p *Pool) awaitsPromotion(e *endpoint) bool {
	return e.isStandbyMember && slices.ContainsFunc(p.endpoints, func(e *endpoint) bool { return !e.isStandbyMember })
}

func (p *Pool) getPromotionSearchTime() time.Duration {
	if p.dials.need != needService {
		return Never
	}
	return p.getOverdueTime()
}

// searchPromotion maintains the socket to a standby member, and returns when to check again.
func (p *Pool) searchPromotion(now time.Duration) time.Duration {
	var standbys []*endpoint
	for _, e := range p.getConfiguredEndpoints() {
		if p.awaitsPromotion(e) {
			standbys = append(standbys, e)
		}
	}
	if len(standbys) == 0 || len(p.survey.candidates) > 0 {
		return Never
	}
	compareDials := func(a, b *endpoint) int {
		return cmp.Or(cmp.Compare(a.dialedAt, b.dialedAt), cmp.Compare(a.score, b.score))
	}
	latest, searchTime := slices.MaxFunc(standbys, compareDials), p.getPromotionSearchTime()
	interval := dialDelay
	if latest.connection != nil {
		interval = standbyRotationInterval
	} else if latest.isDialing {
		interval = 2 * dialDelay
	}
	dialTime := max(searchTime, latest.dialedAt+p.addPhase(interval))
	if now >= searchTime && now < dialTime {
		return dialTime
	}
	for _, e := range standbys {
		if e.hasSocket() {
			p.abandonSocket(e, now)
		}
	}
	if now < dialTime {
		return dialTime
	}
	next := slices.MinFunc(standbys, compareDials)
	next.isDialing, next.isDialOptional, next.dialedAt = true, false, now
	p.config.Host.Dial(next.index, next.address)
	return now
}
