package report

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"maps"
	"math"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"text/tabwriter"

	"github.com/aymanbagabas/go-udiff"

	"github.com/rookline/lockcell/internal/drill/history"
)

const (
	absentValue     = "-"
	unrecordedValue = "not recorded"
)

var (
	comparedPhaseMetrics = []string{
		"operations.completed", "operations.failed", "operations.unfinished", "operations.excluded", "throughput_per_second",
		"latency_ms.p50", "latency_ms.p99", "latency_ms.p999", "latency_ms.max", "latency_ms_by_class.read.p99",
		"latency_ms_by_class.write.p99", "latency_ms_by_class.lock.p99", "worst_class_p99_ms", "generator_lag_ms.p99", "cell_cpu_cores",
	}
	comparedRunMetrics = []string{
		"sessions", "healthy_sessions_lost", "healthy_sessions_in_jeopardy", "elections", "failovers", "failover_ms.outage.p50",
		"failover_ms.outage.max", "restart_ms.p50", "restart_ms.max", "takeover_ms.max",
		"shards.planned_move_ms.p99", "shards.crash_move_ms.max", "shards.moves_per_shard", "resources.resident_bytes.peak", "duration_ms",
		"command.succeeded", "command.failed", "command.killed",
	}
)

// comparedRun is one side of a comparison.
type comparedRun struct {
	directory string
	run       *history.Run
	report    *Report
	metrics   metricTable
}

// loadComparedRun checks the history again only if it has no report, or one from before reports counted evidence.
func loadComparedRun(ctx context.Context, directory string) (*comparedRun, error) {
	run, err := history.LoadRun(directory)
	if err != nil {
		return nil, err
	}
	path, r := filepath.Join(directory, JSONFileName), new(Report)
	encoded, err := os.ReadFile(path)
	if err == nil {
		err = json.Unmarshal(encoded, r)
	}
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, fmt.Errorf("read %s: %w", path, err)
	}
	if r.Check.Version == "" {
		if r, err = analyzeRun(ctx, directory, run, Options{}); err != nil {
			return nil, err
		}
	}
	metrics := r.listMetrics()
	metrics.markMissingEvidence(r, run)
	return &comparedRun{directory, run, r, metrics}, nil
}

// WriteComparison writes the runs in two output directories side by side. It changes neither.
func WriteComparison(ctx context.Context, output io.Writer, directoryA, directoryB string) error {
	a, err := loadComparedRun(ctx, directoryA)
	if err != nil {
		return err
	}
	b, err := loadComparedRun(ctx, directoryB)
	if err != nil {
		return err
	}
	table := tabwriter.NewWriter(output, 0, 0, 3, ' ', 0)
	writeRow(table, "", "A", "B")
	writeRow(table, "directory", a.directory, b.directory)
	writeRow(table, "script", a.run.Script, b.run.Script)
	writeRow(table, "cell version", cmp.Or(a.run.CellVersion, unrecordedValue), cmp.Or(b.run.CellVersion, unrecordedValue))
	writeRow(table, "drill version", cmp.Or(a.run.DrillVersion, unrecordedValue), cmp.Or(b.run.DrillVersion, unrecordedValue))
	writeRow(table, "verdict", string(a.report.Verdict), string(b.report.Verdict))
	for index, promise := range a.report.Promises {
		if other := b.report.Promises; index < len(other) && promise.Verdict != other[index].Verdict {
			writeRow(table, string(promise.ID), string(promise.Verdict), string(other[index].Verdict))
		}
	}
	writeMetricRows(table, a, b)
	writeSettingDifferences(table, listSettings(a.run), listSettings(b.run))
	if err := table.Flush(); err != nil {
		return err
	}
	_, err = fmt.Fprint(output, "\n", describeStepDifferences(a.run.Steps, b.run.Steps))
	return err
}

// writeRow quotes a cell that has control characters, which would break the table or act on the terminal.
func writeRow(table io.Writer, cells ...string) {
	for index, cell := range cells {
		if strings.ContainsFunc(cell, func(character rune) bool { return !strconv.IsPrint(character) }) {
			cells[index] = strconv.Quote(cell)
		}
	}
	fmt.Fprintln(table, strings.Join(cells, "\t"))
}

func writeMetricRows(table io.Writer, a, b *comparedRun) {
	paths := slices.Concat(comparedPhaseMetrics, comparedRunMetrics)
	for _, name := range listKeys(a.report.Timers, b.report.Timers) {
		paths = append(paths, "timers_ms."+name)
		for _, path := range comparedPhaseMetrics {
			paths = append(paths, "timers."+name+"."+path)
		}
	}
	fmt.Fprintln(table)
	writeRow(table, "metric", "A", "B", "change")
	for _, path := range paths {
		textA, valueA := a.describeMetric(path)
		textB, valueB := b.describeMetric(path)
		change := absentValue
		if percent := 100 * (valueB/valueA - 1); !math.IsNaN(percent) && !math.IsInf(percent, 0) {
			change = fmt.Sprintf("%+.1f%%", percent)
		}
		if textA != absentValue || textB != absentValue {
			writeRow(table, path, textA, textB, change)
		}
	}
}

// describeMetric returns the value NaN unless the metric was measured and is finite.
func (c *comparedRun) describeMetric(path string) (text string, value float64) {
	switch m := c.metrics[path]; {
	case m == nil || m.isVacuous || math.IsInf(m.lowerBound, -1):
		return absentValue, math.NaN()
	case m.value >= InfiniteMs:
		return formatNumber(m.value), math.NaN()
	default:
		return formatNumber(m.value), m.value
	}
}

// listKeys returns the sorted union of the keys of a and b.
func listKeys[Value any](a, b map[string]Value) []string {
	keys := slices.AppendSeq(slices.Collect(maps.Keys(a)), maps.Keys(b))
	slices.Sort(keys)
	return slices.Compact(keys)
}

func listSettings(run *history.Run) map[string]string {
	settings := map[string]string{
		"system": cmp.Or(run.System, "lockcell"), "seed": strconv.FormatUint(run.Seed, 10), "tls": strconv.FormatBool(run.TLS),
		"network": run.Network, "machines": strconv.Itoa(run.MachineCount), "replicas": strconv.Itoa(len(run.Replicas)),
		"existing cell": strconv.FormatBool(run.ExternalCell), "worker processes": strconv.Itoa(len(run.Files)),
	}
	coresByMachine, coreCount := map[string]int{}, 0
	for _, file := range run.Files {
		coreCount += file.MachineCores - coresByMachine[file.Machine]
		coresByMachine[file.Machine] = file.MachineCores
	}
	settings["worker cores"] = strconv.Itoa(coreCount)
	if len(run.Command) > 0 {
		settings["command"] = fmt.Sprintf("%q", run.Command)
	}
	for name, value := range run.Variables {
		settings["set "+name] = value
	}
	return settings
}

func writeSettingDifferences(table io.Writer, a, b map[string]string) {
	fmt.Fprintln(table)
	if maps.Equal(a, b) {
		fmt.Fprintln(table, "The settings are the same.")
		return
	}
	writeRow(table, "differing setting", "A", "B")
	for _, name := range listKeys(a, b) {
		if a[name] != b[name] {
			writeRow(table, name, cmp.Or(a[name], absentValue), cmp.Or(b[name], absentValue))
		}
	}
}

func describeStepDifferences(a, b string) string {
	switch {
	case a == "" || b == "":
		return "The steps cannot be compared, because a run did not record them.\n"
	case a == b:
		return "The steps are the same.\n"
	default:
		return "The steps differ:\n" + udiff.Unified("A", "B", a, b)
	}
}
