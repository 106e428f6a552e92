package lockcelldriver

import (
	"context"
	"math/rand/v2"
	"sync"
	"time"
)

const (
	minSharedBackoff = 20 * time.Millisecond
	maxSharedBackoff = time.Second
)

// sharedBackoff spaces the retries of all calls that use it, so that their rate during an outage does
// not depend on the number of calls. The Python client has the same rule.
type sharedBackoff struct {
	mutex       sync.Mutex
	interval    time.Duration
	nextRetryAt time.Time
	// answered is closed by reset. It is nil if there has been no retry since.
	answered chan struct{}
}

// waitForRetry returns when the caller may retry, or ctx has ended.
func (b *sharedBackoff) waitForRetry(ctx context.Context, maxInterval time.Duration) {
	for {
		delay, answered := b.reserveRetry(maxInterval)
		if delay == 0 {
			return
		}
		select {
		case <-time.After(delay):
		case <-answered:
			return
		case <-ctx.Done():
			return
		}
	}
}

// reserveRetry returns 0 after a success, and otherwise the time until the next retry is due.
func (b *sharedBackoff) reserveRetry(maxInterval time.Duration) (delay time.Duration, answered <-chan struct{}) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if delay = time.Until(b.nextRetryAt); delay > 0 {
		return delay, b.answered
	}
	if b.answered == nil {
		b.answered = make(chan struct{})
	}
	b.interval = max(min(2*b.interval, maxInterval), minSharedBackoff)
	b.nextRetryAt = time.Now().Add(b.interval/2 + rand.N(b.interval/2))
	return 0, nil
}

// reset records that the cell has answered a call, and releases the waiting retries.
func (b *sharedBackoff) reset() {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if b.answered != nil {
		close(b.answered)
		b.interval, b.nextRetryAt, b.answered = 0, time.Time{}, nil
	}
}
