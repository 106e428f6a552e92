package frontend

import (
	"cmp"
	"net/http"
	"sync"
	"time"
)

// responseHeaders holds empty maps, because a new one would be the largest allocation of a request.
var responseHeaders = sync.Pool{New: func() any { return http.Header{} }}

// http2Writer is the http.ResponseWriter of an HTTP/2 request. It has no buffer: the loop writes all frames of a round
// to the socket together. It neither detects a Content-Type nor computes a Content-Length.
type http2Writer struct {
	exchange     *http2Exchange
	header       http.Header
	statusCode   int
	deadline     time.Time
	isHeaderSent bool
	// err is final, so that a response with a missing part never ends like a complete one.
	err error
}

func newHTTP2Writer(e *http2Exchange) http2Writer {
	return http2Writer{exchange: e, header: responseHeaders.Get().(http.Header)}
}

// recycleHeader follows the end of the handler.
func (w *http2Writer) recycleHeader() {
	clear(w.header)
	responseHeaders.Put(w.header)
	w.header = nil
}

func (w *http2Writer) Header() http.Header { return w.header }

func (w *http2Writer) WriteHeader(statusCode int) { w.statusCode = cmp.Or(w.statusCode, statusCode) }

func (w *http2Writer) Write(data []byte) (int, error) {
	if w.exchange.stream.Request.Method == http.MethodHead {
		return len(data), nil
	}
	if err := w.send(data, false); err != nil {
		return 0, err
	}
	return len(data), nil
}

// send returns when the header and data are in the socket's queue.
func (w *http2Writer) send(data []byte, isLast bool) error {
	if w.err != nil {
		return w.err
	}
	stream, hasOpenWatch := w.exchange.stream, w.exchange.hasOpenWatch
	w.err = w.exchange.runUntil(w.deadline, func() bool {
		if !w.isHeaderSent {
			w.isHeaderSent = true
			stream.WriteHeader(cmp.Or(w.statusCode, http.StatusOK), w.header, isLast && len(data) == 0)
		}
		stream.IsWriterCounted = hasOpenWatch
		data = stream.WriteBody(data, isLast)
		w.exchange.isWriteBlocked.Store(len(data) > 0)
		if isLast && len(data) == 0 {
			stream.Release() // The client may open another stream in its place at once.
		}
		return len(data) == 0
	})
	return w.err
}

// The remaining methods serve http.ResponseController.

func (w *http2Writer) FlushError() error {
	if w.isHeaderSent {
		return w.err
	}
	return w.send(nil, false)
}

func (w *http2Writer) SetReadDeadline(deadline time.Time) error {
	w.exchange.readDeadline = deadline
	return nil
}

func (w *http2Writer) SetWriteDeadline(deadline time.Time) error {
	w.deadline = deadline
	return nil
}
