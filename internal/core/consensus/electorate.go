package consensus

import (
	"cmp"
	"slices"
	"sort"
	"time"

	"github.com/rookline/lockcell/internal/protocol/peerwire"
)

// elector is a voter that has no primary and a working disk.
type elector struct {
	raftID, nonce      uint64
	term               uint64
	last               logPosition
	caughtUp, declines bool
	trust              peerwire.DiskTrust
	load               candidateLoad
	writeLatency       time.Duration
}

// candidateLoad says how much a replica's election would disturb the cell. Clients leave the gateway
// of a primary, and moving them costs more than the election itself.
type candidateLoad struct {
	lagging         bool
	connectionCount uint32
}

func (l candidateLoad) compare(other candidateLoad) int {
	switch {
	case l.lagging == other.lagging:
		return cmp.Compare(l.connectionCount, other.connectionCount)
	case l.lagging:
		return 1
	default:
		return -1
	}
}

// SetConnectionCount reports the number of client connections of this replica's gateway.
func (n *Node) SetConnectionCount(connectionCount uint32) {
	// During an election the load must not change, or the replicas would rank each other differently.
	if n.hasPrimary() {
		n.election.connectionCount = connectionCount
	}
}

func (n *Node) getOwnLoad() candidateLoad {
	return candidateLoad{n.IsLagging(), n.election.connectionCount}
}

// electorate is the set of electors that this replica currently hears from, itself included.
//
// An ordinary election needs a majority of caught-up electors. Without one, as after a power loss on
// all replicas, no primary can commit an admission, and the cell makes a cold start: recovering electors
// vote too. A verified one votes as in Raft. Any other is bound by mayVoteInColdStart, and its vote
// counts as hasTrustedQuorum says.
type electorate []elector

func (n *Node) isElecting() bool {
	return !n.hasPrimary() && n.progress.last.index > 0 && !n.isDiskStalled() &&
		// A replica that is still replaying its log may not know the current voters.
		(n.IsCaughtUp() || n.progress.deliveredIndex == n.progress.commitIndex)
}

func (n *Node) declinesCandidacy() bool {
	return n.election.retiring || n.now < n.election.resignedUntil || !n.configuration.isVoter(n.identity.RaftId) ||
		n.hasUndeliveredEntriesOnDisk() || n.getDiskTrust() == peerwire.DiskTrust_DISK_OUTDATED
}

func (n *Node) getOwnElector() elector {
	return elector{
		n.identity.RaftId, n.nonce, n.progress.term, n.progress.last, n.IsCaughtUp(), n.declinesCandidacy(), n.getDiskTrust(), n.getOwnLoad(), n.progress.writeLatency,
	}
}

func (n *Node) collectElectorate() electorate {
	electors := electorate{n.getOwnElector()}
	for _, source := range n.directory.peers {
		if status := n.getCurrentStatus(source); status.GetElecting() && n.mayBeVoter(source) {
			electors = append(electors, elector{
				source.raftID, status.Nonce, status.Term, logPosition{status.LastTerm, status.LastIndex},
				status.Phase == peerwire.Phase_PHASE_CAUGHT_UP, status.DeclinesCandidacy, status.DiskTrust,
				candidateLoad{status.Lagging, status.ConnectionCount}, time.Duration(status.WriteLatencyNs),
			})
		}
	}
	return electors
}

// mayBeVoter reports whether source is a voter, an outgoing voter of the newest membership, or a learner
// whose promotion may have committed.
func (n *Node) mayBeVoter(source *peer) bool {
	return n.configuration.isVoter(source.raftID) || slices.Contains(n.directory.membership.GetOutgoingVoterIds(), source.raftID) ||
		!source.isGatewayOnly && hasRaftID(FindMember(n.directory.membership, source.name), source.raftID)
}

// IsPossibleSupporter reports whether status was sent after this start, by a replica that has no primary and
// whose log is no more current than this replica's.
func (n *Node) IsPossibleSupporter(status *peerwire.PeerStatus) bool {
	return status.EchoNonce == n.nonce && status.Electing && n.progress.last.compare(logPosition{status.LastTerm, status.LastIndex}) >= 0
}

