package clientpool

import "time"

// journal/client-hedging.md explains these values.
const (
	minProbeDelay = 25 * time.Millisecond
	maxProbeDelay = 500 * time.Millisecond
	// stallFactor is the stall delay in probe delays.
	stallFactor   = 12
	maxStallDelay = 2 * time.Second
	// On a lossy link a renewal may need several connections within its lease.
	maxRenewalStallDelay = time.Second

	// Each completed request adds one credit and each hedge costs hedgeCost, so hedges add at most
	// 10% to the load beyond a burst of maxHedgeCredit/hedgeCost.
	hedgeCost      = 10
	maxHedgeCredit = 10 * hedgeCost
)

// hedgePolicy derives the hedge delays from recent latencies and keeps the hedge budget.
//
// A late reply usually means that the cell is electing a primary, and then a second copy only adds
// load. So a request first probes its gateway with a Ping, which needs no primary, and is hedged when
// the probe is late too. Behind a gateway that answers probes it waits for the longer stall delay.
type hedgePolicy struct {
	// meanLatency and deviation are smoothed as in TCP's retransmission timer (RFC 6298).
	meanLatency, deviation time.Duration
	credit                 int
}

func newHedgePolicy() hedgePolicy { return hedgePolicy{credit: maxHedgeCredit} }

// getLatencyBound returns a latency that few replies exceed.
func (h *hedgePolicy) getLatencyBound() time.Duration {
	return min(max(h.meanLatency+4*h.deviation, minProbeDelay), maxProbeDelay)
}

// getProbeDelay returns how long a connection may be quiet before a probe, and how long the probe may take.
// In a congested cell a quiet gateway is rarely a failed one, so the pacer extends it.
func (p *Pool) getProbeDelay() time.Duration {
	return max(p.hedging.getLatencyBound(), p.pacer.interval)
}

// getStallDelay returns how long a request waits for a gateway that answers probes.
func (p *Pool) getStallDelay() time.Duration {
	return min(max(stallFactor*p.hedging.getLatencyBound(), 2*p.pacer.interval), maxStallDelay)
}

// recordCompletion records the latency of the copy that ended a request.
func (h *hedgePolicy) recordCompletion(latency time.Duration) {
	// The limit keeps one failover from raising the delays for the next one.
	difference := min(latency, h.getLatencyBound()) - h.meanLatency
	h.meanLatency += difference / 8
	h.deviation += (difference.Abs() - h.deviation) / 4
	h.credit = min(h.credit+1, maxHedgeCredit)
}

// recordSlowGateway is for a gateway that was taken for silent and then answered after delay. The
// smoothed latency would repeat that mistake for several requests, each time with a probe, a hedge and
// a move of the open reads, which multiply the load of a cell that is slow already.
func (h *hedgePolicy) recordSlowGateway(delay time.Duration) {
	h.deviation = max(h.deviation, min(delay, maxProbeDelay)/2)
}

func (h *hedgePolicy) hasCredit() bool { return h.credit >= hedgeCost }

// chargeHedge may make credit negative, because all requests of a failed connection are hedged together.
func (h *hedgePolicy) chargeHedge() { h.credit -= hedgeCost }
