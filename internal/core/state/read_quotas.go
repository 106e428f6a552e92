package state

import "github.com/rookline/lockcell/internal/protocol/wire"

// DescribeQuotas returns the quotas of all subtrees and principals, with their use.
func (m *Machine) DescribeQuotas() []*wire.Quota { return m.listQuotas(nil).GetQuotas().Quotas }

// listQuotas shows a caller who is not an administrator its own quota, and those of the paths that it may use.
func (m *Machine) listQuotas(caller *wire.Caller) *wire.Response {
	m.mutex.RLock()
	defer m.mutex.RUnlock()
	list := new(wire.QuotaList)
	isAdministrator := m.IsPermitted(caller, rootPath, wire.PermissionAdmin)
	for _, q := range m.quotas.listInOrder() {
		switch {
		case q.path != "" && m.IsPermitted(caller, q.path, wire.PermissionRead|wire.PermissionWrite|wire.PermissionAdmin):
			list.Quotas = append(list.Quotas, &wire.Quota{
				Path: q.path, MaxStoredBytes: q.maxStoredBytes, StoredBytes: q.storedBytes, Counting: q.uncountedPath != "",
			})
		case q.path == "" && (isAdministrator || q.principal == caller.Principal):
			list.Quotas = append(list.Quotas, &wire.Quota{
				Principal: q.principal, MaxSessions: q.maxSessions, MaxLockClaims: q.maxLockClaims,
				SessionCount: m.getPrincipalSessionCount(q.principal), LockClaimCount: q.claimCount,
			})
		}
	}
	return &wire.Response{Revision: m.header.Revision, Result: &wire.Response_Quotas{Quotas: list}}
}

// addScopedQuotaCondition is only a warning, because a quota that refuses one user leaves the cell healthy for the others.
func (m *Machine) addScopedQuotaCondition(status *wire.ReplicaStatus) {
	nearCount := 0
	for _, q := range m.DescribeQuotas() {
		for _, use := range q.ListUses() {
			if float64(use.Used) >= quotaWarningFraction*float64(use.Limit) {
				nearCount++
			}
		}
	}
	// Any client can read the status, so the message names no path or principal.
	if nearCount > 0 {
		status.AddCellCondition(wire.ConditionSeverity_WARNING, "scoped_quota_near",
			"quotas of subtrees or principals that are at least 80%% used: %d; see 'lockcell quota show'", nearCount)
	}
}
