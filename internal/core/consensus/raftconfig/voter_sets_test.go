package raftconfig

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestJointQuorumNeedsAMajorityOfEachSet(t *testing.T) {
	voters := NewVoterSets([]uint64{1, 4, 5}, []uint64{1, 2, 3, 4})
	require.Equal(t, uint64(2), voters.GetMajorityValue(func(raftID uint64) uint64 { return raftID }))
	require.Equal(t, -1, voters.GetSurplus(func(raftID uint64) bool { return raftID >= 3 }))
	require.Equal(t, 0, voters.GetSurplus(func(raftID uint64) bool { return raftID >= 2 }))
	require.Equal(t, 2, voters.CountAbsent(func(raftID uint64) bool { return raftID >= 3 }))
}
