package report

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"github.com/rookline/lockcell/internal/drill/history"
)

const (
	// minSaturationDuration is two samples. A failover or a restart keeps a resource busy for less.
	minSaturationDuration = 1500 * time.Millisecond
	// simultaneityTolerance is one sample, within which the order of two saturations is unknown.
	simultaneityTolerance = time.Second
	// maxListedSaturations applies to the generator and to the members separately.
	maxListedSaturations = 10
)

// Resource is a kind of resource that can be saturated.
type Resource string

// The resources.
const (
	ResourceCPU    Resource = "cpu"
	ResourceLink   Resource = "link"
	ResourceDisk   Resource = "disk"
	ResourceMemory Resource = "memory"
)

// Saturation says that one resource of a machine or a process was at its limit.
type Saturation struct {
	Resource Resource `json:"resource"`
	Machine  string   `json:"machine"`
	// Process is empty for a resource of the whole machine.
	Process string `json:"process,omitempty"`
	// IsOfGenerator marks a resource that no member uses.
	IsOfGenerator bool `json:"of_generator"`
	// Location names both for a reader.
	Location string `json:"location"`
	// DurationMs is the sum of all saturated intervals, and Evidence gives the means over them.
	StartMs    float64 `json:"start_ms"`
	DurationMs float64 `json:"duration_ms"`
	Evidence   string  `json:"evidence"`
}

// Describe returns s in one line.
func (s Saturation) Describe() string {
	return fmt.Sprintf("%s of %s, for %s s from %s s: %s",
		s.Resource, s.Location, formatNumber(s.DurationMs/1000), formatNumber(s.StartMs/1000), s.Evidence)
}

// SaturationSummary lists the earliest of Count saturated resources, the first one first.
type SaturationSummary struct {
	Count     int          `json:"count"`
	Resources []Saturation `json:"resources"`
}

// ruleMatch holds the intervals of the whole run in which series met saturationRules[ruleIndex].
type ruleMatch struct {
	machine *history.Machine
	// series is that of machine, or of one of its processes.
	series    *history.UsageSeries
	ruleIndex int
	spans     spanList
}

func findRuleMatches(run *history.Run) (matches []ruleMatch) {
	for index := range run.Machines {
		machine := &run.Machines[index]
		if len(machine.Processes) == 0 {
			continue // The drill did not use it.
		}
		matches = append(matches, matchRules(machine, &machine.UsageSeries)...)
		for index := range machine.Processes {
			matches = append(matches, matchRules(machine, &machine.Processes[index])...)
		}
	}
	return matches
}

func matchRules(machine *history.Machine, series *history.UsageSeries) (matches []ruleMatch) {
	spansByRule := make([]spanList, len(saturationRules))
	for index := 1; index < len(series.Samples) && series.CoreCount > 0; index++ {
		interval := span{series.Samples[index-1].Time, series.Samples[index].Time}
		usage := measureSubject(machine, series, spanList{interval})
		for ruleIndex, rule := range saturationRules {
			if rule.isMet(usage) {
				spansByRule[ruleIndex] = spansByRule[ruleIndex].appendSpan(interval)
			}
		}
	}
	for ruleIndex, spans := range spansByRule {
		if len(spans) > 0 {
			matches = append(matches, ruleMatch{machine, series, ruleIndex, spans})
		}
	}
	return matches
}

// appendSpan joins next to the last span if they are adjacent.
func (l spanList) appendSpan(next span) spanList {
	if len(l) > 0 && l[len(l)-1].end == next.start {
		l[len(l)-1].end = next.end
		return l
	}
	return append(l, next)
}

// selectSaturations returns the matches that lasted for minSaturationDuration within period, the first one first.
// It keeps one for each resource of a machine or process, and none for a process whose machine lacked that resource.
func selectSaturations(run *history.Run, matches []ruleMatch, period span) (selected []ruleMatch) {
	for _, match := range matches {
		var spans spanList
		for _, next := range match.spans {
			clipped := span{max(next.start, period.start), min(next.end, period.end)}
			if clipped.end-clipped.start >= minSaturationDuration {
				spans = append(spans, clipped)
			}
		}
		if len(spans) > 0 {
			selected = append(selected, ruleMatch{match.machine, match.series, match.ruleIndex, spans})
		}
	}
	selected = removeRareWorkerSaturations(run, selected, period)
	sortSaturations(selected)
	type key struct {
		series   *history.UsageSeries
		resource Resource
	}
	isListed := map[key]bool{}
	return slices.DeleteFunc(selected, func(match ruleMatch) bool {
		resource := saturationRules[match.ruleIndex].resource
		isRepeated := isListed[key{match.series, resource}] || isListed[key{&match.machine.UsageSeries, resource}]
		isListed[key{match.series, resource}] = true
		return isRepeated
	})
}

