package report

import (
	"cmp"
	"slices"
	"sort"
	"time"

	"github.com/rookline/lockcell/internal/drill/history"
)

// FailoverSteps splits a change of primary into consecutive steps. Outage is the sum of the first four.
type FailoverSteps[T any] struct {
	Detection    T `json:"detection"`
	LeaseWait    T `json:"lease_wait"`
	Election     T `json:"election"`
	FirstCommit  T `json:"first_commit"`
	BacklogDrain T `json:"backlog_drain"`
	Outage       T `json:"outage"`
}

func (s *FailoverSteps[T]) listFields() []*T {
	return []*T{&s.Detection, &s.LeaseWait, &s.Election, &s.FirstCommit, &s.BacklogDrain, &s.Outage}
}

// Election is one change of primary. Cause is empty unless an injected fault explains it.
type Election struct {
	StartMs float64                `json:"start_ms"`
	From    string                 `json:"from"`
	To      string                 `json:"to"`
	Term    uint64                 `json:"term,string"`
	Cause   string                 `json:"cause"`
	StepsMs FailoverSteps[float64] `json:"steps_ms"`
}

type election struct {
	previous, next history.PrimaryChange
	cause          string
	fault          *history.Fault // of the previous primary
	start          time.Duration  // of the outage
	drainEnd       time.Duration
}

func getServingTime(change *history.PrimaryChange) time.Duration {
	return cmp.Or(change.FirstCommit, change.Observed)
}

type electionList []election

// findNext returns the index of the first election that ended at or after instant, or len(l).
func (l electionList) findNext(instant time.Duration) int {
	return sort.Search(len(l), func(index int) bool { return getServingTime(&l[index].next) >= instant })
}

// findZombieSpans returns, by replica, the times at which it was alive and deposed but could not know it.
func (l electionList) findZombieSpans(run *history.Run) map[string]spanList {
	spansByReplica := map[string]spanList{}
	for _, e := range l {
		if e.fault != nil && slices.Contains([]history.FaultKind{history.FaultPause, history.FaultPartition, history.FaultOneWay}, e.fault.Kind) {
			zombie := span{getServingTime(&e.next), cmp.Or(e.fault.Repaired, run.End)}
			spansByReplica[e.previous.Replica] = append(spansByReplica[e.previous.Replica], zombie)
		}
	}
	return spansByReplica
}

// findDetectionEnd returns when the winner suspected the previous primary or, if that is later, restarted.
func (e *election) findDetectionEnd(run *history.Run) time.Duration {
	end := e.next.Suspected
	for _, restart := range run.Restarts {
		if restart.Replica == e.next.Replica && restart.Start < e.next.Elected {
			end = max(end, restart.Start)
		}
	}
	return end
}

func (e *election) describeElection(run *history.Run) Election {
	cursor := e.start
	advanceTo := func(instant time.Duration) float64 {
		elapsed := max(instant-cursor, 0)
		cursor += elapsed
		return history.ConvertToMs(elapsed)
	}
	steps := FailoverSteps[float64]{
		Detection: advanceTo(e.findDetectionEnd(run)), LeaseWait: advanceTo(e.next.LeaseEnded),
		Election: advanceTo(e.next.Elected), FirstCommit: advanceTo(getServingTime(&e.next)),
	}
	steps.Outage = history.ConvertToMs(cursor - e.start)
	steps.BacklogDrain = advanceTo(e.drainEnd)
	return Election{run.MeasureElapsedMs(e.start), e.previous.Replica, e.next.Replica, e.next.Term, e.cause, steps}
}

func (r *Report) setElections(run *history.Run, elections electionList) {
	r.Elections, r.ElectionDetails = len(elections), []Election{}
	r.ElectionsByTimer = map[string]int{}
	for name, spans := range groupTimers(run) {
		r.ElectionsByTimer[name] = 0
		for _, e := range elections {
			if spans.contains(e.start) {
				r.ElectionsByTimer[name]++
			}
		}
	}
	var durations FailoverSteps[[]float64]
	for _, e := range elections {
		details := e.describeElection(run)
		r.ElectionDetails = append(r.ElectionDetails, details)
		if e.cause == "" {
			continue
		}
		r.Failovers++
		for index, values := range durations.listFields() {
			*values = append(*values, *details.StepsMs.listFields()[index])
		}
	}
	for index, values := range durations.listFields() {
		*r.FailoverMs.listFields()[index] = summarize(*values)
	}
}
