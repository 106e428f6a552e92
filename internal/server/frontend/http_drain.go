package frontend

import (
	"sync/atomic"

	"github.com/rookline/lockcell/internal/core/gateway"
)

// httpDrain is the state of the planned stop of HTTP. Unlike a framed client, an HTTP client gets no status that would
// move it to another replica, and may be unable to repeat a request.
type httpDrain struct {
	// isStarted makes each connection end after its current requests.
	isStarted atomic.Bool
	// isClosing refuses further calls. Close sets it before it reads requestCount, so it waits for every earlier call.
	isClosing atomic.Bool
	// requestCount includes each request from its header until the end of its response.
	requestCount atomic.Int64
}

// StartHTTPDrain tells the HTTP clients to use another connection, and still serves their requests, except watches
// and lock waits. The caller has closed the listener of ServeAPI.
func (s *Service) StartHTTPDrain() {
	s.httpDrain.isStarted.Store(true)
	s.Post((*gateway.Gateway).EndOpenReads)
	for _, loop := range s.loops {
		loop.outputs.Put(output{run: loop.announceShutdown})
	}
}

// IsDrainingHTTP reports whether StartHTTPDrain was called.
func (s *Service) IsDrainingHTTP() bool { return s.httpDrain.isStarted.Load() }

// HasHTTPRequests reports whether any HTTP request is in progress.
func (s *Service) HasHTTPRequests() bool { return s.httpDrain.requestCount.Load() > 0 }

func (l *socketLoop) announceShutdown() {
	for c := range l.connections {
		if c.http2 != nil {
			c.http2.protocol.AnnounceShutdown()
		}
	}
}

// setHTTP1Active follows the state of c in net/http, which flushes a response after its handler has returned.
func (c *httpConnection) setHTTP1Active(isActive bool) {
	requestCount := &c.loop.service.httpDrain.requestCount
	switch wasActive := c.isHTTP1Active.Swap(isActive); {
	case isActive && !wasActive:
		requestCount.Add(1)
	case wasActive && !isActive:
		requestCount.Add(-1)
	}
}
