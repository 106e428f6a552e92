package raftconfig

import "github.com/rookline/lockcell/internal/protocol/peerwire"

// MaxMemberCount bounds the members of a cell, and every table with an element for each peer.
const MaxMemberCount = 256

// FindMember returns the member called name, or nil.
func FindMember(membership *peerwire.Membership, name string) *peerwire.Member {
	for _, member := range membership.GetMembers() {
		if member.Name == name {
			return member
		}
	}
	return nil
}

// HasRaftID reports whether raftID is the voter or the learner of member, which can be nil.
func HasRaftID(member *peerwire.Member, raftID uint64) bool {
	return member != nil && (member.VoterId == raftID || member.LearnerId == raftID)
}

// HasMember reports whether raftID is the voter or the learner of the member called name.
func HasMember(membership *peerwire.Membership, name string, raftID uint64) bool {
	return HasRaftID(FindMember(membership, name), raftID)
}

// ListVoterIDs returns the Raft IDs of the incoming voters.
func ListVoterIDs(membership *peerwire.Membership) []uint64 {
	var voterIDs []uint64
	for _, member := range membership.GetMembers() {
		if member.VoterId != 0 {
			voterIDs = append(voterIDs, member.VoterId)
		}
	}
	return voterIDs
}
