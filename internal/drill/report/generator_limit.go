package report

import (
	"fmt"
	"strings"
	"time"

	"github.com/rookline/lockcell/internal/drill/history"
)

const maxGeneratorLagMs = 10

// GeneratorLimit says whether the run measured the load generator instead of the cell.
type GeneratorLimit struct {
	IsLimit             bool     `json:"is_limit"`
	StarvedMachineCount int      `json:"starved_machine_count"`
	Reasons             []string `json:"reasons"`
}

func findGeneratorLimit(run *history.Run, saturations []ruleMatch, period span, lag Quantiles) GeneratorLimit {
	starvedTimes := map[*history.Machine]time.Duration{}
	for _, match := range saturations {
		resource := saturationRules[match.ruleIndex].resource
		affectsWorkers := isWorkers(*match.series) ||
			match.series == &match.machine.UsageSeries && hasWorkers(match.machine)
		if affectsWorkers && (resource == ResourceCPU || resource == ResourceMemory) {
			starvedTimes[match.machine] = max(starvedTimes[match.machine], match.spans.sumDurations())
		}
	}
	limit := GeneratorLimit{StarvedMachineCount: len(starvedTimes), Reasons: []string{}}
	if lag.P99 > maxGeneratorLagMs {
		reason := fmt.Sprintf("its lag was %s ms at p99, over %d ms", formatNumber(lag.P99), maxGeneratorLagMs)
		limit.Reasons = append(limit.Reasons, reason)
	}
	machineCount := len(selectMachines(run, hasWorkers))
	var total time.Duration
	for _, starvedTime := range starvedTimes {
		total += starvedTime
	}
	if decidesP99(total, machineCount, period) {
		reason := fmt.Sprintf("its workers lacked CPU or memory on %d of %d machines", len(starvedTimes), machineCount)
		limit.Reasons = append(limit.Reasons, reason)
	}
	limit.IsLimit = len(limit.Reasons) > 0
	return limit
}

// Describe returns the reasons in one line.
func (l GeneratorLimit) Describe() string {
	return "the generator was a limit: " + strings.Join(l.Reasons, ", and ")
}
