package state

import (
	"bytes"
	"cmp"
	"fmt"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/rookline/lockcell/internal/kv"
)

// Open rebuilds the in-memory state from store. It reads no file, retained result or history.
func Open(store kv.Store) (*Machine, error) {
	h, metadata, err := readHeader(store)
	if err != nil {
		return nil, fmt.Errorf("open state: %w", err)
	}
	m := &Machine{
		store: store, header: h, metadata: metadata, bounds: defaultBounds,
		newEphemeralPaths: make(map[uint64][]string),
		sessions: sessionTable{
			principals: make(map[string]*sharedPrincipal),
			byID:       newReferenceIndex(int(h.SessionCount)),
			byNonce:    newReferenceIndex(int(h.SessionCount)),
		},
		locks: lockTable{
			byPathHash:    newReferenceIndex(int(h.ClaimCount / 2)),
			claimByOwner:  newReferenceIndex(int(h.ClaimCount)),
			sharedHolders: make(map[uint64]reference),
		},
	}
	m.writes.initialize(store)
	if err := m.loadRecords(); err != nil {
		return nil, fmt.Errorf("open state at index %d: %w", h.Index, err)
	}
	m.newestRevision.Store(h.Revision)
	m.publishPosition()
	return m, nil
}

// loader holds what is needed only while records are loaded.
type loader struct {
	*Machine
	rules        map[aclSubject]uint32
	clockByEpoch map[uint64]time.Duration
	// sessionIDs, which is sorted, and claimOwnerIDs have the element for reference r at index r-1.
	sessionIDs, claimOwnerIDs []uint64
	// unsortedResults are the results of resultOwner that were read so far, in order of slot.
	leaseCount      int
	resultOwner     *session
	unsortedResults []sessionResult
}

func (m *Machine) loadRecords() error {
	l := &loader{Machine: m, rules: make(map[aclSubject]uint32), clockByEpoch: make(map[uint64]time.Duration)}
	l.sessionIDs, l.claimOwnerIDs = make([]uint64, 0, m.header.SessionCount), make([]uint64, 0, m.header.ClaimCount)
	if err := l.loadInParallel(loadersByKind{
		kindACLRule: l.loadACLRule, kindExtension: l.loadExtension, kindSession: l.loadSession, kindLock: l.loadLockRecord,
	}); err != nil {
		return err
	}
	// These look sessions up, and write disjoint fields of them.
	if err := l.loadInParallel(loadersByKind{kindSessionLease: l.loadSessionLease, kindSessionResult: l.loadSessionResult},
		l.indexSessions, l.linkClaims); err != nil {
		return err
	}
	l.insertUnsortedResults()
	m.sessions.buildTimers()
	m.acl.Store(newACLTable(l.rules))

	actual := [...]int{len(m.sessions.byID), l.leaseCount, len(m.locks.claimByOwner), len(m.locks.delayTimers)}
	expected := [...]int{int(m.header.SessionCount), int(m.header.SessionCount), int(m.header.ClaimCount), int(m.header.DelayCount)}
	if actual != expected {
		return fmt.Errorf("%w: the counts of sessions, leases, claims and lock-delays are %v, expected %v", kv.ErrCorrupt, actual, expected)
	}
	return nil
}

type loadersByKind map[byte]func(key, value []byte) error

func (l *loader) loadInParallel(loaders loadersByKind, tasks ...func() error) error {
	var group errgroup.Group
	for _, task := range tasks {
		group.Go(task)
	}
	for kind, load := range loaders {
		group.Go(func() error { return scanPrefix(l.store, []byte{kind}, load) })
	}
	return group.Wait()
}

func (l *loader) loadACLRule(key, value []byte) error {
	path, principal, _ := bytes.Cut(key[1:], []byte{0})
	record := decoder{data: value}
	l.rules[aclSubject{string(path), string(principal)}] = uint32(record.readNumber())
	return record.getError("ACL rule")
}

func (l *loader) loadExtension(key, value []byte) error {
	record := decoder{data: value}
	l.clockByEpoch[parseKeyNumber(key, 0)] = time.Duration(record.readNumber())
	return record.getError("lease extension")
}

