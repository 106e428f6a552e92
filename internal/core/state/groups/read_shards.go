package groups

import (
	"bytes"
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

func (t *Table) listShards(request *wire.ListShards, response *wire.Response) *wire.Error {
	g, firstIndex, err := t.findGroupPage(request.Path, request.PageToken)
	if err != nil {
		return err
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
	page, remainingLookups := &wire.ShardList{ShardCount: g.ShardCount}, codec.GetPageSize(request.PageSize)
	for index := range t.iterateCandidates(g, request.Filter, uint32(min(firstIndex, wire.MaxShardCount))) {
		state, isUnscanned := t.getIrregularState(g, index), g.scannedCount <= index && index < g.ShardCount
		if !isUnscanned && !isListed(index, state, g.isHeld(index)) {
			continue
		}
		if remainingLookups == 0 {
			page.NextPageToken = strconv.FormatUint(uint64(index), 10)
			break
		}
		remainingLookups--
		shard := t.describeShard(g, index, state)
		if isListed(index, state, shard.Sequencer != 0) {
			page.Owners = append(page.Owners, shard)
		}
	}
	response.Result = &wire.Response_Shards{Shards: page}
	return nil
}

// describeShard takes the result of getIrregularState. From ShardCount on, it omits a holder that is not a worker.
func (t *Table) describeShard(g *group, index uint32, state wire.ShardOwner_State) *wire.ShardOwner {
	status := g.grants[index]
	shard := &wire.ShardOwner{
		Index: index, State: state, Cost: 1 + g.shardSettings[index].ExtraCost,
		LastFailure: g.shardFailures[index].message,
		Revoked:     status.IsRevoked, Stuck: status.IsStuck(t.tx.Header.LeaseClock, g.ReleaseTimeout),
		MoveReason: cmp.Or(status.RevocationReason, g.preparations[index].Reason),
	}
	if successor := g.successors[index]; successor != nil {
		shard.NextWorkerName = successor.name
	}
	holder := t.findShardHolder(g, index)
	if holder == nil || index >= g.ShardCount && t.findClaimant(g, holder) == nil {
		shard.State = max(state, wire.ShardOwner_UNOWNED)
		return shard
	}
	shard.SessionId, shard.Sequencer = t.sessions.Get(holder.Session).ID, holder.Sequencer
	shard.WorkerName, shard.Value = t.getClaimantName(t.findClaimant(g, holder), holder),
		bytes.Clone(t.locks.GetValue(holder))
	return shard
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
		} else if revision := g.preparations[index].Revision; revision != 0 && w.prepares {
			result.Preparations = append(result.Preparations, &wire.ShardPreparation{Index: index, Revision: revision})
		}
	}
	slices.SortFunc(result.Grants, func(a, b *wire.ShardGrant) int { return cmp.Compare(a.Index, b.Index) })
	slices.SortFunc(result.Preparations, func(a, b *wire.ShardPreparation) int { return cmp.Compare(a.Index, b.Index) })
	response.Result = &wire.Response_WorkerShards{WorkerShards: result}
	return nil
}
