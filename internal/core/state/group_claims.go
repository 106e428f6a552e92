package state

import (
	"github.com/rookline/lockcell/internal/protocol/wire"
)

const (
	// hasGroupFields is set in the stored type of an event that ends with the fields of wire.GroupEvent.
	hasGroupFields = 0x40
	// maxScannedShardsPerEntry bounds the lookups in memory with which one entry indexes new shards.
	maxScannedShardsPerEntry = 32768
)

// trackShardClaim follows the lock event of c, which starts at m.events.data[eventStart]. A claim that is being
// removed is still in its queue.
func (m *Machine) trackShardClaim(eventStart int, eventType wire.Event_Type, c *claim, cause wire.Event_Cause) {
	g, index := m.groups.findShard(m.locks.getPath(c.lock))
	if g == nil {
		return
	}
	w := m.findClaimant(g, c)
	switch eventType { //nolint:exhaustive // A claim has only these events.
	case wire.Event_LOCK_ACQUIRED:
		m.appendGroupFields(eventStart, g, index, m.getClaimantName(w, c), m.locks.text.get(c.value))
	case wire.Event_LOCK_RELEASED:
		m.appendGroupFields(eventStart, g, index, "", nil)
	}
	if eventType == wire.Event_LOCK_RELEASED || eventType == wire.Event_WAITER_REMOVED {
		if m.refreshShard(g, index, c.lock, c); w != nil {
			m.removeWorkerClaim(w, index, c, cause)
		}
		return
	}
	if m.refreshShard(g, index, c.lock, nil); w != nil {
		if w.addClaim(index, c); c.sequencer != 0 {
			m.setPreparation(g, index, preparation{})
			m.announceGrant(w, index, c.sequencer, cause)
		}
	}
}

// findMoveReason returns the cause of a requested lock event of c, which is the reason of a move if c belongs to one.
func (m *Machine) findMoveReason(eventType wire.Event_Type, c *claim) wire.Event_Cause {
	switch eventType { //nolint:exhaustive // Only these events are in the history of a lock.
	case wire.Event_LOCK_ACQUIRED:
		return m.groups.grantReason
	case wire.Event_LOCK_RELEASED:
		if g, index := m.groups.findShard(m.locks.getPath(c.lock)); g != nil {
			return g.grants[index].RevocationReason
		}
	}
	return wire.Event_REQUESTED
}

// announceGrant only revokes a shard that was removed or disabled since w was queued for it, so that w never serves it.
func (m *Machine) announceGrant(w *worker, index uint32, sequencer uint64, cause wire.Event_Cause) {
	switch {
	case index >= w.group.ShardCount:
		m.recordRevocation(w, index, sequencer, wire.Event_GROUP_RESIZED)
	case w.group.shardSettings[index].IsDisabled && m.hasFormat5():
		m.recordRevocation(w, index, sequencer, wire.Event_SHARD_DISABLED)
	default:
		m.emitWorkerEvent(wire.Event_SHARD_GRANTED, cause, w, index, sequencer)
		return
	}
	m.writeGroup(w.group)
}

// findClaimant returns nil unless the session of c is a worker of g.
func (m *Machine) findClaimant(g *group, c *claim) *worker {
	return g.findWorker(m.sessions.get(c.session).id)
}

// getClaimantName takes the result of findClaimant for c.
func (m *Machine) getClaimantName(w *worker, c *claim) string {
	if w != nil {
		return w.name
	}
	return string(m.sessions.text.get(m.sessions.get(c.session).name))
}

// addClaim records a new claim, or the grant of a waiter.
func (w *worker) addClaim(index uint32, c *claim) {
	if w.group.successors[index] == w {
		delete(w.group.successors, index)
	} else {
		w.claimCount++
		w.group.blocks[index/shardsPerBlock].workerClaimCount++
	}
	if c.sequencer == 0 {
		w.group.successors[index] = w
	} else {
		w.heldCount++
	}
}

func (m *Machine) removeWorkerClaim(w *worker, index uint32, c *claim, cause wire.Event_Cause) {
	if c.sequencer == 0 {
		delete(w.group.successors, index)
		m.cancelPreparation(w, index, cause)
	} else {
		w.heldCount--
		m.setGrantStatus(w.group, index, grantStatus{})
	}
	w.claimCount--
	w.group.blocks[index/shardsPerBlock].workerClaimCount--
	w.group.trimBlocks()
	if w.claimCount == 0 && w.isLeaving {
		if cause.IsMoveReason() {
			cause = wire.Event_REQUESTED
		}
		m.deleteWorker(w, cause)
	}
}

