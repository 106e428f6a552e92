package budget

import (
	"slices"
	"time"
)

const (
	// ratePeriod is long enough that the burst of completions after a stall does not pass for capacity.
	ratePeriod      = 250 * time.Millisecond
	ratePeriodCount = 8
)

// RateMeter keeps the rates of the latest periods. Only a completion ends a period, so an outage freezes the result.
type RateMeter struct {
	bytesPerSecond [ratePeriodCount]int
	periodCount    int
	// The current period began at startedAt, which is 0 before the first completion.
	startedAt      time.Duration
	completedBytes int
}

func newRateMeter(bytesPerSecond int) (m RateMeter) {
	m.bytesPerSecond[ratePeriodCount-1] = bytesPerSecond
	return m
}

// RecordCompletion adds sizeBytes to the current period.
func (m *RateMeter) RecordCompletion(now time.Duration, sizeBytes int) {
	m.completedBytes += sizeBytes
	switch elapsed := now - m.startedAt; {
	case m.startedAt == 0:
	case elapsed < ratePeriod:
		return
	default:
		m.bytesPerSecond[m.periodCount%ratePeriodCount] = int(float64(m.completedBytes) / elapsed.Seconds())
		m.periodCount++
	}
	m.startedAt, m.completedBytes = now, 0
}

// GetPeakBytesPerSecond returns the highest rate of the latest periods.
func (m *RateMeter) GetPeakBytesPerSecond() int { return slices.Max(m.bytesPerSecond[:]) }
