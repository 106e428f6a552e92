package router

import (
	"slices"
	"time"

	"github.com/rookline/lockcell/internal/base/defect"
	"github.com/rookline/lockcell/internal/protocol/wire"
)

const (
	// largeRequestBytes is the size from which a request belongs to laneLarge.
	largeRequestBytes = 16 << 10
	// commandOverheadBytes is added to each request's size, so that a window also bounds their number.
	commandOverheadBytes = 256
	maxBatchBytes        = 512 << 10
	// gatewayIDLifetime is how long, on the lease clock, the result of a gateway-assigned ID is kept.
	gatewayIDLifetime = 3 * CallTimeout
	maxResendBackoff  = 3
)

// Each kind of request has a lane with its own queue and window, so that none can starve another:
// renewals pass a mass shutdown's releases, the relayed reads that start lock waits and watches pass an
// overload, small requests pass a bulk import, and releases pass the closes that await their session's removal.
const (
	laneRenewals = iota
	laneReleases
	laneCloses
	laneOpenReads
	laneSmall
	laneLarge
	laneCount
)

// windowBytes bounds the unanswered requests of each lane, and so the primary's single queue.
var windowBytes = [laneCount]int{
	laneRenewals: 2 << 20, laneReleases: 256 << 10, laneCloses: 256 << 10, laneOpenReads: 256 << 10, laneSmall: 1 << 20, laneLarge: 1 << 20,
}

type lane struct {
	queue     []*Call
	sentBytes int
}

// forwarding is the state of a call that goes to the primary.
type forwarding struct {
	token     uint64
	sizeBytes int
	laneIndex int
	// sendNumber orders the sends of all calls. It is 0 while the call is queued.
	sendNumber uint64
	sentAt     time.Duration
	sendCount  int
	// The gateway may have missed the result of a copy if it was relayed, or if the local state was
	// reset since the first send.
	wasRelayed bool
	resetCount int
	finished   bool
}

// forwarder holds the calls for the primary. Finished calls leave the slices lazily.
type forwarder struct {
	callByToken map[uint64]*Call
	lanes       [laneCount]lane
	sent        []*Call

	lastToken, lastSendNumber uint64
	// answeredNumber is the latest send that was answered, at answeredAt.
	answeredNumber uint64
	answeredAt     time.Duration
	resetCount     int
}

func chooseLane(call *Call) int {
	switch {
	case call.Request.GetRenewSessions() != nil:
		return laneRenewals
	case call.Request.GetCloseSession() != nil:
		return laneCloses
	case call.Request.HasPriority():
		return laneReleases
	case call.Request.GetWaitLock() != nil || call.Request.GetGetUsage() != nil:
		return laneOpenReads
	case call.sizeBytes < largeRequestBytes && !call.IsBulk:
		return laneSmall
	default:
		return laneLarge
	}
}

func (r *Router) enqueue(call *Call) {
	f := &r.forwarder
	f.lastToken++
	call.token, call.sizeBytes = f.lastToken, call.Request.SizeVT()+commandOverheadBytes
	f.callByToken[call.token] = call
	call.laneIndex = chooseLane(call)
	f.lanes[call.laneIndex].queue = append(f.lanes[call.laneIndex].queue, call)
}

func (r *Router) sendQueued() {
	f := &r.forwarder
	var direct, relayed []*wire.Command
	batchBytes := 0
	for index, limit := range windowBytes {
		queue, takenCount := f.lanes[index].queue, 0
		for ; takenCount < len(queue) && f.lanes[index].sentBytes < limit; takenCount++ {
			call := queue[takenCount]
			if call.finished {
				continue
			}
			if command := r.markSent(call); r.view.Lagging || call.Request.Class() != wire.ClassMutation {
				call.wasRelayed = true
				relayed = append(relayed, command)
			} else {
				direct = append(direct, command)
			}
			if batchBytes += call.sizeBytes; batchBytes >= maxBatchBytes {
				r.sendCommands(direct, relayed)
				direct, relayed, batchBytes = nil, nil, 0
			}
		}
		clear(queue[:takenCount])
		if f.lanes[index].queue = queue[takenCount:]; takenCount == len(queue) {
			f.lanes[index].queue = queue[:0]
		}
	}
	r.sendCommands(direct, relayed)
}

func (r *Router) sendCommands(direct, relayed []*wire.Command) {
	if len(direct) > 0 {
		batch := wire.AppendMessage(nil, &wire.CommandBatch{GatewayNonce: r.nonce, Commands: direct})
		isUrgent := slices.ContainsFunc(direct, func(command *wire.Command) bool { return !command.Request.GetRenewSessions().GetDeferrable() })
		r.effects.Send(r.view.Primary, &wire.PeerMessage{CommandBatch: batch, CommandsDeferrable: !isUrgent})
	}
	if len(relayed) > 0 {
		r.effects.Send(r.view.Primary, &wire.PeerMessage{RelayRequest: &wire.CommandBatch{GatewayNonce: r.nonce, Commands: relayed}})
	}
}

