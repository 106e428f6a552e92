package sessions

import (
	"cmp"
	"iter"
	"slices"
	"time"

	"github.com/rookline/lockcell/internal/base/cpucache"
	"github.com/rookline/lockcell/internal/core/state/access"
	"github.com/rookline/lockcell/internal/core/state/codec"
	"github.com/rookline/lockcell/internal/core/state/slab"
	"github.com/rookline/lockcell/internal/core/state/txn"
	"github.com/rookline/lockcell/internal/protocol/wire"
)

// PrefetchCount keeps the pages of the prefetched sessions within the TLB.
const PrefetchCount = 128

// Session fills two cache lines, of which a renewal uses only the first.
type Session struct {
	// The record of KindSessionLease, and the latest renewal.
	Deadline      time.Duration
	renewalNumber uint64
	// extensionEpoch is Header.ExtensionCount at the last renewal. Earlier extensions do not apply to the session.
	extensionEpoch uint32
	// latestRenewal is in Table.renewals, or slab.None.
	latestRenewal      slab.Reference
	EphemeralFileCount uint16
	IsRevoked          bool

	// endCause is the wire.Event_Cause of a close, a restore or a record of KindEndedSession, and otherwise 0.
	endCause uint8

	// extendedMs is the part of deadline that is derived from the extensions of format 4.
	extendedMs uint16

	// The record of KindSession. id is 0 in a released slab record.
	leaseMs uint16
	ID      uint64
	secret  txn.SecretDigest
	// nonce is a nonceDigest, or empty if that is zero.
	principal, name, nonce slab.Span
	createdAtUnixUs        int64

	// Package locks maintains these. They are here so that a command finds them without another cache miss.
	Claims                slab.List
	ClaimCount, HeldCount uint32

	// Package results maintains these.
	LowestOutstanding uint64
	Results           slab.List
	ResultCursor      slab.Reference
	ResultCount       uint32
}

// The longest lease must fit session.leaseMs.
const _ = uint16(wire.MaxSessionLease / time.Millisecond)

// GetLease returns the duration of the session lease.
func (s *Session) GetLease() time.Duration { return time.Duration(s.leaseMs) * time.Millisecond }

// Table holds all sessions, including those that have ended and await their removal.
type Table struct {
	tx     *txn.Txn
	quotas *access.QuotaTable

	records slab.Slab[Session]
	text    slab.Arena
	byID    slab.Index
	byNonce slab.Index
	// leaseHashes has the hash of each session's record of KindSessionLease, by reference. A renewal changes the fields
	// of that record without storing it, and its lookup would be two fifths of the removal of a session.
	leaseHashes []codec.RecordHash
	// principals has one copy of each principal, which therefore stays in the CPU's cache.
	principals map[string]*sharedPrincipal
	// groupTimers has the valid timer, if any, of each group of CountPerTimer records. timers holds
	// those and the ones that they replaced.
	groupTimers []slab.Timer
	timers      slab.TimerHeap
	// removalOrder has the sessions with a record of KindEndedSession, with a session's record count at its end in
	// place of a deadline. The smallest session goes first, so that an ordinary one does not wait for those at the
	// limits.
	removalOrder slab.TimerHeap
	// largeExpiredIDs has the large sessions among those, unless they were closed.
	largeExpiredIDs map[uint64]bool
	renewals        renewalLog

	// The remaining fields are scratch space.
	key, value []byte
	references []slab.Reference
	prefetcher slab.Prefetcher
}

// NewTable returns an empty table.
func NewTable(tx *txn.Txn, quotas *access.QuotaTable) *Table {
	return &Table{tx: tx, quotas: quotas, principals: map[string]*sharedPrincipal{}, largeExpiredIDs: map[uint64]bool{}}
}

// Get returns the session r, which stays at one address until its removal.
func (t *Table) Get(r slab.Reference) *Session { return t.records.Get(r) }

// GetName returns the name of s, which is valid until its removal.
func (t *Table) GetName(s *Session) []byte { return t.text.Get(s.name) }

// GetPrincipal returns the owner of s, which is valid until its removal.
func (t *Table) GetPrincipal(s *Session) []byte { return t.text.Get(s.principal) }

// IterateAll yields all sessions. They are in order of ID only until the first entry after the load.
func (t *Table) IterateAll() iter.Seq2[slab.Reference, *Session] {
	return func(yield func(slab.Reference, *Session) bool) {
		for r := slab.Reference(1); r <= t.records.GetNewest(); r++ {
			if s := t.Get(r); s.ID != 0 && !yield(r, s) {
				return
			}
		}
	}
}

