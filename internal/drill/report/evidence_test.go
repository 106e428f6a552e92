package report

import (
	"fmt"
	"strconv"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/rookline/lockcell/internal/drill/history"
)

func parseExpectation(t *testing.T, text string) []history.Expectation {
	t.Helper()
	words := strings.Fields(text)
	value, err := strconv.ParseFloat(words[2], 64)
	require.NoError(t, err)
	return []history.Expectation{{Location: "x.drill:1", Metric: words[0], Operator: words[1], Value: value}}
}

func newWorkerPause(startMs, endMs int) history.Record {
	return history.Record{Kind: history.KindWorkerPause, Sent: getInstantAtMs(startMs), Completed: getInstantAtMs(endMs)}
}

func TestRunWithoutLoadIsInconclusive(t *testing.T) {
	run, _ := newFailoverRun()
	r, _ := generateReport(t, run, nil)
	require.Equal(t, VerdictInconclusive, r.Verdict)
	require.False(t, r.Passed)
	for _, promise := range r.Promises {
		require.Equal(t, VerdictInconclusive, promise.Verdict, promise.ID)
	}
}

func TestRunWithoutCompletedOperationsIsInconclusive(t *testing.T) {
	for _, system := range []string{"", "etcd"} {
		for _, outcome := range []history.Outcome{history.OutcomeFailed, history.OutcomeUnfinished, history.OutcomeCompleted} {
			run, records := newFailoverRun()
			run.System = system
			for index := range records {
				records[index].Outcome = outcome
			}
			if outcome == history.OutcomeCompleted {
				records = append(records, newWorkerPause(0, 10000))
			}
			r, _ := generateReport(t, run, records)
			require.Equal(t, VerdictInconclusive, r.Verdict, "system %q, outcome %d", system, outcome)
		}
	}
}

