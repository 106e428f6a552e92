package report

import (
	"cmp"
	"slices"
	"sync"

	"github.com/rookline/lockcell/internal/drill/history"
)

// localMachineName stands for the machine of a run without an inventory, which has no address.
const localMachineName = "local"

// MachineSummary describes one machine during the measured phase.
type MachineSummary struct {
	Name      string `json:"name"`
	CoreCount int    `json:"core_count"`
	Usage     Usage  `json:"usage"`
	// Processes has the members and the workers that it ran.
	Processes []ProcessSummary `json:"processes"`
	// LatencyMs and GeneratorLagMs are those of its workers.
	LatencyMs      Quantiles `json:"latency_ms"`
	GeneratorLagMs Quantiles `json:"generator_lag_ms"`
}

// ProcessSummary describes a member, or the worker processes of one machine together.
type ProcessSummary struct {
	Name  string `json:"name"`
	Usage Usage  `json:"usage"`
}

// Spread holds the values that half, 90% and all of the machines did not exceed.
type Spread struct {
	Half float64 `json:"half"`
	P90  float64 `json:"p90"`
	Last float64 `json:"last"`
}

func computeSpread(values []float64) Spread {
	if len(values) == 0 {
		return Spread{}
	}
	sorted := slices.Sorted(slices.Values(values))
	getPercentile := func(percent int) float64 { return sorted[(len(sorted)*percent+99)/100-1] }
	return Spread{getPercentile(50), getPercentile(90), getPercentile(100)}
}

// WorkerMachines describes how the latency differs between the machines that measured an operation.
type WorkerMachines struct {
	Count             int    `json:"count"`
	P50Ms             Spread `json:"p50_ms"`
	P99Ms             Spread `json:"p99_ms"`
	GeneratorLagP99Ms Spread `json:"generator_lag_p99_ms"`
}

// machineMeter accumulates the operations of one machine's workers. It is safe for concurrent use.
type machineMeter struct {
	mutex        sync.Mutex
	latency, lag histogram
}

func newMachineMeters(run *history.Run) map[string]*machineMeter {
	meters := map[string]*machineMeter{}
	for _, file := range run.Files {
		if meters[file.Machine] == nil {
			meters[file.Machine] = &machineMeter{
				latency: newHistogram(coarseSignificantDigits), lag: newHistogram(coarseSignificantDigits),
			}
		}
	}
	return meters
}

func (m *machineMeter) add(operation *measurement) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.latency.add(operation.latency)
	m.lag.add(operation.lag)
}

func getMachineName(machine *history.Machine) string { return cmp.Or(machine.Name, localMachineName) }

func isWorkers(series history.UsageSeries) bool { return series.Name == history.WorkersProcessName }

func hasWorkers(machine *history.Machine) bool {
	return slices.ContainsFunc(machine.Processes, isWorkers)
}

// findFirstMember returns the name of a member on machine, or "".
func findFirstMember(machine *history.Machine) string {
	for _, process := range machine.Processes {
		if !isWorkers(process) {
			return process.Name
		}
	}
	return ""
}

func hasMembers(machine *history.Machine) bool { return findFirstMember(machine) != "" }

func hasOnlyWorkers(machine *history.Machine) bool {
	return hasWorkers(machine) && !hasMembers(machine)
}

// sortMachines puts the machines in the order of their members, and then the others in the order of their names.
// It sorts the processes of each likewise.
func sortMachines(run *history.Run) {
	members := run.ListMembers()
	getRank := func(name string) int {
		if index := slices.Index(members, name); index >= 0 {
			return index
		}
		return len(members)
	}
	for _, machine := range run.Machines {
		slices.SortFunc(
			machine.Processes,
			func(a, b history.UsageSeries) int { return getRank(a.Name) - getRank(b.Name) },
		)
	}
	slices.SortFunc(run.Machines, func(a, b history.Machine) int {
		return cmp.Or(getRank(findFirstMember(&a))-getRank(findFirstMember(&b)), cmp.Compare(a.Name, b.Name))
	})
}

func selectMachines(run *history.Run, isSelected func(*history.Machine) bool) (group []*history.UsageSeries) {
	for index := range run.Machines {
		if isSelected(&run.Machines[index]) {
			group = append(group, &run.Machines[index].UsageSeries)
		}
	}
	return group
}

func summarizeMachines(run *history.Run, meters map[string]*machineMeter, measured span) []MachineSummary {
	summaries := make([]MachineSummary, len(run.Machines))
	for index := range run.Machines {
		machine := &run.Machines[index]
		summary := MachineSummary{
			Name: getMachineName(machine), CoreCount: machine.CoreCount, Processes: []ProcessSummary{},
			Usage: measureUsage(&machine.UsageSeries, spanList{measured}),
		}
		for _, process := range machine.Processes {
			usage := measureUsage(&process, spanList{measured})
			summary.Processes = append(summary.Processes, ProcessSummary{process.Name, usage})
		}
		if meter := meters[machine.Name]; meter != nil {
			summary.LatencyMs, summary.GeneratorLagMs = meter.latency.computeQuantiles(), meter.lag.computeQuantiles()
		}
		summaries[index] = summary
	}
	return summaries
}

func summarizeWorkerMachines(meters map[string]*machineMeter) WorkerMachines {
	var medians, tails, lags []float64
	for _, meter := range meters {
		if latency := meter.latency.computeQuantiles(); latency.Count > 0 {
			medians, tails = append(medians, latency.P50), append(tails, latency.P99)
			lags = append(lags, meter.lag.computeQuantiles().P99)
		}
	}
	return WorkerMachines{len(medians), computeSpread(medians), computeSpread(tails), computeSpread(lags)}
}
