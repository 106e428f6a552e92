// Package nonblocking reads and writes sockets with system calls that never wait.
package nonblocking

import "net"

// Writer is implemented by a net.Conn that wraps another and permits writes that bypass its Write.
type Writer interface {
	// TryWrite writes what the socket accepts at once, and returns its length. It leaves an error to the next
	// Write. Its calls must not overlap each other or a Write.
	TryWrite(data []byte) int
}

// NewWriter returns the Writer of socket. That of a socket without nonblocking writes accepts nothing.
func NewWriter(socket net.Conn) Writer {
	switch socket := socket.(type) {
	case Writer:
		return socket
	case *net.TCPConn:
		return newTCPWriter(socket)
	default:
		return unsupportedWriter{}
	}
}

type unsupportedWriter struct{}

func (unsupportedWriter) TryWrite([]byte) int { return 0 }
