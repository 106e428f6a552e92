package frontend

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"net"
	"net/http"
	"sync"
	"time"

	"github.com/rookline/lockcell/internal/network/http2server"
	"github.com/rookline/lockcell/internal/network/localuser"
	"github.com/rookline/lockcell/internal/network/pki"
	"github.com/rookline/lockcell/internal/network/transport"
)

// httpListener runs the handshakes of HTTP connections. It passes those of HTTP/2 to the socket loops, and all others to net/http.
type httpListener struct {
	service *Service
	handler http.Handler
	// These two are nil without TLS.
	credentials *pki.Credentials
	tlsConfig   *tls.Config
	http1       *http1Server
	reserve     connectionReserve
}

// ServeAPI serves handler on listener, with TLS unless credentials is nil. It closes listener, and returns nil once ctx
// has ended, which should follow Close.
//
// Over HTTP/2, handler starts as a coroutine of a socket loop. There it may wait only in Execute, in Stream, for the
// request's body and for its ResponseWriter, and must not let another goroutine use those. Before it does anything else
// that waits or takes long, it must call LeaveLoop.
func (s *Service) ServeAPI(ctx context.Context, listener net.Listener, credentials *pki.Credentials, handler http.Handler) error {
	admitting := s.newAdmittingListener(listener)
	admitting.servesHalfClosed = credentials == nil
	closeListener := sync.OnceFunc(func() { _ = admitting.Close() })
	defer closeListener()
	defer context.AfterFunc(ctx, closeListener)()
	l := &httpListener{service: s, handler: handler, credentials: credentials, http1: s.startHTTP1Server(listener.Addr())}
	defer l.http1.stop()
	if credentials != nil {
		l.tlsConfig, admitting.handshakes = credentials.HTTPConfig(), s.httpHandshakes.starts
		pki.AdmitHandshakes(l.tlsConfig, admitting.admitHandshake)
	}
	for {
		accepted, err := transport.AcceptWithRetry(admitting)
		if errors.Is(err, net.ErrClosed) {
			<-ctx.Done()
			return nil
		} else if err != nil {
			return fmt.Errorf("accept HTTP connection: %w", err)
		}
		l.admitConnection(&countedSocket{Conn: accepted, count: &s.socketCount})
	}
}

func (l *httpListener) admitConnection(accepted *countedSocket) {
	s := l.service
	accepted.isOverLimit = s.socketCount.Add(1) > int64(s.config.MaxConnections)
	c := &httpConnection{
		connection: s.newConnection(accepted), accepted: accepted, handler: l.handler,
		ctx:           s.config.Users.WithConnection(context.Background(), accepted),
		shedThreshold: rand.Float64(),
	}
	if accepted.isOverLimit {
		l.reserve.add(c)
	}
	go l.setUpConnection(c)
}

func (l *httpListener) setUpConnection(c *httpConnection) {
	defer context.AfterFunc(l.service.ctx, c.abort)()
	_ = c.accepted.SetDeadline(time.Now().Add(transport.SetupTimeout)) // The first read reports a closed connection.
	if l.tlsConfig != nil {
		l.setUpTLSConnection(c)
		return
	}
	prefix, isHTTP2, err := readHTTP2Preface(c.accepted)
	switch {
	case err != nil:
		c.discard()
	case isHTTP2:
		_ = localuser.CheckContext(c.ctx) // It caches its result, so that the loop makes no system call for it.
		c.startHTTP2(nil)
	default:
		l.http1.addConnection(c, &prefixedSocket{countedSocket: c.accepted, prefix: prefix})
	}
}

func (l *httpListener) setUpTLSConnection(c *httpConnection) {
	secured := c.socket.StartTLS(tls.Server, l.tlsConfig)
	err := secured.Handshake()
	if errors.Is(err, pki.ErrOptionalDialRefused) {
		c.discard()
		return
	}
	state := secured.ConnectionState()
	l.service.verifications.Store(c.connection, verification{l.credentials, state.VerifiedChains, c.abort})
	if c.lacksCertificate = err == nil && len(state.VerifiedChains) == 0; c.lacksCertificate {
		time.AfterFunc(transport.SetupTimeout, c.abort)
	}
	principal, isOperator := pki.IdentifyClient(state)
	c.isSurplus = principal != "" && !isOperator && l.service.isVoterFull(l.service.GetHello())
	// After a failed handshake, net/http logs the error and answers a client that did not use TLS.
	if err != nil || state.NegotiatedProtocol != "h2" {
		l.http1.addConnection(c, secured)
		return
	}
	_, isHTTP2, _ := readHTTP2Preface(secured)
	if isHTTP2 {
		c.startHTTP2(&state)
	} else {
		c.discard()
	}
}

// readHTTP2Preface returns the bytes that it has read. It stops once those equal the preface or differ from it.
func readHTTP2Preface(socket io.Reader) (prefix []byte, isHTTP2 bool, err error) {
	buffer := make([]byte, len(http2server.Preface))
	for err == nil && len(prefix) < len(buffer) && string(prefix) == http2server.Preface[:len(prefix)] {
		var byteCount int
		byteCount, err = socket.Read(buffer[len(prefix):])
		prefix = buffer[:len(prefix)+byteCount]
	}
	return prefix, string(prefix) == http2server.Preface, err
}

// prefixedSocket repeats prefix, which has already been read from it.
type prefixedSocket struct {
	*countedSocket
	prefix []byte
}

func (s *prefixedSocket) Read(destination []byte) (int, error) {
	if len(s.prefix) == 0 {
		return s.countedSocket.Read(destination)
	}
	byteCount := copy(destination, s.prefix)
	s.prefix = s.prefix[byteCount:]
	return byteCount, nil
}
