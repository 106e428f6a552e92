package consensus

import (
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
	"go.etcd.io/raft/v3/tracker"

	"github.com/rookline/lockcell/internal/wire"
)

// maxLogPinTime bounds how long the primary keeps log entries for a backup that is catching up
// through a snapshot, and so bounds its disk use if the backup is slower than the writes.
const maxLogPinTime = 15 * time.Minute

func (n *Node) startSnapshot(message *raftpb.Message) {
	receiver := n.directory.findPeer(message.GetTo())
	if receiver == nil || n.leadership == nil {
		return
	}
	follower := n.leadership.getFollower(message.GetTo())
	follower.snapshotIndex = message.GetSnapshot().GetMetadata().GetIndex()
	follower.pinnedUntil = n.now + maxLogPinTime
	header := encodeRaftMessage(message)
	header.CellId, header.FromId = n.CellID(), n.identity.RaftId
	n.options.Logger.Info("sending a snapshot", "peer", receiver.name, "index", follower.snapshotIndex)
	n.effects.SendSnapshot(receiver.name, header)
}

// FinishSnapshot reports the end of a transfer from Effects.SendSnapshot.
func (n *Node) FinishSnapshot(header *wire.PeerMessage, succeeded bool) {
	if header.Raft.Term != n.progress.term {
		return
	}
	status := raft.SnapshotFailure
	if succeeded {
		status = raft.SnapshotFinish
	}
	n.raft.ReportSnapshot(header.Raft.To, status)
}

// AcceptsSnapshot reports whether a transfer that starts with header is meant for this replica.
func (n *Node) AcceptsSnapshot(header *wire.PeerMessage) bool {
	message := header.GetRaft()
	return n.stopReason == nil && header.CellId == n.CellID() && message.GetTo() == n.identity.RaftId &&
		raftpb.MessageType(message.GetType()) == raftpb.MsgSnap &&
		message.GetTerm() >= n.progress.term && n.acceptsTerm(message.GetTerm())
}

// StepSnapshot offers received state, whose last applied entry and stored configuration are in last.
// If it returns true, a message with the snapshot has been passed to Effects.Persist, which must
// install that state. Otherwise the caller discards it.
func (n *Node) StepSnapshot(header *wire.PeerMessage, last CommittedEntry) bool {
	decoded, err := decodeConfiguration(last.Configuration)
	// A deposed primary can have applied entries of a later term before it took the checkpoint.
	if err != nil || !n.AcceptsSnapshot(header) || last.Term > header.Raft.Term {
		return false
	}
	message := decodeRaftMessage(header)
	message.Snapshot = &raftpb.Snapshot{
		Data:     last.Configuration,
		Metadata: &raftpb.SnapshotMetadata{Index: &last.Index, Term: &last.Term, ConfState: decoded.raft},
	}
	installCount := n.recovery.snapshotCount
	n.stepRaft(message)
	return n.recovery.snapshotCount > installCount
}

func (n *Node) adoptSnapshot(snapshot *raftpb.Snapshot) {
	n.recovery.snapshotCount++
	n.progress.last = logPosition{snapshot.GetMetadata().GetTerm(), snapshot.GetMetadata().GetIndex()}
	n.progress.applyProgressAt = n.awake
	if err := n.restoreConfiguration(snapshot.Data); err != nil {
		n.ReportDataLoss("%v", err)
	}
	// The snapshot is not durable yet, but any vote is written after it.
	n.recordDelivery(n.progress.last)
	n.options.Logger.Info("installing a snapshot", "index", n.progress.last.index)
}

// TruncationLimit returns the last index that consensus no longer needs in the log.
func (n *Node) TruncationLimit() uint64 {
	limit := n.progress.appliedIndex
	if n.leadership == nil {
		return limit
	}
	n.visitFollowers(func(_ uint64, follower *follower, progress *tracker.Progress) {
		if n.now < follower.pinnedUntil && n.awake-follower.repliedAt < applyStallTimeout {
			limit = min(limit, max(follower.snapshotIndex, progress.Match))
		}
	})
	return limit
}
