//go:build !unix

package nonblocking

import "net"

func newTCPWriter(*net.TCPConn) Writer { return unsupportedWriter{} }
