package frontend

import (
	"cmp"
	"context"
	"os"
	"runtime/debug"
	"sync/atomic"
	"time"

	"github.com/rookline/lockcell/internal/base/coroutine"
	"github.com/rookline/lockcell/internal/network/http2server"
)

// http2Exchange runs the handler of one HTTP/2 request. The handler starts as a coroutine of the socket loop, so that
// a common request wakes no goroutine. After leaveLoop it runs beside the loop. In both cases it reaches its stream
// only through runUntil.
type http2Exchange struct {
	origin httpOrigin
	loop   *socketLoop
	stream *http2server.Stream
	writer http2Writer
	// The loop cancels ctx when the stream is reset, and runs no step afterwards.
	ctx    context.Context
	cancel context.CancelFunc
	// readDeadline applies to the request body.
	readDeadline time.Time
	// hasOpenWatch belongs to the handler. The Gateway limits the number of watches and counts their unsent batches.
	hasOpenWatch bool
	// isWriteBlocked is set while a write of the response waits for the client to read.
	isWriteBlocked atomic.Bool

	// coroutine is nil once the handler has ended or has left the loop.
	coroutine *coroutine.Coroutine
	isOnLoop  bool
	// pendingStep is that of a handler that has left the loop and waits for stepDone.
	pendingStep func() bool
	stepDone    chan struct{}
}

func (c *http2Connection) startExchange(stream *http2server.Stream) {
	e := &http2Exchange{loop: c.loop, stream: stream, isOnLoop: true}
	e.origin = httpOrigin{connection: c.httpConnection, exchange: e}
	e.writer = newHTTP2Writer(e)
	e.ctx, e.cancel = context.WithCancel(context.WithValue(c.ctx, httpOriginKey{}, &e.origin))
	request := &stream.Request
	request.RemoteAddr, request.TLS, request.Body = c.remoteAddress, c.tlsState, http2Body{e}
	*request = *request.WithContext(e.ctx)
	stream.Owner = e
	c.requestCount++
	if c.accepted.isOverLimit || c.lacksCertificate && c.requestCount >= maxAnonymousRequestCount {
		c.protocol.GoAway()
	} else if c.loop.service.IsDrainingHTTP() {
		c.protocol.AnnounceShutdown() // The loop may not have had c at the start of the drain.
	}
	c.loop.service.httpDrain.requestCount.Add(1)
	e.coroutine = c.loop.service.coroutines.Create(e.runHandler)
	e.resume()
}

func (e *http2Exchange) runHandler() {
	defer e.releaseStream()
	defer e.writer.recycleHeader()
	defer func() {
		// As in net/http, a panic of the handler ends only its request.
		if cause := recover(); cause != nil {
			e.loop.service.logWarning("HTTP handler panicked", "cause", cause, "stack", string(debug.Stack()))
		}
	}()
	e.origin.serveRequest(&e.writer, &e.stream.Request)
	_ = e.writer.send(nil, true) // After a failure, releaseStream resets the stream.
}

func (e *http2Exchange) releaseStream() {
	defer e.loop.service.httpDrain.requestCount.Add(-1)
	e.cancel()
	if e.isOnLoop {
		e.coroutine = nil
		e.stream.Release()
	} else {
		e.loop.outputs.Put(output{run: e.stream.Release})
	}
}

// resume lets the handler continue after an event that it may be waiting for. Only the loop calls it.
func (e *http2Exchange) resume() {
	if e.stream.IsReset() {
		e.cancel()
	}
	if handler := e.coroutine; handler != nil {
		handler.Resume()
		if !e.isOnLoop {
			go handler.Resume()
		}
		return
	}
	if e.pendingStep == nil || e.ctx.Err() != nil {
		return
	}
	isDone := e.pendingStep()
	if isDone {
		e.pendingStep = nil
		e.stepDone <- struct{}{}
	}
}

// postResume may be called from any goroutine.
func (e *http2Exchange) postResume() { e.loop.outputs.Put(output{run: e.resume}) }

// LeaveLoop lets the HTTP handler whose request has ctx, and which is the caller, wait for anything. See ServeAPI.
func (*Service) LeaveLoop(ctx context.Context) {
	origin := getHTTPOrigin(ctx)
	if !origin.isOnLoop() {
		return
	}
	e := origin.exchange
	handler := e.coroutine
	e.coroutine, e.isOnLoop, e.stepDone = nil, false, make(chan struct{}, 1)
	handler.Suspend()
}

// suspendUntil returns control to the loop until isReady returns true or ctx, which derives from e.ctx, ends.
func (e *http2Exchange) suspendUntil(ctx context.Context, isReady func() bool) {
	if ctx != e.ctx {
		defer context.AfterFunc(ctx, e.postResume)()
	}
	for ctx.Err() == nil && !isReady() {
		e.coroutine.Suspend()
	}
}

// runUntil calls step on the loop, at once and after each event, until it returns true. It fails if the stream is reset
// or deadline, unless that is zero, passes before.
func (e *http2Exchange) runUntil(deadline time.Time, step func() bool) error {
	// Most steps complete at once.
	if e.isOnLoop && e.ctx.Err() == nil {
		isDone := step()
		if isDone {
			return nil
		}
	}
	if !deadline.IsZero() {
		defer time.AfterFunc(time.Until(deadline), e.postResume).Stop()
	}
	var isDone bool
	hasEnded := e.waitForStep(func() bool {
		isDone = step()
		return isDone || !deadline.IsZero() && !time.Now().Before(deadline)
	})
	switch {
	case isDone:
		return nil
	case hasEnded:
		return os.ErrDeadlineExceeded
	default:
		return http2server.ErrReset
	}
}

// waitForStep returns false if the stream is reset before step returns true.
func (e *http2Exchange) waitForStep(step func() bool) (isDone bool) {
	if e.isOnLoop {
		e.suspendUntil(e.ctx, step)
		return e.ctx.Err() == nil
	}
	e.loop.outputs.Put(output{run: func() {
		e.pendingStep = step
		e.resume()
	}})
	select {
	case <-e.stepDone:
		return true
	case <-e.ctx.Done():
		return false
	}
}

// http2Body is the body of a request.
type http2Body struct{ exchange *http2Exchange }

func (b http2Body) Read(destination []byte) (byteCount int, err error) {
	e := b.exchange
	waitErr := e.runUntil(e.readDeadline, func() bool {
		byteCount, err = e.stream.ReadBody(destination)
		return byteCount > 0 || err != nil || len(destination) == 0
	})
	return byteCount, cmp.Or(waitErr, err)
}

func (http2Body) Close() error { return nil }
