package checker

import (
	"slices"
	"time"

	"github.com/rookline/lockcell/internal/drill/history"
	"github.com/rookline/lockcell/internal/protocol/wire"
)

// lockModel is the reference model of one lock. Expiries and grants from the queue have no reply of
// their own, so the model applies them when a reply first depends on them, and checks then that they
// were permitted.
type lockModel struct {
	*analysis
	takeovers []Takeover // of all locks so far

	claimBySession map[uint64]*claim
	holders        []*claim
	waiters        []*claim // in queue order
	// The grants with the largest sequencers so far.
	lastGrant, lastExclusiveGrant claim
	lastRelease                   entry
	lastMutationRevision          uint64
	// lastRemovalTime is when a reply last showed the removal of a claim.
	lastRemovalTime time.Duration
	hasLockDelay    bool

	// unknownCalls are the calls without an answer, by session. unknownAcquires is a subset.
	unknownCalls    map[uint64][]entry
	unknownAcquires []entry
	// ownerships has, by sequencer, the last handler call of each grant of a shard lock. The cell makes
	// such a grant without a request.
	ownerships map[uint64]entry
}

// claim is a holder or, with sequencer 0, a waiter.
type claim struct {
	sessionID, sequencer uint64
	session              *session
	requestID            uint64 // of the acquire; 0 if unknown
	isShared             bool
	// isUncertain means that the claim may have been removed, or may be elsewhere in the queue.
	isUncertain bool
	created     occurrence // the reply that first showed the claim in its present form
	accepted    occurrence // the last request that was accepted with the sequencer
	stale       reference  // the first reply that showed the grant to have ended
}

func (m *lockModel) apply(e *entry) {
	m.hasLockDelay = m.hasLockDelay || e.flags.Has(history.FlagLockDelay)
	if m.claimBySession == nil {
		m.claimBySession, m.unknownCalls = map[uint64]*claim{}, map[uint64][]entry{}
	}
	switch {
	case e.kind == history.KindShardOwned:
		if m.ownerships == nil {
			m.ownerships = map[uint64]entry{}
		}
		m.ownerships[e.identity] = *e
	case e.isUnknown():
		m.unknownCalls[e.session] = append(m.unknownCalls[e.session], *e)
		if e.kind == history.KindAcquire {
			m.unknownAcquires = append(m.unknownAcquires, *e)
		}
	case e.kind == history.KindWatchEvent:
		m.applyEvent(e)
	case e.rank == rankMutation:
		m.applyMutation(e)
	case e.rank == rankQueued:
		m.applyQueued(e)
	case e.rank == rankCancelled:
		m.applyCancellation(e)
	case e.rank == rankObserved:
		m.observeHolder(e, e.revision)
	case e.rank == rankAccepted:
		m.applyAcceptance(e, e.revision)
	default:
		m.applyRejection(e)
	}
}

func (m *lockModel) finishKey() {
	for _, waiter := range m.waiters {
		m.checkUnfinishedTakeover(waiter)
	}
	*m = lockModel{analysis: m.analysis, takeovers: m.takeovers}
}

func (m *lockModel) newClaim(e *entry) *claim {
	return &claim{
		sessionID: e.session, session: m.sessions.get(e.session), requestID: e.requestID,
		isShared: e.isShared(), created: occurrence{e.completed, e.source},
	}
}

func (m *lockModel) removeClaim(c *claim) {
	delete(m.claimBySession, c.sessionID)
	list := &m.holders
	if c.sequencer == 0 {
		list = &m.waiters
	}
	if index := slices.Index(*list, c); index == 0 {
		*list = (*list)[1:] // constant time for the head of a long queue
	} else if index > 0 {
		*list = slices.Delete(*list, index, index+1)
	}
}

// hasUnknownRemoval reports whether a release or cancellation of c without an answer was sent by instant.
func (m *lockModel) hasUnknownRemoval(c *claim, instant time.Duration) bool {
	return slices.ContainsFunc(m.unknownCalls[c.sessionID], func(call entry) bool {
		isRelease := call.kind == history.KindRelease && call.identity == c.sequencer
		isCancellation := call.kind == history.KindCancelAcquire && (call.value == c.requestID || call.value == 0 || c.requestID == 0)
		return call.sent <= instant && (isRelease || isCancellation)
	})
}

// mayClaimHaveEnded reports whether c can have ended, by both instant and revision, without a reply that says so.
func (m *lockModel) mayClaimHaveEnded(c *claim, instant time.Duration, revision uint64) bool {
	return c.isUncertain || c.stale != 0 || c.session.mayHaveEnded(instant, revision) || m.hasUnknownRemoval(c, instant)
}

