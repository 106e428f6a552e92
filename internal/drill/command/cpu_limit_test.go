package command_test

import (
	"strings"
	"syscall"
	"testing"

	"github.com/prometheus/procfs"
	"github.com/stretchr/testify/require"
)

func TestUnlimitCPUAppliesToStoppedReplica(t *testing.T) {
	t.Parallel()
	runner := startRunner(t, "startnodes 1; spawn read 1 rate=1000; limitcpu 1000 measure=1s; stopnode r1; unlimitcpu; revivenode; wait 10m")
	if runner.waitForOutput("> wait 10m|create a cgroup") == "create a cgroup" {
		t.Skip("this process cannot create cgroups")
	}
	defer func() {
		require.NoError(t, runner.Signal(syscall.SIGTERM)) // Unlike SIGKILL, it lets the runner delete its cgroups.
		require.Error(t, runner.Wait())
	}()
	readCgroups := func(process procfs.Proc) []procfs.Cgroup {
		cgroups, err := process.Cgroups()
		require.NoError(t, err)
		return cgroups
	}
	self, err := procfs.Self()
	require.NoError(t, err)
	var actual []procfs.Cgroup
	for commandLine, process := range runner.listDescendants() {
		if strings.Contains(commandLine, " serve ") {
			actual = readCgroups(process)
		}
	}
	require.Equal(t, readCgroups(self), actual)
}
