package report

import (
	"encoding/json"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rookline/lockcell/internal/drill/history"
	"github.com/rookline/lockcell/internal/protocol/wire"
)

func getInstantAtMs(milliseconds int) time.Duration {
	return time.Hour + time.Duration(milliseconds)*time.Millisecond
}

func newMeasurement(class history.Class, intendedMs, completedMs int) history.Record {
	return history.Record{
		Kind: history.KindMeasurement, Class: class,
		Intended: getInstantAtMs(intendedMs), Sent: getInstantAtMs(intendedMs) + 250*time.Microsecond, Completed: getInstantAtMs(completedMs),
	}
}

// newFailoverRun returns 10 s of 1,000 operations a second that take 1 ms (reads) or 2 ms (writes).
// The primary is paused at 3 s, which delays operations until 3.23 s. At 8 s the primary changes
// without a fault.
func newFailoverRun() (*history.Run, []history.Record) {
	run := &history.Run{
		Script: "failover.drill", Seed: 7, Start: getInstantAtMs(0), End: getInstantAtMs(10000), Replicas: []string{"a", "b", "c"},
		Faults: []history.Fault{
			{Kind: history.FaultPause, Replicas: []string{"a"}, Start: getInstantAtMs(3000), Injected: getInstantAtMs(3001), Repaired: getInstantAtMs(4000)},
			{Kind: history.FaultKill, Replicas: []string{"c"}, Start: getInstantAtMs(5000), Injected: getInstantAtMs(5001), Repaired: getInstantAtMs(6000)},
		},
		Primaries: []history.PrimaryChange{
			{Replica: "a", Term: 1, Observed: getInstantAtMs(0)},
			{
				Replica: "b", Term: 2, Observed: getInstantAtMs(3240), LastHeartbeat: getInstantAtMs(2995), Suspected: getInstantAtMs(3150),
				LeaseEnded: getInstantAtMs(3170), Elected: getInstantAtMs(3195), FirstCommit: getInstantAtMs(3200),
			},
			{Replica: "c", Term: 3, Observed: getInstantAtMs(8000)},
		},
		Restarts:    []history.Restart{{Replica: "c", Disk: "keep", Start: getInstantAtMs(6000), Ready: getInstantAtMs(6400)}},
		Timers:      []history.Timer{{Name: "fault.free", Start: getInstantAtMs(0), End: getInstantAtMs(1000)}, {Name: "fault.free", Start: getInstantAtMs(7000), End: getInstantAtMs(8000)}},
		FinalStates: []history.ReplicaState{{Replica: "a"}},
	}
	var records []history.Record
	for intendedMs := range 10000 {
		class, completedMs := history.ClassRead, intendedMs+1
		if intendedMs%4 == 0 {
			class, completedMs = history.ClassWrite, intendedMs+2
		}
		if intendedMs >= 3000 && intendedMs < 3200 {
			completedMs = 3230
		}
		records = append(records, newMeasurement(class, intendedMs, completedMs))
	}
	return run, records
}

// generateReport spreads records over two history files and returns the report and its directory.
func generateReport(t *testing.T, run *history.Run, records []history.Record) (*Report, string) {
	t.Helper()
	directory := t.TempDir()
	for fileIndex, name := range []string{"0.history", "1.history"} {
		writer, err := history.Create(filepath.Join(directory, name))
		require.NoError(t, err)
		for index := fileIndex; index < len(records); index += 2 {
			writer.Write(&records[index])
		}
		require.NoError(t, writer.Close())
		run.Files = append(run.Files, history.File{Path: name, MeanCPUCores: 0.5, MaxCPUCores: 1, MachineCores: 4})
	}
	require.NoError(t, history.SaveRun(directory, run))
	r, err := Generate(t.Context(), directory, Options{})
	require.NoError(t, err)
	return r, directory
}

// requireMetrics allows for the three significant digits of the histograms.
func requireMetrics(t *testing.T, r *Report, expectedByPath map[string]float64) {
	t.Helper()
	for path, expected := range expectedByPath {
		actual, err := r.listMetrics().get(path)
		require.NoError(t, err)
		require.InDelta(t, expected, actual.value, expected/500, path)
	}
}

func formatSummary(r *Report) string {
	var summary strings.Builder
	r.WriteSummary(&summary)
	return summary.String()
}

