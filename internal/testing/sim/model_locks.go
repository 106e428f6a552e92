package sim

import (
	"bytes"
	"slices"
	"time"

	"github.com/rookline/lockcell/internal/protocol/logwire"
	"github.com/rookline/lockcell/internal/protocol/wire"
)

// modelClaim is a holder or, with sequencer 0, a waiter.
type modelClaim struct {
	*wire.Acquire
	// origin is the acquire whose cancellation removes the claim.
	origin     *operation
	isNumbered bool
	// caller is that of the first acquire.
	caller    *logwire.Caller
	sequencer uint64
}

// modelLock is a free lock if it is zero.
type modelLock struct {
	// claims has the holders and then the waiters. model.history shares it, so a change copies it.
	claims []modelClaim
	// delayedUntil is the end of the lock-delay on the lease clock. It is 0 once the cell must have ended it.
	delayedUntil time.Duration
}

// findClaim returns the index -1 if the session has no claim.
func (l modelLock) findClaim(sessionID uint64) (int, modelClaim) {
	for index, claim := range l.claims {
		if claim.SessionId == sessionID {
			return index, claim
		}
	}
	return -1, modelClaim{}
}

// isCompatible reports whether a claim with mode may hold a lock together with all claims that precede it.
func isCompatible(preceding []modelClaim, mode wire.LockMode) bool {
	return !slices.ContainsFunc(preceding, func(other modelClaim) bool {
		return other.sequencer == 0 || other.Mode == wire.LockMode_EXCLUSIVE || mode == wire.LockMode_EXCLUSIVE
	})
}

func (ms *modelState) isCurrentGrant(path string, sequencer uint64) bool {
	return slices.ContainsFunc(ms.locks[path].claims, func(claim modelClaim) bool {
		return claim.sequencer == sequencer && ms.findSession(claim.SessionId) != nil
	})
}

// replaceClaims replaces the claims of the lock at path with indexes in [start, end).
func (m *model) replaceClaims(path string, start, end int, replacements ...modelClaim) {
	lock := m.locks[path]
	lock.claims = slices.Concat(lock.claims[:start], replacements, lock.claims[end:])
	m.locks[path] = lock
}

func (m *model) setLockDelay(path string, until time.Duration) {
	m.locks[path] = modelLock{m.locks[path].claims, until}
}

func (m *model) grantClaim(path string, index int, sequencer uint64) modelClaim {
	if sequencer <= m.lastSequencer {
		m.simulation.failf("sequencer reused", "%s is granted with sequencer %d after %d", path, sequencer, m.lastSequencer)
	}
	if index > 0 {
		m.simulation.countState(stateLockShared)
	}
	claim := m.locks[path].claims[index]
	claim.sequencer, m.lastSequencer = sequencer, sequencer
	m.replaceClaims(path, index, index+1, claim)
	m.setLockDelay(path, 0)
	return claim
}

func (c modelClaim) newEvent(eventType wire.Event_Type, cause wire.Event_Cause, revision uint64) *wire.Event {
	return &wire.Event{Type: eventType, Path: c.Path, Revision: revision, Cause: cause, Sequencer: c.sequencer, SessionId: c.SessionId, Mode: c.Mode}
}

func (c modelClaim) newRemovalEvent(cause wire.Event_Cause, revision uint64) *wire.Event {
	if c.sequencer == 0 {
		return c.newEvent(wire.Event_WAITER_REMOVED, cause, revision)
	}
	return c.newEvent(wire.Event_LOCK_RELEASED, cause, revision)
}

func newAcquireResponse(sequencer uint64) *wire.Response {
	return &wire.Response{Result: &wire.Response_Acquire{Acquire: &wire.AcquireResult{Sequencer: sequencer}}}
}

