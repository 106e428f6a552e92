package supervisor

import (
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"strconv"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/rookline/lockcell/internal/clock"
)

// sendTimeout keeps a stopped supervisor, whose socket fills up, from blocking the holder.
const sendTimeout = 10 * time.Millisecond

// Process is the holder's handle of a supervised command.
type Process struct {
	socket *os.File
	// processGroupID is 0 unless the command is running.
	processGroupID atomic.Int64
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

// Update replaces the deadlines and forwards signal, unless it is 0.
func (p *Process) Update(deadlines Deadlines, signal syscall.Signal) {
	// A lost message leaves earlier deadlines in force, and Done reports a dead supervisor.
	_ = p.socket.SetWriteDeadline(time.Now().Add(sendTimeout))
	_ = json.NewEncoder(p.socket).Encode(instruction{Deadlines: deadlines, Signal: signal})
	if clock.Now() >= deadlines.KillAt {
		p.killCommand()
	}
}

// Done is closed when every process in the group of the command has exited or been killed.
func (p *Process) Done() <-chan struct{} { return p.done }

// Wait waits until Done is closed.
func (p *Process) Wait() (*Result, error) {
	<-p.done
	return p.result, p.err
}
