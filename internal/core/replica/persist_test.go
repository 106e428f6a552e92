package replica

import (
	"testing"

	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"
)

func TestOnlyContinuingMessagesShareAnAppend(t *testing.T) {
	newAppend := func(index uint64) *raftpb.Message {
		return &raftpb.Message{Entries: []*raftpb.Entry{{Index: &index}}}
	}
	commit := &raftpb.Message{Term: new(uint64(2)), Commit: new(uint64(4))}
	merged := mergeAppends(
		[]*raftpb.Message{
			newAppend(4),
			commit,
			newAppend(5),
			newAppend(5),
			{Snapshot: new(raftpb.Snapshot)},
			newAppend(6),
		},
	)
	require.Len(t, merged, 4)
	require.Len(t, merged[0].Entries, 2)
	require.EqualValues(t, 4, merged[0].GetCommit())
	require.Nil(t, merged[1].Term)
	require.NotNil(t, merged[2].Snapshot)
}
