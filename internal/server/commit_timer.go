package server

import (
	"time"

	"github.com/rookline/lockcell/internal/core/node"
	"github.com/rookline/lockcell/internal/server/latency"
)

// commitTimer times one entry of the primary at a time, from its proposal to its commit.
type commitTimer struct {
	monitor *latency.Monitor
	// index is that of the timed entry, or 0. lastIndex is the end of the log after the previous round.
	index, lastIndex uint64
	proposedAt       time.Duration
}

// observeRound follows each round of n.
func (t *commitTimer) observeRound(n *node.Node) {
	core := n.Core()
	if core == nil || !core.IsPrimary() {
		t.index, t.lastIndex = 0, 0
		return
	}
	if t.index != 0 && core.CommitIndex() >= t.index {
		t.monitor.RecordStage(latency.StageQuorum, n.Now()-t.proposedAt)
		t.index = 0
	}
	lastIndex := core.CommitIndex() + core.CountUncommitted()
	if t.index == 0 && lastIndex > max(t.lastIndex, core.CommitIndex()) {
		t.index, t.proposedAt = lastIndex, n.Now()
	}
	t.lastIndex = lastIndex
}
