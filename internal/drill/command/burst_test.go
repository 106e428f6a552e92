package command_test

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/rookline/lockcell/internal/drill/report"
)

func TestEveryWorkerOfAFleetTakesPartInEachBurst(t *testing.T) {
	t.Parallel()
	const workerCount = 6
	bursts := []struct {
		kind           string
		operationCount int64
	}{
		{"read", workerCount}, {"write", workerCount}, {"acquire", 2 * workerCount}, {"contend", workerCount},
		{"reconnect", workerCount}, {"stop", workerCount}, {"start", workerCount}, {"watch", workerCount + 1},
	}
	// With this seed and rate, the fleet has no operation between the bursts.
	text := fmt.Sprintf("startnodes 1; spawn read 1 rate=200 bystander=true; spawn fleet %d rate=0.0001", workerCount)
	for _, burst := range bursts {
		text += fmt.Sprintf("; starttimer %[1]s; burst %[1]s; stoptimer %[1]s", burst.kind)
	}
	result := startRunner(t, text+"; stopworkers all", "--seed=1").requireVerdict(report.VerdictPassed)
	for _, burst := range bursts {
		phase := result.Timers[burst.kind]
		require.Equal(t, burst.operationCount, phase.Operations.Completed-phase.Bystander.LatencyMs.Count, burst.kind)
	}
	require.Zero(t, result.Operations.Failed+result.Operations.Unfinished)
	require.Positive(t, result.Bystander.LatencyMs.Count)
	require.GreaterOrEqual(t, result.Reconnects, int64(workerCount))
	require.EqualValues(t, workerCount, result.WatchEvents)
	require.EqualValues(t, workerCount, result.WorkerCrashes, "worker faults do not select a bystander")
}
