package consensus

import (
	"slices"

	"github.com/rookline/lockcell/internal/core/consensus/electorate"
	"github.com/rookline/lockcell/internal/core/consensus/logposition"
	"github.com/rookline/lockcell/internal/core/consensus/raftconfig"
	"github.com/rookline/lockcell/internal/protocol/peerwire"
)

// SetConnectionCount reports the number of client connections of this replica's gateway.
func (n *Node) SetConnectionCount(connectionCount uint32) {
	// During an election the load must not change, or the replicas would rank each other differently.
	if n.hasPrimary() {
		n.election.connectionCount = connectionCount
	}
}

// SetStateFaultCount sets peerwire.PeerStatus.StateFaultCount.
func (n *Node) SetStateFaultCount(count uint32) { n.election.stateFaultCount = count }

func (n *Node) getOwnLoad() electorate.Load {
	return electorate.Load{
		StateFaultCount: n.election.stateFaultCount, IsLagging: n.IsLagging(), Priority: n.options.PrimaryPriority,
		FasterVoterCount: n.location.survey.FasterVoterCount, ConnectionCount: n.election.connectionCount,
		Latency: n.location.survey.GetSteadyLatency(),
	}
}

func (n *Node) isElecting() bool {
	return !n.hasPrimary() && n.progress.last.Index > 0 && !n.isDiskStalled() &&
		// A replica that is still replaying its log may not know the current voters.
		(n.IsCaughtUp() || n.progress.deliveredIndex == n.progress.commitIndex)
}

func (n *Node) declinesCandidacy() bool {
	return n.election.retiring || n.now < n.election.resignedUntil || !n.configuration.IsVoter(n.identity.RaftId) ||
		n.hasUndeliveredEntriesOnDisk() || n.rejoin.GetDiskTrust() == peerwire.DiskTrust_DISK_OUTDATED
}

func (n *Node) getOwnElector() electorate.Elector {
	return electorate.Elector{
		RaftID: n.identity.RaftId, Nonce: n.nonce, Term: n.progress.term, Last: n.progress.last,
		IsCaughtUp: n.IsCaughtUp(), DeclinesCandidacy: n.declinesCandidacy(), Trust: n.rejoin.GetDiskTrust(),
		Load: n.getOwnLoad(), WriteLatency: n.progress.writeLatency,
	}
}

func (n *Node) collectElectorate() electorate.Set {
	electors := electorate.Set{n.getOwnElector()}
	for _, source := range n.directory.Peers() {
		if status := n.directory.GetCurrentStatus(source); status.GetElecting() && n.mayBeVoter(source) {
			electors = append(electors, electorate.NewElector(source.RaftID, status))
		}
	}
	return electors
}

// mayBeVoter reports whether source is a voter, an outgoing voter of the newest membership, or a learner
// whose promotion may have committed.
func (n *Node) mayBeVoter(source *peer) bool {
	return n.configuration.IsVoter(source.RaftID) ||
		slices.Contains(n.directory.Membership().GetOutgoingVoterIds(), source.RaftID) ||
		!source.IsGatewayOnly && raftconfig.HasMember(n.directory.Membership(), source.Name, source.RaftID)
}

// IsPossibleSupporter reports whether status was sent after this start, by a replica that has no primary and
// whose log is no more current than this replica's.
func (n *Node) IsPossibleSupporter(status *peerwire.PeerStatus) bool {
	return status.EchoNonce == n.nonce && status.Electing && n.progress.last.Compare(logposition.GetLast(status)) >= 0
}

// mayVoteInColdStart reports whether a replica whose disk may be old can vote for candidate's log. It must
// have heard from a trusted quorum, so that Rejoin.MinTerm covers every term that has had a primary.
func (n *Node) mayVoteInColdStart(electors electorate.Set, candidate logposition.Position) bool {
	return n.rejoin.GetDiskTrust() != peerwire.DiskTrust_DISK_OUTDATED &&
		electors.HasTrustedQuorum(n.getElectionVoters()) && n.isMostCurrentLog(candidate)
}

// isMostCurrentLog reports whether candidate is as current as the log of every voter, elector or not,
// except those that have been silent for absentVoterTimeout. A trusted quorum outvotes one old disk.
// With this rule, one reachable copy of an entry outvotes any number.
func (n *Node) isMostCurrentLog(candidate logposition.Position) bool {
	return n.progress.last.Compare(candidate) <= 0 && n.getElectionVoters().CountAbsent(func(raftID uint64) bool {
		for _, source := range n.directory.Peers() {
			if report := source.ReportedLog; report.RaftID == raftID {
				return report.Last.Compare(candidate) <= 0 || n.now-report.ReceivedAt >= absentVoterTimeout
			}
		}
		return raftID == n.identity.RaftId || n.now >= n.election.absentVoterDeadline
	}) == 0
}

// getElectionVoters returns the voters whose presence decides whether this replica may vote in a
// cold start. A replica that missed the commit of a membership change takes them from the newer
// membership that a peer reported; by its own it might wait forever for a removed voter.
func (n *Node) getElectionVoters() raftconfig.VoterSets {
	if n.directory.Membership().GetVersion() == n.configuration.Membership.GetVersion() {
		return n.configuration.Voters
	}
	return raftconfig.NewVoterSets(raftconfig.ListVoterIDs(n.directory.Membership()),
		n.directory.Membership().OutgoingVoterIds)
}
