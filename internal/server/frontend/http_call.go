package frontend

import (
	"context"
	"errors"
	"slices"
	"sync/atomic"
	"time"

	"github.com/rookline/lockcell/internal/base/mailbox"
	"github.com/rookline/lockcell/internal/core/gateway"
	"github.com/rookline/lockcell/internal/protocol/logwire"
	"github.com/rookline/lockcell/internal/protocol/wire"
)

var (
	errClosed       = errors.New("the replica shut down")
	errHeartbeatDue = errors.New("a heartbeat is due")
)

// httpCall is a gateway.Client with one request. It passes the replies to the goroutine in Execute or Stream.
type httpCall struct {
	origin            *httpOrigin
	class             wire.Class
	client            gateway.Client
	replies           mailbox.Mailbox[gateway.Reply]
	stalledSweepCount atomic.Int64
	// isServedByLoop says that the call began on a socket loop, which executes its read and passes on its replies.
	isServedByLoop bool
}

// startHTTPCall charges the requests of one principal and host together. The workers of a fleet commonly share a
// principal, so that alone is too coarse.
func (s *Service) startHTTPCall(origin *httpOrigin, request *wire.Request, caller *logwire.Caller) *httpCall {
	c := &httpCall{origin: origin, class: request.Class(), isServedByLoop: origin.isOnLoop()}
	c.replies.Ready = make(chan struct{}, 1)
	c.client = gateway.Client{
		Caller: caller, AccountName: origin.connection.remoteHost + " " + caller.GetPrincipal(),
		ExecutesReads: c.isServedByLoop, Owner: c,
	}
	if err := checkRequest(request, caller); err != nil {
		origin := gateway.Origin{Client: &c.client, Operation: request.Describe().Name, ArrivedAt: s.readClock()}
		s.Post(func(*gateway.Gateway) {
			s.Send(gateway.Reply{Origin: origin, Response: &wire.Response{Error: err}, IsLast: true})
		})
	} else {
		s.postHTTPInput(c, input{request: s.newCall(&c.client, request, s.readClock())}, true)
	}
	return c
}

// postHTTPInput may be called only by the handler of c.
func (s *Service) postHTTPInput(c *httpCall, next input, needsWake bool) {
	switch {
	case c.origin.isOnLoop():
		c.origin.connection.loop.addInput(next, needsWake)
	case needsWake:
		s.inputs.Put(next)
	default:
		s.inputs.PutWithoutWakeup(next)
	}
}

// getLoop returns the loop that takes the outputs for client, or nil if it has none.
func getLoop(client *gateway.Client) *socketLoop {
	call, isHTTP := client.Owner.(*httpCall)
	switch {
	case !isHTTP:
		return client.Owner.(*connection).loop
	case call.isServedByLoop:
		return call.origin.connection.loop
	default:
		return nil
	}
}

// deliverHTTPReply runs on the result of getLoop or, without one, on the Gateway's loop.
func (s *Service) deliverHTTPReply(reply gateway.Reply) {
	c := reply.Client.Owner.(*httpCall)
	s.observeReply(reply)
	c.replies.Put(reply)
	if c.isServedByLoop {
		c.origin.exchange.resume()
	}
}

// receiveReplies waits for the next replies to c. If their conversion to JSON would delay a loop, it leaves that.
func (s *Service) receiveReplies(ctx context.Context, c *httpCall) ([]gateway.Reply, error) {
	if c.origin.isOnLoop() {
		c.origin.exchange.suspendUntil(ctx, func() bool { return len(c.replies.Ready) > 0 })
	}
	select {
	case <-c.replies.Ready:
		replies := c.replies.TakeAll(nil)
		if slices.ContainsFunc(replies, isLargeDocument) {
			s.LeaveLoop(ctx)
		}
		return replies, nil
	case <-ctx.Done():
		return nil, context.Cause(ctx)
	case <-s.ctx.Done():
		return nil, errClosed
	}
}

func isLargeDocument(reply gateway.Reply) bool {
	return reply.ChargedBytes > gateway.SmallMessageBytes && reply.Response.GetFile() == nil
}

// startSending makes the connection of c subject to eviction until c leaves s.unsentHTTPCalls.
func (s *Service) startSending(c *httpCall) {
	if c.origin != internalOrigin {
		c.stalledSweepCount.Store(0)
		s.unsentHTTPCalls.Store(c, nil)
	}
}

// Execute runs a request that has one response, WaitLock included, and owns it. A nil caller has every permission.
// If ctx ends first, the response is OUTCOME_UNKNOWN for a request that may have an effect and UNAVAILABLE for any
// other. A large response keeps its memory until the HTTP handler returns, which ends ctx.
func (s *Service) Execute(ctx context.Context, request *wire.Request, caller *logwire.Caller) *wire.Response {
	var responses [1]*wire.Response
	s.ExecuteAll(ctx, []*wire.Request{request}, caller, responses[:])
	return responses[0]
}

