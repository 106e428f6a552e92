package groups

import (
	"iter"
	"math/bits"

	"github.com/rookline/lockcell/internal/base/cpucache"
	"github.com/rookline/lockcell/internal/core/state/codec"
	"github.com/rookline/lockcell/internal/core/state/slab"
	"github.com/rookline/lockcell/internal/protocol/wire"
)

// A read holds the mutex that entries need, so it must not visit the locks of a whole group. Entries maintain each
// shard's owner and the counts of shards and moves. Only what follows from the lease clock is left to a read: which
// workers are unresponsive, and which of the stored failures are current.

func getShardBit(index uint32) uint64 { return 1 << (index % ShardsPerBlock) }

// getMaskBelow returns the bits of those shards of the block that starts at startIndex whose index is below endIndex.
func getMaskBelow(startIndex, endIndex uint32) uint64 {
	return 1<<(endIndex-min(startIndex, endIndex)) - 1
}

func (g *group) isHeld(index uint32) bool {
	return g.blocks[index/ShardsPerBlock].held&getShardBit(index) != 0
}

func (g *group) getClaims(index uint32) workerClaims {
	if index >= g.getIndexLimit() || g.blocks[index/ShardsPerBlock].claims == nil {
		return workerClaims{}
	}
	packed := &g.blocks[index/ShardsPerBlock].claims[index%ShardsPerBlock]
	return workerClaims{g.getWorker(packed.owner), g.getWorker(packed.successor), packed.sequencer, packed.preparation}
}

// getWorker returns nil for slab.None.
func (g *group) getWorker(slot slab.Reference) *worker {
	if slot == slab.None {
		return nil
	}
	return *g.workerSlots.Get(slot)
}

func (g *group) setClaims(index uint32, claims workerClaims) {
	block, ownerSession := &g.blocks[index/ShardsPerBlock], slab.None
	if block.claims == nil {
		block.claims, block.ownerSessions = new([ShardsPerBlock]packedClaims), new([ShardsPerBlock]slab.Reference)
	}
	packed := packedClaims{sequencer: claims.sequencer, preparation: claims.preparation}
	if claims.owner != nil {
		packed.owner, ownerSession = claims.owner.slot, claims.owner.session
	}
	if claims.successor != nil {
		packed.successor = claims.successor.slot
	}
	g.countShard(index, -1)
	slab.RequirePage(block.claims)[index%ShardsPerBlock] = packed
	slab.RequirePage(block.ownerSessions)[index%ShardsPerBlock] = ownerSession
	g.countShard(index, 1)
}

// countShard adds a shard to the counts of g and of its workers if change is 1, and removes it if change is -1. A pair
// of calls surrounds each change of its claims or of its grantStatus.
func (g *group) countShard(index uint32, change int) {
	claims, status := g.getClaims(index), g.grants[index]
	if status.IsFailed && change > 0 {
		g.failedGrants[index] = struct{}{}
	} else if status.IsFailed {
		delete(g.failedGrants, index)
	}
	switch {
	case status.IsRevoked:
		g.movingCount += uint32(change)
		if claims.owner != nil {
			claims.owner.movingCount += uint32(change)
		}
		g.revokedCounts[status.RevokedAt] += uint32(change)
		if g.revokedCounts[status.RevokedAt] == 0 {
			delete(g.revokedCounts, status.RevokedAt)
		}
	case claims.preparation.Revision != 0 && claims.successor != nil:
		g.preparingCount += uint32(change)
		claims.successor.preparingCount += uint32(change)
	}
}

func (t *Table) countStuckShards(g *group) (stuckCount uint32) {
	for revokedAt, count := range g.revokedCounts {
		if (grantStatus{IsRevoked: true, RevokedAt: revokedAt}).IsStuck(t.tx.Header.LeaseClock, g.ReleaseTimeout) {
			stuckCount += count
		}
	}
	return stuckCount
}

func (t *Table) hasUnresponsiveOwner(g *group, index uint32) bool {
	if index >= g.getIndexLimit() || g.blocks[index/ShardsPerBlock].ownerSessions == nil {
		return false
	}
	owner := g.blocks[index/ShardsPerBlock].ownerSessions[index%ShardsPerBlock]
	return owner != slab.None && t.isUnresponsive(owner)
}

// getIrregularState returns SERVED for a shard that is SERVED or UNOWNED.
func (t *Table) getIrregularState(g *group, index uint32) wire.ShardOwner_State {
	switch {
	case index >= g.ShardCount:
		return wire.ShardOwner_SERVED
	case g.shardSettings[index].IsDisabled:
		return wire.ShardOwner_DISABLED
	case t.hasUnresponsiveOwner(g, index):
		return wire.ShardOwner_UNRESPONSIVE
	case t.isShardFailing(g, index):
		return wire.ShardOwner_FAILING
	default:
		return wire.ShardOwner_SERVED
	}
}