func (m *lockModel) applyMutation(e *entry) {
	if e.revision == m.lastMutationRevision {
		return // another reply to the same request, or else revisionModel reports it
	}
	m.lastMutationRevision = e.revision
	if e.kind == history.KindAcquire {
		m.applyGrant(m.newClaim(e), e, e.revision)
		return
	}
	if holder := m.applyAcceptance(e, e.revision-1); holder != nil {
		m.removeClaim(holder)
		m.lastRelease, m.lastRemovalTime = *e, m.frontier.findCommitBound(e.revision)
	}
}

func (m *lockModel) applyQueued(e *entry) {
	existing := m.claimBySession[e.session]
	if existing != nil && existing.sequencer == 0 {
		// A waiter that acquires again keeps its position, unless it had left the queue meanwhile.
		if existing.requestID != e.requestID {
			existing.isUncertain, existing.requestID = m.mayClaimHaveEnded(existing, e.completed, e.revision), 0
		}
		return
	}
	if existing != nil {
		m.evictHolder(existing, e, e.revision)
	}
	m.checkContention(e)
	waiter := m.newClaim(e)
	waiter.isUncertain = m.findUnknownAcquire(e) != nil
	m.claimBySession[e.session], m.waiters = waiter, append(m.waiters, waiter)
}

func (m *lockModel) applyCancellation(e *entry) {
	if e.value != 0 {
		// The cancelled acquire leaves no claim and will never be executed.
		isCancelled := func(call entry) bool { return call.requestID == e.value }
		if calls := m.unknownCalls[e.session]; slices.ContainsFunc(calls, isCancelled) {
			m.unknownCalls[e.session] = slices.DeleteFunc(calls, isCancelled)
			m.unknownAcquires = slices.DeleteFunc(m.unknownAcquires, isCancelled)
		}
	}
	switch c := m.claimBySession[e.session]; {
	case c == nil:
	case e.value == 0 || e.value == c.requestID:
		if c.sequencer == 0 {
			m.checkTakeover(c, occurrence{e.sent, e.source}, false)
		}
		m.removeClaim(c)
		m.lastRemovalTime = m.frontier.findCommitBound(e.revision)
	case c.requestID == 0 || c.isUncertain:
		c.isUncertain = true
	}
}

func (m *lockModel) applyEvent(e *entry) {
	switch e.getEventType() {
	case wire.Event_LOCK_ACQUIRED:
		m.observeHolder(e, e.revision)
	case wire.Event_LOCK_RELEASED:
		if holder := m.findHolder(e.identity); holder != nil {
			m.evictHolder(holder, e, e.revision)
		}
	default:
	}
}

func (m *lockModel) findHolder(sequencer uint64) *claim {
	for _, holder := range m.holders {
		if holder.sequencer == sequencer {
			return holder
		}
	}
	return nil
}

// findUnknownAcquire returns a claim for an acquire without an answer that e.session sent before e completed.
func (m *lockModel) findUnknownAcquire(e *entry) (found *claim) {
	for _, call := range m.unknownCalls[e.session] {
		switch {
		case call.kind != history.KindAcquire || call.sent > e.completed:
		case found == nil:
			found = m.newClaim(&call)
		default:
			found.requestID, found.isShared = 0, found.isShared || call.isShared()
		}
	}
	return found
}

// findGrantee returns the claim that can have received sequencer e.identity without a reply, or nil.
func (m *lockModel) findGrantee(e *entry) *claim {
	if waiter := m.claimBySession[e.session]; waiter != nil && waiter.sequencer == 0 {
		return waiter
	}
	if ownership, isOwned := m.ownerships[e.identity]; isOwned {
		return m.newClaim(&ownership)
	}
	if e.session != 0 && m.groups.hasWorker(m.sessions.get(e.session).worker) {
		return m.newClaim(e) // The worker crashed, or the shard was revoked, before its handler started.
	}
	return m.findUnknownAcquire(e)
}

