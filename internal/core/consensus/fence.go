package consensus

import (
	"encoding/binary"
	"fmt"
	"slices"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/rookline/lockcell/internal/protocol/peerwire"
)

// Fence says that RaftID was not verified when the replica voted in Term. It is unused if Term is 0.
type Fence struct {
	RaftID, Term uint64
	// SupersededTerm and SupersededIndex are the log position of the last incarnation of RaftID that the fence covers.
	SupersededTerm, SupersededIndex uint64
}

// Fences are kept until the replica has the entries of their elections. Their little-endian words are the vote metadata of the log.
type Fences [16]Fence

// fencing stands in for the incarnations of an election on a voter that has not received its entries yet.
//
// A candidate that hears from every voter sends a fence for each unverified one with its requests, and each voter keeps them.
// A fence covers the incarnations of other starts in the candidate's log. No later start of that disk inherits those, so
// their verified vote is from a superseded process. The first entries can then commit without voters that need a snapshot.
type fencing struct {
	fences Fences
	// term is that of the latest fence, or 0 if there is none.
	term uint64
	// announcedCommit is the highest commit index that the primary of term has sent. endIndex is its value at the first
	// delivery in term. It covers the entries of the election, which commit together but can arrive in several appends.
	announcedCommit, endIndex uint64
}

func newFencing(fences Fences) fencing {
	f := fencing{fences: fences}
	for _, fence := range fences {
		f.term = max(f.term, fence.Term)
	}
	return f
}

// Fences returns the current fences.
func (n *Node) Fences() Fences { return n.fencing.fences }

func (n *Node) restoreFences() error {
	if metadata := n.log.VoteMetadata(); len(metadata) > 0 {
		if _, err := binary.Decode(metadata, binary.LittleEndian, &n.storedFences); err != nil {
			return fmt.Errorf("decode the fences in %d bytes of vote metadata: %w", len(metadata), err)
		}
	}
	n.fencing = newFencing(n.storedFences)
	return nil
}

// attachChangedFences makes new fences durable with the vote that has added them. A removal waits for the next log write.
func (n *Node) attachChangedFences(write *raftpb.Message) {
	if n.fencing.fences != n.storedFences {
		n.storedFences = n.fencing.fences
		write.Context, _ = binary.Append(nil, binary.LittleEndian, &n.storedFences) // The type has a fixed size.
	}
}

// unverifiedStart is a start of a voter, with the fence for its predecessors.
type unverifiedStart struct {
	nonce uint64
	fence *peerwire.Fence
}

// listUnverifiedStarts returns nil unless every voter may vote, and no fence can cover a later start than the one that it names.
func (n *Node) listUnverifiedStarts() (starts []unverifiedStart) {
	electors := n.collectElectorate()
	for _, member := range electors {
		if member.trust != peerwire.DiskTrust_DISK_VERIFIED && n.configuration.isVoter(member.raftID) {
			if n.mayPrecedeLatestIncarnation(member) {
				return nil
			}
			superseded := n.findOtherIncarnation(member.raftID, member.nonce).GetPosition()
			starts = append(starts, unverifiedStart{member.nonce, &peerwire.Fence{RaftId: member.raftID, Superseded: superseded}})
		}
	}
	mayVote := func(raftID uint64) bool { return electors.getTrust(raftID) != peerwire.DiskTrust_DISK_OUTDATED }
	if !n.recordsIncarnations() || n.configuration.voters.countAbsent(mayVote) > 0 || len(starts) > len(n.fencing.fences) {
		return nil
	}
	return starts
}

// mayPrecedeLatestIncarnation reports whether the status of member can be a delayed one, of a start that the log has superseded.
func (n *Node) mayPrecedeLatestIncarnation(member elector) bool {
	source, latest := n.directory.findPeer(member.raftID), n.findIncarnation(member.raftID)
	return member.raftID != n.identity.RaftId && latest != nil && latest.Nonce != member.nonce &&
		(source == nil || source.status == nil || !n.IsSentAfter(source.status, n.incarnations.addedAtSequence))
}

// listRequestedFences returns peerwire.RaftMessage.Fences for a vote request.
func (n *Node) listRequestedFences() (fences []*peerwire.Fence) {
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

func getSupersededPosition(fence *peerwire.Fence) logPosition {
	return logPosition{fence.GetSuperseded().GetTerm(), fence.GetSuperseded().GetIndex()}
}

// addFences extends the fence of each Raft ID in requested, or else replaces the earliest one.
func (n *Node) addFences(requested []*peerwire.Fence, term uint64) {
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
		fences[index] = Fence{RaftID: raftID, Term: term, SupersededTerm: superseded.term, SupersededIndex: superseded.index}
		n.fencing = newFencing(fences)
	}
}

// listFences returns peerwire.RaftMessage.Fences for a vote.
func (n *Node) listFences() (fences []*peerwire.Fence) {
	for _, fence := range n.fencing.fences {
		if fence.Term != 0 {
			fences = append(fences, &peerwire.Fence{RaftId: fence.RaftID, Superseded: &peerwire.LogPosition{Term: fence.SupersededTerm, Index: fence.SupersededIndex}})
		}
	}
	return fences
}

// discountFencedVotes makes the vote of a superseded process count only in a unanimous election.
func (n *Node) discountFencedVotes(votes tally) {
	for _, vote := range votes {
		for _, fence := range vote.fences {
			if votes.isVerified(fence.RaftId) && getAdmissionPosition(n.findIncarnation(fence.RaftId)).compare(getSupersededPosition(fence)) <= 0 {
				votes[votes.findSender(fence.RaftId)].trust = peerwire.DiskTrust_DISK_COPIED
				n.election.fencedID = fence.RaftId
			}
		}
	}
}

func (n *Node) recordAnnouncedCommit(primaryTerm, commitIndex uint64) {
	if primaryTerm == n.fencing.term {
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
	if n.leadership != nil || delivered.term > f.term || f.endIndex != 0 && delivered.index >= f.endIndex {
		n.fencing = fencing{}
	}
}
