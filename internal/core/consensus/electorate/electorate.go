// Package electorate ranks the candidates of an election, so that all voters expect the same one to campaign first. It
// has no state, and touches only the values that it is given.
//
// An ordinary election needs a majority of caught-up electors. Without one, as after a power loss on all replicas, no
// primary can commit a rejoin entry, and the cell makes a cold start: recovering electors vote too. A verified one
// votes as in Raft. Any other votes only for the most current log, and counts as recovery.HasTrustedQuorum says.
package electorate

import (
	"cmp"
	"slices"
	"sort"
	"time"

	"github.com/rookline/lockcell/internal/core/consensus/logposition"
	"github.com/rookline/lockcell/internal/core/consensus/raftconfig"
	"github.com/rookline/lockcell/internal/core/consensus/recovery"
	"github.com/rookline/lockcell/internal/protocol/peerwire"
)

// MinLoadConnectionCount is the least number of client connections that is a load for a voter.
const MinLoadConnectionCount = 128

// Elector is a voter that has no primary and a working disk.
type Elector struct {
	RaftID, Nonce                 uint64
	Term                          uint64
	Last                          logposition.Position
	IsCaughtUp, DeclinesCandidacy bool
	Trust                         peerwire.DiskTrust
	Load                          Load
	WriteLatency                  time.Duration
}

// NewElector returns the elector that has sent status.
func NewElector(raftID uint64, status *peerwire.PeerStatus) Elector {
	return Elector{
		RaftID:            raftID,
		Nonce:             status.Nonce,
		Term:              status.Term,
		Last:              logposition.GetLast(status),
		IsCaughtUp:        status.Phase == peerwire.Phase_PHASE_CAUGHT_UP,
		DeclinesCandidacy: status.DeclinesCandidacy,
		Trust:             status.DiskTrust,
		Load:              NewLoad(status),
		WriteLatency:      time.Duration(status.WriteLatencyNs),
	}
}

// Load says how well a replica would serve as the primary. Its fields are in the order of their precedence.
type Load struct {
	// StateFaultCount is as in peerwire.PeerStatus. A replica that has resigned over its state follows those that have
	// not, so that each voter gets a turn in a cell with several faulty states.
	StateFaultCount  uint32
	IsLagging        bool
	Priority         int32
	FasterVoterCount uint32
	// Clients leave the gateway of a primary, and moving them costs more than the election itself.
	ConnectionCount uint32
	// Latency decides among the voters without clients, as in a cell with gateways.
	Latency time.Duration
}

// LoadReport is a peerwire.PeerStatus or a peerwire.HeartbeatReply.
type LoadReport interface {
	GetStateFaultCount() uint32
	GetLagging() bool
	GetPrimaryPriority() int32
	GetFasterVoterCount() uint32
	GetConnectionCount() uint32
	GetLatencyNs() int64
}

// NewLoad returns the load of the sender of report.
func NewLoad(report LoadReport) Load {
	return Load{
		StateFaultCount: report.GetStateFaultCount(), IsLagging: report.GetLagging(),
		Priority: report.GetPrimaryPriority(), FasterVoterCount: report.GetFasterVoterCount(),
		ConnectionCount: report.GetConnectionCount(), Latency: time.Duration(report.GetLatencyNs()),
	}
}

// Compare returns a negative number if l is the better candidate.
func (l Load) Compare(other Load) int {
	switch {
	case l.StateFaultCount != other.StateFaultCount:
		return cmp.Compare(l.StateFaultCount, other.StateFaultCount)
	case l.IsLagging == other.IsLagging:
		return cmp.Or(cmp.Compare(other.Priority, l.Priority), cmp.Compare(l.FasterVoterCount, other.FasterVoterCount),
			cmp.Compare(l.ConnectionCount, other.ConnectionCount), cmp.Compare(l.Latency, other.Latency))
	case l.IsLagging:
		return 1
	default:
		return -1
	}
}

// IsMuchBetterThan is like a negative Compare, but ignores the latency and a small difference in clients.
func (l Load) IsMuchBetterThan(other Load) bool {
	if other.ConnectionCount < MinLoadConnectionCount || l.ConnectionCount >= other.ConnectionCount/4 {
		l.ConnectionCount = other.ConnectionCount
	}
	l.Latency = other.Latency
	return l.Compare(other) < 0
}

