package clientcore

import (
	"cmp"
	"fmt"
	"time"

	"github.com/rookline/lockcell/internal/base/defect"
	"github.com/rookline/lockcell/internal/protocol/wire"
)

// maxRenewalStallDelay lets a renewal try several connections within its lease on a lossy link.
const maxRenewalStallDelay = time.Second

// Failure explains why a request has no successful response.
type Failure struct {
	// Outcome is Rejected, NotExecuted or Unknown.
	Outcome Outcome
	// Reply is the last error that a gateway returned or a dial produced. It may be nil.
	Reply *wire.Error
	// Revision is the revision of the response that ended the request, or 0.
	Revision uint64
	// Cause says why the client stopped retrying. It is nil if Reply ended the request.
	Cause error
}

// Call is one request, from Start until Response or Failure is set. Neither changes afterwards.
type Call struct {
	// Request belongs to this call alone. Start sets its tag.
	Request *wire.Request
	// Deadline, unless it is 0, is when the caller cancels. The first copy waits for a send interval only halfway to it.
	Deadline time.Duration
	// HasOptionalKey lets the pool set Request.Id to nil if the disks have no space for the result of a key. The result of
	// a gateway-assigned ID needs none for long, but a lost reply then makes the outcome unknown.
	HasOptionalKey bool
	// Timing, if not nil, is filled in. It is not for an open read.
	Timing *CallTiming
	// Owner and Label are for the Host and the Observer.
	Owner, Label any
	Response     *wire.Response
	Failure      *Failure

	heap       *callHeap
	heapIndex  int
	wakeAt     time.Duration
	queueIndex wire.Lane
	copies     Copies
	// connection received the latest copy, whose timeouts count from sentAt.
	connection *connection
	sentAt     time.Duration
	lastError  *wire.Error
	// hasEarlyHedge is set from the one early hedge of the call until its end.
	hasEarlyHedge bool
	// errorCount counts the replies that asked for a retry. The next copy waits until retryAt.
	errorCount int
	retryAt    time.Duration
	// openRead is set for WaitLock and Watch.
	openRead *openRead
}

// sentCopy is an unanswered copy of a call.
type sentCopy struct {
	call *Call
	// sentAt follows encodedAt by the wait for a send interval.
	encodedAt, sentAt, observedSentAt time.Duration
	lane                              wire.Lane
	costBytes                         int
}

// HasEnded reports whether Response or Failure is set.
func (c *Call) HasEnded() bool { return c.Response != nil || c.Failure != nil }

// Start sends copies of call.Request until one has a final answer or Cancel is called.
func (p *Pool) Start(call *Call, now time.Duration) {
	operation := call.Request.Describe()
	call.Request.Tag, call.copies, call.queueIndex = p.allocateTag(), NewCopies(call.Request), operation.Lane
	if defect.IsEnabled(defect.QueueRenewalsWithReleases) && operation.Lane == wire.LaneRenewals {
		call.queueIndex = wire.LaneReleases
	}
	switch operation.Class {
	case wire.ClassRead:
		if !defect.IsEnabled(defect.QueueWritesBehindReads) {
			call.queueIndex = readQueue
		}
	case wire.ClassOpenRead:
		call.openRead = &openRead{startedAt: now, cursor: call.Request.GetWatch().GetAfterRevision()}
	}
	p.renewalNumber = max(p.renewalNumber, call.Request.GetRenewSessions().GetNumber())
	if leaseMs := call.Request.GetCreateSession().GetLeaseMs(); leaseMs != 0 {
		p.minLease = min(p.minLease, max(time.Duration(leaseMs)*time.Millisecond, wire.MinSessionLease))
	}
	call.Timing.recordStart(now, p.active != nil && !p.active.isDormant)
	p.dials.recordCall(now)
	p.enqueueCall(call, now)
	p.Advance(now)
}

// Cancel ends call with a Failure that has cause, unless it has ended.
func (p *Pool) Cancel(call *Call, cause error, now time.Duration) {
	switch {
	case call.HasEnded():
		return
	case p.active == nil:
		call.lastError = p.describeDialErrors()
	case p.active.isDormant:
		call.lastError = wire.NewError(wire.Code_UNAVAILABLE, "%s: %v", p.active.endpoint.address, errSilent)
	case call.heap != &p.timers && call.connection == nil:
		call.lastError = wire.NewError(wire.Code_OVERLOADED, "the request waited behind %d that the cell has not answered", len(p.active.copies))
	}
	p.endCall(call, nil, &Failure{Outcome: call.copies.Abandon(), Reply: call.lastError, Cause: cause})
	p.Advance(now)
}

