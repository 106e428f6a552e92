package frontend

import (
	"bytes"
	"context"
	"crypto/tls"
	"errors"
	"io"
	"net"
	"time"

	"github.com/rookline/lockcell/internal/network/framing"
	"github.com/rookline/lockcell/internal/network/pki"
	"github.com/rookline/lockcell/internal/network/poller"
	"github.com/rookline/lockcell/internal/network/transport"
	"github.com/rookline/lockcell/internal/protocol/logwire"
	"github.com/rookline/lockcell/internal/protocol/wire"
)

const (
	// lingerTimeout is how long a rejected client has to read the reason.
	lingerTimeout = time.Second
	maxHelloBytes = 256
)

// newConnection selects the loop of an accepted connection.
func (s *Service) newConnection(accepted *countedSocket) *connection {
	c := &connection{loop: s.loops[s.acceptedCount.Add(1)%uint64(len(s.loops))], socket: poller.NewSocket(accepted.Conn, wire.MaxClientFrameBytes)}
	c.client.Owner = c
	c.remoteHost, _, _ = net.SplitHostPort(accepted.RemoteAddr().String())
	c.release = func() {
		s.verifications.Delete(c)
		accepted.release()
	}
	return c
}

// setUpConnection runs the handshakes of an accepted connection, and passes it to a loop.
func (s *Service) setUpConnection(accepted *countedSocket, credentials *pki.Credentials, tlsConfig *tls.Config) {
	c := s.newConnection(accepted)
	stopClosing := context.AfterFunc(s.ctx, func() { _ = accepted.Close() })
	defer stopClosing()
	if accepted.SetDeadline(time.Now().Add(transport.SetupTimeout)) != nil || !s.authenticate(c, accepted, credentials, tlsConfig) || !s.exchangeHellos(c, accepted.isOverLimit) {
		closeGracefully(accepted)
		c.release()
		return
	}
	c.socket.Owner = c
	c.loop.poller.Add(c.socket)
}

// authenticate runs the TLS handshake unless config is nil, and reports whether it succeeded.
func (s *Service) authenticate(c *connection, accepted net.Conn, credentials *pki.Credentials, config *tls.Config) bool {
	if config == nil {
		if err := s.config.Users.CheckPeer(accepted); err != nil {
			c.userDenial = wire.NewError(wire.Code_PERMISSION_DENIED, "%v", err)
		}
		return true
	}
	secured := c.socket.StartTLS(tls.Server, config)
	err := secured.Handshake()
	if err == nil {
		state := secured.ConnectionState()
		c.client.Caller = logwire.NewCaller(pki.IdentifyClient(state))
		s.verifications.Store(c, verification{credentials, state.VerifiedChains, func() {
			c.loop.outputs.Put(output{run: func() { c.evict("its certificate expired or its CA was removed") }})
		}})
		return true
	}
	if !errors.Is(err, io.EOF) && !errors.Is(err, pki.ErrOptionalDialRefused) && s.ctx.Err() == nil {
		s.failedHandshakeCount.Add(1)
		s.logWarning("client TLS handshake failed", "remote_address", accepted.RemoteAddr().String(), "error", err)
	}
	if header, ok := errors.AsType[tls.RecordHeaderError](err); ok && header.Conn != nil {
		rejectHello(accepted, wire.NewError(wire.Code_UNAUTHENTICATED, "this replica requires TLS and a client certificate"))
	}
	return false
}

// exchangeHellos reports whether the client may send requests. It reads nothing after the ClientHello.
func (s *Service) exchangeHellos(c *connection, isOverLimit bool) bool {
	socket := c.socket.Conn()
	var frame bytes.Buffer
	var hello wire.ClientHello
	switch err := framing.Read(socket, &frame, maxHelloBytes); {
	case err != nil && !errors.Is(err, framing.ErrTooLarge):
	case err != nil || hello.UnmarshalVT(frame.Bytes()) != nil:
		rejectHello(socket, wire.NewError(wire.Code_INVALID_ARGUMENT, "the first frame is not a lockcell ClientHello"))
	case hello.ProtocolVersion != wire.ProtocolVersion:
		rejectHello(socket, wire.NewError(wire.Code_FAILED_PRECONDITION, "protocol version %d, expected %d", hello.ProtocolVersion, wire.ProtocolVersion))
	case isOverLimit:
		s.recordRefusal()
		rejectHello(socket, s.newConnectionLimitError())
	case c.client.Caller != nil && !c.client.Caller.GetOperator() && s.isVoterFull(s.GetHello()):
		s.referClient(socket)
	default:
		c.hello, c.zonePath = s.getSnapshot().hello, GetZonePath(s.config.Zone, hello.Zone)
		return framing.Write(socket, c.hello.SelectUsable(c.client.Caller.GetOperator())) == nil
	}
	return false
}

// referClient refuses a client, but tells it of the gateway-only members. A new client knows only the voters.
func (s *Service) referClient(socket net.Conn) {
	s.refusedConnectionCount.Add(1)
	hello := s.GetHello()
	_ = framing.Write(socket, &wire.ServerHello{ // The client may have disconnected.
		ProtocolVersion: wire.ProtocolVersion, Error: s.newVoterLimitError(),
		Status: hello.Status, MemberDirectory: hello.MemberDirectory, ExcludesPromotion: hello.ExcludesPromotion,
	})
}

func rejectHello(socket net.Conn, reason *wire.Error) {
	_ = framing.Write(socket, &wire.ServerHello{ProtocolVersion: wire.ProtocolVersion, Error: reason}) // The client may have disconnected.
}

// closeGracefully discards input until the client closes, because closing a socket with unread input resets it
// and can destroy the last response or TLS alert.
func closeGracefully(socket *countedSocket) {
	defer socket.Close()
	if socket.SetDeadline(time.Now().Add(lingerTimeout)) == nil && socket.CloseWrite() == nil {
		_, _ = io.Copy(io.Discard, socket)
	}
}

// GetHello returns the immutable ServerHello that a new connection would get.
func (s *Service) GetHello() *wire.ServerHello { return s.getSnapshot().hello }
