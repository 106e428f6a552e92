package consensus

import (
	"github.com/rookline/lockcell/internal/protocol/wire"
	"github.com/rookline/lockcell/internal/storage/continuity"
)

// fencing stands in for the incarnations of an election on a voter that has not received its entries yet.
//
// A candidate that hears from every voter names the unverified ones in its requests, and each voter keeps a fence for
// them with that term. Such a Raft ID becomes verified only with an incarnation of at least that term, so any other
// verified vote is from a superseded process. The first entries can then commit without voters that need a snapshot.
type fencing struct {
	fences continuity.Fences
	// term is that of the latest fence, or 0 if there is none.
	term uint64
	// announcedCommit is the highest commit index that a primary has sent since the vote. endIndex is its value at the first
	// delivery in term. It covers the entries of the election, which commit together but can arrive in several appends.
	announcedCommit, endIndex uint64
}

func newFencing(fences continuity.Fences) fencing {
	f := fencing{fences: fences}
	for _, fence := range fences {
		f.term = max(f.term, fence.Term)
	}
	return f
}

// Fences returns StoredState.Fences. The caller must store them after each Flush, and must not modify them.
func (n *Node) Fences() *continuity.Fences { return &n.fencing.fences }

// listIDsToFence returns wire.RaftMessage.UnverifiedIds.
func (n *Node) listIDsToFence() (raftIDs []uint64) {
	electors := n.collectElectorate()
	for _, member := range electors {
		if member.trust != wire.DiskTrust_DISK_VERIFIED && n.configuration.isVoter(member.raftID) {
			raftIDs = append(raftIDs, member.raftID)
		}
	}
	mayVote := func(raftID uint64) bool { return electors.getTrust(raftID) != wire.DiskTrust_DISK_OUTDATED }
	if !n.recordsIncarnations() || n.configuration.voters.countAbsent(mayVote) > 0 || len(raftIDs) > len(n.fencing.fences) {
		return nil
	}
	return raftIDs
}

// addFences replaces the fence of each of raftIDs, or else the earliest one.
func (n *Node) addFences(raftIDs []uint64, term uint64) {
	for _, raftID := range raftIDs {
		fences, index := n.fencing.fences, 0
		for i, fence := range fences {
			if fences[index].RaftID != raftID && (fence.RaftID == raftID || fence.Term < fences[index].Term) {
				index = i
			}
		}
		fences[index] = continuity.Fence{RaftID: raftID, Term: term}
		n.fencing = newFencing(fences)
	}
}

// listFences returns wire.RaftMessage.Fences.
func (n *Node) listFences() (fences []*wire.Fence) {
	for _, fence := range n.fencing.fences {
		if fence.Term != 0 {
			fences = append(fences, &wire.Fence{RaftId: fence.RaftID, Term: fence.Term})
		}
	}
	return fences
}

// repeatFencedIncarnations is for the named replicas that are absent from votes. If the log has admitted such a start in an
// earlier term, no admission would give it an incarnation that passes the fence.
func (n *Node) repeatFencedIncarnations(votes tally) {
	for _, raftID := range n.election.unverifiedIDs {
		named, admitted := n.directory.findPeer(raftID), n.findIncarnation(raftID)
		if !votes.contains(raftID) && named != nil && admitted != nil && admitted.Nonce == named.status.GetNonce() {
			n.raft.Propose(encodeAdmission(&wire.Admission{RaftId: raftID, Nonce: admitted.Nonce}))
		}
	}
}

// discountFencedVotes makes the vote of a superseded process count only in a unanimous election.
func (n *Node) discountFencedVotes(votes tally) {
	for _, vote := range votes {
		for _, fence := range vote.fences {
			if votes.isVerified(fence.RaftId) && getAdmissionPosition(n.findIncarnation(fence.RaftId)).term < fence.Term {
				votes[votes.findSender(fence.RaftId)].trust = wire.DiskTrust_DISK_COPIED
			}
		}
	}
}

func (n *Node) recordAnnouncedCommit(primaryTerm, commitIndex uint64) {
	if primaryTerm >= n.fencing.term {
		n.fencing.announcedCommit = max(n.fencing.announcedCommit, commitIndex)
	}
}

func (n *Node) maybeRemoveFences(delivered logPosition) {
	f := &n.fencing
	if f.term == 0 || delivered.term < f.term {
		return
	}
	if f.endIndex == 0 {
		f.endIndex = f.announcedCommit
	}
	if n.leadership != nil || f.endIndex != 0 && delivered.index >= f.endIndex {
		n.fencing = fencing{}
	}
}