// decidesP99 reports whether total, a sum over machineCount worker machines, is 1% of their time in period.
func decidesP99(total time.Duration, machineCount int, period span) bool {
	return total > 0 && 100*total >= time.Duration(machineCount)*(period.end-period.start)
}

// removeRareWorkerSaturations keeps a few of hundreds of worker machines, of which some always stall, from hiding
// a saturation of the members.
func removeRareWorkerSaturations(run *history.Run, matches []ruleMatch, period span) []ruleMatch {
	totalByRule := make([]time.Duration, len(saturationRules))
	for _, match := range matches {
		if hasOnlyWorkers(match.machine) {
			totalByRule[match.ruleIndex] += match.spans.sumDurations()
		}
	}
	machineCount := len(selectMachines(run, hasWorkers))
	return slices.DeleteFunc(matches, func(match ruleMatch) bool {
		return hasOnlyWorkers(match.machine) && !decidesP99(totalByRule[match.ruleIndex], machineCount, period)
	})
}

// sortSaturations sorts by the start, except that the rules decide among those that began with the earliest.
func sortSaturations(matches []ruleMatch) {
	if len(matches) == 0 {
		return
	}
	earliest := matches[0].spans[0].start
	for _, match := range matches {
		earliest = min(earliest, match.spans[0].start)
	}
	getStart := func(match ruleMatch) time.Duration { return max(match.spans[0].start, earliest+simultaneityTolerance) }
	slices.SortStableFunc(matches, func(a, b ruleMatch) int {
		return cmp.Or(cmp.Compare(getStart(a), getStart(b)), a.ruleIndex-b.ruleIndex)
	})
}

func (m *ruleMatch) summarize(run *history.Run) Saturation {
	rule, usage := saturationRules[m.ruleIndex], measureSubject(m.machine, m.series, m.spans)
	saturation := Saturation{
		Resource: rule.resource, Machine: getMachineName(m.machine), Location: "machine " + describeMachine(m.machine),
		StartMs: run.MeasureElapsedMs(m.spans[0].start), DurationMs: history.ConvertToMs(m.spans.sumDurations()),
		Evidence: rule.describeUsage(usage), IsOfGenerator: hasOnlyWorkers(m.machine) || isWorkers(*m.series),
	}
	if usage.isProcess {
		saturation.Process, saturation.Location = m.series.Name, describeProcess(m.machine, m.series.Name)
	} else if rule.resource == ResourceCPU && len(m.machine.Processes) > 1 {
		saturation.Evidence += m.describeShares()
	}
	return saturation
}

func (m *ruleMatch) describeShares() string {
	var memberCores, workerCores float64
	for _, process := range m.machine.Processes {
		if coreCount := measureUsage(&process, m.spans).GetBusyCores(); isWorkers(process) {
			workerCores += coreCount
		} else {
			memberCores += coreCount
		}
	}
	return fmt.Sprintf("; the members used %.2f and the workers %.2f", memberCores, workerCores)
}

// describeMachine adds the processes to the name if they are few.
func describeMachine(machine *history.Machine) string {
	if len(machine.Processes) != 1 {
		return getMachineName(machine)
	}
	return fmt.Sprintf("%s (%s)", getMachineName(machine), machine.Processes[0].Name)
}

func describeProcess(machine *history.Machine, name string) string {
	if name == history.WorkersProcessName && machine.Name != "" {
		return name + " on " + machine.Name
	}
	return name
}

func summarizeSaturations(run *history.Run, saturations []ruleMatch) SaturationSummary {
	summary := SaturationSummary{Count: len(saturations), Resources: []Saturation{}}
	countBySide := map[bool]int{}
	for _, match := range saturations {
		saturation := match.summarize(run)
		countBySide[saturation.IsOfGenerator]++
		if countBySide[saturation.IsOfGenerator] <= maxListedSaturations {
			summary.Resources = append(summary.Resources, saturation)
		}
	}
	return summary
}
