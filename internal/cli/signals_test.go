package cli

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"os"
	"os/signal"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/spf13/cobra"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/rookline/lockcell/client"
	"github.com/rookline/lockcell/internal/cli/mirrordirectory"
	"github.com/rookline/lockcell/internal/testing/celltest"
)

func newTerminatedContext() context.Context {
	ctx, cancel := context.WithCancelCause(context.Background())
	cancel(&signalError{signal: syscall.SIGTERM})
	return ctx
}

// unpropagatedContext is cancelled, but its children are not yet.
type unpropagatedContext struct{ context.Context }

func (unpropagatedContext) Done() <-chan struct{} { return nil }

func newTestInvocation(ctx context.Context) *invocation {
	command := new(cobra.Command)
	command.SetOut(io.Discard)
	command.SetErr(io.Discard)
	return &invocation{ctx: ctx, command: command, printer: newPrinter(command), timeout: celltest.Timeout}
}

// newTestMirrorJob returns a job that mirrors /tree to directory.
func newTestMirrorJob(ctx context.Context, t *testing.T, cell *celltest.Cell, directory string, commandLine ...string) *mirrorJob {
	t.Helper()
	mirror, err := celltest.ConnectClient(t, cell.Endpoints()...).Mirror(celltest.NewContext(t), "/tree")
	require.NoError(t, err)
	t.Cleanup(mirror.Close)
	output, err := mirrordirectory.Open(directory, mirrordirectory.Options{Path: "/tree"})
	require.NoError(t, err)
	t.Cleanup(output.Close)
	hook, err := newMirrorHook(commandLine, directory, celltest.Timeout)
	require.NoError(t, err)
	return &mirrorJob{invocation: newTestInvocation(ctx), mirror: mirror, directory: output, hook: hook}
}

func TestMirrorIgnoresRoutineFailureThatRacesWithSIGTERM(t *testing.T) {
	t.Parallel()
	cell, _ := startTestCell(t, celltest.Options{ReplicaCount: 1})
	ctx := unpropagatedContext{newTerminatedContext()}
	job := newTestMirrorJob(ctx, t, cell, t.TempDir(), "false")
	job.snapshot = job.mirror.ReadCached()
	require.NoError(t, ignoreTermination(ctx, job.followChange()))
	job.isHookDue = true
	require.NoError(t, ignoreTermination(ctx, job.maybeRunHook(mirrordirectory.Status{})))
}

func TestInterruptedCommandDoesNotReportAnUnavailableCell(t *testing.T) {
	t.Parallel()
	_, runner := startTestCell(t, celltest.Options{ReplicaCount: 1})
	for _, commandLine := range []string{
		"status", "confirm-disks", "init", "top", "member list", "member check-stop r1", "get /a", "watch /a --count=1", "lock /l -- true",
	} {
		var output strings.Builder
		exitCode := Run(newTerminatedContext(), runner.withFlags(strings.Fields(commandLine)...).flags, nil, io.Discard, &output)
		assert.Equal(t, exitSignalBase+int(syscall.SIGTERM), exitCode, "%s: %s", commandLine, &output)
	}
}

func TestInterruptedAcquireWithUnknownOutcomeReportsTheSignal(t *testing.T) {
	command := new(cobra.Command)
	command.SetErr(io.Discard)
	err := convertAcquireError(fmt.Errorf("%w: %w", client.ErrOutcomeUnknown, context.Canceled))
	require.Equal(t, exitSignalBase+int(syscall.SIGTERM), reportError(newTerminatedContext(), command, err))
}

// interruptedInput ends because of a signal, which cancels the context only later.
type interruptedInput struct{ cancel context.CancelCauseFunc }

func (r interruptedInput) Read([]byte) (int, error) {
	time.AfterFunc(200*time.Millisecond, func() { r.cancel(&signalError{signal: syscall.SIGTERM}) })
	return 0, cmp.Or(raiseSignal(syscall.SIGTERM), io.EOF)
}

func TestPutStoresNoInputThatASignalHasTruncated(t *testing.T) {
	_, runner := startTestCell(t, celltest.Options{ReplicaCount: 1})
	signals := make(chan os.Signal, 1)
	signal.Notify(signals, syscall.SIGTERM)
	defer signal.Stop(signals)
	ctx, cancel := context.WithCancelCause(t.Context())
	input := io.MultiReader(strings.NewReader("first half"), interruptedInput{cancel})
	require.Equal(t, exitSignalBase+int(syscall.SIGTERM), Run(ctx, runner.withFlags("put", "/a").flags, input, io.Discard, io.Discard))
	runner.run("get", "/a").requireExit(exitNotFound, "")
}
