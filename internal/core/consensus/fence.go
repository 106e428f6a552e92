package consensus

import (
	"slices"

	"github.com/rookline/lockcell/internal/protocol/wire"
	"github.com/rookline/lockcell/internal/storage/continuity"
)

// fencing stands in for the incarnations of an election on a voter that has not received its entries yet.
//
// A candidate that hears from every voter sends a fence for each unverified one with its requests, and each voter keeps them.
// A fence covers the incarnations of other starts in the candidate's log. No later start of that disk inherits those, so
// their verified vote is from a superseded process. The first entries can then commit without voters that need a snapshot.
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

// unverifiedStart is a start of a voter, with the fence for its predecessors.
type unverifiedStart struct {
	nonce uint64
	fence *wire.Fence
}

// listUnverifiedStarts returns nil unless every voter may vote.
func (n *Node) listUnverifiedStarts() (starts []unverifiedStart) {
	electors := n.collectElectorate()
	for _, member := range electors {
		if member.trust != wire.DiskTrust_DISK_VERIFIED && n.configuration.isVoter(member.raftID) {
			superseded := n.findOtherIncarnation(member.raftID, member.nonce).GetPosition()
			starts = append(starts, unverifiedStart{member.nonce, &wire.Fence{RaftId: member.raftID, Superseded: superseded}})
		}
	}
	mayVote := func(raftID uint64) bool { return electors.getTrust(raftID) != wire.DiskTrust_DISK_OUTDATED }
	if !n.recordsIncarnations() || n.configuration.voters.countAbsent(mayVote) > 0 || len(starts) > len(n.fencing.fences) {
		return nil
	}
	return starts
}

// listRequestedFences returns wire.RaftMessage.Fences for a vote request.
func (n *Node) listRequestedFences() (fences []*wire.Fence) {
	for _, start := range n.election.unverifiedStarts {
		fences = append(fences, start.fence)
	}
	return fences
}

// arePredecessorsFenced reports whether this candidate's requests had a fence for the start that cast vote.
func (n *Node) arePredecessorsFenced(vote answer) bool {
	return slices.ContainsFunc(n.election.unverifiedStarts, func(start unverifiedStart) bool {
		return start.fence.RaftId == vote.message.GetFrom() && start.nonce == vote.incarnation
	})
}

func getSupersededPosition(fence *wire.Fence) logPosition {
	return logPosition{fence.GetSuperseded().GetTerm(), fence.GetSuperseded().GetIndex()}
}

// addFences extends the fence of each Raft ID in requested, or else replaces the earliest one.
func (n *Node) addFences(requested []*wire.Fence, term uint64) {
	for _, added := range requested {
		fences, index, raftID, superseded := n.fencing.fences, 0, added.RaftId, getSupersededPosition(added)
		for i, fence := range fences {
			if fences[index].RaftID != raftID && (fence.RaftID == raftID || fence.Term < fences[index].Term) {
				index = i
			}
		}
		previous := logPosition{fences[index].SupersededTerm, fences[index].SupersededIndex}
		if fences[index].RaftID == raftID && previous.compare(superseded) > 0 {
			superseded = previous
		}
		fences[index] = continuity.Fence{RaftID: raftID, Term: term, SupersededTerm: superseded.term, SupersededIndex: superseded.index}
		n.fencing = newFencing(fences)
	}
}

// listFences returns wire.RaftMessage.Fences for a vote.
func (n *Node) listFences() (fences []*wire.Fence) {
	for _, fence := range n.fencing.fences {
		if fence.Term != 0 {
			fences = append(fences, &wire.Fence{RaftId: fence.RaftID, Superseded: &wire.LogPosition{Term: fence.SupersededTerm, Index: fence.SupersededIndex}})
		}
	}
	return fences
}

// discountFencedVotes makes the vote of a superseded process count only in a unanimous election.
func (n *Node) discountFencedVotes(votes tally) {
	for _, vote := range votes {
		for _, fence := range vote.fences {
			if votes.isVerified(fence.RaftId) && getAdmissionPosition(n.findIncarnation(fence.RaftId)).compare(getSupersededPosition(fence)) <= 0 {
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
