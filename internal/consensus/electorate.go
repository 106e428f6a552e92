package consensus

import (
	"cmp"
	"slices"
	"sort"
	"time"

	"github.com/rookline/lockcell/internal/wire"
)

// elector is a voter that has no primary and a working disk.
type elector struct {
	raftID                     uint64
	term                       uint64
	last                       logPosition
	caughtUp, copied, declines bool
	load                       candidateLoad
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
// vote too, but only after the absent voters have had time to answer, and only for a log that is as
// current as every log that they heard of. One surviving copy of an entry is then enough to keep it.
type electorate []elector

func (n *Node) isElecting() bool {
	return !n.hasPrimary() && n.progress.last.index > 0 && !n.isDiskStalled() &&
		// A replica that is still replaying its log may not know the current voters.
		(n.IsCaughtUp() || n.progress.deliveredIndex == n.progress.commitIndex)
}

func (n *Node) declinesCandidacy() bool {
	return n.election.retiring || n.now < n.election.resignedUntil || !n.configuration.isVoter(n.identity.RaftId) ||
		n.hasUndeliveredEntriesOnDisk()
}

func (n *Node) getOwnElector() elector {
	return elector{n.identity.RaftId, n.progress.term, n.progress.last, n.IsCaughtUp(), n.isCopied(), n.declinesCandidacy(), n.getOwnLoad()}
}

func (n *Node) collectElectorate() electorate {
	electors := electorate{n.getOwnElector()}
	for _, source := range n.directory.peers {
		if status := n.getCurrentStatus(source); status.GetElecting() && n.mayBeVoter(source) {
			electors = append(electors, elector{
				source.raftID, status.Term, logPosition{status.LastTerm, status.LastIndex},
				status.Phase == wire.Phase_PHASE_CAUGHT_UP, status.Copied, status.DeclinesCandidacy,
				candidateLoad{status.Lagging, status.ConnectionCount},
			})
		}
	}
	return electors
}

// mayBeVoter reports whether source is a voter, or a learner whose promotion may have committed.
func (n *Node) mayBeVoter(source *peer) bool {
	return n.configuration.isVoter(source.raftID) ||
		!source.isGatewayOnly && hasRaftID(FindMember(n.directory.membership, source.name), source.raftID)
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

// selectColdStartElectors returns those of electors that count toward a cold start, and how long
// they must wait for the other voters. It returns nil if they are no majority.
func (n *Node) selectColdStartElectors(electors electorate) (electorate, time.Duration) {
	voters := n.getElectionVoters()
	if voters.countAbsent(electors.contains) == 0 {
		return electors, 0
	}
	if voters.getSurplus(electors.selectCaughtUp().contains) >= 0 {
		// An ordinary election is possible, so there is no reason to trust a disk that may be rolled back.
		return nil, 0
	}
	electors = electors.excludeElectors(func(member elector) bool { return member.copied })
	switch surplus := voters.getSurplus(electors.contains); {
	case surplus < 0:
		return nil, 0
	case surplus == 0:
		return electors, coldStartBareMajorityWait
	default:
		return electors, coldStartWait
	}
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
