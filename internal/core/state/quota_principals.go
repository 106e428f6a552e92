package state

import (
	"math"

	"github.com/rookline/lockcell/internal/protocol/wire"
)

// findPrincipalQuota returns the quota of the principal of s, or nil.
func (m *Machine) findPrincipalQuota(s *session) *quota {
	if len(m.quotas.byPrincipal) == 0 {
		return nil
	}
	return m.quotas.byPrincipal[string(m.sessions.text.get(s.principal))]
}

func (m *Machine) getPrincipalSessionCount(principal string) uint64 {
	if shared := m.sessions.principals[principal]; shared != nil {
		return uint64(shared.sessionCount)
	}
	return 0
}

func (m *Machine) checkPrincipalSessionQuota(principal string) *wire.Error {
	if q := m.quotas.byPrincipal[principal]; q != nil {
		return q.checkLimit("max_sessions", m.getPrincipalSessionCount(principal)+1, q.maxSessions)
	}
	return nil
}

func (m *Machine) checkPrincipalClaimQuota(owner *session) *wire.Error {
	if q := m.findPrincipalQuota(owner); q != nil {
		return q.checkLimit("max_lock_claims", q.claimCount+1, q.maxLockClaims)
	}
	return nil
}

// getFreeClaimCount returns how many more claims the limits of owner and of its principal permit.
func (m *Machine) getFreeClaimCount(owner *session) int {
	freeCount := int(m.bounds.maxClaimsPerSession) - int(owner.claimCount)
	q := m.findPrincipalQuota(owner)
	if q == nil || q.maxLockClaims == 0 {
		return freeCount
	}
	return min(freeCount, int(min(q.maxLockClaims-min(q.claimCount, q.maxLockClaims), math.MaxInt32)))
}

// chargePrincipalClaims adds change, which may be negative, to the claims of the principal of owner.
func (m *Machine) chargePrincipalClaims(owner *session, change int) {
	if q := m.findPrincipalQuota(owner); q != nil {
		q.claimCount += uint64(change)
	}
}

// countPrincipalClaims sets the claimCount of every quota, in one pass over the sessions.
func (m *Machine) countPrincipalClaims() {
	if len(m.quotas.byPrincipal) == 0 {
		return
	}
	for _, q := range m.quotas.byPrincipal {
		q.claimCount = 0
	}
	for r := reference(1); r <= m.sessions.newest; r++ {
		if s := m.sessions.get(r); s.id != 0 && s.claimCount > 0 {
			m.chargePrincipalClaims(s, int(s.claimCount))
		}
	}
}
