package primary

import (
	"cmp"
	"time"

	"github.com/rookline/lockcell/internal/protocol/peerwire"
)

// longOutage is the time without service after which clients may have backed off.
const longOutage = 2 * time.Second

// outageDetector estimates when the cell last served, so that a primary can tell an outage from a failover.
type outageDetector struct {
	// servedAt is when this replica last saw the cell serving; 0 if it never has.
	servedAt time.Duration
	// reportedServedAt is a lower bound from the peers' statuses, which applies while servedAt is 0.
	reportedServedAt time.Duration
	startedAt        time.Duration
	contact          primaryContact
	extension        proposedExtension
	// needsClockBaseline is set from the admission until the next heartbeat.
	needsClockBaseline bool
	// statusSendTimes holds the times of the latest statuses, at their sequence modulo its length.
	statusSendTimes [256]time.Duration
}

// detectOutage makes the primary's next entry extend the leases if the cell has not served for
// longOutage, or for an unknown time.
func (p *Proposer) detectOutage() {
	servedAt := cmp.Or(max(p.servedAt, p.extension.servedAt), p.reportedServedAt)
	if p.term != nil && (servedAt == 0 || p.now-servedAt > longOutage) {
		p.term.clock.recordOutage(servedAt, p.now)
		p.term.clock.resumedAt = p.now
	}
}

// RecordReportedOutage lets a replica that wins an election before its admission tell a failover from an outage.
// A sender with a more current log is ignored: it may count an extension that this replica lacks.
func (p *Proposer) RecordReportedOutage(status *peerwire.PeerStatus) {
	if p.node.IsPossibleSupporter(status) {
		p.reportedServedAt = max(p.reportedServedAt, p.getReportedServiceTime(status))
	}
}

// getReportedServiceTime returns a lower bound of the sender's servedAt, or 0. status must echo this start's nonce.
// It counts as sent at the time of the status that it echoes, so that its delay cannot shorten the outage.
func (p *Proposer) getReportedServiceTime(status *peerwire.PeerStatus) time.Duration {
	if status.GetOutageNs() <= 0 {
		return 0
	}
	sentAt := p.startedAt
	if capacity := uint64(len(p.statusSendTimes)); p.node.StatusSequence()-status.EchoSequence < capacity {
		sentAt = p.statusSendTimes[status.EchoSequence%capacity]
	}
	return max(0, sentAt-time.Duration(status.OutageNs))
}

// RecordService is called when entries are applied, which happens at least every idleStampInterval
// while the cell serves and has sessions. Only a stamp of the current term proves service, because a primary's first
// stamp carries any extension that it owes. Earlier entries can commit while that extension is only pending.
func (p *Proposer) RecordService(stampTerm uint64) {
	p.detectOutage()
	switch {
	case !p.node.IsCaughtUp() || p.node.Primary() == "" || stampTerm != p.node.Term():
	case p.term != nil:
		p.recordPrimaryService()
	default:
		p.contact.stampTerm, p.contact.stampAppliedAt = stampTerm, p.now
		p.recordBackupService()
	}
}

func (p *Proposer) recordBackupService() {
	if contact := &p.contact; contact.provenAt != 0 && contact.stampTerm == p.node.Term() {
		p.servedAt = max(p.servedAt, min(contact.stampAppliedAt, contact.provenAt+maxClockLead))
	}
}

// proposedExtension is this replica's latest entry that extends the leases. It ends an outage only if it commits.
type proposedExtension struct {
	term, index uint64
	// servedAt supersedes an earlier outageDetector.servedAt while the log holds the entry, so that no outage is
	// compensated twice.
	servedAt time.Duration
}

// recordPrimaryService keeps the start of an outage until its extension has committed. The commit of an earlier
// entry can result from an acknowledgement that has waited in a socket throughout that outage.
func (p *Proposer) recordPrimaryService() {
	switch {
	case p.term.clock.extendLeases:
	case p.node.CommitIndex() < p.extension.index:
		p.extension.servedAt = p.now
	default:
		p.servedAt = p.now
	}
}

// discardReplacedExtension is called after a won election, when all earlier writes to the log have finished.
func (p *Proposer) discardReplacedExtension() {
	if term, err := p.log.Term(p.extension.index); err != nil || term != p.extension.term {
		p.extension = proposedExtension{}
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

// MaybeRestartContactProbe ends each round. A proof of contact counts only within one primary's term, and a
// probe above a truncated log would get none for a long time.
func (p *Proposer) MaybeRestartContactProbe() {
	if p.node.Primary() == "" || p.contact.probeTerm != p.node.Term() || p.log.LastIndex() < p.contact.probeIndex {
		p.startContactProbe()
	}
}

func (p *Proposer) startContactProbe() {
	p.contact.probeIndex, p.contact.probeTerm, p.contact.probedAt = p.log.LastIndex(), p.node.Term(), p.now
}

func (p *Proposer) recordPrimaryContact(matchIndex uint64) {
	if matchIndex > p.contact.probeIndex {
		p.contact.provenAt = p.contact.probedAt
		p.startContactProbe()
		// The first stamp of a term can be applied before the first proof. A later proof can follow an outage.
		if p.contact.provenTerm != p.node.Term() {
			p.contact.provenTerm = p.node.Term()
			p.recordBackupService()
		}
	}
}

// RecordCommits counts the commit of this primary's stamps as service. The backups serve from those
// entries even while a slow disk keeps the primary from applying them.
func (p *Proposer) RecordCommits() {
	l := &p.term.clock
	if p.node.CommitIndex() > l.recordedCommitIndex && l.recordedCommitIndex != 0 && len(l.advances) > 0 {
		p.detectOutage()
		p.recordPrimaryService()
	}
	l.recordedCommitIndex = p.node.CommitIndex()
}

// RecordAdmission adopts the time of service from answer, the status of the primary that has admitted this start.
// The replica can become the primary before it applies a stamp, and must not take its own restart for an outage.
// The admission itself proves no service: it can commit while the primary's extension is only pending.
func (p *Proposer) RecordAdmission(answer *peerwire.PeerStatus) {
	if p.servedAt == 0 {
		p.servedAt, p.needsClockBaseline = p.getReportedServiceTime(answer), true
	}
}

// recordPrimaryLeaseClock takes leaseClock from a heartbeat. That clock runs only while the cell serves,
// so its advance is no part of an outage, even if this replica was paused or cut off meanwhile. The advance up to
// the first heartbeat after the admission does not count: it includes time before servedAt.
func (p *Proposer) recordPrimaryLeaseClock(leaseClock time.Duration) {
	if advance := leaseClock - p.GetLeaseClock(); advance > 0 && p.servedAt != 0 && !p.needsClockBaseline {
		p.servedAt = min(p.now, p.servedAt+advance)
	}
	p.primaryLeaseClock, p.needsClockBaseline = max(p.primaryLeaseClock, leaseClock), false
}

func (p *Proposer) completeStatus(status *peerwire.PeerStatus) {
	p.statusSendTimes[status.Sequence%uint64(len(p.statusSendTimes))] = p.now
	if p.servedAt != 0 {
		status.OutageNs = int64(max(p.now-p.servedAt, 1))
	}
}
