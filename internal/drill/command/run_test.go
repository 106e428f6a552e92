package command_test

import (
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/rookline/lockcell/client"
	"github.com/rookline/lockcell/internal/drill/agent"
	"github.com/rookline/lockcell/internal/drill/report"
	"github.com/rookline/lockcell/internal/network/pki"
	"github.com/rookline/lockcell/internal/testing/celltest"
)

// blockedScript prints "> wait" and then keeps a paused replica, proxies and workers alive.
const blockedScript = "startnodes 3; spawn read 4; partition backup; pausenode last; wait 600000"

func TestOriginalLanguageAndRepeatedCheck(t *testing.T) {
	t.Parallel()
	runner := startRunner(t, "startnodes 3; starttimer total; repeat 2; stopnode primary; do createfile 15; revivenode; wait 10; endrepeat; stoptimer total")
	result := runner.requireVerdict(report.VerdictPassed)
	require.GreaterOrEqual(t, result.Failovers, 2)
	require.EqualValues(t, 30, result.AuditedFiles)
	require.Positive(t, result.TimersMs["total"])

	checkHistory := func() error { return exec.Command(celltest.GetBinary(t), "drill", "check", runner.directory).Run() }
	require.NoError(t, checkHistory())
	require.NoError(t, os.Remove(filepath.Join(runner.directory, agent.FormatHistoryPath(1))))
	require.Error(t, checkHistory())
}

func TestEveryFaultOfThePrimaryCausesFailover(t *testing.T) {
	t.Parallel()
	text := "set tls true; startnodes 3; preloadfiles 50; spawn dispatch 12 crash_interval=0; spawn counter 2 protocol=http; wait 500"
	faults := []string{
		"stopnode primary", "stopnode primary mode=term", "stopnode primary mode=silent", "pausenode primary",
		"partition primary", "partition primary oneway=out", "partition primary clients=cut", "transferprimary",
	}
	for _, fault := range faults {
		text += "; " + fault + "; waitprimary; heal; resumenode all; revivenode all; waithealthy"
	}
	runner := startRunner(t, text+"; profilenode any 0 kind=heap; disconnectworkers all; pauseworkers 1 100; stopworkers 1; wait 1000")
	result := runner.requireVerdict(report.VerdictPassed)
	require.GreaterOrEqual(t, result.Failovers, len(faults))
	require.Zero(t, result.Operations.Failed+result.Operations.Unfinished)
	require.EqualValues(t, 1, result.WorkerCrashes)
	require.Positive(t, result.Reconnects)
	require.Positive(t, result.Resources.Goroutines.Peak)
	require.Positive(t, result.Resources.HeapBytes.Peak)
	require.Positive(t, result.MachineDetails[0].Usage.GetBusyCores())
	require.Len(t, result.MachineDetails[0].Processes, 4)
	require.True(t, slices.ContainsFunc(result.Members, func(m report.MemberUsage) bool { return m.LatencyMs.Count > 0 }))
	require.Equal(t, "preload", result.RunPhases[0].Name)
	profiles, err := os.ReadDir(filepath.Join(runner.directory, "profiles"))
	require.NoError(t, err)
	require.Len(t, profiles, 1)
}

func TestLatencyOfSampledOperationsIsSplit(t *testing.T) {
	t.Parallel()
	result := startRunner(t, "startnodes 3; do overwrite 20 count=30").requireVerdict(report.VerdictPassed)
	writes := result.LatencyBreakdownMs["write"]
	require.Positive(t, writes.Count)
	require.Positive(t, writes.Typical["quorum"]+writes.Typical["sync"])
	require.Zero(t, writes.Typical["unsplit"])
}

func TestReplacementAndResizeOfAShardGroupAreMeasured(t *testing.T) {
	t.Parallel()
	result := startRunner(t, "startnodes 3; spawn shards 4 shards=8 crash_interval=0 handover_interval=0; replaceshardworkers 200; stopnode primary; resizeshards 9").
		requireVerdict(report.VerdictPassed)
	require.Equal(t, 8, result.Shards.Count)
	require.GreaterOrEqual(t, result.Shards.Moves, 1)
	require.Positive(t, result.Shards.PlannedMoveMs.Max)
	require.EqualValues(t, 1, result.Shards.FirstOwnerMs.Count)
}

