package planner

import (
	"time"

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
	// The worker is the assignee of shardCount active shards, whose costs sum to load. Of these, unprovenCount have
	// recently failed, on any worker, or are not yet its own.
	shardCount, load, unprovenCount int
	// recoveredAt is when the worker stopped failing or, while it is failing, when one of its shards last did.
	recoveredAt time.Duration
	// generation is the number of rebalance delays by which the worker joined before the newest.
	generation uint32
	// share is the worker's part of the total cost, rounded down. maxPreferredLoad is maxPreferredShares times that.
	share, maxPreferredLoad int
	// capacity is how many more claims the worker can have.
	capacity int
	// isRetrying says that the worker has a failing shard, which it is likely to lose again.
	isRetrying bool
	// hasFailedShard is set by newDonorHeap if the worker owns a failed shard that may move.
	hasFailedShard bool
	// isStandby is set by markStandbyWorkers, and hasSlowPreparation by markSlowPreparations.
	isStandby, hasSlowPreparation bool
	// candidates holds the worker's active shards that the round has not yet considered giving away.
	candidates []uint32
}

var absentWorker state.WorkerView

func (w *worker) addShard(s *shard) {
	w.shardCount++
	w.load += s.getCost()
}

func (w *worker) removeShard(s *shard) {
	w.shardCount--
	w.load -= s.getCost()
}

// isProven reports whether the worker owns a shard that has not recently failed. One that came to it after a failure
// proves nothing, because its handler may not yet have had the time to fail again.
func (w *worker) isProven() bool { return w.shardCount > w.unprovenCount }

func (w *worker) classifyHealth() health {
	switch {
	case w.IsLeaving || w.IsCordoned || w.IsEnding:
		return ineligible
	case w.IsUnresponsive:
		return unresponsive
	case w.IsFailing || w.IsInCrashBackoff:
		return failing
	default:
		return healthy
	}
}

// hasShare reports whether the worker counts in the shares from which maxPreferredLoad follows. A crash loop leaves a
// dead session for each restart within the lease. If those counted, the healthy workers would rank below them.
// restartNumber counts the restarts under the name of w, up to w. Each recorded crash explains one.
func (w *worker) hasShare(crashLoopHashes map[uint64]bool, restartNumber uint64) bool {
	isLooping := crashLoopHashes[w.NameHash] || crashLoopHashes[w.HostHash] || restartNumber > w.CrashCount
	mayBeDead := w.IsUnresponsive || w.IsInCrashBackoff && w.IsNew && isLooping
	return w.health != ineligible && !mayBeDead
}

// getRank returns the health by which the worker is ordered as a receiver.
func (w *worker) getRank() health {
	if w.load >= w.maxPreferredLoad {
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

// newReceiverPriority orders the workers by rank. Within a rank the preferred workers precede the others, and among
// failing workers those that are serving. NameHash orders the same workers differently in each group, so that the
// shards of many small groups are spread.
func newReceiverPriority(w *worker, isPreferred bool) priority {
	const notServingClass, notPreferredClass, classesPerRank = 1, 2, 4
	class := classesPerRank * uint8(w.getRank())
	if !isPreferred {
		class += notPreferredClass
	}
	if w.getRank() == failing && !w.isServing() {
		class += notServingClass
	}
	return priority{class: class, load: w.getRelativeLoad(1), tieBreaker: w.NameHash}
}

func getReceiverPriority(w *worker) priority { return newReceiverPriority(w, true) }

// getDrainReceiverPriority prefers the newest workers, and getDonorPriority the oldest. During a deployment, shards
// therefore move from the old workers to the new ones, and not to a worker that is about to leave.
func getDrainReceiverPriority(w *worker) priority {
	result := getReceiverPriority(w)
	result.generation = w.generation
	return result
}

// getFailureReceiverPriority prefers proven workers, because only a failure on one of those shows that the shard is at
// fault.
func getFailureReceiverPriority(w *worker) priority { return newReceiverPriority(w, w.isProven()) }

// getCrashReceiverPriority avoids the workers whose preparation may never end. The expiry of a crashed owner grants its
// shards to their successors, prepared or not, so a hanging one would leave them unserved for the prepare timeout.
func getCrashReceiverPriority(w *worker) priority {
	return newReceiverPriority(w, w.isProven() && !w.hasSlowPreparation || !w.Prepares || w.isStandby)
}

func getDonorPriority(w *worker) priority {
	return priority{load: -w.getRelativeLoad(-1), tieBreaker: w.SessionID}
}
