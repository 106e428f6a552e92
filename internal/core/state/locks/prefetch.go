package locks

import (
	"github.com/rookline/lockcell/internal/base/cpucache"
	"github.com/rookline/lockcell/internal/core/state/sessions"
	"github.com/rookline/lockcell/internal/core/state/slab"
)

// claimsPerPrefetch keeps the pages of the prefetched records within the TLB.
const claimsPerPrefetch = 64

// PrefetchPaths loads into the CPU's cache what a change of the locks with pathHashes needs. Those are from
// slab.HashBytes.
func (t *Table) PrefetchPaths(pathHashes []uint32) {
	for _, hash := range pathHashes {
		t.prefetcher.AddHash(hash)
	}
	t.prefetchLocks(t.prefetcher.FindReferences(&t.byPathHash))
}

// prefetchSessionClaims loads into the CPU's cache what the removal of the first claimsPerPrefetch claims of owner
// needs.
func (t *Table) prefetchSessionClaims(owner *sessions.Session) {
	t.references = t.references[:0]
	for c := range t.IterateSessionClaims(owner) {
		t.references = append(t.references, c.Lock)
		if len(t.references) == claimsPerPrefetch {
			break
		}
	}
	t.prefetchLocks(t.references)
}

// prefetchLocks loads the first and the last claim of each lock, with their sessions. Each loop takes one step along
// the references, for all locks.
func (t *Table) prefetchLocks(locks []slab.Reference) {
	claims := t.prefetchedClaims[:0]
	for _, r := range locks {
		cpucache.PrefetchAll(t.get(r))
	}
	for _, r := range locks {
		l := t.get(r)
		cpucache.PrefetchBytes(t.text.Get(l.path))
		if l.claims.First != slab.None {
			claims = append(claims, t.claims.Get(l.claims.First))
		}
		if l.claims.Last != l.claims.First {
			claims = append(claims, t.claims.Get(l.claims.Last))
		}
	}
	for _, c := range claims {
		cpucache.PrefetchAll(c)
	}
	for _, c := range claims {
		cpucache.PrefetchAll(t.sessions.Get(c.Session))
		cpucache.PrefetchBytes(t.text.Get(c.value))
		if c.lockLinks.Previous != slab.None {
			t.claimByOwner.Prefetch(hashOwner(c.Lock, c.Session))
		}
	}
	for _, r := range locks {
		t.byPathHash.Prefetch(t.hashPath(r))
	}
	for _, c := range claims {
		t.PrefetchOwner(t.sessions.Get(c.Session))
	}
	t.prefetchedClaims = claims
	t.observer.PrefetchClaims(claims)
}