// ExecuteAll is Execute for a few requests of one wire.Lane, which run concurrently. It fills responses, in their order.
func (s *Service) ExecuteAll(ctx context.Context, requests []*wire.Request, caller *logwire.Caller, responses []*wire.Response) {
	origin := getHTTPOrigin(ctx)
	refuseAll := func(code wire.Code, reason string) {
		for index := range responses {
			responses[index] = wire.NewErrorResponse(code, "%s", reason)
		}
	}
	if slices.ContainsFunc(requests, needsConnection) {
		refuseAll(wire.Code_INVALID_ARGUMENT, "the operation requires a stream or a framed connection")
		return
	}
	if s.httpDrain.isClosing.Load() {
		refuseAll(wire.Code_UNAVAILABLE, "the replica is shutting down")
		return
	}
	if origin.isLimited(requests[0]) {
		if err := s.http1Requests.acquire(ctx, caller.GetPrincipal()); err != nil {
			refuseAll(wire.Code_UNAVAILABLE, "the request ended before it was admitted")
			return
		}
		defer s.http1Requests.release(caller.GetPrincipal())
	}
	calls := make([]*httpCall, len(requests))
	for index, request := range requests {
		calls[index] = s.startHTTPCall(origin, request, caller)
	}
	for index, c := range calls {
		responses[index] = s.waitForResponse(ctx, c)
	}
}

func needsConnection(request *wire.Request) bool {
	return request.Describe().Lane == wire.LaneNone && request.GetWaitLock() == nil
}

// waitForResponse ends c, which has one response.
func (s *Service) waitForResponse(ctx context.Context, c *httpCall) *wire.Response {
	interruptedCode := wire.Code_UNAVAILABLE
	if c.class == wire.ClassMutation || c.class == wire.ClassAdministration {
		interruptedCode = wire.Code_OUTCOME_UNKNOWN
	}
	replies, err := s.receiveReplies(ctx, c)
	closed := input{closed: &c.client}
	switch {
	case err != nil:
		s.postHTTPInput(c, closed, true)
		return wire.NewErrorResponse(interruptedCode, "the request ended without a result: %v", err)
	case replies[0].ChargedBytes > gateway.SmallMessageBytes && c.origin != internalOrigin && ctx.Done() != nil:
		s.startSending(c)
		context.AfterFunc(ctx, func() {
			s.unsentHTTPCalls.Delete(c)
			s.inputs.Put(closed)
		})
	default:
		s.postHTTPInput(c, closed, false)
	}
	return replies[0].Response
}

// Stream runs a Watch and calls send, on the calling goroutine, for each response, and with nil after each
// heartbeatInterval. If the Service ends the watch, the last response holds the reason and Stream returns the result
// of sending it. Otherwise it returns the error of send or ctx.
func (s *Service) Stream(
	ctx context.Context, request *wire.Request, caller *logwire.Caller, heartbeatInterval time.Duration, send func(*wire.Response) error,
) error {
	if request.GetWatch() == nil {
		return send(wire.NewErrorResponse(wire.Code_INVALID_ARGUMENT, "only a watch can be streamed"))
	}
	c := s.startHTTPCall(getHTTPOrigin(ctx), request, caller)
	defer s.postHTTPInput(c, input{closed: &c.client}, true)
	defer s.unsentHTTPCalls.Delete(c)
	for {
		untilHeartbeat, cancel := context.WithTimeoutCause(ctx, heartbeatInterval, errHeartbeatDue)
		err := s.sendReplies(untilHeartbeat, c, send)
		cancel()
		if !errors.Is(err, errHeartbeatDue) {
			return err
		}
		if err := send(nil); err != nil {
			return err
		}
	}
}

// sendReplies returns after the last reply to c, or with the error of send or ctx.
func (s *Service) sendReplies(ctx context.Context, c *httpCall, send func(*wire.Response) error) error {
	for {
		replies, err := s.receiveReplies(ctx, c)
		if err != nil {
			return err
		}
		s.startSending(c)
		sent := input{sender: &c.client}
		for _, reply := range replies {
			if e := c.origin.exchange; e != nil {
				e.hasOpenWatch = !reply.IsLast
			}
			if err := send(reply.Response); err != nil || reply.IsLast {
				return err
			}
			sent.sentBytes += reply.ChargedBytes
		}
		s.unsentHTTPCalls.Delete(c)
		s.postHTTPInput(c, sent, sent.sentBytes > gateway.SmallMessageBytes)
	}
}
