package sessions

import (
	"fmt"
	"slices"

	"github.com/rookline/lockcell/internal/core/state/codec"
	"github.com/rookline/lockcell/internal/core/state/slab"
	"github.com/rookline/lockcell/internal/storage/kv"
)

// Loader fills an empty table in these steps: LoadSessions and LoadLeases, which may run concurrently; CheckCounts;
// LoadEndedSessions; and ScheduleExpiries and IndexNonces, which may run concurrently too.
type Loader struct {
	*Table
	// These are sorted, and have the session ID of the record with reference r at index r-1.
	sessionIDs, leaseOwnerIDs []uint64
}

// NewLoader reserves the memory of the stored sessions in table.
func NewLoader(table *Table) *Loader {
	table.records.AllocateInitial(int(table.tx.Header.SessionCount))
	table.leaseHashes = slab.AllocateTable[codec.RecordHash](int(table.tx.Header.SessionCount) + 1)
	return &Loader{Table: table}
}

// scanSessionRecords passes each value of kind to decode, with the session record that has the same
// index in key order. It returns the session IDs of the keys.
func (l *Loader) scanSessionRecords(
	kind byte, decode func(s *Session, id uint64, value []byte) error,
) ([]uint64, error) {
	ids := slab.AllocateTable[uint64](int(l.tx.Header.SessionCount))[:0]
	err := l.tx.ScanKind(kind, func(key, value []byte, hash codec.RecordHash) error {
		if len(ids) == cap(ids) {
			return fmt.Errorf("%w: more than the expected %d records have kind %q", kv.ErrCorrupt, len(ids), kind)
		}
		id := codec.ParseKeyNumber(key, 0)
		ids = append(ids, id)
		if kind == codec.KindSessionLease {
			l.leaseHashes[len(ids)] = hash
		}
		return decode(l.Get(slab.Reference(len(ids))), id, value)
	})
	return ids, err
}

// LoadSessions reads the records of KindSession, and indexes them by ID.
func (l *Loader) LoadSessions() (err error) {
	l.sessionIDs, err = l.scanSessionRecords(codec.KindSession, func(s *Session, id uint64, value []byte) error {
		record, err := decodeSession(value)
		s.ID, s.leaseMs, s.createdAtUnixUs = id, uint16(record.lease.Milliseconds()), record.createdAtUnixUs
		s.name, s.principal = slab.StoreInArena(&l.text, record.name), l.retainPrincipal(record.principal)
		s.nonce, s.secret = l.storeNonce(record.nonce), record.secret
		return err
	})
	l.byID = slab.BuildIndex(len(l.sessionIDs), func(r slab.Reference) (uint32, bool) {
		return slab.HashKey(l.sessionIDs[r-1]), true
	})
	return err
}

// IndexNonces indexes the loaded sessions by nonce.
func (l *Loader) IndexNonces() {
	l.byNonce = slab.BuildIndex(len(l.sessionIDs), func(r slab.Reference) (uint32, bool) {
		nonce := l.getNonce(l.Get(r))
		return slab.HashKey(nonce), nonce != nonceDigest{}
	})
}

// LoadLeases reads the records of KindSessionLease.
func (l *Loader) LoadLeases() (err error) {
	l.leaseOwnerIDs, err = l.scanSessionRecords(codec.KindSessionLease, func(s *Session, _ uint64, value []byte) error {
		return s.decodeLease(value)
	})
	return err
}

// ScheduleExpiries raises the stored deadlines by the stored renewals and extensions, and builds the timers.
func (l *Loader) ScheduleExpiries() error {
	if err := l.loadRenewals(); err != nil {
		return err
	}
	err := l.loadExtensions()
	l.buildTimers()
	return err
}

// NewAbsentSessionError reports a stored record that refers to a session that is not stored.
func NewAbsentSessionError(id uint64) error {
	return fmt.Errorf("%w: a record refers to the absent session %d", kv.ErrCorrupt, id)
}

// CheckCounts compares the loaded sessions with the header and with the leases.
func (l *Loader) CheckCounts() error {
	if expected := int(l.tx.Header.SessionCount); len(l.sessionIDs) != expected {
		return fmt.Errorf("%w: the count of sessions is %d, expected %d", kv.ErrCorrupt, len(l.sessionIDs), expected)
	}
	if !slices.Equal(l.sessionIDs, l.leaseOwnerIDs) {
		return fmt.Errorf("%w: the %d sessions and the %d leases have different IDs",
			kv.ErrCorrupt, len(l.sessionIDs), len(l.leaseOwnerIDs))
	}
	return nil
}

// LoadEndedSessions returns the IDs of the sessions whose removal is deferred.
func (l *Loader) LoadEndedSessions() (ids []uint64, err error) {
	err = l.tx.ScanKind(codec.KindEndedSession, func(key, value []byte, _ codec.RecordHash) error {
		id, record := codec.ParseKeyNumber(key, 0), codec.NewDecoder(value)
		found, s := l.Find(id)
		if s == nil {
			return NewAbsentSessionError(id)
		}
		s.endCause = uint8(record.ReadNumber())
		l.queueRemoval(found, int(record.ReadNumber()))
		ids = append(ids, id)
		return record.GetError("ended session")
	})
	return ids, err
}
