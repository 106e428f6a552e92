package consensus

import (
	"time"

	"github.com/rookline/lockcell/internal/core/raftadapter"
)

const (
	// maxLogPinTime bounds how long the primary keeps log entries for a backup that is catching up
	// through a snapshot, and so bounds its disk use if the backup is slower than the writes.
	maxLogPinTime = 15 * time.Minute
	// retentionSilenceTimeout is the time without a reply after which a member holds back no truncation.
	retentionSilenceTimeout = 5 * time.Second
	// A new primary keeps its predecessor's replicated index for retentionHandoverTime, in which its
	// followers answer.
	retentionHandoverTime = time.Second
)

// TruncationLimits holds, for each user of the log, the last index that it no longer needs.
// Replicated <= Snapshot <= Applied.
type TruncationLimits struct {
	// Applied is the limit of this replica itself.
	Applied uint64
	// Snapshot also covers the members that are catching up through a snapshot from this replica.
	Snapshot uint64
	// Replicated also covers all members that answer the primary.
	Replicated uint64
}

// TruncationLimits returns the current limits.
func (n *Node) TruncationLimits() TruncationLimits {
	ownLimit := n.delivery.completedIndex
	snapshotLimit := ownLimit
	if n.leadership != nil {
		n.visitAnsweringFollowers(func(follower *follower, matchIndex uint64) {
			if n.now < follower.pinnedUntil {
				snapshotLimit = min(snapshotLimit, max(follower.snapshotIndex, matchIndex))
			}
		})
	}
	return TruncationLimits{Applied: ownLimit, Snapshot: snapshotLimit, Replicated: min(snapshotLimit, n.progress.replicatedIndex)}
}

func (n *Node) updateReplicatedIndex() {
	if n.now-n.leadership.times.Elected < retentionHandoverTime {
		return
	}
	index := n.progress.commitIndex
	n.visitAnsweringFollowers(func(_ *follower, matchIndex uint64) { index = min(index, matchIndex) })
	n.progress.replicatedIndex = index
}

func (n *Node) visitAnsweringFollowers(visit func(follower *follower, matchIndex uint64)) {
	n.visitFollowers(func(_ uint64, follower *follower, progress raftadapter.Progress) {
		if n.isAnswering(follower) {
			visit(follower, progress.Match)
		}
	})
}

// isAnswering reports whether known, which can be nil, has replied within retentionSilenceTimeout.
func (n *Node) isAnswering(known *follower) bool {
	return known != nil && known.answeredRound != 0 && n.awake.Sub(known.repliedAt) < retentionSilenceTimeout
}

// IsLogCurrent reports whether, at the primary's latest probe, raftID had stored what was committed at the one before.
func (n *Node) IsLogCurrent(raftID uint64) bool {
	known := n.leadership.followers[raftID]
	return known != nil && known.isCurrent
}
