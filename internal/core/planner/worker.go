package planner

import (
	"github.com/rookline/lockcell/internal/core/state"
)

// health orders the workers as receivers: one gets a shard only if no healthier one can take it.
type health uint8

const (
	healthy health = iota
	// failing workers have reported a failure, or follow a crashed worker with their name or host.
	failing
	// unresponsive workers have a stuck move or an overdue renewal. Asking them to release would only start a stuck
	// move.
	unresponsive
	// ineligible workers are leaving or cordoned, or their session is ending.
	ineligible
)

// maxPreferredShares keeps the last healthy workers of a fleet from receiving the shards of all others.
const maxPreferredShares = 4

// worker is a worker during one round.
type worker struct {
	*state.WorkerView
	health health
	// The worker is the assignee of shardCount active shards, whose costs sum to load. Of these, unconfirmedCount have
	// recently failed, on any worker, or are not yet its own, and failedCount of those have failed on this one.
	shardCount, load, unconfirmedCount, failedCount int
	// retriedLoad is the part of load that balancing ignores. See getRetriedLoad.
	retriedLoad int
	// isOnProbation says that the worker owns a failed shard, or that its backoff ended less than probationPeriod ago.
	// isInTrial is the same for trialPeriod, after a failure of a handler.
	isOnProbation, isInTrial bool
	// isLooping says that the worker is new, and that its name or its host is in a crash loop.
	isLooping bool
	// hasFailureRecords says that the state remembers a failure of one of its shards.
	hasFailureRecords bool
	// generation is the number of rebalance delays by which the worker joined before the newest.
	generation uint32
	// share is the worker's part of the total cost, rounded down. maxPreferredLoad is maxPreferredShares times that.
	// maxDrainedLoad is the same without the shares of restarts that may be dead, which a served shard need not risk.
	share, maxPreferredLoad, maxDrainedLoad int
	// capacity is how many more claims the worker can have.
	capacity int
	// isStandby is set by markStandbyWorkers, and hasSlowPreparation by markSlowPreparations.
	isStandby, hasSlowPreparation bool
	// candidates holds the worker's active shards that the round has not yet considered giving away.
	candidates []uint32
}

var absentWorker state.WorkerView

func (r *round) addShard(w *worker, s *shard) {
	w.retriedLoad += r.getRetriedLoad(s)
	w.shardCount++
	w.load += s.getCost()
}

func (r *round) removeShard(w *worker, s *shard) {
	w.retriedLoad -= r.getRetriedLoad(s)
	w.shardCount--
	w.load -= s.getCost()
}

// isProven reports whether the worker owns a confirmed shard. Its only shard proves nothing in a trial, because the
// handler may not yet have had the time to fail.
func (w *worker) isProven() bool {
	return w.shardCount > w.unconfirmedCount && (w.shardCount > 1 || !w.isInTrial)
}

// hasWindow reports whether the worker's own failures limit the failed shards that it takes.
func (w *worker) hasWindow() bool { return w.health == failing || w.isOnProbation && !w.isProven() }

// hasRoomInWindow lets a failing worker take as many unconfirmed shards as it has confirmed ones, and a worker on
// probation one if it is idle. So nothing moves while every worker fails all its shards.
func (w *worker) hasRoomInWindow() bool {
	if w.health == failing {
		return w.unconfirmedCount-w.failedCount < w.shardCount-w.unconfirmedCount
	}
	return !w.hasWindow() || w.shardCount+w.ClaimCount == 0
}

func (w *worker) classifyHealth() health {
	switch {
	case w.IsLeaving || w.IsCordoned || w.IsEnding:
		return ineligible
	case w.IsUnresponsive:
		return unresponsive
	case w.IsFailing || w.IsInCrashBackoff || w.isLooping:
		return failing
	default:
		return healthy
	}
}

// getRank returns the health by which the worker is ordered as a receiver that should stay within maxLoad.
func (w *worker) getRank(maxLoad int) health {
	if w.load >= maxLoad || w.isLooping {
		return unresponsive
	}
	return w.health
}

// isServing distinguishes a worker that may be failing only because of a bad shard from a crash loop or a bad worker.
func (w *worker) isServing() bool { return w.isProven() && !w.IsInCrashBackoff }

// getRelativeLoad returns twice (load + halves/2) / Weight. Giving each shard to the worker with the lowest such
// quotient at +1/2 is the Sainte-Laguë method. Under it no worker's share grows when another joins, or shrinks when
// another leaves, so only the shards that must move do.
func (w *worker) getRelativeLoad(halves int) float64 {
	return float64(2*w.load+halves) / float64(w.Weight)
}

// improvesBalance reports whether a shard with cost should move from donor to receiver. Each such move lowers the sum
// of load² / Weight, so balancing ends.
func improvesBalance(donor, receiver *worker, cost int) bool {
	return (2*donor.load-cost)*receiver.Weight > (2*receiver.load+cost)*donor.Weight
}

// These are the classes of a priority within one rank.
const notServingClass, notPreferredClass, classesPerRank = 1, 2, 4

// newReceiverPriority orders the workers by rank. Within a rank the preferred workers precede the others, and among
// failing workers those that are serving. NameHash orders the same workers differently in each group, so that the
// shards of many small groups are spread.
func newReceiverPriority(w *worker, maxLoad int, isPreferred bool) priority {
	rank := w.getRank(maxLoad)
	class := classesPerRank * uint8(rank)
	if !isPreferred {
		class |= notPreferredClass
	}
	if rank == failing && !w.isServing() {
		class |= notServingClass
	}
	return priority{class: class, load: w.getRelativeLoad(1), tieBreaker: w.NameHash}
}

func getReceiverPriority(w *worker) priority { return newReceiverPriority(w, w.maxPreferredLoad, true) }

// getDrainReceiverPriority prefers the newest workers, and getDonorPriority the oldest. During a deployment, shards
// therefore move from the old workers to the new ones, and not to a worker that is about to leave.
func getDrainReceiverPriority(w *worker) priority {
	result := newReceiverPriority(w, w.maxDrainedLoad, true)
	result.generation = w.generation
	return result
}

// newFailureReceiverPriority prefers proven workers, because an idle one may fail every shard, and then those without a
// window.
func newFailureReceiverPriority(w *worker, maxLoad int) priority {
	result := newReceiverPriority(w, maxLoad, w.isProven())
	if w.hasWindow() && !w.isProven() {
		result.class |= notServingClass
	}
	return result
}

// getCrashReceiverPriority avoids the workers whose preparation may never end. The expiry of a crashed owner grants its
// shards to their successors, prepared or not, so a hanging one would leave them unserved for the prepare timeout.
func getCrashReceiverPriority(w *worker) priority {
	return newReceiverPriority(w, w.maxPreferredLoad, w.isProven() && !w.hasSlowPreparation || !w.Prepares || w.isStandby)
}

func getDonorPriority(w *worker) priority {
	return priority{load: -w.getRelativeLoad(-1), tieBreaker: w.SessionID}
}
