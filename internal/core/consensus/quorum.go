package consensus

import (
	"go.etcd.io/raft/v3/raftpb"

	"github.com/rookline/lockcell/internal/core/consensus/recovery"
	"github.com/rookline/lockcell/internal/protocol/peerwire"
)

// firstCommit makes the first entries of a term commit together, and only on a trusted quorum.
//
// A voter with an old disk may have forgotten its vote for an absent candidate of a later term. If its
// acknowledgement completed a bare majority, that candidate could still win without the entries.
type firstCommit struct {
	// The entries from firstIndex to lastIndex include all that were appended for votes.
	firstIndex, lastIndex   uint64
	votes, acknowledgements recovery.Tally
}

// commitsOnAnyMajority reports whether no voter was absent from the election, and none that misses its entries
// could elect a primary together with a superseded process.
func (n *Node) commitsOnAnyMajority(votes recovery.Tally) bool {
	return n.configuration.Voters.CountAbsent(func(raftID uint64) bool {
		return votes.IsVerified(raftID) || votes.Contains(raftID) &&
			n.arePredecessorsSuperseded(votes[votes.FindSender(raftID)])
	}) == 0
}

// acceptsLateVotes reports whether a vote can still raise firstCommit.lastIndex. An acknowledgement that the library
// had by then would commit the earlier entries alone, and their delivery would clear Node.superseded.
func (n *Node) acceptsLateVotes() bool { return len(n.election.unverifiedStarts) > 0 }

// AwaitsColdStartCommit reports whether this replica has won a cold start, or an election that accepts late votes,
// whose first entries have not committed. The library lacks acknowledgements until then, so it replicates at most
// MaxInflightBytes. The incarnation of a late vote would never be sent if that many bytes of proposals preceded it.
func (n *Node) AwaitsColdStartCommit() bool {
	return n.leadership != nil && n.leadership.firstCommit != nil && (!n.IsCaughtUp() || n.acceptsLateVotes())
}

// receivePeerAcknowledgement processes the MsgAppResp in encoded. An incarnation that does not count yet can
// acknowledge only the entries of an election, for which its disk is a possibly old one.
func (n *Node) receivePeerAcknowledgement(message *raftpb.Message, encoded *peerwire.PeerMessage) {
	if message.GetTerm() == n.progress.term && !message.GetReject() && message.GetIndex() > n.progress.last.Index {
		return // The index is from a lost history with the same term.
	}
	trust := encoded.Raft.DiskTrust
	if !n.isCounted(encoded) {
		first := n.leadership.firstCommit
		if first == nil || trust == peerwire.DiskTrust_DISK_VERIFIED {
			return
		}
		if !message.GetReject() {
			message.Index = new(min(message.GetIndex(), first.lastIndex))
		}
	}
	n.receiveAcknowledgement(message, trust)
}

// receiveAcknowledgement processes a MsgAppResp, which can be the primary's own.
func (n *Node) receiveAcknowledgement(message *raftpb.Message, trust peerwire.DiskTrust) {
	l := n.leadership
	if l == nil || l.firstCommit == nil || message.GetTerm() != n.progress.term ||
		message.GetReject() || message.GetIndex() < l.firstCommit.firstIndex {
		n.stepRaft(message)
		return
	}
	first := l.firstCommit
	if message.GetIndex() < first.lastIndex {
		message.Index = new(first.firstIndex - 1)
		n.stepRaft(message)
		return
	}
	first.acknowledgements.AddAnswer(recovery.Answer{Message: message, Trust: trust})
	if recovery.HasTrustedQuorum(n.configuration.Voters, first.acknowledgements.GetTrust) {
		l.firstCommit = nil
		for _, held := range first.acknowledgements {
			n.stepRaft(held.Message)
		}
	} else if trust == peerwire.DiskTrust_DISK_VERIFIED && !n.acceptsLateVotes() || n.commitsOnAnyMajority(first.votes) {
		n.stepRaft(message)
	}
}
