package frontend

import (
	"encoding/json"
	"net"
	"net/http"
	"slices"
	"sync/atomic"
	"time"

	"github.com/rookline/lockcell/internal/network/transport"
	"github.com/rookline/lockcell/internal/protocol/apijson"
)

// A listener cannot tell a probe from another client before it has read the request. HTTP connections beyond
// MaxConnections are therefore accepted for one request each. If all their slots are in use, the next
// connection waits until one is closed or has exceeded its time, and then replaces it.
const (
	httpOverflowConnectionCount = 64
	// overflowRequestTime counts from the accept to the end of the request's header.
	overflowRequestTime = 100 * time.Millisecond
	// overflowProbeTime counts from the end of a probe's header, and exceeds the timeout of /readyz.
	overflowProbeTime = time.Second
)

var probePaths = []string{"/livez", "/readyz", "/metrics"}

// overflowSocket is an HTTP connection beyond MaxConnections.
type overflowSocket struct {
	countedSocket
	replaceableAt atomic.Pointer[time.Time]
}

func (o *overflowSocket) protectFor(duration time.Duration) {
	o.replaceableAt.Store(new(time.Now().Add(duration)))
}

// httpListener refuses no connection. Only one goroutine may call Accept.
type httpListener struct {
	net.Listener
	service       *Service
	overflowSlots [httpOverflowConnectionCount]*overflowSocket
}

func (l *httpListener) Accept() (net.Conn, error) {
	accepted, err := transport.AcceptWithRetry(l.Listener)
	if err != nil {
		return nil, err
	}
	s := l.service
	if s.socketCount.Add(1) <= int64(s.config.MaxConnections) {
		counted := &countedSocket{Conn: accepted, count: &s.socketCount}
		return &httpSocket{CoalescingSocket: transport.CoalescingSocket{Conn: counted}, pacer: s.httpReads}, nil
	}
	s.socketCount.Add(-1)
	socket := &overflowSocket{countedSocket: countedSocket{Conn: accepted, count: new(atomic.Int64)}}
	l.overflowSlots[l.freeOverflowSlot()] = socket
	socket.protectFor(overflowRequestTime)
	return socket, nil
}

// freeOverflowSlot returns the index of a slot that has no open connection.
func (l *httpListener) freeOverflowSlot() int {
	isFree := func(socket *overflowSocket) bool { return socket == nil || socket.isClosed.Load() }
	isReplaceable := func(socket *overflowSocket) bool {
		return !time.Now().Before(*socket.replaceableAt.Load())
	}
	for ; ; time.Sleep(pollInterval) {
		if index := slices.IndexFunc(l.overflowSlots[:], isFree); index >= 0 {
			return index
		}
		if index := slices.IndexFunc(l.overflowSlots[:], isReplaceable); index >= 0 {
			l.service.recordRefusal()
			_ = l.overflowSlots[index].Close()
			return index
		}
	}
}

// maybeRefuseOverflow answers 429, and returns true, if request is not a probe.
func (s *Service) maybeRefuseOverflow(socket *overflowSocket, writer http.ResponseWriter, request *http.Request) bool {
	writer.Header().Set("Connection", "close")
	if slices.Contains(probePaths, request.URL.Path) {
		socket.protectFor(overflowProbeTime)
		return false
	}
	s.recordRefusal()
	writer.Header().Set("Content-Type", "application/json")
	writer.Header().Set("Retry-After", "1")
	writer.WriteHeader(http.StatusTooManyRequests)
	_ = json.NewEncoder(writer).Encode(apijson.NewError(s.newConnectionLimitError(), false)) // The client may have disconnected.
	return true
}
