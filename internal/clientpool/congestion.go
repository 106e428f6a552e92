package clientpool

import (
	"time"

	"github.com/rookline/lockcell/internal/protocol/wire"
)

// A reply that takes congestionDelay longer than congestionFactor times the fastest one indicates overload.
const (
	congestionDelay  = 250 * time.Millisecond
	congestionFactor = 3
	// maxIntervalFactor bounds the latency that pacing adds in a cell that is slow for other reasons than load.
	maxIntervalFactor = 4
	// initialMinLatency lets a client that starts during an overload recognize it.
	initialMinLatency = 300 * time.Millisecond
	// Replies that stay late for latencyMemory despite pacing indicate a greater distance to the primary.
	latencyMemory = time.Minute
)

// lateReplies describes consecutive late replies. The zero value is an empty series.
type lateReplies struct{ firstAt, minLatency time.Duration }

// recordReply adjusts the window and the pacer for a reply with code to a copy that was sent at sentAt.
func (p *Pool) recordReply(code wire.Code, sentAt, now time.Duration) {
	if !code.IsRetryable() {
		p.recordLatency(now - sentAt)
	}
	delay := p.getQueueingDelay(sentAt, now)
	if delay > congestionDelay && !code.IsRetryable() {
		p.recordLateReply(now-sentAt, now)
	} else {
		p.lateReplies = lateReplies{}
	}
	switch {
	case code == wire.Code_OVERLOADED:
		p.recordCongestion(maxBatchInterval, sentAt, now)
	case delay > congestionDelay:
		p.recordStall(sentAt, now)
	case !code.IsRetryable():
		p.window.increase()
		p.pacer.speedUp(delay, sentAt, now)
	}
}

func (p *Pool) recordLatency(latency time.Duration) {
	// A batch can leave before its planned time, so the latency of a paced copy may be too low.
	if latency >= 0 && (!p.hasLatency || latency < p.minLatency && p.pacer.interval == 0) {
		p.minLatency, p.hasLatency = latency, true
	}
}

// recordLateReply raises minLatency after latencyMemory, just enough to explain the fastest late reply.
func (p *Pool) recordLateReply(latency, now time.Duration) {
	late := &p.lateReplies
	if late.firstAt == 0 {
		late.firstAt, late.minLatency = now, latency
	}
	late.minLatency = min(late.minLatency, latency)
	if now-late.firstAt >= latencyMemory {
		p.minLatency = max(p.minLatency, min(late.minLatency/congestionFactor, initialMinLatency))
		*late = lateReplies{}
	}
}

// recordStall is for a copy, sent at sentAt, that is still unanswered.
func (p *Pool) recordStall(sentAt, now time.Duration) {
	if delay := p.getQueueingDelay(sentAt, now); delay > congestionDelay {
		p.recordCongestion(min(maxIntervalFactor*delay, maxBatchInterval), sentAt, now)
	}
}

func (p *Pool) recordCongestion(maxInterval, sentAt, now time.Duration) {
	if !p.config.DisableProbes {
		p.schedule.retainConnections(now)
		p.window.decrease(sentAt, now)
		p.pacer.slowDown(maxInterval, sentAt, now)
	}
}

// getQueueingDelay returns the part of the time since sentAt that the distance to the cell does not explain.
func (p *Pool) getQueueingDelay(sentAt, now time.Duration) time.Duration {
	return max(now-sentAt-congestionFactor*p.minLatency, 0)
}
