package checker

import (
	"cmp"
	"slices"
	"time"
)

// stallThreshold is the delay of a mutation beyond which the lease clock may have stood still.
const stallThreshold = 200 * time.Millisecond

// findStalls returns the outages, the elections, and the times at which mutations were overdue
// while no client saw a new revision.
func (a *analysis) findStalls(slowMutations intervalSet) intervalSet {
	stalls := slices.Clone(a.possibleOutages)
	for _, gap := range a.revisionGaps {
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
		if slices.Contains(a.run.Standbys, restart.Replica) {
			continue // A ready standby member lags, and serves nothing.
		}
		seen := a.frontier.findHighestBefore(restart.Start)
		countIf(&result.Evidence.Recoveries, restart.Ready != 0 && seen.revision != 0)
		if restart.Ready != 0 && restart.ReadyRevision < seen.revision {
			a.findings.add(Recovery, restart.Ready, listSources(seen.source),
				"replica %s restarted with disk=%s and reported ready at revision %d, but revision %d was acknowledged before it started",
				restart.Replica, restart.Disk, restart.ReadyRevision, seen.revision)
		}
	}
	if len(a.run.FinalStates) == 0 && len(a.run.Replicas) > 0 && !a.run.ExternalCell && len(a.run.Errors) == 0 &&
		!a.branch.isReplaced() {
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
