package report

import (
	"time"

	"github.com/rookline/lockcell/internal/drill/checker"
	"github.com/rookline/lockcell/internal/drill/history"
)

// outage is a loss of the majority that the script caused.
type outage struct {
	// repaired is when the script began to restore the majority, and served when the cell could answer again.
	start, repaired, served time.Duration
}

func listOutages(run *history.Run, result *checker.Result, elections electionList) (outages []outage) {
	for _, repaired := range result.ListMajorityRepairs() {
		if repaired >= run.End {
			break
		}
		next := outage{repaired: repaired, served: repaired}
		next.start, _ = result.FindMajorityLoss(repaired, repaired)
		if index := elections.findNext(repaired); index < len(elections) && elections[index].start < repaired {
			next.served = getServingTime(&elections[index].next)
		}
		outages = append(outages, next)
	}
	return outages
}

// recoveryMeter finds, for each outage, when each worker that was waiting for the cell got its first result.
type recoveryMeter struct {
	outages []outage
	// firstResults has a time of 0 for a worker none of whose waiting operations completed.
	firstResults map[waitingWorker]time.Duration
}

type waitingWorker struct {
	outageIndex int
	worker      uint64
}

func newRecoveryMeter(outages []outage) recoveryMeter {
	return recoveryMeter{outages, map[waitingWorker]time.Duration{}}
}

func (m *recoveryMeter) add(worker uint64, operation *measurement) {
	var resultTime time.Duration
	if operation.outcome == history.OutcomeCompleted {
		resultTime = operation.completed
	}
	for index, outage := range m.outages {
		if operation.intended <= outage.served && operation.completed >= outage.repaired {
			m.keepFirstResult(waitingWorker{index, worker}, resultTime)
		}
	}
}

func (m *recoveryMeter) keepFirstResult(key waitingWorker, resultTime time.Duration) {
	if first := m.firstResults[key]; first == 0 || resultTime != 0 && resultTime < first {
		m.firstResults[key] = resultTime
	}
}

func (m *recoveryMeter) merge(other *recoveryMeter) {
	for key, resultTime := range other.firstResults {
		m.keepFirstResult(key, resultTime)
	}
}

// summarize counts an outage as unfinished if it left a worker without a result.
func (m *recoveryMeter) summarize() DurationSummary {
	longestByOutage, isUnfinished := map[int]time.Duration{}, map[int]bool{}
	for key, resultTime := range m.firstResults {
		if resultTime == 0 {
			isUnfinished[key.outageIndex] = true
		}
		longestByOutage[key.outageIndex] = max(longestByOutage[key.outageIndex], resultTime-m.outages[key.outageIndex].served)
	}
	var durationsMs []float64
	for index, longest := range longestByOutage {
		if !isUnfinished[index] {
			durationsMs = append(durationsMs, history.ConvertToMs(longest))
		}
	}
	return DurationSummary{summarize(durationsMs), len(isUnfinished)}
}
