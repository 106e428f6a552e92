package supervisor

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"strconv"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

// Process is the holder's handle of a supervised command.
type Process struct {
	socket     *os.File
	supervisor *os.Process
	processes  *processTable
	// unrelated are the descendants that the holder had before Start, as after "job & exec lockcell".
	unrelated    []processIdentity
	detector     groupSignalDetector
	unsentSignal receivedSignal
	done         chan struct{}
	result       *Result
	err          error
}

// Start starts a supervisor for command, of which it uses the path, arguments, environment and
// standard streams. The command itself starts at the first call of Update. The caller must start no
// other process afterwards.
func Start(command *exec.Cmd) (*Process, error) {
	processes, err := trackDescendants()
	if err != nil {
		return nil, err
	}
	// The supervisor inherits its end under the same number. ExtraFiles would replace a descriptor 3
	// that the user's shell opened for the command.
	descriptors, err := syscall.Socketpair(syscall.AF_UNIX, syscall.SOCK_STREAM|syscall.SOCK_NONBLOCK, 0)
	if err != nil {
		return nil, fmt.Errorf("create the supervisor's socket: %w", err)
	}
	defer syscall.Close(descriptors[1]) //nolint:errcheck // nothing was written
	syscall.CloseOnExec(descriptors[0])
	process := &Process{
		socket:    os.NewFile(uintptr(descriptors[0]), "supervisor"),
		processes: processes,
		unrelated: processes.listDescendants(),
		detector:  groupSignalDetector{processes: processes},
		done:      make(chan struct{}),
	}

	// The process name differs from the holder's, so "pkill lockcell" does not reach both.
	supervisor := &exec.Cmd{
		Path: "/proc/self/exe",
		Args: append([]string{"lock-supervisor", Subcommand, strconv.Itoa(descriptors[1]), command.Path}, command.Args...),
		Env:  command.Env, Stdin: command.Stdin, Stdout: command.Stdout, Stderr: command.Stderr,
		// The command can only inherit a group that has no ID in this PID namespace.
		SysProcAttr: &syscall.SysProcAttr{Setpgid: syscall.Getpgrp() != 0},
	}
	if err := supervisor.Start(); err != nil {
		return nil, errors.Join(fmt.Errorf("start the supervisor: %w", err), process.socket.Close())
	}
	process.supervisor, process.detector.supervisorID = supervisor.Process, supervisor.Process.Pid
	go process.receiveReports(supervisor)
	return process, nil
}

func (p *Process) receiveReports(supervisor *exec.Cmd) {
	defer close(p.done)
	for decoder := json.NewDecoder(p.socket); ; {
		var received report
		if decoder.Decode(&received) != nil {
			break
		}
		if p.result = received.Result; received.HasStarted {
			p.detector.start() // Only now, so that the command has received every signal that it detects.
		}
	}
	p.detector.stop()
	if p.result == nil {
		p.killOrphans()
	}
	if err := errors.Join(p.socket.Close(), supervisor.Wait()); p.result == nil {
		p.err = errors.Join(errors.New("the supervisor process ended unexpectedly, so the command was killed"), err)
	}
}

// killOrphans kills and reaps the processes that the holder has inherited from a dead supervisor.
func (p *Process) killOrphans() {
	// The supervisor's socket closes before its children are reparented.
	for errors.Is(unix.Waitid(unix.P_PID, p.supervisor.Pid, nil, unix.WEXITED|unix.WNOWAIT, nil), syscall.EINTR) {
		continue
	}
	for excluded := append([]processIdentity{{id: p.supervisor.Pid}}, p.unrelated...); ; time.Sleep(pollInterval) {
		orphans := p.processes.listDescendants(excluded...)
		if len(orphans) == 0 {
			return
		}
		p.processes.signalProcesses(orphans, syscall.SIGKILL)
		for _, orphan := range orphans {
			_, _ = syscall.Wait4(orphan.id, nil, syscall.WNOHANG|syscall.WALL, nil) // The next iteration retries.
		}
	}
}

// Update replaces the deadlines and forwards signal, unless it is 0. A signal that cannot be sent is
// forwarded by a later call. Calls must not overlap. It reports whether the deadlines were sent.
func (p *Process) Update(deadlines Deadlines, signal syscall.Signal) bool {
	if signal != 0 {
		p.unsentSignal = receivedSignal{Number: signal, IsSentToGroup: p.detector.consumeSignal(signal)}
	}
	// A lost message leaves earlier deadlines in force, and Done reports a dead supervisor.
	isSent := p.sendInstruction(instruction{Deadlines: deadlines, Signal: p.unsentSignal}) == nil
	if isSent {
		p.unsentSignal = receivedSignal{}
	}
	// A stopped supervisor would enforce no deadline.
	_ = p.supervisor.Signal(syscall.SIGCONT)
	return isSent
}

// DiscardSignal takes a signal that the holder has handled itself, so that a later one is not mistaken for it.
func (p *Process) DiscardSignal(signal syscall.Signal) { p.detector.consumeSignal(signal) }

// sendInstruction makes one nonblocking write, so a stopped supervisor with a full socket cannot block
// the holder. A write deadline could pass before the attempt on a busy machine.
func (p *Process) sendInstruction(message instruction) error {
	encoded, err := json.Marshal(message)
	if err != nil {
		return err
	}
	socket, err := p.socket.SyscallConn()
	if err != nil {
		return err
	}
	closedErr := socket.Control(func(descriptor uintptr) { _, err = syscall.Write(int(descriptor), encoded) })
	return cmp.Or(closedErr, err)
}

// Done is closed when the command and all its descendants have exited.
func (p *Process) Done() <-chan struct{} { return p.done }

// Wait waits until Done is closed.
func (p *Process) Wait() (*Result, error) {
	<-p.done
	return p.result, p.err
}
