package state

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/rookline/lockcell/internal/storage/kv"
)

// scanSessionRecords passes each value of kind to decode, with the session record that has the same
// index in key order. It returns the session IDs of the keys.
func (l *loader) scanSessionRecords(kind byte, decode func(s *session, id uint64, value []byte) error) ([]uint64, error) {
	ids := allocateTable[uint64](int(l.header.SessionCount))[:0]
	err := l.scanKind(kind, func(key, value []byte, _ recordHash) error {
		if len(ids) == cap(ids) {
			return fmt.Errorf("%w: more than the expected %d records have kind %q", kv.ErrCorrupt, len(ids), kind)
		}
		id := parseKeyNumber(key, 0)
		ids = append(ids, id)
		return decode(l.sessions.get(reference(len(ids))), id, value)
	})
	return ids, err
}

func (l *loader) loadSessions() (err error) {
	l.sessionIDs, err = l.scanSessionRecords(kindSession, func(s *session, id uint64, value []byte) error {
		record, err := decodeSession(value)
		s.id, s.leaseMs, s.createdAtUnixUs = id, uint16(record.lease.Milliseconds()), record.createdAtUnixUs
		s.name, s.principal = storeInArena(&l.sessions.text, record.name), l.sessions.retainPrincipal(record.principal)
		s.nonce, s.secret = l.sessions.storeNonce(record.nonce), record.secret
		return err
	})
	l.sessions.byID = buildReferenceIndex(len(l.sessionIDs), func(r reference) (uint32, bool) {
		return hashIndexKey(l.sessionIDs[r-1]), true
	})
	return err
}

func (l *loader) indexNonces() {
	l.sessions.byNonce = buildReferenceIndex(len(l.sessionIDs), func(r reference) (uint32, bool) {
		nonce := l.sessions.getNonce(l.sessions.get(r))
		return hashIndexKey(nonce), nonce != nonceDigest{}
	})
}

func (l *loader) loadLeases() (err error) {
	l.leaseOwnerIDs, err = l.scanSessionRecords(kindSessionLease, func(s *session, _ uint64, value []byte) error {
		return s.decodeLease(value)
	})
	return err
}

// scheduleExpiries raises the stored deadlines by the stored renewals and extensions, and builds the timers.
func (l *loader) scheduleExpiries() error {
	if err := l.loadRenewals(); err != nil {
		return err
	}
	err := l.loadExtensions()
	l.sessions.buildTimers()
	return err
}

func (l *loader) loadResults() error {
	l.results.reserve(int(l.header.SessionCount))
	l.resultOwners.reserve(int(l.header.SessionCount))
	return l.scanKind(kindSessionResult, func(key, value []byte, hash recordHash) error {
		record := decoder{data: value}
		_, result := l.results.allocate()
		_, owner := l.resultOwners.allocate()
		result.number, result.slot, result.hash = record.readNumber(), parseKeyNumber(key, 1), hash
		owner.id, owner.lowestOutstanding = parseKeyNumber(key, 0), record.readNumber()
		return record.getError("session result")
	})
}

// linkResults merges the results with the sessions; both are in order of session ID.
func (l *loader) linkResults() error {
	var owned []reference
	next := reference(1)
	for index, id := range l.sessionIDs {
		owner := l.sessions.get(reference(index + 1))
		for owned = owned[:0]; next <= l.results.newest && l.resultOwners.get(next).id == id; next++ {
			owned = append(owned, next)
			owner.lowestOutstanding = max(owner.lowestOutstanding, l.resultOwners.get(next).lowestOutstanding)
		}
		slices.SortFunc(owned, func(a, b reference) int { return cmp.Compare(l.results.get(a).number, l.results.get(b).number) })
		for _, result := range owned {
			owner.results.insertAfter(owner.results.last, result, l.getResultLinks)
		}
		owner.resultCount = uint32(len(owned))
	}
	if next <= l.results.newest {
		return newAbsentSessionError(l.resultOwners.get(next).id)
	}
	return nil
}
