package server

import (
	"context"
	"net"
	"time"

	"github.com/rookline/lockcell/internal/base/clock"
	"github.com/rookline/lockcell/internal/network/tcpsocket"
	"github.com/rookline/lockcell/internal/network/transport"
)

// Environment is the clock and the network of a replica.
type Environment interface {
	// ReadClock has the contract of clock.Now.
	ReadClock() time.Duration
	Listen(ctx context.Context, address string) (net.Listener, error)
	// Dial connects to a peer.
	Dial(ctx context.Context, address string) (net.Conn, error)
	// RefreshAddress has the contract of tcpsocket.RefreshAddress.
	RefreshAddress(address string, remote net.Addr)
}

// SystemEnvironment is the Environment of the operating system.
type SystemEnvironment struct{}

// ReadClock implements Environment.
func (SystemEnvironment) ReadClock() time.Duration { return clock.Now() }

// Listen implements Environment.
func (SystemEnvironment) Listen(ctx context.Context, address string) (net.Listener, error) {
	return tcpsocket.ClientOptions.Listen(ctx, address) // The mesh replaces the options of its listener.
}

// Dial implements Environment.
func (SystemEnvironment) Dial(ctx context.Context, address string) (net.Conn, error) {
	return tcpsocket.PeerOptions.Dial(ctx, address, transport.SetupTimeout)
}

// RefreshAddress implements Environment.
func (SystemEnvironment) RefreshAddress(address string, remote net.Addr) {
	tcpsocket.RefreshAddress(address, remote)
}
