package state

import (
	"bytes"
	"fmt"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/rookline/lockcell/internal/storage/kv"
)

// Open rebuilds the in-memory state from store. It reads no file, retained result or history, except
// for the digest of a state in format 2. If the loaded records differ from the digest, Damage says so.
func Open(store kv.Store) (*Machine, error) {
	stored, err := readRoot(store)
	h, metadata := stored.header, stored.metadata
	if err == nil && h.Format < digestFormatVersion {
		stored.digest, err = computeRecordDigest(store, &h)
	}
	if err != nil {
		return nil, fmt.Errorf("open state: %w", err)
	}
	m := &Machine{
		store: store, header: h, metadata: metadata, bounds: defaultBounds,
		sessions: sessionTable{principals: make(map[string]*sharedPrincipal)},
		locks:    lockTable{sharedHolders: make(map[uint64]reference)},
	}
	m.writes.initialize()
	m.writes.digest = stored.digest
	if err := m.loadRecords(); err != nil {
		return nil, fmt.Errorf("open state at index %d: %w", h.Index, err)
	}
	m.newestRevision.Store(h.Revision)
	m.newestIndex.Store(h.Index)
	m.publishPosition()
	return m, nil
}

// loader holds what is needed only while records are loaded.
type loader struct {
	*Machine
	// These have the session ID of the record with reference r at index r-1. All but claimOwnerIDs are sorted.
	sessionIDs, leaseOwnerIDs, claimOwnerIDs []uint64
	// resultOwners has the same references as Machine.results.
	resultOwners slab[resultOwner]
}

type resultOwner struct{ id, lowestOutstanding uint64 }

// loadRecords first scans all kinds of keys at once, and then joins the records. The tasks of each
// step write disjoint fields.
func (m *Machine) loadRecords() error {
	l := &loader{Machine: m}
	m.sessions.reserve(int(m.header.SessionCount))
	m.sessions.newest = reference(m.header.SessionCount)
	if err := runInParallel(l.loadLeases, l.loadLocks, l.loadSessions, l.loadResults, l.loadACLRules); err != nil {
		return err
	}
	if err := l.checkCounts(); err != nil {
		return err
	}
	if err := l.loadEndedSessions(); err != nil {
		return err
	}
	if err := runInParallel(l.loadResultRuns, l.linkClaims, l.linkResults, l.scheduleExpiries, func() error {
		l.indexNonces()
		l.indexLocks()
		return nil
	}); err != nil {
		return err
	}
	if err := l.loadQuotas(); err != nil {
		return err
	}
	return l.loadGroups()
}

// scanKind calls visit for every record of kind, and compares them with the digest.
func (l *loader) scanKind(kind byte, visit func(key, value []byte, hash recordHash) error) error {
	var sum recordHash
	err := scanPrefix(l.store, []byte{kind}, func(key, value []byte) error {
		hash := hashRecord(key, value)
		sum += hash
		return visit(key, value, hash)
	})
	if damage := l.writes.digest.sums.checkSum(kind, sum); damage != nil {
		l.loadedDamage.Store(new(fmt.Errorf("%w: %w", ErrLoadedDamage, damage)))
	}
	return err
}

func runInParallel(tasks ...func() error) error {
	var group errgroup.Group
	for _, task := range tasks {
		group.Go(task)
	}
	return group.Wait()
}

func (l *loader) checkCounts() error {
	actual := [...]int{len(l.sessionIDs), len(l.claimOwnerIDs), len(l.locks.delayTimers)}
	expected := [...]int{int(l.header.SessionCount), int(l.header.ClaimCount), int(l.header.DelayCount)}
	if actual != expected {
		return fmt.Errorf("%w: the counts of sessions, claims and lock-delays are %v, expected %v", kv.ErrCorrupt, actual, expected)
	}
	if !slices.Equal(l.sessionIDs, l.leaseOwnerIDs) {
		return fmt.Errorf("%w: the %d sessions and the %d leases have different IDs", kv.ErrCorrupt, len(l.sessionIDs), len(l.leaseOwnerIDs))
	}
	return nil
}

func newAbsentSessionError(id uint64) error {
	return fmt.Errorf("%w: a record refers to the absent session %d", kv.ErrCorrupt, id)
}

func (l *loader) loadACLRules() error {
	l.pendingACL = &aclTable{rules: make(map[aclSubject]uint32), ruleCounts: make(map[string]int)}
	err := l.scanKind(kindACLRule, func(key, value []byte, _ recordHash) error {
		path, principal, _ := bytes.Cut(key[1:], []byte{0})
		record := decoder{data: value}
		l.pendingACL.setRule(aclSubject{string(path), string(principal)}, uint32(record.readNumber()))
		return record.getError("ACL rule")
	})
	l.acl.Store(l.pendingACL)
	return err
}
