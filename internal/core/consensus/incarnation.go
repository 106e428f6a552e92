package consensus

import (
	"errors"
	"slices"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/rookline/lockcell/internal/core/consensus/entrydata"
	"github.com/rookline/lockcell/internal/core/consensus/recovery"
	"github.com/rookline/lockcell/internal/protocol/peerwire"
)

// ErrSuperseded reports that the cell has admitted another copy of the replica's data directory. The caller must
// mark the data as outdated and start the replica again.
var ErrSuperseded = errors.New("another copy of the data directory has run as this member")

// getOwnIncarnation relies on detectSupersession, which keeps the admission of a successor out of a verified log.
func (n *Node) getOwnIncarnation() uint64 {
	if n.rejoin.GetDiskTrust() != peerwire.DiskTrust_DISK_VERIFIED {
		return n.nonce
	}
	return n.incarnations.FindLatest(n.identity.RaftId).GetNonce()
}

// isOwnIncarnationDelivered reports whether the disk may count as verified once it has caught up.
func (n *Node) isOwnIncarnationDelivered() bool {
	if n.rejoin.GetDiskTrust() == peerwire.DiskTrust_DISK_VERIFIED {
		return true
	}
	latest := n.incarnations.FindLatest(n.identity.RaftId)
	return latest.GetNonce() == n.nonce && latest.Position.GetIndex() <= n.progress.deliveredIndex
}

// getCountedIncarnation returns, on the primary, the incarnation whose answers count for raftID.
func (n *Node) getCountedIncarnation(raftID uint64) uint64 {
	latest := n.incarnations.FindLatest(raftID)
	if position := recovery.GetRejoinPosition(latest); position.Term == n.progress.term &&
		position.Index > n.progress.commitIndex && position.Index > n.raft.CommitIndex() {
		return recovery.NoIncarnation
	}
	return latest.GetNonce()
}

// isCounted reports whether the primary may count message toward a quorum. It is true on a backup.
func (n *Node) isCounted(message *peerwire.PeerMessage) bool {
	return n.leadership == nil || message.Incarnation == n.getCountedIncarnation(message.FromId)
}

// AcceptsHeartbeatReply reports whether message is from the process that counts as its sender. The voters of a cold
// start do so until the commit of their incarnations, before which the primary answers no request.
func (n *Node) AcceptsHeartbeatReply(message *peerwire.PeerMessage) bool {
	return n.isCounted(message) || n.leadership.firstCommit != nil && !message.HeartbeatReply.CaughtUp
}

// listCountedIncarnations returns peerwire.ReadIndex.VoterIncarnations.
func (n *Node) listCountedIncarnations() []uint64 {
	counted := slices.Concat(n.configuration.Raft.Voters, n.configuration.Raft.VotersOutgoing)
	for i, raftID := range counted {
		counted[i] = n.getCountedIncarnation(raftID)
	}
	return counted
}

// proposeVoterIncarnations appends the incarnations of the voters of a cold start, which no other entry admits.
func (n *Node) proposeVoterIncarnations(votes recovery.Tally) {
	for _, vote := range votes {
		if raftID := vote.Message.GetFrom(); n.incarnations.IsNew(raftID, vote.Incarnation, vote.Trust) {
			n.raft.Propose(entrydata.EncodeAdmission(&peerwire.Admission{RaftId: raftID, Nonce: vote.Incarnation}))
		}
	}
}

// recordAppendedIncarnations is called with the entries of each log write, which replace those from their first index
// on.
func (n *Node) recordAppendedIncarnations(entries []*raftpb.Entry) {
	n.incarnations.RecordTruncation(entries[0].GetIndex())
	for _, entry := range entries {
		if incarnation := entrydata.DecodeIncarnation(entry); incarnation != nil {
			n.incarnations.RecordAppend(incarnation, n.exchange.sequence)
		}
	}
}

// detectSupersession stops the node, and returns true, if incarnation succeeds that of its verified disk.
// incarnation can be nil, and is from a log that is more current than this replica's.
func (n *Node) detectSupersession(incarnation *peerwire.Admission) bool {
	if incarnation.GetRaftId() != n.identity.RaftId || n.rejoin.GetDiskTrust() != peerwire.DiskTrust_DISK_VERIFIED {
		return false
	}
	if !n.incarnations.IsSuccessor(incarnation, n.nonce) {
		return false
	}
	if n.stopReason == nil {
		n.options.Logger.Error(ErrSuperseded.Error()+"; if two processes have this --name, stop one", "admission_index", incarnation.Position.GetIndex())
		n.stopReason = ErrSuperseded
	}
	return true
}

// detectSupersedingEntry calls detectSupersession for entries that are about to be stored.
func (n *Node) detectSupersedingEntry(entries []*raftpb.Entry) bool {
	return slices.ContainsFunc(entries, func(entry *raftpb.Entry) bool { return n.detectSupersession(entrydata.DecodeIncarnation(entry)) })
}
