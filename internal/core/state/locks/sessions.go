package locks

import (
	"cmp"
	"slices"

	"github.com/rookline/lockcell/internal/core/state/sessions"
	"github.com/rookline/lockcell/internal/core/state/slab"
	"github.com/rookline/lockcell/internal/protocol/wire"
)

// appendClaimsInOrder sorts by serial, because the order of s.claims changes when the machine is reopened.
func (t *Table) appendClaimsInOrder(claims []slab.Reference, s *sessions.Session) []slab.Reference {
	for owned := s.Claims.First; owned != slab.None; owned = t.getSessionLinks(owned).Next {
		claims = append(claims, owned)
	}
	slices.SortFunc(claims, func(a, b slab.Reference) int {
		return cmp.Compare(t.claims.Get(a).serial, t.claims.Get(b).serial)
	})
	return claims
}

// SortSessionClaims puts the claims of an ended session in the order in which RemoveSessionClaims removes them.
func (t *Table) SortSessionClaims(owner *sessions.Session) {
	t.references, owner.Claims = t.appendClaimsInOrder(t.references[:0], owner), slab.List{}
	for _, owned := range t.references {
		owner.Claims.InsertAfter(owner.Claims.Last, owned, t.getSessionLinks)
	}
}

// RemoveSessionClaims follows SortSessionClaims. It removes claims of owner until the current step is over.
func (t *Table) RemoveSessionClaims(owner *sessions.Session) {
	for count := 0; owner.Claims.First != slab.None && !t.tx.Work.IsStepOver(); count++ {
		if count%claimsPerPrefetch == 0 {
			t.prefetchSessionClaims(owner)
		}
		pathBytes := len(t.GetPath(t.claims.Get(owner.Claims.First).Lock))
		t.RemoveClaim(owner.Claims.First, owner.GetEndCause())
		t.tx.Work.AddChange(pathBytes)
	}
}

// HoldsAwaitedLock reports whether owner holds a lock that has a waiter.
func (t *Table) HoldsAwaitedLock(owner *sessions.Session) bool {
	for c := range t.IterateSessionClaims(owner) {
		if c.Sequencer != 0 && t.get(c.Lock).waiterCount > 0 {
			return true
		}
	}
	return false
}

// DescribeSessionClaims adds to info one page of the locks that s holds, and one of those that it awaits.
func (t *Table) DescribeSessionClaims(s *sessions.Session, info *wire.SessionInfo) {
	info.AwaitedLockCount = s.ClaimCount - s.HeldCount
	for _, owned := range t.appendClaimsInOrder(nil, s) {
		c, paths := t.claims.Get(owned), &info.HeldLocks
		if c.Sequencer == 0 {
			paths = &info.AwaitedLocks
		}
		if len(*paths) < wire.MaxPageSize {
			*paths = append(*paths, string(t.GetPath(c.Lock)))
		}
	}
}
