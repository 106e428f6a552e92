package planner

import "container/heap"

// priority orders the workers of a heap by class, load, generation and tieBreaker, each ascending.
type priority struct {
	class      uint8
	generation uint32
	load       float64
	tieBreaker uint64
}

// heapItem has a copy of its worker's priority, so that a comparison causes no cache miss.
type heapItem struct {
	priority
	worker *worker
}

// workerHeap has the least worker first. A worker's priority must not change while it is in the heap.
type workerHeap struct {
	items       []heapItem
	getPriority func(*worker) priority
}

func newWorkerHeap(workers []worker, getPriority func(*worker) priority, isIncluded func(*worker) bool) *workerHeap {
	h := &workerHeap{getPriority: getPriority, items: make([]heapItem, 0, len(workers))}
	for index := range workers {
		if w := &workers[index]; isIncluded(w) {
			h.items = append(h.items, heapItem{getPriority(w), w})
		}
	}
	heap.Init(h)
	return h
}

// peek returns the least worker of a heap that is not empty.
func (h *workerHeap) peek() *worker { return h.items[0].worker }

// pop removes the least worker. It returns nil if there is none.
func (h *workerHeap) pop() *worker {
	if len(h.items) == 0 {
		return nil
	}
	least := h.peek()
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
	index := int(startIndex % uint64(len(h.items)))
	for !isSuitable(h.items[index].worker) {
		index = (index + 1) % len(h.items)
	}
	w := h.items[index].worker
	heap.Remove(h, index)
	return w
}

// push ignores nil.
func (h *workerHeap) push(w *worker) {
	if w != nil {
		heap.Push(h, w)
	}
}

func (h *workerHeap) Len() int      { return len(h.items) }
func (h *workerHeap) Swap(i, j int) { h.items[i], h.items[j] = h.items[j], h.items[i] }

func (h *workerHeap) Less(i, j int) bool {
	switch a, b := &h.items[i], &h.items[j]; {
	case a.class != b.class:
		return a.class < b.class
	case a.load != b.load:
		return a.load < b.load
	case a.generation != b.generation:
		return a.generation < b.generation
	case a.tieBreaker != b.tieBreaker:
		return a.tieBreaker < b.tieBreaker
	default: // The names are equal. The product is a permutation of the session IDs that depends on the group.
		return a.worker.SessionID*(a.tieBreaker|1) < b.worker.SessionID*(b.tieBreaker|1)
	}
}

func (h *workerHeap) Push(item any) {
	w := item.(*worker)
	h.items = append(h.items, heapItem{h.getPriority(w), w})
}

// Pop discards the worker, which the caller of heap.Pop or heap.Remove has already read.
func (h *workerHeap) Pop() any {
	h.items = h.items[:len(h.items)-1]
	return nil
}
