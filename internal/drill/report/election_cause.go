package report

import (
	"cmp"
	"slices"
	"time"

	"github.com/rookline/lockcell/internal/drill/checker"
	"github.com/rookline/lockcell/internal/drill/history"
)

// causeMajorityLoss is the cause of an election that followed faults of other replicas than the primary.
const causeMajorityLoss = "majority_loss"

// maxHeartbeatDelayAfterRepair bounds the delivery of the heartbeats that a pause or a partition withheld.
// Such a heartbeat does not show that its sender was still the primary after the repair.
const maxHeartbeatDelayAfterRepair = 500 * time.Millisecond

// analyzeElections attributes each change of primary to a fault. A fault explains one change at most.
func analyzeElections(run *history.Run, result *checker.Result) electionList {
	var elections electionList
	isAttributed := map[*history.Fault]bool{}
	for index := 1; index < len(run.Primaries); index++ {
		e := election{previous: run.Primaries[index-1], next: run.Primaries[index]}
		var faults []*history.Fault
		for faultIndex := range run.Faults {
			fault := &run.Faults[faultIndex]
			if !isAttributed[fault] && (slices.Contains(fault.Replicas, e.previous.Replica) || deposesPrimary(run, fault, e.previous.Replica)) {
				faults = append(faults, fault)
			}
		}
		e.setCause(run, result, faults)
		e.setStart(run, result)
		isAttributed[e.fault] = true
		elections = append(elections, e)
	}
	return elections
}

// getLossSpan returns the time within which the previous primary lost its role, provided that the last
// heartbeat that its successor received was at most heartbeatDelay old.
func (e *election) getLossSpan(heartbeatDelay time.Duration) span {
	return span{
		start: max(getServingTime(&e.previous), e.next.LastHeartbeat-heartbeatDelay),
		end:   cmp.Or(e.next.Elected, e.next.Observed),
	}
}

// setCause selects the most direct explanation. faults are those of the previous primary, in order of their start.
func (e *election) setCause(run *history.Run, result *checker.Result, faults []*history.Fault) {
	findFault := func(during span, mustDepose bool) *history.Fault {
		for _, fault := range faults {
			isInEffect := fault.Start <= during.end && cmp.Or(fault.Repaired, run.End) >= during.start
			if isInEffect && (!mustDepose || deposesPrimary(run, fault, e.previous.Replica)) {
				return fault
			}
		}
		return nil
	}
	extended := e.getLossSpan(maxHeartbeatDelayAfterRepair)
	suspected := cmp.Or(e.next.Suspected, extended.end)
	e.fault = cmp.Or(
		findFault(span{suspected, suspected}, true),
		findFault(e.getLossSpan(0), true),
		findFault(extended, true),
	)
	if e.fault == nil && result.MayLackMajority(extended.start, extended.end) {
		e.cause = causeMajorityLoss
		return
	}
	if e.fault == nil {
		e.fault = findFault(e.getLossSpan(0), false)
	}
	if e.fault != nil {
		e.cause = string(e.fault.Kind)
	}
}

// deposesPrimary reports whether primary cannot keep its role for long during fault.
func deposesPrimary(run *history.Run, fault *history.Fault, primary string) bool {
	isTarget := slices.Contains(fault.Replicas, primary)
	if !fault.IsPartition() {
		return isTarget && !fault.Kind.IsDegradation()
	}
	connectedCount := len(run.SelectVoters(fault.Replicas))
	if !isTarget {
		connectedCount = len(run.Replicas) - connectedCount
	}
	return connectedCount <= len(run.Replicas)/2
}

// setStart sets the start of the outage: the later of the fault and the last heartbeat, unless the script
// had certainly stopped the primary or a majority before that heartbeat was delivered.
func (e *election) setStart(run *history.Run, result *checker.Result) {
	e.start = e.next.LastHeartbeat
	if fault := e.fault; fault != nil {
		withholdsHeartbeats := fault.Kind == history.FaultPause || fault.Kind == history.FaultPartition
		if withholdsHeartbeats && deposesPrimary(run, fault, e.previous.Replica) {
			e.start = min(e.start, fault.Injected)
		}
		e.start = max(e.start, fault.Start)
	}
	e.start = cmp.Or(e.start, e.next.Suspected, e.next.Elected, e.next.Observed)
	extended := e.getLossSpan(maxHeartbeatDelayAfterRepair)
	if lossStart, found := result.FindMajorityLoss(extended.start, extended.end); found {
		e.start = min(e.start, max(lossStart, getServingTime(&e.previous)))
	}
}
