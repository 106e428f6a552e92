package supervisor

import (
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"os/signal"
	"runtime"
	"strconv"
	"syscall"
	"time"

	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"

	"github.com/rookline/lockcell/internal/clock"
)

// maxTimerInterval bounds the delay after a system suspend, during which Go's timers do not run.
const maxTimerInterval = 100 * time.Millisecond

// supervisor is the state of the supervisor process.
type supervisor struct {
	// instructions is closed when the holder has died.
	instructions <-chan instruction
	reports      *json.Encoder
	deadlines    Deadlines
	// commandID is the process ID of the command and of its group.
	commandID int
	terminal  terminal
	result    Result
}

// Run is the main function of a supervisor process.
func Run(arguments []string) error {
	if len(arguments) < 3 {
		return errors.New("expected a descriptor, a path and a command line")
	}
	descriptor, err := strconv.Atoi(arguments[0])
	if err != nil {
		return fmt.Errorf("parse the descriptor: %w", err)
	}
	syscall.CloseOnExec(descriptor)
	socket := os.NewFile(uintptr(descriptor), "holder")
	// Orphaned descendants of the command become children of this process.
	if err := unix.Prctl(unix.PR_SET_CHILD_SUBREAPER, 1, 0, 0, 0); err != nil {
		return fmt.Errorf("become a subreaper: %w", err)
	}
	s := &supervisor{instructions: receiveInstructions(socket), reports: json.NewEncoder(socket), terminal: newTerminal()}
	s.runCommand(arguments[1], arguments[2:])
	s.sendReport(report{Result: &s.result})
	return nil
}

func receiveInstructions(socket *os.File) <-chan instruction {
	instructions := make(chan instruction)
	go func() {
		defer close(instructions)
		var received instruction
		for decoder := json.NewDecoder(socket); decoder.Decode(&received) == nil; {
			instructions <- received
		}
	}()
	return instructions
}

// sendReport ignores errors: if the holder has died, s.instructions is closed too.
func (s *supervisor) sendReport(message report) { _ = s.reports.Encode(message) }

func (s *supervisor) runCommand(path string, commandLine []string) {
	if s.deadlines = (<-s.instructions).Deadlines; clock.Now() >= s.deadlines.TerminateAt {
		s.result.MissedDeadline = true
		return
	}
	childEvents := make(chan os.Signal, 1)
	signal.Notify(childEvents, syscall.SIGCHLD)
	// The parent-death signal is sent when the forking thread exits.
	runtime.LockOSThread()
	var err error
	s.commandID, err = syscall.ForkExec(path, commandLine, &syscall.ProcAttr{
		Env:   os.Environ(),
		Files: []uintptr{0, 1, 2},
		Sys:   &syscall.SysProcAttr{Setpgid: true, Pdeathsig: syscall.SIGKILL},
	})
	if err != nil {
		s.result.StartError = fmt.Sprintf("execute %s: %v", path, err)
		return
	}
	s.sendReport(report{ProcessGroupID: s.commandID})
	// Only now, because the command would inherit ignored signals.
	signal.Ignore(syscall.SIGHUP, syscall.SIGTTOU)

	// A kernel without this feature still has the holder and the parent-death signal.
	_ = killGroupAtExit(s.commandID)
	s.enforceDeadlines(childEvents)
	s.killRemainingProcesses()
	s.terminal.returnToHolder(s.commandID)
}

// killGroupAtExit makes the kernel kill a process group when this process dies, even if the holder dies
// with it. Closing one end of a pipe sends the I/O signal of the other end to its owner.
func killGroupAtExit(processGroupID int) error {
	var descriptors [2]int
	if err := unix.Pipe2(descriptors[:], unix.O_CLOEXEC); err != nil {
		return err
	}
	for _, descriptor := range descriptors {
		for operation, argument := range map[int]int{unix.F_SETOWN: -processGroupID, unix.F_SETSIG: int(unix.SIGKILL), unix.F_SETFL: unix.O_ASYNC} {
			if _, err := unix.FcntlInt(uintptr(descriptor), operation, argument); err != nil {
				return err
			}
		}
	}
	return nil
}

// enforceDeadlines returns when the command has exited or must be killed.
func (s *supervisor) enforceDeadlines(childEvents <-chan os.Signal) {
	for {
		now, nextDeadline := clock.Now(), s.deadlines.KillAt
		switch {
		case s.result.MissedDeadline:
		case now < s.deadlines.TerminateAt:
			nextDeadline = s.deadlines.TerminateAt
		default:
			s.result.MissedDeadline = true
			if now < s.deadlines.KillAt {
				s.forwardSignal(syscall.SIGTERM)
			}
		}
		if now >= s.deadlines.KillAt || s.reapChildren() {
			return
		}
		s.terminal.maybeGiveToCommand(s.commandID)
		select {
		case received := <-s.instructions:
			s.deadlines = received.Deadlines // The deadlines of a closed channel have passed.
			s.forwardSignal(received.Signal)
		case <-childEvents:
		case <-time.After(min(nextDeadline-now, maxTimerInterval)):
		}
	}
}

// forwardSignal also resumes the command, which cannot handle a signal while it is stopped.
func (s *supervisor) forwardSignal(signal syscall.Signal) {
	if signal != 0 {
		signalGroup(s.commandID, signal)
		signalGroup(s.commandID, syscall.SIGCONT)
	}
}

// reapChildren handles the pending state changes of all children and reports whether the command has
// exited.
func (s *supervisor) reapChildren() bool {
	for {
		var status syscall.WaitStatus
		processID, _ := syscall.Wait4(-1, &status, syscall.WNOHANG|syscall.WUNTRACED, nil)
		switch {
		case processID <= 0:
			return false
		case processID != s.commandID:
		case status.Stopped():
			s.terminal.handleStop(s.commandID, status.StopSignal())
		default:
			s.result.Status = status
			return true
		}
	}
}

// killRemainingProcesses kills the process group of the command and waits for it, since the holder
// releases its lock next. After a missed deadline it also kills the descendants that left the group,
// as timeout(1) does. After a normal exit those are daemons that the command meant to start.
func (s *supervisor) killRemainingProcesses() {
	signalGroup(s.commandID, syscall.SIGKILL)
	s.waitForChildren(-s.commandID)
	for hasKilled := s.result.MissedDeadline; hasKilled; {
		hasKilled = false
		for _, childID := range listChildren() {
			if syscall.Kill(childID, syscall.SIGKILL) == nil {
				hasKilled = true
				s.waitForChildren(childID)
			}
		}
	}
}

// waitForChildren reaps every child that selector, the pid argument of wait4(2), matches.
func (s *supervisor) waitForChildren(selector int) {
	for {
		var status syscall.WaitStatus
		processID, err := syscall.Wait4(selector, &status, 0, nil)
		if processID == s.commandID {
			s.result.Status = status
		}
		if err != nil && !errors.Is(err, syscall.EINTR) {
			return
		}
	}
}

func listChildren() []int {
	var childIDs []int
	processes, _ := procfs.AllProcs() // This process was started through /proc, so it is mounted.
	for _, process := range processes {
		if stat, err := process.Stat(); err == nil && stat.PPID == os.Getpid() {
			childIDs = append(childIDs, process.PID)
		}
	}
	return childIDs
}
