package groups

import (
	"strconv"

	"github.com/rookline/lockcell/internal/base/cpucache"
	"github.com/rookline/lockcell/internal/core/state/locks"
	"github.com/rookline/lockcell/internal/core/state/slab"
	"github.com/rookline/lockcell/internal/protocol/wire"
)

// The records of a large group are far larger than the CPU's cache, and one move follows about 20 references among
// them. The loops in this file load them for many shards at once, so that the cache misses overlap. They change
// nothing.

// assignmentsPerPrefetch keeps the pages of the prefetched records within the TLB.
const assignmentsPerPrefetch = 64

// prefetchState is scratch space.
type prefetchState struct {
	shards     []prefetchedShard
	workers    []*worker
	pathHashes []uint32
}

type prefetchedShard struct {
	group *group
	index uint32
}

func (p *prefetchState) addShard(g *group, index uint32) {
	if g != nil && index < g.getIndexLimit() {
		p.shards = append(p.shards, prefetchedShard{g, index})
		cpucache.PrefetchAll(&g.blocks[index/ShardsPerBlock])
	}
}

// loadShards loads the added shards and workers, and the workers that hold or await those shards.
func (p *prefetchState) loadShards() {
	for _, shard := range p.shards {
		block, offset := &shard.group.blocks[shard.index/ShardsPerBlock], shard.index%ShardsPerBlock
		// After a call, the compiler would check a field for nil again, by waiting for the first byte of its array.
		claims, ownerSessions, shardVersions := block.claims, block.ownerSessions, block.shardVersions
		if claims != nil && ownerSessions != nil && shardVersions != nil {
			cpucache.PrefetchAll(&claims[offset])
			cpucache.Prefetch(&ownerSessions[offset])
			cpucache.Prefetch(&shardVersions[offset])
		}
	}
	for _, shard := range p.shards {
		claims := shard.group.getClaims(shard.index)
		p.workers = append(p.workers, claims.owner, claims.successor)
	}
	prefetchWorkers(p.workers)
	clear(p.shards)
	clear(p.workers)
	p.shards, p.workers = p.shards[:0], p.workers[:0]
}

// prefetchWorkers loads the elements of workers that are not nil, with their names and values. It reads only fields
// that never change.
func prefetchWorkers(workers []*worker) {
	for _, w := range workers {
		if w != nil {
			cpucache.PrefetchAll(w)
		}
	}
	for _, w := range workers {
		if w != nil {
			cpucache.PrefetchString(w.name)
			cpucache.PrefetchString(w.value)
		}
	}
}

// PrefetchClaims loads the shards of claims.
func (t *Table) PrefetchClaims(claims []*locks.Claim) {
	for _, c := range claims {
		t.prefetch.addShard(t.findClaimedShard(c))
	}
	t.prefetch.loadShards()
}

func (t *Table) prefetchAssignments(g *group, assignments []*wire.ShardAssignment) {
	p := &t.prefetch
	p.pathHashes = p.pathHashes[:0]
	t.key = append(append(t.key[:0], g.path...), wire.ShardsDirectory+"/"...)
	prefixLength := len(t.key)
	for _, assignment := range assignments {
		t.key = strconv.AppendUint(t.key[:prefixLength], uint64(assignment.Index), 10) //nolint:mnd // It is decimal.
		p.pathHashes = append(p.pathHashes, uint32(slab.HashBytes(t.key)))
		p.addShard(g, assignment.Index)
		p.workers = append(p.workers, g.findWorker(assignment.SessionId))
	}
	for _, w := range p.workers {
		if w != nil {
			cpucache.PrefetchAll(t.sessions.Get(w.session))
		}
	}
	for _, w := range p.workers {
		if w != nil {
			t.locks.PrefetchOwner(t.sessions.Get(w.session))
		}
	}
	p.loadShards()
	t.locks.PrefetchPaths(p.pathHashes)
}

// prefetchDeadlines loads the deadlines of the sessions that are not slab.None. Reads may call it concurrently.
func (t *Table) prefetchDeadlines(sessions []slab.Reference) {
	for _, r := range sessions {
		if r != slab.None {
			cpucache.Prefetch(t.sessions.Get(r))
		}
	}
}
