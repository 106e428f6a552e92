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
	maxListedSaturations  = 20
	maxGeneratorLagMs     = 10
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

// GeneratorLimit says whether the run measured the load generator instead of the cell.
type GeneratorLimit struct {
	IsLimit             bool     `json:"is_limit"`
	StarvedMachineCount int      `json:"starved_machine_count"`
	Reasons             []string `json:"reasons"`
}

// subject is the usage of a machine or a process that may use coreCount cores.
type subject struct {
	Usage
	coreCount float64
	isProcess bool
}

type saturationRule struct {
	resource      Resource
	isMet         func(*subject) bool
	describeUsage func(*subject) string
}

// saturationRules has causes before their symptoms, which decides between saturations that begin together.
var saturationRules = []saturationRule{
	{ResourceCPU, (*subject).losesCPU, (*subject).describeCPU},
	{ResourceMemory, (*subject).waitsForMemory, (*subject).describeMemory},
	{ResourceLink, (*subject).queuesPackets, (*subject).describeLink},
	{ResourceCPU, (*subject).usesAllCores, (*subject).describeCPU},
	{ResourceDisk, (*subject).waitsForDisk, (*subject).describeDisk},
	{ResourceLink, (*subject).losesPackets, (*subject).describeLink},
	{ResourceCPU, (*subject).waitsForCores, (*subject).describeCPU},
}

func (u *subject) losesCPU() bool { return u.StealCores >= 0.25*u.coreCount || u.StoppedPercent >= 25 }

func (u *subject) waitsForMemory() bool { return u.MemoryStallPercent >= 10 }

func (u *subject) queuesPackets() bool { return u.SendQueueMs >= 5 && u.SentPacketsPerSecond >= 100 }

func (u *subject) usesAllCores() bool { return u.GetBusyCores()+u.StealCores >= 0.9*u.coreCount }

func (u *subject) waitsForDisk() bool { return u.DiskBusyPercent >= 90 && u.DiskOperationMs >= 5 }

func (u *subject) losesPackets() bool {
	return max(u.DropsPerSecond, u.RetransmissionsPerSecond) >= max(0.01*u.SentPacketsPerSecond, 50)
}

// waitsForCores is false for a machine, whose wait may all belong to one process with a CPU quota.
func (u *subject) waitsForCores() bool {
	return u.isProcess && u.WaitingCores >= max(4*u.GetBusyCores(), 1)
}

func measureSubject(machine *history.Machine, series *history.UsageSeries, spans spanList) *subject {
	return &subject{measureUsage(series, spans), float64(series.CoreCount), series != &machine.UsageSeries}
}

func (u *subject) describeCPU() string {
	text := fmt.Sprintf("%.2f of %.0f cores busy, %.2f threads waiting for a core",
		u.GetBusyCores(), u.coreCount, u.WaitingCores)
	if u.StealCores >= 0.01 {
		text += fmt.Sprintf(", %.2f cores lost to steal", u.StealCores)
	}
	if u.StoppedPercent > 0 {
		text += fmt.Sprintf(", stopped for %.0f%% of the time", u.StoppedPercent)
	}
	return text
}

func (u *subject) describeMemory() string {
	return fmt.Sprintf("threads waited for memory for %.0f%% of the time", u.MemoryStallPercent)
}

func (u *subject) describeLink() string {
	return fmt.Sprintf("%.0f packets/s and %s MB/s sent, %s ms in the send queue, %.0f drops/s, %.0f retransmissions/s",
		u.SentPacketsPerSecond, formatNumber(u.SentBytesPerSecond/1e6), formatNumber(u.SendQueueMs),
		u.DropsPerSecond, u.RetransmissionsPerSecond)
}

func (u *subject) describeDisk() string {
	return fmt.Sprintf("busy for %.0f%% of the time, %s ms for each operation, %s MB/s written",
		u.DiskBusyPercent, formatNumber(u.DiskOperationMs), formatNumber(u.DiskBytesPerSecond/1e6))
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
func selectSaturations(matches []ruleMatch, period span) (selected []ruleMatch) {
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
		Evidence: rule.describeUsage(usage),
	}
	if usage.isProcess {
		saturation.Process, saturation.Location = m.series.Name, describeProcess(m.machine, m.series.Name)
	} else if rule.resource == ResourceCPU {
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
	for _, match := range saturations[:min(len(saturations), maxListedSaturations)] {
		summary.Resources = append(summary.Resources, match.summarize(run))
	}
	return summary
}

// findGeneratorLimit ignores starved machines that carry less than 1% of the load, since they do not decide a p99.
func findGeneratorLimit(run *history.Run, saturations []ruleMatch, lag Quantiles) GeneratorLimit {
	isStarved := map[*history.Machine]bool{}
	for _, match := range saturations {
		resource := saturationRules[match.ruleIndex].resource
		affectsWorkers := isWorkers(*match.series) ||
			match.series == &match.machine.UsageSeries && hasWorkers(match.machine)
		if affectsWorkers && (resource == ResourceCPU || resource == ResourceMemory) {
			isStarved[match.machine] = true
		}
	}
	limit := GeneratorLimit{StarvedMachineCount: len(isStarved), Reasons: []string{}}
	if lag.P99 > maxGeneratorLagMs {
		reason := fmt.Sprintf("its lag was %s ms at p99, over %d ms", formatNumber(lag.P99), maxGeneratorLagMs)
		limit.Reasons = append(limit.Reasons, reason)
	}
	machineCount := len(selectMachines(run, hasWorkers))
	if len(isStarved) > 0 && 100*len(isStarved) >= machineCount {
		reason := fmt.Sprintf("its workers lacked CPU or memory on %d of %d machines", len(isStarved), machineCount)
		limit.Reasons = append(limit.Reasons, reason)
	}
	limit.IsLimit = len(limit.Reasons) > 0
	return limit
}
