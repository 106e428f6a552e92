package supervisor

import (
	"os"
	"os/exec"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rookline/lockcell/internal/base/clock"
)

func TestKnownDescendantIsKilledWithoutReadingProc(t *testing.T) {
	table, command, _ := startSleep(t)
	monitor := &descendantMonitor{processes: table, killer: make(exitKiller)}
	monitor.refreshDescendants()
	defer monitor.killer.setProcesses(nil)
	var err error
	table.root, err = os.OpenRoot(t.TempDir())
	require.NoError(t, err)

	s := &supervisor{processes: table, monitor: monitor, exitTime: clock.Now()}
	s.killKnownDescendants()
	require.NoError(t, command.Process.Signal(syscall.SIGTERM))
	require.EqualError(t, command.Wait(), "signal: killed")
}

func TestSIGTERMDoesNotWaitForASlowListing(t *testing.T) {
	table, known, _ := startSleep(t)
	monitor := &descendantMonitor{processes: table, killer: make(exitKiller)}
	monitor.refreshDescendants()
	monitor.lastListingDuration = time.Second
	s := &supervisor{processes: table, monitor: monitor, leaseDeadlines: Deadlines{KillAt: clock.Now() + time.Hour}}
	unlisted, cleanup := exec.CommandContext(t.Context(), "sleep", "60"), exec.CommandContext(t.Context(), "sleep", "60")
	require.NoError(t, unlisted.Start())
	time.Sleep(startTimeUnit)

	s.enforceDeadlines()
	require.EqualError(t, known.Wait(), "signal: terminated")

	require.NoError(t, cleanup.Start())
	monitor.callbacks[0](table.listDescendants())
	require.EqualError(t, unlisted.Wait(), "signal: terminated")
	require.NoError(t, cleanup.Process.Kill())
	require.EqualError(t, cleanup.Wait(), "signal: killed")
}

func TestDescendantWithoutAPipeIsKilledThroughItsProcessGroup(t *testing.T) {
	leader, member := exec.CommandContext(t.Context(), "sleep", "60"), exec.CommandContext(t.Context(), "sleep", "60")
	leader.SysProcAttr = &syscall.SysProcAttr{Setpgid: true}
	require.NoError(t, leader.Start())
	table, err := openProcessTable()
	require.NoError(t, err)
	monitor := &descendantMonitor{processes: table, killer: make(exitKiller)}
	monitor.refreshDescendants()
	defer monitor.killer.setProcesses(nil)
	member.SysProcAttr = &syscall.SysProcAttr{Setpgid: true, Pgid: leader.Process.Pid}
	require.NoError(t, member.Start())

	monitor.killLastListing()
	require.NoError(t, member.Process.Signal(syscall.SIGTERM))
	require.EqualError(t, leader.Wait(), "signal: killed")
	require.EqualError(t, member.Wait(), "signal: killed")
}
