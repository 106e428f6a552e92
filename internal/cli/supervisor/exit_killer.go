package supervisor

import (
	"slices"

	"golang.org/x/sys/unix"
)

// maxExitKillerProcesses keeps the supervisor below a limit of 1,024 descriptors.
const maxExitKillerProcesses = 400

// exitKiller makes the kernel kill processes when this one dies, which matters if the holder dies with
// it. It has a pipe for each process: closing one end of a pipe sends the I/O signal of the other end to
// its owner.
type exitKiller map[processIdentity][2]int

// KillGroupAtExit makes the kernel kill the process group if this process dies before it calls cancel.
func KillGroupAtExit(groupID int) (cancel func()) {
	killer := make(exitKiller)
	killer.setProcesses([]processIdentity{{id: -groupID}})
	return func() { killer.setProcesses(nil) }
}

// setProcesses ignores errors: without a pipe, a process is still killed by the supervisor or the holder.
func (k exitKiller) setProcesses(processes []processIdentity) {
	for process, pipe := range k {
		if !slices.Contains(processes, process) {
			// A listing can miss a running process, so the pipe must send no signal.
			setPipeOwner(pipe, 0)
			_, _ = unix.Close(pipe[0]), unix.Close(pipe[1])
			delete(k, process)
		}
	}
	for _, process := range processes {
		if pipe, exists := k[process]; !exists && len(k) < maxExitKillerProcesses && unix.Pipe2(pipe[:], unix.O_CLOEXEC) == nil {
			setPipeOwner(pipe, process.id)
			k[process] = pipe
		}
	}
}

func setPipeOwner(pipe [2]int, processID int) {
	for _, descriptor := range pipe {
		_, _ = unix.FcntlInt(uintptr(descriptor), unix.F_SETOWN, processID)
		_, _ = unix.FcntlInt(uintptr(descriptor), unix.F_SETSIG, int(unix.SIGKILL))
		_, _ = unix.FcntlInt(uintptr(descriptor), unix.F_SETFL, unix.O_ASYNC)
	}
}
