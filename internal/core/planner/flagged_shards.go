package planner

import (
	"iter"

	"github.com/rookline/lockcell/internal/base/cpucache"
	"github.com/rookline/lockcell/internal/core/state/slab"
)

// After a mass crash every round visits the prepared shards of all crashed workers, and their workers are in random
// order. A round therefore looks those up once, and its loops load the records that follow prefetchDistance shards later.
const prefetchDistance = 8

// flaggedShard is an element of group.flagged. Its references are arguments of round.getWorker.
type flaggedShard struct {
	index            uint32
	owner, successor slab.Reference
}

func (r *round) listFlaggedShards() []flaggedShard {
	indexes := r.flagged.listIndexes()
	shards := make([]flaggedShard, len(indexes))
	for position, index := range indexes {
		cpucache.Prefetch(r.getShard(indexes[min(position+prefetchDistance, len(indexes)-1)]))
		s := r.getShard(index)
		shards[position] = flaggedShard{index, r.findWorkerReference(s.Owner), r.findWorkerReference(s.Successor)}
	}
	return shards
}

// iterateFlaggedShards yields the shards in order of index.
func (r *round) iterateFlaggedShards() iter.Seq2[flaggedShard, *shard] {
	return func(yield func(flaggedShard, *shard) bool) {
		for position, flagged := range r.flaggedShards {
			later := r.flaggedShards[min(position+prefetchDistance, len(r.flaggedShards)-1)]
			cpucache.PrefetchAll(r.getShard(later.index))
			r.prefetchWorker(later.owner)
			r.prefetchWorker(later.successor)
			if !yield(flagged, r.getShard(flagged.index)) {
				return
			}
		}
	}
}

// prefetchWorker loads the worker's health and counts, and the flags of its view.
func (r *round) prefetchWorker(reference slab.Reference) {
	if reference != slab.None {
		cpucache.Prefetch(&r.workers[reference-1])
		cpucache.Prefetch(&r.workers[reference-1].hasFailureRecords)
		cpucache.Prefetch(&r.Workers[reference-1].IsUnresponsive)
		cpucache.Prefetch(&r.Workers[reference-1].Prepares)
	}
}
