package raftconfig

import (
	"math"
	"slices"

	"github.com/rookline/lockcell/internal/core/consensus/timing"
)

// VoterSets holds one set of Raft IDs, or two during a joint change. A quorum is a majority of each.
type VoterSets [][]uint64

// NewVoterSets returns one set if outgoing is empty.
func NewVoterSets(incoming, outgoing []uint64) VoterSets {
	if len(outgoing) == 0 {
		return VoterSets{incoming}
	}
	return VoterSets{incoming, outgoing}
}

// Contains reports whether any set has raftID.
func (v VoterSets) Contains(raftID uint64) bool {
	return slices.ContainsFunc(v, func(set []uint64) bool { return slices.Contains(set, raftID) })
}

// CountAbsent returns the largest number of voters in one set that are not present.
func (v VoterSets) CountAbsent(isPresent func(raftID uint64) bool) int {
	absentCount := 0
	for _, set := range v {
		absentCount = max(absentCount, len(set)-CountPresent(set, isPresent))
	}
	return absentCount
}

// GetSurplus returns by how many the present voters exceed a bare quorum; negative if they are no quorum.
func (v VoterSets) GetSurplus(isPresent func(raftID uint64) bool) int {
	surplus := math.MaxInt
	for _, set := range v {
		surplus = min(surplus, CountPresent(set, isPresent)-(len(set)/2+1))
	}
	return surplus
}

// GetMajorityValue returns the highest value that a quorum has reached.
func (v VoterSets) GetMajorityValue(getValue func(raftID uint64) uint64) uint64 {
	result := uint64(math.MaxUint64)
	for _, set := range v {
		values := make([]uint64, 0, timing.SmallCellMemberCount)
		for _, raftID := range set {
			values = append(values, getValue(raftID))
		}
		slices.Sort(values)
		result = min(result, values[(len(values)-1)/2])
	}
	return result
}

// CountPresent returns the number of Raft IDs in set that are present.
func CountPresent(set []uint64, isPresent func(raftID uint64) bool) int {
	presentCount := 0
	for _, raftID := range set {
		if isPresent(raftID) {
			presentCount++
		}
	}
	return presentCount
}

// HasQuorum reports whether the present voters are a majority of each set.
func (v VoterSets) HasQuorum(isPresent func(raftID uint64) bool) bool {
	return v.GetSurplus(isPresent) >= 0
}
