package locks

import (
	"bytes"
	"fmt"
	"slices"

	"github.com/rookline/lockcell/internal/core/state/codec"
	"github.com/rookline/lockcell/internal/core/state/sessions"
	"github.com/rookline/lockcell/internal/core/state/slab"
	"github.com/rookline/lockcell/internal/storage/kv"
)

// Loader fills an empty table in these steps: LoadLocks; then, once the sessions are loaded, LinkClaims and
// IndexLocks, which may run concurrently.
type Loader struct {
	*Table
	// claimOwnerIDs has the session ID of the claim with reference r at index r-1.
	claimOwnerIDs []uint64
}

// NewLoader takes an empty table.
func NewLoader(table *Table) *Loader { return &Loader{Table: table} }

// LoadLocks reads the claims and the lock-delays.
func (l *Loader) LoadLocks() error {
	claimCount := int(l.tx.Header.ClaimCount)
	l.claims.Reserve(claimCount)
	l.records.Reserve(claimCount / 2)
	ownerIDs := slab.AllocateTable[uint64](claimCount)[:0]
	err := l.tx.ScanKind(codec.KindLock, func(key, value []byte, hash codec.RecordHash) error {
		path, position, err := parseLockKey(key)
		if err != nil {
			return err
		}
		found := l.findOrAppendLock(path)
		if position == lockDelayPosition {
			return l.loadLockDelay(found, value)
		}
		record, err := decodeClaim(value)
		loaded, c := l.claims.Allocate()
		if record.wait != nil {
			l.addWait(record.wait, loaded)
		}
		*c = Claim{
			ClaimFields: record.ClaimFields, serial: record.serial, position: position,
			value: slab.StoreInArena(&l.text, record.value), Lock: found, hash: hash,
		}
		ownerIDs = append(ownerIDs, record.sessionID)
		return err
	})
	l.claimOwnerIDs = ownerIDs
	actual, expected := [...]int{len(ownerIDs), len(l.delayTimers)}, [...]int{claimCount, int(l.tx.Header.DelayCount)}
	if err == nil && actual != expected {
		return fmt.Errorf("%w: the counts of claims and lock-delays are %v, expected %v", kv.ErrCorrupt, actual,
			expected)
	}
	return err
}

// findOrAppendLock relies on the keys of a lock being adjacent.
func (l *Loader) findOrAppendLock(path []byte) slab.Reference {
	if l.records.GetNewest() == slab.None || !bytes.Equal(l.GetPath(l.records.GetNewest()), path) {
		_, appended := l.records.Allocate()
		appended.path = slab.StoreInArena(&l.text, path)
	}
	return l.records.GetNewest()
}

func (l *Loader) loadLockDelay(r slab.Reference, value []byte) (err error) {
	delayed := l.get(r)
	delayed.delaySerial, delayed.delayedUntil, err = decodeLockDelay(value)
	l.delayTimers.Add(slab.Timer{Deadline: delayed.delayedUntil, ID: delayed.delaySerial, Target: r})
	return err
}

// IndexLocks indexes the loaded locks by path.
func (l *Loader) IndexLocks() {
	l.byPathHash = slab.BuildIndex(int(l.records.GetNewest()),
		func(r slab.Reference) (uint32, bool) { return l.hashPath(r), true })
}

// LinkClaims adds the loaded claims, in key order, to their locks and sessions.
func (l *Loader) LinkClaims() error {
	linked := slab.None
	for ownerIDs := range slices.Chunk(l.claimOwnerIDs, sessions.PrefetchCount) {
		l.sessions.PrefetchIDs(ownerIDs, func(*sessions.Session) {})
		for _, ownerID := range ownerIDs {
			linked++
			if err := l.linkClaim(linked, ownerID); err != nil {
				return err
			}
		}
	}
	l.claimByOwner = slab.BuildIndex(len(l.claimOwnerIDs), func(r slab.Reference) (uint32, bool) {
		c := l.claims.Get(r)
		return hashOwner(c.Lock, c.Session), c.lockLinks.Previous != slab.None
	})
	return nil
}

func (l *Loader) linkClaim(r slab.Reference, ownerID uint64) error {
	var owner *sessions.Session
	c := l.claims.Get(r)
	c.Session, owner = l.sessions.Find(ownerID)
	if owner == nil {
		return sessions.NewAbsentSessionError(ownerID)
	}
	l.linkWaiter(r, owner)
	if c.Sequencer != 0 {
		l.promoteFirstWaiter(l.get(c.Lock), owner, c.Sequencer)
	}
	return nil
}
