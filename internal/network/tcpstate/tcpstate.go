// Package tcpstate asks the kernel about a TCP connection. The kernels of both ends keep answering each other while a
// process is paused or busy.
package tcpstate

import "time"

// State is the zero value on other systems than Linux, and for a net.Conn that is no syscall.Conn.
type State struct {
	// IsAcknowledged means that the connection is open, with no packet whose acknowledgement has timed out.
	IsAcknowledged bool
	// IsClosedByPeer means that the other end has closed or reset the connection, even if data is still unread.
	IsClosedByPeer bool
	// InputAge is the time since data last arrived or, without any, since the connection was established.
	InputAge time.Duration
	// MinRoundTrip is the least round trip of the last five minutes, or 0 without a sample.
	MinRoundTrip time.Duration
}
