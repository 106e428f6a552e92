package kv

import "time"

// The flush of a full buffer is spread over the time in which the next one fills. At full speed it would take a whole
// core for up to a second, and do so on all members at once. See journal/paced-flush.md.
const (
	// pacedFillPercent of the flush threshold are in the next buffer when a paced flush ends.
	pacedFillPercent = 75
	// minFlushBytesPerSecond applies if the writer is slower.
	minFlushBytesPerSecond = 32 << 20
	// A paced flush checks its progress after each pacingKeyCount keys, and waits for pacingInterval at a time.
	pacingKeyCount = 256
	pacingInterval = 4 * time.Millisecond
)

// flushPacer belongs to one flush.
type flushPacer struct {
	store *WriteBehindStore
	next  *delta
	// The flush ends when next has targetBytes, or after maxDuration. A targetBytes below 1 disables the pacing.
	targetBytes int
	maxDuration time.Duration
	startedAt   time.Time
	// waitedTime is the sum of the waits.
	waitedTime time.Duration
}

// newFlushPacer requires s.flushMutex. A flush that starts late has that much less time, so the delays do not add up.
func (s *WriteBehindStore) newFlushPacer(flushed *delta, mayBePaced bool) *flushPacer {
	pacer := &flushPacer{store: s, next: s.active, startedAt: time.Now()}
	flushedBytes, thresholdBytes := int(flushed.committedBytes.Load()), s.getFlushThresholdBytes()
	if mayBePaced && flushedBytes >= thresholdBytes {
		pacer.targetBytes = thresholdBytes*pacedFillPercent/100 - (flushedBytes - thresholdBytes)
		pacer.maxDuration = time.Duration(flushedBytes) * time.Second / minFlushBytesPerSecond
	}
	return pacer
}

// waitForWriter returns once the flush is due to exceed progress, a fraction of its keys, or something waits for it.
func (p *flushPacer) waitForWriter(progress float64) {
	s := p.store
	for float64(p.next.committedBytes.Load()) < progress*float64(p.targetBytes) &&
		float64(time.Since(p.startedAt)) < progress*float64(p.maxDuration) &&
		s.flushCallCount.Load() == 1 && len(s.flushRequests) == 0 && s.lifetime.Err() == nil {
		time.Sleep(pacingInterval)
		p.waitedTime += pacingInterval
	}
}
