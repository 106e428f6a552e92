package slab

import (
	"container/heap"
	"time"
)

// Timer is a lower bound of the deadline of a session or a lock-delay. id is replicated and unique.
// It orders equal deadlines, and tells whether target still holds the same record.
type Timer struct {
	Deadline time.Duration
	ID       uint64
	Target   Reference
}

// Precedes orders timers by deadline, and then by ID.
func (t Timer) Precedes(other Timer) bool {
	return t.Deadline < other.Deadline || t.Deadline == other.Deadline && t.ID < other.ID
}

// TimerHeap is updated lazily: a renewal or a close leaves its timer alone, and FindDue corrects a
// timer when the clock reaches it.
type TimerHeap []Timer

// Add inserts t.
func (h *TimerHeap) Add(t Timer) { heap.Push(h, t) }

// RemoveFirst discards the earliest timer.
func (h *TimerHeap) RemoveFirst() { heap.Pop(h) }

// FindDue returns the target with the smallest (deadline, id) among those whose current deadline is
// at most now, or None. refresh returns the exact timer for a lower bound, or false to discard it.
func (h *TimerHeap) FindDue(now time.Duration, refresh func(Timer) (Timer, bool)) Reference {
	for len(*h) > 0 && (*h)[0].Deadline <= now {
		first := &(*h)[0]
		switch exact, exists := refresh(*first); {
		case !exists:
			heap.Pop(h)
		case exact != *first:
			*first = exact
			heap.Fix(h, 0)
		default:
			return first.Target
		}
	}
	return None
}

func (h *TimerHeap) Len() int { return len(*h) }

func (h *TimerHeap) Swap(i, j int) { (*h)[i], (*h)[j] = (*h)[j], (*h)[i] }

// Push is for container/heap. Other callers use Add.
func (h *TimerHeap) Push(t any) { *h = append(*h, t.(Timer)) }

func (h *TimerHeap) Less(i, j int) bool { return (*h)[i].Precedes((*h)[j]) }

// Pop discards the timer, which no caller needs.
func (h *TimerHeap) Pop() any {
	*h = (*h)[:len(*h)-1]
	return nil
}