// PrefetchIDs loads the sessions with ids into the CPU's cache. Unless prefetchMore is nil, it then calls that for them
// or, after a collision of hashes, for others.
func (t *Table) PrefetchIDs(ids []uint64, prefetchMore func(*Session)) {
	for _, id := range ids {
		t.prefetcher.AddHash(slab.HashKey(id))
	}
	references := t.prefetcher.FindReferences(&t.byID)
	for _, found := range references {
		cpucache.Prefetch(t.Get(found))
		if prefetchMore != nil {
			cpucache.Prefetch(&t.Get(found).ResultCount) // It is in the second cache line.
		}
	}
	for index := 0; index < len(references) && prefetchMore != nil; index++ {
		prefetchMore(t.Get(references[index]))
	}
}

type sharedPrincipal struct {
	text         slab.Span
	sessionCount int
}

func (t *Table) retainPrincipal(principal []byte) slab.Span {
	shared := t.principals[string(principal)]
	if shared == nil {
		shared = &sharedPrincipal{text: slab.StoreInArena(&t.text, principal)}
		t.principals[string(principal)] = shared
	}
	shared.sessionCount++
	return shared.text
}

func (t *Table) releasePrincipal(principal slab.Span) {
	shared := t.principals[string(t.text.Get(principal))]
	shared.sessionCount--
	if shared.sessionCount == 0 {
		delete(t.principals, string(t.text.Get(principal)))
		t.text.Release(principal)
	}
}

// Find also returns a session that is past its deadline but not yet removed.
func (t *Table) Find(id uint64) (slab.Reference, *Session) {
	if found := t.byID.Find(slab.HashKey(id),
		func(r slab.Reference) bool { return t.Get(r).ID == id }); found != slab.None {
		return found, t.Get(found)
	}
	return slab.None, nil
}

func (t *Table) storeNonce(nonce nonceDigest) slab.Span {
	if nonce == (nonceDigest{}) {
		return slab.Span{}
	}
	return slab.StoreInArena(&t.text, nonce[:])
}

func (t *Table) getNonce(s *Session) (nonce nonceDigest) {
	copy(nonce[:], t.text.Get(s.nonce))
	return nonce
}

// findByNonce returns slab.None for the zero nonce.
func (t *Table) findByNonce(nonce nonceDigest) slab.Reference {
	return t.byNonce.Find(slab.HashKey(nonce), func(r slab.Reference) bool { return t.getNonce(t.Get(r)) == nonce })
}

// ListInOrder returns all sessions, in order of ID.
func (t *Table) ListInOrder() []slab.Reference {
	sessions := make([]slab.Reference, 0, len(t.byID))
	for r := range t.IterateAll() {
		sessions = append(sessions, r)
	}
	slices.SortFunc(sessions, func(a, b slab.Reference) int { return cmp.Compare(t.Get(a).ID, t.Get(b).ID) })
	return sessions
}

func (t *Table) insert(s Session) (slab.Reference, *Session) {
	inserted, record := t.records.Allocate()
	*record = s
	t.leaseHashes = append(t.leaseHashes, make([]codec.RecordHash, max(int(inserted)+1-len(t.leaseHashes), 0))...)
	t.leaseHashes[inserted] = codec.AbsentRecord
	t.indexSession(inserted)
	return inserted, record
}

func (t *Table) indexSession(r slab.Reference) {
	s := t.Get(r)
	t.byID.Insert(slab.HashKey(s.ID), r)
	if s.nonce != (slab.Span{}) {
		t.byNonce.Insert(slab.HashKey(t.getNonce(s)), r)
	}
}

func (t *Table) remove(r slab.Reference) {
	s := t.Get(r)
	t.byID.Remove(slab.HashKey(s.ID), r)
	if s.nonce != (slab.Span{}) {
		t.byNonce.Remove(slab.HashKey(t.getNonce(s)), r)
	}
	t.text.Release(s.name)
	t.text.Release(s.nonce)
	t.releasePrincipal(s.principal)
	t.records.Release(r)
}

// IsEmpty reports whether no session, principal, index slot or timer remains in memory.
func (t *Table) IsEmpty() bool {
	return t.records.GetCount()+len(t.byID)+len(t.byNonce)+len(t.principals)+len(t.timers) == 0
}
