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
	// wasApplied says that sampleIndex was already applied at sampledAt.
	wasApplied bool
	// lag is the duration of the previous sample, or the age of the current one if that is greater.
	lag       time.Duration
	isCurrent bool
	isStale   bool
}

// NewMonitor returns a monitor that lags. Unlike the zero value, it is not stale after a first sample soon after now.
func NewMonitor(now time.Duration) Monitor { return Monitor{sampledAt: now} }

// Measure takes the member's progress. The member learns of commitIndex at least once in each reportInterval.
func (m *Monitor) Measure(now time.Duration, appliedIndex, commitIndex uint64, reportInterval time.Duration) {
	waited := now - m.sampledAt
	m.lag = max(m.lag, waited)
	if waited > maxApplyLag {
		m.isCurrent, m.isStale = false, m.isStale || waited > staleApplyLag
	}
	if appliedIndex >= m.sampleIndex {
		m.isCurrent = m.isCurrent || m.sampleIndex != 0 && waited <= recoveredApplyLag+reportInterval
		m.isStale = waited > staleApplyLag
		m.lag = waited
		if m.sampleIndex == 0 || m.wasApplied {
			m.lag = 0
		}
		m.sampleIndex, m.sampledAt, m.wasApplied = commitIndex, now, appliedIndex >= commitIndex
	}
}

// IsLagging reports whether the state is too far behind to serve requests promptly.
func (m *Monitor) IsLagging() bool { return !m.isCurrent }

// GetLag returns the recent time from learning of a commit until it was applied.
func (m *Monitor) GetLag() time.Duration { return m.lag }

// IsStale reports whether the state is seconds behind.
func (m *Monitor) IsStale() bool { return m.isStale }
