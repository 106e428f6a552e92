package router

import (
	"cmp"
	"slices"
	"time"

	"github.com/rookline/lockcell/internal/base/defect"
	"github.com/rookline/lockcell/internal/base/invariant"
	"github.com/rookline/lockcell/internal/protocol/logwire"
	"github.com/rookline/lockcell/internal/protocol/peerwire"
	"github.com/rookline/lockcell/internal/protocol/wire"
)

const (
	// largeRequestBytes is the size from which a request belongs to laneLarge.
	largeRequestBytes = wire.LargeWriteBytes
	// commandOverheadBytes is added to each request's size, so that a window also bounds their number.
	commandOverheadBytes = 256
	// maxBatchBytes ends a batch, which is the unit in which the primary spends its budget.
	maxBatchBytes = 8 << 10
	// gatewayIDLifetime is how long, on the lease clock, the result of a gateway-assigned ID is kept.
	gatewayIDLifetime = 3 * CallTimeout
	// laneStallTimeout is the time without any answer after which a lane resends its calls. A new view or a reconnect
	// reports every other loss, so this covers only a primary that could not take a request.
	laneStallTimeout = CallTimeout / 4
	// laneStallBytes of unanswered calls add one laneStallTimeout, for their transmission on a slow link.
	laneStallBytes = 256 << 10

	// MaxCreditBytes is View.CreditBytes while a majority applies entries promptly.
	MaxCreditBytes = 1 << 20
)

// Each kind of request has a lane with its own queue, so that none can starve another: renewals pass a mass shutdown's
// releases, releases pass the closes that await their session's removal, and small writes pass a bulk import.
const (
	laneRenewals = iota
	laneReleases
	laneCloses
	laneRelayedReads
	laneSmall
	laneLarge
	laneCount

	// priorityLaneCount is the number of lanes that a lagging subscriber still relays.
	priorityLaneCount = laneCloses + 1
)

// getWindowBytes bounds the unanswered requests of a lane. Only the mutations without priority depend on the credit.
func (r *Router) getWindowBytes(laneIndex int) int {
	switch laneIndex {
	case laneRenewals:
		return 2 * MaxCreditBytes
	case laneReleases, laneCloses:
		return MaxCreditBytes / 4
	case laneRelayedReads:
		return MaxCreditBytes
	}
	return max(r.view.CreditBytes, 1)
}

// relaysLane reports whether the results of the lane at laneIndex come from the primary, and not from the local state.
// A change resends the lane's calls. Large entries make members lag, so large writes wait for any state but a stale one.
func (v *View) relaysLane(laneIndex int) bool {
	switch {
	case laneIndex < priorityLaneCount:
		return v.Lagging
	case v.IsSubscriber:
		return false
	case laneIndex == laneLarge:
		return v.Stale
	default:
		return v.Lagging
	}
}

// lane holds calls in order of arrival, first sent and then queue. Finished calls leave the slices lazily.
type lane struct {
	sent, queue []*Call
	// sentBytes is the size of the unanswered calls in sent, and finishedBytes at least that of the others.
	sentBytes, finishedBytes int
	// progressAt is the time of the latest answer, or of the first send after all were answered.
	progressAt time.Duration
	// expired holds the writes that have passed their deadline and may still be queued at the primary, in the order of
	// their tokens. They keep their expiredBytes of the window: once most writes wait that long, nothing else bounds
	// that queue.
	expired      []expiredWrite
	expiredBytes int
	// lastRangeToken ends the latest peerwire.CommandRange, and is 0 after requeueLane.
	lastRangeToken uint64
	// stallCount is the number of resends after laneStallTimeout.
	stallCount int
}

type expiredWrite struct {
	token     uint64
	sizeBytes int
}

func (l *lane) getUsedWindowBytes() int { return l.sentBytes + l.expiredBytes }

// recordResult takes the token of one of the lane's calls. The primary keeps their order, so it has no earlier one.
func (l *lane) recordResult(token uint64, now time.Duration) {
	l.progressAt = now
	for ; len(l.expired) > 0 && l.expired[0].token <= token; l.expired = l.expired[1:] {
		l.expiredBytes -= l.expired[0].sizeBytes
	}
}

