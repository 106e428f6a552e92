package supervisor

import (
	"encoding/json"
	"os"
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
	self, err := os.FindProcess(os.Getpid())
	require.NoError(t, err)
	return &Process{socket: holderEnd, supervisor: self}, supervisorEnd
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
	require.Equal(t, syscall.SIGINT, received.Signal.Number)
}
