package replica

import (
	"cmp"
	"slices"
	"time"

	"github.com/rookline/lockcell/internal/base/clock"
	"github.com/rookline/lockcell/internal/base/invariant"
	"github.com/rookline/lockcell/internal/protocol/peerwire"
	"github.com/rookline/lockcell/internal/protocol/wire"
)

const (
	// idleStampInterval is the period of entries that only advance the lease clock. Deferred renewals share them.
	idleStampInterval = wire.MaxRenewalDeferral
	// maxClockLead bounds the advance in uncommitted entries, so the clock stops when commits do.
	maxClockLead = 500 * time.Millisecond
	// longOutage is the time without service after which clients may have backed off.
	longOutage = 2 * time.Second
)

// leaseClock decides how far each entry advances the replicated clock of the session leases.
//
// An entry carries the time since this primary's previous entry, and the clock is the sum over the
// log. A new primary therefore needs nothing from its predecessor, the time between the two is not
// counted, and the clock is never ahead of real time.
type leaseClock struct {
	stampedAt time.Duration
	// stampedAtIndex is the applied index at the latest stamp.
	stampedAtIndex      uint64
	recordedCommitIndex uint64
	// advances belong to the latest entries, which may be uncommitted.
	advances     []time.Duration
	extendLeases bool
	// outage is the duration by which the next entry extends the leases, if extendLeases is set.
	outage time.Duration
	// resumedAt is the time of this primary's election, or of the end of a later outage.
	resumedAt time.Duration
	// The clock runs slowly until slowUntil; see reconnection.go.
	slowUntil time.Duration
}

func (l *leaseClock) getAdvance(now time.Duration, uncommittedCount uint64) time.Duration {
	l.advances = slices.Delete(l.advances, 0, max(0, len(l.advances)-int(uncommittedCount)))
	allowance := maxClockLead
	for _, advance := range l.advances {
		allowance -= advance
	}
	elapsed := min(now-l.stampedAt, allowance)
	if elapsed < 0 {
		invariant.Fail("the lease clock would run backward: time %v, previous stamp %v, allowance %v", now, l.stampedAt, allowance)
	}
	if l.stampedAt < l.slowUntil {
		elapsed /= backlogClockDivisor
	}
	return elapsed - elapsed*clock.MaxDriftPercent/100
}

func (l *leaseClock) recordStamp(now, advance time.Duration, appliedIndex uint64) {
	l.stampedAt, l.stampedAtIndex = now, appliedIndex
	l.extendLeases, l.outage = false, 0
	l.advances = append(l.advances, advance)
}

// recordOutage schedules an extension as long as the outage since servedAt, which is 0 if it is unknown. The backoffs
// of clients and of TCP at most double, so no client waits longer for its next attempt than it has waited so far.
func (l *leaseClock) recordOutage(servedAt, now time.Duration) {
	outage := wire.MaxSessionLease
	if servedAt != 0 {
		outage = min(outage, now-servedAt)
	}
	l.extendLeases = true
	l.outage = max(l.outage, outage)
}

func (c *Core) isStampDue() bool {
	l := &c.primary.clock
	return c.position.NeedsClock && (l.extendLeases || c.now-l.stampedAt >= idleStampInterval) ||
		c.position.HasDueWork && c.position.Index > l.stampedAtIndex && c.isSliceAllowed()
}

// detectOutage makes the primary's next entry extend the leases if the cell has not served for
// longOutage, or for an unknown time.
func (c *Core) detectOutage() {
	servedAt := cmp.Or(max(c.servedAt, c.extension.servedAt), c.reportedServedAt)
	if c.primary != nil && (servedAt == 0 || c.now-servedAt > longOutage) {
		c.primary.clock.recordOutage(servedAt, c.now)
		c.primary.clock.resumedAt = c.now
	}
}

// recordReportedOutage lets a replica that wins an election before its admission tell a failover from an outage.
// A sender with a more current log is ignored: it may count an extension that this replica lacks.
func (c *Core) recordReportedOutage(status *peerwire.PeerStatus) {
	if c.IsPossibleSupporter(status) {
		c.reportedServedAt = max(c.reportedServedAt, c.getReportedServiceTime(status))
	}
}

// getReportedServiceTime returns a lower bound of the sender's servedAt, or 0. status must echo this start's nonce.
// It counts as sent at the time of the status that it echoes, so that its delay cannot shorten the outage.
func (c *Core) getReportedServiceTime(status *peerwire.PeerStatus) time.Duration {
	if status.GetOutageNs() <= 0 {
		return 0
	}
	sentAt := c.startedAt
	if capacity := uint64(len(c.statusSendTimes)); c.StatusSequence()-status.EchoSequence < capacity {
		sentAt = c.statusSendTimes[status.EchoSequence%capacity]
	}
	return max(0, sentAt-time.Duration(status.OutageNs))
}

