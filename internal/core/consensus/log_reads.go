package consensus

import (
	"slices"
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
	"go.etcd.io/raft/v3/tracker"

	"github.com/rookline/lockcell/internal/storage/raftlog"
)

const (
	// minLogReadBytes lets one read fill a follower's window twice.
	minLogReadBytes = 2 * maxInflightBytes
	maxLogReadCount = 16
	// logReadLifetime is how long the entries of a read stay in memory without being used.
	logReadLifetime = time.Second
)

// LogRead holds the arguments of one call of raftlog.Log.Entries.
type LogRead struct{ Low, High, MaxBytes uint64 }

// logReads keeps the library's synchronous reads of the log off the disk. The library reads for three purposes,
// and gets a substitute for entries that are not in memory while Effects.ReadLog fetches them:
//
//   - To replicate, it gets no entries. It sends an empty append, and FinishLogRead makes it try again.
//   - To apply, it gets no entries. It asks again in every Ready.
//   - To find unapplied configuration changes before a campaign, it needs only the entries' types; see getEntryTypes.
type logReads struct {
	reads         []*logRead
	isCampaigning bool
}

type logRead struct {
	low uint64
	// entries is empty while the read is in progress.
	entries []*raftpb.Entry
	usedAt  time.Duration
}

// getEntries implements raft.Storage.Entries.
func (n *Node) getEntries(low, high, maxBytes uint64) ([]*raftpb.Entry, error) {
	r := &n.logReads
	r.reads = slices.DeleteFunc(r.reads, n.isLogReadObsolete)
	if entries, err := n.log.CachedEntries(low, high, maxBytes); err != nil || len(entries) > 0 {
		return entries, err
	}
	if r.isCampaigning {
		return n.getEntryTypes(low, high), nil
	}
	for _, read := range r.reads {
		if end := read.low + uint64(len(read.entries)); read.low <= low && low < end {
			read.usedAt = n.awake
			return raftlog.LimitEntries(read.entries[low-read.low:min(high, end)-read.low], maxBytes), nil
		}
	}
	n.maybeStartLogRead(LogRead{low, high, max(maxBytes, minLogReadBytes)})
	return nil, nil
}

// isLogReadObsolete reports whether the entries of read are unused or no longer those of the log. Two logs with the
// same term at one index are equal up to it.
func (n *Node) isLogReadObsolete(read *logRead) bool {
	if len(read.entries) == 0 {
		return false
	}
	last := read.entries[len(read.entries)-1]
	term, err := n.log.Term(last.GetIndex())
	return err != nil || term != last.GetTerm() || n.awake-read.usedAt > logReadLifetime
}

// maybeStartLogRead does nothing while maxLogReadCount reads are in progress. The library repeats every request.
func (n *Node) maybeStartLogRead(request LogRead) {
	r := &n.logReads
	if slices.ContainsFunc(r.reads, func(read *logRead) bool { return read.low == request.Low }) {
		return
	}
	if len(r.reads) == maxLogReadCount {
		oldest := slices.IndexFunc(r.reads, func(read *logRead) bool { return len(read.entries) > 0 })
		if oldest < 0 {
			return
		}
		r.reads = slices.Delete(r.reads, oldest, oldest+1)
	}
	r.reads = append(r.reads, &logRead{low: request.Low})
	n.effects.ReadLog(request)
}

// FinishLogRead reports the result of a request from Effects.ReadLog. entries is empty if the log no longer has them.
func (n *Node) FinishLogRead(request LogRead, entries []*raftpb.Entry) {
	r := &n.logReads
	r.reads = slices.DeleteFunc(r.reads, func(read *logRead) bool { return read.low == request.Low })
	if len(entries) > 0 {
		r.reads = append(r.reads, &logRead{low: request.Low, entries: entries, usedAt: n.awake})
	}
	if n.leadership == nil {
		return
	}
	var waitingIDs []uint64
	n.raft.WithProgress(func(raftID uint64, _ raft.ProgressType, progress tracker.Progress) {
		if raftID != n.identity.RaftId && progress.Next == request.Low && n.isReachable(raftID) {
			waitingIDs = append(waitingIDs, raftID)
		}
	})
	for _, raftID := range waitingIDs {
		n.stepRaft(&raftpb.Message{Type: raftpb.MsgHeartbeatResp.Enum(), From: &raftID, Term: new(n.progress.term)})
	}
}

// getEntryTypes returns entries without data for a non-empty prefix of [low, high). They include a configuration
// change, which prevents the campaign, unless the node has seen that there is none.
func (n *Node) getEntryTypes(low, high uint64) []*raftpb.Entry {
	if low > n.progress.deliveredIndex || low <= n.configuration.index {
		return []*raftpb.Entry{{Type: raftpb.EntryConfChangeV2.Enum()}}
	}
	return slices.Repeat([]*raftpb.Entry{{}}, int(min(high, n.progress.deliveredIndex+1)-low))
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

// runCampaignStep runs step, which makes the library campaign. The log can evict entries from memory at any time,
// also after hasUndeliveredEntriesOnDisk.
func (n *Node) runCampaignStep(step func() error) {
	n.logReads.isCampaigning = true
	_ = step() // The library ignores a campaign that it cannot start; the next attempt follows.
	n.logReads.isCampaigning = false
}