func (p *Pool) endCall(call *Call, response *wire.Response, failure *Failure) {
	call.leaveHeap()
	p.settleEarlyHedge(call, nil, 0)
	if call.queueIndex == refusedQueue {
		p.budget.allowOneRetry()
	}
	if call.openRead != nil {
		p.cancelRead(call)
	}
	call.Response, call.Failure = response, failure
	p.config.Host.Complete(call)
}

// failCalls ends all calls, either with cause or because the cell refuses the client with rejection.
func (p *Pool) failCalls(cause error, rejection *wire.Error) {
	failHeap := func(calls *callHeap) {
		for len(*calls) > 0 {
			call := (*calls)[0]
			failure := &Failure{Outcome: call.copies.Abandon(), Reply: rejection, Cause: cause}
			if rejection != nil && failure.Outcome == NotExecuted {
				failure.Outcome = Rejected
			}
			p.endCall(call, nil, failure)
		}
	}
	failHeap(&p.timers)
	for index := range p.queues {
		failHeap(&p.queues[index])
	}
}

// planCall sends a copy of call if one is due, and decides what the call waits for next.
func (p *Pool) planCall(call *Call, now time.Duration) {
	if p.active == nil {
		p.enqueueCall(call, now)
		return
	}
	if p.active.mustAwaitCell(call.Request) {
		call.lastError = wire.NewError(wire.Code_UNAVAILABLE, "replica %q belongs to no cell yet", p.active.status.GetName())
		if p.active.status.GetIsStandbyMember() {
			call.lastError.Message = fmt.Sprintf(
				"%q is a standby member, which serves no clients before its promotion", p.active.status.GetName())
		}
		p.timers.moveCall(call, now+cellPollInterval)
		return
	}
	if call.openRead != nil {
		p.planOpenRead(call, now)
		return
	}
	switch target, wakeTime := p.planCopy(call, now); {
	case target == nil:
		p.timers.moveCall(call, wakeTime)
	case target == p.active && call.heap != &p.queues[call.queueIndex]:
		p.enqueueCall(call, now)
	default:
		p.sendCopy(call, target, now)
	}
}

// planCopy returns the connection on which to send a copy of call now, or else when to plan again.
func (p *Pool) planCopy(call *Call, now time.Duration) (target *connection, wakeTime time.Duration) {
	switch {
	case p.isSupersededRenewal(call):
		return nil, Never
	case now < call.retryAt:
		return nil, call.retryAt
	case call.copies.InFlightCount() > 0:
		return p.planHedge(call, now)
	case call.Request.GetAdminister() != nil && !call.copies.IsRepeatable() && !p.active.status.GetServing():
		// A membership change is never hedged, so it would wait there even if another gateway serves.
		call.lastError = wire.NewError(wire.Code_UNAVAILABLE, "no reachable replica has a primary")
		return nil, now + p.getStallDelay(p.active)
	default:
		return p.active, 0
	}
}

// planHedge is planCopy for a call with an unanswered copy.
func (p *Pool) planHedge(call *Call, now time.Duration) (target *connection, wakeTime time.Duration) {
	if !call.copies.IsRepeatable() {
		return nil, Never
	}
	target, earlyHedgeTime := p.planEarlyHedge(call, now)
	if now >= earlyHedgeTime {
		p.startEarlyHedge(call, target, now)
		return target, 0
	}
	if hedgeTime := p.checkProgress(call, now); now < hedgeTime {
		return nil, min(hedgeTime, earlyHedgeTime)
	}
	if !p.config.DisableHedging && (p.isExemptFromBudget(call, now) || call.connection.mayHedgeAll || p.budget.allowsHedge()) {
		for _, c := range p.connections {
			_, hasCopy := c.copies[call.Request.Tag]
			// Of several stalled connections only the active one is worth a copy, and only it has a queue for credit.
			if !hasCopy && ((c == p.active && c.getRank(now) <= rankStalled) || (c.getRank(now) < rankStalled && p.hasCredit(c, call))) {
				if hedgeTime := p.getWriteHedgeTime(call, c, now); now < hedgeTime {
					return nil, hedgeTime
				}
				return c, 0
			}
		}
	}
	// A change of the active connection wakes the call earlier.
	return nil, now + p.getCallStallDelay(call)
}

// recordOverdueCall slows the further packets on the connection of call.
func (p *Pool) recordOverdueCall(call *Call, now time.Duration) {
	c := call.connection
	c.lateness, c.overdueSince = max(c.lateness, p.computeLateness(call.sentAt, now)), cmp.Or(c.overdueSince, now)
}

