package localcell

import (
	"errors"
	"fmt"
	"os"
	"os/exec"
	"runtime"
	"slices"
	"strings"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

// ProcessConfig describes a child process.
type ProcessConfig struct {
	Executable string
	Arguments  []string
	// Environment holds NAME=VALUE entries that are added to the environment of the parent.
	Environment []string
	// LogPath is the file to which standard output and standard error are appended.
	LogPath string
	// ExtraFiles become descriptors 3 and up of the child.
	ExtraFiles []*os.File
	// PrepareThread, if set, runs on the thread that then starts the child and is used for nothing else. The child
	// inherits the thread's namespaces and seccomp filters.
	PrepareThread func() error
}

// Process is a child process that the kernel kills when its parent dies, even if it is paused.
type Process struct {
	process *os.Process
	exited  chan struct{}
	exitErr error
}

// StartProcess starts a child in its own process group, so that Ctrl-C reaches only the parent.
func StartProcess(config ProcessConfig) (*Process, error) {
	logFile, err := os.OpenFile(config.LogPath, os.O_CREATE|os.O_WRONLY|os.O_APPEND, 0o644)
	if err != nil {
		return nil, err
	}
	defer logFile.Close()

	command := exec.Command(config.Executable, config.Arguments...)
	command.Env = append(getInheritedEnvironment(), config.Environment...)
	command.Stdout, command.Stderr = logFile, logFile
	command.ExtraFiles = config.ExtraFiles
	command.SysProcAttr = &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL, Setpgid: true}

	child := &Process{exited: make(chan struct{})}
	started := make(chan error)
	go func() {
		// The parent-death signal is sent when the forking thread exits, so that thread must live
		// as long as the child.
		runtime.LockOSThread()
		var err error
		if config.PrepareThread == nil {
			defer runtime.UnlockOSThread()
		} else {
			err = config.PrepareThread()
		}
		if err == nil {
			err = command.Start()
		}
		started <- err
		if err == nil {
			child.exitErr = command.Wait()
			close(child.exited)
		}
	}()
	if err := <-started; err != nil {
		return nil, fmt.Errorf("start %s: %w", config.Executable, err)
	}
	child.process = command.Process
	return child, nil
}

// getInheritedEnvironment omits the LOCKCELL_ variables, which are flags of the parent command.
// LOCKCELL_DEFECT is not a flag.
func getInheritedEnvironment() []string {
	return slices.DeleteFunc(os.Environ(), func(entry string) bool {
		return strings.HasPrefix(entry, "LOCKCELL_") && !strings.HasPrefix(entry, "LOCKCELL_DEFECT=")
	})
}

// ID returns the process ID.
func (p *Process) ID() int { return p.process.Pid }

// Exited is closed when the process has exited.
func (p *Process) Exited() <-chan struct{} { return p.exited }

// HasExited reports whether the process has exited.
func (p *Process) HasExited() bool {
	select {
	case <-p.exited:
		return true
	default:
		return false
	}
}

// Wait blocks until the process has exited. It returns nil for exit status 0.
func (p *Process) Wait() error {
	<-p.exited
	return p.exitErr
}

// Signal sends signal to the process alone, as kill(1) does. An exited process is not an error.
func (p *Process) Signal(signal syscall.Signal) error {
	if err := p.process.Signal(signal); err != nil && !errors.Is(err, os.ErrProcessDone) {
		return fmt.Errorf("send %v to process %d: %w", signal, p.ID(), err)
	}
	return nil
}

// Pause sends SIGSTOP and waits until every thread of the process has stopped.
func (p *Process) Pause() error {
	if err := p.Signal(syscall.SIGSTOP); err != nil {
		return err
	}
	for {
		var info unix.Siginfo
		err := unix.Waitid(unix.P_PID, p.ID(), &info, unix.WSTOPPED|unix.WEXITED|unix.WNOWAIT, nil)
		if err == nil || errors.Is(err, unix.ECHILD) {
			return nil
		} else if !errors.Is(err, unix.EINTR) {
			return fmt.Errorf("wait until process %d stops: %w", p.ID(), err)
		}
	}
}

// Kill sends SIGKILL and waits until the process has exited.
func (p *Process) Kill() error {
	if err := p.Signal(syscall.SIGKILL); err != nil {
		return err
	}
	<-p.exited
	return nil
}

// Terminate sends SIGTERM, resumes the process if it is paused and returns its exit error. After
// timeout it kills the process and returns an error.
func (p *Process) Terminate(timeout time.Duration) error {
	if err := errors.Join(p.Signal(syscall.SIGTERM), p.Signal(syscall.SIGCONT)); err != nil {
		return err
	}
	select {
	case <-p.exited:
		return p.exitErr
	case <-time.After(timeout):
		return errors.Join(fmt.Errorf("process %d did not exit within %v of SIGTERM", p.ID(), timeout), p.Kill())
	}
}
