package report

import (
	"cmp"
	"fmt"
	"math"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/rookline/lockcell/internal/drill/history"
)

// plotSize is the width and the height of a panel. Coordinates are percentages, so the page can have any width.
const plotSize = 100

// chart holds the geometry of three panels on one time axis: latency, throughput, and the states of replicas and workers.
type chart struct {
	TimeTicks, LatencyTicks, ThroughputTicks  []tick
	P50Path, P99Path, MaxPath, ThroughputPath string
	Columns                                   []column
	Lanes                                     []lane
	Faults                                    []segment

	durationMs float64
}

type tick struct {
	Offset float64
	Label  string
}

// column is the area that shows the tooltip of one point.
type column struct {
	TimelinePoint
	X, Width    float64
	HasFailures bool
	// hasLoad is false if a throughput of 0 means only that no operation ended in the interval or waited through it.
	hasLoad bool
}

type lane struct {
	Name     string
	Segments []segment
}

// segment is an interval in which a replica was primary, faulty or recovering.
type segment struct {
	X, Width              float64
	State, Label, Tooltip string
}

func roundCoordinate(value float64) float64 { return math.Round(value*100) / 100 }

func newChart(r *Report, run *history.Run) *chart {
	c := &chart{durationMs: max(r.DurationMs, 1)}
	stepMs := chooseStep(c.durationMs / 12)
	for timeMs := 0.0; timeMs <= c.durationMs; timeMs += stepMs {
		c.TimeTicks = append(c.TimeTicks, tick{c.getX(timeMs), formatTick(timeMs/1000) + " s"})
	}
	for index, point := range r.Timeline {
		end := float64(plotSize)
		if index+1 < len(r.Timeline) {
			end = c.getX(r.Timeline[index+1].StartMs)
		}
		start := c.getX(point.StartMs)
		hasFailures := point.MaxMs >= InfiniteMs
		hasLoad := point.ThroughputPerSecond > 0 || hasFailures || index > 0 && r.Timeline[index-1].PendingCount > 0
		c.Columns = append(c.Columns, column{point, start, roundCoordinate(end - start), hasFailures, hasLoad})
	}
	c.plotLatency()
	c.plotThroughput()
	c.addOutageLane(run, r.outages)
	for _, replica := range run.ListMembers() {
		c.addLane(run, r.Faults, r.outages, replica)
	}
	c.addWorkerLane(r.Faults)
	return c
}

func (c *chart) getX(timeMs float64) float64 {
	return roundCoordinate(min(max(timeMs/c.durationMs, 0), 1) * plotSize)
}

func formatTick(value float64) string { return strconv.FormatFloat(value, 'f', -1, 32) }

// chooseStep returns the smallest of 1, 2 and 5 times a power of ten that is at least minimum.
func chooseStep(minimum float64) float64 {
	magnitude := math.Pow(10, math.Floor(math.Log10(minimum)))
	for _, factor := range []float64{1, 2, 5} {
		if factor*magnitude >= minimum {
			return factor * magnitude
		}
	}
	return 10 * magnitude
}

// tracePath joins the columns' points. It leaves a gap wherever getY reports no value.
func (c *chart) tracePath(getY func(*column) (y float64, hasValue bool)) string {
	var path strings.Builder
	command := "M"
	for index := range c.Columns {
		y, hasValue := getY(&c.Columns[index])
		if !hasValue {
			command = "M"
			continue
		}
		// The empty line makes an isolated point visible.
		fmt.Fprintf(&path, "%s%.2f %.1fh0", command, c.Columns[index].X+c.Columns[index].Width/2, y)
		command = "L"
	}
	return path.String()
}

