package planner

import (
	"math"
	"slices"
	"time"

	"github.com/rookline/lockcell/internal/core/state/slab"
	"github.com/rookline/lockcell/internal/protocol/wire"
)

// round makes the assignments of one or more commands. It changes no part of the group, which follows only the state machine.
type round struct {
	*group
	workers []worker
	// workerByID refers to the workers by their index plus one. The first lookup builds it, and sessionIDs, which
	// fits the CPU's cache.
	workerByID slab.Index
	sessionIDs []uint64
	// These hold group.flagged and group.irregular in order.
	flaggedShards    []flaggedShard
	irregularIndexes []uint32
	assignments      []*wire.ShardAssignment
	// revocations end the prepared moves. They follow the other assignments, because Plan paces them.
	revocations []*wire.ShardAssignment
	// The round may make budget more assignments, start moveBudget more moves and add claimBudget more claims.
	budget, moveBudget, claimBudget int
	// failedShardCount counts the shards for which hasFailed is true.
	failedShardCount int
	// decided holds the shards that have an assignment in this round, or an effective pin.
	decided shardSet
	// isWithholding says that a starting group has left shards for the workers that are yet to join.
	isWithholding bool
}

// assignmentsPerWorker spreads the cost of a round, which visits every worker, over enough assignments. It also is how
// many shards of a large backlog reach a worker in one packet.
const assignmentsPerWorker = 8

// planRound returns the most urgent assignments first. Their limit is minBudget, or more in a large group.
func planRound(g *group, minBudget int) []*wire.ShardAssignment {
	r := newRound(g, minBudget)
	for _, step := range []func(){
		r.resolvePreparations, r.applyPins, r.assignUnowned, r.evictIneligible, r.prepareForCrashes,
		r.revokeSurplus, r.moveFailed, r.enforceShardLimit, r.queueBehindExternalHolders, r.rebalance, r.forgetFailures,
	} {
		if stepStart := len(r.assignments); r.budget > 0 {
			step()
			groupByReceiver(r.assignments[stepStart:])
		}
	}
	return append(r.assignments, r.revocations...)
}

// groupByReceiver puts the assignments of each worker into one command, if they need several commands in all. The
// workers keep the order of their first assignments, so adjacent ones get adjacent shards, which share cache lines.
func groupByReceiver(assignments []*wire.ShardAssignment) {
	if len(assignments) <= MaxAssignmentsPerPlan {
		return
	}
	// This is a counting sort, whose key is the position of a receiver's first assignment.
	keyByReceiver, keys, offsets := map[uint64]int{}, make([]int, len(assignments)), make([]int, len(assignments)+1)
	for position, assignment := range assignments {
		key, isKnown := keyByReceiver[assignment.SessionId]
		if !isKnown {
			key, keyByReceiver[assignment.SessionId] = position, position
		}
		keys[position] = key
		offsets[key+1]++
	}
	for key := range assignments {
		offsets[key+1] += offsets[key]
	}
	for position, assignment := range slices.Clone(assignments) {
		assignments[offsets[keys[position]]] = assignment
		offsets[keys[position]]++
	}
}

func newRound(g *group, minBudget int) *round {
	g.workerBuffer = slices.Grow(g.workerBuffer[:0], len(g.Workers))
	r := &round{
		group: g, workers: g.workerBuffer[:len(g.Workers)], irregularIndexes: g.irregular.listIndexes(),
		moveBudget: int(g.GetMoveLimit()), claimBudget: g.FreeClaimCount,
	}
	r.flaggedShards = r.listFlaggedShards()
	// A backlog fills the last command too, so the next round follows without a pause.
	furtherCommandCount := (assignmentsPerWorker*len(r.workers) + len(r.flaggedShards)) / MaxAssignmentsPerPlan
	r.budget = minBudget + furtherCommandCount*MaxAssignmentsPerPlan
	r.initializeWorkers()
	for flagged, s := range r.iterateFlaggedShards() {
		if s.IsStuck(g.LeaseClock, g.ReleaseTimeout) {
			owner := r.getWorker(flagged.owner)
			owner.health = max(owner.health, unresponsive)
		} else if s.IsRevoked || s.isPreparing() && s.Preparation.Reason != wire.Event_WORKER_UNRESPONSIVE {
			r.moveBudget--
		}
		if s.set.kind == active {
			r.updateAssignee(flagged, s)
		}
	}
	return r
}

// updateAssignee records what a flagged shard shows about the health of its assignee.
func (r *round) updateAssignee(flagged flaggedShard, s *shard) {
	reference := flagged.owner
	if s.getAssignee() == s.Successor {
		reference = flagged.successor
	}
	assignee := r.getWorker(reference)
	if s.Successor != 0 || r.isUnconfirmed(s) {
		assignee.unconfirmedCount++
	}
	assignee.retriedLoad += r.getRetriedLoad(s)
	assignee.hasFailureRecords = assignee.hasFailureRecords || s.Failure.ExpiresAt != 0
	if r.hasFailed(s) {
		r.failedShardCount++
		r.getWorker(flagged.owner).isOnProbation = true
		if s.Successor == 0 {
			assignee.failedCount++
		}
	}
}

