package locks

import (
	"cmp"

	"github.com/rookline/lockcell/internal/base/defect"
	"github.com/rookline/lockcell/internal/core/state/sessions"
	"github.com/rookline/lockcell/internal/core/state/slab"
	"github.com/rookline/lockcell/internal/core/state/txn"
	"github.com/rookline/lockcell/internal/protocol/logwire"
	"github.com/rookline/lockcell/internal/protocol/wire"
)

// IsRepeatedAcquire reports whether the session of request already has a claim on the lock, so that none is added.
func (t *Table) IsRepeatedAcquire(request *wire.Acquire) bool {
	owner, _ := t.sessions.Find(request.SessionId)
	if owner == slab.None || !t.tx.HasFormat5() {
		return false
	}
	_, existing := t.FindClaim(t.Find(request.Path), owner)
	return existing != nil
}

// Acquire grants the lock of request or queues its session. id, which may be nil, is that of the request.
func (t *Table) Acquire(request *wire.Acquire, id *wire.RequestId, caller *logwire.Caller) *wire.Error {
	sessionReference, owner, err := t.sessions.Authenticate(request.SessionId, caller, t.tx.Secret)
	if err != nil {
		return err
	}
	if err := t.observer.CheckAcquire(request); err != nil {
		return err
	}
	lockReference := t.Find(request.Path)
	if _, existing := t.FindClaim(lockReference, sessionReference); existing != nil {
		return t.repeatAcquire(existing, request, id)
	}
	if !request.Wait && !t.isFreeFor(lockReference, request.Mode) {
		return t.newLockHeldError(lockReference, request.Path)
	}
	if err := t.CheckClaimQuota(owner); err != nil {
		return err
	}
	isNumbered := id.GetSessionId() != 0 && t.tx.HasFormat5()
	added := t.AddClaim(lockReference, sessionReference, request, txn.HashRequestID(id), isNumbered)
	if added.Sequencer == 0 && t.tx.HasFormat5() && caller != nil && !caller.Operator {
		added.needsRule = true
		t.writeClaim(added)
	}
	t.tx.Reply.SetSequencer(added.Sequencer)
	return nil
}

// CheckClaimQuota returns an error if a limit of the cell, of owner or of its principal forbids another claim.
func (t *Table) CheckClaimQuota(owner *sessions.Session) *wire.Error {
	return cmp.Or(txn.CheckQuota("max_lock_claims", t.tx.Header.ClaimCount+1, t.tx.Header.Limits.MaxLockClaims),
		txn.CheckQuota("the limit of locks per session", uint64(owner.ClaimCount)+1,
			uint64(t.tx.Bounds.MaxClaimsPerSession)),
		t.checkPrincipalClaimQuota(owner))
}

// AddClaim grants a lock to a session that has no claim on it, or else queues the session. lockReference may be
// slab.None.
func (t *Table) AddClaim(
	lockReference, sessionReference slab.Reference, request *wire.Acquire, requestHash uint64, isNumbered bool,
) *Claim {
	h, owner, isFree := &t.tx.Header, t.sessions.Get(sessionReference), t.isFreeFor(lockReference, request.Mode)
	if lockReference == slab.None {
		lockReference = t.insert(request.Path)
	}
	h.LockSerial++
	h.ClaimCount++
	t.chargePrincipalClaims(owner, 1)
	c := t.appendWaiter(Claim{
		ClaimFields: ClaimFields{
			requestHash: requestHash, sinceUnixUs: t.tx.TimeUnixUs, lockDelayMs: request.LockDelayMs,
			mode:       request.Mode,
			isNumbered: isNumbered && !isFree,
		},
		serial: h.LockSerial, position: t.getNextPosition(lockReference),
		value: slab.StoreInArena(&t.text, request.Value), Lock: lockReference, Session: sessionReference,
	}, owner)
	h.LongestLockDelay = max(h.LongestLockDelay, c.getLockDelay())
	if isFree {
		t.grantFirstWaiter(t.get(lockReference), wire.Event_REQUESTED)
	} else {
		t.writeClaim(c)
		t.emitTransition(wire.Event_WAITER_ADDED, c, wire.Event_REQUESTED)
		t.delayLock(lockReference, h.GrantsResumeAt)
	}
	return c
}

// repeatAcquire handles an acquire by a session that already has a claim on the lock.
func (t *Table) repeatAcquire(existing *Claim, request *wire.Acquire, id *wire.RequestId) *wire.Error {
	switch {
	case existing.Sequencer != 0:
		err := wire.NewError(wire.Code_ALREADY_HELD, "session %d already holds lock %q, with sequencer %d",
			request.SessionId, request.Path, existing.Sequencer)
		err.Sequencer = existing.Sequencer
		return err
	case !request.Wait && id.GetGatewayNonce() != 0 && !existing.isNumbered && t.tx.HasFormat5():
		// This may be the repeat of a wait without a key, for which LOCK_HELD would mean that no waiter remains.
		return wire.NewError(wire.Code_FAILED_PRECONDITION,
			"session %d still awaits lock %q; wait again or leave the queue", request.SessionId, request.Path)
	case !request.Wait:
		return t.newLockHeldError(existing.Lock, request.Path)
	case id.GetSessionId() != 0 || existing.mode != request.Mode || existing.lockDelayMs != request.LockDelayMs ||
		string(t.text.Get(existing.value)) != string(request.Value):
		// Two calls of the client library must not share a claim: cancelling one would release the
		// grant that the other returned.
		return wire.NewError(wire.Code_FAILED_PRECONDITION, "session %d already waits for lock %q", request.SessionId,
			request.Path)
	}
	// A polling client resumes its wait. A late cancellation of its earlier acquire no longer applies.
	if !existing.isNumbered {
		existing.requestHash = txn.HashRequestID(id)
	}
	t.writeClaim(existing)
	t.tx.Reply.SetSequencer(0)
	return nil
}

