package planner

import (
	"cmp"
	"iter"
	"slices"

	"github.com/rookline/lockcell/internal/core/state/slab"
	"github.com/rookline/lockcell/internal/protocol/wire"
)

// needsPreparation reports whether the owner of s is to keep it until receiver has prepared. A move that cannot be
// omitted must not wait for a preparation that is expected to fail.
func (r *round) needsPreparation(s *shard, receiver *worker, reason wire.Event_Cause) bool {
	if r.failedShardCount > int(r.GetMoveLimit()) && r.hasFailed(s) && r.getReportAge(s) < maxFreshReportAge {
		return false // The limit of concurrent moves would keep the other failed shards waiting for this preparation.
	}
	canWait := reason == wire.Event_REBALANCE || reason == wire.Event_SHARD_PINNED || isFailureReason(reason)
	isLikelyToFail := receiver.health != healthy || s.Failure.HasFailedThreeTimes() && r.isUnconfirmed(s)
	return receiver.Prepares && s.needsRevocation() && (canWait || !isLikelyToFail)
}

func isFailureReason(reason wire.Event_Cause) bool {
	return reason == wire.Event_SHARD_FAILED || reason == wire.Event_SHARD_RETRIED
}

// canCompletePreparation reports whether the worker may remain the successor of s. A failure to prepare one shard does
// not cancel its other moves for balance, because each of those starts only if its own preparation succeeds.
func (w *worker) canCompletePreparation(s *shard, owner *worker) bool {
	if !w.Prepares && !s.Preparation.IsPrepared {
		return false
	}
	canWait := s.Preparation.Reason == wire.Event_REBALANCE && owner.health <= failing
	return w.health == healthy || w.health == failing && w.isProven() && isFailureReason(s.Preparation.Reason) ||
		canWait && w.health == failing && w.IsFailing && w.HasFailedOnlyToPrepare && !w.IsInCrashBackoff
}

// resolvePreparations ends the preparations that are complete, overdue or no longer useful. A later round decides
// anew on a shard whose preparation was cancelled.
func (r *round) resolvePreparations() {
	var prepared []preparedShard
	for flagged, s := range r.iterateFlaggedShards() {
		index := flagged.index
		if !s.isPreparing() || s.set.kind != active || !r.canDecide(index) {
			continue
		}
		if flagged.owner == slab.None {
			continue // It has left since the shard was read, and the successor has the shard.
		}
		owner, successor := r.getWorker(flagged.owner), r.getWorker(flagged.successor)
		reason := s.Preparation.Reason
		awaitsExpiry := reason == wire.Event_WORKER_UNRESPONSIVE
		isObsolete := awaitsExpiry && !owner.IsUnresponsive || reason == wire.Event_WORKER_CORDONED && !owner.IsCordoned
		// A move for balance can begin between the crash of its owner and the missed renewal. See
		// getCrashReceiverPriority.
		mayHangPastExpiry := reason == wire.Event_REBALANCE && owner.IsUnresponsive && !s.Preparation.IsPrepared &&
			!successor.isProven()
		switch {
		case isObsolete || mayHangPastExpiry || !successor.canCompletePreparation(s, owner):
			r.abandonPreparation(index, wire.ShardAssignment_CANCEL)
		case s.Preparation.IsPrepared && !awaitsExpiry:
			prepared = append(prepared, preparedShard{s.Owner, index})
		case !s.Preparation.IsPrepared && r.LeaseClock >= s.Preparation.StartedAt+r.PrepareTimeout:
			r.abandonPreparation(index, wire.ShardAssignment_TIME_OUT)
			successor.health = failing
		}
	}
	r.revokePrepared(prepared)
}

type preparedShard struct {
	ownerID uint64
	index   uint32
}

// minRevocationLimit applies to the round of a small group. Further prepared shards are left to later rounds.
const minRevocationLimit = 1024

// visitsPerRevocation raises that limit with the workers and the flagged shards, which a round visits. Otherwise a
// backlog of prepared shards would slow the rounds, and thus increase itself.
// See journal/decisions/fleet-replacement.md.
const visitsPerRevocation = 8

