package kv

import "time"

// minThrottleDelay is the least delay that is worth a timer. Shorter ones add up.
const minThrottleDelay = time.Millisecond

// throttle slows the writer while a flush is due and the previous one is still running. Without it the writer would
// fill the buffer at once, and then stop for the rest of that flush. journal/decisions/log-cost.md has the
// measurements.
type throttle struct {
	// WriteBehindStore.mutex guards these. A flush includes the cleaning that follows it.
	flushStartedAt    time.Time
	lastFlushDuration time.Duration
	// owedDelay belongs to the writer.
	owedDelay time.Duration
}

// computeDelay returns how long the writer waits after a commit of addedBytes that has left freeBytes in the buffer,
// unless a flush starts earlier. At that rate the free space would last for one whole flush, so it rarely runs out.
func (t *throttle) computeDelay(addedBytes, freeBytes int) time.Duration {
	expectedDuration := max(t.lastFlushDuration, time.Since(t.flushStartedAt))
	t.owedDelay += time.Duration(float64(expectedDuration) * float64(addedBytes) / float64(addedBytes+freeBytes))
	if t.owedDelay < minThrottleDelay {
		return 0
	}
	delay := t.owedDelay
	t.owedDelay = 0
	return delay
}
