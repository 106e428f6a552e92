package transport

import (
	"net"
	"time"

	"golang.org/x/sys/unix"
)

// minPeerRetransmissionTimeout exceeds the 40 ms for which Linux can delay an acknowledgement.
const minPeerRetransmissionTimeout = 50 * time.Millisecond

// shortenRetransmissions is for connections between replicas. They share a link with
// thousands of client connections, whose packets fill it however far these back off. With TCP's defaults,
// three consecutive losses stop consensus for 1.4 s.
//
// A kernel that lacks an option refuses it, which is harmless. The second needs Linux 6.15.
func shortenRetransmissions(conn *net.TCPConn) {
	raw, err := conn.SyscallConn()
	if err != nil {
		return
	}
	_ = raw.Control(func(descriptor uintptr) {
		_ = unix.SetsockoptInt(int(descriptor), unix.IPPROTO_TCP, unix.TCP_THIN_LINEAR_TIMEOUTS, 1)
		_ = unix.SetsockoptInt(int(descriptor), unix.IPPROTO_TCP, unix.TCP_RTO_MIN_US, int(minPeerRetransmissionTimeout.Microseconds()))
	})
}
