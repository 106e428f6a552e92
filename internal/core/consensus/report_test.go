package consensus

import (
	"testing"

	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/rookline/lockcell/internal/core/consensus/logposition"
	"github.com/rookline/lockcell/internal/core/consensus/raftconfig"
	"github.com/rookline/lockcell/internal/protocol/peerwire"
)

// An operator replaces the next disk once a replica is ready. In a joint configuration that would
// destroy the majority of the outgoing voters, and the cell would never elect a primary again.
func TestReplacementIsNotReadyInJointConfiguration(t *testing.T) {
	describeProblem := func(raftID uint64, outgoing ...uint64) string {
		node := &Node{
			identity:      &peerwire.Identity{RaftId: raftID},
			progress:      logProgress{last: logposition.Position{Term: 1, Index: 1}},
			following:     following{primary: new(peer)},
			configuration: raftconfig.New(nil, &raftpb.ConfState{Voters: []uint64{1, 2, 4}, VotersOutgoing: outgoing}),
		}
		node.rejoin.Finish()
		return node.describeProblem()
	}
	require.Contains(t, describeProblem(4, 1, 2, 3), "replacing its previous voter")
	require.Empty(t, describeProblem(2, 1, 2, 3))
	require.Empty(t, describeProblem(4))
}
