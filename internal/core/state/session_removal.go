package state

import (
	"github.com/rookline/lockcell/internal/base/defect"
	"github.com/rookline/lockcell/internal/core/state/slab"
	"github.com/rookline/lockcell/internal/protocol/logwire"
	"github.com/rookline/lockcell/internal/protocol/wire"
)

// A session ends at one instant: its deadline or its close. Its removal follows in steps: first the ephemeral files,
// so that the next holder of a lock finds none of them, then the claims, the results and the memberships in groups.
// If the first step does not remove the session, the removal is deferred, and later entries continue it.

// removal is the progress of a session's removal. It is not replicated, and changes no effect.
type removal struct {
	// The session has no ephemeral file below nextPath, so a scan from there skips the tombstones.
	nextPath        string
	areClaimsSorted bool
	// heldResults answer this gateway's closes of the session once it is removed.
	heldResults []Result
}

func (m *Machine) closeSession(id uint64, caller *logwire.Caller) *wire.Error {
	found, s, err := m.sessions.Authenticate(id, caller, m.tx.Secret)
	if err != nil {
		return err
	}
	s.SetEndCause(wire.Event_SESSION_CLOSED)
	if m.hasCloseBudget(s) {
		m.removeSession(found)
	} else {
		m.deferRemoval(found, removal{})
	}
	m.tx.Reply.SetRemovalDeferred(s.ID == id)
	return nil
}

// holdResult reports whether result answers a close, or a repeat of one, of a session that awaits its removal.
func (m *Machine) holdResult(request *wire.Request, result Result) bool {
	unfinished := m.deferredRemovals[request.GetCloseSession().GetSessionId()]
	if unfinished == nil || m.tx.Bounds.AnswersClosesAtOnce || defect.IsEnabled(defect.AnswerCloseEarly) {
		return false
	}
	unfinished.heldResults = append(unfinished.heldResults, result)
	return true
}

// removeSession performs one step of the removal of an ended session, in a revision of its own.
func (m *Machine) removeSession(r slab.Reference) {
	s := m.sessions.Get(r)
	progress, isDeferred := m.deferredRemovals[s.ID]
	if !isDeferred {
		progress = new(removal)
	}
	m.tx.CloseRevision()
	if !progress.areClaimsSorted {
		m.locks.SortSessionClaims(s)
		progress.areClaimsSorted = true
	}
	if defect.IsEnabled(defect.ReleaseLocksBeforeFiles) {
		m.locks.RemoveSessionClaims(s)
	}
	progress.nextPath = m.files.DeleteEphemeralFiles(s, progress.nextPath)
	m.locks.RemoveSessionClaims(s)
	m.results.DeleteSessionResults(s)
	if s.CountRecords() > 0 {
		if !isDeferred {
			m.deferRemoval(r, *progress)
		}
		return
	}
	if isDeferred {
		m.releasedResults = append(m.releasedResults, progress.heldResults...)
		delete(m.deferredRemovals, s.ID)
		m.sessions.EndDeferredRemoval(s)
	}
	m.groups.DeleteSessionWorkers(s)
	m.sessions.Delete(r)
}

// removeSessionOfBacklog is removeSession, except that it defers a newly expired session whose locks nobody awaits.
// That costs a fraction of its removal, which then follows those of the other expired sessions.
func (m *Machine) removeSessionOfBacklog(r slab.Reference) {
	s := m.sessions.Get(r)
	if m.deferredRemovals[s.ID] != nil || s.CountRecords() == 0 || s.ClaimCount > smallStepRecordCount ||
		m.locks.HoldsAwaitedLock(s) {
		m.removeSession(r)
		return
	}
	m.deferRemoval(r, removal{})
	m.tx.Work.AddDeletion()
	m.tx.Work.AddDeletion()
}

func (m *Machine) deferRemoval(r slab.Reference, progress removal) {
	s := m.sessions.Get(r)
	m.groups.RecordSessionCrashes(s)
	m.sessions.DeferRemoval(r)
	m.deferredRemovals[s.ID] = &progress
}
