package state

import (
	"bytes"
	"cmp"
	"container/heap"
	"fmt"
	"hash/maphash"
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
			byID:    make(map[uint64]reference, h.SessionCount),
			byNonce: make(map[nonceDigest]reference, h.SessionCount),
		},
		locks: lockTable{
			seed:          maphash.MakeSeed(),
			byPathHash:    make(map[uint64]reference, h.ClaimCount/2),
			claimByOwner:  make(map[uint64]reference, h.ClaimCount),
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
	// unsortedResults are the results of resultOwner that were read so far, in order of slot.
	resultOwner     *session
	unsortedResults []sessionResult
}

func (m *Machine) loadRecords() error {
	l := &loader{Machine: m, rules: make(map[aclSubject]uint32), clockByEpoch: make(map[uint64]time.Duration)}
	if err := l.loadInParallel(loadersByKind{kindACLRule: l.loadACLRule, kindExtension: l.loadExtension, kindSession: l.loadSession}); err != nil {
		return err
	}
	// These three look sessions up, and write disjoint fields of them.
	if err := l.loadInParallel(loadersByKind{
		kindSessionLease: l.loadSessionLease, kindSessionResult: l.loadSessionResult, kindLock: l.loadLockRecord,
	}); err != nil {
		return err
	}
	l.insertUnsortedResults()
	heap.Init(&m.sessions.timers)
	m.acl.Store(newACLTable(l.rules))

	actual := [...]int{len(m.sessions.byID), len(m.sessions.timers), len(m.locks.claimByOwner), len(m.locks.delayTimers)}
	expected := [...]int{int(m.header.SessionCount), int(m.header.SessionCount), int(m.header.ClaimCount), int(m.header.DelayCount)}
	if actual != expected {
		return fmt.Errorf("%w: the counts of sessions, leases, claims and lock-delays are %v, expected %v", kv.ErrCorrupt, actual, expected)
	}
	return nil
}

type loadersByKind map[byte]func(key, value []byte) error

func (l *loader) loadInParallel(loaders loadersByKind) error {
	var group errgroup.Group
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
		name: storeInArena(&l.sessions.text, record.name), principal: storeInArena(&l.sessions.text, record.principal),
	}
	copy(s.nonce[:], record.nonce)
	l.sessions.insert(s)
	return nil
}

func (l *loader) findLoadedSession(id uint64) (reference, *session, error) {
	found, s := l.sessions.find(id)
	if s == nil {
		return none, nil, fmt.Errorf("%w: a record refers to the absent session %d", kv.ErrCorrupt, id)
	}
	return found, s, nil
}

func (l *loader) loadSessionLease(key, value []byte) error {
	found, s, err := l.findLoadedSession(parseKeyNumber(key, 0))
	if err != nil {
		return err
	}
	if err := s.decodeLease(value); err != nil {
		return err
	}
	s.replayExtensions(l.clockByEpoch)
	l.sessions.timers = append(l.sessions.timers, timer{deadline: s.deadline, id: s.id, target: found})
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
	sessionReference, owner, err := l.findLoadedSession(record.sessionID)
	if err != nil {
		return err
	}
	l.locks.appendWaiter(claim{
		claimFields: record.claimFields, serial: record.serial, position: position,
		value: storeInArena(&l.locks.text, record.value), lock: lockReference, session: sessionReference,
	}, owner)
	if record.sequencer != 0 {
		l.locks.promoteFirstWaiter(l.locks.get(lockReference), owner, record.sequencer)
	}
	return nil
}
