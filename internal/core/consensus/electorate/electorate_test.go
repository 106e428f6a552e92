package electorate

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/rookline/lockcell/internal/core/consensus/logposition"
	"github.com/rookline/lockcell/internal/core/consensus/raftconfig"
)

func TestElectableCandidatesRankByLoadThenRaftID(t *testing.T) {
	ranked := Set{
		{RaftID: 3, Last: logposition.Position{Term: 2, Index: 20}},
		{RaftID: 2, Last: logposition.Position{Term: 2, Index: 20}},
		{RaftID: 7, Last: logposition.Position{Term: 2, Index: 20}, Load: Load{Latency: 1}},
		{RaftID: 4, Last: logposition.Position{Term: 2, Index: 20}, Load: Load{ConnectionCount: 1}},
		{RaftID: 8, Last: logposition.Position{Term: 2, Index: 20}, Load: Load{FasterVoterCount: 1}},
		{RaftID: 9, Last: logposition.Position{Term: 2, Index: 20}, Load: Load{Priority: -1}},
		{RaftID: 1, Last: logposition.Position{Term: 3, Index: 10}, Load: Load{IsLagging: true}},
		{RaftID: 10, Last: logposition.Position{Term: 3, Index: 10}, Load: Load{StateFaultCount: 1}},
		{RaftID: 5, Last: logposition.Position{Term: 2, Index: 19}},
	}
	electors := append(Set{{RaftID: 6, Last: logposition.Position{Term: 9, Index: 99}, DeclinesCandidacy: true}},
		ranked...)
	minLogPosition := electors.getMinLogPosition(raftconfig.VoterSets{{1, 2, 3, 4, 5, 6}})
	require.Equal(t, logposition.Position{Term: 2, Index: 20}, minLogPosition)
	for expected, candidate := range ranked {
		require.Equal(t, expected, electors.GetRank(candidate, func(last logposition.Position) bool {
			return last.Compare(minLogPosition) >= 0
		}), "%+v", candidate)
	}
}