func TestDiskFaultsAndMembershipChanges(t *testing.T) {
	t.Parallel()
	text := "startnodes 3; spawn overwrite 4"
	for _, disk := range []string{"old", "empty", "keep", "rollback", "corrupt"} {
		text += "; wait 200; stopnode r1; revivenode disk=" + disk + "; waithealthy"
	}
	result := startRunner(t, text+"; removenode primary; addnode").requireVerdict(report.VerdictPassed)
	require.Equal(t, 6, result.RestartMs.Count)
}

func TestRepairOfNamedReplica(t *testing.T) {
	t.Parallel()
	runner := startRunner(t, "startnodes 3; do createfile 1; stopnode r1; stopnode r2; revivenode r2; wait 0.1s; revivenode r2")
	runner.requireVerdict(report.VerdictInconclusive)
	require.Contains(t, runner.readOutput(), "revive r2 (disk=keep)")
	require.Contains(t, runner.readOutput(), "input:7: replica r2 is not stopped")
}

func TestTransferAvoidsUnreachableBackup(t *testing.T) {
	t.Parallel()
	text := "startnodes 3; do createfile 1; degradelink backup delay=100s; repeat 3; transferprimary; endrepeat; heal; stopnode all"
	startRunner(t, text).requireVerdict(report.VerdictPassed)
}

func TestFalseExpectationFails(t *testing.T) {
	t.Parallel()
	startRunner(t, "startnodes 1; do createfile 1; expect failovers >= 1").requireVerdict(report.VerdictFailed)
}

func TestRunWithoutEvidenceDoesNotPass(t *testing.T) {
	t.Parallel()
	startRunner(t, "startnodes 1; expect latency_ms.p99 < 5").requireVerdict(report.VerdictInconclusive)
	startRunner(t, "startnodes 1; do createfile 1; spawn read 1; stopworkers all; pauseworkers all 10").requireVerdict(report.VerdictInconclusive)
	result := startRunner(t, "startnodes 1; spawn read 2 rate=200 warmup=600000 drain=100; stopnode all; wait 500; join; expect operations.failed == 0").
		requireVerdict(report.VerdictInconclusive)
	require.Positive(t, result.Operations.Unfinished)
	require.Equal(t, report.VerdictInconclusive, result.Expectations[0].Verdict)
}

func TestOutageAfterWorkerFaultIsMeasured(t *testing.T) {
	t.Parallel()
	startRunner(t, "startnodes 1; spawn read 2 rate=200; disconnectworkers all 100; wait 300; pausenode all; wait 1000; resumenode; expect latency_ms.max < 500").
		requireVerdict(report.VerdictFailed)
}

func TestInvalidScriptStartsNothing(t *testing.T) {
	t.Parallel()
	runner := startRunner(t, "startnodes 3; stopnode leader")
	require.EqualError(t, runner.Wait(), "exit status 2")
	require.Contains(t, runner.readOutput(), `input:2: TARGET is "leader"`)
	require.NoError(t, os.Remove(runner.directory), "the output directory must be empty")
}

func TestUnexpectedExitEndsTheRun(t *testing.T) {
	t.Parallel()
	for _, targetArguments := range []string{"--name=r1", "drill worker", "drill proxy"} {
		runner := startRunner(t, blockedScript)
		runner.waitForOutput("> wait")
		for commandLine, process := range runner.listDescendants() {
			if strings.Contains(commandLine, targetArguments) {
				require.NoError(t, syscall.Kill(process.PID, syscall.SIGKILL))
				break // The runner ends the others.
			}
		}
		runner.requireVerdict(report.VerdictInconclusive)
		require.Contains(t, runner.readOutput(), "exited unexpectedly")
	}
}

func TestNoProcessSurvivesTheRunner(t *testing.T) {
	t.Parallel()
	for _, signal := range []syscall.Signal{syscall.SIGINT, syscall.SIGKILL} {
		runner := startRunner(t, blockedScript)
		runner.waitForOutput("> wait")
		require.NotEmpty(t, runner.listDescendants())
		require.NoError(t, runner.Signal(signal))
		require.Error(t, runner.Wait())
		runner.waitForNoDescendants()
	}
}

