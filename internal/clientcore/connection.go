package clientcore

import (
	"maps"
	"slices"
	"time"

	"github.com/rookline/lockcell/internal/protocol/wire"
)

// rank orders connections from the most to the least preferred.
type rank uint8

const (
	rankPreferred rank = iota
	// rankAvoided is a gateway that is about to stop.
	rankAvoided
	rankRelaying
	rankStale
	// rankStalled and the ranks after it are not usable. A stalled gateway reports that it is serving,
	// but its latest request timed out or was unavailable.
	rankStalled
	rankNotServing
	rankSilent
)

const (
	// stallPenalty is how long a connection stays at rankStalled if it completes no request.
	stallPenalty = 5 * time.Second
	// stallRetention is how long it then stays behind the other connections of its rank.
	stallRetention = 10 * time.Second
	// latenessFactor makes a client wait for a second when the link's queue adds 30 ms to its replies.
	latenessFactor = 32
	// maxPacedCopyCount ends that wait. A packet with so many requests saves nearly all that a longer wait could.
	maxPacedCopyCount = 16
)

// connection is an established connection to one gateway.
type connection struct {
	endpoint *endpoint
	status   *wire.GatewayStatus
	// copies holds the unanswered copies by tag, also of calls that have ended, and reads the open reads.
	copies map[uint64]sentCopy
	reads  map[uint64]*Call

	credit *wire.Credit
	// reportsTiming is wire.ServerHello.ReportsTiming.
	reportsTiming bool
	// heldBytes is the cost of the copies in each lane.
	heldBytes [wire.LaneNone + 1]int
	// needsFlush is set while the host has buffered frames. They wait for the send interval at most until flushDeadline.
	needsFlush    bool
	flushDeadline time.Duration
	// unflushedTags are those of the copies that wait, whose send times are estimates.
	unflushedTags []uint64
	// lateness is how far the latest reply exceeded a prompt one. An overdue call raises it.
	lateness time.Duration
	// lateReplyLatency is the latency of the latest reply if that was overdue, and otherwise 0.
	lateReplyLatency time.Duration
	writes           writeWindow
	// overdueSince is 0 unless a call has become overdue since the latest frame.
	overdueSince time.Duration

	openedAt, flushedAt, receivedAt time.Duration
	// probeDeadline is 0 unless no frame has arrived since the probe at probedAt. When it passes, the
	// connection enters the next state of silence.go.
	probedAt, probeDeadline time.Duration
	isSilent, isDormant     bool
	// wasProbedSinceReply limits the probes that late calls cause to one for each reply within maxProbeDelay.
	wasProbedSinceReply bool
	// stalledUntil is 0 unless the connection has stalled recently, and since its last completed request.
	stalledUntil time.Duration
	// readsLeaveAt is when the open reads move, or 0 while they have no reason to.
	readsLeaveAt time.Duration
	// mayHedgeAll is set if the budget allowed a hedge when the connection became silent or stopped serving.
	mayHedgeAll bool
}

func (c *connection) getRank(now time.Duration) rank {
	switch {
	case c.isSilent:
		return rankSilent
	case !c.status.GetServing():
		return rankNotServing
	case now < c.stalledUntil:
		return rankStalled
	case c.status.GetStale():
		return rankStale
	case c.status.GetRelaying():
		return rankRelaying
	case c.status.GetDraining():
		return rankAvoided
	default:
		return rankPreferred
	}
}

// recordReply updates the stall penalty from the error code of a reply.
func (c *connection) recordReply(code wire.Code, now time.Duration) {
	c.stalledUntil = 0
	if code == wire.Code_UNAVAILABLE || code == wire.Code_OUTCOME_UNKNOWN {
		c.stalledUntil = now + stallPenalty
	}
}

func (c *connection) getSendInterval() time.Duration {
	return time.Duration(c.credit.GetSendIntervalMs()) * time.Millisecond
}

// getPacedTime returns the earliest time at which the send interval allows a packet.
//
// A send interval says that late replies are due to the queue of the gateway's link. Each client then waits in proportion
// to its own lateness, which keeps that queue short for consensus, and ends with the first prompt reply.
func (c *connection) getPacedTime() time.Duration {
	if len(c.unflushedTags) >= maxPacedCopyCount {
		return min(c.flushedAt, c.flushDeadline)
	}
	return min(c.flushedAt+min(latenessFactor*c.lateness, c.getSendInterval()), c.flushDeadline)
}

// getFlushTime returns the earliest time at which buffered frames may leave.
//
// A link that fills suddenly cannot deliver the send interval. An overdue call therefore allows one more packet, which
// is usually a probe. Further frames wait in any case, until a frame arrives or a probe is due.
func (c *connection) getFlushTime() time.Duration {
	if c.overdueSince == 0 || c.flushedAt < c.overdueSince {
		return c.getPacedTime()
	}
	return max(c.getPacedTime(), min(c.flushedAt+maxProbeDelay, c.flushDeadline))
}

