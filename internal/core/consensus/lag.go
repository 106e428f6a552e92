package consensus

import "time"

// A replica lags once a commit has stayed unapplied for maxApplyLag, and until one is applied within
// recoveredApplyLag.
const (
	maxApplyLag       = 400 * time.Millisecond
	recoveredApplyLag = 50 * time.Millisecond
	// staleApplyLag is the lag beyond which a watch is better ended than served late.
	staleApplyLag = 2 * time.Second
)

// lagMonitor times how long the cell's commits take to be applied here, one sample at a time.
type lagMonitor struct {
	sampleIndex uint64
	sampledAt   time.Duration
	isCurrent   bool
	isStale     bool
}

func (n *Node) measureLag() {
	lag := &n.lag
	if !n.IsCaughtUp() {
		return
	}
	waited := n.now - lag.sampledAt
	if waited > maxApplyLag {
		lag.isCurrent, lag.isStale = false, lag.isStale || waited > staleApplyLag
	}
	if n.progress.appliedIndex >= lag.sampleIndex {
		lag.isCurrent = lag.isCurrent || lag.sampleIndex != 0 && waited <= recoveredApplyLag+n.options.Timing.HeartbeatInterval
		lag.isStale = waited > staleApplyLag
		lag.sampleIndex, lag.sampledAt = max(n.following.primaryCommit, n.progress.commitIndex), n.now
	}
}

// IsLagging reports whether the local state is too far behind the cell to serve requests promptly.
func (n *Node) IsLagging() bool { return !n.lag.isCurrent }

// IsStale reports whether a lagging replica is recovering or seconds behind. Under overload all backups lag
// a little, and must still deliver events.
func (n *Node) IsStale() bool { return !n.IsCaughtUp() || n.lag.isStale }