// iterateFailingShards yields each shard in the state FAILING once, in no particular order.
func (t *Table) iterateFailingShards(g *group) iter.Seq[uint32] {
	return func(yield func(uint32) bool) {
		for index := range g.shardFailures {
			if t.getIrregularState(g, index) == wire.ShardOwner_FAILING && !yield(index) {
				return
			}
		}
		for index := range g.failedGrants {
			if _, isVisited := g.shardFailures[index]; isVisited {
				continue
			}
			if t.getIrregularState(g, index) == wire.ShardOwner_FAILING && !yield(index) {
				return
			}
		}
	}
}

func (t *Table) countShardStates(g *group, info *wire.GroupInfo) {
	info.UnownedCount = g.ShardCount
	for start := uint32(0); start < g.ShardCount; start += ShardsPerBlock {
		block, mask := &g.blocks[start/ShardsPerBlock], getMaskBelow(start, g.ShardCount)
		info.UnownedCount -= uint32(bits.OnesCount64(block.held & mask))
		info.ExternalCount += uint32(bits.OnesCount64(block.external & mask))
	}
	unresponsiveCount := t.countUnresponsiveShards(g)
	for index, settings := range g.shardSettings {
		if settings.IsDisabled && index < g.ShardCount {
			info.DisabledCount++
			info.UnownedCount -= uint32(codec.EncodeBool(!g.isHeld(index)))
			unresponsiveCount -= uint32(codec.EncodeBool(t.hasUnresponsiveOwner(g, index)))
		}
	}
	for index := range t.iterateFailingShards(g) {
		info.FailingShardCount++
		info.UnownedCount -= uint32(codec.EncodeBool(!g.isHeld(index)))
	}
	info.UnservedCount = info.UnownedCount + info.FailingShardCount + unresponsiveCount
}

func (t *Table) listUnresponsiveWorkers(g *group) (workers []*worker) {
	const prefetchDistance = 32
	for position, session := range g.workerSessions {
		cpucache.Prefetch(t.sessions.Get(g.workerSessions[min(position+prefetchDistance, len(g.workers)-1)]))
		if t.isUnresponsive(session) {
			workers = append(workers, g.workers[position])
		}
	}
	return workers
}

// countUnresponsiveShards counts the shards below the shard count whose owner is unresponsive.
func (t *Table) countUnresponsiveShards(g *group) (shardCount uint32) {
	for _, w := range t.listUnresponsiveWorkers(g) {
		shardCount += w.heldCount
	}
	for index := g.ShardCount; shardCount > 0 && index < g.getIndexLimit(); index++ {
		shardCount -= uint32(codec.EncodeBool(t.hasUnresponsiveOwner(g, index)))
	}
	return shardCount
}

// unservedFinder finds the shards of a group that may be unserved, one block at a time.
type unservedFinder struct {
	// failingByBlock has the bits of the failing shards, by the index of their block.
	failingByBlock map[uint32]uint64
	// isUnresponsive is indexed by the reference of a session. It ends with the last one that is true.
	isUnresponsive []bool
}

func (t *Table) newUnservedFinder(g *group) *unservedFinder {
	f := &unservedFinder{failingByBlock: map[uint32]uint64{}}
	for index := range t.iterateFailingShards(g) {
		f.failingByBlock[index/ShardsPerBlock] |= getShardBit(index)
	}
	for _, w := range t.listUnresponsiveWorkers(g) {
		if w.heldCount > 0 {
			f.isUnresponsive = append(f.isUnresponsive, make([]bool, max(int(w.session)+1-len(f.isUnresponsive), 0))...)
			f.isUnresponsive[w.session] = true
		}
	}
	return f
}

// findCandidates returns the bits of the unserved shards of a block, and possibly of disabled and removed ones.
func (f *unservedFinder) findCandidates(block *shardBlock, blockIndex uint32) uint64 {
	candidates := ^block.held | f.failingByBlock[blockIndex]
	if len(f.isUnresponsive) == 0 || block.ownerSessions == nil {
		return candidates
	}
	for offset, owner := range block.ownerSessions {
		if int(owner) < len(f.isUnresponsive) && f.isUnresponsive[owner] {
			candidates |= 1 << offset
		}
	}
	return candidates
}

// iterateCandidates yields, in order from firstIndex on, the shards that may match filter, and those whose locks have
// not been scanned yet.
func (t *Table) iterateCandidates(g *group, filter wire.ListShards_Filter, firstIndex uint32) iter.Seq[uint32] {
	var unserved *unservedFinder
	if filter == wire.ListShards_UNSERVED {
		unserved = t.newUnservedFinder(g)
	}
	return func(yield func(uint32) bool) {
		for blockIndex := firstIndex / ShardsPerBlock; int(blockIndex) < len(g.blocks); blockIndex++ {
			block, start := &g.blocks[blockIndex], blockIndex*ShardsPerBlock
			existing, candidates := getMaskBelow(start, g.ShardCount), block.held
			if unserved != nil {
				candidates = existing & unserved.findCandidates(block, blockIndex)
			} else if filter == wire.ListShards_ALL {
				candidates |= existing
			}
			candidates |= existing &^ getMaskBelow(start, g.scannedCount)
			for candidates &^= getMaskBelow(start, firstIndex); candidates != 0; candidates &= candidates - 1 {
				if !yield(start + uint32(bits.TrailingZeros64(candidates))) {
					return
				}
			}
		}
	}
}
