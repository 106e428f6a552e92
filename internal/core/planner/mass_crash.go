package planner

import (
	"time"

	"github.com/rookline/lockcell/internal/protocol/wire"
)

// The workers of a mass crash become unresponsive over a third of a lease, because their last renewals were that far
// apart. The age of a worker's last renewal, as a fraction of its lease, tells earlier whether it has survived.
const (
	// A worker with an older renewal has missed the next one, which is due at a third.
	overdueRenewalAge = 3.0 / 8
	// A worker with a newer renewal has renewed after an unresponsive one failed to.
	recentRenewalAge = 1.0 / 6
)

// getRenewalAge returns the time since the worker's last renewal, as a fraction of its lease.
func (w *worker) getRenewalAge(now time.Duration) float64 {
	return float64(now-w.RenewedAt) / float64(2*(w.UnresponsiveAt-w.RenewedAt))
}

// prepareForMassCrash precedes prepareForCrashes if the shards of the overdue workers exceed one command. Each
// receiver then takes consecutive shards, up to the share that it will have without the overdue workers. One packet
// thus announces them, one write answers, and one or two packets later grant them.
// See journal/decisions/mass-takeover.md.
func (r *round) prepareForMassCrash() {
	shareByWeight, isMassCrash := r.estimateSurvivorShare()
	if !isMassCrash {
		return
	}
	hasRoom := func(w *worker, cost int) bool {
		return w.capacity > 0 && w.load+cost <= int(shareByWeight*float64(w.Weight))
	}
	var receivers *workerHeap
	var receiver *worker
	for owner, index := range r.iterateCrashedShards() {
		if receivers == nil {
			receivers = r.newSurvivorHeap(func(w *worker) bool { return hasRoom(w, 1) })
		}
		if receiver == nil || !hasRoom(receiver, 1) {
			receiver = receivers.pop()
		}
		if receiver == nil || r.claimBudget <= 0 {
			return
		}
		if hasRoom(receiver, r.getShard(index).getCost()) {
			r.move(index, owner, receiver, wire.Event_WORKER_UNRESPONSIVE)
		}
	}
}

func (r *round) isLikelySurvivor(w *worker) bool {
	return w.health <= failing && w.getRenewalAge(r.LeaseClock) < overdueRenewalAge
}

// estimateSurvivorShare returns the load for each unit of weight once the overdue workers have left.
func (r *round) estimateSurvivorShare() (shareByWeight float64, isMassCrash bool) {
	overdueShardCount, survivorWeight := 0, 0
	for index := range r.workers {
		if w := &r.workers[index]; r.isLikelySurvivor(w) {
			survivorWeight += w.Weight
		} else if w.health != ineligible {
			overdueShardCount += w.ClaimCount
		}
	}
	totalCost := int(r.ShardCount) + r.totalExtraCost
	return float64(totalCost) / float64(max(survivorWeight, 1)), overdueShardCount > MaxAssignmentsPerPlan
}

// newSurvivorHeap holds the receivers of the best class. Those that have renewed since the crash come first.
func (r *round) newSurvivorHeap(hasRoom func(*worker) bool) *workerHeap {
	getPriority := func(w *worker) priority {
		result := getCrashReceiverPriority(w)
		if w.getRenewalAge(r.LeaseClock) >= recentRenewalAge {
			result.class++
		}
		return result
	}
	return newWorkerHeap(r.workers, getPriority, func(w *worker) bool {
		return r.isLikelySurvivor(w) && hasRoom(w) && getCrashReceiverPriority(w).class == 0
	})
}
