package apijson

import "github.com/rookline/lockcell/internal/protocol/wire"

// QuotaChange is the body that changes a quota. An absent limit keeps its value, and 0 removes it.
type QuotaChange struct {
	Path           string  `json:"path"`
	Principal      string  `json:"principal"`
	MaxStoredBytes *uint64 `json:"max_stored_bytes"`
	MaxSessions    *uint64 `json:"max_sessions"`
	MaxLockClaims  *uint64 `json:"max_lock_claims"`
}

// BuildMessage does not validate the change.
func (c *QuotaChange) BuildMessage() *wire.SetQuota {
	return &wire.SetQuota{
		Path: c.Path, Principal: c.Principal,
		MaxStoredBytes: c.MaxStoredBytes, MaxSessions: c.MaxSessions, MaxLockClaims: c.MaxLockClaims,
	}
}

// ShardUse has the shards of a quota's groups, and their current limit.
type ShardUse struct {
	ShardCount uint64 `json:"shard_count,omitzero"`
	MaxShards  uint64 `json:"max_shards,omitzero"`
}

// PathQuota is the quota of a subtree, with its use.
type PathQuota struct {
	Path           string `json:"path"`
	MaxStoredBytes uint64 `json:"max_stored_bytes"`
	StoredBytes    uint64 `json:"stored_bytes"`
	Counting       bool   `json:"counting"`
	ShardUse
}

// PrincipalQuota is the quota of a principal, with its use. A limit of 0 does not apply.
type PrincipalQuota struct {
	Principal      string `json:"principal"`
	MaxSessions    uint64 `json:"max_sessions"`
	MaxLockClaims  uint64 `json:"max_lock_claims"`
	SessionCount   uint64 `json:"session_count"`
	LockClaimCount uint64 `json:"lock_claim_count"`
	ShardUse
}

// QuotaList has the quotas that the caller may see.
type QuotaList struct {
	Paths      []PathQuota      `json:"paths"`
	Principals []PrincipalQuota `json:"principals"`
	ShardCount uint64           `json:"shard_count,omitzero"`
}

// NewQuotaList converts the response to ListQuotas.
func NewQuotaList(response *wire.Response) QuotaList {
	list := QuotaList{Paths: []PathQuota{}, Principals: []PrincipalQuota{}, ShardCount: response.GetQuotas().GetShardCount()}
	for _, quota := range response.GetQuotas().GetQuotas() {
		shardUse := ShardUse{ShardCount: quota.GetShardCount(), MaxShards: quota.GetMaxShards()}
		if quota.GetPath() != "" {
			list.Paths = append(list.Paths, PathQuota{
				Path: quota.GetPath(), MaxStoredBytes: quota.GetMaxStoredBytes(),
				StoredBytes: quota.GetStoredBytes(), Counting: quota.GetCounting(), ShardUse: shardUse,
			})
			continue
		}
		list.Principals = append(list.Principals, PrincipalQuota{
			Principal: quota.GetPrincipal(), MaxSessions: quota.GetMaxSessions(), MaxLockClaims: quota.GetMaxLockClaims(),
			SessionCount: quota.GetSessionCount(), LockClaimCount: quota.GetLockClaimCount(), ShardUse: shardUse,
		})
	}
	return list
}