// findCrashLoops returns the hashes of the names and hosts of which a worker has stopped renewing, although it is itself
// a restart or had only just joined.
func (r *round) findCrashLoops() map[uint64]bool {
	hashes := map[uint64]bool{}
	for index := range r.Workers {
		if w := &r.Workers[index]; w.IsUnresponsive && (w.IsInCrashBackoff || w.RenewedAt <= w.JoinedAt) {
			hashes[w.NameHash], hashes[w.HostHash] = true, w.HostHash != 0
		}
	}
	return hashes
}

func (r *round) initializeWorkers() {
	crashLoopHashes := r.findCrashLoops()
	totalWeight, establishedWeight, totalCost := 0, 0, int(r.ShardCount)+r.totalExtraCost
	var newestJoinedAt time.Duration
	for index := range r.workers {
		w := &r.workers[index]
		*w = worker{WorkerView: &r.Workers[index]}
		w.candidates = r.sets[setKey{w.SessionID, active}]
		w.shardCount, w.load = len(w.candidates), len(w.candidates)+r.extraCosts[w.SessionID]
		w.isLooping = w.IsNew && (crashLoopHashes[w.NameHash] || crashLoopHashes[w.HostHash])
		w.health, w.capacity = w.classifyHealth(), min(r.ShardLimit-w.ClaimCount, w.FreeClaimCount)
		newestJoinedAt = max(newestJoinedAt, w.JoinedAt)
		if w.FailingUntil != 0 {
			w.isOnProbation = r.LeaseClock < w.FailingUntil+probationPeriod
			w.isInTrial = r.LeaseClock < w.FailingUntil+trialPeriod && !w.IsFailing && !w.HasFailedOnlyToPrepare
		}
		// A crash loop leaves a dead session for each restart within the lease. If those had shares, the healthy
		// workers would rank below them.
		if w.health <= failing && !w.isLooping {
			totalWeight += w.Weight
			if !w.IsInCrashBackoff || !w.IsNew {
				establishedWeight += w.Weight
			}
		}
	}
	for index := range r.workers {
		w := &r.workers[index]
		w.share = totalCost * w.Weight / max(totalWeight, 1)
		w.maxPreferredLoad = max(maxPreferredShares*totalCost*w.Weight/max(totalWeight, 1), 1)
		w.maxDrainedLoad = max(maxPreferredShares*totalCost*w.Weight/max(establishedWeight, 1), 1)
		w.generation = uint32(min((newestJoinedAt-w.JoinedAt)/max(r.RebalanceDelay, 1), math.MaxUint32))
	}
}

// findWorker returns a worker outside the group if there is none with sessionID, such as for 0.
func (r *round) findWorker(sessionID uint64) *worker {
	return r.getWorker(r.findWorkerReference(sessionID))
}

func (r *round) findWorkerReference(sessionID uint64) slab.Reference {
	if cap(r.workerByID) == 0 {
		r.sessionIDs = make([]uint64, len(r.Workers))
		r.workerByID = slab.BuildIndex(len(r.Workers), func(reference slab.Reference) (uint32, bool) {
			r.sessionIDs[reference-1] = r.Workers[reference-1].SessionID
			return slab.HashKey(r.sessionIDs[reference-1]), true
		})
	}
	return r.workerByID.Find(slab.HashKey(sessionID), func(reference slab.Reference) bool {
		return r.sessionIDs[reference-1] == sessionID
	})
}

// getWorker returns a worker outside the group for slab.None.
func (r *round) getWorker(reference slab.Reference) *worker {
	if reference == slab.None {
		return &worker{WorkerView: &absentWorker}
	}
	return &r.workers[reference-1]
}

func (r *round) addAssignment(assignment *wire.ShardAssignment) {
	assignment.Sequencer = r.getShard(assignment.Index).Sequencer
	r.assignments = append(r.assignments, assignment)
	r.decided.add(assignment.Index)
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
		r.addShard(receiver, s)
		receiver.unconfirmedCount++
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
	r.removeShard(donor, r.getShard(index))
	r.assign(index, receiver, reason)
}

func (r *round) canDecide(index uint32) bool { return r.budget > 0 && !r.decided.contains(index) }

// canMove reports whether the budgets allow an assignment of the shard that is subject to MaxConcurrentMoves.
func (r *round) canMove(index uint32) bool {
	return r.canDecide(index) && (r.moveBudget > 0 || !r.revocable.contains(index))
}

func (r *round) newReceiverHeap(getPriority func(*worker) priority, worstHealth health) *workerHeap {
	return newWorkerHeap(r.workers, getPriority, func(w *worker) bool { return w.health <= worstHealth })
}

// popReceiver removes the best worker that can take a shard from receivers, or returns nil. A session has only one
// claim on a lock, so the owner cannot be its own successor. The worker on which the shard has just failed is the last
// choice of its rank.
func (r *round) popReceiver(receivers *workerHeap, index uint32) *worker {
	s := r.getShard(index)
	best := r.popReceiverExcept(receivers, func(w *worker) bool { return w.SessionID == s.Owner })
	if best == nil || best.SessionID != s.Failure.GetWorkerID() || !r.isUnconfirmed(s) {
		return best
	}
	other := r.popRetryReceiver(receivers, index)
	if other != nil && other.getRank(other.maxPreferredLoad) <= best.getRank(best.maxPreferredLoad) {
		best, other = other, best
	}
	receivers.push(other)
	return best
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