// isFreeFor reports whether a new claim is granted at once. It accepts slab.None as r.
func (t *Table) isFreeFor(r slab.Reference, mode wire.LockMode) bool {
	if r == slab.None {
		return !t.areGrantsSuspended()
	}
	l := t.get(r)
	return l.firstWaiter == slab.None && t.isGrantable(l, mode)
}

func (t *Table) newLockHeldError(r slab.Reference, path string) *wire.Error {
	switch {
	case t.areGrantsSuspended():
		return wire.NewError(wire.Code_LOCK_HELD,
			"lock %q is not granted until the leases from before the restore have ended", path)
	case t.isDelayed(t.get(r)):
		return wire.NewError(wire.Code_LOCK_HELD, "lock %q is in the lock-delay of an expired holder", path)
	default:
		return wire.NewError(wire.Code_LOCK_HELD, "lock %q is held by another session", path)
	}
}

// findGrant returns the holder of the lock at path that has sequencer, if its session is alive.
func (t *Table) findGrant(path string, sequencer uint64) (slab.Reference, *wire.Error) {
	if lockReference := t.Find(path); lockReference != slab.None {
		holder := t.get(lockReference).getFirstHolder()
		if holder != slab.None && t.claims.Get(holder).Sequencer != sequencer {
			holder = t.sharedHolders[sequencer]
		}
		if holder != slab.None {
			if c := t.claims.Get(holder); c.Lock == lockReference && t.sessions.IsAlive(t.sessions.Get(c.Session)) {
				return holder, nil
			}
		}
	}
	return slab.None, wire.NewError(wire.Code_STALE_SEQUENCER, "sequencer %d is not a current grant of lock %q",
		sequencer, path)
}

// Release ends the grant that request names, and advances the queue.
func (t *Table) Release(request *wire.Release, caller *logwire.Caller) *wire.Error {
	sessionReference, _, err := t.sessions.Authenticate(request.SessionId, caller, t.tx.Secret)
	if err != nil {
		return err
	}
	holder, err := t.findGrant(request.Path, request.Sequencer)
	if err != nil {
		return err
	}
	if t.claims.Get(holder).Session != sessionReference {
		return wire.NewError(wire.Code_STALE_SEQUENCER, "sequencer %d of lock %q was not granted to session %d",
			request.Sequencer, request.Path, request.SessionId)
	}
	t.RemoveClaim(holder, wire.Event_REQUESTED)
	return nil
}

// CancelAcquire removes the claim that request names. If isEarly is true, the acquire has not arrived, and the caller
// must store its cancellation.
func (t *Table) CancelAcquire(
	request *wire.CancelAcquire, attempt *wire.AcquireAttempt, caller *logwire.Caller,
) (isEarly bool, err *wire.Error) {
	sessionReference, _, err := t.sessions.Authenticate(request.SessionId, caller, t.tx.Secret)
	if err != nil {
		return false, err
	}
	found, c := t.FindClaim(t.Find(request.Path), sessionReference)
	switch {
	case request.WaiterId != nil && t.tx.HasFormat5():
		return false, t.withdrawWaiter(request, attempt, caller, found, c)
	case isEarlyCancellation(request, c):
		return true, nil
	case c == nil:
	case c.Sequencer != 0 && request.KeepGrant:
		t.tx.Reply.SetSequencer(c.Sequencer)
	default:
		t.RemoveClaim(found, wire.Event_ACQUIRE_CANCELLED)
	}
	return false, nil
}

// isEarlyCancellation reports whether request names an acquire that has not created c, the session's claim or nil.
func isEarlyCancellation(request *wire.CancelAcquire, c *Claim) bool {
	return request.AcquireId != nil && (c == nil ||
		c.requestHash != txn.HashRequestID(request.AcquireId) && !defect.IsEnabled(defect.CancelLaterAcquire))
}

// IsCancellationEarly reports whether the session of request exists, and the acquire that it names has no claim.
func (t *Table) IsCancellationEarly(request *wire.CancelAcquire) bool {
	owner, _ := t.sessions.Find(request.SessionId)
	if owner == slab.None {
		return false
	}
	_, c := t.FindClaim(t.Find(request.Path), owner)
	return isEarlyCancellation(request, c)
}

// withdrawWaiter handles a cancellation with waiter_id. c is the session's claim, or nil.
func (t *Table) withdrawWaiter(
	request *wire.CancelAcquire, attempt *wire.AcquireAttempt, caller *logwire.Caller, found slab.Reference, c *Claim,
) *wire.Error {
	switch {
	case c == nil:
		// The cell cancels a waiter whose access rule was removed.
		return cmp.Or(t.acl.GetPending().Require(caller, request.Path, wire.PermissionLock),
			wire.NewError(wire.Code_CANCELLED, "session %d has left the queue of lock %q, or released its grant",
				request.SessionId, request.Path))
	case c.Sequencer != 0:
		t.tx.Reply.SetSequencer(c.Sequencer)
	case c.requestHash != txn.HashRequestID(request.WaiterId):
		return wire.NewError(wire.Code_FAILED_PRECONDITION, "session %d still awaits lock %q through another request",
			request.SessionId, request.Path)
	default:
		t.endWait(c, explainWithdrawal(attempt))
		t.RemoveClaim(found, wire.Event_ACQUIRE_CANCELLED)
	}
	return nil
}
