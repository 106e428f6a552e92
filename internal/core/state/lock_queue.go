package state

import (
	"time"

	"github.com/rookline/lockcell/internal/base/defect"
	"github.com/rookline/lockcell/internal/protocol/logwire"
	"github.com/rookline/lockcell/internal/protocol/wire"
)

// lockDelayPosition is the position in the key of a lock-delay record.
const lockDelayPosition = 0

func (c *claimFields) getLockDelay() time.Duration {
	if defect.IsEnabled(defect.ShortenLockDelay) {
		return time.Duration(c.lockDelayMs/2) * time.Millisecond
	}
	return time.Duration(c.lockDelayMs) * time.Millisecond
}

// areGrantsSuspended is true after a restore or a wipe, while holders of the old cell may rely on their locks.
func (m *Machine) areGrantsSuspended() bool { return m.header.LeaseClock < m.header.GrantsResumeAt }

// areGrantsDeferred is true while the disks lack space for the histories to which every grant adds.
func (m *Machine) areGrantsDeferred() bool { return m.isRefusingAcquires() && m.hasFormat5() }

// isGrantable reports whether a claim with mode, if it is first in the queue, may hold l.
func (m *Machine) isGrantable(l *lock, mode wire.LockMode) bool {
	if m.isDelayed(l) || m.areGrantsSuspended() {
		return false
	}
	if defect.IsEnabled(defect.ShareExclusiveLock) && mode == wire.LockMode_SHARED {
		return true
	}
	holder := l.getFirstHolder()
	return holder == none || mode == wire.LockMode_SHARED && m.locks.claims.get(holder).mode == wire.LockMode_SHARED
}

func (m *Machine) grantFirstWaiter(l *lock, cause wire.Event_Cause) {
	if !defect.IsEnabled(defect.ReuseSequencer) || cause != wire.Event_QUEUE_ADVANCED {
		m.header.Sequencer++
	}
	c := m.locks.claims.get(l.firstWaiter)
	c.sinceUnixUs = m.timeUnixUs
	m.locks.promoteFirstWaiter(l, m.sessions.get(c.session), m.header.Sequencer)
	m.writeClaim(c)
	m.emitLockEvent(wire.Event_LOCK_ACQUIRED, c, cause)
}

// advanceQueue grants a lock to every waiter that may now hold it. If the step ends first, or grants are deferred,
// the lock gets a timer that is already due, so that later due work continues.
func (m *Machine) advanceQueue(r reference) {
	l := m.locks.get(r)
	for l.firstWaiter != none {
		waiter := m.locks.claims.get(l.firstWaiter)
		switch owner := m.sessions.get(waiter.session); {
		case m.isAlive(owner) && !m.isGrantable(l, waiter.mode):
			return
		case m.work.isStepOver() || m.isAlive(owner) && m.areGrantsDeferred():
			m.writeLockDelay(r, max(m.header.LeaseClock, l.delayedUntil))
			return
		case !m.isAlive(owner):
			m.deleteClaim(l.firstWaiter, owner.getEndCause())
		case !m.isPermittedWaiter(waiter):
			m.deleteClaim(l.firstWaiter, wire.Event_ACQUIRE_CANCELLED)
		default:
			m.grantFirstWaiter(l, wire.Event_QUEUE_ADVANCED)
		}
		m.work.addChange(int(l.path.length))
	}
	if m.areGrantsDeferred() && l.delaySerial != 0 && !m.isDelayed(l) {
		m.removeLockDelay(r) // No due work would free its space.
	}
	m.locks.removeIfUnused(r)
}

// isPermittedWaiter reports whether c still has the permission with which it was queued. That of a shard's successor is
// on the path of its group.
func (m *Machine) isPermittedWaiter(c *claim) bool {
	if c.needsRule {
		return m.mayLock(c, string(m.locks.getPath(c.lock)))
	}
	g, _ := m.groups.findShard(m.locks.getPath(c.lock))
	if g == nil || !m.hasFormat5() {
		return true
	}
	w := m.findClaimant(g, c)
	return w == nil || w.isPrivileged || m.mayLock(c, g.path)
}

func (m *Machine) mayLock(c *claim, path string) bool {
	caller := &logwire.Caller{Principal: string(m.sessions.text.get(m.sessions.get(c.session).principal))}
	return m.pendingACL.isPermitted(caller, path, wire.PermissionLock)
}

// removeClaim removes a holder or a waiter and advances the queue.
func (m *Machine) removeClaim(r reference, cause wire.Event_Cause) {
	c := m.locks.claims.get(r)
	lockReference := c.lock
	if c.sequencer != 0 && (cause == wire.Event_SESSION_EXPIRED || cause == wire.Event_SESSION_REVOKED) {
		m.delayLock(lockReference, m.header.LeaseClock+c.getLockDelay())
	}
	m.deleteClaim(r, cause)
	m.advanceQueue(lockReference)
}