func (e electorate) contains(raftID uint64) bool {
	return slices.ContainsFunc(e, func(member elector) bool { return member.raftID == raftID })
}

func (e electorate) excludeElectors(isExcluded func(elector) bool) electorate {
	return slices.DeleteFunc(slices.Clone(e), isExcluded)
}

func (e electorate) selectCaughtUp() electorate {
	return e.excludeElectors(func(member elector) bool { return !member.caughtUp })
}

func (e electorate) selectVerified() electorate {
	return e.excludeElectors(func(member elector) bool { return member.trust != peerwire.DiskTrust_DISK_VERIFIED })
}

// getTrust is the argument of hasTrustedQuorum.
func (e electorate) getTrust(raftID uint64) peerwire.DiskTrust {
	if index := slices.IndexFunc(e, func(member elector) bool { return member.raftID == raftID }); index >= 0 {
		return e[index].trust
	}
	return peerwire.DiskTrust_DISK_OUTDATED
}

// getRank returns the number of electors that should campaign before self.
func (e electorate) getRank(self elector, isElectable func(logPosition) bool) int {
	rank, isSelfElectable := 0, isElectable(self.last)
	for _, other := range e {
		precedes := cmp.Or(self.load.compare(other.load), cmp.Compare(other.raftID, self.raftID)) > 0
		if !other.declines && (precedes || !isSelfElectable) && isElectable(other.last) {
			rank++
		}
	}
	return rank
}

// getElectableFloor returns the least current log for which a quorum of e would vote. e holds a quorum.
func (e electorate) getElectableFloor(voters voterSets) logPosition {
	sorted := slices.SortedFunc(slices.Values(e), func(a, b elector) int { return a.last.compare(b.last) })
	return sorted[sort.Search(len(sorted), func(i int) bool { return voters.getSurplus(electorate(sorted[:i+1]).contains) >= 0 })].last
}

// findQuorumWriteLatency returns the latency of the slowest disk in the fastest trusted quorum of e, if e holds one.
func (e electorate) findQuorumWriteLatency(voters voterSets) (latency time.Duration, found bool) {
	sorted := slices.SortedFunc(slices.Values(e), func(a, b elector) int { return cmp.Compare(a.writeLatency, b.writeLatency) })
	index := sort.Search(len(sorted), func(i int) bool { return voters.hasTrustedQuorum(electorate(sorted[:i+1]).getTrust) })
	if index == len(sorted) {
		return 0, false
	}
	return sorted[index].writeLatency, true
}

// mayVoteInColdStart reports whether a replica whose disk may be old can vote for candidate's log. It must
// have heard from a trusted quorum, so that recovery.voteFloor covers every term that has had a primary.
func (n *Node) mayVoteInColdStart(electors electorate, candidate logPosition) bool {
	return n.getDiskTrust() != peerwire.DiskTrust_DISK_OUTDATED &&
		n.getElectionVoters().hasTrustedQuorum(electors.getTrust) && n.isMostCurrentLog(candidate)
}

// isMostCurrentLog reports whether candidate is as current as the log of every voter, elector or not,
// except those that have been silent for absentVoterTimeout. A trusted quorum outvotes one old disk.
// With this rule, one reachable copy of an entry outvotes any number.
func (n *Node) isMostCurrentLog(candidate logPosition) bool {
	return n.progress.last.compare(candidate) <= 0 && n.getElectionVoters().countAbsent(func(raftID uint64) bool {
		for _, source := range n.directory.peers {
			if report := source.reportedLog; report.raftID == raftID {
				return report.last.compare(candidate) <= 0 || n.now-report.receivedAt >= absentVoterTimeout
			}
		}
		return raftID == n.identity.RaftId || n.now >= n.recovery.absentVoterDeadline
	}) == 0
}

// getElectionVoters returns the voters whose presence decides whether this replica may vote in a
// cold start. A replica that missed the commit of a membership change takes them from the newer
// membership that a peer reported; by its own it might wait forever for a removed voter.
func (n *Node) getElectionVoters() voterSets {
	if n.directory.membership.GetVersion() == n.configuration.membership.GetVersion() {
		return n.configuration.voters
	}
	return newVoterSets(listVoterIDs(n.directory.membership), n.directory.membership.OutgoingVoterIds)
}
