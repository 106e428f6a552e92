package poller

import (
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"net"
	"os"
	"sync/atomic"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// maxEventCount bounds the sockets of one Wait. The kernel returns the others first in the next.
const maxEventCount = 1024

// epoll makes a long wait through the Go scheduler, which can then reuse the processor. All other system calls bypass
// the scheduler, which would wake its monitor thread for them.
type epoll struct {
	descriptor, wakeDescriptor int
	socketByDescriptor         map[int32]*Socket
	// lacksPwait2 is true before Linux 5.11, and under a seccomp filter that refuses epoll_pwait2.
	lacksPwait2       bool
	events            [maxEventCount]unix.EpollEvent
	timeout           unix.Timespec
	childByDescriptor map[int32]*watchedChild
}

// watchedChild is the epoll instance of a child, which is registered for one event at a time.
type watchedChild struct {
	isArmed bool
	isReady *atomic.Bool
}

// newEpoll returns nil if the process is out of descriptors or memory.
func newEpoll() *epoll {
	descriptor, createError := unix.EpollCreate1(unix.EPOLL_CLOEXEC)
	wakeDescriptor, eventError := unix.Eventfd(0, unix.EFD_CLOEXEC|unix.EFD_NONBLOCK)
	e := &epoll{descriptor: descriptor, wakeDescriptor: wakeDescriptor}
	e.socketByDescriptor, e.childByDescriptor = map[int32]*Socket{}, map[int32]*watchedChild{}
	// Each write to an eventfd is an edge, so its counter is never read.
	if errors.Join(createError, eventError, e.control(unix.EPOLL_CTL_ADD, wakeDescriptor, unix.EPOLLIN|unix.EPOLLET)) != nil {
		e.close()
		return nil
	}
	return e
}

// ensureEpoll creates the epoll instance if there is none, and reports whether there is one.
func (p *Poller) ensureEpoll() bool {
	if p.epoll == nil {
		p.mutex.Lock()
		p.epoll = newEpoll()
		p.mutex.Unlock()
	}
	return p.epoll != nil
}

func (e *epoll) control(operation, descriptor int, events uint32) error {
	return os.NewSyscallError("epoll_ctl", unix.EpollCtl(e.descriptor, operation, descriptor, &unix.EpollEvent{Events: events, Fd: int32(descriptor)}))
}

func (e *epoll) wait(timeout time.Duration, markReady func(*Socket)) {
	for _, event := range e.events[:e.readEvents(timeout)] {
		if socket := e.socketByDescriptor[event.Fd]; socket != nil {
			markReady(socket)
		} else if child := e.childByDescriptor[event.Fd]; child != nil {
			child.isArmed = false
			child.isReady.Store(true)
		}
	}
}

// watchChild makes a later wait set isReady, once other has an event.
func (e *epoll) watchChild(other *epoll, isReady *atomic.Bool) (isWatched bool) {
	child, operation := e.childByDescriptor[int32(other.descriptor)], unix.EPOLL_CTL_MOD
	if child == nil || child.isReady != isReady { // The descriptor of a closed child can be reused.
		child, operation = &watchedChild{isReady: isReady}, unix.EPOLL_CTL_ADD
	}
	if !child.isArmed && e.control(operation, other.descriptor, unix.EPOLLIN|unix.EPOLLONESHOT) == nil {
		child.isArmed = true
		e.childByDescriptor[int32(other.descriptor)] = child
	}
	return child.isArmed
}

func (e *epoll) readEvents(timeout time.Duration) (eventCount int) {
	e.timeout = unix.NsecToTimespec(int64(timeout))
	// epoll_pwait2 takes a 64-bit timespec on every architecture.
	if timeout > 0 && !e.lacksPwait2 && unsafe.Sizeof(e.timeout.Sec) == 8 {
		count, errno := e.callPwait2(timeout)
		if errno == 0 || errno == unix.EINTR {
			return max(int(count), 0)
		}
		e.lacksPwait2 = true
	}
	if timeout > 0 {
		_, _ = unix.Ppoll([]unix.PollFd{{Fd: int32(e.descriptor), Events: unix.POLLIN}}, &e.timeout, nil) // Wait may return early.
	}
	count, _, errno := unix.RawSyscall6(unix.SYS_EPOLL_PWAIT, uintptr(e.descriptor), uintptr(unsafe.Pointer(&e.events)), maxEventCount, 0, 0, 0)
	if errno != 0 && errno != unix.EINTR {
		panic(fmt.Sprintf("epoll_pwait on descriptor %d: %v", e.descriptor, errno))
	}
	return max(int(count), 0)
}

func (e *epoll) callPwait2(timeout time.Duration) (count uintptr, errno unix.Errno) {
	descriptor, events, timespec := uintptr(e.descriptor), unsafe.Pointer(&e.events), unsafe.Pointer(&e.timeout)
	if tryKeepProcessor(timeout) {
		defer releaseProcessor()
		count, _, errno = unix.RawSyscall6(unix.SYS_EPOLL_PWAIT2, descriptor, uintptr(events), maxEventCount, uintptr(timespec), 0, 0)
	} else {
		count, _, errno = unix.Syscall6(unix.SYS_EPOLL_PWAIT2, descriptor, uintptr(events), maxEventCount, uintptr(timespec), 0, 0)
	}
	return count, errno
}

func (e *epoll) wake() {
	var increment [8]byte
	binary.NativeEndian.PutUint64(increment[:], 1)
	_, _, _ = unix.RawSyscall(unix.SYS_WRITE, uintptr(e.wakeDescriptor), uintptr(unsafe.Pointer(&increment)), uintptr(len(increment)))
}

func (e *epoll) close() {
	_, _ = unix.Close(e.descriptor), unix.Close(e.wakeDescriptor)
	e.descriptor, e.wakeDescriptor = -1, -1
}

type epollDriver struct {
	epoll      *epoll
	descriptor int
}

// newEpollDriver replaces the descriptor of a TCP connection by a duplicate that the Go runtime does not poll.
// It returns nil, and leaves the connection usable, if that is another kind or a resource is exhausted.
func (p *Poller) newEpollDriver(socket *Socket) driver {
	conn, ok := socket.raw.Conn.(*net.TCPConn)
	if !ok {
		return nil
	}
	raw, err := conn.SyscallConn()
	if err != nil || !p.ensureEpoll() {
		return nil
	}
	d := &epollDriver{epoll: p.epoll}
	if raw.Control(func(original uintptr) { d.descriptor, err = unix.FcntlInt(original, unix.F_DUPFD_CLOEXEC, 0) }) != nil || err != nil {
		return nil
	}
	if p.epoll.control(unix.EPOLL_CTL_ADD, d.descriptor, unix.EPOLLIN) != nil {
		d.close()
		return nil
	}
	_ = conn.Close()
	p.epoll.socketByDescriptor[int32(d.descriptor)] = socket
	return d
}

// transfer calls recvfrom or sendto, which skip the file layer of read and write.
func (d *epollDriver) transfer(name string, trap uintptr, data []byte, flags uintptr) (int, error) {
	count, _, errno := unix.RawSyscall6(trap, uintptr(d.descriptor), uintptr(unsafe.Pointer(&data[0])), uintptr(len(data)), flags|unix.MSG_DONTWAIT, 0, 0)
	switch {
	case errno == unix.EAGAIN || errno == unix.EINTR:
		return 0, nil
	case errno != 0:
		return 0, os.NewSyscallError(name, errno)
	case count == 0:
		return 0, io.EOF
	default:
		return int(count), nil
	}
}

func (d *epollDriver) read(destination []byte) (int, error) {
	return d.transfer("recvfrom", unix.SYS_RECVFROM, destination, 0)
}

func (d *epollDriver) write(data []byte) (int, error) {
	return d.transfer("sendto", unix.SYS_SENDTO, data, unix.MSG_NOSIGNAL)
}

func (d *epollDriver) setInterest(isReading, isWriting bool) error {
	var events uint32
	if isReading {
		events |= unix.EPOLLIN
	}
	if isWriting {
		events |= unix.EPOLLOUT
	}
	return d.epoll.control(unix.EPOLL_CTL_MOD, d.descriptor, events)
}

// ReadAcknowledgements returns the bytes that the other side's kernel has acknowledged, the appended bytes that it has not, and
// the shortest recent round trip. It makes two system calls. All are 0 if they are unknown.
func (s *Socket) ReadAcknowledgements() (acknowledgedBytes uint64, pendingBytes int, minRoundTrip time.Duration) {
	d, usesEpoll := s.driver.(*epollDriver)
	if !usesEpoll || s.isClosed {
		return 0, 0, 0
	}
	// In this order, bytes that are acknowledged between the two system calls are not counted twice.
	info, err := unix.GetsockoptTCPInfo(d.descriptor, unix.IPPROTO_TCP, unix.TCP_INFO)
	if err != nil {
		return 0, 0, 0
	}
	sendQueueBytes, _ := unix.IoctlGetUint32(d.descriptor, unix.SIOCOUTQ) // It fails only for a listener.
	return info.Bytes_acked, s.QueuedBytes() + int(sendQueueBytes), time.Duration(info.Min_rtt) * time.Microsecond
}

// ReadSegmentCounts returns how many TCP segments with data the socket has sent, and how many of those were lost. A
// retransmission that the peer has reported as a duplicate is no loss. Both are 0 if they are unknown.
func (s *Socket) ReadSegmentCounts() (sentCount, lostCount uint32) {
	info := s.readInfo()
	return info.Data_segs_out, info.Total_retrans - info.Dsack_dups
}

// readInfo returns zeros unless the socket is an open TCP socket.
func (s *Socket) readInfo() *unix.TCPInfo {
	if d, usesEpoll := s.driver.(*epollDriver); usesEpoll && !s.isClosed {
		if info, err := unix.GetsockoptTCPInfo(d.descriptor, unix.IPPROTO_TCP, unix.TCP_INFO); err == nil {
			return info
		}
	}
	return &unix.TCPInfo{}
}

// ReadInputAge returns the time since the kernel last received data, in its whole ticks, or 0 if that is unknown.
func (s *Socket) ReadInputAge() time.Duration {
	return time.Duration(s.readInfo().Last_data_recv) * time.Millisecond
}

// DelayAcknowledgements makes the kernel wait up to 40 ms for a write that can carry its next acknowledgement. Linux
// stops waiting after one timeout, so a late response would otherwise also cost a packet for the next request.
func (s *Socket) DelayAcknowledgements() {
	if d, usesEpoll := s.driver.(*epollDriver); usesEpoll && !s.isClosed {
		_ = unix.SetsockoptInt(d.descriptor, unix.IPPROTO_TCP, unix.TCP_QUICKACK, 0) // A failure only costs that packet.
	}
}

// close deregisters explicitly, because epoll keeps reporting a socket of which another process has a descriptor.
func (d *epollDriver) close() {
	delete(d.epoll.socketByDescriptor, int32(d.descriptor))
	_ = d.epoll.control(unix.EPOLL_CTL_DEL, d.descriptor, 0)
	_ = unix.Close(d.descriptor)
}
