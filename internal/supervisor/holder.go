package supervisor

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"strconv"
	"sync/atomic"
	"syscall"

	"github.com/rookline/lockcell/internal/clock"
)

// Process is the holder's handle of a supervised command.
type Process struct {
	socket *os.File
	// processGroupID is 0 unless the command is running.
	processGroupID atomic.Int64
	unsentSignal   syscall.Signal
	done           chan struct{}
	result         *Result
	err            error
}

// Start starts a supervisor for command, of which it uses the path, arguments, environment and
// standard streams. The command itself starts at the first call of Update.
func Start(command *exec.Cmd) (*Process, error) {
	// The supervisor inherits its end under the same number. ExtraFiles would replace a descriptor 3
	// that the user's shell opened for the command.
	descriptors, err := syscall.Socketpair(syscall.AF_UNIX, syscall.SOCK_STREAM|syscall.SOCK_NONBLOCK, 0)
	if err != nil {
		return nil, fmt.Errorf("create the supervisor's socket: %w", err)
	}
	defer syscall.Close(descriptors[1]) //nolint:errcheck // nothing was written
	syscall.CloseOnExec(descriptors[0])
	process := &Process{socket: os.NewFile(uintptr(descriptors[0]), "supervisor"), done: make(chan struct{})}

	// The process name differs from the holder's, so "pkill lockcell" does not reach both.
	supervisor := &exec.Cmd{
		Path: "/proc/self/exe",
		Args: append([]string{"lock-supervisor", Subcommand, strconv.Itoa(descriptors[1]), command.Path}, command.Args...),
		Env:  command.Env, Stdin: command.Stdin, Stdout: command.Stdout, Stderr: command.Stderr,
		SysProcAttr: &syscall.SysProcAttr{Setpgid: true},
	}
	if err := supervisor.Start(); err != nil {
		return nil, errors.Join(fmt.Errorf("start the supervisor: %w", err), process.socket.Close())
	}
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
		p.processGroupID.Store(int64(received.ProcessGroupID))
		p.result = received.Result
	}
	p.killCommand()
	if err := errors.Join(p.socket.Close(), supervisor.Wait()); p.result == nil {
		p.err = errors.Join(errors.New("the supervisor process ended unexpectedly, so the command was killed"), err)
	}
}

func (p *Process) killCommand() {
	if processGroupID := p.processGroupID.Swap(0); processGroupID != 0 {
		signalGroup(int(processGroupID), syscall.SIGKILL)
	}
}

// Update replaces the deadlines and forwards signal, unless it is 0. A signal that cannot be sent is
// forwarded by a later call. Calls must not overlap.
func (p *Process) Update(deadlines Deadlines, signal syscall.Signal) {
	p.unsentSignal = cmp.Or(signal, p.unsentSignal)
	// A lost message leaves earlier deadlines in force, and Done reports a dead supervisor.
	err := p.sendInstruction(instruction{Deadlines: deadlines, Signal: p.unsentSignal})
	if err == nil {
		p.unsentSignal = 0
	}
	// If the supervisor exited while this process was stopped, the group ID may belong to another program by now.
	if clock.Now() >= deadlines.KillAt && !errors.Is(err, syscall.EPIPE) {
		p.killCommand()
	}
}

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

// Done is closed when every process in the group of the command has exited or been killed.
func (p *Process) Done() <-chan struct{} { return p.done }

// Wait waits until Done is closed.
func (p *Process) Wait() (*Result, error) {
	<-p.done
	return p.result, p.err
}
