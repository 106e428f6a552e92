package gateway

import (
	"context"
	"crypto/tls"
	"errors"
	"io"
	"net"
	"time"

	"github.com/rookline/lockcell/internal/network/pki"
	"github.com/rookline/lockcell/internal/network/transport"
	"github.com/rookline/lockcell/internal/protocol/wire"
)

const (
	// setupTimeout covers the TLS handshake and the ClientHello.
	setupTimeout = 10 * time.Second
	// lingerTimeout is how long a rejected client has to read the reason.
	lingerTimeout = time.Second
	maxHelloBytes = 256
)

// setUpConnection passes an accepted connection to a new goroutine, because the TLS handshake has
// grown the stack of this one to several times what reading requests needs.
func (s *Service) setUpConnection(socket *countedSocket, credentials *pki.Credentials, tlsConfig *tls.Config) {
	stop := context.AfterFunc(s.ctx, func() { _ = socket.Close() })
	c := &connection{service: s, socket: socket, verification: verification{credentials: credentials}, subscriber: s.hub.NewSubscriber()}
	c.client.initialize()
	c.client.identity.RemoteHost, _, _ = net.SplitHostPort(socket.RemoteAddr().String())
	finish := func() {
		c.closeGracefully()
		stop()
	}
	isAccepted := socket.SetDeadline(time.Now().Add(setupTimeout)) == nil && c.authenticate(tlsConfig) && c.exchangeHellos()
	if !isAccepted || !s.startTask(func() { c.serveRequests(); finish() }) {
		finish()
	}
}

func (c *connection) startFraming(socket net.Conn) {
	c.frames = transport.NewConn(socket, transport.ConnOptions{
		MaxFrameBytes:      wire.MaxClientFrameBytes,
		MaxFirstFrameBytes: maxHelloBytes,
		MaxQueuedBytes:     maxQueuedBytes,
		Memory:             c.service.memory,
	})
}

// authenticate runs the TLS handshake unless config is nil, and reports whether it succeeded.
func (c *connection) authenticate(config *tls.Config) bool {
	if config == nil {
		if err := c.service.config.Users.CheckPeer(c.socket); err != nil {
			c.userDenial = wire.NewError(wire.Code_PERMISSION_DENIED, "%v", err)
		}
		c.startFraming(c.socket)
		return true
	}
	secured := tls.Server(c.socket, config)
	err := c.service.handshakes.waitForAdmission(c.service.ctx)
	if err == nil {
		err = secured.Handshake()
	}
	if err == nil {
		state := secured.ConnectionState()
		c.caller, c.verification.chains = pki.GetCaller(state), state.VerifiedChains
		c.client.identity.Principal = c.caller.GetPrincipal()
		c.startFraming(secured)
		return true
	}
	if !errors.Is(err, io.EOF) && !c.service.isClosing.Load() {
		c.service.failedHandshakeCount.Add(1)
		c.service.logWarning("client TLS handshake failed", "remote_address", c.socket.RemoteAddr().String(), "error", err)
	}
	if header, ok := errors.AsType[tls.RecordHeaderError](err); ok && header.Conn != nil {
		c.startFraming(c.socket)
		c.rejectHello(wire.NewError(wire.Code_UNAUTHENTICATED, "this replica requires TLS and a client certificate"))
	}
	return false
}

// exchangeHellos reports whether the client may send requests.
func (c *connection) exchangeHellos() bool {
	frame, err := c.frames.ReadFrame()
	if err != nil && !errors.Is(err, transport.ErrFrameTooLarge) {
		return false
	}
	var hello wire.ClientHello
	switch {
	case err != nil || hello.UnmarshalVT(frame) != nil:
		c.rejectHello(wire.NewError(wire.Code_INVALID_ARGUMENT, "the first frame is not a lockcell ClientHello"))
	case hello.ProtocolVersion != wire.ProtocolVersion:
		c.rejectHello(wire.NewError(wire.Code_FAILED_PRECONDITION, "protocol version %d, expected %d", hello.ProtocolVersion, wire.ProtocolVersion))
	case c.socket.isOverLimit:
		c.service.recordRefusal()
		c.rejectHello(c.service.newConnectionLimitError())
	default:
		c.sentStatus = c.service.status.Load()
		return c.socket.SetDeadline(time.Time{}) == nil &&
			c.frames.Send(&wire.ServerHello{ProtocolVersion: wire.ProtocolVersion, Status: c.sentStatus}) == nil
	}
	return false
}

func (c *connection) rejectHello(reason *wire.Error) {
	_ = c.frames.Send(&wire.ServerHello{ProtocolVersion: wire.ProtocolVersion, Error: reason})
}

// closeGracefully flushes and then discards input until the client closes, because closing a socket
// with unread input resets it and can destroy the last response or TLS alert.
func (c *connection) closeGracefully() {
	defer c.socket.Close()
	_ = c.socket.SetDeadline(time.Now().Add(lingerTimeout))
	if c.frames != nil {
		defer c.frames.Close()
		c.frames.StopReading()
		_ = c.frames.WaitForQueue(c.service.ctx, 0)
	}
	if c.socket.CloseWrite() == nil {
		_, _ = io.Copy(io.Discard, c.socket)
	}
}
