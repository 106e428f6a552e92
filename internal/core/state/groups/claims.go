package groups

import (
	"github.com/rookline/lockcell/internal/core/state/codec"
	"github.com/rookline/lockcell/internal/core/state/locks"
	"github.com/rookline/lockcell/internal/core/state/slab"
	"github.com/rookline/lockcell/internal/protocol/wire"
)

// maxScannedShardsPerEntry bounds the lookups in memory with which one entry indexes new shards.
const maxScannedShardsPerEntry = 32768

// findClaimedShard returns nil unless the lock of c is a shard.
func (t *Table) findClaimedShard(c *locks.Claim) (g *group, index uint32) {
	if len(t.sorted) == 0 {
		return nil, 0
	}
	return t.findShard(t.locks.GetPath(c.Lock))
}

// MayGrant requires that a shard's successor still has the lock permission on the path of its group.
func (t *Table) MayGrant(waiter *locks.Claim) bool {
	g, index := t.findClaimedShard(waiter)
	if g == nil || !t.tx.HasFormat5() {
		return true
	}
	w := t.findClaimant(g, index, waiter)
	return w == nil || w.isPrivileged || t.locks.MayLock(waiter, g.path)
}

// RecordTransition updates the shard, if any, whose lock has changed.
func (t *Table) RecordTransition(change locks.Transition) {
	c, eventType, cause := change.Claim, change.EventType, change.Cause
	g, index := t.findClaimedShard(c)
	if g == nil {
		return
	}
	w := t.findClaimant(g, index, c)
	switch eventType { //nolint:exhaustive // A claim has only these events.
	case wire.Event_LOCK_ACQUIRED:
		t.tx.AppendGroupFields(index, g.ShardCount, t.getClaimantName(w, c), t.locks.GetValue(c))
	case wire.Event_LOCK_RELEASED:
		t.tx.AppendGroupFields(index, g.ShardCount, "", nil)
	}
	if eventType == wire.Event_LOCK_RELEASED || eventType == wire.Event_WAITER_REMOVED {
		t.refreshShard(g, index, c.Lock, c)
		if w != nil {
			t.removeWorkerClaim(w, index, c, cause)
		}
		return
	}
	t.refreshShard(g, index, c.Lock, nil)
	if w != nil {
		w.addClaim(index, c)
		if c.Sequencer != 0 {
			t.setPreparation(g, index, preparation{})
			t.announceGrant(w, index, c.Sequencer, cause)
		}
	}
}

// FindCause returns the reason of a move if the requested transition belongs to one.
func (t *Table) FindCause(requested locks.Transition) wire.Event_Cause {
	switch requested.EventType { //nolint:exhaustive // Only these events are in the history of a lock.
	case wire.Event_LOCK_ACQUIRED:
		return t.grantReason
	case wire.Event_LOCK_RELEASED:
		if g, index := t.findClaimedShard(requested.Claim); g != nil {
			return g.grants[index].RevocationReason
		}
	}
	return wire.Event_REQUESTED
}

// announceGrant only revokes a shard that was removed or disabled since w was queued for it, so that w never serves it.
func (t *Table) announceGrant(w *worker, index uint32, sequencer uint64, cause wire.Event_Cause) {
	switch {
	case index >= w.group.ShardCount:
		t.recordRevocation(w, index, sequencer, wire.Event_GROUP_RESIZED)
	case w.group.shardSettings[index].IsDisabled && t.tx.HasFormat5():
		t.recordRevocation(w, index, sequencer, wire.Event_SHARD_DISABLED)
	default:
		t.emitWorkerEvent(wire.Event_SHARD_GRANTED, cause, w, index, sequencer)
		return
	}
	t.writeGroup(w.group)
}

// findClaimant takes a claim on the shard with index. It returns nil unless the session of c is a worker of g.
func (t *Table) findClaimant(g *group, index uint32, c *locks.Claim) *worker {
	switch claims := g.getClaims(index); {
	case claims.owner != nil && claims.owner.session == c.Session:
		return claims.owner
	case claims.successor != nil && claims.successor.session == c.Session:
		return claims.successor
	default:
		return g.findWorker(t.sessions.Get(c.Session).ID)
	}
}

// getClaimantName takes the result of findClaimant for c.
func (t *Table) getClaimantName(w *worker, c *locks.Claim) string {
	if w != nil {
		return w.name
	}
	return string(t.sessions.GetName(t.sessions.Get(c.Session)))
}

