package report

import (
	"cmp"
	"fmt"
	"slices"
	"strings"

	"github.com/rookline/lockcell/internal/drill/history"
)

// The page shows the longest phases and the slowest worker machines. report.json lists all.
const (
	maxPhaseRows         = 16
	maxWorkerMachineRows = 8
)

// usageRow is one row of the table of machines.
type usageRow struct {
	Name string
	Usage
	// CoreCount is 0 for a process.
	CoreCount int
	LatencyMs Quantiles
}

// sparklineMetric is one column of the table of usage over time.
type sparklineMetric struct {
	Name, Class string
	getValue    func(*Usage) float64
	// Top is the value at the top of each plot. Its initial value keeps noise from filling them.
	Top float64
}

type sparklineRow struct {
	Name  string
	Cells []sparkline
}

type sparkline struct {
	Class, Path string
	Peak        float64
}

// sparklineTable has a plot over the whole run for each series and metric.
type sparklineTable struct {
	Metrics []sparklineMetric
	Rows    []sparklineRow
	// MeasuredX and MeasuredWidth position the measured phase.
	MeasuredX, MeasuredWidth float64
}

// ListPhaseRows returns the longest phases in order of their start.
func (p page) ListPhaseRows() []RunPhase {
	rows := slices.SortedStableFunc(slices.Values(p.RunPhases), func(a, b RunPhase) int {
		return cmp.Compare(b.FinishedMs.Last, a.FinishedMs.Last)
	})
	rows = rows[:min(len(rows), maxPhaseRows)]
	slices.SortFunc(rows, func(a, b RunPhase) int { return cmp.Compare(a.StartMs, b.StartMs) })
	return rows
}

// ListUsageRows returns each machine with members and its processes, and then the slowest worker machines.
func (p page) ListUsageRows() (rows []usageRow) {
	var workerRows []usageRow
	for _, machine := range p.MachineDetails {
		row := usageRow{machine.Name, machine.Usage, machine.CoreCount, machine.LatencyMs}
		if len(machine.Processes) == 1 && machine.Processes[0].Name == history.WorkersProcessName {
			workerRows = append(workerRows, row)
			continue
		}
		rows = append(rows, row)
		for _, process := range machine.Processes {
			rows = append(rows, usageRow{Name: process.Name, Usage: process.Usage})
		}
	}
	slices.SortStableFunc(workerRows, func(a, b usageRow) int { return cmp.Compare(b.LatencyMs.P99, a.LatencyMs.P99) })
	if count := len(workerRows); count > maxWorkerMachineRows {
		median := workerRows[count/2]
		median.Name += fmt.Sprintf(" (the median of %d)", count)
		workerRows = append(workerRows[:maxWorkerMachineRows], median)
	}
	return append(rows, workerRows...)
}

// LayOutSparklines returns a table for the machines and one for the processes, which need different scales.
func (p page) LayOutSparklines() (tables []sparklineTable) {
	for _, isProcess := range []bool{false, true} {
		group := slices.DeleteFunc(slices.Clone(p.UsageTimeline.Series), func(series TimelineSeries) bool {
			return series.IsProcess != isProcess
		})
		if len(group) > 0 {
			tables = append(tables, p.newSparklineTable(group))
		}
	}
	return tables
}

// newSparklineTable scales each column to its highest value.
func (p page) newSparklineTable(group []TimelineSeries) sparklineTable {
	start, end := p.Chart.getX(p.MeasuredPhase.StartMs), p.Chart.getX(p.MeasuredPhase.EndMs)
	table := sparklineTable{MeasuredX: start, MeasuredWidth: roundCoordinate(end - start), Metrics: []sparklineMetric{
		{"Busy cores", "user", (*Usage).GetBusyCores, 1},
		{"Steal (cores)", "steal wide-only", func(u *Usage) float64 { return u.StealCores }, 1},
		{"Waiting threads", "waiting", func(u *Usage) float64 { return u.WaitingCores }, 1},
		{"MB/s out", "network wide-only", func(u *Usage) float64 { return u.SentBytesPerSecond / 1e6 }, 1},
		{"Packets/s out", "network", func(u *Usage) float64 { return u.SentPacketsPerSecond }, 1000},
		{"Queue (ms)", "waiting wide-only", func(u *Usage) float64 { return u.SendQueueMs }, 10},
		{"Retransm./s", "waiting wide-only", func(u *Usage) float64 { return u.RetransmissionsPerSecond }, 100},
		{"Disk busy (%)", "sync wide-only", func(u *Usage) float64 { return u.DiskBusyPercent }, 100},
	}}
	for index := range table.Metrics {
		metric := &table.Metrics[index]
		for _, series := range group {
			metric.Top = max(metric.Top, metric.findPeak(series.Points))
		}
	}
	for _, series := range group {
		row := sparklineRow{Name: series.Name}
		for _, metric := range table.Metrics {
			row.Cells = append(row.Cells, p.plotSparkline(&metric, series.Points))
		}
		table.Rows = append(table.Rows, row)
	}
	return table
}

func (m *sparklineMetric) findPeak(points []Usage) (peak float64) {
	for index := range points {
		peak = max(peak, m.getValue(&points[index]))
	}
	return peak
}

func (p page) plotSparkline(metric *sparklineMetric, points []Usage) sparkline {
	plot := sparkline{Class: metric.Class, Peak: metric.findPeak(points)}
	if plot.Peak == 0 {
		return plot
	}
	var path strings.Builder
	for index := range points {
		fmt.Fprintf(&path, "V%.0fH%.1f", plotSize*(1-metric.getValue(&points[index])/metric.Top),
			p.Chart.getX(float64(index+1)*p.UsageTimeline.IntervalMs))
	}
	plot.Path = fmt.Sprintf("M0 %d%sV%[1]dz", plotSize, path.String())
	return plot
}
