package checker

import (
	"cmp"
	"slices"
	"time"

	"github.com/rookline/lockcell/internal/drill/history"
)

// stallThreshold is the delay of a mutation beyond which the lease clock may have stood still.
const stallThreshold = 200 * time.Millisecond

// faultWindow is the time during which a fault keeps its replicas from the others.
type faultWindow struct {
	interval
	fault *history.Fault
}

func removesReplicas(fault *history.Fault) bool {
	return fault.Kind != history.FaultLink && fault.Kind != history.FaultTransfer
}

// findCertainOutages returns the times at which no majority of replicas could communicate.
func findCertainOutages(run *history.Run) intervalSet {
	var windows []faultWindow
	for index := range run.Faults {
		fault := &run.Faults[index]
		if fault.Injected != 0 && fault.Kind != history.FaultOneWay && removesReplicas(fault) {
			windows = append(windows, faultWindow{interval{fault.Injected, cmp.Or(fault.Repaired, never)}, fault})
		}
	}
	return findOutages(run, windows, mustLackMajority)
}

// findPossibleOutages returns the times at which the faults may have left no working majority.
func findPossibleOutages(run *history.Run) intervalSet {
	var windows []faultWindow
	for index := range run.Faults {
		if fault := &run.Faults[index]; removesReplicas(fault) {
			windows = append(windows, faultWindow{interval{fault.Start, cmp.Or(fault.Repaired, never)}, fault})
		}
	}
	for _, restart := range run.Restarts {
		windows = append(windows, faultWindow{interval{restart.Start, restart.Ready}, &history.Fault{Replicas: []string{restart.Replica}}})
	}
	return findOutages(run, windows, mayLackMajority)
}

// findOutages returns the times at which the faults in effect satisfy lacksMajority.
func findOutages(run *history.Run, windows []faultWindow, lacksMajority func(replicaCount int, faults []*history.Fault) bool) intervalSet {
	var boundaries []time.Duration
	for index, window := range windows {
		boundaries = append(boundaries, window.start, window.end)
		windows[index].fault = restrictToVoters(run, *window.fault)
	}
	slices.Sort(boundaries)
	boundaries = slices.Compact(boundaries)
	var outages intervalSet
	for index := 1; index < len(boundaries); index++ {
		span := interval{boundaries[index-1], boundaries[index]}
		var faults []*history.Fault
		for _, window := range windows {
			if window.start <= span.start && span.end <= window.end {
				faults = append(faults, window.fault)
			}
		}
		if len(faults) > 0 && lacksMajority(len(run.Replicas), faults) {
			outages = outages.add(span)
		}
	}
	return outages
}

func restrictToVoters(run *history.Run, fault history.Fault) *history.Fault {
	fault.Replicas = run.SelectVoters(fault.Replicas)
	return &fault
}

func countAffectedReplicas(faults []*history.Fault) int {
	isAffected := map[string]bool{}
	for _, fault := range faults {
		for _, replica := range fault.Replicas {
			isAffected[replica] = true
		}
	}
	return len(isAffected)
}

func mayLackMajority(replicaCount int, faults []*history.Fault) bool {
	return replicaCount-countAffectedReplicas(faults) <= replicaCount/2
}

// mustLackMajority allows for a majority among the replicas that one partition cuts off, and for the
// smaller majority of a cell that has removed members.
func mustLackMajority(replicaCount int, faults []*history.Fault) bool {
	memberCount, largestGroupSize := replicaCount, replicaCount-countAffectedReplicas(faults)
	for _, fault := range faults {
		if fault.Kind == history.FaultPartition {
			largestGroupSize = max(largestGroupSize, len(fault.Replicas))
		}
		if fault.Kind == history.FaultRemove {
			memberCount -= len(fault.Replicas)
		}
	}
	return largestGroupSize <= memberCount/2
}

// findStalls returns the outages, the elections, and the times at which mutations were overdue
// while no client saw a new revision.
func (a *analysis) findStalls(slowMutations intervalSet) intervalSet {
	stalls := slices.Clone(a.possibleOutages)
	for _, gap := range a.frontier.findGaps(stallThreshold) {
		stalls = append(stalls, slowMutations.clip(gap)...)
	}
	for _, change := range a.run.Primaries {
		if change.LastHeartbeat != 0 {
			stalls = append(stalls, interval{change.LastHeartbeat, cmp.Or(change.FirstCommit, change.Observed)})
		}
	}
	return stalls.normalize()
}

// checkReplicas tests P8 on what the runner saw of the replicas.
func (a *analysis) checkReplicas(result *Result) {
	for _, restart := range a.run.Restarts {
		seen := a.frontier.findHighestBefore(restart.Start)
		countIf(&result.Evidence.Recoveries, restart.Ready != 0 && seen.revision != 0)
		if restart.Ready != 0 && restart.ReadyRevision < seen.revision {
			a.findings.add(Recovery, restart.Ready, listSources(seen.source),
				"replica %s restarted with disk=%s and reported ready at revision %d, but revision %d was acknowledged before it started",
				restart.Replica, restart.Disk, restart.ReadyRevision, seen.revision)
		}
	}
	if len(a.run.FinalStates) == 0 && len(a.run.Replicas) > 0 && !a.run.ExternalCell && len(a.run.Errors) == 0 {
		a.findings.addInconclusive("the final states of the replicas were not compared")
	}
	for _, state := range a.run.FinalStates {
		switch first := a.run.FinalStates[0]; {
		case state.AppliedIndex != first.AppliedIndex:
			a.findings.addInconclusive("the final states cannot be compared: replica %s is at index %d and replica %s at index %d",
				first.Replica, first.AppliedIndex, state.Replica, state.AppliedIndex)
		case state.Checksum != first.Checksum || state.Revision != first.Revision:
			a.findings.add(Recovery, a.run.End, nil,
				"at index %d replica %s has checksum %016x and revision %d, but replica %s has checksum %016x and revision %d",
				first.AppliedIndex, first.Replica, first.Checksum, first.Revision, state.Replica, state.Checksum, state.Revision)
		}
	}
}
