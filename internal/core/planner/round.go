package planner

import (
	"maps"
	"slices"
	"time"

	"github.com/rookline/lockcell/internal/protocol/wire"
)

// round makes the assignments of one or more commands. It changes no part of the group, which follows only the state machine.
type round struct {
	*group
	workers []worker
	// sessionIDs holds those of workers. A search in it stays in the processor's cache.
	sessionIDs []uint64
	// flaggedIndexes holds group.flagged in order.
	flaggedIndexes []uint32
	assignments    []*wire.ShardAssignment
	// The round may make budget more assignments, start moveBudget more moves and add claimBudget more claims.
	budget, moveBudget, claimBudget int
	// isDecided holds the shards that have an assignment in this round, or an effective pin.
	isDecided map[uint32]bool
	// isWithholding says that a starting group has left shards for the workers that are yet to join.
	isWithholding bool
}

// planRound returns at most budget assignments, the most urgent first.
func planRound(g *group, budget int) []*wire.ShardAssignment {
	r := newRound(g, budget)
	for _, step := range []func(){
		r.resolvePreparations, r.suspendFailing, r.applyPins, r.assignUnowned, r.evictIneligible, r.prepareForCrashes,
		r.revokeSurplus, r.moveFailed, r.enforceShardLimit, r.queueBehindExternalHolders, r.rebalance, r.forgetFailures,
	} {
		if r.budget > 0 {
			step()
		}
	}
	return r.assignments
}

func newRound(g *group, budget int) *round {
	g.workerBuffer = slices.Grow(g.workerBuffer[:0], len(g.Workers))
	r := &round{
		group: g, workers: g.workerBuffer[:len(g.Workers)], flaggedIndexes: slices.Sorted(maps.Keys(g.flagged)),
		budget: budget, moveBudget: int(g.GetMoveLimit()), claimBudget: g.FreeClaimCount,
		isDecided: map[uint32]bool{}, sessionIDs: make([]uint64, len(g.Workers)),
	}
	r.initializeWorkers()
	for _, index := range r.flaggedIndexes {
		s := g.getShard(index)
		if s.IsStuck(g.LeaseClock, g.ReleaseTimeout) {
			owner := r.findWorker(s.Owner)
			owner.health = max(owner.health, unresponsive)
		} else if s.IsRevoked || s.isPreparing() && s.Preparation.Reason != wire.Event_WORKER_UNRESPONSIVE {
			r.moveBudget--
		}
		if s.set.kind == active {
			r.updateAssignee(s)
		}
	}
	return r
}

// updateAssignee records what a flagged shard shows about the health of its assignee.
func (r *round) updateAssignee(s *shard) {
	assignee, reportExpiry := r.findWorker(s.getAssignee()), s.Failure.GetReportExpiry()
	switch {
	case s.Successor != 0 || r.hasFailed(s) || r.hasCurrentReport(s):
		assignee.unprovenCount++
	case assignee.IsFailing && reportExpiry <= r.LeaseClock:
		assignee.recoveredAt = max(assignee.recoveredAt, reportExpiry)
	case assignee.IsFailing && !slices.ContainsFunc(s.Failure.Suspects[:], r.isSuspect):
		// The report of s ceased to count when its worker left, which was no later than MembershipChangedAt.
		assignee.recoveredAt = max(assignee.recoveredAt, r.MembershipChangedAt)
	}
	if r.LeaseClock < s.Failure.UnservedUntil {
		assignee.isRetrying = true
	}
}

// findCrashLoops returns the hashes of the names and hosts of which a restart has itself stopped renewing.
func (r *round) findCrashLoops() map[uint64]bool {
	hashes := map[uint64]bool{}
	for index := range r.Workers {
		if w := &r.Workers[index]; w.IsInCrashBackoff && w.IsUnresponsive {
			hashes[w.NameHash], hashes[w.HostHash] = true, w.HostHash != 0
		}
	}
	return hashes
}

