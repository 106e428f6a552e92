package groups

import (
	"cmp"
	"strings"

	"github.com/rookline/lockcell/internal/core/state/access"
	"github.com/rookline/lockcell/internal/core/state/txn"
	"github.com/rookline/lockcell/internal/protocol/wire"
)

// All groups share a few limits. So that no team can use one up, the groups of a subtree or a principal with a quota
// may take half of what the other groups leave. A group belongs to the principal that last created or enlarged it.

// groupLimit is a limit of all groups together.
type groupLimit struct {
	name     string
	maxCount uint64
	countUse func(*group) uint64
}

var (
	groupCountLimit   = groupLimit{"the limit of shard groups", MaxGroupCount, func(*group) uint64 { return 1 }}
	cordonAndPinLimit = groupLimit{
		"the limit of cordons and pins of all groups", MaxCordonAndPinCount,
		func(g *group) uint64 { return uint64(len(g.cordons) + len(g.pins)) },
	}
	shardSettingsLimit = groupLimit{
		"the limit of disabled shards and costs of all groups", MaxShardSettingsCount,
		func(g *group) uint64 { return uint64(len(g.shardSettings)) },
	}
)

// coversGroup reports whether g belongs to the subtree or the principal of q.
func coversGroup(q *access.Quota, g *group) bool {
	if q.Path == "" {
		return g.principal == q.Principal
	}
	suffix, hasPrefix := strings.CutPrefix(g.path, q.Path)
	return hasPrefix && (suffix == "" || suffix[0] == '/')
}

// sumGroupUse returns the use of limit by the groups other than excluded that q covers, and by the rest. q may be nil.
func (t *Table) sumGroupUse(limit groupLimit, q *access.Quota, excluded *group) (coveredCount, otherCount uint64) {
	for _, g := range t.sorted {
		switch {
		case g == excluded:
		case q != nil && coversGroup(q, g):
			coveredCount += limit.countUse(g)
		default:
			otherCount += limit.countUse(g)
		}
	}
	return coveredCount, otherCount
}

// checkGroupShare refuses that the use of limit by g grows to newCount, if that exceeds the share of q. q may be nil.
func (t *Table) checkGroupShare(limit groupLimit, q *access.Quota, g *group, newCount uint64) *wire.Error {
	if q == nil || !t.tx.HasFormat5() {
		return nil
	}
	coveredCount, otherCount := t.sumGroupUse(limit, q, g)
	return txn.CheckQuota("the share of "+q.FormatScope()+" in "+limit.name, coveredCount+newCount,
		ComputeGroupShare(limit.maxCount, otherCount))
}

// ComputeGroupShare returns the part of maxCount that a quota's groups may use if the other groups use otherCount.
func ComputeGroupShare(maxCount, otherCount uint64) uint64 {
	return (maxCount - min(otherCount, maxCount)) / 2
}

// CountChargedShards returns the shards of all groups, and those that count against each quota.
func (t *Table) CountChargedShards() (totalCount uint64, countByQuota map[*access.Quota]uint64) {
	countByQuota = map[*access.Quota]uint64{}
	for _, g := range t.sorted {
		shardCount := g.getChargedShardCount()
		totalCount += shardCount
		countByQuota[t.quotas.FindByPrincipal(g.principal)] += shardCount
		countByQuota[t.quotas.FindOutermostQuota(g.path)] += shardCount
	}
	return totalCount, countByQuota
}

// checkGroupLimit takes the use of limit by all groups and by g, both after a request that adds to them.
func (t *Table) checkGroupLimit(limit groupLimit, totalCount uint64, g *group, newCount uint64) *wire.Error {
	return cmp.Or(txn.CheckQuota(limit.name, totalCount, limit.maxCount),
		t.checkGroupShare(limit, t.quotas.FindByPrincipal(g.principal), g, newCount),
		t.checkGroupShare(limit, t.quotas.FindOutermostQuota(g.path), g, newCount))
}

func (t *Table) checkCordonAndPinQuota(g *group, addedCount uint64) *wire.Error {
	if addedCount == 0 {
		return nil
	}
	return t.checkGroupLimit(cordonAndPinLimit, t.cordonAndPinCount+addedCount, g,
		cordonAndPinLimit.countUse(g)+addedCount)
}

// getChargedShardCount returns the shard count or, after a resize, the shards up to the last block in which a worker
// has a claim, because those still use memory. It follows from the replicated state, since trimBlocks leaves no later
// block.
func (g *group) getChargedShardCount() uint64 {
	return uint64(max(int(g.ShardCount), (len(g.blocks)-1)*ShardsPerBlock+1))
}

// checkShardQuota refuses growth, requested by principal, to more shards than the cell or that principal could be
// granted.
func (t *Table) checkShardQuota(g *group, shardCount uint32, principal string) *wire.Error {
	if shardCount <= g.ShardCount {
		return nil
	}
	if !t.tx.HasFormat5() {
		return t.checkFormat4ShardQuota(g, shardCount)
	}
	limit := groupLimit{
		"max_lock_claims, which also limits the shards of all groups,", t.tx.Header.Limits.MaxLockClaims,
		(*group).getChargedShardCount,
	}
	newCount := max(uint64(shardCount), g.getChargedShardCount())
	_, otherCount := t.sumGroupUse(limit, nil, g)
	if err := txn.CheckQuota(limit.name, otherCount+newCount, limit.maxCount); err != nil {
		return err
	}
	q := t.quotas.FindByPrincipal(principal)
	if q == nil || q.MaxLockClaims == 0 {
		return cmp.Or(t.checkGroupShare(limit, q, g, newCount),
			t.checkGroupShare(limit, t.quotas.FindOutermostQuota(g.path), g, newCount))
	}
	coveredCount, _ := t.sumGroupUse(limit, q, g)
	return txn.CheckQuota("max_lock_claims of "+q.FormatScope()+", which also limits the shards of its groups,",
		coveredCount+newCount, q.MaxLockClaims)
}

func (t *Table) checkGroupStorage(addedBytes uint64) *wire.Error {
	if t.tx.IsRefusingWrites() {
		return txn.NewDiskPressureError()
	}
	return t.tx.CheckStorageQuota(addedBytes)
}
