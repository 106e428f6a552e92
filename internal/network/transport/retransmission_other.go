//go:build !linux

package transport

import "net"

// shortenRetransmissions sets no option, because replicas run only on Linux.
func shortenRetransmissions(*net.TCPConn) {}