func (m *Machine) deleteClaim(r reference, cause wire.Event_Cause) {
	c := m.locks.claims.get(r)
	if c.sequencer == 0 {
		m.emitLockEvent(wire.Event_WAITER_REMOVED, c, cause)
	} else {
		m.emitLockEvent(wire.Event_LOCK_RELEASED, c, cause)
	}
	m.setChangedLockKey(c.lock, c.position)
	m.writes.remove(m.key, c.hash)
	m.chargePrincipalClaims(m.sessions.get(c.session), -1)
	m.locks.removeClaim(r, m.sessions.get(c.session))
	m.header.ClaimCount--
}

// delayLock blocks grants of a lock until the lease clock reaches until, unless it already has.
func (m *Machine) delayLock(r reference, until time.Duration) {
	if until > max(m.header.LeaseClock, m.locks.get(r).delayedUntil) {
		m.writeLockDelay(r, until)
	}
}

func (m *Machine) writeLockDelay(r reference, until time.Duration) {
	l, previous := m.locks.get(r), absentRecord
	if l.delaySerial != 0 {
		previous = hashRecord(m.encodeLockDelay(r))
	} else {
		m.header.LockSerial++
		m.header.DelayCount++
		l.delaySerial = m.header.LockSerial
		m.locks.delayTimers.add(timer{deadline: until, id: l.delaySerial, target: r})
	}
	l.delayedUntil = until
	key, value := m.encodeLockDelay(r)
	m.writes.replace(key, value, previous)
}

// encodeLockDelay returns m.key and m.value. Encoding a stored record again is far cheaper than its lookup.
func (m *Machine) encodeLockDelay(r reference) (key, value []byte) {
	l := m.locks.get(r)
	m.setChangedLockKey(r, lockDelayPosition)
	m.value = appendNumbers(m.value[:0], l.delaySerial, uint64(l.delayedUntil))
	return m.key, m.value
}

func decodeLockDelay(value []byte) (serial uint64, until time.Duration, err error) {
	record := decoder{data: value}
	serial, until = record.readNumber(), time.Duration(record.readNumber())
	return serial, until, record.getError("lock-delay")
}

func (m *Machine) findDueLock() reference {
	if m.areGrantsDeferred() {
		return none
	}
	return m.locks.delayTimers.findDue(m.header.LeaseClock, func(t timer) (timer, bool) {
		l := m.locks.get(t.target)
		return timer{deadline: l.delayedUntil, id: t.id, target: t.target}, l.delaySerial == t.id
	})
}

func (m *Machine) removeLockDelay(r reference) {
	key, value := m.encodeLockDelay(r)
	m.writes.remove(key, hashRecord(key, value))
	m.locks.get(r).delaySerial = 0
	m.header.DelayCount--
}

func (m *Machine) endLockDelay(due reference) {
	m.removeLockDelay(due)
	defer m.work.addChange(len(m.locks.getPath(due)))
	m.events.closeRevision()
	m.advanceQueue(due)
}

// These store claimFields.isNumbered and needsRule in the number that has the mode.
const numberedClaimFlag, needsRuleFlag = 1 << 6, 1 << 5

// claimRecord is a decoded claim. value points into the stored value.
type claimRecord struct {
	claimFields
	sessionID, serial uint64
	value             []byte
}

func (m *Machine) writeClaim(c *claim) {
	m.setChangedLockKey(c.lock, c.position)
	m.value = appendNumbers(m.value[:0], c.sequencer, c.requestHash, uint64(c.sinceUnixUs), uint64(c.lockDelayMs),
		uint64(c.mode)|encodeBool(c.isNumbered)*numberedClaimFlag|encodeBool(c.needsRule)*needsRuleFlag, m.sessions.get(c.session).id, c.serial)
	m.value = append(m.value, m.locks.text.get(c.value)...)
	c.hash = m.writes.replace(m.key, m.value, c.hash)
}

func decodeClaim(value []byte) (claimRecord, error) {
	record := decoder{data: value}
	var c claimRecord
	c.sequencer, c.requestHash, c.sinceUnixUs = record.readNumber(), record.readNumber(), int64(record.readNumber())
	c.lockDelayMs, c.mode, c.sessionID = uint32(record.readNumber()), wire.LockMode(record.readNumber()), record.readNumber()
	c.mode, c.isNumbered = c.mode&^numberedClaimFlag, c.mode&numberedClaimFlag != 0
	c.mode, c.needsRule = c.mode&^needsRuleFlag, c.mode&needsRuleFlag != 0
	c.serial = record.readNumber()
	c.value = record.data
	return c, record.getError("lock claim")
}
