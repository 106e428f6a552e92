package supervisor

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"os/signal"
	"slices"
	"strconv"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/rookline/lockcell/internal/base/clock"
)

const (
	// pollInterval separates two listings of the descendants. It also bounds the delay after a system suspend, during
	// which Go's timers do not run.
	pollInterval = 100 * time.Millisecond
	// These delays count from the exit of the command. A remaining process, such as the tee(1) of a process
	// substitution or a nested holder, can finish in that time.
	orphanTerminateDelay = time.Second
	orphanKillDelay      = 3 * time.Second
	// startTimeUnit is the unit of processIdentity.startTime, which counts from the boot, as clock.Now does.
	startTimeUnit = 10 * time.Millisecond
)

// supervisor is the state of the supervisor process.
type supervisor struct {
	processes *processTable
	// instructions is closed when the holder has died.
	instructions   <-chan instruction
	reports        *json.Encoder
	leaseDeadlines Deadlines
	holderGroupID  int
	commandID      int
	// exitTime is 0 until the command has been reaped.
	exitTime          time.Duration
	monitor           *descendantMonitor
	orphanCount       atomic.Int64
	hasTerminated     bool
	hasReportedDenial bool
	result            Result
	// announcedKillAt is the deadline for SIGKILL at the time of the last SIGTERM.
	announcedKillAt time.Duration
	// orphanFailure is the first status, other than success and SIGTERM, of an orphan that was reaped after SIGTERM.
	orphanFailure syscall.WaitStatus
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
	processes, err := trackDescendants()
	if err != nil {
		return err
	}
	// A service manager or an outer supervisor signals every process, and this one must outlast the command.
	CatchSignals()
	s := &supervisor{
		processes:    processes,
		instructions: receiveInstructions(socket),
		reports:      json.NewEncoder(socket),
	}
	s.runCommand(arguments[1], arguments[2:])
	s.result.OrphanCount = int(s.orphanCount.Load())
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

// runCommand returns when no descendant is left, since the holder releases its lock next.
func (s *supervisor) runCommand(path string, commandLine []string) {
	if s.leaseDeadlines = (<-s.instructions).Deadlines; clock.Now() >= s.leaseDeadlines.TerminateAt {
		s.result.MissedDeadline, s.result.MissedDeadlineAt = true, s.leaseDeadlines.TerminateAt
		return
	}
	childEvents := make(chan os.Signal, 1)
	signal.Notify(childEvents, syscall.SIGCHLD)
	if err := s.startCommand(path, commandLine); err != nil {
		s.result.StartError = err.Error()
		return
	}
	s.sendReport(report{HasStarted: true})
	s.superviseDescendants(childEvents)
}

// superviseDescendants lists no process before SIGKILL is due, so it always enforces the holder's latest deadlines.
func (s *supervisor) superviseDescendants(childEvents <-chan os.Signal) {
	ctx, cancel := context.WithCancel(context.Background())
	defer cancel()
	s.monitor = startDescendantMonitor(ctx, s.processes)
	for polls := time.Tick(pollInterval); ; {
		nextDeadline := s.enforceDeadlines()
		if !s.reapChildren() {
			return
		}
		select {
		case received, isOpen := <-s.instructions:
			s.leaseDeadlines = received.Deadlines // The deadlines of a closed channel have passed.
			s.forwardSignal(received.Signal)
			if !isOpen {
				s.instructions = nil
			}
		case <-polls:
		case <-childEvents:
		case <-nextDeadline:
		}
	}
}

// enforceDeadlines sends the signals that are due, and returns the timer of the next deadline or nil.
func (s *supervisor) enforceDeadlines() <-chan time.Time {
	now, deadlines := clock.Now(), s.leaseDeadlines
	areOrphansSpared := deadlines.SparesOrphans && s.result.IsEndedByStopSignal()
	if s.exitTime != 0 && !areOrphansSpared {
		deadlines.TerminateAt = min(deadlines.TerminateAt, s.exitTime+orphanTerminateDelay)
		deadlines.KillAt = min(deadlines.KillAt, s.exitTime+orphanKillDelay)
	} else if deadline := min(deadlines.TerminateAt, deadlines.KillAt); now >= deadline {
		s.result.MissedDeadline, s.result.MissedDeadlineAt = true, deadline
	}
	if deadlines.TerminateAt > s.announcedKillAt { // The lease was renewed after SIGTERM.
		s.hasTerminated = false
	}
	switch {
	case now >= deadlines.KillAt:
		s.killKnownDescendants()
		s.killDescendants()
		return nil
	case s.hasTerminated:
	case now < deadlines.TerminateAt:
		return time.After(deadlines.TerminateAt - now)
	default:
		s.hasTerminated, s.announcedKillAt = true, deadlines.KillAt
		s.terminateDescendants()
	}
	return time.After(deadlines.KillAt - clock.Now())
}

// terminateDescendants sends SIGTERM once to each descendant. If listings are slow, the known ones do not wait for the next.
func (s *supervisor) terminateDescendants() {
	hasCommandExited, currentTick := s.exitTime != 0, uint64(clock.Now()/startTimeUnit)
	known := s.monitor.getSlowListing()
	go s.monitor.terminateProcesses(known)
	s.monitor.requestListing(func(descendants []processIdentity) {
		knownByID := make(map[int]processIdentity, len(known))
		for _, process := range known {
			knownByID[process.id] = process
		}
		remaining := slices.DeleteFunc(slices.Clone(descendants), func(process processIdentity) bool {
			mayBelongToHandler := len(known) > 0 && process.startTime >= currentTick
			return mayBelongToHandler || process.isSameProcess(knownByID[process.id])
		})
		if hasCommandExited {
			s.orphanCount.Store(int64(len(known) + len(remaining)))
		}
		s.signalAndResume(remaining, syscall.SIGTERM)
	})
	if hasCommandExited { // All may exit before the next listing ends.
		s.orphanCount.CompareAndSwap(0, int64(len(known)))
	}
}

// killKnownDescendants kills the processes that need no new listing. Their exit also shortens that listing.
func (s *supervisor) killKnownDescendants() {
	if s.exitTime == 0 {
		_ = syscall.Kill(s.commandID, syscall.SIGKILL) // killDescendants reports a denial.
	}
	s.monitor.killLastListing()
}

func (s *supervisor) killDescendants() {
	isDenied := s.processes.signalProcesses(s.processes.listDescendants(), syscall.SIGKILL)
	if isDenied && !s.hasReportedDenial {
		s.hasReportedDenial = true
		signal.Ignore(syscall.SIGPIPE)
		go fmt.Fprintln(os.Stderr, "lockcell: waiting for a process of the command that belongs to another user and cannot be killed")
	}
}

// forwardSignal sends signal to the descendants in the command's process group, unless they have it already.
func (s *supervisor) forwardSignal(received receivedSignal) {
	if received.Number == 0 || s.exitTime != 0 {
		return
	}
	commandGroupID, _ := syscall.Getpgid(s.commandID) // The command has not been reaped, so it exists.
	if received.IsSentToGroup && commandGroupID == s.holderGroupID {
		return
	}
	s.monitor.requestListing(func(descendants []processIdentity) {
		s.signalAndResume(slices.DeleteFunc(slices.Clone(descendants), func(process processIdentity) bool {
			groupID, err := syscall.Getpgid(process.id)
			return err != nil || groupID != commandGroupID
		}), received.Number)
	})
}

// signalAndResume also sends SIGCONT, because a stopped process cannot handle signal.
func (s *supervisor) signalAndResume(processes []processIdentity, signal syscall.Signal) {
	s.processes.signalProcesses(s.processes.orderDetectorsFirst(processes), signal)
	s.processes.signalProcesses(processes, syscall.SIGCONT)
}

// reapChildren reaps the children that have exited and reports whether any child is left. Unlike a
// listing, that answer is exact: a subreaper without children has no descendants.
func (s *supervisor) reapChildren() bool {
	for {
		var status syscall.WaitStatus
		processID, err := syscall.Wait4(-1, &status, syscall.WNOHANG|syscall.WALL, nil)
		if processID <= 0 {
			return !errors.Is(err, syscall.ECHILD)
		}
		if processID == s.commandID && s.exitTime == 0 {
			s.result.Status, s.exitTime = status, clock.Now()
		} else if s.hasTerminated && s.orphanFailure == 0 && !IsEndedBySIGTERM(status) {
			s.orphanFailure = status
		}
	}
}
