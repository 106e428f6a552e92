//go:build !linux

package transport

import "net"

// NewDirectSocket returns socket, because only Linux has a stable interface for direct system calls.
func NewDirectSocket(socket net.Conn) net.Conn { return socket }

// shortenRetransmissions sets no option, because replicas run only on Linux.
func shortenRetransmissions(*net.TCPConn) {}
