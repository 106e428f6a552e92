package clientpool

import (
	"fmt"
	"slices"
	"time"

	"github.com/rookline/lockcell/internal/network/transport"
	"github.com/rookline/lockcell/internal/protocol/wire"
)

// rank orders connections from the most to the least preferred.
type rank uint8

const (
	rankPreferred rank = iota
	// rankAvoided is the primary, or a gateway that is about to stop.
	rankAvoided
	rankRelaying
	// rankStalled and the ranks after it are not usable. A stalled gateway reports that it is serving,
	// but its latest request timed out or was unavailable.
	rankStalled
	rankNotServing
	rankSilent
	rankRetired
)

// stallPenalty is how long a connection stays at rankStalled if it completes no request.
const stallPenalty = 5 * time.Second

// connection is an established connection to one gateway. A time of 0 means "not set".
type connection struct {
	endpoint *endpoint
	frames   *transport.Conn
	status   *wire.GatewayStatus
	// copies holds the unanswered copies by tag, also of calls that have ended.
	copies  map[uint64]sentCopy
	streams map[uint64]*Stream
	// isInBatch is set while frames wait for the pacer.
	isInBatch bool

	openedAt, receivedAt time.Duration
	// probedAt is set while a probe has been sent and no frame has arrived since.
	probedAt time.Duration
	// verifiedAt is when the last probe ended.
	verifiedAt   time.Duration
	isSilent     bool
	stalledUntil time.Duration
	// closeAt is set once the connection is retired.
	closeAt time.Duration
	// mayHedgeAll is set if the budget had credit when the connection became silent or stopped serving.
	mayHedgeAll bool
}

type sentCopy struct {
	call   *call
	sentAt time.Duration
	// observedSentAt is sentAt on clock.Now. It is set only for an Observer.
	observedSentAt time.Duration
}

func (c *connection) getRank(now time.Duration) rank {
	switch {
	case c.closeAt != 0:
		return rankRetired
	case c.isSilent:
		return rankSilent
	case !c.status.GetServing():
		return rankNotServing
	case now < c.stalledUntil:
		return rankStalled
	case c.status.GetRelaying():
		return rankRelaying
	case c.status.GetIsPrimary() || c.status.GetDraining():
		return rankAvoided
	default:
		return rankPreferred
	}
}

func (c *connection) wakeCalls() {
	for _, sent := range c.copies {
		sent.call.wake()
	}
}

// readResponses runs until c fails or is closed.
func (p *Pool) readResponses(c *connection) {
	for {
		response, err := readResponse(c.frames)
		p.mutex.Lock()
		if err == nil && c.endpoint.connection == c {
			err = p.handleResponse(c, response)
		}
		if err != nil {
			p.removeConnection(c, ConnectionLost, err)
			p.maintainConnections(p.now())
			p.mutex.Unlock()
			return
		}
		p.mutex.Unlock()
	}
}

func readResponse(frames *transport.Conn) (*wire.Response, error) {
	frame, err := frames.ReadFrame()
	if err != nil {
		return nil, err
	}
	response := &wire.Response{}
	if err := response.UnmarshalVT(frame); err != nil {
		return nil, fmt.Errorf("decode response: %w", err)
	}
	return response, nil
}

func (p *Pool) handleResponse(c *connection, response *wire.Response) error {
	now := p.now()
	previousRank := c.getRank(now)
	c.receivedAt = now
	if c.probedAt != 0 {
		c.endpoint.recordDelay(now-c.probedAt, now)
		// A longer silence was a pause or a partition, which says nothing about the other gateways.
		if c.isSilent && now-c.probedAt < maxProbeDelay {
			p.hedging.recordSlowGateway(now - c.probedAt + p.getProbeDelay())
		}
		c.probedAt, c.verifiedAt, c.isSilent = 0, now, false
	}
	if sent, found := c.copies[response.GetTag()]; found {
		delete(c.copies, response.GetTag())
		p.handleReply(c, sent, response, now)
	} else if stream, found := c.streams[response.GetTag()]; found {
		stream.handleResponse(response, now)
	} else if status := response.GetGatewayStatus(); status != nil {
		if err := p.checkCell(status); err != nil {
			return err
		}
		c.status = status
	}
	if c.getRank(now) != previousRank {
		c.mayHedgeAll = !c.status.GetServing() && p.hedging.hasCredit()
		p.maintainConnections(now)
	}
	return nil
}

// recordProgress updates the stall penalty from the error code of a reply.
func (c *connection) recordProgress(code wire.Code, now time.Duration) {
	if code == wire.Code_UNAVAILABLE || code == wire.Code_OUTCOME_UNKNOWN {
		c.stalledUntil = now + stallPenalty
	} else {
		c.stalledUntil = 0
	}
}

// sendProbe sends a Ping unless one is unanswered. The caller then runs maintainConnections, which
// marks c as silent if no frame arrives within the probe delay.
func (p *Pool) sendProbe(c *connection, now time.Duration) {
	if c.probedAt != 0 || p.config.DisableProbes {
		return
	}
	c.probedAt = p.joinBatch(c, maxBatchInterval, now)
	// A probe that cannot be sent is not answered, which has the right effect.
	_ = c.frames.Send(&wire.Request{Tag: p.allocateTag(), Operation: &wire.Request_Ping{Ping: &wire.Ping{}}})
}

// removeConnection closes c and makes its calls and streams send again. The caller then runs
// maintainConnections. It ignores a connection that was already removed.
func (p *Pool) removeConnection(c *connection, kind ConnectionEventKind, cause error) {
	index := slices.Index(p.connections, c)
	if index < 0 {
		return
	}
	now := p.now()
	p.connections = slices.Delete(p.connections, index, index+1)
	c.endpoint.connection = nil
	if p.active == c {
		p.active = nil
	}
	if kind == ConnectionLost {
		p.lostCount = max(targetConnectionCount-len(p.connections), 0)
		c.endpoint.recordFailure(now)
	}
	_ = c.frames.Close()
	p.observeConnection(c, ConnectionEvent{Kind: kind, Err: cause})

	loss := wire.NewError(wire.Code_UNAVAILABLE, "connection to %s ended: %v", c.endpoint.address, cause)
	for _, sent := range c.copies {
		sent.call.handleLoss(loss)
	}
	for _, stream := range c.streams {
		stream.handleLoss(loss, now)
	}
	c.copies = nil
}

func (p *Pool) observeConnection(c *connection, event ConnectionEvent) {
	if p.config.Observer != nil {
		event.Endpoint, event.Replica, event.At = c.endpoint.address, c.status.GetName(), p.config.ReadClock()
		p.config.Observer.ObserveConnection(event)
	}
}

// observeSend reports event, completed with c and the time, and returns that time.
func (p *Pool) observeSend(c *connection, event SendEvent) time.Duration {
	if p.config.Observer != nil {
		event.Replica, event.At = c.status.GetName(), p.config.ReadClock()
		p.config.Observer.ObserveSend(event)
	}
	return event.At
}

func (p *Pool) observeReply(c *connection, event ReplyEvent) {
	if p.config.Observer != nil {
		event.Replica, event.At = c.status.GetName(), p.config.ReadClock()
		p.config.Observer.ObserveReply(event)
	}
}
