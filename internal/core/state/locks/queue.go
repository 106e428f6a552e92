package locks

import (
	"time"

	"github.com/rookline/lockcell/internal/base/defect"
	"github.com/rookline/lockcell/internal/core/state/codec"
	"github.com/rookline/lockcell/internal/core/state/slab"
	"github.com/rookline/lockcell/internal/protocol/logwire"
	"github.com/rookline/lockcell/internal/protocol/wire"
)

func (c *ClaimFields) getLockDelay() time.Duration {
	if defect.IsEnabled(defect.ShortenLockDelay) {
		return time.Duration(c.lockDelayMs/2) * time.Millisecond
	}
	return time.Duration(c.lockDelayMs) * time.Millisecond
}

// areGrantsSuspended is true after a restore or a wipe, while holders of the old cell may rely on their locks.
func (t *Table) areGrantsSuspended() bool {
	return t.tx.Header.LeaseClock < t.tx.Header.GrantsResumeAt
}

// AreGrantsDeferred is true while the disks lack space for the histories to which every grant adds.
func (t *Table) AreGrantsDeferred() bool { return t.tx.IsRefusingAcquires() && t.tx.HasFormat5() }

// isGrantable reports whether a claim with mode, if it is first in the queue, may hold l.
func (t *Table) isGrantable(l *lock, mode wire.LockMode) bool {
	if t.isDelayed(l) || t.areGrantsSuspended() {
		return false
	}
	if defect.IsEnabled(defect.ShareExclusiveLock) && mode == wire.LockMode_SHARED {
		return true
	}
	holder := l.getFirstHolder()
	return holder == slab.None || mode == wire.LockMode_SHARED && t.claims.Get(holder).mode == wire.LockMode_SHARED
}

func (t *Table) grantFirstWaiter(l *lock, cause wire.Event_Cause) {
	if !defect.IsEnabled(defect.ReuseSequencer) || cause != wire.Event_QUEUE_ADVANCED {
		t.tx.Header.Sequencer++
	}
	c := t.claims.Get(l.firstWaiter)
	c.sinceUnixUs = t.tx.TimeUnixUs
	t.promoteFirstWaiter(l, t.sessions.Get(c.Session), t.tx.Header.Sequencer)
	t.endWait(c, nil)
	t.writeClaim(c)
	t.emitTransition(wire.Event_LOCK_ACQUIRED, c, cause)
}

// advanceQueue grants a lock to every waiter that may now hold it. If the step ends first, or grants are deferred,
// the lock gets a timer that is already due, so that a later expiry batch continues.
func (t *Table) advanceQueue(r slab.Reference) {
	l := t.get(r)
	for l.firstWaiter != slab.None {
		waiter := t.claims.Get(l.firstWaiter)
		switch owner := t.sessions.Get(waiter.Session); {
		case t.sessions.IsAlive(owner) && !t.isGrantable(l, waiter.mode):
			return
		case t.tx.Work.IsStepOver() || t.sessions.IsAlive(owner) && t.AreGrantsDeferred():
			t.writeLockDelay(r, max(t.tx.Header.LeaseClock, l.delayedUntil))
			return
		case !t.sessions.IsAlive(owner):
			t.deleteClaim(l.firstWaiter, owner.GetEndCause())
		case !t.isPermittedWaiter(waiter):
			t.deleteClaim(l.firstWaiter, wire.Event_ACQUIRE_CANCELLED)
		case t.hasWaitExpired(waiter):
			t.deleteClaim(l.firstWaiter, wire.Event_ACQUIRE_CANCELLED)
		default:
			t.grantFirstWaiter(l, wire.Event_QUEUE_ADVANCED)
		}
		t.tx.Work.AddChange(len(t.GetPath(r)))
	}
	if t.AreGrantsDeferred() && l.delaySerial != 0 && !t.isDelayed(l) {
		t.removeLockDelay(r) // No expiry batch would free its space.
	}
	t.removeIfUnused(r)
}

