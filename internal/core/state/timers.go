package state

import (
	"container/heap"
	"time"
)

// timer is a lower bound of the deadline of a session or a lock-delay. id is replicated and unique.
// It orders equal deadlines, and tells whether target still holds the same record.
type timer struct {
	deadline time.Duration
	id       uint64
	target   reference
}

func (t timer) precedes(other timer) bool {
	return t.deadline < other.deadline || t.deadline == other.deadline && t.id < other.id
}

// timerHeap is updated lazily: a renewal or a close leaves its timer alone, and findDue corrects a
// timer when the clock reaches it.
type timerHeap []timer

func (h *timerHeap) add(t timer) { heap.Push(h, t) }

// findDue returns the target with the smallest (deadline, id) among those whose current deadline is
// at most now, or none. refresh returns the exact timer for a lower bound, or false to discard it.
func (h *timerHeap) findDue(now time.Duration, refresh func(timer) (timer, bool)) reference {
	for len(*h) > 0 && (*h)[0].deadline <= now {
		first := &(*h)[0]
		switch exact, exists := refresh(*first); {
		case !exists:
			heap.Pop(h)
		case exact != *first:
			*first = exact
			heap.Fix(h, 0)
		default:
			return first.target
		}
	}
	return none
}

func (h *timerHeap) Len() int      { return len(*h) }
func (h *timerHeap) Swap(i, j int) { (*h)[i], (*h)[j] = (*h)[j], (*h)[i] }
func (h *timerHeap) Push(t any)    { *h = append(*h, t.(timer)) }

func (h *timerHeap) Less(i, j int) bool { return (*h)[i].precedes((*h)[j]) }

// Pop discards the timer, which no caller needs.
func (h *timerHeap) Pop() any {
	*h = (*h)[:len(*h)-1]
	return nil
}
