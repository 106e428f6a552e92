package runner

import (
	"sync"
	"time"
)

// maxDriftPartsPerMillion bounds the rate difference of two clocks. NTP slews a clock by at most 500.
const maxDriftPartsPerMillion = 500

// offsetBounds says that when an agent's clock read instant, the runner's clock minus that clock was
// between low and high.
type offsetBounds struct{ instant, low, high time.Duration }

// narrowBy returns b restricted to what other permits after drift. If the two contradict each
// other, the drift exceeded its bound and b is returned unchanged.
func (b offsetBounds) narrowBy(other offsetBounds) offsetBounds {
	drift := measureMaxDrift(b.instant - other.instant)
	narrowed := offsetBounds{b.instant, max(b.low, other.low-drift), min(b.high, other.high+drift)}
	if narrowed.low > narrowed.high {
		return b
	}
	return narrowed
}

func measureMaxDrift(elapsed time.Duration) time.Duration {
	return elapsed.Abs() * maxDriftPartsPerMillion / 1_000_000
}

// clockEstimator derives the offset of an agent's clock from round trips. It assumes nothing about
// the symmetry of the network. Without samples the offset is 0.
type clockEstimator struct {
	mutex   sync.Mutex
	samples []offsetBounds
}

// addSample records that the agent read remote between the runner's readings sent and received.
func (c *clockEstimator) addSample(sent, remote, received time.Duration) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	sample := offsetBounds{instant: remote, low: sent - remote, high: received - remote}
	if len(c.samples) > 0 {
		sample = sample.narrowBy(c.samples[len(c.samples)-1])
	}
	c.samples = append(c.samples, sample)
}

// convertTime returns the runner's time for a recent reading of the agent's clock, or 0 for 0.
func (c *clockEstimator) convertTime(remote time.Duration) time.Duration {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if remote == 0 || len(c.samples) == 0 {
		return remote
	}
	latest := c.samples[len(c.samples)-1]
	return remote + (latest.low+latest.high)/2
}

// estimateOffset returns one offset that was within uncertainty of the true offset from the first
// sample to the last. Neighboring samples narrow one that was slow.
func (c *clockEstimator) estimateOffset() (offset, uncertainty time.Duration) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if len(c.samples) == 0 {
		return 0, 0
	}
	next := c.samples[len(c.samples)-1]
	low, high := next.low, next.high
	for index := len(c.samples) - 2; index >= 0; index-- {
		sample := c.samples[index].narrowBy(next)
		// Between two samples the offset can drift away from both and return.
		drift := measureMaxDrift(next.instant - sample.instant)
		low = min(low, sample.low, (sample.low+next.low-drift)/2)
		high = max(high, sample.high, (sample.high+next.high+drift)/2)
		next = sample
	}
	return (low + high) / 2, (high-low)/2 + 1
}
