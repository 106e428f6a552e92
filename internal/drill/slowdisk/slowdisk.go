// Package slowdisk makes the disk of one process slow, by delaying its positioned writes and its syncs.
//
// It receives those calls through seccomp_unotify(2). Unlike a cgroup, that needs no privilege, leaves nothing
// behind, and does not stall the other users of the file system's journal.
package slowdisk

import (
	"context"
	"errors"
	"fmt"
	"os"
	"runtime"
	"sync"
	"sync/atomic"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"

	"github.com/rookline/lockcell/internal/base/clock"
)

// burstTime is the idle time that a disk makes up for. It covers the inaccuracy of a sleep.
const burstTime = 2 * time.Millisecond

// Limit is the speed of a disk. A field that is 0 limits nothing.
type Limit struct{ BytesPerSecond, SyncsPerSecond int }

// Disk is the disk of one process and its successors. The zero value has no limit. It is safe for concurrent use.
type Disk struct {
	// operationCount and busyTime are the results of TakeUsage.
	operationCount, busyTime atomic.Int64

	mutex sync.Mutex
	limit Limit
	// limitContext ends when limit is replaced.
	limitContext context.Context
	endLimit     context.CancelFunc
}

// notification is struct seccomp_notif.
type notification struct {
	id        uint64
	threadID  uint32
	_         uint32
	number    int32
	_         [12]byte
	arguments [6]uint64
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

// TakeUsage returns the number of delayed calls since its last call, and the time that they took the disk.
func (d *Disk) TakeUsage() (operationCount int64, busyTime time.Duration) {
	return d.operationCount.Swap(0), time.Duration(d.busyTime.Swap(0))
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
		go d.serveCalls(listener)
	}
	return err
}

func installFilter() (listener int, err error) {
	instructions := []unix.SockFilter{
		{Code: unix.BPF_LD | unix.BPF_W | unix.BPF_ABS}, // the number of the system call
		{Code: unix.BPF_JMP | unix.BPF_JEQ | unix.BPF_K, K: unix.SYS_PWRITE64, Jt: 4},
		{Code: unix.BPF_JMP | unix.BPF_JEQ | unix.BPF_K, K: unix.SYS_SYNC_FILE_RANGE, Jt: 3},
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

// serveCalls answers one call at a time, until no process has the filter.
func (d *Disk) serveCalls(listener int) {
	defer unix.Close(listener) //nolint:errcheck // No data can be lost.
	current := process{disk: d, files: map[uint64]syncedFile{}}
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
			current.delayCall(&request)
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

// process is the state of the disk for one process.
type process struct {
	disk *Disk
	// files holds the file that was last synced through each descriptor.
	files     map[uint64]syncedFile
	busyUntil time.Duration
}

type syncedFile struct {
	info   os.FileInfo
	offset uint64
}

// delayCall returns when the disk has executed the call.
func (p *process) delayCall(call *notification) {
	syncCount, byteCount := uint64(0), call.arguments[2]
	if call.number != unix.SYS_PWRITE64 {
		syncCount, byteCount = 1, p.measureAppendedBytes(int(call.threadID), call.arguments[0])
	}
	limit, ctx := p.disk.getLimit()
	duration := max(computeDuration(syncCount, limit.SyncsPerSecond), computeDuration(byteCount, limit.BytesPerSecond))
	if duration == 0 {
		return
	}
	start := max(p.busyUntil, clock.Now()-burstTime)
	p.busyUntil = start + duration
	if clock.Sleep(ctx, p.busyUntil-clock.Now()) != nil {
		p.busyUntil = max(start, clock.Now()) // A new limit has ended the delay.
	}
	p.disk.operationCount.Add(1)
	p.disk.busyTime.Add(int64(p.busyUntil - start))
}

// measureAppendedBytes returns what write(2) has added to a file since its previous sync. The write_bytes of
// proc_pid_io(5) cannot replace this, because it counts a whole folio of up to 2 MiB for each small write.
func (p *process) measureAppendedBytes(threadID int, descriptor uint64) uint64 {
	info, err := os.Stat(fmt.Sprintf("/proc/%d/fd/%d", threadID, descriptor))
	if err != nil || !info.Mode().IsRegular() {
		return 0
	}
	// An error means that the process has exited.
	details, _ := os.ReadFile(fmt.Sprintf("/proc/%d/fdinfo/%d", threadID, descriptor))
	current, previous := syncedFile{info: info}, p.files[descriptor]
	_, _ = fmt.Sscanf(string(details), "pos: %d", &current.offset)
	p.files[descriptor] = current
	if os.SameFile(previous.info, info) && previous.offset <= current.offset {
		return current.offset - previous.offset
	}
	return current.offset
}

func computeDuration(count uint64, ratePerSecond int) time.Duration {
	if ratePerSecond == 0 {
		return 0
	}
	return time.Duration(float64(count) / float64(ratePerSecond) * float64(time.Second))
}
