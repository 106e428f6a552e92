package locks

import (
	"math"

	"github.com/rookline/lockcell/internal/core/state/access"
	"github.com/rookline/lockcell/internal/core/state/sessions"
	"github.com/rookline/lockcell/internal/protocol/wire"
)

// findPrincipalQuota returns the quota of the principal of s, or nil.
func (t *Table) findPrincipalQuota(s *sessions.Session) *access.Quota {
	if !t.quotas.HasPrincipalQuotas() {
		return nil
	}
	return t.quotas.FindByPrincipal(string(t.sessions.GetPrincipal(s)))
}

func (t *Table) checkPrincipalClaimQuota(owner *sessions.Session) *wire.Error {
	if q := t.findPrincipalQuota(owner); q != nil {
		return q.CheckLimit("max_lock_claims", q.ClaimCount+1, q.MaxLockClaims)
	}
	return nil
}

// GetFreeClaimCount returns how many more claims the limits of owner and of its principal permit.
func (t *Table) GetFreeClaimCount(owner *sessions.Session) int {
	freeCount := int(t.tx.Bounds.MaxClaimsPerSession) - int(owner.ClaimCount)
	q := t.findPrincipalQuota(owner)
	if q == nil || q.MaxLockClaims == 0 {
		return freeCount
	}
	return min(freeCount, int(min(q.MaxLockClaims-min(q.ClaimCount, q.MaxLockClaims), math.MaxInt32)))
}

// chargePrincipalClaims adds change, which may be negative, to the claims of the principal of owner.
func (t *Table) chargePrincipalClaims(owner *sessions.Session, change int) {
	if q := t.findPrincipalQuota(owner); q != nil {
		q.ClaimCount += uint64(change)
	}
}

// CountPrincipalClaims sets the claimCount of every quota, in one pass over the sessions.
func (t *Table) CountPrincipalClaims() {
	if !t.quotas.HasPrincipalQuotas() {
		return
	}
	for _, q := range t.quotas.ListInOrder() {
		q.ClaimCount = 0
	}
	for _, s := range t.sessions.IterateAll() {
		if s.ClaimCount > 0 {
			t.chargePrincipalClaims(s, int(s.ClaimCount))
		}
	}
}
