package network

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"sync"
	"time"

	"golang.org/x/sys/unix"
)

const (
	preambleTimeout = time.Minute
	// abandonedCheckInterval is how often a connection that waits for a dropping link is checked for
	// having been closed by its source.
	abandonedCheckInterval = 250 * time.Millisecond
)

// socket is a TCP connection, or one of package virtualtime.
type socket interface {
	net.Conn
	CloseWrite() error
}

// Proxy forwards the TCP connections that one replica accepts. It imitates what TCP shows an
// application when packets are dropped: data, EOF and resets are withheld until the link recovers.
type Proxy struct {
	// Dial connects to the backend. It may be replaced before Serve.
	Dial func(ctx context.Context, address string) (net.Conn, error)

	replica string

	mutex sync.Mutex
	rules Rules
	links map[[2]string]*link
}

// NewProxy returns a proxy without faults for the named replica.
func NewProxy(replica string) *Proxy {
	dial := func(ctx context.Context, address string) (net.Conn, error) {
		return new(net.Dialer).DialContext(ctx, "tcp", address)
	}
	return &Proxy{Dial: dial, replica: replica, links: map[[2]string]*link{}}
}

// SetRules replaces the faults. They apply to all data that arrives after it returns.
func (p *Proxy) SetRules(rules Rules) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.rules = rules
	for ends, link := range p.links {
		link.setCondition(rules.GetCondition(ends[0], ends[1]))
	}
}

func (p *Proxy) getLink(from, to string) *link {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	ends := [2]string{from, to}
	if p.links[ends] == nil {
		p.links[ends] = &link{}
		p.links[ends].setCondition(p.rules.GetCondition(from, to))
	}
	return p.links[ends]
}

// Serve forwards the connections of listener to the address backend until ctx ends. readSource
// reads the start of a connection and returns the name of its source.
func (p *Proxy) Serve(ctx context.Context, listener net.Listener, backend string, readSource func(io.Reader) (string, error)) error {
	var connections sync.WaitGroup
	defer connections.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	context.AfterFunc(ctx, func() { _ = listener.Close() })
	for {
		conn, err := listener.Accept()
		if errors.Is(err, net.ErrClosed) {
			return nil
		} else if err != nil {
			return fmt.Errorf("proxy of %s: %w", p.replica, err)
		}
		connections.Go(func() { p.forwardConnection(ctx, conn.(socket), backend, readSource) })
	}
}

// ReadClientSource is the readSource of a listener that only workers use.
func ReadClientSource(io.Reader) (string, error) { return Clients, nil }

func (p *Proxy) forwardConnection(ctx context.Context, source socket, backendAddress string, readSource func(io.Reader) (string, error)) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	context.AfterFunc(ctx, func() { _ = source.Close() })

	var preamble bytes.Buffer
	timer := time.AfterFunc(preambleTimeout, cancel)
	name, err := readSource(io.TeeReader(source, &preamble))
	if timer.Stop(); err != nil {
		return
	}
	if removeZone(name) != name {
		preamble.Reset() // The announcement of a zone is meant for the proxy.
	}
	inbound, outbound := p.getLink(name, p.replica), p.getLink(p.replica, name)
	if !waitForHandshake(ctx, inbound, source) {
		return
	}
	backend, err := p.Dial(ctx, backendAddress)
	if err != nil {
		// The closest imitation of a refused connection is a reset.
		outbound.waitUntilForwarding(ctx)
		if tcpSource, isTCP := source.(*net.TCPConn); isTCP {
			_ = tcpSource.SetLinger(0)
		}
		return
	}
	context.AfterFunc(ctx, func() { _ = backend.Close() })

	var replies sync.WaitGroup
	replies.Go(func() { forwardStream(ctx, outbound, backend, source) })
	forwardStream(ctx, inbound, io.MultiReader(&preamble, source), backend.(socket))
	replies.Wait()
}

// waitForHandshake reports whether inbound forwards before source is closed. A real connection
// attempt that times out during a partition never reaches the replica.
func waitForHandshake(ctx context.Context, inbound *link, source socket) bool {
	for state := inbound.state.Load(); state.IsDropping; state = inbound.state.Load() {
		select {
		case <-state.replaced:
		case <-time.After(abandonedCheckInterval):
		case <-ctx.Done():
			return false
		}
		if isClosedByPeer(source) {
			return false
		}
	}
	return true
}

func isClosedByPeer(conn socket) (isClosed bool) {
	if virtual, isVirtual := conn.(interface{ IsClosedByPeer() bool }); isVirtual {
		return virtual.IsClosedByPeer()
	}
	raw, err := conn.(*net.TCPConn).SyscallConn()
	if err == nil {
		err = raw.Control(func(descriptor uintptr) {
			readyCount, _ := unix.Poll([]unix.PollFd{{Fd: int32(descriptor), Events: unix.POLLRDHUP}}, 0)
			isClosed = readyCount > 0
		})
	}
	return isClosed || err != nil
}
