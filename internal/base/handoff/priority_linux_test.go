package handoff

import (
	"runtime"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

func TestThreadHasItsPriorityAgainAfterARaise(t *testing.T) {
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	// The system call returns 20 minus the nice value.
	getRawPriority := func() int {
		rawPriority, err := unix.Getpriority(unix.PRIO_PROCESS, 0)
		require.NoError(t, err)
		return rawPriority
	}
	initial := getRawPriority()
	isPermitted := unix.Setpriority(unix.PRIO_PROCESS, 0, 20-initial-priorityIncrease) == nil
	expected := getRawPriority()
	require.Equal(t, isPermitted && initial < 40, expected > initial)
	require.NoError(t, unix.Setpriority(unix.PRIO_PROCESS, 0, 20-initial))

	restore := raisePriority()
	require.Equal(t, expected, getRawPriority())
	restore()
	require.Equal(t, initial, getRawPriority())
}