func (r *round) initializeWorkers() {
	crashLoopHashes, restartCounts := r.findCrashLoops(), map[uint64]uint64{}
	totalWeight, totalCost := 0, int(r.ShardCount)+r.totalExtraCost
	var newestJoinedAt time.Duration
	for index := range r.workers {
		w := &r.workers[index]
		*w, r.sessionIDs[index] = worker{WorkerView: &r.Workers[index]}, r.Workers[index].SessionID
		w.candidates = r.sets[setKey{w.SessionID, active}]
		w.shardCount, w.load = len(w.candidates), len(w.candidates)+r.extraCosts[w.SessionID]
		w.health, w.capacity = w.classifyHealth(), min(r.ShardLimit-w.ClaimCount, w.FreeClaimCount)
		newestJoinedAt = max(newestJoinedAt, w.JoinedAt)
		if !w.IsFailing {
			w.recoveredAt = w.FailingUntil
		}
		// The workers that start on a host after a crash need not be restarts of crashed ones, so only names are
		// counted.
		if w.CrashCount > 0 && w.CrashHash == w.NameHash {
			restartCounts[w.CrashHash]++
		}
		if w.hasShare(crashLoopHashes, restartCounts[w.CrashHash]) {
			totalWeight += w.Weight
		}
	}
	for index := range r.workers {
		w := &r.workers[index]
		w.maxPreferredLoad = max(maxPreferredShares*totalCost*w.Weight/max(totalWeight, 1), 1)
		w.generation = int((newestJoinedAt - w.JoinedAt) / max(r.RebalanceDelay, 1))
	}
}

// findWorker returns a worker outside the group if there is none with sessionID, such as for 0.
func (r *round) findWorker(sessionID uint64) *worker {
	index, found := slices.BinarySearch(r.sessionIDs, sessionID)
	if !found {
		return &worker{WorkerView: &absentWorker}
	}
	return &r.workers[index]
}

func (r *round) addAssignment(assignment *wire.ShardAssignment) {
	assignment.Sequencer = r.getShard(assignment.Index).Sequencer
	r.assignments = append(r.assignments, assignment)
	r.isDecided[assignment.Index] = true
	r.budget--
}

// assign gives a shard to receiver or, if that is nil, to nobody.
func (r *round) assign(index uint32, receiver *worker, reason wire.Event_Cause) {
	s := r.getShard(index)
	assignment := &wire.ShardAssignment{Index: index, Reason: reason}
	if receiver != nil {
		assignment.SessionId = receiver.SessionID
		if reason == wire.Event_WORKER_UNRESPONSIVE || r.needsPreparation(s, receiver, reason) {
			assignment.Action = wire.ShardAssignment_PREPARE
		}
		receiver.addShard(s)
		receiver.unprovenCount++
		receiver.capacity--
		r.claimBudget--
	}
	if s.needsRevocation() && reason != wire.Event_WORKER_UNRESPONSIVE {
		r.moveBudget--
	}
	r.addAssignment(assignment)
}

// move is assign for a shard of donor, which must be in no heap.
func (r *round) move(index uint32, donor, receiver *worker, reason wire.Event_Cause) {
	donor.removeShard(r.getShard(index))
	r.assign(index, receiver, reason)
}

func (r *round) canDecide(index uint32) bool { return r.budget > 0 && !r.isDecided[index] }

// canMove reports whether the budgets allow an assignment of the shard that is subject to MaxConcurrentMoves.
func (r *round) canMove(index uint32) bool {
	return r.canDecide(index) && (r.moveBudget > 0 || !r.getShard(index).needsRevocation())
}

func (r *round) newReceiverHeap(compare func(a, b *worker) int, worstHealth health) *workerHeap {
	return newWorkerHeap(r.workers, compare, func(w *worker) bool { return w.health <= worstHealth })
}

// popReceiver removes the best worker that can take a shard from receivers, or returns nil. A session has only one
// claim on a lock, so the owner cannot be its own successor.
func (r *round) popReceiver(receivers *workerHeap, index uint32) *worker {
	return r.popReceiverExcept(receivers, func(w *worker) bool { return w.SessionID == r.getShard(index).Owner })
}

func (r *round) popReceiverExcept(receivers *workerHeap, isExcluded func(*worker) bool) *worker {
	for r.claimBudget > 0 {
		w := receivers.popExcept(isExcluded)
		if w == nil || w.capacity > 0 {
			return w
		}
	}
	return nil
}
