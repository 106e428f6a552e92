package clientpool

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"time"

	"github.com/rookline/lockcell/internal/network/pki"
	"github.com/rookline/lockcell/internal/network/transport"
	"github.com/rookline/lockcell/internal/protocol/wire"
)

// dialTimeout restarts the exponential backoff of TCP's connection attempts, which could otherwise delay
// the reconnection after a partition by most of a session lease.
const dialTimeout = 3500 * time.Millisecond

// handshakeTimeout is long because gateways queue handshakes in a reconnect storm, and a handshake
// that the client abandons wastes their work. dialStagger bounds the wait for a silent endpoint.
const handshakeTimeout = 15 * time.Second

// rejectionError is a handshake failure that the same credentials and protocol version would repeat.
type rejectionError struct{ reply *wire.Error }

func (e *rejectionError) Error() string { return e.reply.GetMessage() }

// unreachableError is an error of Config.Dial. A gateway that is busy or full accepts the TCP connection.
type unreachableError struct{ error }

func (e unreachableError) Unwrap() error { return e.error }

// connect dials address and completes the TLS and protocol handshakes.
func (p *Pool) connect(ctx context.Context, address string) (*transport.Conn, *wire.GatewayStatus, error) {
	ctx, cancel := context.WithTimeout(ctx, handshakeTimeout)
	defer cancel()
	dialContext, cancelDial := context.WithTimeout(ctx, dialTimeout)
	defer cancelDial()
	socket, err := p.config.Dial(dialContext, address)
	if err != nil {
		return nil, nil, unreachableError{err}
	}
	if p.config.TLS != nil {
		socket = tls.Client(socket, p.config.TLS)
	}
	frames := transport.NewConn(socket, transport.ConnOptions{MaxFrameBytes: wire.MaxClientFrameBytes})
	stopClosing := context.AfterFunc(ctx, func() { _ = frames.Close() })
	hello, err := exchangeHellos(frames)
	if !stopClosing() {
		err = ctx.Err()
	}
	if err = checkHandshake(address, hello, pki.ExplainRejection(err, p.config.TLS)); err != nil {
		_ = frames.Close()
		return nil, nil, err
	}
	return frames, hello.GetStatus(), nil
}

func exchangeHellos(frames *transport.Conn) (*wire.ServerHello, error) {
	if err := frames.Send(&wire.ClientHello{ProtocolVersion: wire.ProtocolVersion}); err != nil {
		return nil, err
	}
	hello := &wire.ServerHello{}
	return hello, frames.ReadMessage(hello)
}

// checkHandshake classifies the results of exchangeHellos.
func checkHandshake(address string, hello *wire.ServerHello, err error) error {
	switch refusal := hello.GetError(); {
	case pki.IsCredentialError(err):
		return &rejectionError{wire.NewError(wire.Code_UNAUTHENTICATED, "TLS handshake with %s: %v", address, err)}
	case errors.Is(err, transport.ErrFrameTooLarge):
		// The first bytes of any text reply, such as "HTTP", are a length above the limit.
		return fmt.Errorf("%s answered in another protocol, expected the --listen-client address of a replica", address)
	case err != nil:
		return fmt.Errorf("handshake with %s: %w", address, err)
	case refusal.GetCode().IsRetryable():
		return fmt.Errorf("%s refused the connection: %s", address, refusal.GetMessage())
	case refusal != nil:
		return &rejectionError{wire.NewError(refusal.GetCode(), "%s refused the connection: %s", address, refusal.GetMessage())}
	case hello.GetProtocolVersion() != wire.ProtocolVersion:
		return &rejectionError{wire.NewError(wire.Code_FAILED_PRECONDITION, "%s uses protocol version %d, expected %d",
			address, hello.GetProtocolVersion(), wire.ProtocolVersion)}
	default:
		return nil
	}
}
