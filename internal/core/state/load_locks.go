package state

import (
	"bytes"
	"slices"
)

func (l *loader) loadLocks() error {
	claimCount := int(l.header.ClaimCount)
	l.locks.claims.reserve(claimCount)
	l.locks.reserve(claimCount / 2)
	ownerIDs := allocateTable[uint64](claimCount)[:0]
	err := l.scanKind(kindLock, func(key, value []byte, hash recordHash) error {
		path, position, err := parseLockKey(key)
		if err != nil {
			return err
		}
		found := l.findOrAppendLock(path)
		if position == lockDelayPosition {
			return l.loadLockDelay(found, value)
		}
		record, err := decodeClaim(value)
		_, c := l.locks.claims.allocate()
		*c = claim{
			claimFields: record.claimFields, serial: record.serial, position: position,
			value: storeInArena(&l.locks.text, record.value), lock: found, hash: hash,
		}
		ownerIDs = append(ownerIDs, record.sessionID)
		return err
	})
	l.claimOwnerIDs = ownerIDs
	return err
}

// findOrAppendLock relies on the keys of a lock being adjacent.
func (l *loader) findOrAppendLock(path []byte) reference {
	if l.locks.newest == none || !bytes.Equal(l.locks.getPath(l.locks.newest), path) {
		_, appended := l.locks.allocate()
		appended.path = storeInArena(&l.locks.text, path)
	}
	return l.locks.newest
}

func (l *loader) loadLockDelay(r reference, value []byte) (err error) {
	delayed := l.locks.get(r)
	delayed.delaySerial, delayed.delayedUntil, err = decodeLockDelay(value)
	l.locks.delayTimers.add(timer{deadline: delayed.delayedUntil, id: delayed.delaySerial, target: r})
	return err
}

func (l *loader) indexLocks() {
	l.locks.byPathHash = buildReferenceIndex(int(l.locks.newest), func(r reference) (uint32, bool) { return l.locks.hashPath(r), true })
}

// linkClaims adds the loaded claims, in key order, to their locks and sessions.
func (l *loader) linkClaims() error {
	var prefetcher recordPrefetcher
	linked := none
	for ownerIDs := range slices.Chunk(l.claimOwnerIDs, sessionsPerPrefetch) {
		prefetcher.prefetch(&l.sessions, ownerIDs, func(s *session) uint64 { return s.id + uint64(s.claimCount) })
		for _, ownerID := range ownerIDs {
			linked++
			if err := l.linkClaim(linked, ownerID); err != nil {
				return err
			}
		}
	}
	l.locks.claimByOwner = buildReferenceIndex(len(l.claimOwnerIDs), func(r reference) (uint32, bool) {
		c := l.locks.claims.get(r)
		return hashOwner(c.lock, c.session), true
	})
	return nil
}

func (l *loader) linkClaim(r reference, ownerID uint64) error {
	var owner *session
	c := l.locks.claims.get(r)
	if c.session, owner = l.sessions.find(ownerID); owner == nil {
		return newAbsentSessionError(ownerID)
	}
	l.locks.linkWaiter(r, owner)
	if c.sequencer != 0 {
		l.locks.promoteFirstWaiter(l.locks.get(c.lock), owner, c.sequencer)
	}
	return nil
}