func TestExpectationNeedsEvidence(t *testing.T) {
	type editor func(*history.Run, []history.Record)
	leaveUnfinished := func(_ *history.Run, records []history.Record) { records[1].Outcome = history.OutcomeUnfinished }
	abortScript := func(run *history.Run, _ []history.Record) { run.Errors = []string{"a step timed out"} }
	useExistingCell := func(run *history.Run, _ []history.Record) { run.ExternalCell, run.Primaries = true, nil }
	addIdleTimer := func(run *history.Run, _ []history.Record) {
		run.Timers = []history.Timer{{Name: "idle", Start: getInstantAtMs(20000), End: getInstantAtMs(21000)}}
	}
	addTimerOfWholeRun := func(run *history.Run, _ []history.Record) {
		run.Timers = []history.Timer{{Name: "all", Start: getInstantAtMs(0)}}
	}
	addUnfinishedRestart := func(run *history.Run, _ []history.Record) {
		run.Restarts = append(run.Restarts, history.Restart{Replica: "a", Start: getInstantAtMs(7000)})
	}
	for _, c := range []struct {
		expectation string
		edit        editor
		expected    Verdict
	}{
		{"latency_ms.p99 < 500", nil, VerdictPassed},
		{"latency_ms_by_class.lock.p99 < 5", nil, VerdictInconclusive},
		{"latency_ms_by_class.lock.p99 > 5", nil, VerdictInconclusive},
		{"latency_ms_by_class.lock.count == 0", nil, VerdictPassed},
		{"latency_ms_by_class.lock.count > 0", nil, VerdictFailed},
		{"throughput_per_second_by_class.lock < 5", nil, VerdictInconclusive},
		{"operations.failed == 0", nil, VerdictPassed},
		{"operations.failed == 0", leaveUnfinished, VerdictInconclusive},
		{"operations.failed != 1", leaveUnfinished, VerdictInconclusive},
		{"operations.failed <= 1", leaveUnfinished, VerdictPassed},
		{"operations.failed >= 2", leaveUnfinished, VerdictFailed},
		{"operations.unfinished == 0", leaveUnfinished, VerdictFailed},
		{"timers.fault.free.operations.failed == 0", leaveUnfinished, VerdictInconclusive},
		{"timers.idle.operations.failed == 0", addIdleTimer, VerdictInconclusive},
		{"timers.idle.operations.unfinished == 0", addIdleTimer, VerdictInconclusive},
		{"timers.idle.operations.completed > 0", addIdleTimer, VerdictFailed},
		{"timers.idle.worst_class_p99_ms < 5", addIdleTimer, VerdictInconclusive},
		{"timers.idle.generator_lag_ms.max < 5", addIdleTimer, VerdictInconclusive},
		{"timers_ms.skipped < 5", nil, VerdictInconclusive},
		{"healthy_sessions_lost == 0", nil, VerdictInconclusive},
		{"healthy_sessions_in_jeopardy == 0", nil, VerdictInconclusive},
		{"takeover_ms.max <= 14000", nil, VerdictInconclusive},
		{"takeover_ms.unfinished == 0", nil, VerdictInconclusive},
		{"takeover_ms.min_after_lease_end >= 0", nil, VerdictInconclusive},
		{"restart_ms.max < 1000", nil, VerdictPassed},
		{"restart_ms.max < 1000", addUnfinishedRestart, VerdictInconclusive},
		{"restart_ms.max < 100", addUnfinishedRestart, VerdictFailed},
		{"elections_by_timer.idle == 0", addIdleTimer, VerdictPassed},
		{"elections_by_timer.all == 2", addTimerOfWholeRun, VerdictPassed},
		{"elections == 0", useExistingCell, VerdictInconclusive},
		{"failovers >= 1", useExistingCell, VerdictInconclusive},
		{"failover_ms.outage.max < 100", useExistingCell, VerdictInconclusive},
		{"majority_loss_ms == 0", useExistingCell, VerdictInconclusive},
		{"cell_cpu_cores < 3", nil, VerdictInconclusive},
		{"resources.heap_bytes.growth_percent <= 25", nil, VerdictInconclusive},
		{"resources.resident_bytes.peak < 1e9", nil, VerdictInconclusive},
		{"operations.failed == 0", abortScript, VerdictInconclusive},
		{"failovers >= 20", abortScript, VerdictInconclusive},
		{"violations == 0", func(run *history.Run, _ []history.Record) { run.System = "etcd" }, VerdictInconclusive},
	} {
		t.Run(c.expectation, func(t *testing.T) {
			run, records := newFailoverRun()
			run.Expectations = parseExpectation(t, c.expectation)
			if c.edit != nil {
				c.edit(run, records)
			}
			r, _ := generateReport(t, run, records)
			require.Equal(t, c.expected, r.Verdict)
			require.Equal(t, c.expected == VerdictPassed, r.Expectations[0].Passed)
		})
	}
}

// The worker is cut off for 100 ms, two seconds before the outage.
func TestOnlyOperationsDuringWorkerFaultAreExcluded(t *testing.T) {
	run, records := newFailoverRun()
	run.Expectations = parseExpectation(t, "latency_ms.max < 100")
	r, _ := generateReport(t, run, append(records, newWorkerPause(900, 1000)))
	require.Equal(t, VerdictFailed, r.Verdict)
	require.Equal(t, OperationCounts{Completed: 9898, Excluded: 102}, r.Operations)
	require.Contains(t, formatSummary(r), "102 excluded")
	for _, point := range r.Timeline[:30] {
		require.Positive(t, point.ThroughputPerSecond, "at %v ms", point.StartMs)
	}
}

// The first second has one short operation that spans two intervals, and nothing completes from 3.1 s to 3.2 s.
func TestThroughputChartShowsZeroOnlyUnderLoad(t *testing.T) {
	run, records := newFailoverRun()
	r, _ := generateReport(t, run, append(records[1000:], newMeasurement(history.ClassRead, 499, 501)))
	require.Equal(t, 1, strings.Count(newChart(r, run).ThroughputPath, fmt.Sprintf(" %d.0h0", plotSize)))
	require.EqualValues(t, 200, r.Timeline[31].PendingCount)
}
