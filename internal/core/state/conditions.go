package state

import (
	"time"

	"github.com/rookline/lockcell/internal/protocol/wire"
)

const (
	// quotaWarningFraction is the use of a quota from which there is a warning.
	quotaWarningFraction = 0.8
	// maxGrowthBytes bounds what one transaction adds to the stored bytes.
	maxGrowthBytes = wire.MaxTransactionBytes + wire.MaxTransactionOperations*recordOverheadBytes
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
			"no lock is granted for another %v, because holders from before the restore or `lockcell init` may still rely on their locks; wait until then",
			max(remaining.Round(time.Second), time.Second))
	}
	for _, use := range []quotaUse{
		{
			name: "storage_quota", unit: "bytes", refusedRequests: "writes that do not fit", used: h.StoredBytes, limit: h.Limits.MaxStoredBytes,
			// Writes are refused before the use equals the limit. A quota below 2*maxGrowthBytes is reached when over half is used.
			requestSize: max(min(maxGrowthBytes, h.StoredBytes), recordOverheadBytes),
			remedy:      "delete files, or run 'lockcell quota set --max-stored-bytes'",
		},
		{
			name: "session_quota", unit: "sessions", refusedRequests: "new sessions", used: h.SessionCount, limit: h.Limits.MaxSessions,
			requestSize: 1, remedy: "look for leaks with 'lockcell session ls', or run 'lockcell quota set --max-sessions'",
		},
		{
			name: "lock_quota", unit: "lock claims", refusedRequests: "acquires", used: h.ClaimCount, limit: h.Limits.MaxLockClaims,
			requestSize: 1, remedy: "release locks, or run 'lockcell quota set --max-lock-claims'",
		},
		{
			name: "acl_limit", unit: "access rules", refusedRequests: "new rules", used: uint64(len(m.acl.Load().rules)), limit: maxACLRules,
			requestSize: 1, remedy: "remove rules with 'lockcell acl rm'",
		},
	} {
		use.addCondition(status)
	}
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
		status.AddCellCondition(wire.ConditionSeverity_WARNING, u.name+"_near", "%d of %d %s are used; %s", u.used, u.limit, u.unit, u.remedy)
	}
}