func (l *lane) hasExpiredWrite(token uint64) bool {
	_, isFound := slices.BinarySearchFunc(
		l.expired,
		token,
		func(write expiredWrite, token uint64) int { return cmp.Compare(write.token, token) },
	)
	return isFound
}

// forwarding is the state of a call that goes to the primary.
type forwarding struct {
	token     uint64
	sizeBytes int
	laneIndex int
	isSent    bool
	sendCount int
	// The gateway may have missed the result of a copy if it was relayed, or if the local state was
	// reset since the first send.
	wasRelayed bool
	resetCount int
	finished   bool
}

// forwarder holds the calls for the primary.
type forwarder struct {
	callByToken map[uint64]*Call
	lanes       [laneCount]lane
	lastToken   uint64
	resetCount  int
}

func chooseLane(call *Call) int {
	switch operation := call.Request.Describe(); {
	case operation.Lane == wire.LaneRenewals:
		return laneRenewals
	case call.Request.GetCloseSession() != nil:
		return laneCloses
	case operation.Lane != wire.LaneGeneral, call.Request.GetGetUsage() != nil:
		return laneReleases // Also the relayed reads that start lock waits and watches.
	case operation.Class != wire.ClassMutation:
		return laneRelayedReads
	case call.Request.GetAssignShards() != nil:
		return laneSmall // The planner paces its commands, and unowned shards must not wait for a bulk import.
	case call.sizeBytes < largeRequestBytes && !call.IsBulk:
		return laneSmall
	default:
		return laneLarge
	}
}

func (r *Router) enqueue(call *Call) {
	f := &r.forwarder
	f.lastToken++
	// The release of each shard costs every member as much as a command.
	commandCount := max(len(call.Request.GetReleaseShards().GetGrants()), 1)
	call.token, call.sizeBytes = f.lastToken, call.Request.SizeVT()+commandCount*commandOverheadBytes
	f.callByToken[call.token] = call
	call.laneIndex = chooseLane(call)
	f.lanes[call.laneIndex].queue = append(f.lanes[call.laneIndex].queue, call)
}

// outgoingBatch holds the commands for the next message to the log, and those for the next relay request.
type outgoingBatch struct {
	direct, relayed []*logwire.Command
	sizeBytes       int
}

// sendQueued lets the lanes that need no budget share their batches.
func (r *Router) sendQueued() {
	var batch outgoingBatch
	for index := range laneCount {
		lane := &r.forwarder.lanes[index]
		queue, takenCount, limit := lane.queue, 0, r.getWindowBytes(index)
		isRelayed := r.view.relaysLane(index)
		for ; takenCount < len(queue) && lane.getUsedWindowBytes() < limit; takenCount++ {
			call := queue[takenCount]
			if call.finished {
				continue
			}
			command := r.markSent(call)
			if isRelayed || call.Request.Class() != wire.ClassMutation {
				call.wasRelayed = true
				batch.relayed = append(batch.relayed, command)
			} else {
				batch.direct = append(batch.direct, command)
			}
			batch.sizeBytes += call.sizeBytes
			if batch.sizeBytes >= maxBatchBytes {
				r.sendBatch(&batch, index)
			}
		}
		clear(queue[:takenCount])
		lane.queue = queue[takenCount:]
		if takenCount == len(queue) {
			lane.queue = queue[:0]
		}
		if index+1 >= laneSmall { // The next lane needs a batch of its own.
			r.sendBatch(&batch, index)
		}
	}
}

// sendBatch empties batch, whose last commands are from the lane at laneIndex.
func (r *Router) sendBatch(batch *outgoingBatch, laneIndex int) {
	if direct := batch.direct; len(direct) > 0 {
		isUrgent := slices.ContainsFunc(
			direct,
			func(command *logwire.Command) bool { return !command.Request.GetRenewSessions().GetDeferrable() },
		)
		r.SendUpstream(&peerwire.PeerMessage{
			CommandBatch:       wire.AppendMessage(nil, &logwire.CommandBatch{GatewayNonce: r.nonce, Commands: direct}),
			CommandsDeferrable: !isUrgent, CommandRange: r.takeRange(direct, laneIndex),
		})
	}
	if len(batch.relayed) > 0 {
		relayed := &logwire.CommandBatch{GatewayNonce: r.nonce, Commands: batch.relayed}
		r.SendUpstream(&peerwire.PeerMessage{RelayRequest: relayed})
	}
	*batch = outgoingBatch{}
}

