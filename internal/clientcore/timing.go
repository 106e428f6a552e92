package clientcore

import (
	"time"

	"github.com/rookline/lockcell/internal/protocol/wire"
)

const (
	minProbeDelay = 25 * time.Millisecond
	maxProbeDelay = 500 * time.Millisecond
	// stallFactor is the stall delay in probe delays. It exceeds an ordinary failover.
	stallFactor   = 12
	maxStallDelay = 2 * time.Second

	tailDecayDivisor = 64

	// A hedge is repaid by hedgeCost completed calls, and as many hedges may be unpaid.
	hedgeCost = 10

	initialBackoff      = 5 * time.Millisecond
	maxBackoffDoublings = 7
)

// roundTripEstimator smooths the latency of calls as TCP's retransmission timer does (RFC 6298).
type roundTripEstimator struct {
	mean, deviation, minimum time.Duration
	// tail follows the 98th percentile. The other estimates forget a late reply within a few calls.
	tail time.Duration
}

// getBound returns a latency that few replies exceed.
func (e *roundTripEstimator) getBound() time.Duration {
	return min(max(e.mean+4*e.deviation, minProbeDelay), maxProbeDelay)
}

// getTail returns a latency that very few replies exceed, even if they come in bursts.
func (e *roundTripEstimator) getTail() time.Duration { return max(e.tail, e.getBound()) }

func (e *roundTripEstimator) recordLatency(latency time.Duration) {
	e.minimum = min(e.minimum, latency)
	if tail := e.getTail(); latency > tail {
		e.tail = min(2*tail, latency, maxProbeDelay)
	} else {
		e.tail -= e.tail / tailDecayDivisor
	}
	// The limit keeps one failover from delaying the detection of the next fault.
	difference := min(latency, e.getBound()) - e.mean
	e.mean += difference / 8
	e.deviation += (difference.Abs() - e.deviation) / 4
}

// computeLateness returns how far a reply at now exceeds a prompt one to a copy that left at sentAt.
func (p *Pool) computeLateness(sentAt, now time.Duration) time.Duration {
	return max(now-sentAt-p.roundTrip.minimum-minProbeDelay, 0)
}

// getProbeDelay returns how long c may be quiet after a request before it is probed. A reply that is no later
// than the previous one causes no probe, and thus no hedge.
func (p *Pool) getProbeDelay(c *connection) time.Duration {
	return max(p.roundTrip.getTail(), 2*c.lateReplyLatency) + c.getOverloadDelay()/4
}

// getProbeTimeout returns how long a probe of c may take. Unlike a call, it does not involve the primary.
func (p *Pool) getProbeTimeout(c *connection) time.Duration {
	return max(p.roundTrip.getBound()/2, p.roundTrip.mean+p.roundTrip.deviation, minProbeDelay, p.roundTrip.tail) + c.getOverloadDelay()/4
}

// getStallDelay returns how long a call waits for c while its gateway answers probes.
func (p *Pool) getStallDelay(c *connection) time.Duration {
	return min(stallFactor*p.roundTrip.getBound(), maxStallDelay) + c.getOverloadDelay()
}

// retryBudget bounds further copies by the completed calls: debt the hedges, and retryCount the retries after OVERLOADED.
type retryBudget struct{ debt, retryCount int }

// allowOneRetry keeps refused calls from waiting indefinitely while none completes.
func (b *retryBudget) allowOneRetry() { b.retryCount = max(b.retryCount, 1) }

func (b *retryBudget) allowsHedge() bool { return b.debt+hedgeCost <= hedgeCost*hedgeCost }

// allowsEarlyHedge leaves one hedge for the failure of a connection.
func (b *retryBudget) allowsEarlyHedge() bool { return b.debt+2*hedgeCost <= hedgeCost*hedgeCost }

func (b *retryBudget) refundHedge() { b.debt = max(b.debt-hedgeCost, 0) }

// chargeHedge can exceed the budget, because all calls of a failed connection are hedged together.
func (b *retryBudget) chargeHedge() { b.debt += hedgeCost }

// recordCompletion is for a call in lane. Retries double in each round trip once an overload has ended.
func (b *retryBudget) recordCompletion(lane wire.Lane) {
	if b.debt = max(b.debt-1, 0); lane == wire.LaneGeneral {
		b.retryCount = min(b.retryCount+2, hedgeCost)
	}
}

// getRetryTime returns when to try again after failureCount consecutive failures. The times lie on a grid
// whose spacing doubles with each failure, so that calls that failed at different times are retried in one packet.
func (p *Pool) getRetryTime(failureCount int, now time.Duration) time.Duration {
	spacing := initialBackoff << min(failureCount-1, maxBackoffDoublings)
	offset := time.Duration(p.phase * float64(initialBackoff<<maxBackoffDoublings))
	return now + spacing - (now+offset)%spacing
}

// scaleToLease shortens duration, which suits the default session lease, in proportion to the pool's shortest lease.
func (p *Pool) scaleToLease(duration time.Duration) time.Duration {
	return time.Duration(float64(duration) * (float64(p.minLease) / float64(wire.DefaultSessionLease)))
}

// addPhase is addJitter with a factor that is constant for this pool.
func (p *Pool) addPhase(mean time.Duration) time.Duration {
	return time.Duration(float64(mean) * (0.5 + p.phase))
}

// addJitter returns a uniformly random duration from half to one and a half times mean.
func (p *Pool) addJitter(mean time.Duration) time.Duration {
	return mean/2 + time.Duration(p.config.Random.Int64N(int64(mean)+1))
}
