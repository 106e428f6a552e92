package locks

import (
	"time"

	"github.com/rookline/lockcell/internal/core/state/access"
	"github.com/rookline/lockcell/internal/core/state/codec"
	"github.com/rookline/lockcell/internal/core/state/lockhistory"
	"github.com/rookline/lockcell/internal/core/state/sessions"
	"github.com/rookline/lockcell/internal/core/state/slab"
	"github.com/rookline/lockcell/internal/core/state/txn"
	"github.com/rookline/lockcell/internal/protocol/wire"
)

// lock is in memory while it has a claim or a lock-delay.
type lock struct {
	path slab.Span
	// claims is in order of serial. Grants follow that order, so the holders precede firstWaiter.
	claims      slab.List
	firstWaiter slab.Reference
	waiterCount uint32
	// No claim is granted before delayedUntil. delaySerial is not 0 until the timer for that time has advanced the
	// queue.
	delaySerial  uint64
	delayedUntil time.Duration
}

// getFirstHolder returns slab.None if the lock has no holder.
func (l *lock) getFirstHolder() slab.Reference {
	if l.claims.First == l.firstWaiter {
		return slab.None
	}
	return l.claims.First
}

// ClaimFields is the part of a claim that is stored as it is.
type ClaimFields struct {
	// Sequencer is 0 for a waiter.
	Sequencer uint64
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
	// hasWait says that the claim is a waiter with an element in Table.waits.
	hasWait bool
}

// Claim is a holder or a waiter. A session has at most one claim on a lock.
type Claim struct {
	ClaimFields
	serial uint64
	// position orders the keys of a lock's claims. It starts at 1 again when the lock has no claim, so
	// successive holders overwrite one key and do not leave a tombstone each.
	position                uint64
	value                   slab.Span
	Lock, Session           slab.Reference
	lockLinks, sessionLinks slab.Links
	hash                    codec.RecordHash
}

// Table holds the locks that have a claim or a lock-delay.
type Table struct {
	tx       *txn.Txn
	acl      *access.RuleTable
	quotas   *access.QuotaTable
	sessions *sessions.Table
	history  *lockhistory.Table
	observer Observer
	results  ResultStore

	records    slab.Slab[lock]
	claims     slab.Slab[Claim]
	text       slab.Arena
	byPathHash slab.Index
	// claimByOwner is keyed by lock and session. It omits the first claim of each lock, which most locks have alone.
	claimByOwner slab.Index
	// sharedHolders is keyed by sequencer. An exclusive holder is the first claim of its lock.
	sharedHolders map[uint64]slab.Reference
	delayTimers   slab.TimerHeap
	// waits is keyed by the serial of the claim.
	waits         map[uint64]*timedWait
	waitDeadlines waitHeap

	// These fields are scratch space.
	key, value []byte
	references []slab.Reference
	prefetcher slab.Prefetcher
	// prefetchedClaims is valid only during a prefetch.
	prefetchedClaims []*Claim

	// changeIndexes has the last log index at which a record was written for any lock of each hash of the path.
	// It is the last field, so that the garbage collector does not scan it.
	changeIndexes [4096]uint64
}

// NewTable returns an empty table. SetObserver and SetResultStore must precede the first entry.
func NewTable(
	tx *txn.Txn, acl *access.RuleTable, quotas *access.QuotaTable, sessions *sessions.Table,
	history *lockhistory.Table,
) *Table {
	return &Table{
		tx: tx, acl: acl, quotas: quotas, sessions: sessions, history: history,
		sharedHolders: map[uint64]slab.Reference{}, waits: map[uint64]*timedWait{},
	}
}

func (t *Table) get(r slab.Reference) *lock { return t.records.Get(r) }

// getChangeIndex returns an upper bound of the last log index that has changed the lock at path.
func (t *Table) getChangeIndex(path string) uint64 {
	return t.changeIndexes[slab.HashString(path)%uint64(len(t.changeIndexes))]
}

func hashOwner(lock, session slab.Reference) uint32 {
	return slab.HashKey(uint64(lock)<<32 | uint64(session))
}

func (t *Table) getLockLinks(r slab.Reference) *slab.Links { return &t.claims.Get(r).lockLinks }

func (t *Table) getSessionLinks(r slab.Reference) *slab.Links { return &t.claims.Get(r).sessionLinks }

// GetPath returns the path of the lock r, which is valid until its removal.
func (t *Table) GetPath(r slab.Reference) []byte { return t.text.Get(t.get(r).path) }

func (t *Table) hashPath(r slab.Reference) uint32 {
	return uint32(slab.HashBytes(t.GetPath(r)))
}

