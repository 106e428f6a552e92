package nonblocking

import (
	"errors"
	"io"
	"net"
	"os"
	"syscall"
	"unsafe"
)

// transfer is read(2) or write(2) on a nonblocking descriptor. syscall.Read and syscall.Write announce a blocking call
// to the Go runtime, which wakes the monitor thread of an idle process; see journal/decisions/large-fleet-generator.md.
func transfer(trap, descriptor uintptr, data []byte) (byteCount int, errno syscall.Errno) {
	address := unsafe.Pointer(unsafe.SliceData(data))
	result, _, errno := syscall.RawSyscall(trap, descriptor, uintptr(address), uintptr(len(data)))
	if errno != 0 {
		return 0, errno
	}
	return int(result), 0
}

func writeOnce(descriptor uintptr, data []byte) int {
	byteCount, _ := transfer(syscall.SYS_WRITE, descriptor, data)
	return byteCount
}

// pollingReader holds the argument and results of attempt, so that a read does not allocate a closure.
type pollingReader struct {
	raw       syscall.RawConn
	attempt   func(descriptor uintptr) (isDone bool)
	buffer    []byte
	byteCount int
	errno     syscall.Errno
}

// NewReader returns a reader of source that needs less CPU in a process that is mostly idle. It waits for data in the
// Go runtime's poller, as source does. Its calls must not overlap. An *os.File must be in nonblocking mode.
func NewReader(source io.Reader) io.Reader {
	var raw syscall.RawConn
	err := errors.ErrUnsupported
	switch source := source.(type) {
	case *net.TCPConn:
		raw, err = source.SyscallConn()
	case *os.File:
		raw, err = source.SyscallConn()
	}
	if err != nil {
		return source
	}
	r := &pollingReader{raw: raw}
	r.attempt = func(descriptor uintptr) bool {
		r.byteCount, r.errno = transfer(syscall.SYS_READ, descriptor, r.buffer)
		return r.errno != syscall.EAGAIN
	}
	return r
}

func (r *pollingReader) Read(buffer []byte) (int, error) {
	if len(buffer) == 0 {
		return 0, nil
	}
	r.buffer = buffer
	err := r.raw.Read(r.attempt)
	r.buffer = nil
	switch {
	case err != nil:
		return 0, err
	case r.errno != 0:
		return 0, &net.OpError{Op: "read", Err: os.NewSyscallError("read", r.errno)}
	case r.byteCount == 0:
		return 0, io.EOF
	default:
		return r.byteCount, nil
	}
}
