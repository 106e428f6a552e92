package lockcelldriver

import (
	"context"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"
)

const (
	maxCallsInFlight = 16
	// After a call that took slowCallTime, the limit is maxSlowCallsInFlight. The queue of an overloaded
	// replica then stays shorter than the timeout of a renewal.
	maxSlowCallsInFlight = 2
	slowCallTime         = 500 * time.Millisecond
)

// callWindow keeps a backlog in the client, where it is not resent and delays no renewal. A Python
// client needs none, because each call occupies a thread.
type callWindow struct {
	slots  *semaphore.Weighted
	isSlow atomic.Bool
}

func newCallWindow() *callWindow { return &callWindow{slots: semaphore.NewWeighted(maxCallsInFlight)} }

func (w *callWindow) startCall(ctx context.Context) (finishCall func(), err error) {
	slotCount := int64(1)
	if w.isSlow.Load() {
		slotCount = maxCallsInFlight / maxSlowCallsInFlight
	}
	if err := w.slots.Acquire(ctx, slotCount); err != nil {
		return nil, err
	}
	start := time.Now()
	return func() {
		w.isSlow.Store(time.Since(start) >= slowCallTime)
		w.slots.Release(slotCount)
	}, nil
}