// takeRange returns the range of the next commands of the lane at laneIndex, or nil if that needs no budget.
func (r *Router) takeRange(commands []*logwire.Command, laneIndex int) *peerwire.CommandRange {
	if laneIndex < laneSmall {
		return nil
	}
	lane := &r.forwarder.lanes[laneIndex]
	previousToken := cmp.Or(lane.lastRangeToken, commands[0].Token-1)
	lane.lastRangeToken = commands[len(commands)-1].Token
	return &peerwire.CommandRange{
		GatewayNonce: r.nonce, IsLarge: laneIndex == laneLarge, Epoch: uint64(r.forwarder.resetCount + lane.stallCount),
		PreviousToken: previousToken, LastToken: lane.lastRangeToken,
	}
}

// SendUpstream sends message to the parent, or else to the primary, which must exist.
func (r *Router) SendUpstream(message *peerwire.PeerMessage) {
	message.IsForParent = r.view.Parent != ""
	r.effects.Send(r.view.getUpstream(), message)
}

func (r *Router) markSent(call *Call) *logwire.Command {
	f := &r.forwarder
	if call.sendCount == 0 {
		call.resetCount = f.resetCount
		r.makeRepeatable(call)
	}
	call.isSent = true
	call.sendCount++
	call.Timeline.recordSend(r.now)
	lane := &f.lanes[call.laneIndex]
	if lane.getUsedWindowBytes() == 0 {
		lane.progressAt = r.now
	}
	lane.sent = append(lane.sent, call)
	lane.sentBytes += call.sizeBytes
	return &logwire.Command{Token: call.token, Caller: call.Caller, Request: call.Request}
}

// makeRepeatable ensures that a resend of the call's request takes no second effect.
func (r *Router) makeRepeatable(call *Call) {
	request := call.Request
	switch {
	case request.GetAdminister() != nil:
		if call.relayingPeer == "" {
			request.GetAdminister().Term = r.view.Term
		}
	case request.Class() != wire.ClassMutation, request.Id != nil, request.GetRenewSessions() != nil,
		len(request.GetCreateSession().GetNonce()) > 0, defect.IsEnabled(defect.SkipGatewayRequestID):
	default:
		request.Id = &wire.RequestId{
			GatewayNonce: r.nonce,
			Number:       call.token,
			ExpiresAtNs:  int64(r.view.LeaseClock + gatewayIDLifetime),
		}
	}
}

// Complete delivers the result of the command with token. Results of further copies are ignored.
func (r *Router) Complete(token uint64, response *wire.Response) {
	f := &r.forwarder
	call := f.callByToken[token]
	if call == nil {
		for index := range f.lanes {
			if f.lanes[index].hasExpiredWrite(token) {
				f.lanes[index].recordResult(token, r.now)
			}
		}
		return
	}
	f.lanes[call.laneIndex].recordResult(token, r.now)
	if r.isInDoubt(call, response) {
		response = wire.NewErrorResponse(wire.Code_OUTCOME_UNKNOWN,
			"an earlier copy of the request may have taken effect; the last one failed: %s", response.Error.Message)
	}
	r.finish(call, response)
}

// isInDoubt reports whether response speaks only for one of several copies of a mutation.
func (r *Router) isInDoubt(call *Call, response *wire.Response) bool {
	if call.sendCount == 1 || response.Error == nil || response.Deduplicated {
		return false
	}
	if call.Request.Id == nil {
		// A membership change has no stored result, and its own effect can make a later copy fail.
		return call.Request.GetAdminister() != nil && !call.Request.GetAdminister().IsReadOnly()
	}
	code := response.Error.Code
	mayHaveMissedResult := call.wasRelayed || call.resetCount != r.forwarder.resetCount
	precedesDeduplication := code == wire.Code_PERMISSION_DENIED || code == wire.Code_QUOTA_EXCEEDED ||
		code.IsRetryable()
	return precedesDeduplication ||
		mayHaveMissedResult && code == wire.Code_SESSION_EXPIRED && call.Request.Id.SessionId != 0
}

