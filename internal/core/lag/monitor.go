// Package lag decides whether a member's state is too far behind the cell to serve from. It only compares the indexes
// and times that it is given.
package lag

import "time"

// A member lags once a commit has stayed unapplied for maxApplyLag, and until one is applied within
// recoveredApplyLag.
const (
	maxApplyLag       = 400 * time.Millisecond
	recoveredApplyLag = 50 * time.Millisecond
	// staleApplyLag is the lag beyond which a watch is better ended than served late.
	staleApplyLag = 2 * time.Second
)

// Monitor times how long the cell's commits take to be applied, one sample at a time. The zero value lags.
type Monitor struct {
	sampleIndex uint64
	sampledAt   time.Duration
	isCurrent   bool
	isStale     bool
}

// Measure takes the member's progress. The member learns of commitIndex at least once in each reportInterval.
func (m *Monitor) Measure(now time.Duration, appliedIndex, commitIndex uint64, reportInterval time.Duration) {
	waited := now - m.sampledAt
	if waited > maxApplyLag {
		m.isCurrent, m.isStale = false, m.isStale || waited > staleApplyLag
	}
	if appliedIndex >= m.sampleIndex {
		m.isCurrent = m.isCurrent || m.sampleIndex != 0 && waited <= recoveredApplyLag+reportInterval
		m.isStale = waited > staleApplyLag
		m.sampleIndex, m.sampledAt = commitIndex, now
	}
}

// IsLagging reports whether the state is too far behind to serve requests promptly.
func (m *Monitor) IsLagging() bool { return !m.isCurrent }

// IsStale reports whether the state is seconds behind.
func (m *Monitor) IsStale() bool { return m.isStale }
