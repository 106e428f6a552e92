package consensus

import (
	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/rookline/lockcell/internal/protocol/wire"
)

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

// IsCommittedAtPrimary reports whether this replica follows a primary whose log holds the committed
// entries up to index. A state at index then continues in that log, whichever primary sent it.
func (n *Node) IsCommittedAtPrimary(index uint64) bool {
	return n.stopReason == nil && n.detector.primary != nil && n.detector.primaryCommit >= index
}

// StepSnapshot offers received state, whose last applied entry and stored configuration are in last,
// as a snapshot from the current primary. If it returns true, a message with the snapshot has been
// passed to Effects.Persist, which must install that state. Otherwise the caller discards it.
func (n *Node) StepSnapshot(last CommittedEntry) bool {
	decoded, err := decodeConfiguration(last.Configuration)
	if err != nil || !n.IsCommittedAtPrimary(last.Index) {
		return false
	}
	message := &raftpb.Message{
		Type: raftpb.MsgSnap.Enum(), From: new(n.detector.primary.raftID), To: new(n.identity.RaftId), Term: new(n.progress.term),
	}
	message.Snapshot = &raftpb.Snapshot{
		Data:     last.Configuration,
		Metadata: &raftpb.SnapshotMetadata{Index: &last.Index, Term: &last.Term, ConfState: decoded.raft},
	}
	previousIndex := n.delivery.snapshotIndex
	n.stepRaft(message)
	return n.delivery.snapshotIndex > previousIndex
}

func (n *Node) adoptSnapshot(snapshot *raftpb.Snapshot) {
	n.progress.last = logPosition{snapshot.GetMetadata().GetTerm(), snapshot.GetMetadata().GetIndex()}
	n.delivery.snapshotIndex, n.progress.applyProgressAt = n.progress.last.index, n.awake
	if err := n.restoreConfiguration(snapshot.Data); err != nil {
		n.ReportDataLoss("%v", err)
	}
	// The snapshot is not durable yet, but any vote is written after it.
	n.recordDelivery(n.progress.last)
	n.options.Logger.Info("installing a snapshot", "index", n.progress.last.index)
}
