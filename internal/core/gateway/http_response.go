package gateway

import (
	"net/http"
	"slices"
	"sync/atomic"

	"github.com/rookline/lockcell/internal/network/transport"
)

// LimitResponses makes the unsent responses of handler count toward Config.MaxBufferedBytes, and passes it
// only the probes among the requests beyond Config.MaxConnections. The http.Server must use WithConnection.
func (s *Service) LimitResponses(handler http.Handler) http.Handler {
	return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if request.ProtoMajor == 2 {
			request = withOwnReservation(request)
		}
		if c := getHTTPConnection(request.Context()); !s.maybeRefuseOverflow(c.socket, writer, request) {
			handler.ServeHTTP(&accountedResponse{ResponseWriter: writer, service: s, request: request, httpConnection: c}, request)
		}
	})
}

// accountedResponse is charged for the argument of each Write until it returns. net/http buffers
// only a few kilobytes, so that argument is the memory that a client holds by not reading.
type accountedResponse struct {
	http.ResponseWriter
	httpConnection
	service     *Service
	request     *http.Request
	hasBody     bool
	unsentBytes atomic.Int64
	// bufferedSweepCount is the number of sweeps during the current Write.
	bufferedSweepCount atomic.Int64
}

func (r *accountedResponse) WriteHeader(statusCode int) {
	isRefusal := statusCode == http.StatusTooManyRequests || statusCode == http.StatusServiceUnavailable
	if isRefusal && !slices.Contains(probePaths, r.request.URL.Path) {
		r.service.httpRefusals.maybeDelay(r.request.Context())
	}
	r.ResponseWriter.WriteHeader(statusCode)
}

// coalesceHeader sends the header of an HTTP/2 response in one packet with the start of its body.
func (r *accountedResponse) coalesceHeader() {
	if socket, ok := r.socket.(*httpSocket); ok && r.request.ProtoMajor == 2 && r.request.Method != http.MethodHead {
		socket.DeferNextWrite()
	}
}

func (r *accountedResponse) Write(data []byte) (int, error) {
	if !r.hasBody && len(data) > 0 {
		r.hasBody = true
		r.coalesceHeader()
	}
	if sizeBytes := int64(len(data)); sizeBytes >= transport.MinAccountedBytes {
		r.unsentBytes.Store(sizeBytes)
		r.bufferedSweepCount.Store(0)
		r.service.unsentResponses.Store(r, nil)
		defer r.service.unsentResponses.Delete(r)
		unreservedBytes := max(sizeBytes-r.reservedBytes.Load(), 0)
		r.service.memory.Add(unreservedBytes)
		defer r.service.memory.Add(-unreservedBytes)
	}
	return r.ResponseWriter.Write(data)
}

// Unwrap serves http.ResponseController.
func (r *accountedResponse) Unwrap() http.ResponseWriter { return r.ResponseWriter }

// evict closes the connection, which ends the Write in progress.
func (r *accountedResponse) evict(reason string) {
	s := r.service
	if _, isUnsent := s.unsentResponses.LoadAndDelete(r); isUnsent {
		s.evictedConnectionCount.Add(1)
		_ = r.socket.Close()
		s.logWarning("HTTP connection closed", "reason", reason, "remote_address", r.socket.RemoteAddr().String())
	}
}
