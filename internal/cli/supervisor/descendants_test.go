package supervisor

import (
	"os/exec"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"
)

func startSleep(t *testing.T) (*processTable, *exec.Cmd, processIdentity) {
	t.Helper()
	command := exec.CommandContext(t.Context(), "sleep", "60")
	require.NoError(t, command.Start())
	table, err := openProcessTable()
	require.NoError(t, err)
	descendants := table.listDescendants()
	require.Len(t, descendants, 1)
	require.Equal(t, command.Process.Pid, descendants[0].id)
	return table, command, descendants[0]
}

func requireNotKilled(t *testing.T, table *processTable, command *exec.Cmd, process processIdentity) {
	t.Helper()
	table.signalProcesses([]processIdentity{process}, syscall.SIGTERM)
	require.EqualError(t, command.Wait(), "signal: terminated")
}

func TestProcessWithAReusedIDGetsNoSignal(t *testing.T) {
	table, command, process := startSleep(t)
	predecessor := process
	predecessor.startTime--
	table.signalProcesses([]processIdentity{predecessor}, syscall.SIGKILL)
	requireNotKilled(t, table, command, process)
}

func TestProcessThatAListingMissedIsNotKilled(t *testing.T) {
	table, command, process := startSleep(t)
	killer := make(exitKiller)
	killer.setProcesses([]processIdentity{process})
	killer.setProcesses(nil)
	require.Empty(t, killer)
	requireNotKilled(t, table, command, process)
}

func TestBothWaysOfListingFindAChild(t *testing.T) {
	table, command, process := startSleep(t)
	require.Equal(t, []processIdentity{process}, table.listDescendants())
	require.Empty(t, table.listDescendants(process))
	table.hasChildrenFiles = false
	require.Equal(t, []processIdentity{process}, table.listDescendants())
	requireNotKilled(t, table, command, process)
}
