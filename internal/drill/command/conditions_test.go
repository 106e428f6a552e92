package command_test

import (
	"fmt"
	"math"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/rookline/lockcell/internal/drill/history"
	"github.com/rookline/lockcell/internal/drill/network"
	"github.com/rookline/lockcell/internal/drill/report"
	"github.com/rookline/lockcell/internal/testing/celltest"
)

// The tests in this file assert lower bounds of times, which a busy machine cannot break.

const stoppedState = "T"

func skipWithoutNamespaces(t *testing.T) {
	t.Helper()
	router, err := network.NewRouter()
	if err != nil {
		t.Skip(err)
	}
	defer router.Close()
	host, err := router.AddHost()
	if err == nil {
		err = host.Run(func() error {
			shaper, err := network.NewShaper(host.Address)
			if err != nil {
				return err
			}
			return shaper.Close()
		})
	}
	if err != nil {
		t.Skip(err)
	}
}

// runOnEachNetwork calls test with the flags of a runner for each mechanism of network faults.
func runOnEachNetwork(t *testing.T, test func(t *testing.T, flags ...string)) {
	t.Helper()
	for _, mechanism := range []string{"proxy", "nftables"} {
		t.Run(mechanism, func(t *testing.T) {
			t.Parallel()
			if mechanism == "nftables" {
				skipWithoutNamespaces(t)
			}
			test(t, "--set", "network="+mechanism)
		})
	}
}

func TestDelayAppliesOnlyToItsZones(t *testing.T) {
	t.Parallel()
	// The first worker is in z1 with the only replica, and the second in z2. An hour's delay would prevent an answer.
	const text = "set zones 3; startnodes 1; delayzones z1 z3 1h; delayzones Z2 z1 50; " +
		"starttimer far; do read 2 count=3 keys=1; stoptimer far; delayzones z1 z2 1h; heal; do read 3"
	runOnEachNetwork(t, func(t *testing.T, flags ...string) {
		t.Helper()
		result := startRunner(t, text, flags...).requireVerdict(report.VerdictPassed)
		require.EqualValues(t, 9, result.Operations.Completed)
		require.GreaterOrEqual(t, result.Timers["far"].LatencyMs.P90, 100.0)
	})
}

func TestDelayBetweenMembersOfAnInventory(t *testing.T) {
	t.Parallel()
	tokenPath, inventory := createTokenFile(t), ""
	for _, line := range []string{"replica,worker % zone=east", "replica % zone=west"} {
		_, address := startAgent(t, tokenPath)
		inventory += strings.Replace(line, "%", address, 1) + "; "
	}
	runner := startRunner(t, "startnodes 2; delayzones east z2 20; do overwrite 1 count=3",
		"--token-file", tokenPath, "--inventory", writeFile(t, inventory))
	require.GreaterOrEqual(t, runner.requireVerdict(report.VerdictPassed).LatencyMs.P50, 40.0)
	run, err := history.LoadRun(runner.directory)
	require.NoError(t, err)
	require.Equal(t, map[string]string{"r1": "east", "r2": "west"}, run.ZoneByMember)
}

// zoneVisitor counts the operations that the workers of a fault's zone began and completed during it.
type zoneVisitor struct {
	run            *history.Run
	completedCount int
}

func (v *zoneVisitor) Visit(fileIndex, _ int, record *history.Record) {
	fault := v.run.Faults[0]
	isDuringFault := record.Sent > fault.Injected && record.Completed < fault.Repaired
	if v.run.Files[fileIndex].Zone == fault.Zone && record.Kind == history.KindMeasurement && isDuringFault {
		v.completedCount++
	}
}

func requireIsolatedZone(t *testing.T, outputDirectory string) {
	t.Helper()
	run, err := history.LoadRun(outputDirectory)
	require.NoError(t, err)
	require.NotEmpty(t, run.Faults[0].Zone)
	visitors, failures := history.Scan(t.Context(), outputDirectory, run, func() *zoneVisitor {
		return &zoneVisitor{run: run}
	})
	require.Empty(t, failures)
	for _, visitor := range visitors {
		require.Zero(t, visitor.completedCount)
	}
}

func TestFaultsOfAZoneIncludeItsWorkers(t *testing.T) {
	t.Parallel()
	const text = "set zones 3; set worker_processes 3; startnodes 3; spawn overwrite 9 rate=300; " +
		"starttimer cut; partition zone; waitprimary; wait 500; heal; stoptimer cut; waithealthy; " +
		"pausenode zone 100; wait 100; waithealthy; stopnode zone; waitprimary; revivenode"
	runOnEachNetwork(t, func(t *testing.T, flags ...string) {
		t.Helper()
		runner := startRunner(t, text, flags...)
		result := runner.requireVerdict(report.VerdictPassed)
		requireIsolatedZone(t, runner.directory)
		require.GreaterOrEqual(t, result.Failovers, 2)
		require.EqualValues(t, 3, result.WorkerCrashes)
		require.Positive(t, result.Timers["cut"].Operations.Excluded)
		require.Positive(t, result.Timers["cut"].Operations.Completed)
		require.Zero(t, result.Operations.Failed+result.Operations.Unfinished)
	})
}

