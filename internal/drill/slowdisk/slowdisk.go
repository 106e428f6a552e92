// Package slowdisk makes the disk of one process slow, by delaying its calls of fsync and fdatasync.
//
// It receives those calls through seccomp_unotify(2). Unlike a cgroup, that needs no privilege, leaves nothing
// behind, and does not stall the other users of the file system's journal.
package slowdisk

import (
	"context"
	"errors"
	"fmt"
	"runtime"
	"sync"
	"time"
	"unsafe"

	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"

	"github.com/rookline/lockcell/internal/base/clock"
)

// burstTime is the idle time that a disk makes up for. It covers the inaccuracy of a sleep.
const burstTime = 2 * time.Millisecond

// Limit is the speed of a disk. A field that is 0 limits nothing.
type Limit struct{ BytesPerSecond, SyncsPerSecond int }

// Disk is the disk of one process and its successors. The zero value has no limit. It is safe for concurrent use.
type Disk struct {
	mutex sync.Mutex
	limit Limit
	// limitContext ends when limit is replaced.
	limitContext context.Context
	endLimit     context.CancelFunc
}

// notification is struct seccomp_notif.
type notification struct {
	id       uint64
	threadID uint32
	_        [68]byte
}

// response is struct seccomp_notif_resp.
type response struct {
	id    uint64
	_     [12]byte
	flags uint32
}

// CheckSupport returns the error that AttachToThread would return.
func CheckSupport() error {
	result := make(chan error)
	go func() {
		runtime.LockOSThread() // The thread ends with the goroutine.
		listener, err := installFilter()
		if err == nil {
			err = unix.Close(listener)
		}
		result <- err
	}()
	return <-result
}

// SetLimit replaces the limit, and ends the current delay.
func (d *Disk) SetLimit(limit Limit) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if d.endLimit != nil {
		d.endLimit()
	}
	d.limit = limit
	d.limitContext, d.endLimit = context.WithCancel(context.Background())
}

func (d *Disk) getLimit() (Limit, context.Context) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	return d.limit, d.limitContext
}

// AttachToThread applies the disk to the process that the calling thread starts next. The thread must stay locked
// until it ends.
func (d *Disk) AttachToThread() error {
	listener, err := installFilter()
	if err == nil {
		go d.serveSyncs(listener)
	}
	return err
}

func installFilter() (listener int, err error) {
	instructions := []unix.SockFilter{
		{Code: unix.BPF_LD | unix.BPF_W | unix.BPF_ABS}, // the number of the system call
		{Code: unix.BPF_JMP | unix.BPF_JEQ | unix.BPF_K, K: unix.SYS_FSYNC, Jt: 2},
		{Code: unix.BPF_JMP | unix.BPF_JEQ | unix.BPF_K, K: unix.SYS_FDATASYNC, Jt: 1},
		{Code: unix.BPF_RET | unix.BPF_K, K: unix.SECCOMP_RET_ALLOW},
		{Code: unix.BPF_RET | unix.BPF_K, K: unix.SECCOMP_RET_USER_NOTIF},
	}
	if err := unix.Prctl(unix.PR_SET_NO_NEW_PRIVS, 1, 0, 0, 0); err != nil {
		return 0, fmt.Errorf("set no_new_privs: %w", err)
	}
	program := unix.SockFprog{Len: uint16(len(instructions)), Filter: &instructions[0]}
	// Without SPEC_ALLOW, older kernels slow the process down with mitigations that it would not have otherwise.
	const flags = unix.SECCOMP_FILTER_FLAG_NEW_LISTENER | unix.SECCOMP_FILTER_FLAG_SPEC_ALLOW
	descriptor, _, errno := unix.Syscall(
		unix.SYS_SECCOMP, unix.SECCOMP_SET_MODE_FILTER, flags, uintptr(unsafe.Pointer(&program)))
	if errno != 0 {
		return 0, fmt.Errorf("install a seccomp filter with a listener, which needs Linux 5.8: %w", errno)
	}
	return int(descriptor), nil
}

// serveSyncs answers one call at a time, until no process has the filter.
func (d *Disk) serveSyncs(listener int) {
	defer unix.Close(listener) //nolint:errcheck // No data can be lost.
	var current schedule
	for {
		events := []unix.PollFd{{Fd: int32(listener), Events: unix.POLLIN}}
		_, err := unix.Poll(events, -1)
		if errors.Is(err, unix.EINTR) {
			continue
		} else if events[0].Revents&unix.POLLIN == 0 {
			return
		}
		// Either call fails if a signal has interrupted the process, which then repeats its system call.
		var request notification
		if callIoctl(listener, unix.SECCOMP_IOCTL_NOTIF_RECV, unsafe.Pointer(&request)) == nil {
			current.delaySync(d, int(request.threadID))
			reply := response{id: request.id, flags: unix.SECCOMP_USER_NOTIF_FLAG_CONTINUE}
			for errors.Is(callIoctl(listener, unix.SECCOMP_IOCTL_NOTIF_SEND, unsafe.Pointer(&reply)), unix.EINTR) {
				runtime.Gosched()
			}
		}
	}
}

func callIoctl(descriptor int, request uintptr, argument unsafe.Pointer) error {
	_, _, errno := unix.Syscall(unix.SYS_IOCTL, uintptr(descriptor), request, uintptr(argument))
	if errno != 0 {
		return errno
	}
	return nil
}

// schedule is the state of one process under one limit.
type schedule struct {
	// limitEnd identifies the limit.
	limitEnd     <-chan struct{}
	writtenBytes uint64
	busyUntil    time.Duration
}

// delaySync waits for one sync, and for the bytes that the process has written since its previous one.
func (s *schedule) delaySync(d *Disk, threadID int) {
	limit, ctx := d.getLimit()
	if limit == (Limit{}) {
		return
	}
	writtenBytes := max(readWrittenBytes(threadID), s.writtenBytes)
	if s.limitEnd != ctx.Done() {
		*s = schedule{limitEnd: ctx.Done(), writtenBytes: writtenBytes}
	}
	duration := max(
		computeDuration(1, limit.SyncsPerSecond), computeDuration(writtenBytes-s.writtenBytes, limit.BytesPerSecond))
	s.writtenBytes, s.busyUntil = writtenBytes, max(s.busyUntil, clock.Now()-burstTime)+duration
	_ = clock.Sleep(ctx, s.busyUntil-clock.Now()) // A new limit ends the delay.
}

func computeDuration(count uint64, ratePerSecond int) time.Duration {
	if ratePerSecond == 0 {
		return 0
	}
	return time.Duration(float64(count) / float64(ratePerSecond) * float64(time.Second))
}

// readWrittenBytes returns what the whole process has sent or will send to storage, or 0 if it has exited.
func readWrittenBytes(threadID int) uint64 {
	process, err := procfs.NewProc(threadID)
	if err != nil {
		return 0
	}
	counters, _ := process.IO()
	return counters.WriteBytes
}
