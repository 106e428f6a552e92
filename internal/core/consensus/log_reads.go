package consensus

import (
	"go.etcd.io/raft/v3/raftpb"

	"github.com/rookline/lockcell/internal/core/consensus/logcache"
	"github.com/rookline/lockcell/internal/core/raftadapter"
)

// LogRead holds the arguments of one call of raftlog.Log.Entries.
type LogRead = logcache.Request

// readEvictedEntries is raftadapter.Config.ReadEvictedEntries.
func (n *Node) readEvictedEntries(low, high, maxBytes uint64) []*raftpb.Entry {
	return n.logCache.GetEntries(LogRead{Low: low, High: high, MaxBytes: maxBytes}, n.awake)
}

// FinishLogRead reports the result of a request from Effects.ReadLog. entries is empty if the log no longer has them.
func (n *Node) FinishLogRead(request LogRead, entries []*raftpb.Entry) {
	n.logCache.FinishRead(request, entries, n.awake)
	if len(entries) > 0 {
		n.sendPendingLogSuffixes(request.Low)
	}
	if n.leadership == nil {
		return
	}
	var waitingIDs []uint64
	n.raft.VisitFollowers(func(raftID uint64, progress raftadapter.Progress) {
		if progress.Next == request.Low && n.isReachable(raftID) {
			waitingIDs = append(waitingIDs, raftID)
		}
	})
	for _, raftID := range waitingIDs {
		n.raft.RetryAppend(raftID)
	}
}

// countOrdinaryEntries is raftadapter.Config.CountOrdinaryEntries.
func (n *Node) countOrdinaryEntries(low uint64) uint64 {
	if low > n.progress.deliveredIndex || low <= n.configuration.Index {
		return 0
	}
	return n.progress.deliveredIndex + 1 - low
}

// hasUndeliveredEntriesOnDisk reports whether a campaign would have to read the disk.
func (n *Node) hasUndeliveredEntriesOnDisk() bool {
	index := n.progress.deliveredIndex + 1
	if index > n.progress.commitIndex {
		return false
	}
	entries, _ := n.log.CachedEntries(index, index+1, 0)
	return len(entries) == 0
}
