package latency

import (
	"sync"
	"time"
)

// A sample is slow above slowThreshold. A second is slow if slow samples make up a quarter of its samples or of its
// time. A meter reports a problem from minSlowSeconds in the window, so a single stall or failover causes no report.
const (
	slowThreshold    = 20 * time.Millisecond
	slowShareDivisor = 4
	windowSeconds    = 10
	minSlowSeconds   = 3
)

// bucket has the samples that ended in one second.
type bucket struct {
	second                 int64
	sampleCount, slowCount int
	// slowSum adds up the slow samples. slowTime counts their overlaps once.
	slowSum, slowTime time.Duration
}

func (b *bucket) isSlow() bool {
	return b.slowCount > 0 && (b.slowCount*slowShareDivisor >= b.sampleCount || b.slowTime*slowShareDivisor >= time.Second)
}

// meter decides whether one source of delay is slow. The zero meter is ready for concurrent use.
type meter struct {
	mutex      sync.Mutex
	buckets    [windowSeconds]bucket
	lastSlowAt time.Duration
}

// recordDelay adds a delay that has ended at now.
func (m *meter) recordDelay(now, delay time.Duration) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	second := int64(now / time.Second)
	current := &m.buckets[second%windowSeconds]
	if current.second != second {
		*current = bucket{second: second}
	}
	current.sampleCount++
	if delay > slowThreshold {
		current.slowCount++
		current.slowSum += delay
		current.slowTime += min(delay, now-m.lastSlowAt)
		m.lastSlowAt = now
	}
}

// getSlowDelay returns the mean of the slow samples in the window, or 0 unless there is a problem to report.
func (m *meter) getSlowDelay(now time.Duration) time.Duration {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	var slowSecondCount, slowCount int
	var slowSum time.Duration
	for _, recent := range m.buckets {
		if recent.second > int64(now/time.Second)-windowSeconds && recent.isSlow() {
			slowSecondCount++
			slowCount += recent.slowCount
			slowSum += recent.slowSum
		}
	}
	if slowSecondCount < minSlowSeconds {
		return 0
	}
	return (slowSum / time.Duration(slowCount)).Round(time.Millisecond)
}
