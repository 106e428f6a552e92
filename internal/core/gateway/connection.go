package gateway

import (
	"context"
	"errors"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/rookline/lockcell/internal/core/watch"
	"github.com/rookline/lockcell/internal/network/transport"
	"github.com/rookline/lockcell/internal/protocol/wire"
)

// As the unsent responses of a connection grow, first its streams pause, then no more requests are
// read, then results of reads in flight are replaced by OVERLOADED, and finally it is closed.
const (
	streamPauseQueuedBytes  = 64 << 10
	requestPauseQueuedBytes = 1 << 20
	readRejectQueuedBytes   = 7 << 20
	maxQueuedBytes          = 16 << 20
)

// Pauses keep the rejections of a flooding client from occupying a core.
const (
	rejectionsPerPause = 32
	rejectionPause     = time.Millisecond
)

var backlogError = wire.NewError(wire.Code_OVERLOADED, "the client is not reading its responses fast enough")

// connection is one client connection of the framed protocol. One goroutine reads its requests.
type connection struct {
	service      *Service
	socket       *countedSocket
	frames       *transport.Conn
	subscriber   *watch.Subscriber
	caller       *wire.Caller // nil without TLS
	verification verification
	// userDenial, if not nil, answers every request that does not ask for the replica's health.
	userDenial *wire.Error

	mutex      sync.Mutex
	openReads  map[uint64]*openRead // by tag
	sentStatus *wire.GatewayStatus

	client client
	batch  responseBatch
	// idleDuration is advanced by each sweep and cleared by each frame.
	idleDuration atomic.Int64
	isClosed     atomic.Bool
	// bufferedSweepCount is the number of consecutive sweeps in which the connection held exhausted memory.
	bufferedSweepCount int
}

func (s *Service) listConnections() []*connection {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return slices.AppendSeq(make([]*connection, 0, len(s.connections)), maps.Keys(s.connections))
}

func (c *connection) serveRequests() {
	s := c.service
	s.mutex.Lock()
	s.connections[c] = struct{}{}
	s.mutex.Unlock()
	defer c.unregister()
	c.sendStatus(0) // it may have changed since the ServerHello

	for c.frames.WaitForQueue(s.ctx, requestPauseQueuedBytes) == nil {
		frame, err := c.frames.ReadFrame()
		if errors.Is(err, transport.ErrFrameTooLarge) {
			c.respond(wire.NewErrorResponse(wire.Code_TOO_LARGE, "%v", err))
		}
		if err != nil {
			return
		}
		c.idleDuration.Store(0)
		if violation := c.handleFrame(frame); violation != nil {
			c.respond(&wire.Response{Error: violation})
			return
		}
		if c.client.rejectionCount.Load() >= rejectionsPerPause {
			c.client.rejectionCount.Store(0)
			time.Sleep(rejectionPause)
		}
	}
}

func (c *connection) unregister() {
	c.isClosed.Store(true)
	c.releaseResponses()
	s := c.service
	s.mutex.Lock()
	delete(s.connections, c)
	s.mutex.Unlock()
	c.mutex.Lock()
	calls := c.openReads
	c.openReads = nil
	c.mutex.Unlock()
	for _, call := range calls {
		s.cancelOpenRead(call)
	}
}

// handleFrame returns an error only if it cannot be attributed to one request, which ends the connection.
func (c *connection) handleFrame(frame []byte) *wire.Error {
	request, err := decodeRequest(frame)
	if request.Tag == 0 {
		return err
	}
	if err == nil && c.userDenial != nil && request.GetGetStatus() == nil && request.GetPing() == nil {
		err = c.userDenial
		c.service.config.Audit.RecordDenial(c.client.identity, getOperationName(request), err.Message)
	}
	if err == nil {
		switch request.Operation.(type) {
		case *wire.Request_Ping, *wire.Request_CancelCall, *wire.Request_BatchBoundary:
			err = c.handleControlRequest(request)
		case *wire.Request_WaitLock, *wire.Request_Watch, *wire.Request_SaveBackup:
			return c.startOpenRead(request)
		default:
			c.service.startRequest(&c.client, request, c.caller, c.countRequest())
		}
	}
	if err != nil {
		c.respond(&wire.Response{Tag: request.Tag, Error: err})
	}
	return nil
}

func (c *connection) handleControlRequest(request *wire.Request) *wire.Error {
	if err := wire.ValidateRequest(request); err != nil {
		return err
	}
	if request.GetPing() != nil {
		c.sendStatus(request.Tag)
		return nil
	}
	if boundary := request.GetBatchBoundary(); boundary != nil {
		c.handleBatchBoundary(boundary)
		return nil
	}
	tag := request.GetCancelCall().GetTag()
	c.mutex.Lock()
	call := c.openReads[tag]
	delete(c.openReads, tag)
	c.mutex.Unlock()
	if call != nil {
		c.service.cancelOpenRead(call)
	}
	return nil
}

func (c *connection) startOpenRead(request *wire.Request) *wire.Error {
	call := &openRead{tag: request.Tag, request: request, caller: c.caller, sink: c, subscriber: c.subscriber}
	c.mutex.Lock()
	if c.openReads[request.Tag] != nil {
		c.mutex.Unlock()
		return wire.NewError(wire.Code_INVALID_ARGUMENT, "tag %d belongs to a call that is still open", request.Tag)
	}
	if c.openReads == nil {
		c.openReads = map[uint64]*openRead{}
	}
	c.openReads[request.Tag] = call
	c.mutex.Unlock()
	c.service.startOpenRead(&c.client, call)
	return nil
}

// respond closes the connection if it cannot queue response, so that no client waits for a response
// that was dropped.
func (c *connection) respond(response *wire.Response) {
	if err := c.frames.Send(response); errors.Is(err, transport.ErrQueueFull) || errors.Is(err, transport.ErrFrameTooLarge) {
		c.evict(err.Error())
	}
}

func (*connection) computeMemoryCharge(response *wire.Response) int64 {
	return frameMemoryFactor * getAccountedSize(response)
}

func (c *connection) hasBacklog() bool { return c.frames.QueuedBytes() > streamPauseQueuedBytes }

// CheckBacklog implements Receiver. It is stricter once half of the buffer memory is used, which
// avoids evictions.
func (c *connection) CheckBacklog() *wire.Error {
	if c.isClosed.Load() {
		return backlogError
	}
	if c.frames.BufferedBytes() <= streamPauseQueuedBytes {
		return nil
	}
	limitBytes := readRejectQueuedBytes
	if c.service.isMemoryScarce() {
		limitBytes = streamPauseQueuedBytes
	}
	if c.frames.QueuedBytes() > limitBytes {
		return backlogError
	}
	return nil
}

func (c *connection) sendPart(ctx context.Context, call *openRead, response *wire.Response) error {
	if err := c.frames.WaitForQueue(ctx, streamPauseQueuedBytes); err != nil {
		return err
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if !c.sendIfOpenLocked(call, response) {
		return context.Canceled
	}
	return nil
}

func (c *connection) sendLast(call *openRead, response *wire.Response) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.sendIfOpenLocked(call, response) {
		delete(c.openReads, call.tag)
	}
}

func (c *connection) sendIfOpenLocked(call *openRead, response *wire.Response) (isOpen bool) {
	response.Tag = call.tag
	if c.openReads[response.Tag] != call {
		return false
	}
	c.respond(response)
	return true
}
