package state

import (
	"time"

	"github.com/rookline/lockcell/internal/base/defect"
	"github.com/rookline/lockcell/internal/protocol/logwire"
	"github.com/rookline/lockcell/internal/protocol/wire"
)

// A session ends at one instant: its deadline or its close. Its removal follows in steps: first the
// ephemeral files, so that the next holder of a lock finds none of them, then the claims, then the results.
// A session whose first step does not remove it gets a record of kindEndedSession.

// removalTable holds the sessions that have such a record.
type removalTable struct {
	byID map[uint64]*removal
	// order has a session's record count at its end in place of a deadline. The smallest session goes
	// first, so that an ordinary one does not wait for those at the limits.
	order timerHeap
	// releasedResults are the heldResults of the sessions that the current entry has removed.
	releasedResults []Result
}

// removal is not replicated, and changes no effect.
type removal struct {
	// The session has no ephemeral file below nextPath, so a scan from there skips the tombstones.
	nextPath        string
	areClaimsSorted bool
	// heldResults answer this gateway's closes of the session once it is removed.
	heldResults []Result
}

func (s *session) countRecords() int {
	return int(s.claimCount) + int(s.ephemeralFileCount) + int(s.resultCount)
}

func (s *session) getEndCause() wire.Event_Cause {
	switch {
	case s.endCause != 0:
		return wire.Event_Cause(s.endCause)
	case s.isRevoked:
		return wire.Event_SESSION_REVOKED
	default:
		return wire.Event_SESSION_EXPIRED
	}
}

func (m *Machine) closeSession(id uint64, caller *logwire.Caller) *wire.Error {
	found, s, err := m.authenticateSession(id, caller, m.secret)
	if err != nil {
		return err
	}
	if s.endCause = uint8(wire.Event_SESSION_CLOSED); m.hasCloseBudget(s) {
		m.removeSession(found)
	} else {
		m.deferRemoval(found, removal{})
	}
	m.reply.response.RemovalDeferred = s.id == id
	return nil
}

// holdResult reports whether result answers a close, or a copy of one, of a session that awaits its removal.
func (m *Machine) holdResult(request *wire.Request, result Result) bool {
	unfinished := m.removals.byID[request.GetCloseSession().GetSessionId()]
	if unfinished == nil || m.bounds.answersClosesAtOnce || defect.IsEnabled(defect.AnswerCloseEarly) {
		return false
	}
	unfinished.heldResults = append(unfinished.heldResults, result)
	return true
}

// findRemovableSession prefers a session that has had no step yet.
func (m *Machine) findRemovableSession() reference {
	if due := m.findDueSession(); due != none {
		return due
	}
	return m.removals.order.findDue(unlimitedWork, func(t timer) (timer, bool) { return t, m.sessions.get(t.target).id == t.id })
}

// removeSession performs one step of the removal of an ended session, in a revision of its own.
func (m *Machine) removeSession(r reference) {
	s := m.sessions.get(r)
	progress, isDeferred := m.removals.byID[s.id]
	if !isDeferred {
		progress = new(removal)
	}
	m.events.closeRevision()
	if defect.IsEnabled(defect.ReleaseLocksBeforeFiles) {
		m.removeClaims(s, progress)
	}
	m.deleteEphemeralFiles(s, progress)
	m.removeClaims(s, progress)
	m.deleteSessionResults(s)
	if s.countRecords() > 0 {
		if !isDeferred {
			m.deferRemoval(r, *progress)
		}
		return
	}
	if isDeferred {
		m.removals.releasedResults = append(m.removals.releasedResults, progress.heldResults...)
		delete(m.removals.byID, s.id)
		m.key = buildNumberKey(m.key, kindEndedSession, s.id)
		m.writes.delete(m.key)
	}
	m.deleteSession(r)
}

func (m *Machine) deferRemoval(r reference, progress removal) {
	s := m.sessions.get(r)
	m.recordSessionCrashes(s)
	s.deadline, s.endCause = 0, uint8(s.getEndCause())
	m.writeSessionLease(s)
	m.key = buildNumberKey(m.key, kindEndedSession, s.id)
	m.value = appendNumbers(m.value[:0], uint64(s.endCause), uint64(s.countRecords()))
	m.writes.set(m.key, m.value)
	m.removals.insert(r, s.id, uint64(s.countRecords()), progress)
}

func (t *removalTable) insert(r reference, id, recordCount uint64, progress removal) {
	t.byID[id] = &progress
	t.order.add(timer{deadline: time.Duration(recordCount), id: id, target: r})
}

func (l *loader) loadEndedSessions() error {
	l.removals.byID = make(map[uint64]*removal)
	return l.scanKind(kindEndedSession, func(key, value []byte, _ recordHash) error {
		id, record := parseKeyNumber(key, 0), decoder{data: value}
		found, s := l.sessions.find(id)
		if s == nil {
			return newAbsentSessionError(id)
		}
		s.endCause = uint8(record.readNumber())
		l.removals.insert(found, id, record.readNumber(), removal{})
		return record.getError("ended session")
	})
}

func (m *Machine) deleteEphemeralFiles(owner *session, progress *removal) {
	if owner.ephemeralFileCount == 0 {
		return
	}
	prefix, isStepOver := buildEphemeralFileKey(nil, owner.id, ""), false
	lower := buildEphemeralFileKey(nil, owner.id, progress.nextPath)
	m.writes.recordError(scanRange(m.writes.batch, lower, getPrefixEnd(prefix), func(key, _ []byte) (bool, error) {
		path := string(key[len(prefix):])
		if info := m.getFileInfo(path); info.ephemeralSessionID == owner.id {
			m.deleteFile(path, info, owner.getEndCause())
			m.work.addChange(len(path))
			progress.nextPath, isStepOver = path, m.work.isStepOver()
		}
		return !isStepOver && owner.ephemeralFileCount > 0, nil
	}))
	if !isStepOver {
		// A damaged record, which the scrub reports, must not keep the session's locks from being freed.
		owner.ephemeralFileCount = 0
	}
}

func (m *Machine) removeClaims(owner *session, progress *removal) {
	if !progress.areClaimsSorted {
		m.references, owner.claims = m.appendClaimsInOrder(m.references[:0], owner), list{}
		for _, owned := range m.references {
			owner.claims.insertAfter(owner.claims.last, owned, m.locks.getSessionLinks)
		}
		progress.areClaimsSorted = true
	}
	for owner.claims.first != none && !m.work.isStepOver() {
		pathBytes := len(m.locks.getPath(m.locks.claims.get(owner.claims.first).lock))
		m.removeClaim(owner.claims.first, owner.getEndCause())
		m.work.addChange(pathBytes)
	}
}
