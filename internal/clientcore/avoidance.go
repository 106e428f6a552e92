package clientcore

import "time"

// A client that a member sheds uses its standby at once. If that lasts or recurs, the client avoids the member for a
// while, which can make another member worth a dial. See journal/decisions/client-balance.md.
const (
	// maxShedTime is the mean of the time for which a member may shed the client before that. The time that has been
	// used returns shedRecoveryFactor times more slowly.
	maxShedTime        = 4 * time.Second
	shedRecoveryFactor = 16
	// minAvoidanceTime is the mean duration of the first avoidance. It doubles with each one that follows the previous
	// within avoidanceRetention.
	minAvoidanceTime      = 10 * time.Second
	maxAvoidanceDoublings = 3
	avoidanceRetention    = time.Minute
)

// avoidance is the history of the shedding at one endpoint.
type avoidance struct {
	// shedTime is how long the member has shed the client recently, as of checkedAt. It grows while isShed.
	shedTime, checkedAt time.Duration
	isShed              bool
	// isAvoided lasts until avoidedUntil, and then until the member stops shedding the client.
	isAvoided      bool
	avoidedUntil   time.Duration
	avoidanceCount int
}

// updateAvoidance returns when e.isAvoided changes without further input.
func (p *Pool) updateAvoidance(e *endpoint, now time.Duration) time.Duration {
	if elapsed := now - e.checkedAt; e.isShed {
		e.shedTime += elapsed
	} else {
		e.shedTime = max(e.shedTime-elapsed/shedRecoveryFactor, 0)
	}
	limit := p.addPhase(maxShedTime)
	if e.shedTime >= limit {
		if now > e.avoidedUntil+avoidanceRetention {
			e.avoidanceCount = 0
		}
		e.shedTime, e.avoidedUntil = 0, now+p.addJitter(minAvoidanceTime<<min(e.avoidanceCount, maxAvoidanceDoublings))
		e.avoidanceCount++
	}
	isShedding := e.connection != nil && e.connection.status.GetShedding()
	if e.isAvoided && now >= e.avoidedUntil && e.connection == nil {
		p.dials.retainUntil = now + p.addPhase(extraConnectionRetention) // The member may shed the client again.
	}
	e.isAvoided = now < e.avoidedUntil || (e.isAvoided && isShedding)
	e.checkedAt, e.isShed = now, isShedding && !e.isAvoided
	switch {
	case now < e.avoidedUntil:
		return e.avoidedUntil
	case e.isShed:
		return now + limit - e.shedTime
	default:
		return Never
	}
}
