package groups

import (
	"cmp"
	"iter"
	"slices"
	"strconv"

	"github.com/rookline/lockcell/internal/core/state/codec"
	"github.com/rookline/lockcell/internal/core/state/locks"
	"github.com/rookline/lockcell/internal/protocol/wire"
)

// iterateWorkerClaims yields the shards that w holds or waits for, with its claims on them.
func (t *Table) iterateWorkerClaims(w *worker) iter.Seq2[uint32, *locks.Claim] {
	return func(yield func(uint32, *locks.Claim) bool) {
		for c := range t.locks.IterateSessionClaims(t.sessions.Get(w.session)) {
			g, index := t.findShard(t.locks.GetPath(c.Lock))
			if g == w.group && !yield(index, c) {
				return
			}
		}
	}
}

// ShardPage is a copy of the shards that answer a ListShards. Routers load all pages of a group at once, so the
// response is built from this copy while entries are being applied.
type ShardPage struct {
	shards        []listedShard
	shardCount    uint32
	nextPageToken string
}

type listedShard struct {
	// Of the workers in workerClaims, Describe reads only the fields that never change.
	workerClaims
	index, extraCost   uint32
	state              wire.ShardOwner_State
	revocationReason   wire.Event_Cause
	isRevoked, isStuck bool
	lastFailure        string
}

// CopyShardPage reads the page of request.
func (t *Table) CopyShardPage(request *wire.ListShards) (*ShardPage, *wire.Error) {
	g, firstIndex, err := t.findGroupPage(request.Path, request.PageToken)
	if err != nil {
		return nil, err
	}
	isListed := func(index uint32, state wire.ShardOwner_State, isHeld bool) bool {
		switch request.Filter {
		case wire.ListShards_ALL:
			return isHeld || index < g.ShardCount
		case wire.ListShards_UNSERVED:
			return state.IsUnserved() || state == wire.ShardOwner_SERVED && !isHeld && index < g.ShardCount
		default:
			return isHeld
		}
	}
	remainingLookups := codec.GetPageSize(request.PageSize)
	page := &ShardPage{shardCount: g.ShardCount}
	page.shards = make([]listedShard, 0, min(remainingLookups, int(g.getIndexLimit())))
	var prefetchedEnd uint32
	for index := range t.iterateCandidates(g, request.Filter, uint32(min(firstIndex, wire.MaxShardCount))) {
		if owners := g.blocks[index/ShardsPerBlock].ownerSessions; index >= prefetchedEnd && owners != nil {
			t.prefetchDeadlines(owners[index%ShardsPerBlock:])
			prefetchedEnd = (index/ShardsPerBlock + 1) * ShardsPerBlock
		}
		state, isUnscanned := t.getIrregularState(g, index), g.scannedCount <= index && index < g.ShardCount
		if !isUnscanned && !isListed(index, state, g.isHeld(index)) {
			continue
		}
		if remainingLookups == 0 {
			page.nextPageToken = strconv.FormatUint(uint64(index), 10)
			break
		}
		remainingLookups--
		if shard := t.copyShard(g, index, state); isListed(index, state, shard.owner != nil) {
			page.shards = append(page.shards, shard)
		}
	}
	return page, nil
}

// copyShard takes the result of getIrregularState. A holder that is not a worker appears as one below ShardCount, and
// is omitted from there on.
func (t *Table) copyShard(g *group, index uint32, state wire.ShardOwner_State) listedShard {
	status := g.grants[index]
	shard := listedShard{
		workerClaims: g.getClaims(index), index: index, state: state, extraCost: g.shardSettings[index].ExtraCost,
		lastFailure: g.shardFailures[index].message, revocationReason: status.RevocationReason,
		isRevoked: status.IsRevoked, isStuck: status.IsStuck(t.tx.Header.LeaseClock, g.ReleaseTimeout),
	}
	if shard.owner != nil {
		return shard
	}
	if holder := t.findShardHolder(g, index); holder != nil && index < g.ShardCount {
		shard.sequencer, shard.owner = holder.Sequencer, &worker{
			sessionID: t.sessions.Get(holder.Session).ID, name: t.getClaimantName(nil, holder),
			value: string(t.locks.GetValue(holder)),
		}
	} else {
		shard.state = max(state, wire.ShardOwner_UNOWNED)
	}
	return shard
}

// Describe returns the result of the read. It is safe for concurrent use with entries.
func (p *ShardPage) Describe() *wire.ShardList {
	owners := make([]wire.ShardOwner, len(p.shards))
	list := &wire.ShardList{ShardCount: p.shardCount, NextPageToken: p.nextPageToken}
	list.Owners = slices.Grow(list.Owners, len(owners))
	for position := range p.shards {
		if position%ShardsPerBlock == 0 {
			p.prefetchWorkers(position)
		}
		shard, owner := &p.shards[position], &owners[position]
		owner.Index, owner.State, owner.Cost = shard.index, shard.state, 1+shard.extraCost
		owner.Revoked, owner.Stuck, owner.LastFailure = shard.isRevoked, shard.isStuck, shard.lastFailure
		owner.MoveReason = cmp.Or(shard.revocationReason, shard.preparation.Reason)
		if shard.successor != nil {
			owner.NextWorkerName = shard.successor.name
		}
		if w := shard.owner; w != nil {
			owner.SessionId, owner.Sequencer, owner.WorkerName = w.sessionID, shard.sequencer, w.name
			owner.Value = append(owner.Value, w.value...)
		}
		list.Owners = append(list.Owners, owner)
	}
	return list
}

// prefetchWorkers loads the workers of up to ShardsPerBlock shards, from startPosition on.
func (p *ShardPage) prefetchWorkers(startPosition int) {
	workers := make([]*worker, 0, 2*ShardsPerBlock)
	for position := startPosition; position < min(startPosition+ShardsPerBlock, len(p.shards)); position++ {
		workers = append(workers, p.shards[position].owner, p.shards[position].successor)
	}
	prefetchWorkers(workers)
}

func (t *Table) getWorkerShards(request *wire.GetWorkerShards, response *wire.Response) *wire.Error {
	_, _, err := t.sessions.FindOwned(request.SessionId, nil)
	if err != nil {
		return err
	}
	w, err := t.findGroupWorker(request.Path, request.SessionId)
	if err != nil {
		return err
	}
	g := w.group
	result := &wire.WorkerShards{
		ShardCount: g.ShardCount, Leaving: w.isLeaving, PrepareTimeoutMs: uint32(g.PrepareTimeout.Milliseconds()),
	}
	for index, c := range t.iterateWorkerClaims(w) {
		if c.Sequencer != 0 {
			result.Grants = append(result.Grants,
				&wire.ShardGrant{Index: index, Sequencer: c.Sequencer, Revoked: g.grants[index].IsRevoked})
		} else if revision := g.getClaims(index).preparation.Revision; revision != 0 && w.prepares {
			result.Preparations = append(result.Preparations, &wire.ShardPreparation{Index: index, Revision: revision})
		}
	}
	slices.SortFunc(result.Grants, func(a, b *wire.ShardGrant) int { return cmp.Compare(a.Index, b.Index) })
	slices.SortFunc(result.Preparations, func(a, b *wire.ShardPreparation) int { return cmp.Compare(a.Index, b.Index) })
	response.Result = &wire.Response_WorkerShards{WorkerShards: result}
	return nil
}
