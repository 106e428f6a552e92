package state

import (
	"cmp"
	"strings"

	"github.com/rookline/lockcell/internal/protocol/logwire"
	"github.com/rookline/lockcell/internal/protocol/wire"
)

// All groups share a few limits. So that no team can use one up, the groups of a subtree or a principal with a quota may
// take half of what the other groups leave. A group belongs to the principal that last created or enlarged it.

// groupLimit is a limit of all groups together.
type groupLimit struct {
	name     string
	maxCount uint64
	countUse func(*group) uint64
}

var (
	groupCountLimit   = groupLimit{"the limit of shard groups", maxGroupCount, func(*group) uint64 { return 1 }}
	cordonAndPinLimit = groupLimit{
		"the limit of cordons and pins of all groups", maxCordonAndPinCount, func(g *group) uint64 { return uint64(len(g.cordons) + len(g.pins)) },
	}
	shardSettingsLimit = groupLimit{
		"the limit of disabled shards and costs of all groups", maxShardSettingsCount, func(g *group) uint64 { return uint64(len(g.shardSettings)) },
	}
)

// coversGroup reports whether g belongs to the subtree or the principal of q.
func (q *quota) coversGroup(g *group) bool {
	if q.path == "" {
		return g.principal == q.principal
	}
	suffix, hasPrefix := strings.CutPrefix(g.path, q.path)
	return hasPrefix && (suffix == "" || suffix[0] == '/')
}

// sumGroupUse returns the use of limit by the groups other than excluded that q covers, and by the rest. q may be nil.
func (t *groupTable) sumGroupUse(limit groupLimit, q *quota, excluded *group) (coveredCount, otherCount uint64) {
	for _, g := range t.sorted {
		switch {
		case g == excluded:
		case q != nil && q.coversGroup(g):
			coveredCount += limit.countUse(g)
		default:
			otherCount += limit.countUse(g)
		}
	}
	return coveredCount, otherCount
}

// checkGroupShare refuses that the use of limit by g grows to newCount, if that exceeds the share of q. q may be nil.
func (m *Machine) checkGroupShare(limit groupLimit, q *quota, g *group, newCount uint64) *wire.Error {
	if q == nil || !m.hasFormat5() {
		return nil
	}
	coveredCount, otherCount := m.groups.sumGroupUse(limit, q, g)
	return checkQuota("the share of "+q.formatScope()+" in "+limit.name, coveredCount+newCount, computeGroupShare(limit.maxCount, otherCount))
}

func computeGroupShare(maxCount, otherCount uint64) uint64 {
	return (maxCount - min(otherCount, maxCount)) / 2
}

// countChargedShards returns the shards of all groups, and those that count against each quota.
func (m *Machine) countChargedShards() (totalCount uint64, countByQuota map[*quota]uint64) {
	countByQuota = map[*quota]uint64{}
	for _, g := range m.groups.sorted {
		shardCount := g.getChargedShardCount()
		totalCount += shardCount
		countByQuota[m.quotas.byPrincipal[g.principal]] += shardCount
		countByQuota[m.quotas.findOutermostQuota(g.path)] += shardCount
	}
	return totalCount, countByQuota
}

// findOutermostQuota returns nil unless a quota of a subtree covers path.
func (t *quotaTable) findOutermostQuota(path string) *quota {
	for q := range t.findCoveringQuotas(path) {
		return q
	}
	return nil
}

// checkGroupLimit takes the use of limit by all groups and by g, both after a request that adds to them.
func (m *Machine) checkGroupLimit(limit groupLimit, totalCount uint64, g *group, newCount uint64) *wire.Error {
	return cmp.Or(checkQuota(limit.name, totalCount, limit.maxCount),
		m.checkGroupShare(limit, m.quotas.byPrincipal[g.principal], g, newCount),
		m.checkGroupShare(limit, m.quotas.findOutermostQuota(g.path), g, newCount))
}

func (m *Machine) checkCordonAndPinQuota(g *group, addedCount uint64) *wire.Error {
	if addedCount == 0 {
		return nil
	}
	return m.checkGroupLimit(cordonAndPinLimit, m.groups.cordonAndPinCount+addedCount, g, cordonAndPinLimit.countUse(g)+addedCount)
}

// getChargedShardCount returns the shard count or, after a resize, the shards up to the last block in which a worker has a
// claim, because those still use memory. It follows from the replicated state, since trimBlocks leaves no later block.
func (g *group) getChargedShardCount() uint64 {
	return uint64(max(int(g.ShardCount), (len(g.blocks)-1)*shardsPerBlock+1))
}

// checkShardQuota refuses growth, requested by principal, to more shards than the cell or that principal could be granted.
func (m *Machine) checkShardQuota(g *group, shardCount uint32, principal string) *wire.Error {
	if shardCount <= g.ShardCount {
		return nil
	}
	if !m.hasFormat5() {
		return checkQuota("max_lock_claims", m.groups.shardCount+uint64(shardCount-g.ShardCount), m.header.Limits.MaxLockClaims)
	}
	limit := groupLimit{"max_lock_claims, which also limits the shards of all groups,", m.header.Limits.MaxLockClaims, (*group).getChargedShardCount}
	newCount := max(uint64(shardCount), g.getChargedShardCount())
	_, otherCount := m.groups.sumGroupUse(limit, nil, g)
	if err := checkQuota(limit.name, otherCount+newCount, limit.maxCount); err != nil {
		return err
	}
	q := m.quotas.byPrincipal[principal]
	if q == nil || q.maxLockClaims == 0 {
		return cmp.Or(m.checkGroupShare(limit, q, g, newCount), m.checkGroupShare(limit, m.quotas.findOutermostQuota(g.path), g, newCount))
	}
	coveredCount, _ := m.groups.sumGroupUse(limit, q, g)
	return checkQuota("max_lock_claims of "+q.formatScope()+", which also limits the shards of its groups,", coveredCount+newCount, q.maxLockClaims)
}

func (m *Machine) checkGroupStorage(addedBytes uint64) *wire.Error {
	if m.diskPressure >= logwire.DiskPressure_DISK_PRESSURE_REFUSE_WRITES {
		return newDiskPressureError()
	}
	return m.checkStorageQuota(addedBytes)
}

// checkPlacementStorage is checkGroupStorage for a cordon, a pin, a cost or a disabled shard. Operators need those in a full
// cell too, and their number is limited, so from format 5 on only checkDiskPressure refuses them.
func (m *Machine) checkPlacementStorage(addedBytes uint64) *wire.Error {
	if m.hasFormat5() {
		return nil
	}
	return m.checkGroupStorage(addedBytes)
}
