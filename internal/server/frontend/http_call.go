package frontend

import (
	"context"
	"errors"
	"sync/atomic"

	"github.com/rookline/lockcell/internal/base/mailbox"
	"github.com/rookline/lockcell/internal/core/gateway"
	"github.com/rookline/lockcell/internal/protocol/wire"
)

var errClosed = errors.New("the replica shut down")

// httpCall is a gateway.Client with one request. It passes the replies to the goroutine in Execute or Stream.
type httpCall struct {
	httpConnection
	client            gateway.Client
	replies           mailbox.Mailbox[gateway.Reply]
	stalledSweepCount atomic.Int64
}

// startHTTPCall charges the requests of one principal and host together. The workers of a fleet commonly share a
// principal, so that alone is too coarse.
func (s *Service) startHTTPCall(ctx context.Context, request *wire.Request, caller *wire.Caller) *httpCall {
	c := &httpCall{httpConnection: getHTTPConnection(ctx), replies: mailbox.Mailbox[gateway.Reply]{Ready: make(chan struct{}, 1)}}
	c.client = gateway.Client{Caller: caller, AccountName: c.remoteHost + " " + caller.GetPrincipal(), Owner: c}
	if err := checkRequest(request, caller); err != nil {
		origin := gateway.Origin{Client: &c.client, Operation: request.Describe().Name, ArrivedAt: s.readClock()}
		s.Post(func(*gateway.Gateway) {
			s.Send(gateway.Reply{Origin: origin, Response: &wire.Response{Error: err}, IsLast: true})
		})
	} else {
		s.inputs.Put(input{request: s.newCall(&c.client, request, s.readClock())})
	}
	return c
}

func (s *Service) receiveReplies(ctx context.Context, c *httpCall) ([]gateway.Reply, error) {
	select {
	case <-c.replies.Ready:
		return c.replies.TakeAll(nil), nil
	case <-ctx.Done():
		return nil, ctx.Err()
	case <-s.ctx.Done():
		return nil, errClosed
	}
}

// startSending makes the connection of c subject to eviction until finishSending.
func (s *Service) startSending(c *httpCall) {
	if c.socket != nil {
		c.stalledSweepCount.Store(0)
		s.unsentHTTPCalls.Store(c, nil)
	}
}

func (s *Service) finishSending(c *httpCall, report input) {
	s.unsentHTTPCalls.Delete(c)
	s.inputs.Put(report)
}

// Execute runs a request that has one response, WaitLock included, and owns it. A nil caller has every permission.
// If ctx ends first, the response is OUTCOME_UNKNOWN for a request that may have an effect and UNAVAILABLE for any
// other. A large response keeps its memory until the HTTP handler returns, which ends ctx.
func (s *Service) Execute(ctx context.Context, request *wire.Request, caller *wire.Caller) *wire.Response {
	operation, interruptedCode := request.Describe(), wire.Code_UNAVAILABLE
	if operation.Lane == wire.LaneNone && request.GetWaitLock() == nil {
		return wire.NewErrorResponse(wire.Code_INVALID_ARGUMENT, "the operation requires a stream or a framed connection")
	}
	if operation.Class == wire.ClassMutation || operation.Class == wire.ClassAdministration {
		interruptedCode = wire.Code_OUTCOME_UNKNOWN
	}
	c := s.startHTTPCall(ctx, request, caller)
	replies, err := s.receiveReplies(ctx, c)
	switch closed := (input{closed: &c.client}); {
	case err != nil:
		s.finishSending(c, closed)
		return wire.NewErrorResponse(interruptedCode, "the request ended without a result: %v", err)
	case replies[0].ChargedBytes > gateway.SmallMessageBytes && c.socket != nil && ctx.Done() != nil:
		s.startSending(c)
		context.AfterFunc(ctx, func() { s.finishSending(c, closed) })
	default:
		s.inputs.PutWithoutWakeup(closed)
	}
	return replies[0].Response
}

// Stream runs a Watch and calls send, on the calling goroutine, for each response. If the Service
// ends the watch, the last response holds the reason and Stream returns the result of sending it.
// Otherwise it returns the error of send or ctx.
func (s *Service) Stream(ctx context.Context, request *wire.Request, caller *wire.Caller, send func(*wire.Response) error) error {
	if request.GetWatch() == nil {
		return send(wire.NewErrorResponse(wire.Code_INVALID_ARGUMENT, "only a watch can be streamed"))
	}
	c := s.startHTTPCall(ctx, request, caller)
	defer s.finishSending(c, input{closed: &c.client})
	for {
		replies, err := s.receiveReplies(ctx, c)
		if err != nil {
			return err
		}
		s.startSending(c)
		sent := input{sender: &c.client}
		for _, reply := range replies {
			if err := send(reply.Response); err != nil || reply.IsLast {
				return err
			}
			sent.sentBytes += reply.ChargedBytes
		}
		s.finishSending(c, sent)
	}
}
