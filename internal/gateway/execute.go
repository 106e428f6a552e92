package gateway

import (
	"context"

	"github.com/rookline/lockcell/internal/wire"
)

// httpClient exists while it has calls in progress.
type httpClient struct {
	client
	key       string
	callCount int
}

// blockingCall passes the responses of one request to the goroutine in Execute or Stream.
type blockingCall struct {
	service *Service
	client  *httpClient
	parts   chan *wire.Response
	last    chan *wire.Response
}

func (s *Service) newBlockingCall(ctx context.Context, caller *wire.Caller) *blockingCall {
	key := getHTTPConnection(ctx).remoteHost + " " + caller.GetPrincipal()
	s.mutex.Lock()
	defer s.mutex.Unlock()
	c := s.httpClients[key]
	if c == nil {
		c = &httpClient{key: key}
		c.initialize()
		s.httpClients[key] = c
	}
	c.callCount++
	return &blockingCall{service: s, client: c, last: make(chan *wire.Response, 1)}
}

// CheckBacklog implements Receiver.
func (*blockingCall) CheckBacklog() *wire.Error { return nil }

func (b *blockingCall) respond(response *wire.Response) {
	b.service.mutex.Lock()
	if b.client.callCount--; b.client.callCount == 0 {
		delete(b.service.httpClients, b.client.key)
	}
	b.service.mutex.Unlock()
	b.last <- response
}

func (b *blockingCall) sendLast(_ *openRead, response *wire.Response) { b.respond(response) }

func (b *blockingCall) sendPart(ctx context.Context, _ *openRead, response *wire.Response) error {
	select {
	case b.parts <- response:
		return nil
	case <-ctx.Done():
		return ctx.Err()
	}
}

// Execute runs a request that has one response, WaitLock included, and owns it. A nil caller has
// every permission. If ctx ends first, the response is OUTCOME_UNKNOWN for a request that may have
// an effect and UNAVAILABLE for any other.
func (s *Service) Execute(ctx context.Context, request *wire.Request, caller *wire.Caller) *wire.Response {
	switch request.Operation.(type) {
	case *wire.Request_Watch, *wire.Request_SaveBackup, *wire.Request_Ping, *wire.Request_CancelCall, *wire.Request_BatchBoundary:
		return wire.NewErrorResponse(wire.Code_INVALID_ARGUMENT, "the operation requires a stream or a framed connection")
	}
	interruptedCode := wire.Code_UNAVAILABLE
	if class := request.Class(); class == wire.ClassMutation || class == wire.ClassAdministration {
		interruptedCode = wire.Code_OUTCOME_UNKNOWN
	}
	b := s.newBlockingCall(ctx, caller)
	if request.GetWaitLock() != nil {
		call := &openRead{request: request, caller: caller, sink: b}
		s.startOpenRead(&b.client.client, call)
		defer s.cancelOpenRead(call)
	} else {
		s.startRequest(&b.client.client, request, caller, b)
	}
	select {
	case response := <-b.last:
		return response
	case <-ctx.Done():
		return wire.NewErrorResponse(interruptedCode, "the request ended without a result: %v", ctx.Err())
	case <-s.ctx.Done():
		return wire.NewErrorResponse(interruptedCode, "the replica shut down before the request had a result")
	}
}

// Stream runs a Watch and calls send, on the calling goroutine, for each response. If the Service
// ends the watch, the last response holds the reason and Stream returns the result of sending it.
// Otherwise it returns the error of send or ctx.
func (s *Service) Stream(ctx context.Context, request *wire.Request, caller *wire.Caller, send func(*wire.Response) error) error {
	if request.GetWatch() == nil {
		return send(wire.NewErrorResponse(wire.Code_INVALID_ARGUMENT, "only a watch can be streamed"))
	}
	b := s.newBlockingCall(ctx, caller)
	b.parts = make(chan *wire.Response)
	call := &openRead{request: request, caller: caller, sink: b, subscriber: s.hub.NewSubscriber()}
	s.startOpenRead(&b.client.client, call)
	defer s.cancelOpenRead(call)
	for {
		select {
		case response := <-b.parts:
			if err := send(response); err != nil {
				return err
			}
		case response := <-b.last:
			return send(response)
		case <-ctx.Done():
			return ctx.Err()
		}
	}
}
