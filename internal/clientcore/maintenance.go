package clientcore

import (
	"slices"
	"time"
)

// moveDelay is the mean delay before open reads leave a failed gateway. They leave one that works after twice that.
const moveDelay = 500 * time.Millisecond

// maintainConnections applies timeouts, selects the active connection, dials, and sets maintainAt. It runs after
// every event that can change a rank, and not for an ordinary call.
func (p *Pool) maintainConnections(now time.Duration) {
	for _, c := range slices.Backward(p.connections) {
		p.applyTimeout(c, now)
		if now >= c.stalledUntil+stallRetention {
			c.stalledUntil = 0 // A standby completes no request that would clear it.
		}
	}
	wakeTime := min(p.maybeRebalance(now), p.advanceSurvey(now))
	for _, e := range p.slots {
		wakeTime = min(wakeTime, p.updateAvoidance(e, now))
	}
	p.measureRoundTrips()
	p.selectActive(now)
	p.updateNeed(now)
	wakeTime = min(wakeTime, p.searchPromotion(now), p.closeExtraConnections(now), p.maybeDial(now))
	if p.active == nil {
		p.selectActive(now) // The dial has replaced it.
	}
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

// abandonConnection closes a connection that the pool will not use again.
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
