package clientpool

import (
	"time"

	"github.com/rookline/lockcell/internal/core/clientcore"
	"github.com/rookline/lockcell/internal/protocol/wire"
)

// journal/client-pacing.md explains these values.
const (
	minBatchInterval = 2 * wire.MinBatchHoldMs * time.Millisecond
	maxBatchInterval = 2 * wire.MaxBatchHoldMs * time.Millisecond
	// Congestion that returns within congestionMemory of the last makes the recovery half as fast, up to
	// maxRelapseCount times.
	congestionMemory = 5 * time.Second
	maxRelapseCount  = 3
	// A copy that is neither a hedge nor a retry after a refusal waits for its batch for at most this fraction
	// of the time to its deadline.
	deadlineDivisor        = 2
	renewalDeadlineDivisor = 12
	// minBatchesPerLease scales the interval down for a session lease that is shorter than the default.
	minBatchesPerLease = wire.DefaultSessionLease / maxBatchInterval
	// pacingTimeout ends the pacing of a client that has had too few replies to recover.
	pacingTimeout = time.Minute
)

// pacer bounds the packets of a client while the cell is congested, by sending its frames in batches.
//
// The window cannot do that for a large fleet, in which each client has about one call in progress.
// A late reply costs the gateway more packets than a prompt one, so without pacing a link that is full
// once stays full, and loses the heartbeats and renewals that share it.
type pacer struct {
	// interval is the least time between two batches. It is 0 without congestion.
	interval time.Duration
	// departureAt is when the latest batch leaves or has left.
	departureAt time.Duration
	isHolding   bool
	// Only a copy that left after adjustedAt shows the effect of the current interval.
	adjustedAt   time.Duration
	congestedAt  time.Duration
	isRecovering bool
	relapseCount int
	// minLease is the shortest session lease that the client has requested, and at most the default.
	minLease time.Duration
	timer    *time.Timer
}

func (p *pacer) recordLease(lease time.Duration) {
	p.minLease = min(p.minLease, lease)
	p.interval = min(p.interval, p.getMaxInterval())
}

func (p *pacer) getMaxInterval() time.Duration { return p.minLease / minBatchesPerLease }

func (p *pacer) applyTimeout(now time.Duration) {
	if now-p.congestedAt >= pacingTimeout {
		p.interval = 0
	}
}

// slowDown is for a copy, sent at sentAt, that was refused as overload or is late.
func (p *pacer) slowDown(maxInterval, sentAt, now time.Duration) {
	if now-p.congestedAt >= congestionMemory {
		p.relapseCount = 0
	} else if p.isRecovering {
		p.relapseCount = min(p.relapseCount+1, maxRelapseCount)
	}
	p.congestedAt, p.isRecovering = now, false
	interval := max(now-sentAt, congestionDelay) / 2
	if sentAt >= p.adjustedAt {
		interval, p.adjustedAt = max(interval, 2*p.interval), now
	}
	p.interval = max(p.interval, min(interval, maxInterval, p.getMaxInterval()))
}

// speedUp is for a copy, sent at sentAt, that was answered in time. A reply that was nearly late
// hardly changes the interval, and one without any queueingDelay at most halves it.
func (p *pacer) speedUp(queueingDelay, sentAt, now time.Duration) {
	if p.interval == 0 || sentAt < p.adjustedAt {
		return
	}
	if now-p.congestedAt >= congestionMemory {
		p.relapseCount = 0
	}
	p.interval -= time.Duration(float64(p.interval/2>>p.relapseCount) * (1 - float64(queueingDelay)/float64(congestionDelay)))
	p.adjustedAt, p.isRecovering = now, true
	if p.interval < minBatchInterval {
		p.interval = 0
	}
}

func (p *pacer) isActive() bool { return p.isHolding || p.interval != 0 }

// getBatchDelay returns the time until the next batch leaves.
func (p *pacer) getBatchDelay(now time.Duration) time.Duration {
	if p.isHolding {
		return p.departureAt - now
	}
	return max(p.departureAt+p.interval-now, 0)
}

// getDialDelay returns the extra wait before each dial. Only recurring congestion adds one, because
// gateways that are cut off from the cell cause late replies too.
func (p *pacer) getDialDelay() time.Duration {
	if p.relapseCount == 0 {
		return 0
	}
	return p.interval / 2
}

// joinBatch must precede each frame for c. It returns when that frame will leave, which is within maxDelay.
func (p *Pool) joinBatch(c *connection, maxDelay, now time.Duration) time.Duration {
	pacer := &p.pacer
	if now-c.openedAt < minBatchInterval {
		// The requests may have waited for this connection because the others lead nowhere.
		maxDelay = min(maxDelay, minBatchInterval)
	}
	if !pacer.isActive() {
		pacer.departureAt = now
		return now
	}
	pacer.departureAt, pacer.isHolding = now+min(pacer.getBatchDelay(now), maxDelay, pacer.getMaxInterval()), true
	if !c.isInBatch {
		c.frames.HoldWrites()
		p.sendBatchBoundary(c)
	}
	if pacer.timer == nil {
		pacer.timer = time.AfterFunc(clientcore.Never, p.sendBatch)
	}
	pacer.timer.Reset(pacer.departureAt - now)
	return max(now, pacer.departureAt)
}

// getMaxDelay returns how long the next copy of c may wait for its batch.
func (p *pacer) getMaxDelay(c *call) time.Duration {
	switch deadline, hasDeadline := c.ctx.Deadline(); {
	case !hasDeadline || c.errorCount > 0 || c.copies.InFlightCount() > 0:
		return maxBatchInterval
	case c.request.GetRenewSessions() != nil:
		return min(time.Until(deadline), p.minLease) / renewalDeadlineDivisor
	default:
		return time.Until(deadline) / deadlineDivisor
	}
}

// isBatchTooLate reports whether the reply to a further copy of c would probably miss its deadline.
// That copy would only make the outcome of a refused request unknown.
func (p *Pool) isBatchTooLate(c *call, now time.Duration) bool {
	if !p.pacer.isActive() {
		return false
	}
	deadline, hasDeadline := c.ctx.Deadline()
	return hasDeadline && time.Until(deadline) < p.pacer.getBatchDelay(now)+p.pacer.interval/2
}

func (p *Pool) sendBatch() {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.pacer.isHolding = false
	for _, c := range p.connections {
		if c.isInBatch {
			p.sendBatchBoundary(c)
			c.frames.ReleaseWrites()
		}
	}
}

// sendBatchBoundary starts or ends the batch of c. If the frame cannot be sent, or the gateway does not
// know it, the responses only take more packets.
func (p *Pool) sendBatchBoundary(c *connection) {
	boundary := &wire.Request_BatchBoundary{BatchBoundary: &wire.BatchBoundary{}}
	if !c.isInBatch {
		boundary.BatchBoundary.MaxHoldMs = uint32(max(p.pacer.interval, minBatchInterval).Milliseconds() / 2)
	}
	_ = c.frames.Send(&wire.Request{Tag: p.allocateTag(), Operation: boundary})
	c.isInBatch = !c.isInBatch
}
