// Package tcpsocket opens the TCP sockets of clients and members, and sets their options. It touches only those sockets
// and the resolver, whose answers it keeps for the whole process. See journal/decisions/names-and-socket-options.md.
package tcpsocket

import (
	"context"
	"fmt"
	"net"
	"net/netip"
	"syscall"
	"time"
)

// Options are the settings that differ from the kernel's defaults. Only Linux applies them, and 0 keeps the default.
type Options struct {
	// UserTimeout ends a connection whose other end has accepted no data and answered no keepalive for this long.
	// Without it, Linux retransmits to a vanished machine for 15 minutes. A full receive window counts too, so the
	// value must exceed every pause that the protocol permits.
	UserTimeout time.Duration
	// These bound the retransmission timeout, from Linux 6.15 on. The minimum is added to the round trip.
	MinRetransmissionTimeout, MaxRetransmissionTimeout time.Duration
	// HasLinearTimeouts keeps the first seven of them from doubling, but only with fewer than four packets in flight,
	// and not under BBR. Heartbeats qualify, because Linux merges small packets when it retransmits them.
	HasLinearTimeouts bool

	// maxSegmentBytes, if set before the handshake, limits the segments of both directions.
	maxSegmentBytes int
}

// smallSegmentBytes is the size to which Linux falls back under net.ipv4.tcp_mtu_probing, which is off by default.
const smallSegmentBytes = 1024

type smallSegmentsKey struct{}

// WithSmallSegments returns the context of a Dial whose connection, if isEnabled, passes any path's MTU.
func WithSmallSegments(ctx context.Context, isEnabled bool) context.Context {
	return context.WithValue(ctx, smallSegmentsKey{}, isEnabled)
}

// HasSmallSegments returns the argument of WithSmallSegments, or false.
func HasSmallSegments(ctx context.Context) bool { return ctx.Value(smallSegmentsKey{}) == true }

// ClientOptions are for both ends of a client's connection. The timeout equals the one after which a gateway closes an
// idle connection, and exceeds the outage that a default session survives.
var ClientOptions = Options{UserTimeout: time.Minute}

// PeerOptions are for connections between members. They share a link with thousands of client connections, whose
// packets fill it however far these back off. With TCP's defaults, three consecutive losses stop consensus for 1.4 s.
var PeerOptions = Options{
	UserTimeout:              3 * time.Minute,       // The receiver of a snapshot may read nothing for two minutes.
	MinRetransmissionTimeout: 50 * time.Millisecond, // Linux can delay an acknowledgement for 40 ms.
	MaxRetransmissionTimeout: time.Second,           // Linux accepts no less.
	HasLinearTimeouts:        true,
}

// Apply sets the options of a net.Conn, or of a net.Listener and the connections that it will accept. It ignores a
// socket without a descriptor. The first timeouts of an open connection keep the minimum that its handshake had.
func (o Options) Apply(socket any) {
	if system, hasDescriptor := socket.(syscall.Conn); hasDescriptor {
		if raw, err := system.SyscallConn(); err == nil {
			_ = o.control("", "", raw) // The next use of a closed socket reports that.
		}
	}
}

func (o Options) control(_, _ string, raw syscall.RawConn) error {
	return raw.Control(o.setOnDescriptor)
}

// Listen returns a listener whose connections have the options.
func (o Options) Listen(ctx context.Context, address string) (net.Listener, error) {
	config := net.ListenConfig{Control: o.control}
	config.SetMultipathTCP(false) // Go's default listener is a Multipath TCP socket, which refuses the options.
	return config.Listen(ctx, "tcp", address)
}

// Dial connects to address, which is HOST:PORT. connectTimeout starts once HOST is resolved.
//
// Only the first dial of a host name needs the resolver. A later one uses the earlier answer if the resolver fails or
// is slow. A lookup continues after ctx has ended, so that the next dial has its result.
func (o Options) Dial(ctx context.Context, address string, connectTimeout time.Duration) (net.Conn, error) {
	return o.dial(ctx, address, connectTimeout, processNames)
}

func (o Options) dial(ctx context.Context, address string, timeout time.Duration, names *nameCache) (net.Conn, error) {
	if HasSmallSegments(ctx) {
		o.maxSegmentBytes = smallSegmentBytes
	}
	dialer := net.Dialer{Control: o.control, Timeout: timeout}
	host, port, isName := splitHostName(address)
	if !isName {
		return dialer.DialContext(ctx, "tcp", address)
	}
	candidates, err := names.resolve(ctx, host)
	if err != nil {
		return nil, fmt.Errorf("dial tcp %s: %w", address, err)
	}
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	connect := func(ctx context.Context, index int) (net.Conn, error) {
		return dialer.DialContext(ctx, "tcp", net.JoinHostPort(candidates[index].String(), port))
	}
	conn, index, err := runHedged(ctx, len(candidates), connect, func(late net.Conn) { _ = late.Close() })
	if err == nil {
		names.recordConnection(host, candidates[index])
	}
	return conn, err
}

// RefreshAddress lets a later Dial of address work without the resolver. It starts a lookup unless there is a recent
// one. remote, unless it is nil, is the other end of a connection that the host has opened, and stands in until a
// lookup succeeds. The call does not block, and may be frequent.
func RefreshAddress(address string, remote net.Addr) {
	host, _, isName := splitHostName(address)
	if !isName {
		return
	}
	processNames.refresh(host)
	if tcpAddress, isTCP := remote.(*net.TCPAddr); isTCP {
		processNames.recordConnection(host, tcpAddress.AddrPort().Addr().Unmap())
	}
}

// splitHostName reports whether address is valid and has a host name instead of an IP address.
func splitHostName(address string) (host, port string, isName bool) {
	host, port, err := net.SplitHostPort(address)
	if err != nil || host == "" {
		return "", "", false
	}
	_, err = netip.ParseAddr(host)
	return host, port, err != nil
}