func (m *model) acquireLock(c *command, request *wire.Acquire) *wire.Response {
	if rejection := m.checkSessionUse(request.SessionId, c.operation); rejection != nil {
		return rejection
	}
	lock, claim := m.locks[request.Path], modelClaim{Acquire: request, origin: c.operation, isNumbered: c.request.Id.GetSessionId() != 0}
	index, existing := lock.findClaim(request.SessionId)
	if claim.caller = c.caller; index >= 0 {
		claim.caller = existing.caller
	}
	claimCount, actualSequencer := len(lock.claims), c.actual.GetAcquire().GetSequencer()
	isFree := isCompatible(lock.claims, request.Mode)
	if isFree && lock.delayedUntil != 0 && (m.leaseClock < lock.delayedUntil || actualSequencer == 0) {
		m.simulation.countState(stateGrantDelayed)
		isFree = false
	}
	switch {
	case existing.sequencer != 0:
		return &wire.Response{Error: &wire.Error{Code: wire.Code_ALREADY_HELD, Sequencer: existing.sequencer}}
	case !isFree && !request.Wait:
		return newRejection(wire.Code_LOCK_HELD)
	case index >= 0:
		if c.request.Id.GetSessionId() != 0 || existing.Mode != request.Mode || existing.LockDelayMs != request.LockDelayMs ||
			!bytes.Equal(existing.Value, request.Value) {
			return newRejection(wire.Code_FAILED_PRECONDITION)
		}
		m.simulation.countState("resumed a lock wait")
		if !existing.isNumbered {
			m.replaceClaims(request.Path, index, index+1, claim)
		}
	case isFree:
		m.replaceClaims(request.Path, claimCount, claimCount, claim)
		claim = m.grantClaim(request.Path, claimCount, max(actualSequencer, m.lastSequencer+1))
		m.expectEvent(c, claim.newEvent(wire.Event_LOCK_ACQUIRED, wire.Event_REQUESTED, m.revision+1))
	default:
		m.replaceClaims(request.Path, claimCount, claimCount, claim)
		m.expectEvent(c, claim.newEvent(wire.Event_WAITER_ADDED, wire.Event_REQUESTED, m.revision+1))
	}
	return newAcquireResponse(claim.sequencer)
}

func (m *model) releaseLock(c *command, request *wire.Release) *wire.Response {
	if rejection := m.checkSessionUse(request.SessionId, c.operation); rejection != nil {
		return rejection
	}
	index, claim := m.locks[request.Path].findClaim(request.SessionId)
	if claim.sequencer != request.Sequencer {
		return newRejection(wire.Code_STALE_SEQUENCER)
	}
	m.replaceClaims(request.Path, index, index+1)
	m.expectEvent(c, claim.newRemovalEvent(wire.Event_REQUESTED, m.revision+1))
	return &wire.Response{}
}

// findAcquire returns the operation with id, or nil if id is nil.
func (m *model) findAcquire(id *wire.RequestId) *operation {
	if id == nil {
		return nil
	}
	return m.operations[slices.IndexFunc(m.operations, func(op *operation) bool { return op.request.Id == id })]
}

func (m *model) cancelAcquire(c *command, request *wire.CancelAcquire) *wire.Response {
	if rejection := m.checkSessionUse(request.SessionId, c.operation); rejection != nil {
		return rejection
	}
	s, target := m.simulation, m.findAcquire(request.AcquireId)
	switch index, claim := m.locks[request.Path].findClaim(request.SessionId); {
	case target != nil && target.storedResult == nil:
		s.countState(stateCancelledBeforeArrival)
		target.storedResult = newRejection(wire.Code_CANCELLED)
		target.storedResult.Revision = m.revision
	case index < 0 || target != nil && claim.origin != target:
	case claim.sequencer != 0 && request.KeepGrant:
		return newAcquireResponse(claim.sequencer)
	default:
		s.countState(stateClaimCancelled)
		m.cancelledSequencers = append(m.cancelledSequencers, claim.sequencer)
		m.replaceClaims(request.Path, index, index+1)
		m.expectEvent(c, claim.newRemovalEvent(wire.Event_ACQUIRE_CANCELLED, m.revision+1))
	}
	return &wire.Response{}
}
