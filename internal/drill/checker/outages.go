package checker

import (
	"cmp"
	"iter"
	"maps"
	"slices"
	"time"

	"github.com/rookline/lockcell/internal/drill/history"
)

// These kinds exist only in a faultWindow.
const (
	// faultUnready is a voter that may not be serving.
	faultUnready history.FaultKind = "unready"
	// faultUnpromoted is an added member that may or may not be a voter yet.
	faultUnpromoted history.FaultKind = "unpromoted"
)

// faultWindow is the time during which a fault keeps its replicas from the others.
type faultWindow struct {
	interval
	fault *history.Fault
}

// newFaultWindow takes an end of 0 for a fault that lasted until the end of the run.
func newFaultWindow(start, end time.Duration, fault history.Fault) faultWindow {
	return faultWindow{interval{start, cmp.Or(end, never)}, &fault}
}

func removesReplicas(fault *history.Fault) bool {
	return !fault.Kind.IsDegradation() && fault.Kind != history.FaultTransfer
}

// findCertainOutages returns the times at which no majority of replicas could communicate.
func findCertainOutages(run *history.Run) intervalSet {
	var windows []faultWindow
	for _, fault := range run.Faults {
		if fault.Injected != 0 && fault.Kind != history.FaultOneWay && removesReplicas(&fault) {
			windows = append(windows, newFaultWindow(fault.Injected, fault.Repaired, fault))
		}
	}
	return findOutages(run, windows, func(c component) bool { return c.mayBeMajority })
}

// findPossibleOutages returns the times at which the faults may have left no working majority.
func findPossibleOutages(run *history.Run) intervalSet {
	return findOutages(run, listPossibleFaultWindows(run), func(c component) bool { return c.mustBeMajority })
}

// listPossibleFaultWindows includes the injection of each fault and the recovery from it.
func listPossibleFaultWindows(run *history.Run) (windows []faultWindow) {
	for _, fault := range run.Faults {
		if fault.Kind == history.FaultRemove {
			windows = append(windows,
				newFaultWindow(fault.Start, fault.Injected, history.Fault{Kind: faultUnready, Replicas: fault.Replicas}),
				newFaultWindow(fault.Injected, fault.Repaired, fault))
		} else if removesReplicas(&fault) {
			windows = append(windows, newFaultWindow(fault.Start, fault.Repaired, fault))
		}
	}
	for index, restart := range run.Restarts {
		unready := history.Fault{Kind: faultUnready, Replicas: []string{restart.Replica}}
		windows = append(windows, newFaultWindow(restart.Start, run.FindRestartEnd(index), unready))
	}
	return windows
}

// findOutages returns the times at which no component satisfies isMajority.
func findOutages(run *history.Run, windows []faultWindow, isMajority func(component) bool) (outages intervalSet) {
	for span, components := range traceComponents(run, windows) {
		if !slices.ContainsFunc(components, isMajority) {
			outages = outages.add(span)
		}
	}
	return outages
}

// traceComponents yields, in order, each interval with a constant, nonempty set of faults, and the components that they leave.
func traceComponents(run *history.Run, windows []faultWindow) iter.Seq2[interval, []component] {
	for _, addition := range run.Additions {
		unpromoted := history.Fault{Kind: faultUnpromoted, Replicas: []string{addition.Replica}}
		windows = append(windows, newFaultWindow(addition.Start, addition.Promoted, unpromoted))
	}
	var boundaries []time.Duration
	for _, window := range windows {
		boundaries = append(boundaries, window.start, window.end)
	}
	slices.Sort(boundaries)
	boundaries = slices.Compact(boundaries)
	return func(yield func(interval, []component) bool) {
		for index := 1; index < len(boundaries); index++ {
			span := interval{boundaries[index-1], boundaries[index]}
			var faults []*history.Fault
			for _, window := range windows {
				if window.start <= span.start && span.end <= window.end {
					faults = append(faults, window.fault)
				}
			}
			if len(faults) > 0 && !yield(span, listComponents(run, faults)) {
				return
			}
		}
	}
}

