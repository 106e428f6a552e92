package consensus

import (
	"slices"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/rookline/lockcell/internal/core/raftadapter"
	"github.com/rookline/lockcell/internal/storage/raftlog"
)

const (
	// minLogReadBytes lets one read fill a follower's window twice.
	minLogReadBytes = 2 * raftadapter.MaxInflightBytes
	maxLogReadCount = 16
	// logReadLifetime is how long the entries of a read stay in memory without being used.
	logReadLifetime = time.Second
)

// LogRead holds the arguments of one call of raftlog.Log.Entries.
type LogRead struct{ Low, High, MaxBytes uint64 }

// logReads keeps the library's synchronous reads of the log off the disk. The library gets no entries while
// Effects.ReadLog fetches them, and asks again.
type logReads []*logRead

type logRead struct {
	low uint64
	// entries is empty while the read is in progress.
	entries []*raftpb.Entry
	usedAt  awakeTime
}

// readEvictedEntries is raftadapter.Config.ReadEvictedEntries.
func (n *Node) readEvictedEntries(low, high, maxBytes uint64) []*raftpb.Entry {
	n.logReads = slices.DeleteFunc(n.logReads, n.isLogReadObsolete)
	for _, read := range n.logReads {
		if end := read.low + uint64(len(read.entries)); read.low <= low && low < end {
			read.usedAt = n.awake
			return raftlog.LimitEntries(read.entries[low-read.low:min(high, end)-read.low], maxBytes)
		}
	}
	n.maybeStartLogRead(LogRead{low, high, max(maxBytes, minLogReadBytes)})
	return nil
}

// isLogReadObsolete reports whether the entries of read are unused or no longer those of the log. Two logs with the
// same term at one index are equal up to it.
func (n *Node) isLogReadObsolete(read *logRead) bool {
	if len(read.entries) == 0 {
		return false
	}
	last := read.entries[len(read.entries)-1]
	term, err := n.log.Term(last.GetIndex())
	return err != nil || term != last.GetTerm() || n.awake.sub(read.usedAt) > logReadLifetime
}

// maybeStartLogRead does nothing while maxLogReadCount reads are in progress. The library repeats every request.
func (n *Node) maybeStartLogRead(request LogRead) {
	if slices.ContainsFunc(n.logReads, func(read *logRead) bool { return read.low == request.Low }) {
		return
	}
	if len(n.logReads) == maxLogReadCount {
		oldest := slices.IndexFunc(n.logReads, func(read *logRead) bool { return len(read.entries) > 0 })
		if oldest < 0 {
			return
		}
		n.logReads = slices.Delete(n.logReads, oldest, oldest+1)
	}
	n.logReads = append(n.logReads, &logRead{low: request.Low})
	n.effects.ReadLog(request)
}

// FinishLogRead reports the result of a request from Effects.ReadLog. entries is empty if the log no longer has them.
func (n *Node) FinishLogRead(request LogRead, entries []*raftpb.Entry) {
	n.logReads = slices.DeleteFunc(n.logReads, func(read *logRead) bool { return read.low == request.Low })
	if len(entries) > 0 {
		n.logReads = append(n.logReads, &logRead{low: request.Low, entries: entries, usedAt: n.awake})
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
	if low > n.progress.deliveredIndex || low <= n.configuration.index {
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
