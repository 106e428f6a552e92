package state

import (
	"cmp"

	"github.com/rookline/lockcell/internal/base/defect"
	"github.com/rookline/lockcell/internal/protocol/logwire"
	"github.com/rookline/lockcell/internal/protocol/wire"
)

func (m *Machine) acquireLock(request *wire.Acquire, id *wire.RequestId, caller *logwire.Caller) *wire.Error {
	sessionReference, owner, err := m.authenticateSession(request.SessionId, caller, m.secret)
	if err != nil {
		return err
	}
	if err := m.checkWorkerAcquire(request); err != nil {
		return err
	}
	lockReference := m.locks.find(request.Path)
	if _, existing := m.locks.findClaim(lockReference, sessionReference); existing != nil {
		return m.repeatAcquire(existing, request, id)
	}
	if !request.Wait && !m.isFreeFor(lockReference, request.Mode) {
		return m.newLockHeldError(lockReference, request.Path)
	}
	if err := m.checkClaimQuota(owner); err != nil {
		return err
	}
	isNumbered := id.GetSessionId() != 0 && m.hasFormat5()
	added := m.addClaim(lockReference, sessionReference, request, hashRequestID(id), isNumbered)
	if added.sequencer == 0 && m.hasFormat5() && caller != nil && !caller.Operator {
		added.needsRule = true
		m.writeClaim(added)
	}
	m.reply.setSequencer(added.sequencer)
	return nil
}

func (m *Machine) checkClaimQuota(owner *session) *wire.Error {
	return cmp.Or(checkQuota("max_lock_claims", m.header.ClaimCount+1, m.header.Limits.MaxLockClaims),
		checkQuota("the limit of locks per session", uint64(owner.claimCount)+1, uint64(m.bounds.maxClaimsPerSession)),
		m.checkPrincipalClaimQuota(owner))
}

// addClaim grants a lock to a session that has no claim on it, or else queues the session. lockReference may be none.
func (m *Machine) addClaim(lockReference, sessionReference reference, request *wire.Acquire, requestHash uint64, isNumbered bool) *claim {
	h, owner, isFree := &m.header, m.sessions.get(sessionReference), m.isFreeFor(lockReference, request.Mode)
	if lockReference == none {
		lockReference = m.locks.insert(request.Path)
	}
	h.LockSerial++
	h.ClaimCount++
	m.chargePrincipalClaims(owner, 1)
	c := m.locks.appendWaiter(claim{
		claimFields: claimFields{
			requestHash: requestHash, sinceUnixUs: m.timeUnixUs, lockDelayMs: request.LockDelayMs, mode: request.Mode,
			isNumbered: isNumbered && !isFree,
		},
		serial: h.LockSerial, position: m.locks.getNextPosition(lockReference),
		value: storeInArena(&m.locks.text, request.Value), lock: lockReference, session: sessionReference,
	}, owner)
	h.LongestLockDelay = max(h.LongestLockDelay, c.getLockDelay())
	if isFree {
		m.grantFirstWaiter(m.locks.get(lockReference), wire.Event_REQUESTED)
	} else {
		m.writeClaim(c)
		m.emitLockEvent(wire.Event_WAITER_ADDED, c, wire.Event_REQUESTED)
		m.delayLock(lockReference, h.GrantsResumeAt)
	}
	return c
}

// repeatAcquire handles an acquire by a session that already has a claim on the lock.
func (m *Machine) repeatAcquire(existing *claim, request *wire.Acquire, id *wire.RequestId) *wire.Error {
	switch {
	case existing.sequencer != 0:
		err := wire.NewError(wire.Code_ALREADY_HELD, "session %d already holds lock %q, with sequencer %d",
			request.SessionId, request.Path, existing.sequencer)
		err.Sequencer = existing.sequencer
		return err
	case !request.Wait && id.GetGatewayNonce() != 0 && !existing.isNumbered && m.hasFormat5():
		// This may be the repeat of a wait without a key, for which LOCK_HELD would mean that no waiter remains.
		return wire.NewError(wire.Code_FAILED_PRECONDITION, "session %d still awaits lock %q; wait again or leave the queue", request.SessionId, request.Path)
	case !request.Wait:
		return m.newLockHeldError(existing.lock, request.Path)
	case id.GetSessionId() != 0 || existing.mode != request.Mode || existing.lockDelayMs != request.LockDelayMs ||
		string(m.locks.text.get(existing.value)) != string(request.Value):
		// Two calls of the client library must not share a claim: cancelling one would release the
		// grant that the other returned.
		return wire.NewError(wire.Code_FAILED_PRECONDITION, "session %d already waits for lock %q", request.SessionId, request.Path)
	}
	// A polling client resumes its wait. A late cancellation of its earlier acquire no longer applies.
	if !existing.isNumbered {
		existing.requestHash = hashRequestID(id)
	}
	m.writeClaim(existing)
	m.reply.setSequencer(0)
	return nil
}

