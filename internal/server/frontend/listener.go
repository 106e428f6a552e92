package frontend

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"net"
	"sync"
	"sync/atomic"

	"github.com/rookline/lockcell/internal/network/pki"
	"github.com/rookline/lockcell/internal/network/transport"
	"github.com/rookline/lockcell/internal/protocol/wire"
)

// Beyond MaxConnections, overflowConnectionCount framed connections are kept long enough to be told the
// reason. Any others are closed at once.
const overflowConnectionCount = 32

// Serve runs the framed client protocol on listener, with mutual TLS unless credentials is nil.
// It closes listener, and returns nil after Close.
func (s *Service) Serve(listener net.Listener, credentials *pki.Credentials) error {
	// A second Close would return while the first still holds the port.
	closeListener := sync.OnceFunc(func() { _ = listener.Close() })
	defer closeListener()
	stop := context.AfterFunc(s.ctx, closeListener)
	defer stop()
	var tlsConfig *tls.Config
	admitting := s.newAdmittingListener(listener)
	if credentials != nil {
		tlsConfig, admitting.handshakes = credentials.GatewayConfig(), s.handshakes.starts
		pki.AdmitHandshakes(tlsConfig, admitting.admitHandshake)
	}
	for {
		socket, err := s.acceptCounted(admitting)
		if err != nil {
			if s.ctx.Err() != nil {
				return nil
			}
			return fmt.Errorf("accept client connection: %w", err)
		}
		go s.setUpConnection(socket, credentials, tlsConfig)
	}
}

func (s *Service) acceptCounted(listener net.Listener) (*countedSocket, error) {
	for {
		accepted, err := transport.AcceptWithRetry(listener)
		if err != nil {
			return nil, err
		}
		excessCount := s.socketCount.Add(1) - int64(s.config.MaxConnections)
		socket := &countedSocket{Conn: accepted, count: &s.socketCount, isOverLimit: excessCount > 0}
		if excessCount <= overflowConnectionCount {
			return socket, nil
		}
		s.recordRefusal()
		_ = socket.Close()
	}
}

func (s *Service) recordRefusal() {
	s.refusedConnectionCount.Add(1)
	s.refusals.connection.record()
}

func (s *Service) newConnectionLimitError() *wire.Error {
	return wire.NewError(wire.Code_OVERLOADED, "%s %d connections", wire.ConnectionLimitText, s.config.MaxConnections)
}

func (s *Service) newVoterLimitError() *wire.Error {
	return wire.NewError(wire.Code_OVERLOADED,
		"a busy voter admits %d connections while the cell has gateway-only members", s.config.MaxVoterConnections)
}

// countedSocket is included in count until it is closed.
type countedSocket struct {
	net.Conn
	count       *atomic.Int64
	isClosed    atomic.Bool
	isOverLimit bool
}

func (c *countedSocket) Close() error {
	defer c.release()
	return c.Conn.Close()
}

func (c *countedSocket) release() {
	if !c.isClosed.Swap(true) {
		c.count.Add(-1)
	}
}

// CloseWrite lets a server end its last response without a reset. net/http looks for it.
func (c *countedSocket) CloseWrite() error {
	if socket, ok := c.Conn.(interface{ CloseWrite() error }); ok {
		return socket.CloseWrite()
	}
	return errors.ErrUnsupported
}
