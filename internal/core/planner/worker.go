package planner

import (
	"cmp"
	"container/heap"

	"github.com/rookline/lockcell/internal/core/state"
)

// health orders the workers as receivers: one gets a shard only if no healthier one can take it.
type health uint8

const (
	healthy health = iota
	// failing workers have reported a failure.
	failing
	// unresponsive workers have a stuck move or an overdue renewal. Asking them to release would only start a stuck move.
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
	// load counts the active shards of which the worker is the assignee, and at the end of a round the external ones too.
	load int
	// maxPreferredLoad is maxPreferredShares times the worker's share.
	maxPreferredLoad int
	// capacity is how many more claims the worker can have.
	capacity int
	// active and external hold the worker's shards that the round has not yet considered giving away.
	active, external []uint32
}

var absentWorker state.WorkerView

// isOverdue is true once half of the lease has passed, because clients renew after a third. The worker has probably crashed.
func (w *worker) isOverdue() bool { return w.LeaseRemaining < w.Lease/2 }

func (w *worker) classifyHealth() health {
	switch {
	case w.IsLeaving || w.IsCordoned || w.LeaseRemaining <= 0:
		return ineligible
	case w.isOverdue():
		return unresponsive
	case w.IsFailing:
		return failing
	default:
		return healthy
	}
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

// compareReceivers prefers the newest worker and compareDonors the oldest. During a deployment, shards therefore
// move from the old workers to the new ones, and not to a worker that is about to leave.
func compareReceivers(a, b *worker) int {
	return cmp.Or(cmp.Compare(a.getRank(), b.getRank()), compareLoads(a, 1, b, 1), cmp.Compare(b.SessionID, a.SessionID))
}

func compareDonors(a, b *worker) int {
	return cmp.Or(compareLoads(b, -1, a, -1), cmp.Compare(a.SessionID, b.SessionID))
}

// improvesBalance reports whether a shard should move from donor to receiver.
func improvesBalance(donor, receiver *worker) bool { return compareLoads(donor, -1, receiver, 1) > 0 }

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

// popExcept removes the least worker whose session is not excludedID. It returns nil if there is none.
func (h *workerHeap) popExcept(excludedID uint64) *worker {
	if len(h.workers) == 0 {
		return nil
	}
	least := h.workers[0]
	if heap.Pop(h); least.SessionID != excludedID {
		return least
	}
	defer h.push(least)
	return h.popExcept(0)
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

// Pop discards the worker, which popExcept has already read.
func (h *workerHeap) Pop() any {
	h.workers = h.workers[:len(h.workers)-1]
	return nil
}