// Find returns the lock at path, or slab.None if it has neither a claim nor a lock-delay.
func (t *Table) Find(path string) slab.Reference {
	return t.byPathHash.Find(uint32(slab.HashString(path)),
		func(r slab.Reference) bool { return string(t.GetPath(r)) == path })
}

// FindClaim accepts slab.None as lock.
func (t *Table) FindClaim(lock, session slab.Reference) (slab.Reference, *Claim) {
	if lock == slab.None {
		return slab.None, nil
	}
	switch claims := t.get(lock).claims; {
	case claims.First != slab.None && t.claims.Get(claims.First).Session == session:
		return claims.First, t.claims.Get(claims.First)
	case claims.First == claims.Last:
		return slab.None, nil
	}
	found := t.claimByOwner.Find(hashOwner(lock, session), func(r slab.Reference) bool {
		c := t.claims.Get(r)
		return c.Lock == lock && c.Session == session
	})
	if found == slab.None {
		return slab.None, nil
	}
	return found, t.claims.Get(found)
}

func (t *Table) insert(path string) slab.Reference {
	inserted, l := t.records.Allocate()
	l.path = slab.StoreInArena(&t.text, path)
	t.indexLock(inserted)
	return inserted
}

func (t *Table) indexLock(r slab.Reference) { t.byPathHash.Insert(t.hashPath(r), r) }

func (t *Table) removeIfUnused(r slab.Reference) {
	l := t.get(r)
	if l.claims.First != slab.None || l.delaySerial != 0 {
		return
	}
	t.byPathHash.Remove(t.hashPath(r), r)
	t.text.Release(l.path)
	t.records.Release(r)
}

// appendWaiter adds c, whose session is owner, to the end of its lock's queue.
func (t *Table) appendWaiter(c Claim, owner *sessions.Session) *Claim {
	appended, record := t.claims.Allocate()
	*record = c
	t.linkWaiter(appended, owner)
	if record.lockLinks.Previous != slab.None {
		t.claimByOwner.Insert(hashOwner(c.Lock, c.Session), appended)
	}
	return record
}

// unindexClaim precedes the removal of the claim r from its lock.
func (t *Table) unindexClaim(r slab.Reference) {
	if links := t.getLockLinks(r); links.Previous == slab.None {
		r = links.Next // It becomes the first claim.
	}
	if r != slab.None {
		c := t.claims.Get(r)
		t.claimByOwner.Remove(hashOwner(c.Lock, c.Session), r)
	}
}

func (t *Table) linkWaiter(appended slab.Reference, owner *sessions.Session) {
	c := t.claims.Get(appended)
	l := t.get(c.Lock)
	l.claims.InsertAfter(l.claims.Last, appended, t.getLockLinks)
	l.waiterCount++
	if l.firstWaiter == slab.None {
		l.firstWaiter = appended
	}
	owner.Claims.InsertAfter(owner.Claims.Last, appended, t.getSessionLinks)
	owner.ClaimCount++
}

// getNextPosition returns the position of a claim that joins the lock r.
func (t *Table) getNextPosition(r slab.Reference) uint64 {
	if last := t.get(r).claims.Last; last != slab.None {
		return t.claims.Get(last).position + 1
	}
	return lockDelayPosition + 1
}

// promoteFirstWaiter makes the first waiter of l, whose session is owner, a holder.
func (t *Table) promoteFirstWaiter(l *lock, owner *sessions.Session, sequencer uint64) {
	c := t.claims.Get(l.firstWaiter)
	c.Sequencer = sequencer
	if c.mode == wire.LockMode_SHARED {
		t.sharedHolders[sequencer] = l.firstWaiter
	}
	l.firstWaiter = c.lockLinks.Next
	l.waiterCount--
	owner.HeldCount++
}

func (t *Table) unlinkClaim(r slab.Reference, owner *sessions.Session) {
	c := t.claims.Get(r)
	l := t.get(c.Lock)
	if c.Sequencer == 0 {
		l.waiterCount--
	} else {
		owner.HeldCount--
		if c.mode == wire.LockMode_SHARED {
			delete(t.sharedHolders, c.Sequencer)
		}
	}
	if l.firstWaiter == r {
		l.firstWaiter = c.lockLinks.Next
	}
	t.unindexClaim(r)
	l.claims.Remove(r, t.getLockLinks)
	owner.Claims.Remove(r, t.getSessionLinks)
	owner.ClaimCount--
	t.text.Release(c.value)
	t.claims.Release(r)
}