func (r *Router) markSent(call *Call) *wire.Command {
	f := &r.forwarder
	if call.sendCount == 0 {
		call.resetCount = f.resetCount
		r.makeRepeatable(call)
	}
	f.lastSendNumber++
	call.sendNumber, call.sentAt = f.lastSendNumber, r.now
	call.sendCount++
	f.sent = append(f.sent, call)
	f.lanes[call.laneIndex].sentBytes += call.sizeBytes
	return &wire.Command{Token: call.token, Caller: call.Caller, Request: call.Request}
}

// makeRepeatable ensures that a resend of the call's request takes no second effect.
func (r *Router) makeRepeatable(call *Call) {
	request := call.Request
	switch {
	case request.GetAdminister() != nil:
		request.GetAdminister().Term = r.view.Term
	case request.Class() != wire.ClassMutation, request.Id != nil, request.GetRenewSessions() != nil,
		len(request.GetCreateSession().GetNonce()) > 0, defect.IsEnabled(defect.SkipGatewayRequestID):
	default:
		request.Id = &wire.RequestId{GatewayNonce: r.nonce, Number: call.token, ExpiresAtNs: int64(r.view.LeaseClock + gatewayIDLifetime)}
	}
}

// Complete delivers the result of the command with token. Results of further copies are ignored.
func (r *Router) Complete(token uint64, response *wire.Response) {
	f := &r.forwarder
	call := f.callByToken[token]
	if call == nil {
		return
	}
	f.answeredAt = r.now
	if call.sendCount == 1 { // Otherwise the answer may be to an earlier send.
		f.answeredNumber = max(f.answeredNumber, call.sendNumber)
	}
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
	precedesDeduplication := code == wire.Code_PERMISSION_DENIED || code == wire.Code_QUOTA_EXCEEDED || code.IsRetryable()
	return precedesDeduplication || mayHaveMissedResult && code == wire.Code_SESSION_EXPIRED && call.Request.Id.SessionId != 0
}

func (r *Router) finish(call *Call, response *wire.Response) {
	f := &r.forwarder
	delete(f.callByToken, call.token)
	if call.sendNumber != 0 {
		f.lanes[call.laneIndex].sentBytes -= call.sizeBytes
	}
	call.finished = true
	call.Done(response)
}

// resendLost resends calls that a later one has overtaken, or all if answers have stopped. While
// answers arrive in order the primary is only slow, and a resend would add to its load.
func (r *Router) resendLost() {
	f := &r.forwarder
	r.requeueSent(func(call *Call) bool {
		timeout := minResendTimeout << min(call.sendCount-1, maxResendBackoff)
		return r.now-call.sentAt > timeout && (call.sendNumber < f.answeredNumber || r.now-f.answeredAt > timeout)
	})
}

// requeueSent moves the selected calls to the front of their queues.
func (r *Router) requeueSent(isSelected func(*Call) bool) {
	f := &r.forwarder
	var requeued [laneCount][]*Call
	f.sent = slices.DeleteFunc(f.sent, func(call *Call) bool {
		if call.finished || !isSelected(call) {
			return call.finished
		}
		call.sendNumber = 0
		f.lanes[call.laneIndex].sentBytes -= call.sizeBytes
		requeued[call.laneIndex] = append(requeued[call.laneIndex], call)
		return true
	})
	for index, calls := range requeued {
		if len(calls) > 0 {
			f.lanes[index].queue = slices.Concat(calls, f.lanes[index].queue)
		}
	}
}

func (r *Router) expireForwarded() {
	f := &r.forwarder
	isDeposed := r.view.Primary != "" && r.view.Primary != r.name
	expire := func(call *Call) bool {
		switch {
		case call.finished:
		case call.fromPeer && (isDeposed || r.now >= call.deadline):
			r.finish(call, r.newUnavailableResponse()) // The originating gateway resends it.
		case r.now < call.deadline:
		case call.sendCount == 0 || isRead(call):
			r.finish(call, r.newUnavailableResponse())
		default:
			r.finish(call, wire.NewErrorResponse(wire.Code_OUTCOME_UNKNOWN,
				"replica %q sent the request to the primary and saw no result within %v", r.name, CallTimeout))
		}
		return call.finished
	}
	f.sent = slices.DeleteFunc(f.sent, expire)
	for index := range f.lanes {
		f.lanes[index].queue = slices.DeleteFunc(f.lanes[index].queue, expire)
	}
}
