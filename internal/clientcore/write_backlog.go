package clientcore

import (
	"time"

	"github.com/rookline/lockcell/internal/protocol/wire"
)

// A client is in a write backlog if its gateway reports one, and its own writes are late there. A probe then costs the
// gateway about as much as a write, and a hedge waits in the same queue. See journal/decisions/write-backlog.md.
//
// maxBacklogDelay bounds what such a backlog adds to the timeouts.
const maxBacklogDelay = 2 * time.Second

func isGeneralWrite(call *Call) bool {
	operation := call.Request.Describe()
	return operation.Class == wire.ClassMutation && operation.Lane == wire.LaneGeneral
}

// recordUnansweredWrite counts the wait of call up to the latest frame, so a silent gateway extends no timeout.
func (c *connection) recordUnansweredWrite(call *Call) {
	if isGeneralWrite(call) {
		c.writes.latency = max(c.writes.latency, c.receivedAt-call.sentAt)
	}
}

func (c *connection) hasWriteBacklog() bool {
	return c.credit.GetHasWriteBacklog() && c.writes.latency >= minProbeDelay
}

// isInWriteBacklog is false once another call has shown that the gateway has stalled.
func (c *connection) isInWriteBacklog(call *Call, now time.Duration) bool {
	return c.hasWriteBacklog() && isGeneralWrite(call) && now >= c.stalledUntil
}

// getOverloadDelay returns how much later than usual a gateway with a full link or a write backlog may answer.
func (c *connection) getOverloadDelay() time.Duration {
	if c.hasWriteBacklog() {
		return max(c.getSendInterval(), min(2*c.writes.latency, maxBacklogDelay))
	}
	return c.getSendInterval()
}

// getRenewalAllowance returns by how much the timeouts of a renewal on c start later. A client that writes nothing has
// no latency of its own from which to learn that its gateway is busy.
func (p *Pool) getRenewalAllowance(c *connection) time.Duration {
	if c.credit.GetHasWriteBacklog() {
		return p.scaleToLease(maxProbeDelay)
	}
	return 0
}

// probeWhenQuiet probes c if no frame has arrived for its stall delay and twice the latency of a write. It returns
// when to check again.
func (p *Pool) probeWhenQuiet(c *connection, now time.Duration) time.Duration {
	delay := max(p.getStallDelay(c), min(2*c.writes.latency, keepaliveInterval))
	if now < c.receivedAt+delay {
		return c.receivedAt + delay
	}
	p.sendProbe(c, now)
	return now + delay
}

func isSmallWrite(call *Call) bool { return isGeneralWrite(call) && !call.Request.IsLargeWrite() }

// holdsWrite reports whether call is a write that waits for replies to the earlier ones.
func (c *connection) holdsWrite(call *Call, now time.Duration) bool {
	return isGeneralWrite(call) && c.writes.isClosed(maxQueueingDelay+c.getSendInterval(), now)
}

// getWriteHedgeTime probes target first if call is a write whose gateway is silent. An overloaded cell answers all
// probes late, and a second copy would cost every member more than that probe costs target.
func (p *Pool) getWriteHedgeTime(call *Call, target *connection, now time.Duration) time.Duration {
	source := call.connection
	_, isAwaited := source.copies[call.Request.Tag]
	switch {
	case !isAwaited || !source.isSilent || !isGeneralWrite(call):
		return now
	case target.receivedAt < source.probedAt:
		p.sendProbe(target, now)
	case !target.credit.GetHasWriteBacklog():
		return now
	}
	return source.probedAt + maxBacklogDelay/2
}

func (p *Pool) wakeSilentCalls(now time.Duration) {
	for _, c := range p.connections {
		if c.isSilent {
			p.wakeCalls(c, now)
		}
	}
}