// refreshShard derives the bits of a shard from its lock r, which may be none, without the claim removed.
func (m *Machine) refreshShard(g *group, index uint32, r reference, removed *claim) {
	if r == none || index >= g.getIndexLimit() {
		return
	}
	block, bit := &g.blocks[index/shardsPerBlock], uint64(1)<<(index%shardsPerBlock)
	block.held, block.external = block.held&^bit, block.external&^bit
	// Holders come first, and at most two claims belong to workers.
	for current := m.locks.get(r).claims.first; current != none && block.external&bit == 0; current = m.locks.getLockLinks(current).next {
		if c := m.locks.claims.get(current); c != removed {
			block.held |= bit * encodeBool(c.sequencer != 0)
			block.external |= bit * encodeBool(m.findClaimant(g, c) == nil)
		}
	}
	m.groups.markShardChanged(g, index)
}

// scanNewShards looks for the claims that preceded the creation or the growth of a group.
// It also reserves their blocks, so that an entry allocates none for a size that one of its later commands replaces.
func (m *Machine) scanNewShards() {
	for _, g := range m.groups.unscanned {
		m.groups.reserveBlocks(g, g.ShardCount)
	}
	for budget := maxScannedShardsPerEntry; budget > 0 && len(m.groups.unscanned) > 0; {
		g := m.groups.unscanned[0]
		if m.header.ClaimCount == 0 {
			g.scannedCount = g.ShardCount
		}
		for ; budget > 0 && g.scannedCount < g.ShardCount; g.scannedCount, budget = g.scannedCount+1, budget-1 {
			m.refreshShard(g, g.scannedCount, m.findShardLock(g, g.scannedCount), nil)
		}
		if g.scannedCount >= g.ShardCount {
			m.groups.unscanned = m.groups.unscanned[1:]
			m.groups.markChanged(g)
		}
	}
}

func (m *Machine) findShardLock(g *group, index uint32) reference {
	return m.locks.find(wire.GetShardPath(g.path, index))
}

// findShardHolder returns the first holder of a shard's lock, or nil.
func (m *Machine) findShardHolder(g *group, index uint32) *claim {
	if r := m.findShardLock(g, index); r != none {
		if holder := m.locks.get(r).getFirstHolder(); holder != none {
			return m.locks.claims.get(holder)
		}
	}
	return nil
}

func (m *Machine) emitWorkerEvent(eventType wire.Event_Type, cause wire.Event_Cause, w *worker, index uint32, sequencer uint64) {
	start := m.beginGroupEvent(eventType, cause, wire.GetWorkerPath(w.group.path, w.sessionID), sequencer, w.sessionID)
	if eventType == wire.Event_WORKER_JOINED {
		m.appendGroupFields(start, w.group, index, w.name, []byte(w.value))
	} else {
		m.appendGroupFields(start, w.group, index, "", nil)
	}
}

func (m *Machine) emitGroupChange(g *group) {
	m.appendGroupFields(m.beginGroupEvent(wire.Event_GROUP_CHANGED, wire.Event_REQUESTED, g.path+wire.ShardsDirectory, 0, 0), g, 0, "", nil)
}

// beginGroupEvent appends the fields of a lock event, and returns their offset in m.events.data.
func (m *Machine) beginGroupEvent(eventType wire.Event_Type, cause wire.Event_Cause, path string, sequencer, sessionID uint64) int {
	start := len(m.events.data)
	m.beginEvent(eventType, cause)
	m.events.data = appendNumbers(appendBytes(m.events.data, path), sequencer, sessionID, uint64(wire.LockMode_EXCLUSIVE))
	return start
}

func (m *Machine) appendGroupFields(eventStart int, g *group, index uint32, workerName string, value []byte) {
	m.events.data[eventStart] |= hasGroupFields
	m.events.data = appendBytes(appendBytes(appendNumbers(m.events.data, uint64(index), uint64(g.ShardCount)), workerName), value)
}

// decodeGroupFields follows the other fields of event.
func decodeGroupFields(event *wire.Event, record *decoder) {
	if event.Type&hasGroupFields != 0 {
		event.Type &^= hasGroupFields
		event.Group = &wire.GroupEvent{
			Index: uint32(record.readNumber()), ShardCount: uint32(record.readNumber()),
			WorkerName: string(record.readBytes()), Value: append([]byte(nil), record.readBytes()...),
		}
	}
}
