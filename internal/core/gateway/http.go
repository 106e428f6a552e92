package gateway

import (
	"context"
	"crypto/tls"
	"crypto/x509"
	"net"
	"net/http"
	"sync/atomic"

	"github.com/rookline/lockcell/internal/network/pki"
)

type httpConnectionKey struct{}

type httpConnection struct {
	// socket is below TLS, so that closing it never waits for the client.
	socket     net.Conn
	remoteHost string
	// reservedBytes is the buffer memory that is reserved for the current response.
	reservedBytes *atomic.Int64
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
	return context.WithValue(ctx, httpConnectionKey{}, httpConnection{socket, host, new(atomic.Int64)})
}

// withOwnReservation is for a request whose connection has concurrent responses, as in HTTP/2.
func withOwnReservation(request *http.Request) *http.Request {
	c := getHTTPConnection(request.Context())
	c.reservedBytes = new(atomic.Int64)
	return request.WithContext(context.WithValue(request.Context(), httpConnectionKey{}, c))
}

// verification is the result of a TLS handshake. It is zero for a client without a certificate.
type verification struct {
	credentials *pki.Credentials
	chains      [][]*x509.Certificate
}

// isOutdated reports whether the client's certificate has expired or its CA has been removed.
func (v verification) isOutdated() bool {
	return len(v.chains) > 0 && !v.credentials.IsTrusted(v.chains)
}

// NewConnStateHook returns an http.Server.ConnState. With it, the Service closes an HTTP connection
// once credentials no longer trust its client.
func (s *Service) NewConnStateHook(credentials *pki.Credentials) func(net.Conn, http.ConnState) {
	return func(socket net.Conn, state http.ConnState) {
		secured, usesTLS := socket.(*tls.Conn)
		switch {
		case usesTLS && state == http.StateActive:
			s.httpVerifications.Store(secured.NetConn(), verification{credentials, secured.ConnectionState().VerifiedChains})
		case usesTLS && state == http.StateClosed:
			s.httpVerifications.Delete(secured.NetConn())
		}
	}
}

func (s *Service) sweepHTTPConnections() {
	for socket, verified := range s.httpVerifications.Range {
		if verified.(verification).isOutdated() {
			_ = socket.(net.Conn).Close()
		}
	}
}