// observeHolder applies a reply that shows sequencer e.identity to be granted at revision. It returns
// the holder, or nil after a violation.
func (m *lockModel) observeHolder(e *entry, revision uint64) *claim {
	holder := m.findHolder(e.identity)
	if holder == nil && e.identity > m.lastExclusiveGrant.sequencer {
		if holder = m.findGrantee(e); holder != nil {
			m.applyGrant(holder, e, revision)
		}
	}
	switch {
	case holder == nil && e.getCode() == wire.Code_ALREADY_HELD:
		m.findings.add(AtMostOnce, e.completed, listSources(e.source, m.lastGrant.created.source, m.lastRelease.source),
			"an acquire found that its session holds sequencer %d, which no other request obtained", e.identity)
	case holder == nil || e.session != 0 && e.session != holder.sessionID:
		m.findings.add(MutualExclusion, e.completed, listSources(e.source, m.lastGrant.created.source, m.lastRelease.source),
			"%v succeeded at revision %d with sequencer %d, which was not a current grant to its session", e.kind, e.revision, e.identity)
	// Only GetLock shows a holder between the end of its session and its removal.
	case holder.session.isRemovedFor(e, revision), e.kind != history.KindGetLock && holder.session.isClosedBefore(revision):
		m.findings.add(MutualExclusion, e.completed, listSources(e.source, holder.created.source, holder.session.closeSent.source),
			"%v succeeded at revision %d with sequencer %d, whose session was closed", e.kind, e.revision, e.identity)
	default:
		return holder
	}
	return nil
}

// applyAcceptance applies a request that was accepted because its sequencer was current at revision.
func (m *lockModel) applyAcceptance(e *entry, revision uint64) *claim {
	holder := m.observeHolder(e, revision)
	if holder == nil {
		return nil
	}
	holder.accepted.keepLatest(occurrence{e.sent, e.source})
	if holder.stale != 0 {
		m.reportAcceptanceOfStale(holder, e.completed)
	}
	return holder
}

func (m *lockModel) reportAcceptanceOfStale(holder *claim, instant time.Duration) {
	m.findings.add(MutualExclusion, instant, listSources(holder.accepted.source, holder.stale, holder.created.source),
		"sequencer %d was accepted after the cell had reported it as stale", holder.sequencer)
}

func (m *lockModel) applyRejection(e *entry) {
	switch code := e.getCode(); {
	case code == wire.Code_LOCK_HELD:
		m.checkContention(e)
	case code == wire.Code_STALE_SEQUENCER:
		if holder := m.findHolder(e.identity); holder != nil && (e.session == 0 || e.session == holder.sessionID) {
			m.observeEnd(holder, e)
		}
	case code == wire.Code_CANCELLED && e.kind == history.KindWaitLock:
		if c := m.claimBySession[e.session]; c != nil && !m.mayClaimHaveEnded(c, e.completed, e.revision) {
			m.reportEarlyLoss(c, e, e.completed, SessionSurvival)
		}
	case code == 0 && e.kind == history.KindGetLock:
		for _, holder := range m.holders {
			m.observeEnd(holder, e)
		}
	}
}

// observeEnd applies a reply that shows a grant to have ended. The holder stays in the model: the
// sequencers of an expired session are stale at once, but it blocks others until a later revision.
func (m *lockModel) observeEnd(holder *claim, e *entry) {
	if holder.stale != 0 {
		return
	}
	if !m.mayClaimHaveEnded(holder, e.completed, e.revision) {
		m.reportEarlyLoss(holder, e, e.completed, SessionSurvival)
		return
	}
	holder.stale = e.source
	if holder.accepted.exists() && holder.accepted.time > e.completed {
		m.reportAcceptanceOfStale(holder, holder.accepted.time)
	}
}

// checkContention checks that something can have kept the acquire e from being granted.
func (m *lockModel) checkContention(e *entry) {
	if m.hasLockDelay || m.branch.mayDelayGrant(e.sent) ||
		len(m.unknownAcquires) > 0 && m.unknownAcquires[0].sent <= e.completed {
		return
	}
	var overdue *claim
	for _, claims := range [...][]*claim{m.holders, m.waiters} {
		for _, c := range claims {
			if c.isShared && e.isShared() || c.session.isRemovedFor(e, e.revision) || m.branch.isInheritedID(c.sessionID) {
				continue
			}
			if crash, isCrashed := m.health.findCrash(c.session.worker); !isCrashed || !m.isOverdue(crash, c.session.lease, e.sent) {
				return
			}
			overdue = c
		}
	}
	if overdue != nil {
		m.reportOverdue(overdue, occurrence{e.sent, e.source}, 0)
		return
	}
	m.findings.add(MutualExclusion, e.completed, listSources(e.source, m.lastGrant.created.source, m.lastRelease.source),
		"an acquire was not granted at revision %d, but the lock had no conflicting holder or waiter", e.revision)
}
