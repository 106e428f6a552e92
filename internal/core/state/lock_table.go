package state

import (
	"hash/maphash"
	"time"

	"github.com/rookline/lockcell/internal/protocol/wire"
)

// lock is in memory while it has a claim or a lock-delay.
type lock struct {
	path span
	// claims is in order of serial. Grants follow that order, so the holders precede firstWaiter.
	claims      list
	firstWaiter reference
	waiterCount uint32
	// No claim is granted before delayedUntil. delaySerial is not 0 until the timer for that time has advanced the queue.
	delaySerial  uint64
	delayedUntil time.Duration
}

// getFirstHolder returns none if the lock has no holder.
func (l *lock) getFirstHolder() reference {
	if l.claims.first == l.firstWaiter {
		return none
	}
	return l.claims.first
}

// claimFields is the part of a claim that is stored as it is.
type claimFields struct {
	// sequencer is 0 for a waiter.
	sequencer uint64
	// requestHash identifies the acquire that a cancellation must name.
	requestHash uint64
	sinceUnixUs int64
	lockDelayMs uint32
	mode        wire.LockMode
	// isNumbered says that an acquire with a session-form ID queued the claim, in format 5. An acquire that resumes
	// the wait may be a delayed older one, so it does not replace requestHash.
	isNumbered bool
	// needsRule says that a client that is no operator queued the claim, in format 5.
	needsRule bool
}

// claim is a holder or a waiter. A session has at most one claim on a lock.
type claim struct {
	claimFields
	serial uint64
	// position orders the keys of a lock's claims. It starts at 1 again when the lock has no claim, so
	// successive holders overwrite one key and do not leave a tombstone each.
	position                uint64
	value                   span
	lock, session           reference
	lockLinks, sessionLinks links
	hash                    recordHash
}

type lockTable struct {
	slab[lock]
	claims     slab[claim]
	text       arena
	byPathHash referenceIndex
	// claimByOwner is keyed by lock and session.
	claimByOwner referenceIndex
	// sharedHolders is keyed by sequencer. An exclusive holder is the first claim of its lock.
	sharedHolders map[uint64]reference
	delayTimers   timerHeap
	// changeIndexes has the last log index at which a record was written for any lock of each hash of the path.
	changeIndexes [4096]uint64
}

// getChangeIndex returns an upper bound of the last log index that has changed the lock at path.
func (t *lockTable) getChangeIndex(path string) uint64 {
	return t.changeIndexes[maphash.String(indexSeed, path)%uint64(len(t.changeIndexes))]
}

// setChangedLockKey sets m.key to the record at position of the lock r, which the caller then writes or removes.
func (m *Machine) setChangedLockKey(r reference, position uint64) {
	m.locks.changeIndexes[m.locks.hashPath(r)%uint32(len(m.locks.changeIndexes))] = m.header.Index
	m.key = buildLockKey(m.key, m.locks.getPath(r), position)
}

func hashOwner(lock, session reference) uint32 {
	return hashIndexKey(uint64(lock)<<32 | uint64(session))
}

func (t *lockTable) getLockLinks(r reference) *links    { return &t.claims.get(r).lockLinks }
func (t *lockTable) getSessionLinks(r reference) *links { return &t.claims.get(r).sessionLinks }
func (t *lockTable) getPath(r reference) []byte         { return t.text.get(t.get(r).path) }

func (t *lockTable) hashPath(r reference) uint32 {
	return uint32(maphash.Bytes(indexSeed, t.getPath(r)))
}

func (t *lockTable) find(path string) reference {
	return t.byPathHash.find(uint32(maphash.String(indexSeed, path)), func(r reference) bool { return string(t.getPath(r)) == path })
}

// findClaim accepts none as lock.
func (t *lockTable) findClaim(lock, session reference) (reference, *claim) {
	if lock == none {
		return none, nil
	}
	found := t.claimByOwner.find(hashOwner(lock, session), func(r reference) bool {
		c := t.claims.get(r)
		return c.lock == lock && c.session == session
	})
	if found == none {
		return none, nil
	}
	return found, t.claims.get(found)
}

func (t *lockTable) insert(path string) reference {
	inserted, l := t.allocate()
	l.path = storeInArena(&t.text, path)
	t.indexLock(inserted)
	return inserted
}

func (t *lockTable) indexLock(r reference) { t.byPathHash.insert(t.hashPath(r), r) }

func (t *lockTable) removeIfUnused(r reference) {
	l := t.get(r)
	if l.claims.first != none || l.delaySerial != 0 {
		return
	}
	t.byPathHash.remove(t.hashPath(r), r)
	t.text.release(l.path)
	t.release(r)
}

// appendWaiter adds c, whose session is owner, to the end of its lock's queue.
func (t *lockTable) appendWaiter(c claim, owner *session) *claim {
	appended, record := t.claims.allocate()
	*record = c
	t.linkWaiter(appended, owner)
	t.indexClaim(appended)
	return record
}

func (t *lockTable) indexClaim(r reference) {
	c := t.claims.get(r)
	t.claimByOwner.insert(hashOwner(c.lock, c.session), r)
}

func (t *lockTable) linkWaiter(appended reference, owner *session) {
	c := t.claims.get(appended)
	l := t.get(c.lock)
	l.claims.insertAfter(l.claims.last, appended, t.getLockLinks)
	if l.waiterCount++; l.firstWaiter == none {
		l.firstWaiter = appended
	}
	owner.claims.insertAfter(owner.claims.last, appended, t.getSessionLinks)
	owner.claimCount++
}

// getNextPosition returns the position of a claim that joins the lock r.
func (t *lockTable) getNextPosition(r reference) uint64 {
	if last := t.get(r).claims.last; last != none {
		return t.claims.get(last).position + 1
	}
	return lockDelayPosition + 1
}

// promoteFirstWaiter makes the first waiter of l, whose session is owner, a holder.
func (t *lockTable) promoteFirstWaiter(l *lock, owner *session, sequencer uint64) {
	c := t.claims.get(l.firstWaiter)
	if c.sequencer = sequencer; c.mode == wire.LockMode_SHARED {
		t.sharedHolders[sequencer] = l.firstWaiter
	}
	l.firstWaiter = c.lockLinks.next
	l.waiterCount--
	owner.heldCount++
}

func (t *lockTable) removeClaim(r reference, owner *session) {
	c := t.claims.get(r)
	l := t.get(c.lock)
	if c.sequencer == 0 {
		l.waiterCount--
	} else if owner.heldCount--; c.mode == wire.LockMode_SHARED {
		delete(t.sharedHolders, c.sequencer)
	}
	if l.firstWaiter == r {
		l.firstWaiter = c.lockLinks.next
	}
	l.claims.remove(r, t.getLockLinks)
	owner.claims.remove(r, t.getSessionLinks)
	owner.claimCount--
	t.claimByOwner.remove(hashOwner(c.lock, c.session), r)
	t.text.release(c.value)
	t.claims.release(r)
}
