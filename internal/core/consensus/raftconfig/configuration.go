// Package raftconfig holds the replicated configuration of a cell, which names its members, and counts majorities of
// its voters. It touches only the values that it is given, and never calls the Raft library's state machine.
package raftconfig

import (
	"fmt"
	"slices"

	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"github.com/rookline/lockcell/internal/protocol/peerwire"
	"github.com/rookline/lockcell/internal/protocol/wire"
)

// Configuration is the membership at one log entry. It decides quorums.
type Configuration struct {
	Membership *peerwire.Membership
	Raft       *raftpb.ConfState
	Voters     VoterSets
	ColdStarts []*peerwire.ColdStart
	// Incarnations holds the latest incarnation of each Raft ID that has one.
	Incarnations []*peerwire.Admission
	// Index is the entry that set Membership, or 0 if it came from stored state.
	Index uint64
}

// New returns a configuration without cold starts and incarnations.
func New(membership *peerwire.Membership, state *raftpb.ConfState) Configuration {
	return Configuration{
		Membership: membership,
		Raft:       raftpb.EnsureConfState(state),
		Voters:     NewVoterSets(state.Voters, state.VotersOutgoing),
	}
}

// Decode is the inverse of Configuration.Encode.
func Decode(data []byte) (Configuration, error) {
	var stored peerwire.Configuration
	state := &raftpb.ConfState{}
	err := stored.UnmarshalVT(data)
	if err == nil {
		err = proto.Unmarshal(stored.RaftConfiguration, state)
	}
	if err != nil {
		return Configuration{}, fmt.Errorf("decode the stored configuration: %w", err)
	}
	decoded := New(stored.Membership, state)
	decoded.ColdStarts, decoded.Incarnations = stored.ColdStarts, stored.Incarnations
	return decoded, nil
}

// Encode returns the stored form, a peerwire.Configuration.
func (c *Configuration) Encode() []byte {
	state, err := proto.MarshalOptions{Deterministic: true}.Marshal(c.Raft)
	if err != nil {
		panic(fmt.Sprintf("encode Raft configuration %v: %v", c.Raft, err))
	}
	return wire.AppendMessage(nil, &peerwire.Configuration{
		Membership: c.Membership, RaftConfiguration: state, ColdStarts: c.ColdStarts, Incarnations: c.Incarnations,
	})
}

// IsJoint reports whether a change of several voters is in progress.
func (c *Configuration) IsJoint() bool { return len(c.Voters) > 1 }

// IsVoter reports whether raftID is an incoming or an outgoing voter.
func (c *Configuration) IsVoter(raftID uint64) bool { return c.Voters.Contains(raftID) }

// IsGatewayOnly reports whether raftID is a learner that is never promoted.
func (c *Configuration) IsGatewayOnly(raftID uint64) bool {
	return slices.ContainsFunc(c.Membership.GetMembers(), func(member *peerwire.Member) bool {
		return member.GatewayOnly && member.LearnerId == raftID
	})
}

// ChangeMembership applies the entry at membership.LogIndex, and discards the incarnations of removed Raft IDs.
func (c *Configuration) ChangeMembership(membership *peerwire.Membership, state *raftpb.ConfState) {
	changed := New(membership, state)
	changed.Index, changed.ColdStarts = membership.LogIndex, c.ColdStarts
	changed.Incarnations = slices.DeleteFunc(c.Incarnations, func(incarnation *peerwire.Admission) bool {
		return !changed.IsVoter(incarnation.RaftId) && !slices.Contains(changed.Raft.Learners, incarnation.RaftId)
	})
	*c = changed
}

// SetIncarnation replaces the incarnation of latest.RaftId.
func (c *Configuration) SetIncarnation(latest *peerwire.Admission) {
	isSuperseded := func(earlier *peerwire.Admission) bool { return earlier.RaftId == latest.RaftId }
	c.Incarnations = append(slices.DeleteFunc(c.Incarnations, isSuperseded), latest)
}
