package report

import (
	"fmt"
	"io"
	"slices"
	"strings"

	"github.com/rookline/lockcell/internal/drill/history"
)

// TimeAnalysis says where the time of a run went. docs/reference/time-analysis.md defines each field.
type TimeAnalysis struct {
	MeasuredPhase  MeasuredPhase     `json:"measured_phase"`
	Saturation     SaturationSummary `json:"saturation"`
	GeneratorLimit GeneratorLimit    `json:"generator_limit"`
	WorkerMachines WorkerMachines    `json:"worker_machines"`
	RunPhases      []RunPhase        `json:"phases"`
	MachineDetails []MachineSummary  `json:"machine_details"`
	UsageTimeline  UsageTimeline     `json:"usage_timeline"`
}

// MeasuredPhase lasts from the first timed operation to the last, or is the whole run if it has none.
type MeasuredPhase struct {
	StartMs float64 `json:"start_ms"`
	EndMs   float64 `json:"end_ms"`
}

func analyzeTime(run *history.Run, total *meter, lag Quantiles) TimeAnalysis {
	measured := total.load
	if measured.start >= measured.end {
		measured = span{run.Start, run.End}
	}
	matches := findRuleMatches(run)
	saturations := selectSaturations(run, matches, measured)
	return TimeAnalysis{
		MeasuredPhase:  MeasuredPhase{run.MeasureElapsedMs(measured.start), run.MeasureElapsedMs(measured.end)},
		Saturation:     summarizeSaturations(run, saturations),
		GeneratorLimit: findGeneratorLimit(run, saturations, measured, lag),
		WorkerMachines: summarizeWorkerMachines(total.machines),
		RunPhases:      summarizeRunPhases(run, matches),
		MachineDetails: summarizeMachines(run, total.machines, measured),
		UsageTimeline:  newUsageTimeline(run),
	}
}

// DescribeSaturation names the first saturated resource.
func (a *TimeAnalysis) DescribeSaturation() string {
	if a.Saturation.Count == 0 {
		return "no CPU, link, disk or memory"
	}
	text := a.Saturation.Resources[0].Describe()
	if a.Saturation.Count > 1 {
		text += fmt.Sprintf(" (the first of %d)", a.Saturation.Count)
	}
	return text
}

// FindLaterMemberSaturation returns the first saturation of the members if one of the generator precedes it, or nil.
func (a *TimeAnalysis) FindLaterMemberSaturation() *Saturation {
	index := slices.IndexFunc(a.Saturation.Resources, func(s Saturation) bool { return !s.IsOfGenerator })
	if index <= 0 {
		return nil
	}
	return &a.Saturation.Resources[index]
}

func (s Spread) format(divisor float64) string {
	var texts []string
	for _, value := range []float64{s.Half, s.P90, s.Last} {
		if value < InfiniteMs {
			value /= divisor
		}
		texts = append(texts, formatNumber(value))
	}
	return strings.Join(texts, " / ")
}

// FormatMs returns the three values of s.
func (s Spread) FormatMs() string { return s.format(1) }

// FormatSeconds returns the three values of s, which are milliseconds, in seconds.
func (s Spread) FormatSeconds() string { return s.format(1000) }

func (a *TimeAnalysis) writeLimits(output io.Writer) {
	machines := &a.WorkerMachines
	writeFigure(output, machines.Count > 1, "machines", "p99 of half / 90%% / the last of %d worker machines: %s ms",
		machines.Count, machines.P99Ms.FormatMs())
	writeFigure(output, len(a.MachineDetails) > 0, "saturated", "%s", a.DescribeSaturation())
	if later := a.FindLaterMemberSaturation(); later != nil {
		writeFigure(output, true, "", "then %s", later.Describe())
	}
	writeFigure(output, a.GeneratorLimit.IsLimit, "warning", "%s", a.GeneratorLimit.Describe())
}
