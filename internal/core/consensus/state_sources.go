package consensus

import (
	"slices"

	"github.com/rookline/lockcell/internal/core/raftadapter"
	"github.com/rookline/lockcell/internal/protocol/peerwire"
)

// This file answers the questions of package replica about the other copies of the state.

// Membership returns the newest known membership, or nil. It must not be modified.
func (n *Node) Membership() *peerwire.Membership { return n.directory.Membership() }

// RaftID returns the Raft ID of this replica.
func (n *Node) RaftID() uint64 { return n.identity.GetRaftId() }

// IsVoter reports whether raftID is a voter of the current configuration.
func (n *Node) IsVoter(raftID uint64) bool { return n.configuration.IsVoter(raftID) }

// IsSoleVoter reports whether this replica alone is a quorum.
func (n *Node) IsSoleVoter() bool {
	return n.configuration.Voters.HasQuorum(func(raftID uint64) bool { return raftID == n.identity.RaftId })
}

// IsInEveryQuorumWithout reports whether the voters other than this replica and excludedID are no quorum.
func (n *Node) IsInEveryQuorumWithout(excludedID uint64) bool {
	return !n.configuration.Voters.HasQuorum(func(raftID uint64) bool {
		return raftID != excludedID && raftID != n.identity.RaftId
	})
}

// HasMajorityWithout reports, on the primary, whether the healthy voters other than excludedID are a quorum.
func (n *Node) HasMajorityWithout(excludedID uint64) bool {
	return n.configuration.Voters.HasQuorum(func(raftID uint64) bool {
		return raftID != excludedID && n.isHealthy(raftID)
	})
}

// FindReplicatingBackup returns, on the primary, the Raft ID of the best healthy voter that needs no
// snapshot and satisfies isEligible, or 0.
func (n *Node) FindReplicatingBackup(isEligible func(raftID uint64) bool) uint64 {
	return n.chooseEligibleSuccessor(func(raftID uint64, progress raftadapter.Progress) bool {
		return progress.Match+1 >= n.log.FirstIndex() && isEligible(raftID)
	})
}

// AwaitsRecoveringVoter reports, on the primary, whether a restarted voter needs only a commit, and no snapshot, to
// catch up. If nothing commits, the next election admits or elects it. Each phase of its start counts for one election.
func (n *Node) AwaitsRecoveringVoter() bool {
	return slices.ContainsFunc(n.directory.Peers(), func(source *peer) bool {
		status, awaited := n.directory.GetCurrentStatus(source), source.State.awaitedStatus
		if status == nil || status.Nonce == awaited.GetNonce() && status.Phase == awaited.GetPhase() {
			return false
		}
		return (status.Phase == peerwire.Phase_PHASE_RECOVERING || status.Phase == peerwire.Phase_PHASE_ADMITTED) &&
			n.IsVoter(source.RaftID) && status.DiskTrust != peerwire.DiskTrust_DISK_OUTDATED &&
			status.LastIndex+1 >= n.log.FirstIndex()
	})
}

func (n *Node) recordAwaitedPeers() {
	for _, source := range n.directory.Peers() {
		source.State.awaitedStatus = source.Status
	}
}

// HasAnswered reports whether the voter of the member called name has answered this start.
func (n *Node) HasAnswered(name string) bool {
	source := n.directory.GetPeer(name)
	return source != nil && source.ReportedLog.RaftID == FindMember(n.directory.Membership(), name).GetVoterId()
}

// StatusSequence returns the sequence of the last status that this replica has sent.
func (n *Node) StatusSequence() uint64 { return n.exchange.sequence }

// IsSentAfter reports whether a peer sent status after it had received a status of this start that follows ownSequence.
func (n *Node) IsSentAfter(status *peerwire.PeerStatus, ownSequence uint64) bool {
	return n.directory.IsSentAfter(status, ownSequence)
}
