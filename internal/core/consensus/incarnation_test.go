package consensus

import (
	"log/slog"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/rookline/lockcell/internal/core/consensus/recovery"
	"github.com/rookline/lockcell/internal/protocol/peerwire"
)

func TestLateAdmissionOfThisStartSupersedesNothing(t *testing.T) {
	const raftID, nonce = 1, 7
	n := &Node{options: Options{Logger: slog.New(slog.DiscardHandler)}, identity: &peerwire.Identity{RaftId: raftID}, nonce: nonce}
	n.incarnations = recovery.NewIncarnations(&n.configuration, nil)
	n.rejoin.Finish()
	position := &peerwire.LogPosition{Term: 3, Index: 9}
	require.False(t, n.detectSupersession(&peerwire.Admission{RaftId: raftID, Nonce: nonce, Position: position}))
	require.True(t, n.detectSupersession(&peerwire.Admission{RaftId: raftID, Nonce: nonce + 1, Position: position}))
}
