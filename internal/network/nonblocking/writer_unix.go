//go:build unix

package nonblocking

import (
	"net"
	"syscall"
)

// tcpWriter holds the argument and result of attempt, so that a write does not allocate a closure.
type tcpWriter struct {
	raw       syscall.RawConn
	attempt   func(descriptor uintptr) (isDone bool)
	data      []byte
	byteCount int
}

func newTCPWriter(socket *net.TCPConn) Writer {
	raw, err := socket.SyscallConn()
	if err != nil {
		return unsupportedWriter{}
	}
	w := &tcpWriter{raw: raw}
	w.attempt = func(descriptor uintptr) bool {
		w.byteCount = writeOnce(descriptor, w.data)
		return true
	}
	return w
}

func (w *tcpWriter) TryWrite(data []byte) int {
	w.data, w.byteCount = data, 0
	_ = w.raw.Write(w.attempt)
	w.data = nil
	return w.byteCount
}
