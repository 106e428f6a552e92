package locks

import (
	"cmp"
	"container/heap"
	"math"
	"strings"
	"time"

	"github.com/rookline/lockcell/internal/core/state/slab"
	"github.com/rookline/lockcell/internal/core/state/txn"
	"github.com/rookline/lockcell/internal/protocol/logwire"
	"github.com/rookline/lockcell/internal/protocol/wire"
)

// noDeadline is the deadline of a wait for a waiter that a numbered acquire has queued.
const noDeadline = math.MaxInt64

// These are the results that the end of a wait can store. They name no path, so that their size is bounded.
var (
	timeoutError    = wire.NewError(wire.Code_LOCK_HELD, "the lock was not granted within wait_ms")
	disconnectError = wire.NewError(wire.Code_UNAVAILABLE, "the client disconnected while it waited for the lock")
	takeoverError   = wire.NewError(wire.Code_FAILED_PRECONDITION, "a later acquire has taken over the waiter")
	expiryError     = wire.NewError(wire.Code_SESSION_EXPIRED, "the session ended while it waited for the lock")
	denialError     = wire.NewError(wire.Code_PERMISSION_DENIED, "the waiter has lost the permission to lock the path")
	leftQueueError  = wire.NewError(wire.Code_CANCELLED, "the session has left the queue of the lock")
)

// ResultStore keeps the results of requests that have a key.
type ResultStore interface {
	// ReplaceAcquireResult gives the acquire with principal and key its final result: err, or else sequencer.
	ReplaceAcquireResult(principal, key string, sequencer uint64, err *wire.Error)
}

// SetResultStore names the receiver of the results of waits.
func (t *Table) SetResultStore(results ResultStore) { t.results = results }

// timedWait is the part of a waiter that an acquire with wait_ms adds. It is stored in the record of the claim.
type timedWait struct {
	deadline time.Duration
	// principal and key identify the stored result of the acquire. key may be empty.
	principal, key string

	serial    uint64
	claim     slab.Reference
	heapIndex int
}

// StartWait follows the successful execution of the acquire in request. If that has left a waiter, it replaces the
// waiter's deadline and key by those of request.
func (t *Table) StartWait(request *wire.Request, caller *logwire.Caller) {
	found, c := t.findWaiter(request.GetAcquire())
	if c == nil {
		return
	}
	remainingMs := request.GetAcquireAttempt().GetRemainingWaitMs()
	if remainingMs == 0 && !c.hasWait {
		return
	}
	t.endWait(c, takeoverError)
	if remainingMs > 0 {
		w := &timedWait{serial: c.serial, deadline: t.computeDeadline(c, remainingMs)}
		if key := request.Id.GetKey(); key != "" { // Both strings point into the log entry.
			w.principal, w.key = strings.Clone(caller.GetPrincipal()), strings.Clone(key)
		}
		t.addWait(w, found)
		c.hasWait = true
	}
	t.writeClaim(c)
}

// ResumeWait takes a further copy of a keyed acquire. If the acquire still has its waiter, that stays at least until
// the end of the copy's wait.
func (t *Table) ResumeWait(request *wire.Request, caller *logwire.Caller) {
	_, c := t.findWaiter(request.GetAcquire())
	remainingMs := request.GetAcquireAttempt().GetRemainingWaitMs()
	switch {
	case c == nil || remainingMs == 0 || c.requestHash != txn.HashRequestID(request.Id):
	case c.hasWait:
		w := t.waits[c.serial]
		w.deadline = max(w.deadline, t.computeDeadline(c, remainingMs))
		heap.Fix(&t.waitDeadlines, w.heapIndex)
		t.writeClaim(c)
	default:
		t.StartWait(request, caller)
	}
}

// findWaiter returns nil before format 6, and unless the session of request awaits its lock.
func (t *Table) findWaiter(request *wire.Acquire) (slab.Reference, *Claim) {
	if !request.Wait || !t.tx.HasFormat6() {
		return slab.None, nil
	}
	owner, _ := t.sessions.Find(request.SessionId)
	found, c := t.FindClaim(t.Find(request.Path), owner)
	if c == nil || c.Sequencer != 0 {
		return slab.None, nil
	}
	return found, c
}

