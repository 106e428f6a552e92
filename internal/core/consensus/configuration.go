package consensus

import (
	"fmt"
	"math"
	"slices"

	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"github.com/rookline/lockcell/internal/protocol/peerwire"
	"github.com/rookline/lockcell/internal/protocol/wire"
)

// configuration is the membership at the last delivered entry. It decides quorums.
type configuration struct {
	membership *peerwire.Membership
	raft       *raftpb.ConfState
	voters     voterSets
	coldStarts []*peerwire.ColdStart
	// incarnations is peerwire.Configuration.Incarnations.
	incarnations []*peerwire.Admission
	// index is the entry that set it, or 0 if it came from stored state.
	index uint64
}

func newConfiguration(membership *peerwire.Membership, state *raftpb.ConfState, coldStarts []*peerwire.ColdStart) configuration {
	return configuration{
		membership: membership, raft: raftpb.EnsureConfState(state), voters: newVoterSets(state.Voters, state.VotersOutgoing), coldStarts: coldStarts,
	}
}

func (c *configuration) isJoint() bool { return len(c.voters) > 1 }

func (c *configuration) isVoter(raftID uint64) bool { return c.voters.contains(raftID) }

// isGatewayOnly reports whether raftID is a learner that is never promoted.
func (c *configuration) isGatewayOnly(raftID uint64) bool {
	return slices.ContainsFunc(c.membership.GetMembers(), func(member *peerwire.Member) bool {
		return member.GatewayOnly && member.LearnerId == raftID
	})
}

func (c *configuration) encode() []byte {
	state, err := proto.MarshalOptions{Deterministic: true}.Marshal(c.raft)
	if err != nil {
		panic(fmt.Sprintf("encode Raft configuration %v: %v", c.raft, err))
	}
	return wire.AppendMessage(nil, &peerwire.Configuration{
		Membership: c.membership, RaftConfiguration: state, ColdStarts: c.coldStarts, Incarnations: c.incarnations,
	})
}

func decodeConfiguration(data []byte) (configuration, error) {
	var stored peerwire.Configuration
	state := &raftpb.ConfState{}
	err := stored.UnmarshalVT(data)
	if err == nil {
		err = proto.Unmarshal(stored.RaftConfiguration, state)
	}
	if err != nil {
		return configuration{}, fmt.Errorf("%w: decode the stored configuration: %w", ErrDataLoss, err)
	}
	decoded := newConfiguration(stored.Membership, state, stored.ColdStarts)
	decoded.incarnations = stored.Incarnations
	return decoded, nil
}

// EncodeInitialConfiguration returns StoredState.Configuration for the first entry of a cell.
func EncodeInitialConfiguration(genesis *peerwire.Genesis) []byte {
	initial := newConfiguration(genesis.Membership, &raftpb.ConfState{Voters: listVoterIDs(genesis.Membership)}, nil)
	return initial.encode()
}

// ListStoredVoterIDs returns the Raft IDs of the voters in StoredState.Configuration, or none if it is not valid.
func ListStoredVoterIDs(data []byte) []uint64 {
	stored, _ := decodeConfiguration(data)
	return listVoterIDs(stored.membership)
}

func listVoterIDs(membership *peerwire.Membership) []uint64 {
	var voterIDs []uint64
	for _, member := range membership.GetMembers() {
		if member.VoterId != 0 {
			voterIDs = append(voterIDs, member.VoterId)
		}
	}
	return voterIDs
}

func (n *Node) restoreConfiguration(data []byte) error {
	decoded, err := decodeConfiguration(data)
	if err != nil {
		return err
	}
	n.configuration = decoded
	n.learnMembership(decoded.membership)
	return nil
}

