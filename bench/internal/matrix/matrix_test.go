package matrix

import (
	"fmt"
	"io"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/rookline/lockcell/internal/drill/report"
	"github.com/rookline/lockcell/internal/drill/script"
)

func TestEachRepetitionRunsEverySystemOnOneGroup(t *testing.T) {
	m := &matrix{variants: []string{"a", "b", "c"}, inventories: []string{"x", "y"}, repetitionCount: 3, seed: 7}
	var actual []string
	for _, trials := range m.planTrials() {
		for _, next := range trials {
			actual = append(actual, fmt.Sprintf("%s%s%d", next.inventory, next.variant, next.seed))
		}
	}
	require.Equal(t, "xa7 xb7 xc7 xc9 xa9 xb9 yb8 yc8 ya8", strings.Join(actual, " "))
}

func TestGeneratedScriptIsValidForEveryFault(t *testing.T) {
	phases, err := listPhases(faultNames, []float64{1, 0.25, 1})
	require.NoError(t, err)
	require.Len(t, phases, 2*len(faultNames))
	require.Equal(t, "none_0_25", phases[0].FormatTimerName())
	source := comparison{
		WorkerCount: 6000, FileCount: 10, FaultCount: 20, DrainTimeout: 1e9, Phases: phases,
	}.buildDrill().script
	_, err = script.Parse("compare", strings.NewReader(string(source)), nil)
	require.NoError(t, err)
}

func TestPeakSearchBracketsAndBisects(t *testing.T) {
	for capacity, expected := range map[int][]int{
		5000:    {1000, 2000, 4000, 8000, 5656, 4756},
		300:     {1000, 500, 250, 353, 297},
		0:       {1000, 500, 250, 125},
		100_000: {1000, 2000, 4000, 8000, 16_000},
	} {
		var actual []int
		search := peakSearch{firstRate: 1000, maxRate: 20_000, refinementCount: 2}
		require.NoError(t, search.searchRates(func(rate int) (bool, error) {
			actual = append(actual, rate)
			return rate <= capacity, nil
		}))
		require.Equal(t, expected, actual)
	}
}

func TestSummaryKeepsCollapsedRunsAndComparesWithTheBestPeer(t *testing.T) {
	m := &matrix{outputDirectory: t.TempDir(), output: io.Discard}
	for name, latencies := range map[variant][]float64{
		"lockcell": {30, 10, 20}, "etcd": {100, report.InfiniteMs, 200}, "zookeeper": {900, 900, 900},
		"echo": {1, 1, 1},
	} {
		for _, latency := range latencies {
			require.NoError(t, m.saveRow(&row{
				Scenario: "kill", Variant: name, Verdict: report.VerdictPassed,
				Phase: report.Phase{WorstClassP99Ms: latency},
			}))
		}
	}
	for rate, isSustained := range map[int]bool{100: true, 200: true, 400: false} {
		require.NoError(t, m.saveRow(&row{
			Scenario: "peak", Variant: "etcd", OfferedRate: rate, IsSustained: isSustained,
			Phase: report.Phase{ThroughputPerSecond: float64(rate)},
		}))
	}
	var table strings.Builder
	require.NoError(t, printResults(&table, []string{m.outputDirectory}))
	require.Regexp(t, `kill +lockcell +20.0 +10.0 20.0 30.0 +0.1\n`, table.String())
	require.Regexp(t, `kill +etcd +200.0 +100.0 200.0 inf +-\n`, table.String())
	require.Regexp(t, `peak +etcd +200 +200 +-\n`, table.String())

	require.NoError(t, m.saveRow(&row{Scenario: "kill", Variant: "lockcell,tls=false", Verdict: report.VerdictFailed}))
	require.ErrorContains(t, printResults(io.Discard, []string{m.outputDirectory}), `"failed"`)
}
