package supervisor

import (
	"golang.org/x/sys/unix"
)

// reservedDescriptorCount is the part of the descriptor limit that an exitKiller does not use.
const reservedDescriptorCount = 224

// exitKiller makes the kernel kill processes when this one dies, which matters if the holder dies with
// it. It has a pipe for each process: closing one end of a pipe sends the I/O signal of the other end to
// its owner. A negative ID is a process group. The pipes are socket pairs, which use none of the user's quota of pipe buffers.
type exitKiller map[processIdentity][2]int

// KillGroupAtExit makes the kernel kill the process group if this process dies before it calls cancel.
func KillGroupAtExit(groupID int) (cancel func()) {
	killer := make(exitKiller)
	killer.setProcesses([]processIdentity{{id: -groupID}})
	return func() { killer.setProcesses(nil) }
}

// setProcesses ignores errors: without a pipe, a process is still killed by the supervisor or the holder.
func (k exitKiller) setProcesses(processes []processIdentity) {
	isListed := make(map[processIdentity]bool, len(processes))
	for _, process := range processes {
		isListed[process] = true
	}
	for process, pipe := range k {
		if !isListed[process] {
			// A listing can miss a running process, so the pipe must send no signal.
			setPipeOwner(pipe, 0)
			_, _ = unix.Close(pipe[0]), unix.Close(pipe[1])
			delete(k, process)
		}
	}
	var limit unix.Rlimit
	_ = unix.Getrlimit(unix.RLIMIT_NOFILE, &limit) // It fails only for invalid arguments.
	maxCount := (limit.Cur - min(reservedDescriptorCount, limit.Cur/2)) / 2
	for _, process := range processes {
		if _, exists := k[process]; exists || uint64(len(k)) >= maxCount {
			continue
		}
		if pipe, err := unix.Socketpair(unix.AF_UNIX, unix.SOCK_STREAM|unix.SOCK_CLOEXEC, 0); err == nil {
			setPipeOwner(pipe, process.id)
			k[process] = pipe
		}
	}
}

// sendSignal reports whether process has a pipe through which signal was sent: input also sends the I/O signal. The
// owner of a pipe is a process and not its ID, so this needs no check in /proc.
func (k exitKiller) sendSignal(process processIdentity, signal unix.Signal) bool {
	pipe, exists := k[process]
	if !exists {
		return false
	}
	_, _ = unix.FcntlInt(uintptr(pipe[1]), unix.F_SETSIG, int(signal))
	_, err := unix.Write(pipe[0], []byte{0})
	_, _ = unix.FcntlInt(uintptr(pipe[1]), unix.F_SETSIG, int(unix.SIGKILL))
	return err == nil
}

// addProcessGroups returns processes after the groups that they lead. A group includes the members that no listing has yet.
func addProcessGroups(processes []processIdentity) []processIdentity {
	var groups []processIdentity
	for _, process := range processes {
		if groupID, _ := unix.Getpgid(process.id); groupID == process.id {
			groups = append(groups, processIdentity{id: -groupID, startTime: process.startTime})
		}
	}
	return append(groups, processes...)
}

func setPipeOwner(pipe [2]int, processID int) {
	for _, descriptor := range pipe {
		_, _ = unix.FcntlInt(uintptr(descriptor), unix.F_SETOWN, processID)
		_, _ = unix.FcntlInt(uintptr(descriptor), unix.F_SETSIG, int(unix.SIGKILL))
		_, _ = unix.FcntlInt(uintptr(descriptor), unix.F_SETFL, unix.O_ASYNC)
	}
}
