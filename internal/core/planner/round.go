package planner

import (
	"cmp"
	"maps"
	"math"
	"slices"

	"github.com/rookline/lockcell/internal/protocol/wire"
)

// The schedules that wire.GroupSettings describes.
const (
	// A starting group gives a worker initialStartLimit shards for each unit of weight, times startLimitGrowth for
	// each StartDelay that has passed.
	initialStartLimit = 32
	startLimitGrowth  = 4
	// maxRebalancePeriods bounds, in units of RebalanceDelay, how long changes of membership keep a worker from its share.
	maxRebalancePeriods = 12
)

// round makes one command. It changes no part of the group, which follows only the state machine.
type round struct {
	*group
	workers     []worker
	assignments []*wire.ShardAssignment
	// The round may make budget more assignments, moveBudget more revocations and claimBudget more claims.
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
		r.applyPins, r.assignUnowned, r.evictIneligible, r.revokeSurplus, r.moveFailed, r.enforceShardLimit, r.rebalance, r.queueForExternal,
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
		group: g, workers: g.workerBuffer[:len(g.Workers)], isDecided: map[uint32]bool{},
		budget: budget, moveBudget: int(g.MaxConcurrentMoves), claimBudget: g.FreeClaimCount,
	}
	totalWeight := 0
	for index := range r.workers {
		w := &r.workers[index]
		*w = worker{WorkerView: &g.Workers[index]}
		if w.active = g.sets[setKey{w.SessionID, active}]; g.externalClaimCount > 0 {
			w.external = g.sets[setKey{w.SessionID, external}]
		}
		w.health, w.load, w.capacity = w.classifyHealth(), len(w.active), min(g.ShardLimit-w.ClaimCount, w.FreeClaimCount)
		if w.health != ineligible {
			totalWeight += w.Weight
		}
	}
	for index := range r.workers {
		w := &r.workers[index]
		w.maxPreferredLoad = max(maxPreferredShares*int(g.ShardCount)*w.Weight/max(totalWeight, 1), 1)
	}
	for index := range g.flagged {
		if s := &g.shards[index]; s.IsStuck(g.LeaseClock, g.ReleaseTimeout) {
			owner := r.findWorker(s.Owner)
			owner.health = max(owner.health, unresponsive)
		} else if s.IsRevoked {
			r.moveBudget--
		}
	}
	return r
}

// findWorker returns a worker outside the group if there is none with sessionID, such as for 0.
func (r *round) findWorker(sessionID uint64) *worker {
	index, found := slices.BinarySearchFunc(r.workers, sessionID, func(w worker, id uint64) int { return cmp.Compare(w.SessionID, id) })
	if !found {
		return &worker{WorkerView: &absentWorker}
	}
	return &r.workers[index]
}

// assign gives a shard to receiver or, if that is nil, to nobody.
func (r *round) assign(index uint32, receiver *worker) {
	s := &r.shards[index]
	assignment := &wire.ShardAssignment{Index: index, Sequencer: s.Sequencer}
	if receiver != nil {
		assignment.SessionId = receiver.SessionID
		receiver.load++
		receiver.capacity--
		r.claimBudget--
	}
	if s.needsRevocation() {
		r.moveBudget--
	}
	r.assignments, r.isDecided[index] = append(r.assignments, assignment), true
	r.budget--
}

// move is assign for a shard of donor, which must be in no heap.
func (r *round) move(index uint32, donor, receiver *worker) {
	donor.load--
	r.assign(index, receiver)
}

// canMove reports whether the budgets allow an assignment of the shard that is subject to MaxConcurrentMoves.
func (r *round) canMove(index uint32) bool {
	return r.budget > 0 && !r.isDecided[index] && (r.moveBudget > 0 || !r.shards[index].needsRevocation())
}

func (r *round) newReceiverHeap(worstHealth health) *workerHeap {
	return newWorkerHeap(r.workers, compareReceivers, func(w *worker) bool { return w.health <= worstHealth })
}

// popReceiver removes the best worker that can take a shard from receivers, or returns nil. A session has only one
// claim on a lock, so the owner cannot be its own successor.
func (r *round) popReceiver(receivers *workerHeap, index uint32) *worker {
	for s := &r.shards[index]; r.claimBudget > 0; {
		w := receivers.popExcept(s.Owner)
		if w == nil || w.capacity > 0 || s.set.kind == active && r.cancelExternalWait(w) && w.capacity > 0 {
			return w
		}
	}
	return nil
}

