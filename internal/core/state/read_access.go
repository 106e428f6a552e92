package state

import (
	"cmp"

	"github.com/rookline/lockcell/internal/core/state/access"
	"github.com/rookline/lockcell/internal/core/state/groups"
	"github.com/rookline/lockcell/internal/protocol/logwire"
	"github.com/rookline/lockcell/internal/protocol/wire"
)

const rootPath = "/"

// Rules are the immutable access rules of one state.
type Rules = access.Rules

// GetRules returns the rules of the last entry that Apply has executed.
func (m *Machine) GetRules() *Rules { return m.acl.GetCurrent() }

// RulesIndex returns the index of the last entry that has changed the access rules since Open, or 0.
func (m *Machine) RulesIndex() uint64 { return m.GetRules().GetIndex() }

// IsPermitted reports whether caller has any of the bits of permission on path.
func (m *Machine) IsPermitted(caller *logwire.Caller, path string, permission uint32) bool {
	return m.GetRules().IsPermitted(caller, path, permission)
}

// DescribeQuotas returns the quotas of all subtrees and principals, with their use.
func (m *Machine) DescribeQuotas() []*wire.Quota { return m.listQuotas(nil).GetQuotas().Quotas }

// listQuotas shows a caller who is not an administrator its own quota, and those of the paths that it may use.
func (m *Machine) listQuotas(caller *logwire.Caller) *wire.Response {
	m.mutex.RLock()
	defer m.mutex.RUnlock()
	list := new(wire.QuotaList)
	isAdministrator := m.IsPermitted(caller, rootPath, wire.PermissionAdmin)
	totalShardCount, shardCountByQuota := m.groups.CountChargedShards()
	if isAdministrator {
		list.ShardCount = totalShardCount
	}
	for _, q := range m.quotas.ListInOrder() {
		shardCount, maxShards := shardCountByQuota[q], uint64(0)
		if shardCount > 0 && m.tx.HasFormat5() {
			maxShards = cmp.Or(q.MaxLockClaims,
				groups.ComputeGroupShare(m.tx.Header.Limits.MaxLockClaims, totalShardCount-shardCount))
		}
		switch {
		case q.Path != "" && m.IsPermitted(caller, q.Path,
			wire.PermissionRead|wire.PermissionWrite|wire.PermissionAdmin):
			list.Quotas = append(list.Quotas, &wire.Quota{
				Path: q.Path, MaxStoredBytes: q.MaxStoredBytes, StoredBytes: q.StoredBytes,
				Counting:   q.UncountedPath != "",
				ShardCount: shardCount, MaxShards: maxShards,
			})
		case q.Path == "" && (isAdministrator || q.Principal == caller.Principal):
			list.Quotas = append(list.Quotas, &wire.Quota{
				Principal: q.Principal, MaxSessions: q.MaxSessions, MaxLockClaims: q.MaxLockClaims,
				SessionCount: m.sessions.GetPrincipalSessionCount(q.Principal), LockClaimCount: q.ClaimCount,
				ShardCount: shardCount, MaxShards: maxShards,
			})
		}
	}
	return &wire.Response{Revision: m.tx.Header.Revision, Result: &wire.Response_Quotas{Quotas: list}}
}
