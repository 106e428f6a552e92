package frontend

import (
	"context"
	"crypto/tls"
	"log/slog"
	"net"
	"net/http"

	"github.com/rookline/lockcell/internal/network/pki"
	"github.com/rookline/lockcell/internal/network/transport"
	"github.com/rookline/lockcell/internal/server/audit"
)

const (
	maxHTTPHeaderBytes = 32 << 10

	maxHTTP2Streams         = 250
	maxHTTP2FrameBytes      = 16 << 10
	http2ReceiveBufferBytes = 256 << 10
	// http2HeaderTableBytes holds no header; 0 would select the default. With thousands of connections,
	// the cache misses of a table lookup cost more than the encoding that it saves.
	http2HeaderTableBytes = 1
)

// NewHTTPServer returns a server for handler, with the timeouts of a framed connection. credentials are those of its listener.
func (s *Service) NewHTTPServer(handler http.Handler, credentials *pki.Credentials) *http.Server {
	server := &http.Server{
		Handler: s.wrapHandler(handler), ReadHeaderTimeout: transport.SetupTimeout, IdleTimeout: s.config.IdleTimeout, MaxHeaderBytes: maxHTTPHeaderBytes,
		ErrorLog: slog.NewLogLogger(s.config.Logger.Handler(), slog.LevelDebug),
		ConnContext: func(ctx context.Context, socket net.Conn) context.Context {
			return withConnection(s.config.Users.WithConnection(ctx, socket), socket)
		},
		ConnState: func(socket net.Conn, state http.ConnState) { s.trackVerification(socket, state, credentials) },
		Protocols: new(http.Protocols),
		HTTP2: &http.HTTP2Config{
			MaxConcurrentStreams: maxHTTP2Streams, MaxReadFrameSize: maxHTTP2FrameBytes, MaxReceiveBufferPerConnection: http2ReceiveBufferBytes,
			MaxEncoderHeaderTableSize: http2HeaderTableBytes,
		},
	}
	server.Protocols.SetHTTP1(true)
	server.Protocols.SetHTTP2(true)
	server.Protocols.SetUnencryptedHTTP2(true)
	return server
}

type httpConnectionKey struct{}

type httpConnection struct {
	// socket is below TLS, so that closing it never waits for the client.
	socket     net.Conn
	remoteHost string
	// forwarding belongs to one request.
	forwarding audit.Forwarding
}

// getHTTPConnection returns the zero value for a context that does not derive from withConnection.
func getHTTPConnection(ctx context.Context) httpConnection {
	found, _ := ctx.Value(httpConnectionKey{}).(httpConnection)
	return found
}

// withConnection lets admission tell the HTTP clients of one principal apart by their hosts.
func withConnection(ctx context.Context, socket net.Conn) context.Context {
	host, _, _ := net.SplitHostPort(socket.RemoteAddr().String())
	if secured, usesTLS := socket.(*tls.Conn); usesTLS {
		socket = secured.NetConn()
	}
	return context.WithValue(ctx, httpConnectionKey{}, httpConnection{socket: socket, remoteHost: host})
}

// withForwarding makes the audit records of request name the client of a proxy.
func withForwarding(request *http.Request) *http.Request {
	origin := getHTTPConnection(request.Context())
	origin.forwarding = audit.ParseForwarding(request.Header)
	if origin.forwarding == (audit.Forwarding{}) {
		return request
	}
	return request.WithContext(context.WithValue(request.Context(), httpConnectionKey{}, origin))
}

// trackVerification lets the Service close an HTTP connection once credentials no longer trust its client.
func (s *Service) trackVerification(socket net.Conn, state http.ConnState, credentials *pki.Credentials) {
	secured, usesTLS := socket.(*tls.Conn)
	switch {
	case usesTLS && state == http.StateActive:
		s.verifications.Store(secured, verification{credentials, secured.ConnectionState().VerifiedChains, func() { _ = secured.NetConn().Close() }})
	case usesTLS && state == http.StateClosed:
		s.verifications.Delete(secured)
	}
}

// wrapHandler passes to handler only the probes among the requests beyond Config.MaxConnections, and coalesces HTTP/2 responses.
func (s *Service) wrapHandler(handler http.Handler) http.Handler {
	return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		switch socket := getHTTPConnection(request.Context()).socket.(type) {
		case *overflowSocket:
			if s.maybeRefuseOverflow(socket, writer, request) {
				return
			}
		case *httpSocket:
			if request.ProtoMajor == 2 && request.Method != http.MethodHead {
				writer = &coalescingWriter{ResponseWriter: writer, socket: socket}
			}
		}
		handler.ServeHTTP(writer, withForwarding(request))
	})
}

// coalescingWriter sends the header of an HTTP/2 response in one packet with the start of its body.
type coalescingWriter struct {
	http.ResponseWriter
	socket  *httpSocket
	hasBody bool
}

func (w *coalescingWriter) Write(data []byte) (int, error) {
	if !w.hasBody && len(data) > 0 {
		w.hasBody = true
		w.socket.DeferNextWrite()
	}
	return w.ResponseWriter.Write(data)
}

// Unwrap serves http.ResponseController.
func (w *coalescingWriter) Unwrap() http.ResponseWriter { return w.ResponseWriter }
