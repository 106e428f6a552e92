package report

import (
	"fmt"
	"io"
	"maps"
	"slices"
	"strconv"
	"strings"
	"text/tabwriter"

	"github.com/rookline/lockcell/internal/drill/checker"
)

// formatNumber writes value with about three significant digits, but never rounds the integer part.
func formatNumber(value float64) string {
	switch {
	case value >= InfiniteMs:
		return "inf"
	case value >= 100 || value == float64(int64(value)):
		return strconv.FormatFloat(value, 'f', 0, 64)
	case value >= 10:
		return strconv.FormatFloat(value, 'f', 1, 64)
	default:
		return strconv.FormatFloat(value, 'f', 2, 64)
	}
}

// WriteSummary writes the main figures as text. The last line is the verdict.
func (r *Report) WriteSummary(output io.Writer) {
	if r.LatencyMs.Count > 0 {
		r.writeLatencyTable(output)
		layOutBreakdown(r.LatencyBreakdownMs).writeText(output)
	}
	if len(r.Members) > 0 {
		r.writeMemberTable(output)
	}
	r.writeFigures(output)
	r.ZoneTraffic.writeLine(output)
	r.writeLimits(output)
	r.writeFailures(output)
	fmt.Fprintf(output, "\n%s: %s\n", strings.ToUpper(string(r.Verdict)), r.ExplainVerdict())
}

func (r *Report) writeLatencyTable(output io.Writer) {
	table := tabwriter.NewWriter(output, 0, 0, 3, ' ', 0)
	fmt.Fprintln(table, "latency (ms)\toperations\tper second\tp50\tp99\tp99.9\tmax")
	writeRow := func(name string, latency Quantiles, throughput string) {
		fmt.Fprintf(table, "%s\t%d\t%s\t%s\t%s\t%s\t%s\n", name, latency.Count, throughput,
			formatNumber(latency.P50), formatNumber(latency.P99), formatNumber(latency.P999), formatNumber(latency.Max))
	}
	writePhase := func(name string, phase *Phase) {
		writeRow(name, phase.LatencyMs, formatNumber(phase.ThroughputPerSecond))
		if phase.Bystander.LatencyMs.Count > 0 {
			writeRow("  bystanders", phase.Bystander.LatencyMs, "")
		}
	}
	for _, class := range timedClasses {
		if latency := r.LatencyMsByClass[class.String()]; latency.Count > 0 {
			writeRow(class.String(), latency, formatNumber(r.ThroughputPerSecondByClass[class.String()]))
		}
	}
	writePhase("all", &r.Phase)
	for _, name := range slices.Sorted(maps.Keys(r.Timers)) {
		if phase := r.Timers[name]; phase.LatencyMs.Count > 0 {
			writePhase("timer "+name, &phase)
		}
	}
	fmt.Fprintln(table)
	_ = table.Flush() // like the other writes of the summary, it has nowhere to report a failure
}

func writeFigure(output io.Writer, isRelevant bool, label, format string, arguments ...any) {
	if isRelevant {
		fmt.Fprintf(output, "%-12s%s\n", label, fmt.Sprintf(format, arguments...))
	}
}

