package planner

import (
	"math/rand/v2"
	"slices"

	"github.com/rookline/lockcell/internal/protocol/wire"
)

// hasFailed reports whether the owner of s has reported that it cannot serve s, and has not been asked to release it.
func (r *round) hasFailed(s *shard) bool {
	return s.IsFailed && s.needsRevocation() && r.LeaseClock < s.FailedUntil
}

// isFailing reports whether the failures of s count against itself, and not against workers, and it has not yet
// recovered.
func (r *round) isFailing(s *shard) bool {
	return s.Failure.Backoff != 0 && !s.Failure.HasRecovered(r.LeaseClock)
}

// isInBackoff reports whether s is failing, and must stay without an owner for now.
func (r *round) isInBackoff(s *shard) bool {
	return r.LeaseClock < s.Failure.RetryAt && s.getAssignee() == 0
}

// isSuspect reports whether an element of Failure.Suspects still counts.
func (r *round) isSuspect(sessionID uint64) bool {
	return sessionID != 0 && r.findWorker(sessionID).SessionID != 0
}

// hasCurrentReport reports whether s has a recent failure that its next owner is likely to repeat.
func (r *round) hasCurrentReport(s *shard) bool {
	isEvidence := func(sessionID uint64) bool { return sessionID != r.BadWorkerID && r.isSuspect(sessionID) }
	return r.LeaseClock < s.Failure.GetReportExpiry() &&
		(r.isFailing(s) || slices.ContainsFunc(s.Failure.Suspects[:], isEvidence))
}

// needsProvenReceiver reports whether a failure of s on one more worker would count against s itself.
func (r *round) needsProvenReceiver(s *shard) bool {
	return !slices.ContainsFunc(s.Failure.Suspects[:], func(sessionID uint64) bool { return !r.isSuspect(sessionID) })
}

// chooseRetryReceiver returns best, or exchanges it for one of receivers whose load is about as low. The choice differs
// between the retries of a failing shard, because best usually is a worker that has just lost it. At the longest
// backoff any load qualifies, because the least loaded workers may all be bad, and no failure of this shard counts
// against them.
func (r *round) chooseRetryReceiver(index uint32, best *worker, receivers *workerHeap) *worker {
	s := r.getShard(index)
	draw := rand.NewPCG(uint64(s.Failure.RetryAt), uint64(index)).Uint64()
	receivers.push(best)
	return receivers.removeNext(draw, func(w *worker) bool {
		isAsGood := w.getRank() == best.getRank() &&
			(s.Failure.HasMaxBackoff() || !improvesBalance(w, best, s.getCost()))
		return isAsGood && w.capacity > 0 && w.SessionID != s.Owner
	})
}

// suspendFailing takes the shards that are failing themselves from the owners on which they have failed.
func (r *round) suspendFailing() {
	for _, index := range r.irregularIndexes {
		s := r.getShard(index)
		if r.isFailing(s) && r.hasFailed(s) && s.set.kind == active && r.canDecide(index) {
			r.move(index, r.findWorker(s.getAssignee()), nil, wire.Event_SHARD_FAILED)
		}
	}
}

// moveFailed tries each failed shard on another worker.
//
// In a small group, a few bad shards can make every worker failing. A failing worker that serves another shard is
// therefore tried too, once the rebalance delay has given it time to report all its failures. Nothing moves while every
// worker fails all its shards, as during the outage of a service that they all need.
func (r *round) moveFailed() {
	var receivers *workerHeap
	var moved []*shard
	for _, index := range r.irregularIndexes {
		s := r.getShard(index)
		if !r.hasFailed(s) || s.HasExternalClaim || s.isPreparing() || !r.canMove(index) {
			continue
		}
		if receivers == nil {
			receivers = newWorkerHeap(r.workers, getFailureReceiverPriority, func(w *worker) bool {
				return w.health == healthy || w.health == failing && w.isProven()
			})
		}
		receiver := r.popReceiverExcept(receivers, func(w *worker) bool {
			return w.SessionID == s.Owner || w.IsFailing && slices.Contains(s.Failure.Suspects[:], w.SessionID)
		})
		if r.canTakeFailedShard(receiver, s) {
			moved = append(moved, s)
			r.assign(index, receiver, wire.Event_SHARD_FAILED)
		}
		receivers.push(receiver)
	}
	// An owner may be in receivers, so its load changes only after the last use of that heap.
	for _, s := range moved {
		r.findWorker(s.Owner).removeShard(s)
	}
}

// canTakeFailedShard lets a worker that has recovered since the last report of s wait for the next, because s may have
// recovered with it.
func (r *round) canTakeFailedShard(receiver *worker, s *shard) bool {
	if receiver == nil || s.Failure.ExpiresAt != 0 && s.Failure.GetReportedAt() < receiver.recoveredAt {
		return false
	}
	worstRank := healthy
	if s.Failure.ExpiresAt != 0 && r.LeaseClock >= s.Failure.StartedAt+r.RebalanceDelay {
		worstRank = failing
	}
	return receiver.getRank() <= worstRank
}

func (r *round) forgetFailures() {
	for _, index := range r.irregularIndexes {
		expiresAt := r.getShard(index).Failure.ExpiresAt
		if expiresAt != 0 && r.LeaseClock >= expiresAt && r.budget > 0 {
			r.addAssignment(&wire.ShardAssignment{Index: index, Action: wire.ShardAssignment_FORGET_FAILURES})
		}
	}
}
