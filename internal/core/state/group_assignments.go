package state

import (
	"github.com/rookline/lockcell/internal/base/defect"
	"github.com/rookline/lockcell/internal/protocol/logwire"
	"github.com/rookline/lockcell/internal/protocol/wire"
)

// assignShards trusts nothing in request: the planner may have read an older state, or belong to a deposed primary.
func (m *Machine) assignShards(request *wire.AssignShards) *wire.Error {
	g, err := m.findGroup(request.Path)
	if err != nil {
		return err
	}
	if request.Epoch != g.epoch {
		return wire.NewError(wire.Code_FAILED_PRECONDITION, "the plan has epoch %d, but shard group %q has %d", request.Epoch, g.path, g.epoch)
	}
	m.groups.reserveBlocks(g, g.ShardCount)
	hasEffect := false
	for _, assignment := range request.Assignments {
		hasEffect = m.assignShard(g, assignment) || hasEffect
	}
	if !hasEffect {
		return wire.NewError(wire.Code_FAILED_PRECONDITION, "none of the %d assignments applies to shard group %q", len(request.Assignments), g.path)
	}
	g.epoch = m.header.Index
	m.writeGroup(g)
	return nil
}

func (m *Machine) assignShard(g *group, assignment *wire.ShardAssignment) (hasEffect bool) {
	owner, sequencer := m.findShardOwner(g, assignment.Index)
	if sequencer != assignment.Sequencer {
		return false
	}
	switch assignment.Action {
	case wire.ShardAssignment_MOVE, wire.ShardAssignment_PREPARE:
		return m.replaceSuccessor(g, owner, assignment)
	case wire.ShardAssignment_FORGET_FAILURES:
		return m.forgetShardFailure(g, assignment.Index)
	default:
		return m.resolvePreparation(g, owner, assignment)
	}
}

// replaceSuccessor executes the actions MOVE and PREPARE. owner may be nil.
func (m *Machine) replaceSuccessor(g *group, owner *worker, assignment *wire.ShardAssignment) (hasEffect bool) {
	index, isPreparation := assignment.Index, assignment.Action == wire.ShardAssignment_PREPARE
	previous, target := g.successors[index], g.findWorker(assignment.SessionId)
	if assignment.SessionId != 0 && (target == nil || target == owner || target == previous || !m.canReceiveShard(target, index)) {
		return false
	}
	if isPreparation && (target == nil || owner == nil || g.grants[index].IsRevoked) {
		return false
	}
	if previous != nil {
		m.removeSuccessor(g, index)
	}
	if target != nil {
		acquire := &wire.Acquire{Path: wire.GetShardPath(g.path, index), Value: []byte(target.value)}
		m.groups.grantReason = assignment.Reason
		m.addClaim(m.locks.find(acquire.Path), target.session, acquire, 0, false)
		m.groups.grantReason = wire.Event_REQUESTED
	}
	if isPreparation {
		m.beginPreparation(target, index, assignment.Reason)
		return true
	}
	return m.revokeShard(owner, index, assignment.Sequencer, assignment.Reason) || previous != nil || target != nil
}

// removeSuccessor requires that the shard has one.
func (m *Machine) removeSuccessor(g *group, index uint32) {
	waiter, _ := m.locks.findClaim(m.findShardLock(g, index), g.successors[index].session)
	m.removeClaim(waiter, wire.Event_ACQUIRE_CANCELLED)
}

// findShardOwner returns the sequencer of a shard's holder, or 0, and the holder if it is a worker.
func (m *Machine) findShardOwner(g *group, index uint32) (owner *worker, sequencer uint64) {
	if holder := m.findShardHolder(g, index); holder != nil {
		return m.findClaimant(g, holder), holder.sequencer
	}
	return nil, 0
}

func (m *Machine) canReceiveShard(w *worker, index uint32) bool {
	g, s := w.group, m.sessions.get(w.session)
	return index < g.ShardCount && !g.shardSettings[index].IsDisabled &&
		m.isAlive(s) && !s.isRevoked && !w.isLeaving && !m.newCordonCheck(g, m.pendingACL)(w) &&
		(w.claimCount < m.getShardLimit(g) || g.pins[index] == w.name) &&
		m.diskPressure < logwire.DiskPressure_DISK_PRESSURE_REFUSE_ACQUIRES && m.checkClaimQuota(s) == nil
}

// revokeShard asks owner, which may be nil, to release its grant, unless it has been asked.
func (m *Machine) revokeShard(owner *worker, index uint32, sequencer uint64, reason wire.Event_Cause) (hasEffect bool) {
	if owner == nil || owner.group.grants[index].IsRevoked {
		return false
	}
	m.recordRevocation(owner, index, sequencer, reason)
	if defect.IsEnabled(defect.TakeRevokedShard) {
		holder, _ := m.findWorkerGrant(owner, index, sequencer)
		m.removeClaim(holder, wire.Event_REQUESTED)
	}
	return true
}

func (m *Machine) recordRevocation(owner *worker, index uint32, sequencer uint64, reason wire.Event_Cause) {
	g, status := owner.group, grantStatus{IsRevoked: true, RevokedAt: m.header.LeaseClock}
	if m.hasFormat4() {
		status.RevocationReason, status.FailedUntil = reason, g.grants[index].FailedUntil
	}
	m.setGrantStatus(g, index, status)
	g.moveCount++
	m.emitWorkerEvent(wire.Event_SHARD_REVOKED, status.RevocationReason, owner, index, sequencer)
}