// cancelExternalWait frees capacity of w for a shard that it can own now. It leaves the budget for that assignment.
func (r *round) cancelExternalWait(w *worker) bool {
	if len(w.external) == 0 || r.budget <= 1 {
		return false
	}
	r.assign(w.external[0], nil)
	w.external = w.external[1:]
	w.capacity++
	return true
}

// getStartLimit returns the load, for each unit of weight, up to which a worker gets shards that have no owner.
// A group whose shards have external claims is in use, and so is not starting.
func (r *round) getStartLimit() float64 {
	switch {
	case r.LeaseClock >= r.StartEndsAt || r.StartDelay == 0 || r.externalClaimCount > 0:
		return math.Inf(1)
	case r.LeaseClock < r.GrantsBeginAt:
		return 0
	default:
		return initialStartLimit * math.Pow(startLimitGrowth, float64((r.LeaseClock-r.StartedAt)/r.StartDelay))
	}
}

func (r *round) applyPins() {
	if len(r.Pins) == 0 || r.getStartLimit() == 0 {
		return
	}
	newestByName := map[string]*worker{}
	for index := range r.workers {
		if w := &r.workers[index]; w.health != ineligible {
			newestByName[w.Name] = w
		}
	}
	for _, index := range slices.Sorted(maps.Keys(r.Pins)) {
		target, s := newestByName[r.Pins[index]], &r.shards[index]
		assignee := r.findWorker(s.getAssignee())
		if target == nil || s.HasExternalClaim || assignee != target && (target.FreeClaimCount <= 0 || r.claimBudget <= 0) {
			continue
		}
		switch mustMove := assignee.IsLeaving && r.budget > 0; {
		case assignee != target && s.Owner != target.SessionID && (mustMove || r.canMove(index)):
			r.move(index, assignee, target)
		case mustMove: // The target still holds the shard under a revoked grant, so it cannot be queued.
			r.move(index, assignee, nil)
		}
		r.isDecided[index] = true
	}
}

func (r *round) assignUnowned() { r.distribute(r.sets[setKey{kind: active}], r.getStartLimit()) }

// distribute gives shards without an assignee to the best receivers.
func (r *round) distribute(indexes []uint32, startLimit float64) {
	if len(indexes) == 0 {
		return
	}
	receivers := r.newReceiverHeap(unresponsive)
	for _, index := range indexes {
		if r.budget == 0 || r.claimBudget <= 0 || receivers.Len() == 0 {
			return
		}
		if r.isDecided[index] {
			continue
		}
		if w := r.popReceiver(receivers, index); w != nil {
			if r.isWithholding = float64(w.load) >= startLimit*float64(w.Weight); r.isWithholding {
				return
			}
			r.assign(index, w)
			receivers.push(w)
		}
	}
}

// evictIneligible takes every shard from the workers that are leaving or cordoned, even if no other can take it.
func (r *round) evictIneligible() {
	var receivers *workerHeap
	for workerIndex := range r.workers {
		donor := &r.workers[workerIndex]
		if !donor.IsLeaving && !donor.IsCordoned {
			continue
		}
		for _, index := range slices.Concat(donor.active, donor.external) {
			switch {
			case r.budget == 0:
				return
			case r.isDecided[index] || !donor.IsLeaving && !r.canMove(index):
			case r.shards[index].set.kind == external:
				r.assign(index, nil)
			default:
				if receivers == nil {
					receivers = r.newReceiverHeap(unresponsive)
				}
				r.evict(index, donor, receivers)
			}
		}
	}
}

// evict moves a shard to the best of receivers, or else to nobody.
func (r *round) evict(index uint32, donor *worker, receivers *workerHeap) {
	receiver := r.popReceiver(receivers, index)
	r.move(index, donor, receiver)
	receivers.push(receiver)
}

// revokeSurplus proceeds by worker, so that one request can release all the shards of each.
func (r *round) revokeSurplus() {
	for workerIndex := 0; workerIndex < len(r.workers) && r.surplusCount > 0 && r.budget > 0; workerIndex++ {
		indexes := r.sets[setKey{r.workers[workerIndex].SessionID, surplus}]
		for _, index := range indexes[:min(len(indexes), r.budget)] {
			r.assign(index, nil)
		}
	}
}

