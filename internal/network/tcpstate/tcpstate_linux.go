package tcpstate

import (
	"net"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

// Read returns the current state of socket.
func Read(socket net.Conn) State {
	info := readInfo(socket)
	if info == nil {
		return State{}
	}
	return State{
		// One probe of a full receive window, or one keepalive, can be in transit.
		IsAcknowledged: info.State == unix.BPF_TCP_ESTABLISHED && info.Retransmits == 0 && info.Probes <= 1,
		IsClosedByPeer: info.State == unix.BPF_TCP_CLOSE_WAIT || info.State == unix.BPF_TCP_CLOSE,
		InputAge:       time.Duration(info.Last_data_recv) * time.Millisecond,
		MinRoundTrip:   time.Duration(info.Min_rtt+1) * time.Microsecond, // It is the highest uint32 without a sample.
	}
}

// readInfo returns nil unless socket is an open TCP socket.
func readInfo(socket net.Conn) (info *unix.TCPInfo) {
	system, hasDescriptor := socket.(syscall.Conn)
	if !hasDescriptor {
		return nil
	}
	raw, err := system.SyscallConn()
	if err != nil {
		return nil
	}
	controlErr := raw.Control(func(descriptor uintptr) {
		info, err = unix.GetsockoptTCPInfo(int(descriptor), unix.IPPROTO_TCP, unix.TCP_INFO)
	})
	if controlErr != nil || err != nil {
		return nil
	}
	return info
}
