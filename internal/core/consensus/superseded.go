package consensus

import (
	"slices"

	"github.com/rookline/lockcell/internal/core/consensus/electorate"
	"github.com/rookline/lockcell/internal/core/consensus/recovery"
	"github.com/rookline/lockcell/internal/protocol/peerwire"
)

// Fences returns the superseded incarnations that the replica's votes have recorded.
func (n *Node) Fences() recovery.SupersededIncarnations { return n.superseded.Records() }

// unverifiedStart is a start of a voter, with the record that supersedes its predecessors.
type unverifiedStart struct {
	nonce      uint64
	superseded *peerwire.Fence
}

// listUnverifiedStarts returns nil unless every voter may vote, and no record can supersede a later start than the one
// that it names.
func (n *Node) listUnverifiedStarts() (starts []unverifiedStart) {
	electors := n.collectElectorate()
	for _, member := range electors {
		if member.Trust != peerwire.DiskTrust_DISK_VERIFIED && n.configuration.IsVoter(member.RaftID) {
			if n.mayPrecedeLatestIncarnation(member) {
				return nil
			}
			superseded := n.incarnations.FindLatestExcept(member.RaftID, member.Nonce).GetPosition()
			starts = append(starts, unverifiedStart{
				member.Nonce, &peerwire.Fence{RaftId: member.RaftID, Superseded: superseded},
			})
		}
	}
	mayVote := func(raftID uint64) bool { return electors.GetTrust(raftID) != peerwire.DiskTrust_DISK_OUTDATED }
	if n.configuration.Voters.CountAbsent(mayVote) > 0 || len(starts) > len(recovery.SupersededIncarnations{}) {
		return nil
	}
	return starts
}

// mayPrecedeLatestIncarnation reports whether the status of member can be a delayed one, of a start that the log has
// superseded.
func (n *Node) mayPrecedeLatestIncarnation(member electorate.Elector) bool {
	source, latest := n.directory.FindPeer(member.RaftID), n.incarnations.FindLatest(member.RaftID)
	return member.RaftID != n.identity.RaftId && latest != nil && latest.Nonce != member.Nonce &&
		(source == nil || source.Status == nil || !n.IsSentAfter(source.Status, n.incarnations.AddedAtSequence()))
}

// listSupersededToRequest returns peerwire.RaftMessage.Fences for a vote request.
func (n *Node) listSupersededToRequest() (records []*peerwire.Fence) {
	for _, start := range n.election.unverifiedStarts {
		records = append(records, start.superseded)
	}
	return records
}

// arePredecessorsSuperseded reports whether this candidate's requests had a record for the start that cast vote.
func (n *Node) arePredecessorsSuperseded(vote recovery.Answer) bool {
	return slices.ContainsFunc(n.election.unverifiedStarts, func(start unverifiedStart) bool {
		return start.superseded.RaftId == vote.Message.GetFrom() && start.nonce == vote.Incarnation
	})
}
