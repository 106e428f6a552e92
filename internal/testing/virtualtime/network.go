package virtualtime

import (
	"context"
	"net"
	"net/netip"
	"sync"
	"syscall"
)

// Network connects goroutines as TCP connects processes. Virtual time would stand still while one of them
// waited for a real socket. The zero value has no listener.
type Network struct {
	listenerByAddress sync.Map
}

// Listen takes an IP address and a port.
func (n *Network) Listen(_ context.Context, address string) (net.Listener, error) {
	parsed, err := netip.ParseAddrPort(address)
	if err != nil {
		return nil, err
	}
	l := &listener{
		network: n, address: net.TCPAddrFromAddrPort(parsed), accepted: make(chan net.Conn),
		closed: make(chan struct{}),
	}
	if _, isInUse := n.listenerByAddress.LoadOrStore(l.address.String(), l); isInUse {
		return nil, &net.OpError{Op: "listen", Addr: l.address, Err: syscall.EADDRINUSE}
	}
	return l, nil
}

// Dial returns once the listener at address has accepted the connection.
func (n *Network) Dial(ctx context.Context, address string) (net.Conn, error) {
	if found, exists := n.listenerByAddress.Load(address); exists {
		l, requests, replies := found.(*listener), newStream(), newStream()
		select {
		case l.accepted <- &socket{address: l.address, inbound: requests, outbound: replies}:
			return &socket{address: l.address, inbound: replies, outbound: requests}, nil
		case <-ctx.Done():
			return nil, ctx.Err()
		case <-l.closed:
		}
	}
	return nil, &net.OpError{Op: "dial", Err: syscall.ECONNREFUSED}
}

type listener struct {
	network  *Network
	address  net.Addr
	accepted chan net.Conn
	closed   chan struct{}
}

func (l *listener) Addr() net.Addr { return l.address }

func (l *listener) Accept() (net.Conn, error) {
	select {
	case accepted := <-l.accepted:
		return accepted, nil
	case <-l.closed:
		return nil, net.ErrClosed
	}
}

func (l *listener) Close() error {
	if l.network.listenerByAddress.CompareAndDelete(l.address.String(), l) {
		close(l.closed)
	}
	return nil
}