// addClaim records a new claim, or the grant of a waiter.
func (w *worker) addClaim(index uint32, c *locks.Claim) {
	claims := w.group.getClaims(index)
	if claims.successor == w {
		claims.successor = nil
	} else {
		w.claimCount++
		w.group.blocks[index/ShardsPerBlock].workerClaimCount++
	}
	if c.Sequencer == 0 {
		claims.successor = w
	} else {
		w.heldCount++
		claims.owner, claims.sequencer = w, c.Sequencer
	}
	w.group.setClaims(index, claims)
}

func (t *Table) removeWorkerClaim(w *worker, index uint32, c *locks.Claim, cause wire.Event_Cause) {
	claims := w.group.getClaims(index)
	if c.Sequencer == 0 {
		claims.successor = nil
		w.group.setClaims(index, claims)
		t.cancelPreparation(w, index, cause)
	} else {
		w.heldCount--
		claims.owner, claims.sequencer = nil, 0
		w.group.setClaims(index, claims)
		t.setGrantStatus(w.group, index, grantStatus{})
	}
	w.claimCount--
	w.group.blocks[index/ShardsPerBlock].workerClaimCount--
	w.group.trimBlocks()
	if w.claimCount == 0 && w.isLeaving {
		if cause.IsMoveReason() {
			cause = wire.Event_REQUESTED
		}
		t.deleteWorker(w, cause)
	}
}

// refreshShard derives the bits of a shard from its lock r, which may be slab.None, without the claim removed.
func (t *Table) refreshShard(g *group, index uint32, r slab.Reference, removed *locks.Claim) {
	if r == slab.None || index >= g.getIndexLimit() {
		return
	}
	block, bit := &g.blocks[index/ShardsPerBlock], getShardBit(index)
	block.held, block.external = block.held&^bit, block.external&^bit
	// Holders come first, and at most two claims belong to workers.
	for c := range t.locks.IterateLockClaims(r) {
		if c != removed {
			block.held |= bit * codec.EncodeBool(c.Sequencer != 0)
			block.external |= bit * codec.EncodeBool(t.findClaimant(g, index, c) == nil)
		}
		if block.external&bit != 0 {
			break
		}
	}
	t.markShardChanged(g, index)
}

// ScanNewShards looks for the claims that preceded the creation or the growth of a group.
// It also reserves their blocks, so that an entry allocates none for a size that one of its later commands replaces.
func (t *Table) ScanNewShards() {
	for _, g := range t.unscanned {
		t.reserveBlocks(g, g.ShardCount)
	}
	for budget := maxScannedShardsPerEntry; budget > 0 && len(t.unscanned) > 0; {
		g := t.unscanned[0]
		if t.tx.Header.ClaimCount == 0 {
			g.scannedCount = g.ShardCount
		}
		for ; budget > 0 && g.scannedCount < g.ShardCount; g.scannedCount, budget = g.scannedCount+1, budget-1 {
			t.refreshShard(g, g.scannedCount, t.findShardLock(g, g.scannedCount), nil)
		}
		if g.scannedCount >= g.ShardCount {
			t.unscanned = t.unscanned[1:]
			t.markChanged(g)
		}
	}
}

func (t *Table) findShardLock(g *group, index uint32) slab.Reference {
	return t.locks.Find(wire.GetShardPath(g.path, index))
}

// findShardHolder returns the first holder of a shard's lock, or nil.
func (t *Table) findShardHolder(g *group, index uint32) *locks.Claim {
	return t.locks.FindFirstHolder(t.findShardLock(g, index))
}

func (t *Table) emitWorkerEvent(
	eventType wire.Event_Type, cause wire.Event_Cause, w *worker, index uint32, sequencer uint64,
) {
	if t.eventWorker != w {
		t.eventWorker, t.eventPath = w, wire.AppendWorkerPath(t.eventPath[:0], w.group.path, w.sessionID)
	}
	t.tx.EmitLockEvent(eventType, cause, t.eventPath, sequencer, w.sessionID, wire.LockMode_EXCLUSIVE)
	if eventType == wire.Event_WORKER_JOINED {
		t.tx.AppendGroupFields(index, w.group.ShardCount, w.name, []byte(w.value))
	} else {
		t.tx.AppendGroupFields(index, w.group.ShardCount, "", nil)
	}
}

func (t *Table) emitGroupChange(g *group) {
	path := []byte(g.path + wire.ShardsDirectory)
	t.tx.EmitLockEvent(wire.Event_GROUP_CHANGED, wire.Event_REQUESTED, path, 0, 0, wire.LockMode_EXCLUSIVE)
	t.tx.AppendGroupFields(0, g.ShardCount, "", nil)
}