// moveFailed moves nothing while every worker is failing, as during the outage of a service that all of them need.
func (r *round) moveFailed() {
	var indexes []uint32
	for index := range r.flagged {
		if s := &r.shards[index]; s.needsRevocation() && !s.HasExternalClaim && r.findWorker(s.Owner).IsFailing {
			indexes = append(indexes, index)
		}
	}
	if len(indexes) == 0 {
		return
	}
	slices.Sort(indexes)
	receivers := r.newReceiverHeap(healthy)
	for _, index := range indexes {
		if !r.canMove(index) {
			continue
		}
		receiver := r.popReceiver(receivers, index)
		if receiver == nil || receiver.getRank() != healthy {
			return
		}
		r.move(index, r.findWorker(r.shards[index].Owner), receiver)
		receivers.push(receiver)
	}
}

// enforceShardLimit follows a pin or a lower MaxShardsPerWorker.
func (r *round) enforceShardLimit() {
	var receivers *workerHeap
	for workerIndex := range r.workers {
		for donor := &r.workers[workerIndex]; donor.load > r.ShardLimit; {
			index, found := r.takeMovableShard(&donor.active, 0)
			if !found {
				break
			}
			if receivers == nil {
				receivers = newWorkerHeap(r.workers, compareReceivers, func(w *worker) bool { return w.health != ineligible && w.load < r.ShardLimit })
			}
			r.evict(index, donor, receivers)
		}
	}
}

// takeMovableShard shortens candidates up to a shard that may move to the worker with receiverID. An active shard with
// an external waiter stays, because its release would grant it to that waiter.
func (r *round) takeMovableShard(candidates *[]uint32, receiverID uint64) (index uint32, found bool) {
	for len(*candidates) > 0 && r.budget > 0 && r.moveBudget > 0 {
		last := len(*candidates) - 1
		index, *candidates = (*candidates)[last], (*candidates)[:last]
		if s := &r.shards[index]; !r.isDecided[index] && (s.Owner == 0 || s.Owner != receiverID && !s.HasExternalClaim) {
			return index, true
		}
	}
	return 0, false
}

// rebalance waits while the membership is changing, or is about to because a worker has stopped renewing. The shards of
// a worker that leaves meanwhile then go to the worker that has replaced it, and no others move.
func (r *round) rebalance() {
	if r.isWithholding {
		return
	}
	isSettled := r.LeaseClock >= r.MembershipChangedAt+r.RebalanceDelay &&
		!slices.ContainsFunc(r.workers, func(w worker) bool { return w.isOverdue() && w.load > 0 })
	r.balance(func(w *worker) *[]uint32 { return &w.active }, func(w *worker) bool {
		return isSettled || r.LeaseClock >= w.JoinedAt+maxRebalancePeriods*r.RebalanceDelay
	})
}

// queueForExternal gives each externally held shard a successor, so that it has an owner as soon as it is released.
func (r *round) queueForExternal() {
	if r.externalClaimCount == 0 {
		return
	}
	for index := range r.workers {
		r.workers[index].load += len(r.workers[index].external)
	}
	r.distribute(r.sets[setKey{kind: external}], math.Inf(1))
	r.balance(func(w *worker) *[]uint32 { return &w.external }, func(*worker) bool { return true })
}

// balance moves shards from the candidates of the most loaded workers to the least loaded receivers.
func (r *round) balance(getCandidates func(*worker) *[]uint32, isReceiver func(*worker) bool) {
	receivers := newWorkerHeap(r.workers, compareReceivers, func(w *worker) bool { return w.health == healthy && w.capacity > 0 && isReceiver(w) })
	if receivers.Len() == 0 {
		return
	}
	// The donors are copies, because a worker is in both heaps and its load changes in only one role.
	var candidates []worker
	for index := range r.workers {
		if w := &r.workers[index]; w.health <= failing && improvesBalance(w, receivers.workers[0]) {
			candidates = append(candidates, *w)
		}
	}
	donors := newWorkerHeap(candidates, compareDonors, func(*worker) bool { return true })
	for r.budget > 0 && r.moveBudget > 0 && r.claimBudget > 0 {
		donor, receiver := donors.popExcept(0), receivers.popExcept(0)
		if donor == nil || receiver == nil || !improvesBalance(donor, receiver) {
			return
		}
		if index, found := r.takeMovableShard(getCandidates(donor), receiver.SessionID); found {
			r.move(index, donor, receiver)
			donors.push(donor)
		}
		if receiver.capacity > 0 {
			receivers.push(receiver)
		}
	}
}