// checkProgress probes or penalizes the connection of the latest copy of call if the reply is late. It returns
// now if a hedge is due, and otherwise when to check again.
//
// A late reply usually means that the cell is electing a primary, and then a second copy only adds load. A Ping
// needs no primary, so it distinguishes that case from a silent gateway.
func (p *Pool) checkProgress(call *Call, now time.Duration) time.Duration {
	c := call.connection
	if _, isAwaited := c.copies[call.Request.Tag]; !isAwaited || c.getRank(now) > rankStalled {
		return now
	}
	c.recordUnansweredWrite(call)
	if c.isInWriteBacklog(call, now) && !p.config.DisableProbes {
		c.lateness = max(c.lateness, p.computeLateness(call.sentAt, now))
		return p.probeWhenQuiet(c, now)
	}
	if c != p.active && c.status.GetShedding() && !call.Request.IsLargeWrite() {
		return call.sentAt + p.roundTrip.getBound() // The gateway says that only it is slow.
	}
	p.recordOverdueCall(call, now)
	stallTime := call.sentAt + p.getCallStallDelay(call)
	if now >= stallTime && now >= c.stalledUntil && call.Request.IsLargeWrite() && !p.config.DisableProbes {
		return p.probeWhenQuiet(c, now)
	}
	if now >= stallTime {
		if now >= c.stalledUntil {
			c.stalledUntil, p.maintainAt = now+stallPenalty, now
		}
		// The gateway may have become silent after it answered the first probe.
		if now >= p.nextStallProbeAt && c.probeDeadline == 0 && c.receivedAt < (call.sentAt+now)/2 {
			p.nextStallProbeAt = now + p.scaleToLease(stallPenalty)
			p.sendProbe(c, now)
		}
		return now
	}
	if !c.wasProbedSinceReply {
		if probeTime := max(max(call.sentAt, c.receivedAt)+p.getProbeDelay(c), c.getPacedTime()); now < probeTime {
			return min(probeTime, stallTime)
		}
		c.wasProbedSinceReply = true
		p.sendProbe(c, now)
	}
	return stallTime
}

func (p *Pool) getCallStallDelay(call *Call) time.Duration {
	switch delay, interval := p.getStallDelay(call.connection), call.connection.getOverloadDelay(); {
	case !p.isLatestRenewal(call):
		return delay
	case interval == 0:
		return min(delay, maxRenewalStallDelay)
	default:
		// A probe can now wait for a whole interval, so the renewal must be hedged before the next one supersedes it.
		return min(delay, maxRenewalStallDelay+interval, p.minLease/(renewalsPerLease+1)-wire.MaxRenewalDeferral)
	}
}

func (p *Pool) isLatestRenewal(call *Call) bool {
	renewal := call.Request.GetRenewSessions()
	return renewal != nil && renewal.GetNumber() == p.renewalNumber
}

// isSupersededRenewal reports whether a later renewal covers the sessions of call. An outage leaves several of those.
func (p *Pool) isSupersededRenewal(call *Call) bool {
	number := call.Request.GetRenewSessions().GetNumber()
	return number != 0 && number < p.renewalNumber
}

// isExemptFromBudget reports whether call is the latest renewal, and has no hedge yet or its last gateway has failed.
func (p *Pool) isExemptFromBudget(call *Call, now time.Duration) bool {
	return p.isLatestRenewal(call) && (call.copies.InFlightCount() == 1 || call.connection.getRank(now) > rankStalled)
}

func (p *Pool) sendCopy(call *Call, target *connection, now time.Duration) {
	reason := SendRetry
	if call.connection == nil {
		reason = SendFirst
		if p.isLatestRenewal(call) {
			target.flushDeadline = 0
		} else if call.Deadline != 0 {
			target.flushDeadline = min(target.flushDeadline, now+(call.Deadline-now)/2)
		}
	} else if call.copies.InFlightCount() > 0 {
		reason = SendHedge
		if !p.isExemptFromBudget(call, now) {
			p.budget.chargeHedge()
		}
	}
	call.Timing.prepareCopy(call.Request, target, now)
	sent := sentCopy{call: call, encodedAt: now, observedSentAt: p.observeSend(target, call, call.Request, reason)}
	sent.lane, sent.costBytes = call.Request.ComputeCost()
	p.sendFrame(target, call.Request)
	target.heldBytes[sent.lane] += sent.costBytes
	if isSmallWrite(call) {
		target.writes.recordSend(now)
	}
	call.connection = target
	call.copies.RecordSend()
	flushTime := target.getFlushTime()
	if flushTime > now {
		target.unflushedTags = append(target.unflushedTags, call.Request.Tag)
	}
	p.setSendTime(target, sent, max(now, flushTime))
}

