// Package launcher runs one copy of the user's command in a drill.
//
// A copy is often a tree of processes, such as a shell and its children. A launcher process is their
// subreaper, so that a fault reaches all of them and none survives the runner.
//
//	runner (Process) --signals on standard input--> launcher (Run) --> command
package launcher

import (
	"bytes"
	"cmp"
	"fmt"
	"io"
	"os"
	"os/exec"
	"syscall"

	"github.com/rookline/lockcell/internal/cli/supervisor"
)

// Subcommand is the hidden subcommand of "drill" that must call Run.
const Subcommand = "launch"

// Run is the main function of a launcher process. It prints the wait status of the command.
func Run(commandLine []string) error {
	command := exec.Command(commandLine[0], commandLine[1:]...)
	command.Stdout, command.Stderr = os.Stderr, os.Stderr
	status, err := supervisor.RunTree(command, os.Stdin)
	if err == nil {
		_, err = fmt.Println(uint32(status))
	}
	return err
}

// Process is the runner's handle of a copy.
type Process struct {
	launcher *exec.Cmd
	signals  io.Writer
	status   bytes.Buffer
}

// Start starts commandLine with exactly environment, and appends its output to logPath.
func Start(commandLine, environment []string, logPath string) (*Process, error) {
	logFile, err := os.OpenFile(logPath, os.O_CREATE|os.O_WRONLY|os.O_APPEND, 0o644)
	if err != nil {
		return nil, err
	}
	defer logFile.Close()
	p := new(Process)
	p.launcher = &exec.Cmd{
		Path: "/proc/self/exe", Args: append([]string{os.Args[0], "drill", Subcommand}, commandLine...),
		Env: environment, Stdout: &p.status, Stderr: logFile, SysProcAttr: &syscall.SysProcAttr{Setsid: true},
	}
	p.signals, err = p.launcher.StdinPipe()
	if err != nil {
		return nil, err
	}
	return p, p.launcher.Start()
}

// SendSignal sends signal to every process of the copy. It does nothing once the copy has ended.
func (p *Process) SendSignal(signal syscall.Signal) { fmt.Fprintln(p.signals, int(signal)) }

// Wait returns the status of the command after all processes of the copy have ended. Call it once.
func (p *Process) Wait() (status syscall.WaitStatus, err error) {
	waitErr := p.launcher.Wait()
	if _, err := fmt.Fscan(&p.status, &status); err != nil {
		return 0, fmt.Errorf("its launcher failed: %w", cmp.Or(waitErr, err))
	}
	return status, nil
}