func (t *Table) computeDeadline(c *Claim, remainingMs uint32) time.Duration {
	if c.isNumbered {
		return noDeadline
	}
	return t.tx.Header.LeaseClock + time.Duration(remainingMs)*time.Millisecond
}

func (t *Table) addWait(w *timedWait, claim slab.Reference) {
	w.claim, t.waits[w.serial] = claim, w
	heap.Push(&t.waitDeadlines, w)
}

// endWait removes the wait of c, if it has one, and stores err or the grant as the result of its key. The caller then
// writes or removes the record of c.
func (t *Table) endWait(c *Claim, err *wire.Error) {
	if !c.hasWait {
		return
	}
	w := t.waits[c.serial]
	c.hasWait = false
	delete(t.waits, c.serial)
	heap.Remove(&t.waitDeadlines, w.heapIndex)
	if w.key != "" {
		t.results.ReplaceAcquireResult(w.principal, w.key, c.Sequencer, err)
	}
}

func (t *Table) hasWaitExpired(c *Claim) bool {
	return c.hasWait && t.waits[c.serial].deadline <= t.tx.Header.LeaseClock
}

// explainRemoval returns the result of the wait of c, which is about to be deleted.
func (t *Table) explainRemoval(c *Claim, cause wire.Event_Cause) *wire.Error {
	switch {
	case cause != wire.Event_ACQUIRE_CANCELLED:
		return expiryError
	case c.needsRule && !t.isPermittedWaiter(c):
		return denialError
	case t.hasWaitExpired(c):
		return timeoutError
	default:
		return leftQueueError
	}
}

// explainWithdrawal returns the result of a wait that its own request ends. attempt may be nil.
func explainWithdrawal(attempt *wire.AcquireAttempt) *wire.Error {
	switch {
	case attempt == nil:
		return leftQueueError
	case attempt.RemainingWaitMs == 0:
		return timeoutError
	default:
		return disconnectError
	}
}

// FindDueWaiter returns the claim whose wait has expired first, or slab.None.
func (t *Table) FindDueWaiter() slab.Reference {
	if len(t.waitDeadlines) == 0 || t.waitDeadlines[0].deadline > t.tx.Header.LeaseClock {
		return slab.None
	}
	return t.waitDeadlines[0].claim
}

// CountAffectedWaiters returns an upper bound of the claims that the removal of waiter changes.
func (t *Table) CountAffectedWaiters(waiter slab.Reference) int {
	if l := t.get(t.claims.Get(waiter).Lock); l.firstWaiter == waiter {
		return int(l.waiterCount)
	}
	return 1
}

// ExpireWaiter takes the result of FindDueWaiter, and removes it in a revision of its own.
func (t *Table) ExpireWaiter(due slab.Reference) {
	defer t.tx.Work.AddChange(len(t.GetPath(t.claims.Get(due).Lock)))
	t.tx.CloseRevision()
	t.RemoveClaim(due, wire.Event_ACQUIRE_CANCELLED)
}

// waitHeap orders waits by deadline, and then by serial. Unlike a slab.TimerHeap it drops an element at once, because
// most waits end hours before their deadlines.
type waitHeap []*timedWait

func (h *waitHeap) Len() int { return len(*h) }

func (h *waitHeap) Less(i, j int) bool {
	a, b := (*h)[i], (*h)[j]
	return cmp.Or(cmp.Compare(a.deadline, b.deadline), cmp.Compare(a.serial, b.serial)) < 0
}

func (h *waitHeap) Swap(i, j int) {
	waits := *h
	waits[i], waits[j] = waits[j], waits[i]
	waits[i].heapIndex, waits[j].heapIndex = i, j
}

func (h *waitHeap) Push(element any) {
	w := element.(*timedWait)
	w.heapIndex, *h = len(*h), append(*h, w)
}

// Pop discards the wait, which no caller needs.
func (h *waitHeap) Pop() any {
	last := len(*h) - 1
	(*h)[last], *h = nil, (*h)[:last]
	return nil
}