func TestExistingCellIsCheckedUnderNewPrefix(t *testing.T) {
	t.Parallel()
	flag := "--existing-cell=" + strings.Join(celltest.Start(t, celltest.Options{}).Endpoints(), ",")
	for range 2 {
		result := startRunner(t, "preloadfiles 10; do createfile 5", flag, "--seed=1").requireVerdict(report.VerdictPassed)
		require.GreaterOrEqual(t, result.AuditedFiles, int64(15))
	}
	runner := startRunner(t, "startnodes 3", flag)
	require.EqualError(t, runner.Wait(), "exit status 2")
}

// The workers of one process would otherwise inherit all shards while the others close, and lose their sessions.
func TestShardsOfAWorkerAreLimitedBeforeTheWorkersClose(t *testing.T) {
	t.Parallel()
	cell := celltest.Start(t, celltest.Options{ReplicaCount: 1})
	startRunner(t, "spawn shards 6 shards=60 crash_interval=0 handover_interval=0; wait 500",
		"--existing-cell="+cell.Endpoints()[0]).requireVerdict(report.VerdictPassed)
	user := celltest.NewClient(t, client.Config{Endpoints: cell.Endpoints()})
	var limits []int
	for group, err := range user.ListGroups(celltest.NewContext(t), "/") {
		require.NoError(t, err)
		limits = append(limits, group.MaxShardsPerWorker)
	}
	require.Equal(t, []int{44}, limits)
}

func TestOnlyAClientKeyIsSentToAgents(t *testing.T) {
	t.Parallel()
	cell, tokenPath := celltest.Start(t, celltest.Options{ReplicaCount: 1, TLS: true}), writeFile(t, strings.Repeat("t", 32))
	_, address := startAgent(t, tokenPath)
	flags := []string{"--existing-cell", cell.Endpoints()[0], "--inventory", writeFile(t, "worker "+address), "--token-file", tokenPath}
	operatorFlags := celltest.BuildTLSArguments(cell.OperatorFiles)
	runner := startRunner(t, "do createfile 1", append(flags, operatorFlags...)...)
	require.EqualError(t, runner.Wait(), "exit status 2")
	require.Contains(t, runner.readOutput(), "has the role operator")

	require.NoError(t, exec.Command(celltest.GetBinary(t), append(operatorFlags, "acl", "set", "/drill", "drill", "read,write,lock", "--endpoints", cell.Endpoints()[0])...).Run())
	clientFlags := celltest.BuildTLSArguments(cell.Authority.Issue("drill", pki.RoleClient))
	startRunner(t, "do createfile 1", append(flags, clientFlags...)...).requireVerdict(report.VerdictPassed)
}

func TestOutputDirectoryLosesOnlyEarlierResults(t *testing.T) {
	t.Parallel()
	directory := t.TempDir()
	scriptPath := writeFile(t, "startnodes 3; partition backup; heal; profilenode any 0 kind=heap; do createfile 1")
	runDrill := func() ([]byte, error) {
		return exec.CommandContext(t.Context(), celltest.GetBinary(t), "drill", "run", scriptPath, "--output-dir", directory).CombinedOutput()
	}
	for range 2 {
		output, err := runDrill()
		require.NoError(t, err, "%s", output)
	}
	for _, name := range []string{"data/orders.db", "logs/application.log"} {
		path := filepath.Join(directory, name)
		require.NoError(t, os.MkdirAll(filepath.Dir(path), 0o700))
		require.NoError(t, os.WriteFile(path, nil, 0o600))
		output, err := runDrill()
		require.Error(t, err)
		require.Contains(t, string(output), name)
		require.FileExists(t, filepath.Join(directory, agent.FormatHistoryPath(0)))
		require.NoError(t, os.Remove(path))
	}
}

func TestFaultOfTooManyShardWorkersDoesNotPass(t *testing.T) {
	t.Parallel()
	runner := startRunner(t, "startnodes 1; spawn shards 2 shards=2 crash_interval=0 handover_interval=0; stopshardworkers 2; stopshardworkers 1")
	runner.requireVerdict(report.VerdictInconclusive)
	require.Contains(t, runner.readOutput(), "the step needs 1 workers without an earlier fault, but the task has 0")
}
