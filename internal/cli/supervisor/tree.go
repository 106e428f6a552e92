package supervisor

import (
	"encoding/json"
	"io"
	"os"
	"os/exec"
	"os/signal"
	"runtime"
	"slices"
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
	for {
		descendants := t.listDescendants()
		isDenied := t.signalProcesses(descendants, number)
		if number != syscall.SIGSTOP || isDenied || slices.Equal(descendants, t.listDescendants()) {
			return
		}
	}
}
