package clientpool

import (
	"cmp"
	"errors"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/rookline/lockcell/internal/base/clock"
	"github.com/rookline/lockcell/internal/core/clientcore"
)

const (
	// targetConnectionCount is one active and one standby connection.
	targetConnectionCount = 2
	// A connection is probed after this long without a frame. The first interval applies while it has
	// open reads, and is longer than the default renewal interval so that renewals replace its probes.
	streamProbeInterval = 5 * time.Second
	idleProbeInterval   = 10 * time.Second
	// pacedSilenceFactor is the least silence timeout in units of the batch interval.
	pacedSilenceFactor = 10
	// drainTimeout is how long a retired connection stays open for its calls and streams.
	drainTimeout = 2 * time.Second
	// rebalanceInterval is the mean time between moves to a random endpoint. They spread clients over
	// replicas that have restarted since the clients connected.
	rebalanceInterval = 5 * time.Minute
)

var (
	errSilent  = errors.New("no reply to a probe within the silence timeout")
	errRetired = errors.New("replaced by a connection to another replica")
)

// maintainConnections runs after every event that can change a rank, and from the pool's timer. It
// applies timeouts, selects the active connection, dials, and sets the timer.
func (p *Pool) maintainConnections(now time.Duration) {
	if p.lifetime.Err() != nil {
		return
	}
	p.pacer.applyTimeout(now)
	for _, c := range slices.Backward(p.connections) {
		p.applyTimeouts(c, now)
	}
	p.maybeRebalance(now)
	p.selectActive(nil, now)
	wakeTime := min(p.maybeDial(now), p.schedule.rebalanceAt)
	p.retireExtraConnections(now)
	for _, c := range p.connections {
		if p.shouldStreamsLeave(c, now) {
			for _, stream := range c.streams {
				stream.scheduleMove(now)
			}
		}
		wakeTime = min(wakeTime, p.getTimeoutTime(c))
	}
	p.timer.Reset(wakeTime - now)
}

// getTimeoutTime returns when applyTimeouts next changes c, if no frame arrives.
func (p *Pool) getTimeoutTime(c *connection) time.Duration {
	switch {
	case c.closeAt != 0:
		return c.closeAt
	case p.config.DisableProbes:
		return clientcore.Never
	case c.isSilent && len(p.connections) == 1 && p.hasOtherReachableEndpoint():
		// A cell at its connection limit would not let the client back in.
		return c.probedAt + maxSilenceTimeout
	case c.isSilent && (p.config.DisableHedging || len(p.connections) == 1):
		return c.probedAt + c.endpoint.getSilenceTimeout()
	case c.isSilent:
		// Its calls have been hedged, and a new handshake would only add to the congestion.
		return c.probedAt + max(c.endpoint.getSilenceTimeout(), pacedSilenceFactor*p.pacer.interval)
	case c.probedAt != 0:
		return c.probedAt + p.getProbeDelay()
	case len(c.streams) > 0:
		return c.receivedAt + streamProbeInterval
	default:
		return c.receivedAt + idleProbeInterval
	}
}

func (p *Pool) applyTimeouts(c *connection, now time.Duration) {
	switch {
	case now < p.getTimeoutTime(c):
	case c.closeAt != 0:
		p.removeConnection(c, ConnectionClosed, errRetired)
	case c.isSilent:
		c.endpoint.recordDelay(now-c.probedAt, now)
		p.removeConnection(c, ConnectionLost, errSilent)
	case c.probedAt != 0:
		// The silence timeout starts now, so that a client that was itself paused reads its socket first.
		c.isSilent, c.probedAt, c.mayHedgeAll = true, now, p.hedging.hasCredit()
		c.wakeCalls()
	default:
		p.sendProbe(c, now)
	}
}

// selectActive activates the connection with the best rank. Among equals it selects preferred, which
// may be nil, and then the current one.
func (p *Pool) selectActive(preferred *connection, now time.Duration) {
	best := p.active
	if preferred != nil && (best == nil || preferred.getRank(now) <= best.getRank(now)) {
		best = preferred
	}
	for _, c := range p.connections {
		if best == nil || c.getRank(now) < best.getRank(now) {
			best = c
		}
	}
	if best == p.active {
		return
	}
	if p.active != nil {
		p.active.wakeCalls()
	}
	p.active = best
	p.observeConnection(best, ConnectionEvent{Kind: ConnectionActivated})
	p.signalChange()
}

func (p *Pool) countUsableConnections(now time.Duration) int {
	return p.countConnectionsBefore(rankStalled, now)
}

// countConnectionsBefore counts the connections whose rank is better than limit.
func (p *Pool) countConnectionsBefore(limit rank, now time.Duration) (connectionCount int) {
	for _, c := range p.connections {
		if c.getRank(now) < limit {
			connectionCount++
		}
	}
	return connectionCount
}

// retireExtraConnections keeps the active connection and the best standby, by rank and latest frame.
// While fewer than two are usable it keeps all: their gateways report when they serve again, so an
// outage costs one handshake for each endpoint instead of one a second.
func (p *Pool) retireExtraConnections(now time.Duration) {
	if len(p.connections) <= targetConnectionCount || now < p.schedule.retainUntil ||
		p.countUsableConnections(now) < targetConnectionCount {
		return
	}
	var standby *connection
	for _, c := range p.connections {
		if c != p.active && (standby == nil ||
			cmp.Or(cmp.Compare(c.getRank(now), standby.getRank(now)), cmp.Compare(standby.receivedAt, c.receivedAt)) < 0) {
			standby = c
		}
	}
	for _, c := range p.connections {
		// A silent connection keeps its own timeout, which adapts to a slow gateway.
		if c != p.active && c != standby && c.getRank(now) < rankSilent {
			c.closeAt = now + drainTimeout
		}
	}
}

func (p *Pool) maybeRebalance(now time.Duration) {
	if now < p.schedule.rebalanceAt {
		return
	}
	p.schedule.rebalanceAt = now + clock.AddJitter(rebalanceInterval)
	target := &p.endpoints[rand.IntN(len(p.endpoints))]
	if target.connection != nil {
		p.selectActive(target.connection, now)
	} else if !target.isDialing {
		p.startDial(target, true)
	}
}
