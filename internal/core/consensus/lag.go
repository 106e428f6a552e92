package consensus

func (n *Node) measureLag() {
	if n.IsCaughtUp() {
		commitIndex := max(n.following.primaryCommit, n.progress.commitIndex)
		n.lag.Measure(n.now, n.progress.appliedIndex, commitIndex, n.options.Timing.HeartbeatInterval)
	}
}

// IsLagging reports whether the local state is too far behind the cell to serve requests promptly.
func (n *Node) IsLagging() bool { return n.lag.IsLagging() }

// IsStale reports whether a lagging replica is recovering or seconds behind. Under overload all backups lag
// a little, and must still deliver events.
func (n *Node) IsStale() bool { return !n.IsCaughtUp() || n.lag.IsStale() }
