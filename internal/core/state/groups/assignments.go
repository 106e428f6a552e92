package groups

import (
	"slices"

	"github.com/rookline/lockcell/internal/base/defect"
	"github.com/rookline/lockcell/internal/protocol/wire"
)

// assignShards trusts nothing in request: the planner may have read an older state, or belong to a deposed primary.
func (t *Table) assignShards(request *wire.AssignShards) *wire.Error {
	g, err := t.findGroup(request.Path)
	if err != nil {
		return err
	}
	if request.Epoch != g.epoch {
		return wire.NewError(wire.Code_FAILED_PRECONDITION, "the plan has epoch %d, but shard group %q has %d",
			request.Epoch, g.path, g.epoch)
	}
	t.reserveBlocks(g, g.ShardCount)
	hasEffect := false
	for assignments := range slices.Chunk(request.Assignments, assignmentsPerPrefetch) {
		t.prefetchAssignments(g, assignments)
		for _, assignment := range assignments {
			hasEffect = t.assignShard(g, assignment) || hasEffect
		}
	}
	if !hasEffect {
		return wire.NewError(wire.Code_FAILED_PRECONDITION, "none of the %d assignments applies to shard group %q",
			len(request.Assignments), g.path)
	}
	g.epoch = t.tx.Header.Index
	t.writeGroup(g)
	return nil
}

func (t *Table) assignShard(g *group, assignment *wire.ShardAssignment) (hasEffect bool) {
	owner, sequencer := t.findShardOwner(g, assignment.Index)
	if sequencer != assignment.Sequencer {
		return false
	}
	switch assignment.Action {
	case wire.ShardAssignment_MOVE, wire.ShardAssignment_PREPARE:
		return t.replaceSuccessor(g, owner, assignment)
	case wire.ShardAssignment_FORGET_FAILURES:
		return t.forgetShardFailure(g, assignment.Index)
	default:
		return t.resolvePreparation(g, owner, assignment)
	}
}

// replaceSuccessor executes the actions MOVE and PREPARE. owner may be nil.
func (t *Table) replaceSuccessor(g *group, owner *worker, assignment *wire.ShardAssignment) (hasEffect bool) {
	index, isPreparation := assignment.Index, assignment.Action == wire.ShardAssignment_PREPARE
	previous, target := g.getClaims(index).successor, g.findWorker(assignment.SessionId)
	if assignment.SessionId != 0 &&
		(target == nil || target == owner || target == previous || !t.canReceiveShard(target, index)) {
		return false
	}
	if isPreparation && (target == nil || owner == nil || g.grants[index].IsRevoked) {
		return false
	}
	if previous != nil {
		t.removeSuccessor(g, index)
	}
	if target != nil {
		acquire := &wire.Acquire{Path: wire.GetShardPath(g.path, index), Value: []byte(target.value)}
		t.grantReason = assignment.Reason
		t.locks.AddClaim(t.locks.Find(acquire.Path), target.session, acquire, 0, false)
		t.grantReason = wire.Event_REQUESTED
	}
	if isPreparation {
		t.beginPreparation(target, index, assignment.Reason)
		return true
	}
	return t.revokeShard(owner, index, assignment.Sequencer, assignment.Reason) || previous != nil || target != nil
}

// removeSuccessor requires that the shard has one.
func (t *Table) removeSuccessor(g *group, index uint32) {
	waiter, _ := t.locks.FindClaim(t.findShardLock(g, index), g.getClaims(index).successor.session)
	t.locks.RemoveClaim(waiter, wire.Event_ACQUIRE_CANCELLED)
}

// findShardOwner returns the sequencer of a shard's holder, or 0, and the holder if it is a worker.
func (t *Table) findShardOwner(g *group, index uint32) (owner *worker, sequencer uint64) {
	if claims := g.getClaims(index); claims.owner != nil {
		return claims.owner, claims.sequencer
	}
	if holder := t.findShardHolder(g, index); holder != nil {
		return nil, holder.Sequencer
	}
	return nil, 0
}

func (t *Table) canReceiveShard(w *worker, index uint32) bool {
	g, s := w.group, t.sessions.Get(w.session)
	return index < g.ShardCount && !g.shardSettings[index].IsDisabled &&
		t.sessions.IsAlive(s) && !s.IsRevoked && !w.isLeaving && !t.newCordonCheck(g, t.acl.GetPending())(w) &&
		(w.claimCount < t.getShardLimit(g) || g.pins[index] == w.name) &&
		!t.tx.IsRefusingAcquires() && t.locks.CheckClaimQuota(s) == nil
}

// revokeShard asks owner, which may be nil, to release its grant, unless it has been asked.
func (t *Table) revokeShard(owner *worker, index uint32, sequencer uint64, reason wire.Event_Cause) (hasEffect bool) {
	if owner == nil || owner.group.grants[index].IsRevoked {
		return false
	}
	t.recordRevocation(owner, index, sequencer, reason)
	if defect.IsEnabled(defect.TakeRevokedShard) {
		holder, _ := t.findWorkerGrant(owner, index, sequencer)
		t.locks.RemoveClaim(holder, wire.Event_REQUESTED)
	}
	return true
}

func (t *Table) recordRevocation(owner *worker, index uint32, sequencer uint64, reason wire.Event_Cause) {
	g, status := owner.group, grantStatus{IsRevoked: true, RevokedAt: t.tx.Header.LeaseClock}
	if t.tx.HasFormat4() {
		status.RevocationReason, status.FailedUntil = reason, g.grants[index].FailedUntil
	}
	t.setGrantStatus(g, index, status)
	g.moveCount++
	t.emitWorkerEvent(wire.Event_SHARD_REVOKED, status.RevocationReason, owner, index, sequencer)
}
