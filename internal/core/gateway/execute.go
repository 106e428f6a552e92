package gateway

import (
	"context"
	"sync/atomic"

	"github.com/rookline/lockcell/internal/protocol/wire"
	"github.com/rookline/lockcell/internal/server/audit"
)

// httpClient exists while it has calls in progress.
type httpClient struct {
	client
	key       string
	callCount int
	// reservedBytes is the buffer memory of its responses.
	reservedBytes atomic.Int64
}

// blockingCall passes the responses of one request to the goroutine in Execute or Stream.
type blockingCall struct {
	ctx     context.Context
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
		c.identity = audit.Client{Principal: caller.GetPrincipal(), RemoteHost: getHTTPConnection(ctx).remoteHost}
		s.httpClients[key] = c
	}
	c.callCount++
	return &blockingCall{ctx: ctx, service: s, client: c, last: make(chan *wire.Response, 1)}
}

// CheckBacklog implements Receiver.
func (*blockingCall) CheckBacklog() *wire.Error { return nil }

func (b *blockingCall) hasBacklog() bool {
	return b.client.reservedBytes.Load() > streamPauseQueuedBytes
}

func (b *blockingCall) computeMemoryCharge(response *wire.Response) int64 {
	switch sizeBytes := getAccountedSize(response); {
	case sizeBytes == 0 || getHTTPConnection(b.ctx).socket == nil || b.ctx.Done() == nil:
		return 0 // No HTTP response will carry it.
	case response.GetFile() != nil:
		return sizeBytes // The content is written as it is.
	default:
		return jsonMemoryFactor * sizeBytes
	}
}

func (b *blockingCall) addToCallCount(delta int) {
	b.service.mutex.Lock()
	defer b.service.mutex.Unlock()
	if b.client.callCount += delta; b.client.callCount == 0 && b.service.httpClients[b.client.key] == b.client {
		delete(b.service.httpClients, b.client.key)
	}
}

func (b *blockingCall) respond(response *wire.Response) {
	b.addToCallCount(-1)
	b.last <- response
}

// respondReserved keeps the reservation until the HTTP handler returns, which ends b.ctx.
func (b *blockingCall) respondReserved(response *wire.Response, reservedBytes int64) {
	context.AfterFunc(b.ctx, b.assignReservation(reservedBytes))
	b.respond(response)
}

// assignReservation attributes reservedBytes of buffer memory to the client and its connection.
func (b *blockingCall) assignReservation(reservedBytes int64) (release func()) {
	connectionBytes := getHTTPConnection(b.ctx).reservedBytes
	b.addToCallCount(1)
	b.client.reservedBytes.Add(reservedBytes)
	connectionBytes.Add(reservedBytes)
	return func() {
		connectionBytes.Add(-reservedBytes)
		b.client.reservedBytes.Add(-reservedBytes)
		b.addToCallCount(-1)
		b.service.memory.Add(-reservedBytes)
	}
}

// sendWithinMemory calls send once the buffer memory has room for response.
func (b *blockingCall) sendWithinMemory(response *wire.Response, send func(*wire.Response) error) error {
	if sizeBytes := b.computeMemoryCharge(response); sizeBytes > 0 {
		if err := b.service.waitForMemory(b.ctx, sizeBytes); err != nil {
			return err
		}
		defer b.assignReservation(sizeBytes)()
	}
	return send(response)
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
			if err := b.sendWithinMemory(response, send); err != nil {
				return err
			}
		case response := <-b.last:
			return send(response)
		case <-ctx.Done():
			return ctx.Err()
		}
	}
}
