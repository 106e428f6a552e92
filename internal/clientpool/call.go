package clientpool

import (
	"context"
	"errors"
	"time"

	"github.com/rookline/lockcell/internal/base/wakeup"
	"github.com/rookline/lockcell/internal/core/clientcore"
	"github.com/rookline/lockcell/internal/network/transport"
	"github.com/rookline/lockcell/internal/protocol/wire"
)

const (
	initialRetryBackoff = 5 * time.Millisecond
	maxIdleWaiters      = 1024
)

// call is one request with one response.
type call struct {
	ctx     context.Context
	request *wire.Request
	copies  clientcore.Copies
	// signal wakes the caller. It is nil once the caller has returned.
	signal chan struct{}

	outcome clientcore.Outcome
	// response is the reply that decided outcome, if any.
	response  *wire.Response
	lastError *wire.Error

	// lastConnection received the latest copy, at lastSentAt.
	lastConnection *connection
	lastSentAt     time.Duration
	// errorCount counts the replies that asked for a retry; the next copy waits until retryAt.
	errorCount int
	retryAt    time.Duration
}

// waiter holds what a blocked caller needs. Reusing it saves four allocations in each call.
type waiter struct {
	signal chan struct{}
	timer  *time.Timer
}

func (p *Pool) takeWaiter() waiter {
	if len(p.idleWaiters) == 0 {
		return waiter{signal: make(chan struct{}, 1), timer: time.NewTimer(clientcore.Never)}
	}
	w := p.idleWaiters[len(p.idleWaiters)-1]
	p.idleWaiters = p.idleWaiters[:len(p.idleWaiters)-1]
	return w
}

func (p *Pool) returnWaiter(w waiter) {
	w.timer.Stop()
	if len(p.idleWaiters) < maxIdleWaiters {
		p.idleWaiters = append(p.idleWaiters, w)
	}
}

// Execute sends copies of request until one has a final answer, or ctx or scope ends. scope is
// CellContext or derives from it. Execute sets request.Tag, and request must not be used for another call.
func (p *Pool) Execute(ctx, scope context.Context, request *wire.Request) (*wire.Response, *Failure) {
	c := &call{ctx: ctx, request: request, copies: clientcore.NewCopies(request)}
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if renewal := request.GetRenewSessions(); renewal != nil {
		p.renewalNumber = renewal.GetNumber()
	}
	if leaseMs := request.GetCreateSession().GetLeaseMs(); leaseMs != 0 {
		p.pacer.recordLease(time.Duration(leaseMs) * time.Millisecond)
	}
	p.schedule.recordCall(p.now())
	w := p.takeWaiter()
	defer p.returnWaiter(w)
	c.signal, request.Tag = w.signal, p.allocateTag()
	cause := p.runCall(scope, c, w.timer)
	c.signal = nil
	if c.outcome == clientcore.Succeeded {
		return c.response, nil
	}
	return nil, &Failure{Outcome: c.outcome, Reply: c.lastError, Revision: c.response.GetRevision(), Cause: cause}
}

// runCall decides c.outcome. It returns why it stopped before a final answer, or nil.
func (p *Pool) runCall(scope context.Context, c *call, timer *time.Timer) error {
	if p.isWindowed(c.request) {
		if cause := p.enterWindow(scope, c, timer); cause != nil {
			c.outcome = clientcore.NotExecuted
			c.lastError = wire.NewError(wire.Code_OVERLOADED, "the request waited behind %d that the cell has not answered", p.window.callCount)
			return cause
		}
		defer p.window.leave()
	}
	for c.outcome == clientcore.Pending {
		if cause := getStopCause(c.ctx, scope); cause != nil {
			c.outcome = c.copies.Abandon()
			if p.active == nil && scope.Err() == nil {
				c.lastError = p.describeDialErrors()
			}
			return cause
		}
		if p.active == nil {
			if rejection := p.getDialRejection(); rejection != nil {
				c.reject(rejection)
			} else {
				p.waitUnlocked(c.ctx, scope, p.getChangeSignal(), nil)
			}
			continue
		}
		now := p.now()
		if target, wakeTime := p.planCopy(c, now); target != nil {
			p.sendCopy(c, target, now)
		} else {
			timer.Reset(wakeTime - now)
			p.waitUnlocked(c.ctx, scope, c.signal, timer.C)
		}
	}
	return nil
}

// planCopy returns the connection on which to send a copy of c now, or else when to plan again.
func (p *Pool) planCopy(c *call, now time.Duration) (target *connection, wakeTime time.Duration) {
	if c.copies.InFlightCount() > 0 {
		return p.planHedge(c, now)
	}
	if c.errorCount > 0 && p.isBatchTooLate(c, now) {
		return nil, now + p.pacer.interval/2 + minBatchInterval
	}
	// The first retry needs no backoff if it goes to another gateway.
	if now < c.retryAt && (c.errorCount > 1 || p.active == c.lastConnection) {
		return nil, c.retryAt
	}
	target = p.selectTarget(c, now)
	if c.request.GetAdminister() != nil && !c.copies.IsRepeatable() && !target.status.GetServing() {
		// A membership change is never hedged, so it would wait there even if another gateway serves.
		c.lastError = wire.NewError(wire.Code_UNAVAILABLE, "no reachable replica has a primary")
		return nil, now + p.getStallDelay()
	}
	return target, 0
}

