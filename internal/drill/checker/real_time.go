package checker

import (
	"cmp"
	"time"

	"github.com/rookline/lockcell/internal/drill/history"
	"github.com/rookline/lockcell/internal/protocol/wire"
)

const (
	// injectionTolerance covers a signal that was sent but has not yet stopped every thread.
	injectionTolerance = 50 * time.Millisecond
	// masterLeaseBound is how long a primary may correctly answer reads after it lost its majority.
	masterLeaseBound = time.Second
)

// checkRealTime tests one reply against the replies that preceded its request, and against outages.
func (a *analysis) checkRealTime(record *history.Record, e *entry) {
	if !isAnswer(record.Code) || record.Revision == 0 && record.Code == wire.Code_CANCELLED {
		return
	}
	a.checkMajority(record, e)
	if record.Revision == 0 {
		return
	}
	seen := a.frontier.findHighestBefore(e.sent)
	if record.Revision > seen.revision || record.Revision == seen.revision && !hasProducedRevision(record) {
		return
	}
	promise := getStalenessPromise(e)
	if a.isRecovering(record.Replica, e) {
		promise = Recovery
	}
	a.findings.add(promise, e.completed, listSources(e.source, seen.source),
		"%v was answered at revision %d, but revision %d was acknowledged %v before it was sent",
		record.Kind, record.Revision, seen.revision, roundDuration(e.sent-seen.time))
}

// getStalenessPromise returns the promise that e breaks by missing an acknowledged change. If the log
// or the final audit lacks the change, it is lost.
func getStalenessPromise(e *entry) Promise {
	switch {
	case e.kind == history.KindWatchEvent:
		return WatchDelivery
	case e.kind.IsMutation() || e.flags.Has(history.FlagAudit):
		return Durability
	default:
		return Linearizability
	}
}

func (a *analysis) isRecovering(replica string, e *entry) bool {
	for index, restart := range a.run.Restarts {
		recovery := interval{restart.Start, cmp.Or(a.run.FindRestartEnd(index), never)}
		if restart.Replica == replica && recovery.overlaps(interval{e.sent, e.completed}) {
			return true
		}
	}
	return false
}

// findOutage returns the loss of the majority that forbids an answer to the call of record from sent to completed.
func (a *analysis) findOutage(record *history.Record, sent, completed time.Duration) (outage interval, found bool) {
	outages := a.certainOutages.skipUntil(completed)
	tolerance := masterLeaseBound
	if record.Kind.IsMutation() {
		tolerance = injectionTolerance
	}
	if len(outages) == 0 || sent <= outages[0].start+tolerance {
		return interval{}, false
	}
	return outages[0], true
}

func (a *analysis) checkMajority(record *history.Record, e *entry) {
	if outage, found := a.findOutage(record, e.sent, e.completed); found {
		a.findings.add(Majority, e.completed, listSources(e.source),
			"%v was sent %v after the cell lost its majority, and was answered before the majority returned",
			record.Kind, roundDuration(e.sent-outage.start))
	}
}

// checkSessionUse tests what one reply says about the session of its call.
func (a *analysis) checkSessionUse(record *history.Record, e *entry) {
	if record.Session == 0 {
		return
	}
	s := a.sessions.get(record.Session)
	needsLiveSession := record.Kind == history.KindAcquire || record.Kind == history.KindPut || record.Kind == history.KindRenewSession
	switch {
	case reportsSessionEnd(record) && !s.mayHaveEnded(e.completed, s.closeRevision):
		a.findings.add(LeaseExpiry, e.completed, listSources(e.source, s.lastRenewal.source),
			"session %d was reported as ended %v before the end of its lease", record.Session, roundDuration(s.leaseEnd-e.completed))
	case record.Code != 0 || !needsLiveSession:
	case !s.lastRenewal.exists():
		a.findings.addInconclusive("the history has a successful %v by a session whose creation it lacks", record.Kind)
	case s.isClosedBefore(record.Revision):
		a.findings.add(Durability, e.completed, listSources(e.source, s.closeSent.source),
			"%v succeeded at revision %d, but session %d was closed at revision %d", record.Kind, record.Revision, record.Session, s.closeRevision)
	}
}
