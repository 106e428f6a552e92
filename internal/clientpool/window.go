package clientpool

import (
	"container/list"
	"context"
	"time"

	"github.com/rookline/lockcell/internal/base/wakeup"
	"github.com/rookline/lockcell/internal/protocol/wire"
)

// callWindow halves the number of calls in progress when the
// cell is overloaded and adds one for each prompt reply. The excess waits here, in order, and not in
// sockets and network queues, where it would delay the renewals too. See journal/overload.md.
type callWindow struct {
	limit, callCount int
	// waiters holds the signal channel of each waiting call.
	waiters                list.List
	enteredAt, decreasedAt time.Duration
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
	if p.isWindowFull() || w.waiters.Len() > 0 {
		element := w.waiters.PushBack(c.signal)
		defer func() {
			w.waiters.Remove(element)
			w.wakeNext()
		}()
		for w.waiters.Front() != element || p.isWindowFull() && p.now() < w.enteredAt+congestionDelay {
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

// isWindowFull allows for the calls that wait for their batch, so that pacing does not lower the rate.
func (p *Pool) isWindowFull() bool {
	return p.window.callCount >= p.window.limit+int(2*p.pacer.interval/congestionDelay)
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

func (w *callWindow) increase() { w.limit = min(w.limit+1, wire.MaxOutstandingRequests) }

// decrease ignores a copy that was sent before the last decrease, whose delay says nothing new.
func (w *callWindow) decrease(sentAt, now time.Duration) {
	if sentAt >= w.decreasedAt {
		w.limit, w.decreasedAt = max(1, min(w.limit, w.callCount)/2), now
	}
}
