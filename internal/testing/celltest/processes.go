package celltest

import (
	"cmp"
	"context"
	"flag"
	"fmt"
	"os/exec"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/rookline/lockcell/client"
	"github.com/rookline/lockcell/internal/server/localcell"
)

var isFullSize = flag.Bool("full-size", false,
	"use production sizes and permit no election under overload, which requires an idle machine")

// SelectSize returns full with the flag -full-size, and otherwise reduced.
func SelectSize[T any](reduced, full T) T {
	if *isFullSize {
		return full
	}
	return reduced
}

// StartProcesses is Start with Options.InjectsFaults, for a parallel test that -short skips, because the race detector
// does not observe other processes.
func StartProcesses(t *testing.T, options Options) *Cell {
	t.Helper()
	if testing.Short() {
		t.Skip("the test only drives other processes")
	}
	t.Parallel()
	options.InjectsFaults = true
	return Start(t, options)
}

// KillReplicas sends SIGKILL to each of replicas.
func KillReplicas(t testing.TB, replicas ...*localcell.Replica) {
	t.Helper()
	for _, replica := range replicas {
		require.NoError(t, replica.Kill())
	}
}

// StartReplicas starts each of replicas with its previous command line, and waits until they listen.
func StartReplicas(t testing.TB, replicas ...*localcell.Replica) {
	t.Helper()
	for _, replica := range replicas {
		require.NoError(t, replica.Start())
	}
	for _, replica := range replicas {
		require.NoError(t, replica.WaitUntilListening(NewContext(t)))
	}
}

// RequireUnavailable requires that none of replicas answers a read for twice the longest wait of a cold start.
func RequireUnavailable(t testing.TB, replicas ...*localcell.Replica) {
	t.Helper()
	const duration = 4 * time.Second
	var readers sync.WaitGroup
	for _, replica := range replicas {
		reader := ConnectClient(t, replica.ClientAddress)
		readers.Go(func() {
			ctx, cancel := context.WithTimeout(t.Context(), duration)
			defer cancel()
			_, err := reader.Get(ctx, "/absent")
			assert.ErrorIs(t, err, client.ErrNotExecuted, "replica %s", replica.Name)
		})
	}
	readers.Wait()
}

// RunCommand runs the lockcell binary against cell, as an operator, and returns its standard output and error.
func RunCommand(t testing.TB, cell *Cell, arguments ...string) (string, error) {
	t.Helper()
	command := exec.CommandContext(NewContext(t), GetBinary(t), arguments...)
	command.Env = []string{"LOCKCELL_ENDPOINTS=" + strings.Join(cell.Endpoints(), ",")}
	if files := cell.OperatorFiles; cell.Authority != nil {
		command.Env = append(command.Env, "LOCKCELL_TLS_CA="+files.CA, "LOCKCELL_TLS_CERT="+files.Certificate,
			"LOCKCELL_TLS_KEY="+files.Key)
	}
	startedAt := time.Now()
	output, err := command.CombinedOutput()
	t.Logf("%s: lockcell %v took %v", startedAt.Format(time.StampMilli), arguments, time.Since(startedAt))
	require.NotEqual(t, -1, command.ProcessState.ExitCode(), "lockcell %v did not exit: %v: %s", arguments, err, output)
	if err != nil {
		err = fmt.Errorf("lockcell %s: %w: %s", strings.Join(arguments, " "), err, output)
	}
	return string(output), err
}

// RequireCommand is like RunCommand, but requires success.
func RequireCommand(t testing.TB, cell *Cell, arguments ...string) string {
	t.Helper()
	output, err := RunCommand(t, cell, arguments...)
	require.NoError(t, err)
	return output
}

// WaitForCurrentIndex waits until each of replicas has applied all that any of them had at the call.
func WaitForCurrentIndex[Replica StatusSource](t testing.TB, replicas []Replica) {
	t.Helper()
	ctx := NewContext(t)
	var expectedIndex uint64
	WaitUntil(t, func() error {
		var indexes []uint64
		for _, member := range replicas {
			status, err := member.GetStatus(ctx)
			if err != nil {
				return err
			}
			indexes = append(indexes, status.AppliedIndex)
		}
		if expectedIndex = cmp.Or(expectedIndex, slices.Max(indexes)); slices.Min(indexes) < expectedIndex {
			return fmt.Errorf("the applied indexes are %v, expected at least %d", indexes, expectedIndex)
		}
		return nil
	})
}