// planHedge is planCopy for a call with an unanswered copy.
func (p *Pool) planHedge(c *call, now time.Duration) (target *connection, wakeTime time.Duration) {
	if !c.copies.IsRepeatable() {
		return nil, clientcore.Never
	}
	if hedgeTime := max(p.checkProgress(c, now), c.retryAt); now < hedgeTime {
		return nil, hedgeTime
	}
	target = p.selectTarget(c, now)
	renewal := c.request.GetRenewSessions()
	isExempt := renewal != nil && renewal.GetNumber() == p.renewalNumber
	isWithinBudget := isExempt || c.lastConnection.mayHedgeAll || p.hedging.hasCredit()
	if p.config.DisableHedging || !isWithinBudget || target == nil || target.getRank(now) > rankStalled {
		// A change of the active connection wakes the call earlier.
		return nil, now + p.getStallDelay()
	}
	if !isExempt {
		p.hedging.chargeHedge()
	}
	return target, 0
}

// checkProgress probes or penalizes the connection of the latest copy of c if the reply is late. It
// returns now if a hedge is due, and otherwise when to check again.
func (p *Pool) checkProgress(c *call, now time.Duration) time.Duration {
	p.recordStall(c.lastSentAt, now)
	last := c.lastConnection
	_, isAwaited := last.copies[c.request.GetTag()]
	isDemoted := last.getRank(now) > p.active.getRank(now)
	if !isAwaited || last.isSilent || !last.status.GetServing() || (isDemoted && last.receivedAt < c.lastSentAt) {
		return now
	}
	stallTime := c.lastSentAt + p.getStallDelay()
	if c.request.GetRenewSessions() != nil {
		stallTime = min(stallTime, c.lastSentAt+maxRenewalStallDelay)
	}
	if now >= stallTime {
		if now >= last.stalledUntil {
			last.stalledUntil = now + stallPenalty
			p.schedule.retainConnections(now)
			p.maintainConnections(now)
		}
		return now
	}
	if last.verifiedAt > c.lastSentAt || last.probedAt != 0 {
		return stallTime
	}
	if probeTime := max(c.lastSentAt, last.receivedAt) + p.getProbeDelay(); now < probeTime {
		return min(probeTime, stallTime)
	}
	p.sendProbe(last, now)
	p.maintainConnections(now)
	return stallTime
}

// selectTarget returns the best connection without an unanswered copy of c, or nil. Among stalled
// connections it selects the one that failed longest ago, so retries visit all of them.
func (p *Pool) selectTarget(c *call, now time.Duration) (best *connection) {
	for _, candidate := range p.connections {
		if _, hasCopy := candidate.copies[c.request.GetTag()]; hasCopy {
			continue
		}
		switch candidateRank := candidate.getRank(now); {
		case best == nil || candidateRank < best.getRank(now):
			best = candidate
		case candidateRank > best.getRank(now):
		case candidateRank == rankStalled && candidate.stalledUntil < best.stalledUntil,
			candidateRank != rankStalled && candidate == p.active:
			best = candidate
		}
	}
	return best
}

// sendCopy sends a copy of c on target. It may release the mutex.
func (p *Pool) sendCopy(c *call, target *connection, now time.Duration) {
	reason := SendRetry
	if c.lastConnection == nil {
		reason = SendFirst
	} else if c.copies.InFlightCount() > 0 {
		reason = SendHedge
	}
	observedSentAt := p.observeSend(target, SendEvent{Context: c.ctx, Request: c.request, Reason: reason})
	tag := c.request.GetTag()
	c.lastConnection, c.lastSentAt = target, p.joinBatch(target, p.pacer.getMaxDelay(c), now)
	target.copies[tag] = sentCopy{call: c, sentAt: c.lastSentAt, observedSentAt: observedSentAt}
	c.copies.RecordSend()

	err := p.sendRequest(target, c.request)
	if err == nil {
		return
	}
	if sent, found := target.copies[tag]; found && errors.Is(err, transport.ErrQueueFull) {
		delete(target.copies, tag)
		refusal := wire.NewErrorResponse(wire.Code_OVERLOADED, "the send queue for %s is full", target.endpoint.address)
		p.handleReply(target, sent, refusal, now)
		return
	}
	p.removeConnection(target, ConnectionLost, err)
	p.maintainConnections(now)
}

// sendRequest releases the mutex while it encodes request, unless the batch of request could leave meanwhile.
func (p *Pool) sendRequest(target *connection, request *wire.Request) error {
	if !target.isInBatch {
		p.mutex.Unlock()
		defer p.mutex.Lock()
	}
	return target.frames.Send(request)
}

// handleReply processes the reply to a copy that was removed from source.copies.
func (p *Pool) handleReply(source *connection, sent sentCopy, response *wire.Response, now time.Duration) {
	source.recordProgress(response.GetError().GetCode(), now)
	c := sent.call
	if c.outcome == clientcore.Pending {
		p.recordReply(response.GetError().GetCode(), sent.sentAt, now)
		c.outcome, c.lastError = c.copies.RecordReply(response), response.GetError()
		if c.outcome == clientcore.Pending {
			c.errorCount++
			c.retryAt = now + getBackoff(initialRetryBackoff, c.errorCount)
		} else {
			c.response = response
			p.hedging.recordCompletion(max(now-sent.sentAt, 0))
		}
		c.wake()
	}
	p.observeReply(source, ReplyEvent{
		Context: c.ctx, Request: c.request, Response: response,
		SentAt: sent.observedSentAt, Discarded: c.response != response,
	})
}

// handleLoss processes the end of a connection that had an unanswered copy of c.
func (c *call) handleLoss(loss *wire.Error) {
	if c.outcome == clientcore.Pending {
		c.outcome, c.lastError = c.copies.RecordLoss(), loss
		c.wake()
	}
}

// reject ends c because the cell refuses the client's connections.
func (c *call) reject(rejection *wire.Error) {
	c.outcome, c.lastError = clientcore.Rejected, rejection
	if c.copies.Abandon() == clientcore.Unknown {
		c.outcome = clientcore.Unknown
	}
}

func (c *call) wake() { wakeup.Notify(c.signal) }
