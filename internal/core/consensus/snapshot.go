package consensus

import (
	"slices"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/rookline/lockcell/internal/core/consensus/logposition"
	"github.com/rookline/lockcell/internal/core/consensus/raftconfig"
	"github.com/rookline/lockcell/internal/core/raftadapter"
	"github.com/rookline/lockcell/internal/protocol/logwire"
	"github.com/rookline/lockcell/internal/protocol/peerwire"
)

// getSnapshotIndex is raftadapter.Config.GetSnapshotIndex.
func (n *Node) getSnapshotIndex() uint64 {
	if n.progress.appliedIndex < n.configuration.Index {
		return 0 // The stored configuration may not name the receiver yet.
	}
	return n.progress.appliedIndex
}

func (n *Node) startSnapshot(message *raftpb.Message) {
	receiver := n.directory.FindPeer(message.GetTo())
	if receiver == nil || n.leadership == nil {
		return
	}
	follower := n.leadership.getFollower(message.GetTo())
	follower.snapshotIndex = message.GetSnapshot().GetMetadata().GetIndex()
	follower.pinnedUntil = n.now + maxLogPinTime
	header := raftadapter.EncodeMessage(message)
	header.CellId, header.FromId = n.CellID(), n.identity.RaftId
	n.options.Logger.Info("sending a snapshot", "peer", receiver.Name, "index", follower.snapshotIndex)
	n.effects.SendSnapshot(receiver.Name, header)
}

// FinishSnapshot reports the end of a transfer from Effects.SendSnapshot.
func (n *Node) FinishSnapshot(header *peerwire.PeerMessage, succeeded bool) {
	if header.Raft.Term == n.progress.term {
		n.raft.ReportSnapshot(header.Raft.To, succeeded)
	}
}

// AcceptsSnapshot reports whether a transfer that starts with header is meant for this replica.
func (n *Node) AcceptsSnapshot(header *peerwire.PeerMessage) bool {
	message := header.GetRaft()
	if n.stopReason != nil || header.CellId != n.CellID() || message.GetTo() != n.identity.RaftId ||
		raftpb.MessageType(message.GetType()) != raftpb.MsgSnap || message.GetTerm() < n.progress.term {
		return false
	}
	n.maybeAdmitInColdStart(message.GetTerm())
	return n.rejoin.IsAdmitted()
}

// IsCommittedAtPrimary reports whether this replica follows a primary whose log holds the committed
// entries up to index. A state at index then continues in that log, whichever primary sent it.
func (n *Node) IsCommittedAtPrimary(index uint64) bool {
	return n.stopReason == nil && n.following.primary != nil && n.following.primaryCommit >= index
}

// StepSnapshot offers received state, whose last applied entry and stored configuration are in last,
// as a snapshot from the current primary. If it returns true, a message with the snapshot has been
// passed to Effects.Persist, which must install that state. Otherwise the caller discards it.
func (n *Node) StepSnapshot(last logwire.CommittedEntry) bool {
	decoded, err := raftconfig.Decode(last.Configuration)
	if err != nil || !n.IsCommittedAtPrimary(last.Index) {
		return false
	}
	isSuperseded := slices.ContainsFunc(decoded.Incarnations, n.detectSupersession)
	if isSuperseded {
		return false
	}
	previousIndex := n.delivery.snapshotIndex
	n.raft.OfferSnapshot(n.following.primary.RaftID, &raftpb.Snapshot{
		Data:     last.Configuration,
		Metadata: &raftpb.SnapshotMetadata{Index: &last.Index, Term: &last.Term, ConfState: decoded.Raft},
	})
	n.drainRaft()
	return n.delivery.snapshotIndex > previousIndex
}

func (n *Node) adoptSnapshot(snapshot *raftpb.Snapshot) {
	n.progress.last = logposition.Get(snapshot.GetMetadata())
	n.delivery.snapshotIndex, n.progress.applyProgressAt = n.progress.last.Index, n.awake
	n.incarnations.RecordSnapshot(n.exchange.sequence)
	if err := n.restoreConfiguration(snapshot.Data); err != nil {
		n.ReportDataLoss("%v", err)
	}
	// The snapshot is not durable yet, but any vote is written after it.
	n.recordDelivery(n.progress.last)
	n.options.Logger.Info("installing a snapshot", "index", n.progress.last.Index)
}
