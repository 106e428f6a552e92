package supervisor

import (
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rookline/lockcell/internal/base/clock"
)

const testTimeout = 30 * time.Second

// superviseDuringListing supervises a command, and returns during a listing that lasts until the end of the test, because
// it reads a FIFO. output ends when the command exits.
func superviseDuringListing(t *testing.T, instructions <-chan instruction) (output *os.File) {
	t.Helper()
	const childrenPath, movedPath = "1/task/1/children", "moved"
	root, err := os.OpenRoot(t.TempDir())
	require.NoError(t, err)
	require.NoError(t, root.MkdirAll(filepath.Dir(childrenPath), 0o700))
	require.NoError(t, syscall.Mkfifo(filepath.Join(root.Name(), childrenPath), 0o600))
	output, commandOutput, err := os.Pipe()
	require.NoError(t, err)
	defer commandOutput.Close()
	require.NoError(t, output.SetReadDeadline(time.Now().Add(testTimeout)))
	command := exec.Command("sleep", "600") //nolint:noctx // The supervisor reaps it.
	command.Stdout = commandOutput
	require.NoError(t, command.Start())

	s := &supervisor{
		processes:    &processTable{root: root, selfID: 1, hasChildrenFiles: true},
		instructions: instructions, commandID: command.Process.Pid, leaseDeadlines: newDistantDeadlines(),
	}
	finished := make(chan struct{})
	go func() {
		defer close(finished)
		s.superviseDescendants(nil)
	}()
	writer, err := root.OpenFile(childrenPath, os.O_WRONLY, 0)
	require.NoError(t, err)
	t.Cleanup(func() {
		_, _ = command.Process.Kill(), output.Close()
		require.NoError(t, root.Rename(childrenPath, movedPath))
		for { // A listing that is still opening the FIFO needs another writer.
			require.NoError(t, writer.Close())
			select {
			case <-finished:
				return
			case <-time.After(pollInterval):
			}
			writer, err = root.OpenFile(movedPath, os.O_RDWR, 0)
			require.NoError(t, err)
		}
	})
	return output
}

func newDistantDeadlines() Deadlines {
	return Deadlines{TerminateAt: clock.Now() + time.Hour, KillAt: clock.Now() + time.Hour}
}

func TestSlowListingDelaysNoDeadline(t *testing.T) {
	for name, causeKill := range map[string]func(chan<- instruction){
		"holder dies": func(instructions chan<- instruction) { close(instructions) },
		"lease ends": func(instructions chan<- instruction) {
			instructions <- instruction{Deadlines: Deadlines{TerminateAt: clock.Now(), KillAt: clock.Now() + pollInterval}}
		},
	} {
		t.Run(name, func(t *testing.T) {
			const backlogCount = 1000
			instructions := make(chan instruction, backlogCount+1)
			output := superviseDuringListing(t, instructions)
			for range backlogCount {
				instructions <- instruction{Deadlines: newDistantDeadlines(), Signal: receivedSignal{Number: syscall.SIGUSR1}}
			}
			causeKill(instructions)
			_, err := io.ReadAll(output)
			require.NoError(t, err, "the command is still running")
		})
	}
}

func TestEachLeaseEndHasOneSIGTERM(t *testing.T) {
	s := &supervisor{monitor: new(descendantMonitor)}
	countTerminations := func(terminateDelay, killDelay time.Duration) int {
		s.leaseDeadlines = Deadlines{TerminateAt: clock.Now() + terminateDelay, KillAt: clock.Now() + killDelay}
		s.enforceDeadlines()
		return len(s.monitor.callbacks)
	}
	require.Equal(t, 1, countTerminations(0, time.Hour))
	// The holder's estimates of one deadline differ.
	require.Equal(t, 1, countTerminations(time.Minute, time.Hour))
	require.Equal(t, 1, countTerminations(0, time.Hour))
	// The lease is renewed, and ends again.
	require.Equal(t, 1, countTerminations(2*time.Hour, 3*time.Hour))
	require.Equal(t, 2, countTerminations(0, time.Hour))
}
