package report

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"github.com/rookline/lockcell/internal/drill/history"
)

// RunPhase says when the worker machines finished one phase of the run, such as the set-up of a task.
type RunPhase struct {
	Name            string  `json:"name"`
	StartMs         float64 `json:"start_ms"`
	MachineCount    int     `json:"machine_count"`
	UnfinishedCount int     `json:"unfinished_count"`
	// FinishedMs counts from StartMs. It is infinite for a machine that did not finish.
	FinishedMs  Spread `json:"finished_ms"`
	LastMachine string `json:"last_machine"`
	// These two are the means over the machines with members and with only workers, until 90% had finished.
	MemberMachineUsage Usage `json:"member_machine_usage"`
	WorkerMachineUsage Usage `json:"worker_machine_usage"`
	// LastMachineUsage is the mean until that machine finished.
	LastMachineUsage Usage       `json:"last_machine_usage"`
	FirstSaturation  *Saturation `json:"first_saturation"`
}

type machinePhase struct {
	history.PhaseSpan
	machine *history.Machine
}

func summarizeRunPhases(run *history.Run, matches []ruleMatch) []RunPhase {
	type key struct {
		name   string
		number int
	}
	partsByKey := map[key][]machinePhase{}
	for index := range run.Machines {
		for _, part := range run.Machines[index].Phases {
			id := key{part.Name, part.Key}
			partsByKey[id] = append(partsByKey[id], machinePhase{part, &run.Machines[index]})
		}
	}
	phases := []RunPhase{}
	for parts := range maps.Values(partsByKey) {
		phases = append(phases, summarizeRunPhase(run, parts, matches))
	}
	slices.SortFunc(phases, func(a, b RunPhase) int { return cmp.Compare(a.StartMs, b.StartMs) })
	return phases
}

func summarizeRunPhase(run *history.Run, parts []machinePhase, matches []ruleMatch) RunPhase {
	start := slices.MinFunc(parts, func(a, b machinePhase) int { return cmp.Compare(a.Start, b.Start) }).Start
	last := slices.MaxFunc(parts, func(a, b machinePhase) int { return cmp.Compare(a.End, b.End) })
	phase := RunPhase{
		Name: last.Name, StartMs: run.MeasureElapsedMs(start), MachineCount: len(parts),
		LastMachine:      getMachineName(last.machine),
		LastMachineUsage: measureUsage(&last.machine.UsageSeries, spanList{{start, last.End}}),
	}
	durationsMs := make([]float64, len(parts))
	for index, part := range parts {
		durationsMs[index] = history.ConvertToMs(part.End - start)
		if part.IsUnfinished {
			durationsMs[index] = InfiniteMs
			phase.UnfinishedCount++
		}
	}
	phase.FinishedMs = computeSpread(durationsMs)
	bodyMs := min(phase.FinishedMs.P90, history.ConvertToMs(last.End-start))
	body := spanList{{start, start + time.Duration(bodyMs*float64(time.Millisecond))}}
	phase.MemberMachineUsage, _ = combineUsage(selectMachines(run, hasMembers), body)
	phase.WorkerMachineUsage, _ = combineUsage(selectMachines(run, hasOnlyWorkers), body)
	if saturations := selectSaturations(run, matches, span{start, last.End}); len(saturations) > 0 {
		phase.FirstSaturation = new(saturations[0].summarize(run))
	}
	return phase
}

// newCheckPhase describes the checker's work, which follows the run on the runner's machine.
func newCheckPhase(r *Report) RunPhase {
	durationMs := r.Check.DurationMs
	return RunPhase{
		Name: "check", StartMs: r.DurationMs, MachineCount: 1, FinishedMs: Spread{durationMs, durationMs, durationMs},
	}
}
