package locks

import (
	"iter"

	"github.com/rookline/lockcell/internal/base/cpucache"
	"github.com/rookline/lockcell/internal/core/state/sessions"
	"github.com/rookline/lockcell/internal/core/state/slab"
	"github.com/rookline/lockcell/internal/protocol/logwire"
	"github.com/rookline/lockcell/internal/protocol/wire"
)

// GetValue returns the value of c, which is valid until its removal.
func (t *Table) GetValue(c *Claim) []byte { return t.text.Get(c.value) }

// GetWaiterCount returns the length of the queue of the lock r.
func (t *Table) GetWaiterCount(r slab.Reference) int { return int(t.get(r).waiterCount) }

// FindFirstHolder returns the first holder of the lock r, or nil. It accepts slab.None.
func (t *Table) FindFirstHolder(r slab.Reference) *Claim {
	if r == slab.None || t.get(r).getFirstHolder() == slab.None {
		return nil
	}
	return t.claims.Get(t.get(r).claims.First)
}

// IterateLockClaims yields the holders of the lock r, and then its waiters.
func (t *Table) IterateLockClaims(r slab.Reference) iter.Seq[*Claim] {
	return func(yield func(*Claim) bool) {
		for current := t.get(r).claims.First; current != slab.None; current = t.getLockLinks(current).Next {
			if !yield(t.claims.Get(current)) {
				return
			}
		}
	}
}

// IterateSessionClaims yields the claims of owner, in an order that differs between replicas.
func (t *Table) IterateSessionClaims(owner *sessions.Session) iter.Seq[*Claim] {
	return func(yield func(*Claim) bool) {
		for owned := owner.Claims.First; owned != slab.None; owned = t.getSessionLinks(owned).Next {
			if !yield(t.claims.Get(owned)) {
				return
			}
		}
	}
}

// IterateLoadedClaims yields all claims, in key order. It must precede the first entry.
func (t *Table) IterateLoadedClaims() iter.Seq[*Claim] {
	return func(yield func(*Claim) bool) {
		for r := slab.Reference(1); r <= t.claims.GetNewest(); r++ {
			if !yield(t.claims.Get(r)) {
				return
			}
		}
	}
}

// CheckSequencer returns STALE_SEQUENCER unless sequencer is a current grant of the lock at path.
func (t *Table) CheckSequencer(path string, sequencer uint64) *wire.Error {
	_, err := t.findGrant(path, sequencer)
	return err
}

// HasManyClaims reports whether the lock at path has over claimCount holders and waiters.
func (t *Table) HasManyClaims(path string, claimCount int) bool {
	if found := t.Find(path); found != slab.None {
		for range t.IterateLockClaims(found) {
			if claimCount <= 0 {
				return true
			}
			claimCount--
		}
	}
	return false
}

// Prefetch loads the locks that commands acquire, release or check, and their first claims, into the CPU's cache.
func (t *Table) Prefetch(commands []*logwire.Command) {
	p := &t.prefetcher
	for _, command := range commands {
		if path := getLockPath(command.Request); path != "" {
			p.AddHash(uint32(slab.HashString(path)))
		}
	}
	references := p.FindReferences(&t.byPathHash)
	for _, found := range references {
		cpucache.PrefetchAll(t.get(found))
	}
	for _, found := range references {
		cpucache.PrefetchBytes(t.GetPath(found))
		if first := t.get(found).claims.First; first != slab.None {
			cpucache.PrefetchAll(t.claims.Get(first))
		}
	}
	for _, found := range references {
		if first := t.get(found).claims.First; first != slab.None {
			c := t.claims.Get(first)
			cpucache.Prefetch(t.sessions.Get(c.Session)) // A fence checks the lease of the holder.
			if previous := c.sessionLinks.Previous; previous != slab.None {
				cpucache.Prefetch(t.getSessionLinks(previous))
			}
		}
	}
}

// PrefetchOwner loads what a new claim of owner and its history need into the CPU's cache.
func (t *Table) PrefetchOwner(owner *sessions.Session) {
	cpucache.PrefetchBytes(t.sessions.GetName(owner))
	if owner.Claims.Last != slab.None {
		cpucache.Prefetch(t.getSessionLinks(owner.Claims.Last))
	}
}

// getLockPath returns the path of the lock that request most likely needs, or "".
func getLockPath(request *wire.Request) string {
	switch operation := request.GetOperation().(type) {
	case *wire.Request_Acquire:
		return operation.Acquire.GetPath()
	case *wire.Request_Release:
		return operation.Release.GetPath()
	case *wire.Request_Transaction:
		if conditions := operation.Transaction.GetConditions(); len(conditions) > 0 {
			return conditions[0].Path
		}
	}
	return ""
}

// IsEmpty reports whether no lock, claim or index slot remains in memory.
func (t *Table) IsEmpty() bool {
	return t.records.GetCount()+t.claims.GetCount()+len(t.byPathHash)+len(t.claimByOwner)+len(t.sharedHolders)+
		len(t.waits) == 0
}
