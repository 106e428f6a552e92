package server

import (
	"context"
	"net"
	"time"

	"github.com/rookline/lockcell/internal/base/clock"
)

// Environment is the clock and the network of a replica.
type Environment interface {
	// ReadClock has the contract of clock.Now.
	ReadClock() time.Duration
	Listen(ctx context.Context, address string) (net.Listener, error)
	// Dial connects to a peer.
	Dial(ctx context.Context, address string) (net.Conn, error)
}

// SystemEnvironment is the Environment of the operating system.
type SystemEnvironment struct{}

// ReadClock implements Environment.
func (SystemEnvironment) ReadClock() time.Duration { return clock.Now() }

// Listen implements Environment.
func (SystemEnvironment) Listen(ctx context.Context, address string) (net.Listener, error) {
	return new(net.ListenConfig).Listen(ctx, "tcp", address)
}

// Dial implements Environment.
func (SystemEnvironment) Dial(ctx context.Context, address string) (net.Conn, error) {
	return new(net.Dialer).DialContext(ctx, "tcp", address)
}
