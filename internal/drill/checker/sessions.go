package checker

import (
	"cmp"
	"slices"
	"time"

	"github.com/rookline/lockcell/internal/base/clock"
	"github.com/rookline/lockcell/internal/drill/history"
	"github.com/rookline/lockcell/internal/protocol/wire"
)

// Health holds the faults that the script injected into each worker.
type Health map[uint64][]workerFault

type workerFault struct {
	interval // a crash never ends
	source   reference
}

// isIsolation reports whether faults of replicas kept the worker from the majority. No record shows that.
func (f workerFault) isIsolation() bool { return f.source == 0 }

// IsHealthy reports whether worker was neither crashed, paused nor cut off between start and end.
func (h Health) IsHealthy(worker uint64, start, end time.Duration) bool {
	return !slices.ContainsFunc(h[worker], func(fault workerFault) bool { return fault.overlaps(interval{start, end}) })
}

// measureInterruption returns how long worker was paused or cut off in window, or never if it had crashed.
func (h Health) measureInterruption(worker uint64, window interval) time.Duration {
	var faults intervalSet
	for _, fault := range h[worker] {
		if fault.end == never && fault.start <= window.end {
			return never
		}
		faults = append(faults, fault.interval)
	}
	return faults.normalize().measureOverlap(window)
}

func (h Health) findCrash(worker uint64) (crash workerFault, found bool) {
	for _, fault := range h[worker] {
		if fault.end == never {
			return fault, true
		}
	}
	return crash, false
}

// occurrence is the time of a record. The zero value means that there is no such record.
type occurrence struct {
	time   time.Duration
	source reference
}

func (o *occurrence) exists() bool { return o.source != 0 }

func (o *occurrence) keepEarliest(other occurrence) {
	if other.exists() && (!o.exists() || other.time < o.time) {
		*o = other
	}
}

func (o *occurrence) keepLatest(other occurrence) {
	if other.exists() && (!o.exists() || other.time > o.time) {
		*o = other
	}
}

// session is what the history shows of one session.
type session struct {
	worker uint64
	lease  time.Duration
	// created is when the creation was acknowledged.
	created time.Duration
	// lastRenewal is the send time of the last acknowledged renewal, or of the creation. The session
	// was alive then, so it cannot have expired at any time before leaseEnd.
	lastRenewal occurrence
	leaseEnd    time.Duration
	closeSent   occurrence
	// closeRevision is 0 unless the close was acknowledged.
	closeRevision uint64
	// deferredRemoval is the first answer to a close whose removal continued after closeRevision.
	deferredRemoval occurrence
	// expiry is when a client first learned that the session had ended.
	expiry     occurrence
	jeopardies []occurrence
}

// mayHaveEnded reports whether the session can have ended by both instant and revision.
func (s *session) mayHaveEnded(instant time.Duration, revision uint64) bool {
	return s.leaseEnd <= instant || s.closeSent.exists() && s.closeSent.time <= instant && s.closeRevision <= revision
}

// getConfirmedLifetime ends when the last acknowledged renewal or close was sent.
func (s *session) getConfirmedLifetime() interval {
	if s.closeRevision != 0 && !s.expiry.exists() {
		return interval{s.created, s.closeSent.time}
	}
	return interval{s.created, s.lastRenewal.time}
}

// isClosedBefore reports whether the session was certainly closed when the cell reached revision.
func (s *session) isClosedBefore(revision uint64) bool {
	return s.closeRevision != 0 && s.closeRevision < revision
}

// isRemovedFor reports whether a close had certainly removed the session's files and claims when e observed revision.
func (s *session) isRemovedFor(e *entry, revision uint64) bool {
	return s.isClosedBefore(revision+1) && (!s.deferredRemoval.exists() || e.kind.IsCall() && s.deferredRemoval.time < e.sent)
}

type sessionTable map[uint64]*session

// get returns the session with id. One that the history does not describe may end at any time.
func (t sessionTable) get(id uint64) *session {
	if found := t[id]; found != nil {
		return found
	}
	return &session{}
}

func (t sessionTable) getOrAdd(id, worker uint64) *session {
	if t[id] == nil {
		t[id] = &session{worker: worker}
	}
	return t[id]
}

// reportsSessionEnd reports whether the cell answered that record.Session has ended. The error of a
// put may concern the session of its request ID instead.
func reportsSessionEnd(record *history.Record) bool {
	return record.Code == wire.Code_SESSION_EXPIRED && record.Kind.IsCall() && record.Kind != history.KindPut && record.Session != 0
}

func (t sessionTable) observeRecord(record *history.Record, e *entry) {
	if record.Session == 0 {
		return
	}
	sent, completed := occurrence{e.sent, e.source}, occurrence{e.completed, e.source}
	switch kind := record.Kind; {
	case (kind == history.KindCreateSession || kind == history.KindRenewSession) && record.Code == 0:
		s := t.getOrAdd(record.Session, record.Worker)
		s.lastRenewal.keepLatest(sent)
		if kind == history.KindCreateSession {
			s.lease, s.created = time.Duration(record.Value)*time.Millisecond, e.completed
		}
	case kind == history.KindCloseSession:
		s := t.getOrAdd(record.Session, record.Worker)
		s.closeSent.keepEarliest(sent)
		if record.Code == 0 {
			s.closeRevision = record.Revision
		}
		if record.Flags.Has(history.FlagRemovalDeferred) {
			s.deferredRemoval.keepEarliest(completed)
		}
	case kind == history.KindSessionJeopardy:
		s := t.getOrAdd(record.Session, record.Worker)
		s.jeopardies = append(s.jeopardies, completed)
	case kind == history.KindSessionExpired || reportsSessionEnd(record):
		t.getOrAdd(record.Session, record.Worker).expiry.keepEarliest(completed)
	}
}