// Set holds the electors that a replica currently hears from, itself included.
type Set []Elector

// FindElector returns the index of raftID, or -1.
func (s Set) FindElector(raftID uint64) int {
	return slices.IndexFunc(s, func(member Elector) bool { return member.RaftID == raftID })
}

// Contains reports whether raftID is an elector.
func (s Set) Contains(raftID uint64) bool { return s.FindElector(raftID) >= 0 }

// SelectCaughtUp returns the electors that can vote in an ordinary election.
func (s Set) SelectCaughtUp() Set {
	return slices.DeleteFunc(slices.Clone(s), func(member Elector) bool { return !member.IsCaughtUp })
}

// SelectVerified returns the electors whose disks are verified.
func (s Set) SelectVerified() Set {
	return slices.DeleteFunc(slices.Clone(s), func(member Elector) bool {
		return member.Trust != peerwire.DiskTrust_DISK_VERIFIED
	})
}

// GetTrust returns the trust in the disk of raftID, or DISK_OUTDATED if it is no elector.
func (s Set) GetTrust(raftID uint64) peerwire.DiskTrust {
	if index := s.FindElector(raftID); index >= 0 {
		return s[index].Trust
	}
	return peerwire.DiskTrust_DISK_OUTDATED
}

// HasTrustedQuorum reports whether the votes of all electors would elect a primary.
func (s Set) HasTrustedQuorum(voters raftconfig.VoterSets) bool {
	return recovery.HasTrustedQuorum(voters, s.GetTrust)
}

func compareCandidates(a, b Elector) int {
	return cmp.Or(a.Load.Compare(b.Load), cmp.Compare(b.RaftID, a.RaftID))
}

// SelectBestCandidate returns the caught-up elector that would campaign first if all logs were equal, or else self.
func (s Set) SelectBestCandidate(self Elector) Elector {
	best := self
	for _, other := range s {
		if other.IsCaughtUp && !other.DeclinesCandidacy && compareCandidates(other, best) < 0 {
			best = other
		}
	}
	return best
}

// GetRank returns the number of electors that should campaign before self.
func (s Set) GetRank(self Elector, isElectable func(logposition.Position) bool) int {
	rank, isSelfElectable := 0, isElectable(self.Last)
	for _, other := range s {
		precedes := compareCandidates(other, self) < 0
		if !other.DeclinesCandidacy && (precedes || !isSelfElectable) && isElectable(other.Last) {
			rank++
		}
	}
	return rank
}

// GetVerifiedRank is GetRank for an election that needs no unverified disk. It orders the caught-up electors first,
// then the other verified ones. If those cannot elect self, rank is the number of electors that they can elect.
func (s Set) GetVerifiedRank(self Elector, voters raftconfig.VoterSets) (rank int, hasQuorum bool) {
	for _, group := range []Set{s.SelectCaughtUp(), s.SelectVerified()} {
		if !voters.HasQuorum(group.Contains) {
			continue
		}
		if group.Contains(self.RaftID) {
			minLogPosition := group.getMinLogPosition(voters)
			isElectable := func(last logposition.Position) bool { return last.Compare(minLogPosition) >= 0 }
			return rank + group.GetRank(self, isElectable), true
		}
		rank = len(group)
	}
	return rank, false
}

// getMinLogPosition returns the least current log for which a quorum of s would vote. s holds a quorum.
func (s Set) getMinLogPosition(voters raftconfig.VoterSets) logposition.Position {
	sorted := Set(slices.SortedFunc(slices.Values(s), func(a, b Elector) int { return a.Last.Compare(b.Last) }))
	return sorted[sort.Search(len(sorted), func(i int) bool { return voters.HasQuorum(sorted[:i+1].Contains) })].Last
}

// FindQuorumWriteLatency returns the latency of the slowest disk in the fastest trusted quorum of s, if s holds one.
func (s Set) FindQuorumWriteLatency(voters raftconfig.VoterSets) (latency time.Duration, found bool) {
	sorted := Set(slices.SortedFunc(slices.Values(s), func(a, b Elector) int {
		return cmp.Compare(a.WriteLatency, b.WriteLatency)
	}))
	index := sort.Search(len(sorted), func(i int) bool { return sorted[:i+1].HasTrustedQuorum(voters) })
	if index == len(sorted) {
		return 0, false
	}
	return sorted[index].WriteLatency, true
}