func TestMeasuresLatencyAndFailovers(t *testing.T) {
	run, records := newFailoverRun()
	r, _ := generateReport(t, run, records)
	requireMetrics(t, r, map[string]float64{
		"passed": 1, "violations": 0, "operations.completed": 10000, "throughput_per_second": 1000,
		"latency_ms.p50": 1, "latency_ms.p99": 130, "latency_ms.max": 230, "latency_ms_by_class.write.p50": 2,
		"worst_class_p99_ms": 130, "throughput_per_second_by_class.write": 250, "generator_lag_ms.p99": 0.25,
		"timers_ms.fault.free": 2000, "timers.fault.free.latency_ms.max": 2, "timers.fault.free.throughput_per_second": 1000,
		"elections": 2, "failovers": 1, "failover_ms.detection.max": 150, "failover_ms.lease_wait.max": 20,
		"failover_ms.election.max": 25, "failover_ms.first_commit.max": 5, "failover_ms.outage.max": 200,
		"failover_ms.backlog_drain.max": 30, "restart_ms.max": 400, "generator_cpu.mean_percent": 25,
	})
	require.Contains(t, formatSummary(r), "\nPASSED: ")
}

func TestJSONHasDocumentedFields(t *testing.T) {
	_, directory := generateReport(t, &history.Run{}, nil)
	encoded, err := os.ReadFile(filepath.Join(directory, JSONFileName))
	require.NoError(t, err)
	var document map[string]any
	require.NoError(t, json.Unmarshal(encoded, &document))
	require.Subset(t, document, map[string]any{
		"passed": false, "violations": []any{}, "failovers": 0.0, "elections": 0.0, "healthy_sessions_lost": 0.0, "reconnects": 0.0,
		"zombie_requests": 0.0, "deduplicated_retries": 0.0, "clock_uncertainty_ms": 0.0, "timers_ms": map[string]any{},
	})
	documentation, err := os.ReadFile("../../../docs/reference/checker.md")
	require.NoError(t, err)
	for name := range document {
		require.Contains(t, string(documentation), "`"+name+"`")
	}
}

func TestFailedOperationsHaveInfiniteLatency(t *testing.T) {
	records := []history.Record{{Kind: history.KindWorkerCrash, Worker: 1, Completed: getInstantAtMs(5)}}
	for index := range 151 {
		records = append(records, newMeasurement(history.ClassLock, index+10, index+11))
	}
	records[1].Outcome, records[2].Outcome = history.OutcomeFailed, history.OutcomeUnfinished
	records[3].Outcome, records[3].Worker = history.OutcomeFailed, 1
	r, _ := generateReport(t, &history.Run{Start: getInstantAtMs(0), End: getInstantAtMs(200), Expectations: []history.Expectation{
		{Location: "x.drill:3", Metric: "latency_ms.p99", Operator: "<=", Value: 1e9},
		{Location: "x.drill:4", Metric: "latency_ms.p50", Operator: "<", Value: 2},
	}}, records)
	require.Equal(t, OperationCounts{Completed: 148, Failed: 1, Unfinished: 1, Excluded: 1}, r.Operations)
	require.Equal(t, InfiniteMs, r.WorstClassP99Ms)
	require.False(t, r.Passed)
	require.True(t, r.Expectations[1].Passed)
	require.Contains(t, formatSummary(r), "x.drill:3: expected latency_ms.p99 <= 1000000000, actual infinite")
}

func TestCountsEvents(t *testing.T) {
	run, _ := newFailoverRun()
	newProbe := func(replica string, sentMs int) history.Record {
		return history.Record{Kind: history.KindGet, Code: wire.Code_UNAVAILABLE, Replica: replica, Sent: getInstantAtMs(sentMs), Completed: getInstantAtMs(5000)}
	}
	r, _ := generateReport(t, run, []history.Record{
		newProbe("a", 3100), newProbe("a", 3500), newProbe("b", 3500), newProbe("a", 4100),
		{Kind: history.KindReconnect}, {Kind: history.KindReconnect, Value: 4},
		{Kind: history.KindCloseSession, Flags: history.FlagDeduplicated},
		{Kind: history.KindCloseSession, Code: wire.Code_OUTCOME_UNKNOWN},
	})
	require.Equal(t, EventCounts{Reconnects: 5, ZombieRequests: 1, DeduplicatedRetries: 1, UnknownOutcomes: 1}, r.EventCounts)
}

// Replica a uses half a core and leaks memory. Replica c uses one core, from its restart at 6 s.
func TestMeasuresResources(t *testing.T) {
	run, records := newFailoverRun()
	for second := 1; second <= 8; second++ {
		run.Samples = append(run.Samples, history.ResourceSample{
			Replica: "a", ProcessID: 1, Time: getInstantAtMs(second * 1000), CPU: time.Duration(second) * time.Second / 2,
			ResidentBytes: uint64(second * 100), HeapBytes: uint64(70 + second*10), Goroutines: 40,
		})
	}
	run.Samples = append(run.Samples, history.ResourceSample{Replica: "c", ProcessID: 2, Time: getInstantAtMs(8000), CPU: 2 * time.Second})
	r, _ := generateReport(t, run, records)
	requireMetrics(t, r, map[string]float64{
		"resources.cell_cpu_seconds": 6, "cell_cpu_cores": 0.6, "timers.fault.free.cell_cpu_cores": 1,
		"resources.resident_bytes.peak": 800, "resources.resident_bytes.growth_percent": 114.3, "resources.goroutines.growth_percent": 0,
		"resources.heap_bytes.peak": 150,
	})
	run.Timers = append(run.Timers, history.Timer{Name: warmupTimerName, Start: run.Start, End: getInstantAtMs(5500)})
	require.Equal(t, Gauge{Peak: 800, Early: 600, Late: 800, GrowthPercent: 33.3}, summarizeResources(run).ResidentBytes)
}

