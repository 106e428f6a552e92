package workload

import (
	"context"
	"errors"
	"io"
	"maps"
	"net"
	"os"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"golang.org/x/sys/unix"

	"github.com/rookline/lockcell/internal/base/clock"
	"github.com/rookline/lockcell/internal/network/nonblocking"
)

var errDisconnected = errors.New("the drill has disconnected this worker")

// networkGate opens the connections of one worker and applies its faults to them.
type networkGate struct {
	// lifetime ends every wait for the end of a pause.
	lifetime context.Context
	// pausedUntil is a reading of clock.Now, or 0 if the worker was never paused.
	pausedUntil atomic.Int64

	mutex             sync.Mutex
	connections       map[*gatedConnection]struct{}
	disconnectedUntil time.Duration
}

func newNetworkGate(lifetime context.Context) *networkGate {
	return &networkGate{lifetime: lifetime, connections: make(map[*gatedConnection]struct{})}
}

// configurePortSelection makes Linux 6.8 and later select any free ephemeral port. By default it tries all even ports
// first, which takes 2 ms for each dial once a machine has 14,000 connections to one member.
func configurePortSelection(_, _ string, socket syscall.RawConn) error {
	return socket.Control(func(descriptor uintptr) {
		// The kernel intersects this range, from port 1 without an upper bound, with ip_local_port_range.
		const portRange = 1
		// A kernel without the options only dials more slowly.
		_ = unix.SetsockoptInt(int(descriptor), unix.IPPROTO_IP, unix.IP_LOCAL_PORT_RANGE, portRange)
		_ = unix.SetsockoptInt(int(descriptor), unix.IPPROTO_IP, unix.IP_BIND_ADDRESS_NO_PORT, 1)
	})
}

// selectSourceAddress gives each worker process its own loopback address, as separate machines have, and returns nil for
// any other destination. One address has 28,000 ports for each member, and near that limit the search takes all cores.
func selectSourceAddress(destination string) net.Addr {
	if !strings.HasPrefix(destination, "127.") {
		return nil
	}
	processID := os.Getpid()
	return &net.TCPAddr{IP: net.IPv4(127, 1, byte(processID>>8), byte(processID))}
}

func (g *networkGate) dial(ctx context.Context, address string) (net.Conn, error) {
	g.waitUntilResumed()
	dialer := net.Dialer{Control: configurePortSelection, LocalAddr: selectSourceAddress(address)}
	connection, err := dialer.DialContext(ctx, "tcp", address)
	if err != nil {
		return nil, err
	}
	g.mutex.Lock()
	defer g.mutex.Unlock()
	if clock.Now() < g.disconnectedUntil {
		return nil, errors.Join(errDisconnected, connection.Close())
	}
	gated := &gatedConnection{
		Conn: connection, gate: g, reader: nonblocking.NewReader(connection), writer: nonblocking.NewWriter(connection),
	}
	g.connections[gated] = struct{}{}
	return gated, nil
}

func (g *networkGate) pauseUntil(deadline time.Duration) {
	g.pausedUntil.Store(max(g.pausedUntil.Load(), int64(deadline)))
}

// disconnectUntil closes every connection and fails every dial before deadline.
func (g *networkGate) disconnectUntil(deadline time.Duration) {
	g.mutex.Lock()
	g.disconnectedUntil = max(g.disconnectedUntil, deadline)
	connections := maps.Clone(g.connections)
	g.mutex.Unlock()
	for connection := range connections {
		_ = connection.Close() // The client may have closed it concurrently.
	}
}

func (g *networkGate) waitUntilResumed() {
	for g.pausedUntil.Load() != 0 {
		remaining := time.Duration(g.pausedUntil.Load()) - clock.Now()
		if remaining <= 0 || clock.Sleep(g.lifetime, remaining) != nil {
			return
		}
	}
}

// gatedConnection neither sends nor delivers bytes while its worker is paused.
type gatedConnection struct {
	net.Conn
	gate   *networkGate
	reader io.Reader
	writer nonblocking.Writer
}

func (c *gatedConnection) Read(buffer []byte) (int, error) {
	byteCount, err := c.reader.Read(buffer)
	c.gate.waitUntilResumed()
	return byteCount, err
}

func (c *gatedConnection) Write(buffer []byte) (int, error) {
	c.gate.waitUntilResumed()
	return c.Conn.Write(buffer)
}

// TryWrite implements nonblocking.Writer.
func (c *gatedConnection) TryWrite(buffer []byte) int {
	if pausedUntil := c.gate.pausedUntil.Load(); pausedUntil != 0 && clock.Now() < time.Duration(pausedUntil) {
		return 0
	}
	return c.writer.TryWrite(buffer)
}

// SyscallConn lets the client read the state of the TCP connection.
func (c *gatedConnection) SyscallConn() (syscall.RawConn, error) {
	return c.Conn.(syscall.Conn).SyscallConn()
}

func (c *gatedConnection) Close() error {
	c.gate.mutex.Lock()
	delete(c.gate.connections, c)
	c.gate.mutex.Unlock()
	return c.Conn.Close()
}
