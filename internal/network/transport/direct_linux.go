package transport

import (
	"io"
	"net"
	"os"
	"syscall"
	"unsafe"
)

// maxDirectBytes bounds the time for which one direct system call keeps its processor.
const maxDirectBytes = 64 << 10

// directSocket makes its nonblocking reads and writes without notifying the Go scheduler.
type directSocket struct {
	*net.TCPConn
	raw         syscall.RawConn
	read, write directCall
}

// directCall holds the arguments and results of one direction, so that a call does not allocate.
type directCall struct {
	attempt func(descriptor uintptr) (isDone bool)
	data    []byte
	count   int
	errno   syscall.Errno
}

// NewDirectSocket returns socket with cheaper reads and writes, if it is a TCP connection. Only one
// goroutine may read at a time, and only one may write.
//
// An ordinary system call wakes the runtime's monitor thread if the process was idle, and lets that
// thread hand the processor to another. A nonblocking socket needs neither.
func NewDirectSocket(socket net.Conn) net.Conn {
	tcpSocket, ok := socket.(*net.TCPConn)
	if !ok {
		return socket
	}
	raw, err := tcpSocket.SyscallConn()
	if err != nil {
		return socket
	}
	s := &directSocket{TCPConn: tcpSocket, raw: raw}
	s.read.attempt = func(descriptor uintptr) bool { return s.read.run(syscall.SYS_READ, descriptor) }
	s.write.attempt = func(descriptor uintptr) bool { return s.write.run(syscall.SYS_WRITE, descriptor) }
	return s
}

func (c *directCall) run(trap, descriptor uintptr) (isDone bool) {
	for {
		count, _, errno := syscall.RawSyscall(trap, descriptor, uintptr(unsafe.Pointer(&c.data[0])), uintptr(len(c.data)))
		if errno != syscall.EINTR {
			c.count, c.errno = int(count), errno
			return errno != syscall.EAGAIN
		}
	}
}

// transfer makes one successful or failed system call. poll waits until the socket is ready.
func (s *directSocket) transfer(name string, poll func(func(uintptr) bool) error, call *directCall, data []byte) (int, error) {
	call.data = data
	err := poll(call.attempt)
	call.data = nil
	if err != nil {
		return 0, err
	}
	if call.errno != 0 {
		return 0, &net.OpError{Op: name, Net: "tcp", Source: s.LocalAddr(), Addr: s.RemoteAddr(), Err: os.NewSyscallError(name, call.errno)}
	}
	return call.count, nil
}

func (s *directSocket) Read(destination []byte) (int, error) {
	if len(destination) == 0 || len(destination) > maxDirectBytes {
		return s.TCPConn.Read(destination)
	}
	count, err := s.transfer("read", s.raw.Read, &s.read, destination)
	if count == 0 && err == nil {
		err = io.EOF
	}
	return count, err
}

func (s *directSocket) Write(data []byte) (written int, err error) {
	if len(data) > maxDirectBytes {
		return s.TCPConn.Write(data)
	}
	for written < len(data) && err == nil {
		var count int
		count, err = s.transfer("write", s.raw.Write, &s.write, data[written:])
		written += count
	}
	return written, err
}
