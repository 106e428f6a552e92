package shedding

import (
	"slices"
	"time"
)

const (
	probeInterval = 20 * time.Millisecond
	// A delay is the median of windowLength periods, so a failover or a single stall does not count.
	windowLength = 7
	// reportLagLength is the number of periods in which a delay reaches the primary and the median returns.
	reportLagLength = 5
)

// meter measures the delay of a member: the time from when a probe is due until it is answered. A probe takes the path
// of a read, so the delay includes stalls of the process, its links, its parent and its applier. It does not depend on
// the clients' requests, and thus remains known after all clients have left.
type meter struct {
	probeDueAt     time.Duration
	isProbePending bool
	// periodMaximum is the longest delay in the current period, and maximums are those of the latest ones.
	periodMaximum time.Duration
	maximums      []time.Duration
}

func (m *meter) reset(now time.Duration) {
	m.probeDueAt, m.periodMaximum, m.maximums = now, 0, nil
}

func (m *meter) finishProbe(now time.Duration) {
	m.periodMaximum = max(m.periodMaximum, now-m.probeDueAt)
	m.isProbePending, m.probeDueAt = false, now+probeInterval
}

func (m *meter) finishPeriod(now time.Duration) {
	m.maximums = append(m.maximums, max(m.periodMaximum, now-m.probeDueAt))
	m.maximums, m.periodMaximum = m.maximums[max(len(m.maximums)-windowLength-reportLagLength, 0):], 0
}

// getDelay returns false until the window is full.
func (m *meter) getDelay() (delay time.Duration, isKnown bool) {
	if len(m.maximums) < windowLength {
		return 0, false
	}
	return computeMedian(m.maximums[len(m.maximums)-windowLength:]), true
}

// getLastingDelay returns the delay as far as the cell's median can already reflect it. When all members become slow
// together, each would otherwise be slower than the outdated median. It returns false until enough periods have passed.
func (m *meter) getLastingDelay() (delay time.Duration, isKnown bool) {
	if len(m.maximums) < windowLength+reportLagLength {
		return 0, false
	}
	delay, _ = m.getDelay()
	return min(delay, computeMedian(m.maximums[:windowLength])), true
}

// computeMedian returns the lower median, so the slower of two members is compared with the faster one.
func computeMedian[T time.Duration | uint32](values []T) T {
	return slices.Sorted(slices.Values(values))[(len(values)-1)/2]
}
