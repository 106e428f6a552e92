package planner

import (
	"math/rand/v2"
	"time"

	"github.com/rookline/lockcell/internal/protocol/wire"
)

// A shard that has failed stays with its owner, which retries it, until another worker has prepared it. Workers report
// no recovery, so the shard is unconfirmed until its failures have expired.

const (
	// maxReportAge is the interval at which a worker repeats a report. After it, the shard has probably recovered.
	maxReportAge = 30 * time.Second
	// maxFreshReportAge replaces maxReportAge for a receiver that has failed too, and may have recovered with the shard.
	maxFreshReportAge = 5 * time.Second
	// For probationPeriod after its backoff, a worker gets one shard until it is proven. That shard proves nothing for
	// trialPeriod.
	probationPeriod, trialPeriod = time.Minute, 30 * time.Second
	// minRetryLoadLimit lets a proven worker take a retry even in a group with far more workers than shards.
	minRetryLoadLimit = 2
)

// hasFailed reports whether the owner of s has reported that it cannot serve s, and has not been asked to release it.
func (r *round) hasFailed(s *shard) bool {
	return s.IsFailed && s.needsRevocation() && r.LeaseClock < s.FailedUntil
}

// getReportAge takes a shard with IsFailed. A report counts from the end of the backoff, because a handler may report
// only once and then wait for its revocation. The age is negative until then.
func (r *round) getReportAge(s *shard) time.Duration {
	return r.LeaseClock - max(s.GetReportedAt(), s.Failure.RetryAt)
}

// isUnconfirmed reports whether s has recently failed on any worker, so that a further failure is expected.
func (r *round) isUnconfirmed(s *shard) bool {
	isWorker := func(sessionID uint64) bool { return r.findWorker(sessionID).SessionID != 0 }
	return r.hasFailed(s) || s.Failure.IsCurrent(r.LeaseClock, isWorker)
}

// getRetriedLoad returns the cost of s if it is likely to move again, and otherwise 0. Balancing ignores that cost, so
// that the retries of one shard move no other.
func (r *round) getRetriedLoad(s *shard) int {
	if r.hasFailed(s) || s.Failure.Backoff != 0 && r.isUnconfirmed(s) {
		return s.getCost()
	}
	return 0
}

// isInBackoff reports whether s has no assignee, and must not get one for now.
func (r *round) isInBackoff(s *shard) bool {
	return r.LeaseClock < s.Failure.RetryAt && s.getAssignee() == 0
}

// moveFailed tries each failed shard whose backoff has ended on another worker, if the window of one has room.
func (r *round) moveFailed() {
	r.moveFailedFor(wire.Event_SHARD_FAILED, 0)
	r.moveFailedFor(wire.Event_SHARD_RETRIED, minRetryLoadLimit)
}

// moveFailedFor is moveFailed for the shards with reason. It raises each maxPreferredLoad to minLoadLimit.
func (r *round) moveFailedFor(reason wire.Event_Cause, minLoadLimit int) {
	getLimit := func(w *worker) int { return max(w.maxPreferredLoad, minLoadLimit) }
	getPriority := func(w *worker) priority { return newFailureReceiverPriority(w, getLimit(w)) }
	hasRoom := func(w *worker) bool { return w.getRank(getLimit(w)) <= failing && w.hasRoomInWindow() }
	var receivers *workerHeap
	var moved []*shard
	for _, index := range r.irregularIndexes {
		s := r.getShard(index)
		reportAge := r.getReportAge(s)
		if !s.IsFailed || !s.needsRevocation() || reportAge < 0 || reportAge >= maxReportAge || s.HasExternalClaim ||
			s.isPreparing() || getFailureReason(s) != reason || !r.canMove(index) {
			continue
		}
		if receivers == nil {
			receivers = newWorkerHeap(r.workers, getPriority, hasRoom)
		}
		receiver := r.popRetryReceiver(receivers, index)
		// Without a record, which the state limits, the shard would have no backoff between failing workers.
		if receiver != nil && (!receiver.hasWindow() || reportAge < maxFreshReportAge && s.Failure.ExpiresAt != 0) {
			moved = append(moved, s)
			r.assign(index, receiver, reason)
		}
		if receiver != nil && hasRoom(receiver) {
			receivers.push(receiver)
		}
	}
	// An owner may be in receivers, so its load changes only after the last use of that heap.
	for _, s := range moved {
		r.removeShard(r.findWorker(s.Owner), s)
	}
}

func getFailureReason(s *shard) wire.Event_Cause {
	if s.Failure.Backoff != 0 {
		return wire.Event_SHARD_RETRIED
	}
	return wire.Event_SHARD_FAILED
}

// popRetryReceiver is popReceiver without the worker on which the shard failed last. The retries of a shard go to a
// random one of the best workers, so that they do not alternate between two. At the longest backoff any load qualifies.
func (r *round) popRetryReceiver(receivers *workerHeap, index uint32) *worker {
	s := r.getShard(index)
	hasFailedOn := func(w *worker) bool { return w.SessionID == s.Owner || w.SessionID == s.Failure.GetWorkerID() }
	best := r.popReceiverExcept(receivers, hasFailedOn)
	if best == nil || s.Failure.Backoff == 0 {
		return best
	}
	bestClass := receivers.getPriority(best).class
	receivers.push(best)
	return receivers.removeNext(rand.NewPCG(uint64(s.Failure.RetryAt), uint64(index)).Uint64(), func(w *worker) bool {
		return receivers.getPriority(w).class == bestClass && w.capacity > 0 && !hasFailedOn(w) &&
			(s.Failure.HasMaxBackoff() || !improvesBalance(w, best, s.getCost()))
	})
}

func (r *round) forgetFailures() {
	for _, index := range r.irregularIndexes {
		expiresAt := r.getShard(index).Failure.ExpiresAt
		if expiresAt != 0 && r.LeaseClock >= expiresAt && r.budget > 0 {
			r.addAssignment(&wire.ShardAssignment{Index: index, Action: wire.ShardAssignment_FORGET_FAILURES})
		}
	}
}
