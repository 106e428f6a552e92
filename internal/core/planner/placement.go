package planner

import (
	"cmp"
	"maps"
	"math"
	"slices"

	"github.com/rookline/lockcell/internal/protocol/wire"
)

// This file has the steps that a group's settings and membership require, whatever the balance.

// A starting group gives a worker initialStartLimit shards for each unit of weight, times startLimitGrowth for each
// StartDelay that has passed.
const (
	initialStartLimit = 32
	startLimitGrowth  = 4
)

// getStartLimit returns the number of shards, for each unit of weight, up to which a worker gets those without an
// owner.
func (r *round) getStartLimit() float64 {
	switch period := min(r.StartDelay, r.GetStartPeriod()); {
	case r.LeaseClock >= r.StartEndsAt || period == 0:
		return math.Inf(1)
	case r.LeaseClock < r.GrantsBeginAt:
		return 0
	default:
		return initialStartLimit * math.Pow(startLimitGrowth, float64((r.LeaseClock-r.StartedAt)/period))
	}
}

func (r *round) applyPins() {
	if len(r.Pins) == 0 || r.getStartLimit() == 0 {
		return
	}
	newestByName := map[string]*worker{}
	for index := range r.workers {
		if w := &r.workers[index]; w.health != ineligible && !w.IsUnresponsive {
			newestByName[w.Name] = w
		}
	}
	for _, index := range slices.Sorted(maps.Keys(r.Pins)) {
		target, s := newestByName[r.Pins[index]], r.getShard(index)
		if target != nil && s.set.kind == active && !s.HasExternalClaim && !r.isInBackoff(s) && r.canDecide(index) {
			r.applyPin(index, target)
		}
	}
}

func (r *round) applyPin(index uint32, target *worker) {
	s := r.getShard(index)
	assignee := r.findWorker(s.getAssignee())
	switch {
	case s.Owner == target.SessionID && r.hasFailed(s) && s.Failure.Backoff == 0:
		return
	case assignee == target:
	case s.Owner == target.SessionID && s.isPreparing():
		r.abandonPreparation(index, wire.ShardAssignment_CANCEL)
	case target.FreeClaimCount <= 0 || r.claimBudget <= 0 || target.health != healthy ||
		r.LeaseClock < s.Failure.RetryAt:
		return
	case s.Owner != target.SessionID && (assignee.IsLeaving || r.canMove(index)):
		r.move(index, assignee, target, wire.Event_SHARD_PINNED)
	case assignee.IsLeaving: // The target still holds the shard under a revoked grant, so it cannot be queued.
		r.move(index, assignee, nil, wire.Event_WORKER_LEAVING)
	}
	r.decided.add(index)
}

// assignUnowned begins with the highest costs, so that the cheap shards can even out the loads.
func (r *round) assignUnowned() {
	indexes := r.sets[setKey{kind: active}]
	if len(indexes) == 0 {
		return
	}
	if r.extraCosts[0] > 0 {
		indexes = slices.SortedFunc(slices.Values(indexes), func(a, b uint32) int {
			return cmp.Or(cmp.Compare(r.getShard(b).ExtraCost, r.getShard(a).ExtraCost), cmp.Compare(a, b))
		})
	}
	receivers, startLimit := r.newReceiverHeap(getReceiverPriority, unresponsive), r.getStartLimit()
	for _, index := range indexes {
		if r.budget == 0 || r.claimBudget <= 0 || receivers.Len() == 0 {
			return
		}
		s := r.getShard(index)
		if r.decided.contains(index) || r.isInBackoff(s) {
			continue
		}
		receiver := r.popReceiver(receivers, index)
		if receiver == nil {
			continue
		}
		r.isWithholding = float64(receiver.shardCount) >= startLimit*float64(receiver.Weight)
		if r.isWithholding {
			return
		}
		r.assign(index, receiver, wire.Event_SHARD_UNOWNED)
		receivers.push(receiver)
	}
}