// The gateway-only member restarts after 5 s, which resets its counters. Its packets are read only every other second.
func TestMeasuresEachMember(t *testing.T) {
	run, records := newFailoverRun()
	run.Gateways = []string{"g"}
	run.Restarts = []history.Restart{{Replica: "g", Start: getInstantAtMs(5000), Ready: getInstantAtMs(5100)}}
	for second := 1; second <= 10; second++ {
		age := uint64((second-1)%5 + 1)
		run.Samples = append(run.Samples, history.ResourceSample{Replica: "b", ProcessID: 9, Time: getInstantAtMs(second * 1000)},
			history.ResourceSample{
				Replica: "g", ProcessID: (second + 4) / 5, Time: getInstantAtMs(second * 1000), CPU: time.Duration(age) * time.Second / 4,
				ReceivedPackets: age % 2 * age * 300, SentPackets: age % 2 * age * 200, ResidentBytes: age * 1e6,
			})
	}
	r, _ := generateReport(t, run, records)
	require.Equal(t, []MemberUsage{
		{Name: "b", PrimaryPercent: 48},
		{Name: "g", IsGatewayOnly: true, CPUCores: 0.25, ReceivedPacketsPerSecond: 300, SentPacketsPerSecond: 200, PeakResidentBytes: 5e6},
	}, r.Members)
	require.Regexp(t, `\ng +0% +0.25 +300 +200 +5 +- +- +- +-\n`, formatSummary(r))
}

func TestListsFaultsOfWorkersAndReplicas(t *testing.T) {
	run, _ := newFailoverRun()
	run.Faults, run.WorkerFaults = run.Faults[:1], []history.WorkerFault{{Kind: "disconnect", WorkerCount: 9, Start: getInstantAtMs(100)}}
	records := []history.Record{newWorkerPause(900, 1000), newWorkerPause(901, 1001), newWorkerPause(4000, 4100)}
	for index := range records {
		records[index].Path = "pause"
	}
	r, _ := generateReport(t, run, append(records, history.Record{Kind: history.KindWorkerCrash, Completed: getInstantAtMs(950)}))
	require.Equal(t, []Fault{
		{100, 0, "disconnect", nil, 9, 0}, {900, 100, "pause", nil, 2, 0}, {950, 0, "crash", nil, 1, 0},
		{3000, 1000, "pause", []string{"a"}, 0, 200}, {4000, 100, "pause", nil, 1, 0},
	}, r.Faults)
}

func TestMissingHistoryIsInconclusive(t *testing.T) {
	run, records := newFailoverRun()
	run.Files = []history.File{{Path: "lost.history"}}
	r, _ := generateReport(t, run, records)
	require.False(t, r.Passed)
	require.Equal(t, VerdictInconclusive, r.Promises[0].Verdict)
	require.Contains(t, formatSummary(r), "lost.history")
}

func TestOtherSystemIsTimedButNotChecked(t *testing.T) {
	run, records := newFailoverRun()
	run.System = "etcd"
	r, _ := generateReport(t, run, append(records, history.Record{Kind: history.KindSessionExpired, Session: 1, Completed: getInstantAtMs(9000)}))
	requireMetrics(t, r, map[string]float64{"checked": 0, "violations": 0, "healthy_sessions_lost": 1, "latency_ms.p99": 130})
	for _, promise := range r.Promises {
		require.Equal(t, VerdictUnchecked, promise.Verdict)
	}
	require.Contains(t, formatSummary(r), "UNCHECKED: etcd was only timed")
}

func TestValidateExpectation(t *testing.T) {
	validate := func(metric, operator string) error {
		return ValidateExpectation(history.Expectation{Metric: metric, Operator: operator}, []string{"fault.free"})
	}
	run, records := newFailoverRun()
	r, _ := generateReport(t, run, records)
	for metric := range r.listMetrics() {
		require.NoError(t, validate(metric, "<="))
	}
	require.ErrorContains(t, validate("latency_ms.p98", "<="), "the report has latency_ms.count, latency_ms.max, latency_ms.p50")
	require.ErrorContains(t, validate("operations", "=="), "operations.completed")
	require.ErrorContains(t, validate("timers_ms.other", "<"), "timers_ms.fault")
	require.ErrorContains(t, validate("..", "<"), "failovers")
	require.ErrorContains(t, validate("failovers", "=<"), "unknown operator")
}
