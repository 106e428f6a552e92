package planner

import (
	"cmp"
	"slices"

	"github.com/rookline/lockcell/internal/protocol/wire"
)

// maxRebalancePeriods bounds, in units of RebalanceDelay, how long changes of membership keep a worker from its share.
const maxRebalancePeriods = 12

// rebalance waits while the membership is changing, or is about to because a worker has stopped renewing. The shards of
// a worker that leaves meanwhile then go to the worker that has replaced it, and no others move.
func (r *round) rebalance() {
	if r.isWithholding {
		return
	}
	isSettled := r.LeaseClock >= r.MembershipChangedAt+r.RebalanceDelay &&
		!slices.ContainsFunc(r.workers, func(w worker) bool { return w.IsUnresponsive && w.ClaimCount > 0 })
	for index := range r.workers {
		w := &r.workers[index]
		w.load -= w.retriedLoad // No later step uses the load.
		// A preparation does not show that handlers have stopped failing, so one shard tests that.
		if w.isOnProbation && !w.HasFailedOnlyToPrepare && !w.isProven() {
			w.capacity = min(w.capacity, 1-w.shardCount)
		}
	}
	receivers := newWorkerHeap(r.workers, getReceiverPriority, func(w *worker) bool {
		isDue := isSettled || r.LeaseClock >= w.JoinedAt+maxRebalancePeriods*r.RebalanceDelay
		return w.health == healthy && w.capacity > 0 && isDue
	})
	if receivers.Len() > 0 {
		r.balance(r.newDonorHeap(receivers.peek()), receivers)
	}
}

// newDonorHeap returns copies of the workers, because a worker can be in both heaps, and its load changes in only one
// role.
func (r *round) newDonorHeap(bestReceiver *worker) *workerHeap {
	var donors []worker
	for index := range r.workers {
		w := &r.workers[index]
		if w.health > failing || !improvesBalance(w, bestReceiver, 1) {
			continue
		}
		if w.hasFailureRecords { // Those shards are given last, because the receiver may be where they have failed.
			w.candidates = slices.SortedStableFunc(slices.Values(w.candidates), func(a, b uint32) int {
				return cmp.Compare(r.getShard(b).Failure.ExpiresAt, r.getShard(a).Failure.ExpiresAt)
			})
		}
		donors = append(donors, *w)
	}
	return newWorkerHeap(donors, getDonorPriority, func(*worker) bool { return true })
}

// balance moves shards from the most loaded donors to the least loaded receivers.
func (r *round) balance(donors, receivers *workerHeap) {
	for r.budget > 0 && r.moveBudget > 0 && r.claimBudget > 0 && receivers.Len() > 0 {
		donor, receiver := donors.pop(), receivers.peek()
		if donor == nil || !improvesBalance(donor, receiver, 1) {
			return
		}
		index, found := r.takeMovableShard(donor, func(s *shard) bool {
			// The release of a shard that the donor has prepared would grant it to a receiver that has not.
			return s.Owner != receiver.SessionID && s.Preparation.Revision == 0 && !r.isUnconfirmed(s) &&
				improvesBalance(donor, receiver, s.getCost())
		})
		if !found {
			continue
		}
		r.move(index, donor, receivers.pop(), wire.Event_REBALANCE)
		donors.push(donor)
		if receiver.capacity > 0 {
			receivers.push(receiver)
		}
	}
}

// takeMovableShard shortens donor.candidates up to a suitable shard that may move. A shard with an external waiter
// stays, because its release would grant it to that waiter.
func (r *round) takeMovableShard(donor *worker, isSuitable func(*shard) bool) (index uint32, found bool) {
	for len(donor.candidates) > 0 && r.budget > 0 && r.moveBudget > 0 {
		last := len(donor.candidates) - 1
		index, donor.candidates = donor.candidates[last], donor.candidates[:last]
		s := r.getShard(index)
		hasExternalWaiter := s.HasExternalClaim && !s.isHeldExternally()
		if !r.decided.contains(index) && !s.isPreparing() && !hasExternalWaiter && isSuitable(s) {
			return index, true
		}
	}
	return 0, false
}
