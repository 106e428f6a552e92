package state

import (
	"cmp"

	"github.com/rookline/lockcell/internal/protocol/logwire"
	"github.com/rookline/lockcell/internal/protocol/wire"
)

// DescribeQuotas returns the quotas of all subtrees and principals, with their use.
func (m *Machine) DescribeQuotas() []*wire.Quota { return m.listQuotas(nil).GetQuotas().Quotas }

// listQuotas shows a caller who is not an administrator its own quota, and those of the paths that it may use.
func (m *Machine) listQuotas(caller *logwire.Caller) *wire.Response {
	m.mutex.RLock()
	defer m.mutex.RUnlock()
	list := new(wire.QuotaList)
	isAdministrator := m.IsPermitted(caller, rootPath, wire.PermissionAdmin)
	totalShardCount, shardCountByQuota := m.countChargedShards()
	if isAdministrator {
		list.ShardCount = totalShardCount
	}
	for _, q := range m.quotas.listInOrder() {
		shardCount, maxShards := shardCountByQuota[q], uint64(0)
		if shardCount > 0 && m.hasFormat5() {
			maxShards = cmp.Or(q.maxLockClaims, computeGroupShare(m.header.Limits.MaxLockClaims, totalShardCount-shardCount))
		}
		switch {
		case q.path != "" && m.IsPermitted(caller, q.path, wire.PermissionRead|wire.PermissionWrite|wire.PermissionAdmin):
			list.Quotas = append(list.Quotas, &wire.Quota{
				Path: q.path, MaxStoredBytes: q.maxStoredBytes, StoredBytes: q.storedBytes, Counting: q.uncountedPath != "",
				ShardCount: shardCount, MaxShards: maxShards,
			})
		case q.path == "" && (isAdministrator || q.principal == caller.Principal):
			list.Quotas = append(list.Quotas, &wire.Quota{
				Principal: q.principal, MaxSessions: q.maxSessions, MaxLockClaims: q.maxLockClaims,
				SessionCount: m.getPrincipalSessionCount(q.principal), LockClaimCount: q.claimCount,
				ShardCount: shardCount, MaxShards: maxShards,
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

// addShardQuotaCondition is only a warning, because the existing groups keep working at the limit.
func (m *Machine) addShardQuotaCondition(status *wire.ReplicaStatus) {
	m.mutex.RLock()
	defer m.mutex.RUnlock()
	shardCount, _ := m.countChargedShards()
	if limit := m.header.Limits.MaxLockClaims; float64(shardCount) >= quotaWarningFraction*float64(limit) {
		status.AddCellCondition(wire.ConditionSeverity_WARNING, "shard_quota_near",
			"the groups have %d of at most %d shards; remove groups, or run 'lockcell quota set --max-lock-claims'", shardCount, limit)
	}
}
