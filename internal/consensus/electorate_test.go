package consensus

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestJointQuorumNeedsAMajorityOfEachSet(t *testing.T) {
	voters := newVoterSets([]uint64{1, 4, 5}, []uint64{1, 2, 3, 4})
	require.Equal(t, uint64(2), voters.getMajorityValue(func(raftID uint64) uint64 { return raftID }))
	require.Equal(t, -1, voters.getSurplus(func(raftID uint64) bool { return raftID >= 3 }))
	require.Equal(t, 0, voters.getSurplus(func(raftID uint64) bool { return raftID >= 2 }))
	require.Equal(t, 2, voters.countAbsent(func(raftID uint64) bool { return raftID >= 3 }))
}

func TestColdStartWaitDependsOnTheElectors(t *testing.T) {
	const never = -1
	// Each letter is one of five voters: u is caught up, r is recovering, and c is recovering on a copied directory.
	for phases, expected := range map[string]time.Duration{
		"rrrrr": 0, "ccccc": 0, "uuurr": 0,
		"rrrr": coldStartWait, "uurr": coldStartWait, "uuur": never, "rrrc": coldStartBareMajorityWait, "uucc": never,
		"rrr": coldStartBareMajorityWait, "uur": coldStartBareMajorityWait, "uuc": never, "rr": never,
	} {
		n := &Node{configuration: configuration{voters: voterSets{{1, 2, 3, 4, 5}}}}
		var electors electorate
		for index, phase := range phases {
			electors = append(electors, elector{raftID: uint64(index + 1), caughtUp: phase == 'u', copied: phase == 'c'})
		}
		selected, actual := n.selectColdStartElectors(electors)
		if selected == nil {
			actual = never
		}
		require.Equal(t, expected, actual, phases)
	}
}

func TestElectableCandidatesRankByLagThenConnectionsThenRaftID(t *testing.T) {
	ranked := electorate{
		{raftID: 3, last: logPosition{2, 20}},
		{raftID: 2, last: logPosition{2, 20}},
		{raftID: 4, last: logPosition{2, 20}, load: candidateLoad{connectionCount: 1}},
		{raftID: 1, last: logPosition{3, 10}, load: candidateLoad{lagging: true}},
		{raftID: 5, last: logPosition{2, 19}},
	}
	electors := append(electorate{{raftID: 6, last: logPosition{9, 99}, declines: true}}, ranked...)
	floor := electors.getElectableFloor(voterSets{{1, 2, 3, 4, 5, 6}})
	require.Equal(t, logPosition{2, 20}, floor)
	for expected, candidate := range ranked {
		require.Equal(t, expected, electors.getRank(candidate, func(last logPosition) bool { return last.compare(floor) >= 0 }), "%+v", candidate)
	}
}
