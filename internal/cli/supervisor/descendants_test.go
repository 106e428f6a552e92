package supervisor

import (
	"os"
	"os/exec"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"
)

func startSleep(t *testing.T) (*exec.Cmd, processIdentity) {
	t.Helper()
	command := exec.CommandContext(t.Context(), "sleep", "60")
	require.NoError(t, command.Start())
	process, err := identifyProcess(command.Process.Pid)
	require.NoError(t, err)
	return command, process
}

func requireNotKilled(t *testing.T, command *exec.Cmd, process processIdentity) {
	t.Helper()
	signalProcesses([]processIdentity{process}, syscall.SIGTERM)
	require.EqualError(t, command.Wait(), "signal: terminated")
}

func TestProcessWithAReusedIDGetsNoSignal(t *testing.T) {
	command, process := startSleep(t)
	signalProcesses([]processIdentity{{id: process.id, startTime: process.startTime - 1}}, syscall.SIGKILL)
	requireNotKilled(t, command, process)
}

func TestProcessThatAListingMissedIsNotKilled(t *testing.T) {
	command, process := startSleep(t)
	killer := make(exitKiller)
	killer.setProcesses([]processIdentity{process})
	killer.setProcesses(nil)
	require.Empty(t, killer)
	requireNotKilled(t, command, process)
}

func TestBothWaysOfListingFindAChild(t *testing.T) {
	command, process := startSleep(t)
	require.Equal(t, []processIdentity{process}, listDescendants())
	require.Empty(t, listDescendants(process))
	require.Equal(t, []int{process.id}, scanAllProcesses()[os.Getpid()])
	requireNotKilled(t, command, process)
}