func (t sessionTable) merge(other sessionTable) {
	for id, part := range other {
		s := t.getOrAdd(id, part.worker)
		s.lease, s.closeRevision = max(s.lease, part.lease), max(s.closeRevision, part.closeRevision)
		s.created = max(s.created, part.created)
		s.lastRenewal.keepLatest(part.lastRenewal)
		s.closeSent.keepEarliest(part.closeSent)
		s.deferredRemoval.keepEarliest(part.deferredRemoval)
		s.expiry.keepEarliest(part.expiry)
		s.jeopardies = append(s.jeopardies, part.jeopardies...)
	}
}

// setLeaseEnds allows for clock drift only if the run used more than one clock.
func (t sessionTable) setLeaseEnds(run *history.Run) {
	mayDrift := run.ExternalCell || slices.ContainsFunc(run.Files, func(file history.File) bool { return file.ClockUncertainty != 0 })
	for _, s := range t {
		s.lease = cmp.Or(s.lease, wire.DefaultSessionLease)
		switch {
		case !s.lastRenewal.exists():
		case mayDrift:
			s.leaseEnd = s.lastRenewal.time + clock.SubtractDriftMargin(s.lease)
		default:
			s.leaseEnd = s.lastRenewal.time + s.lease
		}
	}
}

// checkSessions tests P6 and counts the healthy sessions that were lost or in jeopardy.
func (a *analysis) checkSessions(result *Result) {
	for id, s := range a.sessions {
		if a.branch.isInheritedID(id) {
			continue
		}
		result.SessionCount++
		isLost, wasInJeopardy := a.checkExpiry(id, s), a.checkJeopardies(id, s)
		if isLost {
			result.HealthySessionsLost++
		}
		if wasInJeopardy {
			result.HealthySessionsInJeopardy++
		}
		lifetime := s.getConfirmedLifetime()
		isConfirmed := lifetime.start < lifetime.end
		if isConfirmed || isLost || wasInJeopardy {
			result.HealthySessionCount++
		}
		countIf(&result.Evidence.SurvivingSessions, isConfirmed && a.stalls.measureOverlap(lifetime) > 0)
	}
}

// isExpectedToLive reports whether the session was open at instant, and the faults of its worker cannot
// explain a missed renewal. They can if, together with outages, they took a third of a lease since the
// last renewal or in the lease before instant.
func (a *analysis) isExpectedToLive(s *session, instant time.Duration) bool {
	start := instant - s.lease
	if s.lastRenewal.exists() {
		start = min(start, s.lastRenewal.time)
	}
	window := interval{start, instant}
	interruption := a.health.measureInterruption(s.worker, window)
	return (!s.closeSent.exists() || s.closeSent.time > instant) && (interruption == 0 || interruption+a.measureOutage(window) < s.lease/3)
}

// measureOutage counts only the longest outage of an external cell. Their sum would include the idle
// times between the renewals of sessions that were served.
func (a *analysis) measureOutage(window interval) (outage time.Duration) {
	if !a.run.ExternalCell {
		return a.possibleOutages.measureOverlap(window)
	}
	for _, part := range a.observedOutages.clip(window) {
		outage = max(outage, part.end-part.start)
	}
	return outage
}

func (a *analysis) describeOutage() string {
	if a.run.ExternalCell {
		return "the cell had stalled"
	}
	return "the script had removed the majority"
}

func (a *analysis) checkExpiry(id uint64, s *session) (isLost bool) {
	if !s.expiry.exists() || !a.isExpectedToLive(s, s.expiry.time) {
		return false
	}
	outage := a.measureOutage(interval{s.lastRenewal.time, s.expiry.time})
	if outage < wire.GracePeriod {
		a.findings.add(SessionSurvival, s.expiry.time, listSources(s.expiry.source, s.lastRenewal.source),
			"healthy session %d was lost; since its last renewal %s for %v, less than the grace period",
			id, a.describeOutage(), roundDuration(outage))
	}
	return true
}

func (a *analysis) checkJeopardies(id uint64, s *session) (wasInJeopardy bool) {
	for _, jeopardy := range s.jeopardies {
		if !a.isExpectedToLive(s, jeopardy.time) {
			continue
		}
		wasInJeopardy = true
		// Jeopardy takes two thirds of a lease without a renewal. A cold start and the clients'
		// backoff prolong an outage, so one of a third of a lease can cause it.
		outage := a.measureOutage(interval{jeopardy.time - s.lease, jeopardy.time})
		if outage < s.lease/3 {
			a.findings.add(SessionSurvival, jeopardy.time, listSources(jeopardy.source),
				"healthy session %d was in jeopardy; in the preceding lease %s for only %v",
				id, a.describeOutage(), roundDuration(outage))
		}
	}
	return wasInJeopardy
}