// setSendTime stores sent in c, and starts the timeouts of its call if it is the latest copy.
func (p *Pool) setSendTime(c *connection, sent sentCopy, sendTime time.Duration) {
	call := sent.call
	sent.sentAt = sendTime
	c.copies[call.Request.Tag] = sent
	if call.connection != c || call.HasEnded() {
		return
	}
	if call.sentAt = sendTime; call.Request.GetRenewSessions().GetDeferrable() {
		call.sentAt += wire.MaxRenewalDeferral + p.getRenewalAllowance(c)
	}
	call.sentAt += call.Request.GetGetTraffic().GetMaxDelay()
	_, earlyHedgeTime := p.planEarlyHedge(call, sendTime)
	p.timers.moveCall(call, min(call.sentAt+p.roundTrip.getBound(), earlyHedgeTime))
}

// handleReply processes the reply to sent, which source had.
func (p *Pool) handleReply(source *connection, sent sentCopy, response *wire.Response, now time.Duration) {
	call := sent.call
	delete(source.copies, response.GetTag())
	p.returnCredit(source, sent, response.GetError().GetCode(), now)
	source.recordReply(response.GetError().GetCode(), now)
	// The primary may have deferred a renewal, so its reply can show only that the link is faster.
	lateness := p.computeLateness(sent.sentAt, now)
	if lateness < source.lateness || !call.Request.GetRenewSessions().GetDeferrable() {
		source.lateness = lateness
	}
	if isSmallWrite(call) {
		source.writes.recordReply(now-sent.sentAt, source.credit.GetHasWriteBacklog(), now)
	}
	source.lateReplyLatency = 0
	if now-sent.sentAt > p.roundTrip.getBound() && !call.Request.GetRenewSessions().GetDeferrable() {
		source.lateReplyLatency = min(now-sent.sentAt, maxProbeDelay)
	}
	source.wasProbedSinceReply = source.wasProbedSinceReply && now-sent.sentAt > maxProbeDelay
	if defect.IsEnabled(defect.PaceAfterLateReply) && (now-sent.sentAt > maxStallDelay || source.getSendInterval() > 0) {
		for _, c := range p.connections {
			c.credit, c.lateness = &wire.Credit{SendIntervalMs: uint32(maxProbeDelay.Milliseconds())}, maxProbeDelay
		}
	}
	outcome := Pending
	if !call.HasEnded() {
		outcome, call.lastError = call.copies.RecordReply(response), response.GetError()
	}
	p.observeReply(source, call, call.Request, response, sent.observedSentAt, outcome == Pending)
	switch {
	case call.HasEnded():
	case outcome == Pending:
		if call.HasOptionalKey && call.lastError.GetMessage() == wire.ResultSpaceMessage && call.copies.Abandon() == NotExecuted {
			call.Request.Id, call.copies.isRepeatable = nil, false
		}
		// A new call starts from the backoff that the others have reached, or its first retries would each be a packet.
		call.errorCount = max(call.errorCount+1, p.errorCounts[sent.lane])
		p.errorCounts[sent.lane] = call.errorCount
		call.retryAt = p.getRetryTime(call.errorCount, now)
		p.timers.moveCall(call, call.retryAt)
	default:
		if !call.Request.GetRenewSessions().GetDeferrable() {
			p.roundTrip.recordLatency(max(now-sent.sentAt, 0))
			p.latencies.recordLatency(now - sent.sentAt)
		}
		p.settleEarlyHedge(call, source, now)
		p.budget.recordCompletion(sent.lane)
		p.errorCounts[sent.lane] = 0
		call.Timing.recordAnswer(sent, response, now)
		p.endCallWithReply(call, outcome, response)
	}
}

// endCallWithReply ends call with response. failedOutcome applies if that is an error.
func (p *Pool) endCallWithReply(call *Call, failedOutcome Outcome, response *wire.Response) {
	if response.GetError() == nil {
		p.endCall(call, response, nil)
	} else {
		p.endCall(call, nil, &Failure{Outcome: failedOutcome, Reply: response.GetError(), Revision: response.GetRevision()})
	}
}

// handleLostCopy processes the end of a connection that had an unanswered copy of call.
func (p *Pool) handleLostCopy(call *Call, loss *wire.Error, now time.Duration) {
	if call.HasEnded() {
		return
	}
	if outcome := call.copies.RecordLoss(); outcome != Pending {
		p.endCall(call, nil, &Failure{Outcome: outcome, Reply: loss})
		return
	}
	call.lastError = loss
	p.timers.moveCall(call, now)
}