func (p *Pool) sendFrame(c *connection, request *wire.Request) {
	p.config.Host.Send(c.endpoint.index, request)
	c.needsFlush = true
}

func (p *Pool) flushConnections(now time.Duration) {
	for _, c := range p.connections {
		if c.needsFlush && c.getFlushTime() <= now {
			c.needsFlush, c.flushDeadline, c.flushedAt = false, Never, now
			for _, tag := range c.unflushedTags {
				if sent, isAwaited := c.copies[tag]; isAwaited {
					p.setSendTime(c, sent, now)
				}
			}
			c.unflushedTags = nil
			p.config.Host.Flush(c.endpoint.index)
		}
	}
}

// sendProbe sends a Ping unless one is unanswered.
func (p *Pool) sendProbe(c *connection, now time.Duration) {
	if c.probeDeadline != 0 || p.config.DisableProbes {
		return
	}
	p.sendFrame(c, &wire.Request{Tag: p.allocateTag(), Operation: &wire.Request_Ping{Ping: &wire.Ping{}}})
	c.probedAt = max(now, c.getPacedTime())
	c.flushDeadline = c.probedAt
	c.probeDeadline = c.probedAt + p.getProbeTimeout(c)
	p.maintainAt = min(p.maintainAt, c.probeDeadline)
}

// HandleResponse processes a frame from the connection to the endpoint at index.
func (p *Pool) HandleResponse(index int, response *wire.Response, now time.Duration) {
	c := p.slots[index].connection
	if c == nil {
		p.slots[index].updateHeldHello(response)
		return
	}
	previousRank := c.getRank(now)
	c.receivedAt, c.overdueSince = now, 0
	if c.probeDeadline != 0 {
		c.endpoint.recordDelay(now - c.probedAt)
		if c.isSilent {
			p.recordOverload(now)
		}
		if c.isDormant {
			p.config.Host.SetKeepalive(index, 0)
		}
		c.probeDeadline, c.isSilent, c.isDormant, p.maintainAt = 0, false, false, now
		p.wakeSilentCalls(now)
	}
	if credit := response.GetCredit(); credit != nil {
		if c.credit.GetHasWriteBacklog() && !credit.HasWriteBacklog {
			p.wakeCalls(c, now)
		}
		c.credit = credit
	}
	if sent, found := c.copies[response.GetTag()]; found {
		p.handleReply(c, sent, response, now)
	} else if call, found := c.reads[response.GetTag()]; found {
		p.handleReadResponse(call, response, now)
	} else if status := response.GetGatewayStatus(); status != nil {
		if err := p.checkStatusChange(c, status); err != nil {
			p.removeConnection(c, ConnectionLost, err, now)
		} else if response.MemberDirectory != nil {
			p.learnDirectory(response.MemberDirectory, now)
		}
		c.status, p.maintainAt = status, now
		p.followReferral(c)
	}
	if c.getRank(now) != previousRank {
		c.mayHedgeAll, p.maintainAt = !c.status.GetServing() && p.budget.allowsHedge(), now
	}
	p.Advance(now)
}

// HandleLoss processes the end, with cause, of the connection to the endpoint at index.
func (p *Pool) HandleLoss(index int, cause error, now time.Duration) {
	if e := p.slots[index]; e.connection == nil {
		p.rejectCandidate(e, cause, now)
	} else {
		p.removeConnection(e.connection, ConnectionLost, cause, now)
	}
	p.Advance(now)
}

// removeConnection closes c, and makes its calls and open reads continue elsewhere.
func (p *Pool) removeConnection(c *connection, kind ConnectionEventKind, cause error, now time.Duration) {
	p.connections = slices.DeleteFunc(p.connections, func(other *connection) bool { return other == c })
	c.endpoint.connection, p.maintainAt = nil, now
	if p.active == c {
		p.active = nil
	}
	if kind == ConnectionLost {
		p.dials.lostCount = max(targetConnectionCount-len(p.connections), 0)
		p.recordFailure(c.endpoint, now)
	}
	if len(p.connections) == 0 {
		for _, e := range p.slots {
			e.dialError = nil // It can be of any age, and must not count as a rejection now.
		}
	}
	p.config.Host.Close(c.endpoint.index)
	p.observeConnection(c.endpoint, ConnectionEvent{Kind: kind, Replica: c.status.GetName(), Err: cause})

	loss := wire.NewError(wire.Code_UNAVAILABLE, "connection to %s ended: %v", c.endpoint.address, cause)
	for _, tag := range slices.Sorted(maps.Keys(c.copies)) {
		p.handleLostCopy(c.copies[tag].call, loss, now)
	}
	readDelay := moveDelay
	if len(c.reads) == 1 {
		readDelay = 0 // Reopening it costs no more than resending a call, and a shard worker has no other source of grants.
	}
	for _, call := range c.reads { // The order of timers does not depend on that of its insertions.
		p.handleLostRead(call, loss, readDelay, now)
	}
	c.copies = nil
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