// revokePrepared proceeds by owner, so that one request can release all the shards of each.
func (r *round) revokePrepared(prepared []preparedShard) {
	if len(prepared) > MaxAssignmentsPerPlan {
		slices.SortFunc(prepared, func(a, b preparedShard) int {
			return cmp.Or(cmp.Compare(a.ownerID, b.ownerID), cmp.Compare(a.index, b.index))
		})
	}
	limit := max(minRevocationLimit, (len(r.workers)+len(r.flaggedShards))/visitsPerRevocation)
	for position, s := range prepared {
		if position < limit && r.budget > 0 {
			revoked := r.getShard(s.index)
			r.revocations = append(r.revocations, &wire.ShardAssignment{
				Index: s.index, SessionId: revoked.Successor, Sequencer: revoked.Sequencer,
				Action: wire.ShardAssignment_REVOKE,
			})
			r.budget--
		}
		r.decided.add(s.index)
	}
}

// abandonPreparation leaves a shard with its owner. Neither that nor the successor may be in a heap.
func (r *round) abandonPreparation(index uint32, action wire.ShardAssignment_Action) {
	s := r.getShard(index)
	owner, successor := r.findWorker(s.Owner), r.findWorker(s.Successor)
	r.removeShard(successor, s)
	successor.unconfirmedCount--
	r.addShard(owner, s)
	owner.unconfirmedCount++ // It stays so until the next round.
	r.addAssignment(&wire.ShardAssignment{Index: index, SessionId: s.Successor, Action: action})
}

// markStandbyWorkers marks the workers that are idle only because the group had more workers than shards at the last
// renewal of crashed. None of them can be its restart.
func (r *round) markStandbyWorkers(crashed *worker) {
	var earlierWorkers []*worker
	for index := range r.workers {
		if w := &r.workers[index]; w.JoinedAt < crashed.RenewedAt {
			earlierWorkers = append(earlierWorkers, w)
		}
	}
	for _, w := range earlierWorkers {
		w.isStandby = len(earlierWorkers) > int(r.ShardCount) && w.ClaimCount == 0 && w.FailingUntil == 0
	}
}

// markSlowPreparations marks the workers with an unanswered preparation that is older than the last renewal of crashed.
// It has already taken longer than the rest of that lease.
func (r *round) markSlowPreparations(crashed *worker) {
	for flagged, s := range r.iterateFlaggedShards() {
		if s.isPreparing() && !s.Preparation.IsPrepared && s.Preparation.StartedAt < crashed.RenewedAt {
			r.getWorker(flagged.successor).hasSlowPreparation = true
		}
	}
}

// iterateCrashedShards yields the shards of the unresponsive workers that need a next owner, with their owners.
func (r *round) iterateCrashedShards() iter.Seq2[*worker, uint32] {
	return func(yield func(*worker, uint32) bool) {
		isFirst := true
		for workerIndex := range r.workers {
			owner := &r.workers[workerIndex]
			if !owner.IsUnresponsive || owner.shardCount == 0 {
				continue
			}
			if isFirst {
				r.markStandbyWorkers(owner)
				r.markSlowPreparations(owner)
				isFirst = false
			}
			for _, index := range owner.candidates {
				s := r.getShard(index)
				if !s.needsRevocation() || s.isPreparing() || r.LeaseClock < s.Failure.RetryAt || !r.canDecide(index) {
					continue
				}
				if !yield(owner, index) {
					return
				}
			}
		}
	}
}

// prepareForCrashes gives the shards of each worker that has stopped renewing their next owners, which then have half
// a lease in which to prepare. It revokes nothing, because the worker may yet renew.
func (r *round) prepareForCrashes() {
	r.prepareForMassCrash()
	var receivers *workerHeap
	for owner, index := range r.iterateCrashedShards() {
		if receivers == nil {
			receivers = r.newReceiverHeap(getCrashReceiverPriority, healthy)
		}
		receiver := r.popReceiver(receivers, index)
		if receiver == nil {
			return
		}
		r.move(index, owner, receiver, wire.Event_WORKER_UNRESPONSIVE)
		receivers.push(receiver)
	}
}