// applyConfigurationChange takes a committed change into effect and returns the new configuration.
func (n *Node) applyConfigurationChange(entry *raftpb.Entry) []byte {
	change, membership := &raftpb.ConfChangeV2{}, &peerwire.Membership{}
	err := proto.Unmarshal(entry.Data, change)
	if err == nil {
		err = membership.UnmarshalVT(change.Context)
	}
	if err != nil {
		n.ReportDataLoss("decode the configuration change at index %d: %v", entry.GetIndex(), err)
		return nil
	}
	membership.LogIndex, membership.LogTerm = entry.GetIndex(), entry.GetTerm()
	incarnations := n.configuration.incarnations
	n.configuration = newConfiguration(membership, n.raft.ApplyChange(change), n.configuration.coldStarts)
	n.configuration.incarnations = slices.DeleteFunc(incarnations, func(incarnation *peerwire.Admission) bool {
		return !n.configuration.isVoter(incarnation.RaftId) && !slices.Contains(n.configuration.raft.Learners, incarnation.RaftId)
	})
	n.configuration.index = entry.GetIndex()
	n.learnMembership(membership)
	if l := n.leadership; l != nil {
		l.changingConfiguration, l.needsCommitRecord, l.lease.voidRound = false, true, l.lease.latestRound
		for _, single := range change.Changes {
			if single.GetType() == raftpb.ConfChangeRemoveNode {
				delete(l.followers, single.GetNodeId())
			}
		}
	}
	return n.configuration.encode()
}

// maybeCommitReportedMembership commits the entry of the newest membership, which a peer in peerTerm
// has reported, if the log holds it. The primary that committed it may be gone, and the previous
// configuration may be unable to elect another: a removed voter with a longer log neither votes nor campaigns.
func (n *Node) maybeCommitReportedMembership(peerTerm uint64) {
	index := n.directory.membership.GetLogIndex()
	if n.hasPrimary() || index <= n.progress.commitIndex {
		return
	}
	n.drainRaft() // The stored log equals the library's only while no write is pending.
	if term, err := n.log.Term(index); err != nil || term != n.directory.membership.LogTerm || n.IsWriting() {
		return
	}
	n.options.Logger.Info("committing a membership that a peer reported", "index", index)
	n.raiseTerm(peerTerm) // A primary of an earlier term may lack the entry.
	n.raft.FollowLeader(0, n.progress.term, index)
	n.drainRaft()
}

// voterSets holds one set of Raft IDs, or two during a joint change. A quorum is a majority of each.
type voterSets [][]uint64

func newVoterSets(incoming, outgoing []uint64) voterSets {
	if len(outgoing) == 0 {
		return voterSets{incoming}
	}
	return voterSets{incoming, outgoing}
}

func (v voterSets) contains(raftID uint64) bool {
	return slices.ContainsFunc(v, func(set []uint64) bool { return slices.Contains(set, raftID) })
}

// countAbsent returns the largest number of voters in one set that are not present.
func (v voterSets) countAbsent(isPresent func(raftID uint64) bool) int {
	absentCount := 0
	for _, set := range v {
		absentCount = max(absentCount, len(set)-countPresent(set, isPresent))
	}
	return absentCount
}

// getSurplus returns by how many the present voters exceed a bare quorum; negative if they are no quorum.
func (v voterSets) getSurplus(isPresent func(raftID uint64) bool) int {
	surplus := math.MaxInt
	for _, set := range v {
		surplus = min(surplus, countPresent(set, isPresent)-(len(set)/2+1))
	}
	return surplus
}

// getMajorityValue returns the highest value that a quorum has reached.
func (v voterSets) getMajorityValue(getValue func(raftID uint64) uint64) uint64 {
	result := uint64(math.MaxUint64)
	for _, set := range v {
		values := make([]uint64, 0, statusScaleMembers)
		for _, raftID := range set {
			values = append(values, getValue(raftID))
		}
		slices.Sort(values)
		result = min(result, values[(len(values)-1)/2])
	}
	return result
}

func countPresent(set []uint64, isPresent func(raftID uint64) bool) int {
	presentCount := 0
	for _, raftID := range set {
		if isPresent(raftID) {
			presentCount++
		}
	}
	return presentCount
}
