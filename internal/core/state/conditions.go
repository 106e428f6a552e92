package state

import (
	"time"

	"github.com/rookline/lockcell/internal/core/state/access"
	"github.com/rookline/lockcell/internal/core/state/codec"
	"github.com/rookline/lockcell/internal/core/state/txn"
	"github.com/rookline/lockcell/internal/protocol/wire"
)

const (
	// quotaWarningFraction is the use of a quota from which there is a warning.
	quotaWarningFraction = 0.8
	// maxGrowthBytes bounds what one transaction adds to the stored bytes.
	maxGrowthBytes = wire.MaxTransactionBytes + wire.MaxTransactionOperations*txn.RecordOverheadBytes
)

// quotaUse is the use of one cell-wide limit.
type quotaUse struct {
	// name is the prefix of the condition's name.
	name, unit, refusedRequests, remedy string
	used, limit                         uint64
	// requestSize is the room that a valid request can need.
	requestSize uint64
}

// AddConditions reports in status the requests that the state refuses as of Position, or will refuse soon.
func (m *Machine) AddConditions(status *wire.ReplicaStatus) {
	h := &m.committed.Load().header
	if !h.IsInitialized {
		return
	}
	if remaining := h.GrantsResumeAt - h.LeaseClock; remaining > 0 {
		status.AddCellCondition(wire.ConditionSeverity_REFUSING, "grants_suspended",
			"no lock is granted for another %v, because holders from before the restore, promotion or "+
				"`lockcell init` may still rely on their locks; wait until then",
			max(remaining.Round(time.Second), time.Second))
	}
	for _, use := range []quotaUse{
		{
			name: "storage_quota", unit: "bytes", refusedRequests: "writes that do not fit", used: h.StoredBytes,
			limit: h.Limits.MaxStoredBytes,
			// Writes are refused before the use equals the limit. A quota below 2*maxGrowthBytes is reached when over
			// half is used.
			requestSize: max(min(maxGrowthBytes, h.StoredBytes), txn.RecordOverheadBytes),
			remedy:      "delete files, or run 'lockcell quota set --max-stored-bytes'",
		},
		{
			name: "session_quota", unit: "sessions", refusedRequests: "new sessions", used: h.SessionCount,
			limit:       h.Limits.MaxSessions,
			requestSize: 1,
			remedy:      "look for leaks with 'lockcell session ls', or run 'lockcell quota set --max-sessions'",
		},
		{
			name: "lock_quota", unit: "lock claims", refusedRequests: "acquires", used: h.ClaimCount,
			limit:       h.Limits.MaxLockClaims,
			requestSize: 1, remedy: "release locks, or run 'lockcell quota set --max-lock-claims'",
		},
		{
			name: "acl_limit", unit: "access rules", refusedRequests: "new rules",
			used: uint64(m.acl.GetCurrent().GetCount()), limit: access.MaxRuleCount,
			requestSize: 1, remedy: "remove rules with 'lockcell acl rm'",
		},
	} {
		use.addCondition(status)
	}
	m.addStandbyConditions(status)
	m.addScopedQuotaCondition(status)
	m.addShardQuotaCondition(status)
	if h.GrantsResumeAt <= h.LeaseClock { // Until then no shard can have an owner, and the only remedy is to wait.
		m.addGroupConditions(status)
	}
}

func (u *quotaUse) addCondition(status *wire.ReplicaStatus) {
	switch {
	case u.used+u.requestSize > u.limit:
		status.AddCellCondition(wire.ConditionSeverity_REFUSING, u.name+"_reached",
			"%d of %d %s are used, so %s are refused; %s", u.used, u.limit, u.unit, u.refusedRequests, u.remedy)
	case float64(u.used) >= quotaWarningFraction*float64(u.limit):
		status.AddCellCondition(wire.ConditionSeverity_WARNING, u.name+"_near", "%d of %d %s are used; %s", u.used,
			u.limit, u.unit, u.remedy)
	}
}

// addGroupConditions names no group, because every client may read the status.
func (m *Machine) addGroupConditions(status *wire.ReplicaStatus) {
	groups := m.DescribeGroups()
	for _, condition := range []struct {
		name, subject, remedy string
		getCount              func(*wire.GroupInfo) uint32
	}{
		{
			"shards_unowned", "shards without an owner",
			"start or uncordon workers, raise the group's limit per worker, or remove the group",
			func(info *wire.GroupInfo) uint32 { return info.UnownedCount * uint32(codec.EncodeBool(!info.Starting)) },
		},
		{
			"shard_moves_stuck", "revoked shards that were not released in time",
			"cordon the worker, and restart it or revoke its session",
			(*wire.GroupInfo).GetStuckCount,
		},
		{
			"shards_unserved", "shards that fail, or whose owner has stopped renewing",
			"'lockcell shards owners GROUP --unserved'",
			func(info *wire.GroupInfo) uint32 { return info.UnservedCount - info.UnownedCount },
		},
		{
			"shard_handlers_failing", "workers that fail or crash", "repair or cordon them",
			(*wire.GroupInfo).GetFailingWorkerCount,
		},
	} {
		var total uint32
		for _, info := range groups {
			total += condition.getCount(info)
		}
		if total > 0 {
			status.AddCellCondition(wire.ConditionSeverity_WARNING, condition.name,
				"%s: %d; see 'lockcell shards ls', and %s",
				condition.subject, total, condition.remedy)
		}
	}
}

// addScopedQuotaCondition is only a warning, because a quota that refuses one user leaves the cell healthy for the
// others.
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
	shardCount, _ := m.groups.CountChargedShards()
	if limit := m.tx.Header.Limits.MaxLockClaims; float64(shardCount) >= quotaWarningFraction*float64(limit) {
		status.AddCellCondition(wire.ConditionSeverity_WARNING, "shard_quota_near",
			"the groups have %d of at most %d shards; remove groups, or run 'lockcell quota set --max-lock-claims'",
			shardCount, limit)
	}
}