// plotLatency uses a logarithmic scale of whole decades. An infinite latency is drawn at the top.
func (c *chart) plotLatency() {
	lowestMs, highestMs := 1.0, 10.0
	for _, point := range c.Columns {
		for _, latencyMs := range []float64{point.P50Ms, point.P99Ms, point.MaxMs} {
			if latencyMs > 0 && latencyMs < InfiniteMs {
				lowestMs, highestMs = min(lowestMs, latencyMs), max(highestMs, latencyMs)
			}
		}
	}
	bottom, top := math.Floor(math.Log10(lowestMs)), math.Ceil(math.Log10(highestMs))
	getY := func(latencyMs float64) float64 {
		return roundCoordinate(plotSize * min(max((top-math.Log10(latencyMs))/(top-bottom), 0), 1))
	}
	for exponent := bottom; exponent <= top; exponent++ {
		latencyMs := math.Pow(10, exponent)
		c.LatencyTicks = append(c.LatencyTicks, tick{getY(latencyMs), formatTick(latencyMs)})
	}
	c.P50Path = c.tracePath(func(point *column) (float64, bool) { return getY(point.P50Ms), point.DueCount > 0 })
	c.P99Path = c.tracePath(func(point *column) (float64, bool) { return getY(point.P99Ms), point.DueCount > 0 })
	c.MaxPath = c.tracePath(func(point *column) (float64, bool) { return getY(point.MaxMs), point.DueCount > 0 })
}

func (c *chart) plotThroughput() {
	highest := 1.0
	for _, point := range c.Columns {
		highest = max(highest, point.ThroughputPerSecond)
	}
	step := chooseStep(highest / 4)
	top := math.Ceil(highest/step) * step
	getY := func(rate float64) float64 { return roundCoordinate(plotSize * (1 - rate/top)) }
	for rate := 0.0; rate <= top; rate += step {
		c.ThroughputTicks = append(c.ThroughputTicks, tick{getY(rate), formatTick(rate)})
	}
	c.ThroughputPath = c.tracePath(func(point *column) (float64, bool) { return getY(point.ThroughputPerSecond), point.hasLoad })
}

// addLane adds the segments of one replica. Later segments are drawn over earlier ones.
func (c *chart) addLane(run *history.Run, faults []Fault, outages []outage, replica string) {
	next := lane{Name: replica}
	addSegment := func(state, label string, start, end time.Duration) {
		next.Segments = append(next.Segments, c.newSegment(state, label, run.MeasureElapsedMs(start), run.MeasureElapsedMs(end)))
	}
	for _, term := range listPrimarySpans(run, replica) {
		for _, loss := range outages {
			if term.start < loss.start && loss.start < term.end {
				addSegment("primary", "primary", term.start, loss.start)
				term.start = loss.served
			}
		}
		if term.start < term.end {
			addSegment("primary", "primary", term.start, term.end)
		}
	}
	for index, restart := range run.Restarts {
		if restart.Replica == replica {
			addSegment("recovering", "restart", restart.Start, cmp.Or(run.FindRestartEnd(index), run.End))
		}
	}
	for _, fault := range faults {
		if slices.Contains(fault.Replicas, replica) {
			faulty := c.newSegment("fault", fault.Kind, fault.StartMs, fault.StartMs+fault.DurationMs)
			next.Segments, c.Faults = append(next.Segments, faulty), append(c.Faults, faulty)
		}
	}
	c.Lanes = append(c.Lanes, next)
}

func (c *chart) addOutageLane(run *history.Run, outages []outage) {
	cell := lane{Name: "cell"}
	for _, loss := range outages {
		cell.Segments = append(cell.Segments, c.newSegment("fault", "no majority", run.MeasureElapsedMs(loss.start), run.MeasureElapsedMs(loss.repaired)))
	}
	if len(cell.Segments) > 0 {
		c.Lanes = append(c.Lanes, cell)
	}
}

func (c *chart) addWorkerLane(faults []Fault) {
	workers := lane{Name: "workers"}
	for _, fault := range faults {
		if fault.WorkerCount > 0 {
			next := c.newSegment("worker-fault", fault.Kind, fault.StartMs, fault.StartMs+fault.DurationMs)
			next.Tooltip = fault.DescribeTargets() + ": " + next.Tooltip
			workers.Segments = append(workers.Segments, next)
		}
	}
	if len(workers.Segments) > 0 {
		c.Lanes, c.Faults = append(c.Lanes, workers), append(c.Faults, workers.Segments...)
	}
}

func (c *chart) newSegment(state, label string, startMs, endMs float64) segment {
	tooltip := fmt.Sprintf("%s from %.3f s to %.3f s", label, startMs/1000, endMs/1000)
	if startMs == endMs {
		tooltip = fmt.Sprintf("%s at %.3f s", label, startMs/1000)
	}
	return segment{X: c.getX(startMs), Width: roundCoordinate(c.getX(endMs) - c.getX(startMs)), State: state, Label: label, Tooltip: tooltip}
}
