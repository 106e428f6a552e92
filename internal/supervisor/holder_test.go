package supervisor

import (
	"encoding/json"
	"os"
	"os/exec"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"
)

// newTestProcess returns a Process whose instructions arrive at supervisorEnd.
func newTestProcess(t *testing.T) (process *Process, supervisorEnd *os.File) {
	t.Helper()
	supervisorEnd, holderEnd, err := os.Pipe()
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, holderEnd.Close()) })
	return &Process{socket: holderEnd}, supervisorEnd
}

func TestPassedDeadlineKillsTheGroupOnlyWhileTheSupervisorExists(t *testing.T) {
	for hasSupervisorExited, expected := range map[bool]string{false: "signal: killed", true: "signal: terminated"} {
		group := exec.CommandContext(t.Context(), "sleep", "60")
		group.SysProcAttr = &syscall.SysProcAttr{Setpgid: true}
		require.NoError(t, group.Start())
		process, supervisorEnd := newTestProcess(t)
		defer supervisorEnd.Close()
		process.processGroupID.Store(int64(group.Process.Pid))
		if hasSupervisorExited {
			require.NoError(t, supervisorEnd.Close())
		}
		process.Update(Deadlines{}, 0)
		require.NoError(t, group.Process.Signal(syscall.SIGTERM))
		require.EqualError(t, group.Wait(), expected)
	}
}

func TestSignalSurvivesAFailedSend(t *testing.T) {
	process, supervisorEnd := newTestProcess(t)
	defer supervisorEnd.Close()
	holderEnd := process.socket
	process.socket = supervisorEnd // It is not writable.
	process.Update(Deadlines{}, syscall.SIGINT)
	process.socket = holderEnd
	process.Update(Deadlines{}, 0)
	var received instruction
	require.NoError(t, json.NewDecoder(supervisorEnd).Decode(&received))
	require.Equal(t, syscall.SIGINT, received.Signal)
}
