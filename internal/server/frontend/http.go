package frontend

import (
	"context"
	"crypto/tls"
	"net"
	"net/http"
	"slices"

	"github.com/rookline/lockcell/internal/network/pki"
)

type httpConnectionKey struct{}

type httpConnection struct {
	// socket is below TLS, so that closing it never waits for the client.
	socket     net.Conn
	remoteHost string
}

// getHTTPConnection returns the zero value for a context that does not derive from WithConnection.
func getHTTPConnection(ctx context.Context) httpConnection {
	found, _ := ctx.Value(httpConnectionKey{}).(httpConnection)
	return found
}

// WithConnection is an http.Server.ConnContext. With it, admission tells the HTTP clients of one
// principal apart by their hosts.
func WithConnection(ctx context.Context, socket net.Conn) context.Context {
	host, _, _ := net.SplitHostPort(socket.RemoteAddr().String())
	if secured, usesTLS := socket.(*tls.Conn); usesTLS {
		socket = secured.NetConn()
	}
	return context.WithValue(ctx, httpConnectionKey{}, httpConnection{socket, host})
}

// NewConnStateHook returns an http.Server.ConnState. With it, the Service closes an HTTP connection
// once credentials no longer trust its client.
func (s *Service) NewConnStateHook(credentials *pki.Credentials) func(net.Conn, http.ConnState) {
	return func(socket net.Conn, state http.ConnState) {
		secured, usesTLS := socket.(*tls.Conn)
		switch {
		case usesTLS && state == http.StateActive:
			s.verifications.Store(secured, verification{credentials, secured.ConnectionState().VerifiedChains, func() { _ = secured.NetConn().Close() }})
		case usesTLS && state == http.StateClosed:
			s.verifications.Delete(secured)
		}
	}
}

// LimitResponses delays frequent refusals of handler, and passes it only the probes among the requests beyond
// Config.MaxConnections. The http.Server must use WithConnection.
func (s *Service) LimitResponses(handler http.Handler) http.Handler {
	return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if socket := getHTTPConnection(request.Context()).socket; !s.maybeRefuseOverflow(socket, writer, request) {
			handler.ServeHTTP(&responseWriter{ResponseWriter: writer, refusals: s.httpRefusals, request: request, socket: socket}, request)
		}
	})
}

type responseWriter struct {
	http.ResponseWriter
	refusals refusalPacer
	request  *http.Request
	socket   net.Conn
	hasBody  bool
}

func (w *responseWriter) WriteHeader(statusCode int) {
	isRefusal := statusCode == http.StatusTooManyRequests || statusCode == http.StatusServiceUnavailable
	if isRefusal && !slices.Contains(probePaths, w.request.URL.Path) {
		w.refusals.maybeDelay(w.request.Context())
	}
	w.ResponseWriter.WriteHeader(statusCode)
}

// Write sends the header of an HTTP/2 response in one packet with the start of its body.
func (w *responseWriter) Write(data []byte) (int, error) {
	if socket, ok := w.socket.(*httpSocket); ok && !w.hasBody && len(data) > 0 && w.request.ProtoMajor == 2 && w.request.Method != http.MethodHead {
		w.hasBody = true
		socket.DeferNextWrite()
	}
	return w.ResponseWriter.Write(data)
}

// Unwrap serves http.ResponseController.
func (w *responseWriter) Unwrap() http.ResponseWriter { return w.ResponseWriter }
