package clientcore

import (
	"errors"
	"time"

	"github.com/rookline/lockcell/internal/protocol/wire"
)

// A connection that does not answer passes through these states. Any frame from its gateway ends them.
//
//	probed   A Ping is unanswered.
//	silent   The probe timeout has passed. Calls move to other connections, and the pool dials a replacement.
//	dormant  The silence timeout has passed too, but the other kernel acknowledges, so its process is paused or busy.
//	         The connection gets no more requests, and stays open: using it again will cost no handshake.
//	         It gets TCP keepalives, which cost that process nothing, and which a restarted machine answers with a reset.
//
// Without those acknowledgements the connection is closed at the silence timeout.

const (
	// A connection with open reads is probed after keepaliveInterval without a frame, and any other after twice
	// that. It exceeds the default renewal interval, so that renewals replace those probes.
	keepaliveInterval = 5 * time.Second
	minSilenceTimeout = 3 * time.Second
	// MaxSilenceTimeout exceeds the time for which a gateway waits for a primary.
	MaxSilenceTimeout = 30 * time.Second
	// maxDormancy exceeds the outages that a session survives. A bound is needed because a proxy also acknowledges.
	maxDormancy = wire.DefaultSessionLease + wire.GracePeriod
)

var errSilent = errors.New("no reply to a probe within the silence timeout")

// GetKeepaliveInterval returns the TCP keepalive interval of a dormant connection or a waiting handshake, in the whole seconds
// that the kernel takes. Host.Dial may call it.
func (p *Pool) GetKeepaliveInterval() time.Duration {
	return max(p.scaleToLease(minSilenceTimeout).Truncate(time.Second), time.Second)
}

// getTimeoutTime returns when applyTimeout next changes c, if no frame arrives.
func (p *Pool) getTimeoutTime(c *connection) time.Duration {
	switch {
	case p.config.DisableProbes:
		return Never
	case c.probeDeadline != 0:
		return c.probeDeadline
	case len(c.reads) > 0:
		return c.receivedAt + keepaliveInterval
	default:
		return c.receivedAt + 2*keepaliveInterval
	}
}

func (p *Pool) applyTimeout(c *connection, now time.Duration) {
	switch {
	case now < p.getTimeoutTime(c):
	case c.probeDeadline == 0:
		p.sendProbe(c, now)
	case !c.isSilent:
		// With a fixed timeout, a gateway that is slower would lose every connection before its first reply. The
		// timeout starts now, so that a client that was itself paused reads its socket first.
		timeout := min(max(3*c.endpoint.delay, minSilenceTimeout)+4*c.getSendInterval(), MaxSilenceTimeout)
		c.isSilent, c.probeDeadline, c.mayHedgeAll = true, now+timeout, p.budget.allowsHedge()
		p.wakeCalls(c, now)
	case p.mayBeDormant(c, now):
		if !c.isDormant {
			p.config.Host.SetKeepalive(c.endpoint.index, p.GetKeepaliveInterval())
		}
		c.isDormant, c.probeDeadline, c.mayHedgeAll = true, now+minSilenceTimeout, true
		p.wakeCalls(c, now)
	case len(p.connections) == 1 && now < c.probedAt+MaxSilenceTimeout && p.hasOtherReachableEndpoint():
		// A cell at its connection limit would not let the client back in.
		c.probeDeadline = now + minSilenceTimeout
	default:
		c.endpoint.recordDelay(now - c.probedAt)
		p.abandonConnection(c, ConnectionLost, errSilent, now)
	}
}

// mayBeDormant reports whether c is intact, and no call would gain if it were closed.
func (p *Pool) mayBeDormant(c *connection, now time.Duration) bool {
	// A single endpoint can be a load balancer, whose next connection leads to another gateway.
	if len(p.endpoints) == 1 || now >= c.probedAt+maxDormancy {
		return false
	}
	for _, sent := range c.copies {
		if !sent.call.HasEnded() && (p.config.DisableHedging || !sent.call.copies.IsRepeatable()) {
			return false
		}
	}
	return p.config.Host.IsAcknowledged(c.endpoint.index)
}