// memberState is the effect of a set of faults on one member.
type memberState struct {
	// partitionSides has one byte for each partition. Two members are connected if theirs are equal.
	partitionSides                                    string
	isDown, isRemoved, isUnpromoted, isCutFromClients bool
}

func getMemberState(name string, faults []*history.Fault) (state memberState) {
	for _, fault := range faults {
		switch isTarget := slices.Contains(fault.Replicas, name); {
		case fault.IsPartition() && isTarget:
			state.partitionSides += "1"
			state.isCutFromClients = state.isCutFromClients || fault.IncludesClients
		case fault.IsPartition():
			state.partitionSides += "0"
		case !isTarget:
		case fault.Kind == history.FaultRemove:
			state.isRemoved = true
		case fault.Kind == faultUnpromoted:
			state.isUnpromoted = true
		default:
			state.isDown = true
		}
	}
	return state
}

// component is a maximal set of running members that no partition separates.
type component struct {
	// endpoints are the members that clients can reach.
	endpoints                   []string
	voterCount, unpromotedCount int
	// The two differ only if the answer depends on whether an added member has been promoted.
	mayBeMajority, mustBeMajority bool
}

func (c component) addMember(name string, state memberState, isGatewayOnly bool) component {
	if !state.isCutFromClients {
		c.endpoints = append(c.endpoints, name)
	}
	if state.isUnpromoted {
		c.unpromotedCount++
	} else if !isGatewayOnly {
		c.voterCount++
	}
	return c
}

func listComponents(run *history.Run, faults []*history.Fault) (components []component) {
	var cell component
	componentBySides := map[string]component{}
	for index, name := range slices.Concat(run.Replicas, run.Gateways) {
		state, isGatewayOnly := getMemberState(name, faults), index >= len(run.Replicas)
		if state.isRemoved {
			continue
		}
		cell = cell.addMember(name, state, isGatewayOnly)
		if !state.isDown {
			componentBySides[state.partitionSides] = componentBySides[state.partitionSides].addMember(name, state, isGatewayOnly)
		}
	}
	for _, c := range componentBySides {
		c.mayBeMajority = 2*(c.voterCount+c.unpromotedCount) > cell.voterCount+c.unpromotedCount
		c.mustBeMajority = 2*c.voterCount > cell.voterCount+cell.unpromotedCount-c.unpromotedCount
		components = append(components, c)
	}
	return components
}

// findClientIsolations returns the times at which a majority may have served, but not through any of endpoints.
func findClientIsolations(run *history.Run, endpoints []string) (isolations intervalSet) {
	isEndpoint := func(name string) bool { return slices.Contains(endpoints, name) }
	isUnreachableMajority := func(c component) bool { return c.mayBeMajority && !slices.ContainsFunc(c.endpoints, isEndpoint) }
	for span, components := range traceComponents(run, listPossibleFaultWindows(run)) {
		if slices.ContainsFunc(components, isUnreachableMajority) {
			isolations = isolations.add(span)
		}
	}
	return isolations.clip(interval{run.Start, run.End}) // A worker fault without an end would be a crash.
}

// addClientIsolations replaces a.health by a copy that also has the times at which faults of replicas cut a worker off.
// The report keeps the original, so these faults exclude no operation from its figures.
func (a *analysis) addClientIsolations() {
	workers := map[uint64]bool{}
	for _, s := range a.sessions {
		workers[s.worker] = true
	}
	for _, w := range a.watchList {
		workers[w.worker] = true
	}
	isolationsByPin := map[string]intervalSet{"": findClientIsolations(a.run, slices.Concat(a.run.Replicas, a.run.Gateways))}
	a.health = maps.Clone(a.health)
	for worker := range workers {
		pin := a.run.FindPinnedReplica(worker)
		if _, isKnown := isolationsByPin[pin]; !isKnown {
			isolationsByPin[pin] = findClientIsolations(a.run, []string{pin})
		}
		for _, isolation := range isolationsByPin[pin] {
			a.health[worker] = append(a.health[worker], workerFault{interval: isolation})
		}
	}
}
