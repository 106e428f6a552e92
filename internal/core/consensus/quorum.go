package consensus

import (
	"slices"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/rookline/lockcell/internal/base/defect"
	"github.com/rookline/lockcell/internal/protocol/peerwire"
)

// hasTrustedQuorum reports whether the answers of some voters can elect a primary although a disk is
// old. getTrust returns DISK_OUTDATED for a voter that has not answered. Each set of n voters needs one of:
//
//   - a majority of verified or confirmed disks, as in Raft;
//   - n - majority + 2 disks that are no detected copies. These share two voters with every majority,
//     so one of them remembers each vote and each committed entry;
//   - all n.
func (v voterSets) hasTrustedQuorum(getTrust func(raftID uint64) peerwire.DiskTrust) bool {
	return !slices.ContainsFunc(v, func(set []uint64) bool {
		countUpTo := func(limit peerwire.DiskTrust) int {
			return countPresent(set, func(raftID uint64) bool { return getTrust(raftID) <= limit })
		}
		majority := len(set)/2 + 1
		unverifiedQuorum := len(set) - majority + 2
		if defect.IsEnabled(defect.ElectUnverifiedMajority) {
			unverifiedQuorum = majority
		}
		return countUpTo(peerwire.DiskTrust_DISK_CONFIRMED) < majority &&
			countUpTo(peerwire.DiskTrust_DISK_UNVERIFIED) < unverifiedQuorum &&
			countUpTo(peerwire.DiskTrust_DISK_COPIED) < len(set)
	})
}

// answer is a granted vote or an acknowledgement, with the trust in its sender's disk at that time.
type answer struct {
	message *raftpb.Message
	trust   peerwire.DiskTrust
	// incarnation and fences are set only in a vote.
	incarnation uint64
	fences      []*peerwire.Fence
}

// tally holds the latest answer of each replica in one term, until they are a trusted quorum. The
// library would act on any majority.
type tally []answer

func (t tally) findSender(raftID uint64) int {
	return slices.IndexFunc(t, func(held answer) bool { return held.message.GetFrom() == raftID })
}

func (t tally) contains(raftID uint64) bool { return t.findSender(raftID) >= 0 }

func (t tally) getTrust(raftID uint64) peerwire.DiskTrust {
	if index := t.findSender(raftID); index >= 0 {
		return t[index].trust
	}
	return peerwire.DiskTrust_DISK_OUTDATED
}

func (t tally) isVerified(raftID uint64) bool {
	return t.getTrust(raftID) == peerwire.DiskTrust_DISK_VERIFIED
}

func (t *tally) addAnswer(latest answer) {
	if index := t.findSender(latest.message.GetFrom()); index >= 0 {
		(*t)[index] = latest
	} else if len(*t) <= maxPeerCount {
		*t = append(*t, latest)
	}
}

// firstCommit makes the first entries of a term commit together, and only on a trusted quorum.
//
// A voter with an old disk may have forgotten its vote for an absent candidate of a later term. If its
// acknowledgement completed a bare majority, that candidate could still win without the entries.
type firstCommit struct {
	// The entries from firstIndex to lastIndex include all that were appended for votes.
	firstIndex, lastIndex   uint64
	votes, acknowledgements tally
}

// commitsOnAnyMajority reports whether no voter was absent from the election, and none that misses its entries
// could elect a primary together with a superseded process.
func (n *Node) commitsOnAnyMajority(votes tally) bool {
	return n.configuration.voters.countAbsent(func(raftID uint64) bool {
		return votes.isVerified(raftID) || votes.contains(raftID) && (n.arePredecessorsFenced(votes[votes.findSender(raftID)]) || !n.recordsIncarnations())
	}) == 0
}

// acceptsLateVotes reports whether a vote can still raise firstCommit.lastIndex. An acknowledgement that the library
// had by then would commit the earlier entries alone, and their delivery would remove the fences.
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
	if message.GetTerm() == n.progress.term && !message.GetReject() && message.GetIndex() > n.progress.last.index {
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
	first.acknowledgements.addAnswer(answer{message: message, trust: trust})
	if n.configuration.voters.hasTrustedQuorum(first.acknowledgements.getTrust) {
		l.firstCommit = nil
		for _, held := range first.acknowledgements {
			n.stepRaft(held.message)
		}
	} else if trust == peerwire.DiskTrust_DISK_VERIFIED && !n.acceptsLateVotes() || n.commitsOnAnyMajority(first.votes) {
		n.stepRaft(message)
	}
}