func (r *Report) writeFigures(output io.Writer) {
	writeLine := func(isRelevant bool, label, format string, arguments ...any) {
		writeFigure(output, isRelevant, label, format, arguments...)
	}
	writeLine(true, "operations", "%d completed, %d failed, %d unfinished, %d excluded during faults of their workers; generator lag p99 %s ms",
		r.Operations.Completed, r.Operations.Failed, r.Operations.Unfinished, r.Operations.Excluded, formatNumber(r.GeneratorLagMs.P99))
	writeLine(true, "sessions", "%d; %d healthy lost, %d healthy in jeopardy", r.Sessions, r.HealthySessionsLost, r.HealthySessionsInJeopardy)
	writeLine(len(r.Command.Exits) > 0, "command", "%d succeeded, %d failed, %d killed; their requests are not in the history",
		r.Command.Succeeded, r.Command.Failed, r.Command.Killed)
	writeLine(!r.ExistingCell, "elections", "%d, of which %d after an injected fault", r.Elections, r.Failovers)
	writeLine(r.MajorityLossMs > 0, "majority", "removed by the script for %s ms", formatNumber(r.MajorityLossMs))
	writeLine(r.RecoveryMs.Count+r.RecoveryMs.Unfinished > 0, "recoveries",
		"%s, with every waiting worker served a median %s ms, max %s ms after the cell's return",
		r.RecoveryMs.DescribeCount(), formatNumber(r.RecoveryMs.P50), formatNumber(r.RecoveryMs.Max))
	steps := &r.FailoverMs
	writeLine(r.Failovers > 0, "outage", "median %s ms, max %s ms (medians: detection %s, lease wait %s, election %s, first commit %s; then drain %s)",
		formatNumber(steps.Outage.P50), formatNumber(steps.Outage.Max), formatNumber(steps.Detection.P50), formatNumber(steps.LeaseWait.P50),
		formatNumber(steps.Election.P50), formatNumber(steps.FirstCommit.P50), formatNumber(steps.BacklogDrain.P50))
	writeLine(r.RestartMs.Count+r.RestartMs.Unfinished > 0, "restarts", "%s, ready after median %s ms, max %s ms",
		r.RestartMs.DescribeCount(), formatNumber(r.RestartMs.P50), formatNumber(r.RestartMs.Max))
	writeLine(r.TakeoverMs.Count+r.TakeoverMs.Unfinished > 0, "takeovers", "%s, from %s to %s ms after the crash",
		r.TakeoverMs.DescribeCount(), formatNumber(r.TakeoverMs.Min), formatNumber(r.TakeoverMs.Max))
	shards := &r.Shards
	writeLine(shards.Count > 0, "shards",
		"%d, served for %.3f%% of the time, with %s moves each; unserved for p99 %s ms in %d planned moves, and up to %s ms in %d moves after crashes",
		shards.Count, shards.ServedPercent, formatNumber(shards.MovesPerShard), formatNumber(shards.PlannedMoveMs.P99), shards.PlannedMoveMs.Count,
		formatNumber(shards.CrashMoveMs.Max), shards.CrashMoveMs.Count)
	updates := r.Mirror.UpdateMs
	writeLine(r.Mirror.Publications > 0, "mirrors", "%d publications, %d updates after median %s ms, p99 %s ms, max %s ms; %d mixed states",
		r.Mirror.Publications, updates.Count, formatNumber(updates.P50), formatNumber(updates.P99), formatNumber(updates.Max), r.Mirror.MixedStates)
	writeLine(r.Resources.ResidentBytes.Peak > 0, "cell", "%s cores; peak replica memory %s MB",
		formatMeasurement(r.CellCPUCores), formatNumber(r.Resources.ResidentBytes.Peak/1e6))
	writeLine(r.GeneratorCPU.Cores > 0, "generator", "%s cores; the busiest machine's mean %.0f%% and peak %.0f%%",
		formatNumber(r.GeneratorCPU.Cores), r.GeneratorCPU.MeanPercent, r.GeneratorCPU.PeakPercent)
	writeLine(r.Resources.StoredBytes.Early > 0, "stored", "%s MB early, %s MB late",
		formatNumber(r.Resources.StoredBytes.Early/1e6), formatNumber(r.Resources.StoredBytes.Late/1e6))
}

func writeViolation(output io.Writer, violation *checker.Violation) {
	fmt.Fprintf(output, "\n%s violated at %.3f ms: %s\n", violation.Promise, violation.TimeMs, violation.Message)
	for _, operation := range violation.Operations {
		words := []string{operation.Kind, strconv.Quote(operation.Path), operation.Result, operation.Details}
		words = slices.DeleteFunc(words, func(word string) bool { return word == "" || word == `""` })
		fmt.Fprintf(output, "  %.3f-%.3f ms worker %d: %s\n", operation.SentMs, operation.CompletedMs, operation.Worker, strings.Join(words, " "))
	}
}

