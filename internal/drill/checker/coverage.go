package checker

import (
	"github.com/rookline/lockcell/internal/drill/history"
	"github.com/rookline/lockcell/internal/protocol/wire"
)

// Evidence counts, for each promise, the observations that could have shown a violation of it.
// The package comment defines them.
type Evidence struct {
	AcknowledgedWrites int64 `json:"P1"`
	RepeatedMutations  int64 `json:"P2"`
	AnsweredReads      int64 `json:"P3"`
	LockDecisions      int64 `json:"P4"`
	Expiries           int64 `json:"P5"`
	SurvivingSessions  int64 `json:"P6"`
	CallsInOutages     int64 `json:"P7"`
	Recoveries         int64 `json:"P8"`
	WatchEvents        int64 `json:"watch"`
}

func (e *Evidence) listCounters() map[Promise]*int64 {
	return map[Promise]*int64{
		Durability: &e.AcknowledgedWrites, AtMostOnce: &e.RepeatedMutations, Linearizability: &e.AnsweredReads,
		MutualExclusion: &e.LockDecisions, LeaseExpiry: &e.Expiries, SessionSurvival: &e.SurvivingSessions,
		Majority: &e.CallsInOutages, Recovery: &e.Recoveries, WatchDelivery: &e.WatchEvents,
	}
}

// GetCount returns the number of observations for promise.
func (e *Evidence) GetCount(promise Promise) int64 { return *e.listCounters()[promise] }

func (e *Evidence) merge(other *Evidence) {
	for promise, counter := range e.listCounters() {
		*counter += other.GetCount(promise)
	}
}

func countIf(counter *int64, condition bool) {
	if condition {
		*counter++
	}
}

// countEvidence counts the evidence that is in a single record.
func (x *extractor) countEvidence(record *history.Record, e *entry) {
	counts := &x.evidence
	countIf(&counts.WatchEvents, record.Kind == history.KindWatchEvent)
	countIf(&counts.LockDecisions, record.Kind == history.KindShardOwned)
	countIf(&counts.Expiries, reportsSessionEnd(record) && !x.sessions.get(record.Session).closeSent.exists())
	if !record.Kind.IsCall() || record.Flags.Has(history.FlagContinuation) {
		return
	}
	isAnswered, isMutation := isAnswer(record.Code), record.Kind.IsMutation()
	countIf(&counts.RepeatedMutations, isAnswered && record.RequestID != 0 && record.Flags.Has(history.FlagDeduplicated|history.FlagDiscarded))
	if record.Flags.Has(history.FlagDiscarded) {
		return
	}
	_, isInOutage := x.findOutage(record, e.sent, e.sent)
	countIf(&counts.CallsInOutages, isInOutage)
	countIf(&counts.AcknowledgedWrites, record.Code == 0 && isFileWrite(record.Kind))
	countIf(&counts.AnsweredReads, isAnswered && !isMutation && record.Kind != history.KindWaitLock && !record.Flags.Has(history.FlagAudit))
	countIf(&counts.LockDecisions, isGrant(record) || record.Code == wire.Code_STALE_SEQUENCER)
}
