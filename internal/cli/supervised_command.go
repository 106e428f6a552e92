//go:build linux

package cli

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"time"

	"github.com/rookline/lockcell/client"
	"github.com/rookline/lockcell/internal/cli/supervisor"
	"github.com/rookline/lockcell/internal/protocol/wire"
)

// This file has what "lock" and "shards run" share.

const (
	deadlineUpdateInterval = 50 * time.Millisecond
	grantCheckTimeout      = 250 * time.Millisecond
)

func validateLeaseFlag(lease time.Duration) error {
	if lease < wire.MinSessionLease || lease > wire.MaxSessionLease {
		return newUsageError("--lease is %v, expected %v to %v", lease, wire.MinSessionLease, wire.MaxSessionLease)
	}
	return nil
}

func formatDefaultSessionName() string {
	hostName, _ := os.Hostname() // The name is informational.
	return fmt.Sprintf("%s:%d", hostName, os.Getpid())
}

func findCommand(commandLine []string) (*exec.Cmd, error) {
	executable, err := exec.LookPath(commandLine[0])
	if errors.Is(err, exec.ErrNotFound) || errors.Is(err, fs.ErrNotExist) {
		return nil, &exitError{code: exitCommandNotFound, cause: err}
	} else if err != nil && !errors.Is(err, exec.ErrDot) { // A shell also searches a relative directory in PATH.
		return nil, &exitError{code: exitCannotExecute, cause: err}
	}
	return &exec.Cmd{Path: executable, Args: commandLine}, nil
}

// buildEnvironment returns the environment of COMMAND: that of this process, its connection flags and extraFlags.
func (i *invocation) buildEnvironment(extraFlags map[string]string) []string {
	values := map[string]string{}
	maps.Copy(values, extraFlags)
	// A nested command may have another working directory.
	for flagName, path := range map[string]string{"tls-ca": i.tls.caFile, "tls-cert": i.tls.certificateFile, "tls-key": i.tls.keyFile} {
		if directory, err := os.Getwd(); err == nil && path != "" && !filepath.IsAbs(path) {
			path = directory + "/" + path // filepath.Join would resolve ".." wrongly after a symbolic link.
		}
		values[flagName] = path
	}
	if !usesDefaultEndpoints(i.command) {
		values["endpoints"] = strings.Join(i.config.Endpoints, ",")
	}
	environment := append(os.Environ(), fmt.Sprint(insecureClientVariable, "=", i.config.Insecure))
	for flagName, value := range values {
		if value != "" {
			environment = append(environment, getVariableName(flagName)+"="+value)
		}
	}
	return environment
}

func (i *invocation) isGrantCurrent(path string, sequencer client.Sequencer) bool {
	ctx, cancel := context.WithTimeout(context.WithoutCancel(i.ctx), grantCheckTimeout)
	defer cancel()
	return i.cell.CheckSequencer(ctx, path, sequencer) == nil
}

// convertCommandResult returns the exit status of COMMAND as an error.
func (i *invocation) convertCommandResult(result *supervisor.Result) error {
	if result.OrphanCount > 0 && !i.isJSON {
		i.printNote("ended %d of the command's processes, which were still running after its exit", result.OrphanCount)
	}
	switch {
	case result.StartError != "":
		return &exitError{code: exitCannotExecute, cause: errors.New(result.StartError)}
	case result.Status.Signaled():
		return &exitError{code: exitSignalBase + int(result.Status.Signal())}
	default:
		return &exitError{code: result.Status.ExitStatus()}
	}
}
