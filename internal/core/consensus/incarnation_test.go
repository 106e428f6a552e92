package consensus

import (
	"log/slog"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/rookline/lockcell/internal/protocol/wire"
)

// A backup that catches up just before the upgrade to format 5 gets the admission of its start only afterwards.
func TestLateAdmissionOfThisStartSupersedesNothing(t *testing.T) {
	const raftID, nonce = 1, 7
	n := &Node{options: Options{Logger: slog.New(slog.DiscardHandler)}, identity: &wire.Identity{RaftId: raftID}, nonce: nonce}
	n.recovery.phase = wire.Phase_PHASE_CAUGHT_UP
	position := &wire.LogPosition{Term: 3, Index: 9}
	require.False(t, n.detectSupersession(&wire.Admission{RaftId: raftID, Nonce: nonce, Position: position}))
	require.True(t, n.detectSupersession(&wire.Admission{RaftId: raftID, Nonce: nonce + 1, Position: position}))
}
