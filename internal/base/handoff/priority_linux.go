package handoff

import (
	"runtime"

	"golang.org/x/sys/unix"
)

// priorityIncrease gives a thread nine times the weight of the others.
const priorityIncrease = 10

// raisePriority gives the calling goroutine a thread with a lower nice value, until it calls restore. It has no effect
// in a process that has neither CAP_SYS_NICE nor a sufficient RLIMIT_NICE.
func raisePriority() (restore func()) {
	runtime.LockOSThread()
	rawPriority, _ := unix.Getpriority(unix.PRIO_PROCESS, 0) // 0 selects the calling thread, so the call cannot fail.
	niceValue := 20 - rawPriority
	if unix.Setpriority(unix.PRIO_PROCESS, 0, niceValue-priorityIncrease) != nil {
		runtime.UnlockOSThread()
		return func() {}
	}
	return func() {
		_ = unix.Setpriority(unix.PRIO_PROCESS, 0, niceValue) // A higher nice value needs no privilege.
		runtime.UnlockOSThread()
	}
}
