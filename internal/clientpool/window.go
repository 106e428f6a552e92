package clientpool

import (
	"container/list"
	"context"
	"time"

	"github.com/rookline/lockcell/internal/wakeup"
	"github.com/rookline/lockcell/internal/wire"
)

// A reply that takes congestionDelay longer than congestionFactor times the fastest one indicates overload.
const (
	congestionDelay  = 250 * time.Millisecond
	congestionFactor = 3
)

// callWindow is the client's congestion control. It halves the number of calls in progress when the
// cell is overloaded and adds one for each prompt reply. The excess waits here, in order, and not in
// sockets and network queues, where it would delay the renewals too. See journal/overload.md.
type callWindow struct {
	limit, callCount int
	// waiters holds the signal channel of each waiting call.
	waiters                list.List
	enteredAt, decreasedAt time.Duration
	minLatency             time.Duration
}

func (p *Pool) isWindowed(request *wire.Request) bool {
	class := request.Class()
	return !p.config.DisableProbes && !request.HasPriority() && (class == wire.ClassRead || class == wire.ClassMutation)
}

// enterWindow waits for the turn of c. Unless it returns why c must stop, the caller must call leave.
// One call enters in each congestionDelay regardless of the limit, so a cell that is slow for other
// reasons than load still gets requests.
func (p *Pool) enterWindow(scope context.Context, c *call, timer *time.Timer) error {
	w := &p.window
	if w.callCount >= w.limit || w.waiters.Len() > 0 {
		element := w.waiters.PushBack(c.signal)
		defer func() {
			w.waiters.Remove(element)
			w.wakeNext()
		}()
		for w.waiters.Front() != element || w.callCount >= w.limit && p.now() < w.enteredAt+congestionDelay {
			if cause := getStopCause(c.ctx, scope); cause != nil {
				return cause
			}
			if w.waiters.Front() == element {
				timer.Reset(w.enteredAt + congestionDelay - p.now())
			}
			p.waitUnlocked(c.ctx, scope, c.signal, timer.C)
		}
	}
	w.callCount++
	w.enteredAt = p.now()
	return nil
}

func (w *callWindow) leave() {
	w.callCount--
	w.wakeNext()
}

func (w *callWindow) wakeNext() {
	if next := w.waiters.Front(); next != nil {
		signal, _ := next.Value.(chan struct{})
		wakeup.Notify(signal)
	}
}

// recordReply adjusts the limit for a reply with code to a copy that was sent at sentAt.
func (w *callWindow) recordReply(code wire.Code, sentAt, now time.Duration) {
	latency := now - sentAt
	if !code.IsRetryable() && (w.minLatency == 0 || latency < w.minLatency) {
		w.minLatency = latency
	}
	if code == wire.Code_OVERLOADED || w.isLate(latency) {
		w.decrease(sentAt, now)
	} else if !code.IsRetryable() {
		w.limit = min(w.limit+1, wire.MaxOutstandingRequests)
	}
}

// recordStall is for a copy, sent at sentAt, that is still unanswered.
func (w *callWindow) recordStall(sentAt, now time.Duration) {
	if w.isLate(now - sentAt) {
		w.decrease(sentAt, now)
	}
}

func (w *callWindow) isLate(latency time.Duration) bool {
	return w.minLatency != 0 && latency > congestionDelay+congestionFactor*w.minLatency
}

// decrease ignores a copy that was sent before the last decrease, whose delay says nothing new.
func (w *callWindow) decrease(sentAt, now time.Duration) {
	if sentAt >= w.decreasedAt {
		w.limit, w.decreasedAt = max(1, min(w.limit, w.callCount)/2), now
	}
}