// isPermittedWaiter reports whether c still has the permission with which it was queued.
func (t *Table) isPermittedWaiter(c *Claim) bool {
	if c.needsRule {
		return t.MayLock(c, string(t.GetPath(c.Lock)))
	}
	return t.observer.MayGrant(c)
}

// MayLock reports whether the principal of c has the lock permission on path.
func (t *Table) MayLock(c *Claim, path string) bool {
	caller := &logwire.Caller{Principal: string(t.sessions.GetPrincipal(t.sessions.Get(c.Session)))}
	return t.acl.GetPending().IsPermitted(caller, path, wire.PermissionLock)
}

// RemoveClaim removes a holder or a waiter and advances the queue.
func (t *Table) RemoveClaim(r slab.Reference, cause wire.Event_Cause) {
	c := t.claims.Get(r)
	lockReference := c.Lock
	if c.Sequencer != 0 && (cause == wire.Event_SESSION_EXPIRED || cause == wire.Event_SESSION_REVOKED) {
		t.delayLock(lockReference, t.tx.Header.LeaseClock+c.getLockDelay())
	}
	t.deleteClaim(r, cause)
	t.advanceQueue(lockReference)
}

func (t *Table) deleteClaim(r slab.Reference, cause wire.Event_Cause) {
	c := t.claims.Get(r)
	if c.hasWait {
		t.endWait(c, t.explainRemoval(c, cause))
	}
	if c.Sequencer == 0 {
		t.emitTransition(wire.Event_WAITER_REMOVED, c, cause)
	} else {
		t.emitTransition(wire.Event_LOCK_RELEASED, c, cause)
	}
	t.setChangedLockKey(c.Lock, c.position)
	t.tx.Writes.Remove(t.key, c.hash)
	t.chargePrincipalClaims(t.sessions.Get(c.Session), -1)
	t.unlinkClaim(r, t.sessions.Get(c.Session))
	t.tx.Header.ClaimCount--
}

// delayLock blocks grants of a lock until the lease clock reaches until, unless it already has.
func (t *Table) delayLock(r slab.Reference, until time.Duration) {
	if until > max(t.tx.Header.LeaseClock, t.get(r).delayedUntil) {
		t.writeLockDelay(r, until)
	}
}

func (t *Table) writeLockDelay(r slab.Reference, until time.Duration) {
	l, previous := t.get(r), codec.AbsentRecord
	if l.delaySerial != 0 {
		previous = codec.HashRecord(t.encodeLockDelay(r))
	} else {
		t.tx.Header.LockSerial++
		t.tx.Header.DelayCount++
		l.delaySerial = t.tx.Header.LockSerial
		t.delayTimers.Add(slab.Timer{Deadline: until, ID: l.delaySerial, Target: r})
	}
	l.delayedUntil = until
	key, value := t.encodeLockDelay(r)
	t.tx.Writes.Replace(key, value, previous)
}

// FindDueLock returns the lock whose lock-delay has ended first, or slab.None.
func (t *Table) FindDueLock() slab.Reference {
	if t.AreGrantsDeferred() {
		return slab.None
	}
	return t.delayTimers.FindDue(t.tx.Header.LeaseClock, func(due slab.Timer) (slab.Timer, bool) {
		l := t.get(due.Target)
		return slab.Timer{Deadline: l.delayedUntil, ID: due.ID, Target: due.Target}, l.delaySerial == due.ID
	})
}

func (t *Table) removeLockDelay(r slab.Reference) {
	key, value := t.encodeLockDelay(r)
	t.tx.Writes.Remove(key, codec.HashRecord(key, value))
	t.get(r).delaySerial = 0
	t.tx.Header.DelayCount--
}

// EndLockDelay takes the result of FindDueLock, and advances its queue in a revision of its own.
func (t *Table) EndLockDelay(due slab.Reference) {
	t.removeLockDelay(due)
	defer t.tx.Work.AddChange(len(t.GetPath(due)))
	t.tx.CloseRevision()
	t.advanceQueue(due)
}
