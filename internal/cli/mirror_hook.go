package cli

import (
	"context"
	"fmt"
	"io"
	"os/exec"
	"path/filepath"
	"syscall"
	"time"

	"github.com/rookline/lockcell/internal/cli/mirrordirectory"
)

// hookKillDelay is the longest time between SIGTERM and SIGKILL.
const hookKillDelay = 5 * time.Second

// mirrorHook is the COMMAND that a mirror runs after each version.
type mirrorHook struct {
	arguments []string
	// directory is the absolute path of the mirror's DIRECTORY.
	directory string
	timeout   time.Duration
}

// newMirrorHook returns nil if arguments is empty.
func newMirrorHook(arguments []string, directory string, timeout time.Duration) (*mirrorHook, error) {
	if timeout <= 0 {
		return nil, newUsageError("--command-timeout is %v, expected a positive duration", timeout)
	}
	if len(arguments) == 0 {
		return nil, nil
	}
	if _, err := exec.LookPath(arguments[0]); err != nil {
		return nil, newUsageError("COMMAND: %w", err)
	}
	directory, err := filepath.Abs(directory)
	return &mirrorHook{arguments: arguments, directory: directory, timeout: timeout}, err
}

// run returns when COMMAND has exited. If ctx ends or h.timeout passes before, it ends the process group of COMMAND.
func (h *mirrorHook) run(ctx context.Context, status mirrordirectory.Status, stdout, stderr io.Writer) error {
	ctx, cancel := context.WithTimeoutCause(ctx, h.timeout, fmt.Errorf("it exceeded --command-timeout %v", h.timeout))
	defer cancel()
	command := exec.CommandContext(ctx, h.arguments[0], h.arguments[1:]...)
	command.Env = append(command.Environ(),
		fmt.Sprintf("LOCKCELL_MIRROR_REVISION=%d", status.Revision),
		"LOCKCELL_MIRROR_DIRECTORY="+filepath.Join(h.directory, status.Directory))
	command.Stdout, command.Stderr = stdout, stderr
	command.SysProcAttr = &syscall.SysProcAttr{Setpgid: true}
	command.Cancel = func() error { return syscall.Kill(-command.Process.Pid, syscall.SIGTERM) }
	command.WaitDelay = hookKillDelay
	err := command.Start()
	if err == nil {
		defer killGroupAtExit(command.Process.Pid)()
		err = command.Wait()
	}
	if err == nil {
		return nil
	}
	if ctx.Err() != nil && command.Process != nil {
		_ = syscall.Kill(-command.Process.Pid, syscall.SIGKILL) // The group is usually empty.
		err = context.Cause(ctx)
	}
	return fmt.Errorf("COMMAND %q failed for revision %d: %w", h.arguments[0], status.Revision, err)
}