func TestLinkLimitsDelayAnswers(t *testing.T) {
	t.Parallel()
	skipWithoutNamespaces(t)
	// Each task receives 500,000 bytes in over 333 packets.
	const read = "do read 1 count=5 keys=1 size=100000"
	runner := startRunner(t, "startnodes 1; "+read+"; limitlink r1 bytes=1000000; starttimer bytes; "+read+
		"; stoptimer bytes; limitlink r1 packets=666; starttimer packets; "+read+
		"; stoptimer packets; limitlink r1 bytes=1; heal; "+read)
	result := runner.requireVerdict(report.VerdictPassed)
	require.Greater(t, result.TimersMs["bytes"], 400.0)
	require.Greater(t, result.TimersMs["packets"], 400.0)
	require.EqualValues(t, 20, result.Operations.Completed)
	require.Zero(t, result.MajorityLossMs)
	run, err := history.LoadRun(runner.directory)
	require.NoError(t, err)
	require.Len(t, run.Machines, 1)
	var used history.Counters
	for _, process := range run.Machines[0].Processes {
		for _, sample := range process.Samples {
			used.Add(sample.Counters)
		}
	}
	require.Positive(t, used[history.SendQueueTime])
}

func TestDiskLimitLastsAcrossRestart(t *testing.T) {
	t.Parallel()
	result := startRunner(t, "startnodes 1; limitdisk r1 syncs=25; stopnode r1; revivenode; waithealthy; "+
		"starttimer syncs; do overwrite 1 count=10 keys=1; stoptimer syncs; limitdisk r1 bytes=1000000; "+
		"starttimer bytes; do overwrite 1 count=5 keys=1 size=100000; stoptimer bytes").
		requireVerdict(report.VerdictPassed)
	require.Greater(t, result.TimersMs["bytes"], 400.0)
	require.Greater(t, result.TimersMs["syncs"], 350.0)
}

// readReplicaState returns the letter of proc_pid_stat(5) for the state of the runner's only replica.
func readReplicaState(t *testing.T, runner *drillProcess) string {
	t.Helper()
	for commandLine, process := range runner.listDescendants() {
		if strings.Contains(commandLine, " serve ") {
			stat, err := process.Stat()
			require.NoError(t, err)
			return stat.State
		}
	}
	require.Fail(t, "the replica is not running")
	return ""
}

func TestSlowMemberIsStoppedAndResumed(t *testing.T) {
	t.Parallel()
	runner := startRunner(t, "startnodes 1; slownode r1 50 period=1s; stopnode r1; revivenode; wait 10m")
	runner.waitForOutput("> wait")
	for _, expectsStop := range []bool{true, false} {
		celltest.WaitUntil(t, func() error {
			if state := readReplicaState(t, runner); (state == stoppedState) != expectsStop {
				return fmt.Errorf("the replica has state %s", state)
			}
			return nil
		})
	}
}

func TestSlowMemberStaysPaused(t *testing.T) {
	t.Parallel()
	runner := startRunner(t, "startnodes 1; slownode r1 90 period=10; pausenode r1; wait 50; heal; wait 10m")
	runner.waitForOutput("> wait 10m")
	require.Equal(t, stoppedState, readReplicaState(t, runner))
}

func TestRateInPercentFollowsThePeak(t *testing.T) {
	t.Parallel()
	runner := startRunner(t, "startnodes 1; limitdisk r1 syncs=50; do overwrite 1 rate=max duration=500 keys=1; heal; "+
		"starttimer open; do overwrite 1 rate=400% duration=500 keys=1; stoptimer open")
	result := runner.requireVerdict(report.VerdictPassed)
	var peakRate float64
	_, err := fmt.Sscanf(runner.waitForOutput(`peak is \d+`), "peak is %f", &peakRate)
	require.NoError(t, err)
	require.Less(t, peakRate, 55.0)
	// The arrivals are Poisson, with a mean of twice peakRate.
	require.InDelta(t, 2*peakRate, result.Timers["open"].Operations.Completed, 10+6*math.Sqrt(2*peakRate))
}

func TestCommandReachesCellInNamespaces(t *testing.T) {
	t.Parallel()
	skipWithoutNamespaces(t)
	startRunner(t, "startnodes 1; limitlink r1 packets=10000; do command 1",
		"--", celltest.GetBinary(t), "put", "/from-command", writeFile(t, "value")).requireVerdict(report.VerdictPassed)
}

func TestNoNamespaceAgentSurvivesTheRunner(t *testing.T) {
	t.Parallel()
	skipWithoutNamespaces(t)
	for _, signal := range []syscall.Signal{syscall.SIGINT, syscall.SIGKILL} {
		runner := startRunner(t,
			"startnodes 1; spawn read 2; limitlink r1 bytes=1; limitdisk r1 syncs=1; slownode r1 1; wait 10m")
		runner.waitForOutput("> wait")
		require.NoError(t, runner.Signal(signal))
		require.Error(t, runner.Wait())
		runner.waitForNoDescendants()
		if signal == syscall.SIGINT {
			require.NoDirExists(t, filepath.Join(runner.directory, "data"))
		}
	}
}

func TestMissingPrivilegeEndsRunBeforeFirstStep(t *testing.T) {
	t.Parallel()
	command := exec.CommandContext(t.Context(), celltest.GetBinary(t), "drill", "run",
		writeFile(t, "startnodes 1; limitlink r1 packets=1"), "--output-dir", t.TempDir())
	// A user other than root in a new user namespace has no capability after exec.
	command.SysProcAttr = &syscall.SysProcAttr{
		Cloneflags:  syscall.CLONE_NEWUSER,
		UidMappings: []syscall.SysProcIDMap{{ContainerID: 1, HostID: os.Getuid(), Size: 1}},
		GidMappings: []syscall.SysProcIDMap{{ContainerID: 1, HostID: os.Getgid(), Size: 1}},
	}
	output, err := command.CombinedOutput()
	if command.ProcessState == nil {
		t.Skipf("user namespaces are not available: %v", err)
	}
	require.Error(t, err)
	require.Contains(t, string(output), "create a network namespace, which needs root")
	require.NotContains(t, string(output), "> startnodes")
}
