package supervisor

import (
	"os/exec"
	"runtime"
	"strconv"
	"sync"
	"syscall"

	"golang.org/x/sys/unix"
)

const detectorProgram = "cat"

// groupSignalDetector distinguishes a signal to the holder alone, which must be forwarded, from one to its
// process group, such as Ctrl-C, which the command must not get twice. Many programs take a second SIGINT
// as the request to skip their cleanup.
//
// The kernel does not report that difference to the receiver. The detector is therefore another process
// in the group, in which these signals are blocked and stay pending. It runs cat(1) on an empty pipe,
// because the Go runtime would unblock them. Without that process it detects nothing.
type groupSignalDetector struct {
	processes *processTable
	// supervisorID is excluded from listings, so that the size of the command does not delay the holder.
	supervisorID int
	mutex        sync.Mutex
	process      *exec.Cmd
	// receivedMask has bit N-1 set if an earlier process received signal N, until that is consumed.
	receivedMask uint64
}

func (d *groupSignalDetector) start() {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.replaceProcessLocked(startIdleProcess(nil))
}

func (d *groupSignalDetector) stop() {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.replaceProcessLocked(nil)
}

// consumeSignal reports whether the process group has received signal since the last such call.
func (d *groupSignalDetector) consumeSignal(signal syscall.Signal) bool {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if d.process != nil && d.readPendingMaskLocked() != 0 { // Only a new process has an empty mask.
		d.replaceProcessLocked(startIdleProcess(nil))
	}
	isReceived := d.receivedMask&(1<<(signal-1)) != 0
	d.receivedMask &^= 1 << (signal - 1)
	return isReceived
}

func (d *groupSignalDetector) replaceProcessLocked(next *exec.Cmd) {
	if d.process != nil {
		d.receivedMask |= d.readPendingMaskLocked()
		stopIdleProcess(d.process)
	}
	d.process = next
}

// startIdleProcess returns nil if cat(1) cannot be started. The process exits when this one does.
func startIdleProcess(attributes *syscall.SysProcAttr) *exec.Cmd {
	command := exec.Command(detectorProgram)
	command.SysProcAttr = attributes
	if _, err := command.StdinPipe(); err != nil || startWithBlockedSignals(command) != nil {
		return nil
	}
	return command
}

func stopIdleProcess(command *exec.Cmd) {
	_, _ = command.Process.Kill(), command.Wait() // Both errors say that it has exited.
}

// startWithBlockedSignals relies on a child inheriting the signal mask of the forking thread.
func startWithBlockedSignals(command *exec.Cmd) error {
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	var blocked, previous unix.Sigset_t
	for _, signal := range forwardedSignals {
		blocked.Val[0] |= 1 << (signal - 1)
	}
	if err := unix.PthreadSigmask(unix.SIG_BLOCK, &blocked, &previous); err != nil {
		return err
	}
	defer unix.PthreadSigmask(unix.SIG_SETMASK, &previous, nil) //nolint:errcheck // the same call has just succeeded
	return command.Start()
}

// readPendingMaskLocked returns the pending signals of d.process, or 0 after an error.
func (d *groupSignalDetector) readPendingMaskLocked() uint64 {
	for _, descendant := range d.processes.listDescendants(processIdentity{id: d.supervisorID}) {
		if descendant.id == d.process.Process.Pid {
			mask, _ := strconv.ParseUint(d.processes.readStatusField(descendant.procID, "ShdPnd"), 16, 64)
			return mask
		}
	}
	return 0
}

// orderDetectorsFirst moves the detectors of nested holders to the front of a copy of processes. A holder that had a
// signal before its detector would forward it to a command that gets it anyway.
func (t *processTable) orderDetectorsFirst(processes []processIdentity) []processIdentity {
	var detectors, others []processIdentity
	for _, process := range processes {
		if process.hasDetectorName && t.isDetector(process.procID) {
			detectors = append(detectors, process)
		} else {
			others = append(others, process)
		}
	}
	return append(detectors, others...)
}

func (t *processTable) isDetector(id procID) bool {
	blockedMask, _ := strconv.ParseUint(t.readStatusField(id, "SigBlk"), 16, 64) // It is 0 for a hidden process.
	return blockedMask&(1<<(syscall.SIGTERM-1)) != 0 && t.readStatusField(id, "Name") == detectorProgram
}
