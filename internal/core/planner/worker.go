package planner

import (
	"cmp"
	"container/heap"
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
	generation int
	// maxPreferredLoad is maxPreferredShares times the worker's share.
	maxPreferredLoad int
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

// compareLoads compares (a.load + aHalves/2) / a.Weight with the same for b. Giving each shard to the worker with the
// lowest such quotient at +1/2 is the Sainte-Laguë method. Under it no worker's share grows when another joins, or
// shrinks when another leaves, so only the shards that must move do.
func compareLoads(a *worker, aHalves int, b *worker, bHalves int) int {
	return cmp.Compare((2*a.load+aHalves)*b.Weight, (2*b.load+bHalves)*a.Weight)
}

// isServing distinguishes a worker that may be failing only because of a bad shard from a crash loop or a bad worker.
func (w *worker) isServing() bool { return w.isProven() && !w.IsInCrashBackoff }

func compareNeeds(a, b *worker) int {
	if a.getRank() == failing && b.getRank() == failing && a.isServing() != b.isServing() {
		if a.isServing() {
			return -1
		}
		return 1
	}
	return cmp.Or(cmp.Compare(a.getRank(), b.getRank()), compareLoads(a, 1, b, 1))
}

// compareTies orders the same workers differently in each group, so that the shards of many small groups are spread.
func compareTies(a, b *worker) int {
	// For equal names, the product is a permutation of the session IDs that depends on the group.
	return cmp.Or(cmp.Compare(a.NameHash, b.NameHash),
		cmp.Compare(a.SessionID*(a.NameHash|1), b.SessionID*(b.NameHash|1)))
}

func compareReceivers(a, b *worker) int { return cmp.Or(compareNeeds(a, b), compareTies(a, b)) }

// compareDrainReceivers prefers the newest workers, and compareDonors the oldest. During a deployment, shards therefore
// move from the old workers to the new ones, and not to a worker that is about to leave.
func compareDrainReceivers(a, b *worker) int {
	return cmp.Or(compareNeeds(a, b), cmp.Compare(a.generation, b.generation), compareTies(a, b))
}

// compareFailureReceivers prefers proven workers, because only a failure on one of those shows that the shard is at
// fault.
func compareFailureReceivers(a, b *worker) int {
	return compareReceiversPreferring(a, b, (*worker).isProven)
}

// compareCrashReceivers avoids the workers whose preparation may never end. The expiry of a crashed owner grants its
// shards to their successors, prepared or not, so a hanging one would leave them unserved for the prepare timeout.
func compareCrashReceivers(a, b *worker) int {
	return compareReceiversPreferring(a, b, func(w *worker) bool {
		return w.isProven() && !w.hasSlowPreparation || !w.Prepares || w.isStandby
	})
}

// compareReceiversPreferring is compareReceivers, except that within a rank the preferred workers precede the others.
func compareReceiversPreferring(a, b *worker, isPreferred func(*worker) bool) int {
	switch {
	case a.getRank() != b.getRank() || isPreferred(a) == isPreferred(b):
		return compareReceivers(a, b)
	case isPreferred(a):
		return -1
	default:
		return 1
	}
}

func compareDonors(a, b *worker) int {
	return cmp.Or(compareLoads(b, -1, a, -1), cmp.Compare(a.SessionID, b.SessionID))
}

// improvesBalance reports whether a shard with cost should move from donor to receiver. Each such move lowers the sum
// of load² / Weight, so balancing ends.
func improvesBalance(donor, receiver *worker, cost int) bool {
	return compareLoads(donor, -cost, receiver, cost) > 0
}

// workerHeap has the least worker first. A worker's load must not change while it is in the heap.
type workerHeap struct {
	workers []*worker
	compare func(a, b *worker) int
}

func newWorkerHeap(workers []worker, compare func(a, b *worker) int, isIncluded func(*worker) bool) *workerHeap {
	h := &workerHeap{compare: compare, workers: make([]*worker, 0, len(workers))}
	for index := range workers {
		if w := &workers[index]; isIncluded(w) {
			h.workers = append(h.workers, w)
		}
	}
	heap.Init(h)
	return h
}

// pop removes the least worker. It returns nil if there is none.
func (h *workerHeap) pop() *worker {
	if len(h.workers) == 0 {
		return nil
	}
	least := h.workers[0]
	heap.Pop(h)
	return least
}

// popExcept is pop for the workers that are not excluded.
func (h *workerHeap) popExcept(isExcluded func(*worker) bool) *worker {
	least := h.pop()
	if least == nil || !isExcluded(least) {
		return least
	}
	defer h.push(least)
	return h.popExcept(isExcluded)
}

// removeNext removes the first suitable worker from startIndex on, which wraps around. There must be one.
func (h *workerHeap) removeNext(startIndex uint64, isSuitable func(*worker) bool) *worker {
	index := int(startIndex % uint64(len(h.workers)))
	for !isSuitable(h.workers[index]) {
		index = (index + 1) % len(h.workers)
	}
	w := h.workers[index]
	heap.Remove(h, index)
	return w
}

// push ignores nil.
func (h *workerHeap) push(w *worker) {
	if w != nil {
		heap.Push(h, w)
	}
}

func (h *workerHeap) Len() int           { return len(h.workers) }
func (h *workerHeap) Less(i, j int) bool { return h.compare(h.workers[i], h.workers[j]) < 0 }
func (h *workerHeap) Swap(i, j int)      { h.workers[i], h.workers[j] = h.workers[j], h.workers[i] }
func (h *workerHeap) Push(w any)         { h.workers = append(h.workers, w.(*worker)) }

// Pop discards the worker, which the caller of heap.Pop or heap.Remove has already read.
func (h *workerHeap) Pop() any {
	h.workers = h.workers[:len(h.workers)-1]
	return nil
}