// queueBehindExternalHolders gives each shard that a session outside the group holds a successor, which gets it in the
// write that releases it. Such a claim may wait indefinitely, so it is withdrawn while another shard lacks a receiver.
func (r *round) queueBehindExternalHolders() {
	if r.getStartLimit() == 0 || r.isWithholding {
		return
	}
	lacksCapacity := slices.ContainsFunc(r.sets[setKey{kind: active}], func(index uint32) bool {
		return !r.decided.contains(index) && !r.isInBackoff(r.getShard(index))
	})
	var receivers *workerHeap
	for _, index := range r.irregularIndexes {
		s := r.getShard(index)
		switch {
		case !s.isHeldExternally() || r.isRemoved(index) || !r.canDecide(index):
		case lacksCapacity && s.Successor != 0:
			r.move(index, r.findWorker(s.Successor), nil, wire.Event_SHARD_UNOWNED)
		case !lacksCapacity && s.Successor == 0:
			if receivers == nil {
				receivers = r.newReceiverHeap(getReceiverPriority, unresponsive)
			}
			if receiver := r.popReceiver(receivers, index); receiver != nil {
				r.assign(index, receiver, wire.Event_SHARD_UNOWNED)
				receivers.push(receiver)
			}
		}
	}
}

// evictIneligible takes every shard from the workers that are leaving or cordoned, even if no other can take it.
func (r *round) evictIneligible() {
	r.evictSelected(func(index uint32) bool {
		return r.irregular.contains(index) && r.isUnconfirmed(r.getShard(index))
	}, func(w *worker) priority { return newFailureReceiverPriority(w, w.maxDrainedLoad) })
	r.evictSelected(func(uint32) bool { return true }, getDrainReceiverPriority)
}

// evictSelected is evictIneligible for the selected shards. getPriority orders their receivers.
func (r *round) evictSelected(isSelected func(index uint32) bool, getPriority func(*worker) priority) {
	var receivers *workerHeap
	for workerIndex := range r.workers {
		donor, reason := &r.workers[workerIndex], wire.Event_WORKER_CORDONED
		if donor.IsLeaving {
			reason = wire.Event_WORKER_LEAVING
		} else if !donor.IsCordoned {
			continue
		}
		for _, index := range donor.candidates {
			if !isSelected(index) || !r.canDecide(index) || !donor.IsLeaving && !r.canMove(index) {
				continue
			}
			if receivers == nil {
				receivers = r.newReceiverHeap(getPriority, unresponsive)
			}
			r.evict(index, donor, receivers, reason)
		}
	}
}

// evict moves a shard to the best of receivers, or else to nobody.
func (r *round) evict(index uint32, donor *worker, receivers *workerHeap, reason wire.Event_Cause) {
	receiver := r.popReceiver(receivers, index)
	r.move(index, donor, receiver, reason)
	receivers.push(receiver)
}

// revokeSurplus proceeds by worker, so that one request can release all the shards of each.
func (r *round) revokeSurplus() {
	for workerIndex := 0; workerIndex < len(r.workers) && r.surplusCount > 0 && r.budget > 0; workerIndex++ {
		indexes := r.sets[setKey{r.workers[workerIndex].SessionID, surplus}]
		for _, index := range indexes[:min(len(indexes), r.budget)] {
			reason := wire.Event_SHARD_DISABLED
			if index >= r.ShardCount {
				reason = wire.Event_GROUP_RESIZED
			}
			r.assign(index, nil, reason)
		}
	}
}

// enforceShardLimit follows a pin or a lower MaxShardsPerWorker.
func (r *round) enforceShardLimit() {
	var receivers *workerHeap
	for workerIndex := range r.workers {
		for donor := &r.workers[workerIndex]; donor.shardCount > r.ShardLimit; {
			index, found := r.takeMovableShard(donor, func(*shard) bool { return true })
			if !found {
				break
			}
			if receivers == nil {
				receivers = newWorkerHeap(r.workers, getReceiverPriority, func(w *worker) bool {
					return w.health != ineligible && w.shardCount < r.ShardLimit
				})
			}
			r.evict(index, donor, receivers, wire.Event_WORKER_LIMIT)
		}
	}
}
