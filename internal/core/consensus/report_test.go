package consensus

import (
	"testing"

	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/rookline/lockcell/internal/protocol/peerwire"
)

// An operator replaces the next disk once a replica is ready. In a joint configuration that would
// destroy the majority of the outgoing voters, and the cell would never elect a primary again.
func TestReplacementIsNotReadyInJointConfiguration(t *testing.T) {
	describeProblem := func(raftID uint64, outgoing ...uint64) string {
		node := &Node{
			identity:      &peerwire.Identity{RaftId: raftID},
			recovery:      recovery{phase: peerwire.Phase_PHASE_CAUGHT_UP},
			progress:      logProgress{last: logPosition{term: 1, index: 1}},
			detector:      detector{primary: new(peer)},
			configuration: newConfiguration(nil, &raftpb.ConfState{Voters: []uint64{1, 2, 4}, VotersOutgoing: outgoing}, nil),
		}
		return node.describeProblem()
	}
	require.Contains(t, describeProblem(4, 1, 2, 3), "replacing its previous voter")
	require.Empty(t, describeProblem(2, 1, 2, 3))
	require.Empty(t, describeProblem(4))
}