// isFreeFor reports whether a new claim is granted at once. It accepts none as r.
func (m *Machine) isFreeFor(r reference, mode wire.LockMode) bool {
	if r == none {
		return !m.areGrantsSuspended()
	}
	l := m.locks.get(r)
	return l.firstWaiter == none && m.isGrantable(l, mode)
}

func (m *Machine) newLockHeldError(r reference, path string) *wire.Error {
	switch {
	case m.areGrantsSuspended():
		return wire.NewError(wire.Code_LOCK_HELD, "lock %q is not granted until the leases from before the restore have ended", path)
	case m.isDelayed(m.locks.get(r)):
		return wire.NewError(wire.Code_LOCK_HELD, "lock %q is in the lock-delay of an expired holder", path)
	default:
		return wire.NewError(wire.Code_LOCK_HELD, "lock %q is held by another session", path)
	}
}

// findGrant returns the holder of the lock at path that has sequencer, if its session is alive.
func (m *Machine) findGrant(path string, sequencer uint64) (reference, *wire.Error) {
	if lockReference := m.locks.find(path); lockReference != none {
		holder := m.locks.get(lockReference).getFirstHolder()
		if holder != none && m.locks.claims.get(holder).sequencer != sequencer {
			holder = m.locks.sharedHolders[sequencer]
		}
		if holder != none {
			if c := m.locks.claims.get(holder); c.lock == lockReference && m.isAlive(m.sessions.get(c.session)) {
				return holder, nil
			}
		}
	}
	return none, wire.NewError(wire.Code_STALE_SEQUENCER, "sequencer %d is not a current grant of lock %q", sequencer, path)
}

func (m *Machine) releaseLock(request *wire.Release, caller *logwire.Caller) *wire.Error {
	sessionReference, _, err := m.authenticateSession(request.SessionId, caller, m.secret)
	if err != nil {
		return err
	}
	holder, err := m.findGrant(request.Path, request.Sequencer)
	if err != nil {
		return err
	}
	if m.locks.claims.get(holder).session != sessionReference {
		return wire.NewError(wire.Code_STALE_SEQUENCER, "sequencer %d of lock %q was not granted to session %d",
			request.Sequencer, request.Path, request.SessionId)
	}
	m.removeClaim(holder, wire.Event_REQUESTED)
	return nil
}

func (m *Machine) cancelAcquire(request *wire.CancelAcquire, caller *logwire.Caller) *wire.Error {
	sessionReference, _, err := m.authenticateSession(request.SessionId, caller, m.secret)
	if err != nil {
		return err
	}
	found, c := m.locks.findClaim(m.locks.find(request.Path), sessionReference)
	switch {
	case request.WaiterId != nil && m.hasFormat5():
		return m.withdrawWaiter(request, caller, found, c)
	case isEarlyCancellation(request, c):
		return m.recordCancellation(request.AcquireId, caller)
	case c == nil:
	case c.sequencer != 0 && request.KeepGrant:
		m.reply.setSequencer(c.sequencer)
	default:
		m.removeClaim(found, wire.Event_ACQUIRE_CANCELLED)
	}
	return nil
}

// isEarlyCancellation reports whether request names an acquire that has not created c, the session's claim or nil.
func isEarlyCancellation(request *wire.CancelAcquire, c *claim) bool {
	return request.AcquireId != nil && (c == nil || c.requestHash != hashRequestID(request.AcquireId) && !defect.IsEnabled(defect.CancelLaterAcquire))
}

// withdrawWaiter handles a cancellation with waiter_id. c is the session's claim, or nil.
func (m *Machine) withdrawWaiter(request *wire.CancelAcquire, caller *logwire.Caller, found reference, c *claim) *wire.Error {
	switch {
	case c == nil:
		// The cell cancels a waiter whose access rule was removed.
		return cmp.Or(m.pendingACL.require(caller, request.Path, wire.PermissionLock),
			wire.NewError(wire.Code_CANCELLED, "session %d has left the queue of lock %q, or released its grant", request.SessionId, request.Path))
	case c.sequencer != 0:
		m.reply.setSequencer(c.sequencer)
	case c.requestHash != hashRequestID(request.WaiterId):
		return wire.NewError(wire.Code_FAILED_PRECONDITION, "session %d still awaits lock %q through another request", request.SessionId, request.Path)
	default:
		m.removeClaim(found, wire.Event_ACQUIRE_CANCELLED)
	}
	return nil
}