func (r *Router) finish(call *Call, response *wire.Response) {
	f := &r.forwarder
	if f.callByToken[call.token] != call {
		invariant.Fail("the call with token %d is answered twice", call.token)
	}
	delete(f.callByToken, call.token)
	if call.isSent {
		f.lanes[call.laneIndex].sentBytes -= call.sizeBytes
		f.lanes[call.laneIndex].finishedBytes += call.sizeBytes
	}
	call.finished = true
	call.Done(response)
}

// requeueLane moves the unanswered calls of the lane at laneIndex to the front of its queue.
func (r *Router) requeueLane(laneIndex int) {
	if laneIndex == laneRenewals {
		r.dropAbandonedRenewals()
	}
	l := &r.forwarder.lanes[laneIndex]
	for _, call := range l.sent {
		call.isSent = false
	}
	l.queue, l.sent, l.sentBytes = append(l.sent, l.queue...), nil, 0
	l.expired, l.expiredBytes, l.lastRangeToken = nil, 0, 0
}

// checkLaneTimeouts takes time in proportion to the calls that have finished, however long the queues are. It resends
// nothing while answers arrive, or before a slow link can have carried the calls: that would add to an overload.
func (r *Router) checkLaneTimeouts() {
	for index := range r.forwarder.lanes {
		lane := &r.forwarder.lanes[index]
		lane.sent, lane.queue = r.expireOldest(lane.sent), r.expireOldest(lane.queue)
		if lane.finishedBytes > lane.sentBytes {
			lane.sent, lane.finishedBytes = slices.DeleteFunc(
				lane.sent,
				func(call *Call) bool { return call.finished },
			), 0
		}
		if (len(lane.sent) == 0) != (lane.sentBytes == 0) {
			invariant.Fail(
				"lane %d has %d sent calls and %d bytes of its window in use",
				index,
				len(lane.sent),
				lane.sentBytes,
			)
		}
		timeout := laneStallTimeout * time.Duration(1+lane.getUsedWindowBytes()/laneStallBytes)
		if lane.getUsedWindowBytes() > 0 && r.view.Primary != "" && r.now-lane.progressAt > timeout {
			lane.stallCount++
			r.requeueLane(index)
		}
		if index >= laneSmall {
			r.refuseOldest(lane)
		}
	}
}

// refuseOldest ends the calls that have waited for credit for half the time that the oldest sent call has left. They
// would otherwise be sent just before their deadline, and a lasting overload would spend the whole budget on writes
// whose callers get no result. The calls that have waited for a new primary get their turn first.
func (r *Router) refuseOldest(l *lane) {
	if r.view.Primary == "" || r.now-r.routedSince < CallTimeout/2 || len(l.sent) == 0 {
		return
	}
	maxWait := (l.sent[0].deadline - r.now) / 2
	for ; len(l.queue) > 0; l.queue[0], l.queue = nil, l.queue[1:] {
		switch call := l.queue[0]; {
		case call.finished:
		case call.sendCount > 0 || call.relayingPeer != "" || call.deadline-r.now > CallTimeout-maxWait:
			return
		default:
			r.finish(call, wire.NewErrorResponse(wire.Code_OVERLOADED,
				"the cell's log had no capacity for the request within %v", maxWait.Round(time.Millisecond)))
		}
	}
}

// expireOldest returns calls from the first that is neither finished nor past its deadline.
func (r *Router) expireOldest(calls []*Call) []*Call {
	for ; len(calls) > 0; calls[0], calls = nil, calls[1:] {
		switch call := calls[0]; {
		case call.finished:
		case r.now < call.deadline:
			return calls
		default:
			r.expireCall(call)
		}
	}
	return calls
}

func (r *Router) expireCall(call *Call) {
	// A relayed write waits in a lane of the primary's router, whose own window applies.
	if call.isSent && !call.wasRelayed && (call.laneIndex == laneSmall || call.laneIndex == laneLarge) {
		lane := &r.forwarder.lanes[call.laneIndex]
		lane.expired = append(lane.expired, expiredWrite{call.token, call.sizeBytes})
		lane.expiredBytes += call.sizeBytes
	}
	if call.sendCount == 0 || call.relayingPeer != "" || isRead(call) {
		r.finish(call, r.newUnavailableResponse())
	} else {
		r.finish(call, wire.NewErrorResponse(wire.Code_OUTCOME_UNKNOWN,
			"replica %q sent the request to the primary and saw no result within %v", r.name, CallTimeout))
	}
}
