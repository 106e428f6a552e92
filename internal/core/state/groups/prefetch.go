package groups

import (
	"runtime"
	"strconv"
	"time"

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
	slab.Prefetcher
	blocks     []*shardBlock
	offsets    []uint32
	workers    []*worker
	pathHashes []uint32
}

func (p *prefetchState) addShard(g *group, index uint32) {
	if g != nil && index < g.getIndexLimit() {
		p.blocks, p.offsets = append(p.blocks, &g.blocks[index/ShardsPerBlock]), append(p.offsets, index%ShardsPerBlock)
	}
}

// loadShards loads the added shards, and the workers that hold or await them.
func (p *prefetchState) loadShards() {
	for _, block := range p.blocks {
		p.KeepLoad(block.held + block.version)
	}
	for position, block := range p.blocks {
		if offset := p.offsets[position]; block.claims != nil && block.shardVersions != nil {
			claims := &block.claims.shards[offset]
			p.workers = append(p.workers, claims.owner, claims.successor)
			p.KeepLoad(uint64(claims.preparation.StartedAt) + uint64(block.claims.ownerSessions[offset]) +
				block.shardVersions[offset])
		}
	}
	p.loadWorkers()
	clear(p.blocks)
	p.blocks, p.offsets = p.blocks[:0], p.offsets[:0]
}

// loadWorkers loads the elements of p.workers that are not nil.
func (p *prefetchState) loadWorkers() {
	for _, w := range p.workers {
		if w != nil {
			p.KeepLoad(w.sessionID + uint64(w.joinedAt) + uint64(len(w.labels)) + uint64(w.claimCount))
		}
	}
	for _, w := range p.workers {
		if w != nil {
			p.KeepLoad(w.loadText())
		}
	}
	clear(p.workers)
	p.workers = p.workers[:0]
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
			p.KeepLoad(t.sessions.Get(w.session).ID)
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

// prefetchOwnerSessions loads the sessions of the owners from startIndex to endIndex. Reads may call it concurrently.
func (t *Table) prefetchOwnerSessions(g *group, startIndex, endIndex uint32) {
	var loadedSum time.Duration
	for index := startIndex; index < min(endIndex, g.getIndexLimit()); index += ShardsPerBlock {
		if claims := g.blocks[index/ShardsPerBlock].claims; claims != nil {
			for _, owner := range &claims.ownerSessions {
				if owner != slab.None {
					loadedSum += t.sessions.Get(owner).Deadline
				}
			}
		}
	}
	runtime.KeepAlive(loadedSum)
}

// prefetchWorkers loads the fields of the workers that Describe reads.
func (p *ShardPage) prefetchWorkers() {
	var loadedSum int
	for position := range p.shards {
		for _, w := range [...]*worker{p.shards[position].owner, p.shards[position].successor} {
			if w != nil {
				loadedSum += int(w.sessionID) + len(w.value)
			}
		}
	}
	for position := range p.shards {
		for _, w := range [...]*worker{p.shards[position].owner, p.shards[position].successor} {
			if w != nil {
				loadedSum += int(w.loadText())
			}
		}
	}
	runtime.KeepAlive(loadedSum)
}

// loadText returns the sum of the first bytes of the name and the value.
func (w *worker) loadText() (loadedSum uint64) {
	for _, text := range [...]string{w.name, w.value} {
		if text != "" {
			loadedSum += uint64(text[0])
		}
	}
	return loadedSum
}