// writeFailures writes only the first violation of each promise.
func (r *Report) writeFailures(output io.Writer) {
	isWritten := map[checker.Promise]bool{}
	for _, violation := range r.Violations {
		if !isWritten[violation.Promise] {
			isWritten[violation.Promise] = true
			writeViolation(output, &violation)
		}
	}
	for _, result := range r.Expectations {
		if result.Verdict == VerdictFailed {
			fmt.Fprintf(output, "%s: expected %s, %s\n", result.Location, result.DescribeCondition(), result.DescribeActual())
		}
	}
	r.Command.writeFailures(output)
	for _, reason := range r.Inconclusive {
		fmt.Fprintf(output, "inconclusive: %s\n", reason)
	}
}

// DescribeCount returns the number of finished activities, and that of the others if there are any.
func (s DurationSummary) DescribeCount() string {
	if s.Unfinished == 0 {
		return strconv.Itoa(s.Count)
	}
	return fmt.Sprintf("%d finished and %d unfinished", s.Count, s.Unfinished)
}

// DescribeActual returns the exact value of the metric, or why it has none.
func (e ExpectationResult) DescribeActual() string {
	switch {
	case e.Error != "":
		return e.Error
	case e.Actual >= InfiniteMs:
		return "actual infinite"
	case e.Reference != "":
		return fmt.Sprintf("actual %s against %s", formatNumber(e.Actual), formatNumber(e.Threshold))
	default:
		return "actual " + strconv.FormatFloat(e.Actual, 'f', -1, 64)
	}
}

// ExplainVerdict returns the reason for the verdict in one line.
func (r *Report) ExplainVerdict() string {
	switch r.Verdict {
	case VerdictPassed:
		return r.explainPass()
	case VerdictUnchecked:
		return fmt.Sprintf("%s was only timed; its answers were not checked", r.System)
	case VerdictInconclusive:
		return "the run lacks the evidence to pass"
	default:
		return strings.Join(r.listFailures(), "; ")
	}
}

func (r *Report) explainPass() string {
	idsByVerdict := map[Verdict][]string{}
	for _, promise := range r.Promises {
		idsByVerdict[promise.Verdict] = append(idsByVerdict[promise.Verdict], string(promise.ID))
	}
	var parts []string
	if r.Command.Succeeded > 0 {
		parts = append(parts, fmt.Sprintf("%d copies of the command succeeded", r.Command.Succeeded))
	}
	held := strings.Join(idsByVerdict[VerdictPassed], ", ")
	if len(r.Expectations) > 0 {
		held = strings.TrimPrefix(held+" and every expectation", " and ")
	}
	if held != "" {
		parts = append(parts, held+" held")
	}
	if untested := idsByVerdict[VerdictInconclusive]; len(untested) > 0 {
		parts = append(parts, "the run has no evidence for "+strings.Join(untested, ", "))
	}
	return fmt.Sprintf("%s (%d records checked in %.1f s)", strings.Join(parts, "; "), r.Check.Records, r.Check.DurationMs/1000)
}

func (r *Report) listFailures() (failures []string) {
	for _, promise := range r.Promises {
		if promise.ViolationCount > 0 {
			failures = append(failures, fmt.Sprintf("%s violated (%d)", promise.ID, promise.ViolationCount))
		}
	}
	for _, result := range r.Expectations {
		if result.Verdict == VerdictFailed {
			failures = append(failures, fmt.Sprintf("expected %s, %s", result.DescribeCondition(), result.DescribeActual()))
		}
	}
	return append(failures, r.Command.listFailures()[:min(r.Command.Failed, 1)]...)
}
