package command_test

import (
	"encoding/json"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/rookline/lockcell/internal/drill/report"
)

// TestSmallStandardDrillsKeepThePromises ignores the expectations of the drills, which are about speed.
func TestSmallStandardDrillsKeepThePromises(t *testing.T) {
	if testing.Short() {
		t.Skip("the test only drives other processes")
	}
	t.Parallel()
	const fleet = "workers=12 gateways=1 "
	const region = "workers=6 files=100 warmup=0 observation=0 "
	const reference = "workers=20 files=100 "
	for _, test := range []struct {
		drill, variables string
		needsNamespaces  bool
		// requireEffect checks that the situation of the drill occurred.
		requireEffect func(*testing.T, *report.Report)
	}{
		{"zone-loss", "workers=12 gateways=3 files=100 warmup=0 observation=0", false, requireShardTakeovers},
		{"mass-expiry", "workers=6 sessions=60 warmup=0 observation=14000", false, requireWorkerCrashes},
		{"large-fleet", fleet + "files=100 warmup=0 faults=1", false, requireFailovers},
		{"gateway-join", fleet + "files=100 warmup=0", false, requireFailovers},
		{"fleet-start", fleet + "outage=500 observation=0", false, requireMajorityLoss},
		{"shard-migration", "workers=6 gateways=0 shards=12 preload=50", false, requireShardMoves},
		{"shard-recovery", "workers=6 gateways=0 shards=12 routers=2 router_delay=0", false, requireShardTakeovers},
		{"overload", "resource=disk workers=8 bytes=2000000 size=16384 duration=200", false, requireFaults},
		{"large-writes", "workers=4 rate=10 duration=200", false, requireBothThroughputs},
		{"slow-member", reference + "target=primary duration=300 adaptation=0", false, requireFaults},
		{"packet-loss", reference + "faults=1 warmup=0", true, requireFailovers},
		{"regions", reference + "faults=1 warmup=0", true, requireFailovers},
		{"region-loss", region + "faults=1 scenario=reboot", true, requirePromotion},
		{"region-loss", region + "faults=0 scenario=cut_off network=proxy", false, requireLoss},
	} {
		t.Run(test.drill, func(t *testing.T) {
			t.Parallel()
			if test.needsNamespaces {
				skipWithoutNamespaces(t)
			}
			arguments := []string{"run", test.drill}
			for variable := range strings.FieldsSeq(test.variables) {
				arguments = append(arguments, "--set", variable)
			}
			runner := startProcess(t, "--output-dir", arguments...)
			_ = runner.Wait() // A missed expectation changes the exit status.
			content, err := os.ReadFile(filepath.Join(runner.directory, report.JSONFileName))
			require.NoError(t, err, runner.readOutput())
			result := &report.Report{}
			require.NoError(t, json.Unmarshal(content, result))
			require.Empty(t, result.Violations, runner.readOutput())
			for _, reason := range result.Inconclusive {
				require.Contains(t, reason, "cannot decide", runner.readOutput())
			}
			test.requireEffect(t, result)
		})
	}
}

func requireFaults(t *testing.T, result *report.Report) {
	t.Helper()
	require.NotEmpty(t, result.Faults)
}

func requireFailovers(t *testing.T, result *report.Report) {
	t.Helper()
	require.Positive(t, result.Elections)
}

func requirePromotion(t *testing.T, result *report.Report) {
	t.Helper()
	require.Positive(t, result.StandbyLagMs.Count)
	require.Less(t, result.Promotion.FirstGrantMs, float64(report.InfiniteMs))
	require.Positive(t, result.Promotion.FirstGrantMs)
}

func requireLoss(t *testing.T, result *report.Report) {
	t.Helper()
	requirePromotion(t, result)
	require.Positive(t, result.Promotion.LostWrites)
}

func requireMajorityLoss(t *testing.T, result *report.Report) {
	t.Helper()
	require.Positive(t, result.MajorityLossMs)
}

func requireWorkerCrashes(t *testing.T, result *report.Report) {
	t.Helper()
	require.Positive(t, result.WorkerCrashes)
}

func requireShardMoves(t *testing.T, result *report.Report) {
	t.Helper()
	require.Positive(t, result.Shards.Moves)
}

func requireShardTakeovers(t *testing.T, result *report.Report) {
	t.Helper()
	require.Positive(t, result.Shards.CrashMoveMs.Count)
	requireShardMoves(t, result)
}

func requireBothThroughputs(t *testing.T, result *report.Report) {
	t.Helper()
	require.Positive(t, result.Timers["alone"].MainThroughputPerSecond)
	require.Positive(t, result.Timers["shared"].MainThroughputPerSecond)
}