func (l *loader) loadSession(key, value []byte) error {
	record, err := decodeSession(value)
	if err != nil {
		return err
	}
	s := session{
		id: parseKeyNumber(key, 0), lease: record.lease, createdAtUnixUs: record.createdAtUnixUs,
		name: storeInArena(&l.sessions.text, record.name), principal: l.sessions.retainPrincipal(record.principal),
	}
	copy(s.nonce[:], record.nonce)
	_, allocated := l.sessions.allocate()
	*allocated, l.sessionIDs = s, append(l.sessionIDs, s.id)
	return nil
}

// indexSessions fills the maps in a loop of its own, in which their cache misses overlap.
func (l *loader) indexSessions() error {
	for index := range l.sessionIDs {
		l.sessions.indexSession(reference(index + 1))
	}
	return nil
}

func (l *loader) findLoadedSession(id uint64) (reference, *session, error) {
	index, isFound := slices.BinarySearch(l.sessionIDs, id)
	if !isFound {
		return none, nil, fmt.Errorf("%w: a record refers to the absent session %d", kv.ErrCorrupt, id)
	}
	return reference(index + 1), l.sessions.get(reference(index + 1)), nil
}

func (l *loader) loadSessionLease(key, value []byte) error {
	_, s, err := l.findLoadedSession(parseKeyNumber(key, 0))
	if err != nil {
		return err
	}
	if err := s.decodeLease(value); err != nil {
		return err
	}
	s.replayExtensions(l.clockByEpoch)
	l.leaseCount++
	return nil
}

func (l *loader) loadSessionResult(key, value []byte) error {
	_, owner, err := l.findLoadedSession(parseKeyNumber(key, 0))
	if err != nil {
		return err
	}
	if owner != l.resultOwner {
		l.insertUnsortedResults()
		l.resultOwner = owner
	}
	record := decoder{data: value}
	l.unsortedResults = append(l.unsortedResults, sessionResult{number: record.readNumber(), slot: parseKeyNumber(key, 1)})
	owner.lowestOutstanding = max(owner.lowestOutstanding, record.readNumber())
	return record.getError("session result")
}

func (l *loader) insertUnsortedResults() {
	slices.SortFunc(l.unsortedResults, func(a, b sessionResult) int { return cmp.Compare(a.number, b.number) })
	for _, result := range l.unsortedResults {
		l.insertResult(l.resultOwner, result.number, result.slot)
	}
	l.unsortedResults = l.unsortedResults[:0]
}

func (l *loader) loadLockRecord(key, value []byte) error {
	pathBytes, position, err := parseLockKey(key)
	if err != nil {
		return err
	}
	path := string(pathBytes)
	found := l.locks.find(path)
	if found == none {
		found = l.locks.insert(path)
	}
	if position != lockDelayPosition {
		return l.loadClaim(found, position, value)
	}
	delayed := l.locks.get(found)
	delayed.delaySerial, delayed.delayedUntil, err = decodeLockDelay(value)
	l.locks.delayTimers.add(timer{deadline: delayed.delayedUntil, id: delayed.delaySerial, target: found})
	return err
}

func (l *loader) loadClaim(lockReference reference, position uint64, value []byte) error {
	record, err := decodeClaim(value)
	if err != nil {
		return err
	}
	_, c := l.locks.claims.allocate()
	*c = claim{
		claimFields: record.claimFields, serial: record.serial, position: position,
		value: storeInArena(&l.locks.text, record.value), lock: lockReference,
	}
	l.claimOwnerIDs = append(l.claimOwnerIDs, record.sessionID)
	return nil
}

// linkClaims adds the loaded claims, in key order, to their locks and sessions.
func (l *loader) linkClaims() (err error) {
	for index, ownerID := range l.claimOwnerIDs {
		var owner *session
		c := l.locks.claims.get(reference(index + 1))
		if c.session, owner, err = l.findLoadedSession(ownerID); err != nil {
			return err
		}
		l.locks.linkWaiter(reference(index+1), owner)
		if c.sequencer != 0 {
			l.locks.promoteFirstWaiter(l.locks.get(c.lock), owner, c.sequencer)
		}
	}
	for index := range l.claimOwnerIDs {
		l.locks.indexClaim(reference(index + 1))
	}
	return nil
}
