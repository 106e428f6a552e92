package gateway

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"net"
	"sync"
	"sync/atomic"

	"github.com/rookline/lockcell/internal/pki"
	"github.com/rookline/lockcell/internal/transport"
)

const (
	// Beyond MaxConnections, overflowConnectionCount framed connections are kept long enough to be
	// told the reason, and as many HTTP connections again are served, so that health checks and
	// metrics keep working. Any others are closed at once.
	overflowConnectionCount = 32
)

// Serve runs the framed client protocol on listener, with mutual TLS unless credentials is nil.
// It closes listener, and returns nil after Close.
func (s *Service) Serve(listener net.Listener, credentials *pki.Credentials) error {
	// A second Close would return while the first still holds the port.
	closeListener := sync.OnceFunc(func() { _ = listener.Close() })
	defer closeListener()
	stop := context.AfterFunc(s.ctx, closeListener)
	defer stop()
	var tlsConfig *tls.Config
	if credentials != nil {
		tlsConfig = credentials.GatewayConfig()
	}
	limited := &limitedListener{Listener: listener, service: s, overflowCount: overflowConnectionCount}
	for {
		socket, err := limited.acceptCounted()
		if err != nil {
			if s.isClosing.Load() {
				return nil
			}
			return fmt.Errorf("accept client connection: %w", err)
		}
		if !s.startTask(func() { s.setUpConnection(socket, credentials, tlsConfig) }) {
			_ = socket.Close()
		}
	}
}

// LimitListener makes the connections of the HTTP listener count toward Config.MaxConnections.
// Unless credentials is nil it adds TLS, with a limit on the rate of handshakes.
func (s *Service) LimitListener(listener net.Listener, credentials *pki.Credentials) net.Listener {
	listener = &limitedListener{Listener: listener, service: s, overflowCount: 2 * overflowConnectionCount}
	if credentials == nil {
		return listener
	}
	return tls.NewListener(listener, s.httpHandshakes.limitConfig(credentials.HTTPConfig()))
}

type limitedListener struct {
	net.Listener
	service       *Service
	overflowCount int64
}

func (l *limitedListener) Accept() (net.Conn, error) {
	socket, err := l.acceptCounted()
	if err != nil {
		return nil, err
	}
	return socket, nil
}

func (l *limitedListener) acceptCounted() (*countedSocket, error) {
	s := l.service
	for {
		accepted, err := transport.AcceptWithRetry(l.Listener)
		if err != nil {
			return nil, err
		}
		excessCount := s.socketCount.Add(1) - int64(s.config.MaxConnections)
		socket := &countedSocket{Conn: transport.NewDirectSocket(accepted), count: &s.socketCount, isOverLimit: excessCount > 0}
		if excessCount <= l.overflowCount {
			return socket, nil
		}
		s.recordRefusal()
		_ = socket.Close()
	}
}

func (s *Service) recordRefusal() {
	s.refusedConnectionCount.Add(1)
	s.logWarning("client connections refused at the connection limit", "limit", s.config.MaxConnections)
}

// countedSocket is included in count until it is closed.
type countedSocket struct {
	net.Conn
	count       *atomic.Int64
	isClosed    atomic.Bool
	isOverLimit bool
}

func (c *countedSocket) Close() error {
	err := c.Conn.Close()
	if !c.isClosed.Swap(true) {
		c.count.Add(-1)
	}
	return err
}

// CloseWrite lets a server end its last response without a reset. net/http looks for it.
func (c *countedSocket) CloseWrite() error {
	if socket, ok := c.Conn.(interface{ CloseWrite() error }); ok {
		return socket.CloseWrite()
	}
	return errors.ErrUnsupported
}
