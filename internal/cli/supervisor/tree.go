package supervisor

import (
	"encoding/json"
	"fmt"
	"io"
	"os"
	"os/exec"
	"os/signal"
	"runtime"
	"slices"
	"strings"
	"syscall"
	"time"
)

// RunTree is the main function of a process that applies signals to command and all its descendants.
//
// signals is a stream of JSON numbers, and its end counts as SIGKILL. RunTree returns the status of
// command when no descendant is left. Those that outlive command are killed, unless they have had
// SIGTERM and may be finishing their work. If SIGTERM ended command, as it does a wrapper script,
// the first failure among them replaces its status.
func RunTree(command *exec.Cmd, signals io.Reader) (syscall.WaitStatus, error) {
	processes, err := trackDescendants()
	if err != nil {
		return 0, err
	}
	childEvents := make(chan os.Signal, 1)
	signal.Notify(childEvents, syscall.SIGCHLD)
	// The parent-death signal is sent when the forking thread exits.
	runtime.LockOSThread()
	command.SysProcAttr = &syscall.SysProcAttr{Setpgid: true, Pdeathsig: syscall.SIGKILL}
	if err := command.Start(); err != nil {
		return 0, err
	}
	s, received := &supervisor{processes: processes, commandID: command.Process.Pid}, decodeSignals(signals)
	for isKilling := false; s.reapChildren(); {
		if isKilling || s.exitTime != 0 && !s.hasTerminated {
			s.killDescendants()
		}
		select {
		case number := <-received:
			isKilling, s.hasTerminated = isKilling || number == syscall.SIGKILL, s.hasTerminated || number == syscall.SIGTERM
			processes.signalTree(number)
		case <-childEvents:
		case <-time.After(pollInterval):
		}
	}
	if IsEndedBySIGTERM(s.result.Status) && s.orphanFailure != 0 {
		return s.orphanFailure, nil
	}
	return s.result.Status, nil
}

// IsEndedBySIGTERM also accepts the exit status with which a shell or a JVM reports that signal.
func IsEndedBySIGTERM(status syscall.WaitStatus) bool {
	return status.Signal() == syscall.SIGTERM || status.ExitStatus() == 128+int(syscall.SIGTERM)
}

func decodeSignals(stream io.Reader) <-chan syscall.Signal {
	signals := make(chan syscall.Signal)
	go func() {
		var number syscall.Signal
		for decoder := json.NewDecoder(stream); decoder.Decode(&number) == nil; {
			signals <- number
		}
		signals <- syscall.SIGKILL
	}()
	return signals
}

// signalTree repeats SIGSTOP for the processes that were forked meanwhile.
func (t *processTable) signalTree(number syscall.Signal) {
	if number == syscall.SIGTERM {
		t.terminateParentsFirst()
		return
	}
	for {
		descendants := t.listDescendants()
		isDenied := t.signalProcesses(descendants, number)
		if number != syscall.SIGSTOP || isDenied || slices.Equal(descendants, t.listDescendants()) {
			return
		}
	}
}

// terminateParentsFirst lets each process that SIGTERM ends leave wait(2) before its children get the signal.
// It could otherwise still reap one, whose status would be lost.
func (t *processTable) terminateParentsFirst() {
	deadline := time.Now().Add(orphanKillDelay) // A process in an uninterruptible sleep takes no signal.
	for _, process := range t.listDescendants() {
		t.signalProcesses([]processIdentity{process}, syscall.SIGTERM)
		for hasPendingFatalSignal(process.procID) && time.Now().Before(deadline) {
			time.Sleep(time.Millisecond)
		}
	}
}

// hasPendingFatalSignal relies on Linux, which turns a fatal signal into a pending SIGKILL.
func hasPendingFatalSignal(processID procID) bool {
	status, _ := os.ReadFile(fmt.Sprintf("/proc/%d/status", processID)) // A reaped process has no pending signal.
	_, fields, _ := strings.Cut(string(status), "\nSigPnd:")
	var pendingMask uint64
	_, _ = fmt.Sscanf(fields, "%x", &pendingMask)
	return pendingMask&(1<<(syscall.SIGKILL-1)) != 0
}