// recordService is called when entries are applied, which happens at least every idleStampInterval
// while the cell serves and has sessions. Only a stamp of the current term proves service, because a primary's first
// stamp carries any extension that it owes. Earlier entries can commit while that extension is only pending.
func (c *Core) recordService(stampTerm uint64) {
	c.detectOutage()
	switch {
	case !c.IsCaughtUp() || c.Primary() == "" || stampTerm != c.Term():
	case c.primary != nil:
		c.recordPrimaryService()
	default:
		c.contact.stampTerm, c.contact.stampAppliedAt = stampTerm, c.now
		c.recordBackupService()
	}
}

func (c *Core) recordBackupService() {
	if contact := &c.contact; contact.provenAt != 0 && contact.stampTerm == c.Term() {
		c.servedAt = max(c.servedAt, min(contact.stampAppliedAt, contact.provenAt+maxClockLead))
	}
}

// proposedExtension is this replica's latest entry that extends the leases. It ends an outage only if it commits.
type proposedExtension struct {
	term, index uint64
	// servedAt supersedes an earlier Core.servedAt while the log holds the entry, so that no outage is compensated twice.
	servedAt time.Duration
}

// recordPrimaryService keeps the start of an outage until its extension has committed. The commit of an earlier
// entry can result from an acknowledgement that has waited in a socket throughout that outage.
func (c *Core) recordPrimaryService() {
	switch {
	case c.primary.clock.extendLeases:
	case c.CommitIndex() < c.extension.index:
		c.extension.servedAt = c.now
	default:
		c.servedAt = c.now
	}
}

// discardReplacedExtension is called after a won election, when all earlier writes to the log have finished.
func (c *Core) discardReplacedExtension() {
	if term, err := c.log.Term(c.extension.index); err != nil || term != c.extension.term {
		c.extension = proposedExtension{}
	}
}

// primaryContact bounds the age of the primary's messages, which can have waited in a socket throughout an outage.
// A heartbeat that matches an entry above probeIndex proves that the primary ran after probedAt.
type primaryContact struct {
	probeIndex, probeTerm, provenTerm uint64
	probedAt, provenAt                time.Duration
	// stampTerm and stampAppliedAt describe the last stamp that was applied in its own term.
	stampTerm      uint64
	stampAppliedAt time.Duration
}

func (c *Core) startContactProbe() {
	c.contact.probeIndex, c.contact.probeTerm, c.contact.probedAt = c.log.LastIndex(), c.Term(), c.now
}

func (c *Core) recordPrimaryContact(matchIndex uint64) {
	if matchIndex > c.contact.probeIndex {
		c.contact.provenAt = c.contact.probedAt
		c.startContactProbe()
		// The first stamp of a term can be applied before the first proof. A later proof can follow an outage.
		if c.contact.provenTerm != c.Term() {
			c.contact.provenTerm = c.Term()
			c.recordBackupService()
		}
	}
}

// recordCommits counts the commit of this primary's stamps as service. The backups serve from those
// entries even while a slow disk keeps the primary from applying them.
func (c *Core) recordCommits() {
	l := &c.primary.clock
	if c.CommitIndex() > l.recordedCommitIndex && l.recordedCommitIndex != 0 && len(l.advances) > 0 {
		c.detectOutage()
		c.recordPrimaryService()
	}
	l.recordedCommitIndex = c.CommitIndex()
}

// recordAdmission adopts the time of service from answer, the status of the primary that has admitted this start.
// The replica can become the primary before it applies a stamp, and must not take its own restart for an outage.
// The admission itself proves no service: it can commit while the primary's extension is only pending.
func (c *Core) recordAdmission(answer *peerwire.PeerStatus) {
	if c.servedAt == 0 {
		c.servedAt, c.needsClockBaseline = c.getReportedServiceTime(answer), true
	}
}

// recordPrimaryLeaseClock takes leaseClock from a heartbeat. That clock runs only while the cell serves,
// so its advance is no part of an outage, even if this replica was paused or cut off meanwhile. The advance up to
// the first heartbeat after the admission does not count: it includes time before servedAt.
func (c *Core) recordPrimaryLeaseClock(leaseClock time.Duration) {
	if advance := leaseClock - c.getLeaseClock(); advance > 0 && c.servedAt != 0 && !c.needsClockBaseline {
		c.servedAt = min(c.now, c.servedAt+advance)
	}
	c.primaryLeaseClock, c.needsClockBaseline = max(c.primaryLeaseClock, leaseClock), false
}
