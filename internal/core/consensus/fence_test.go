package consensus

import (
	"testing"

	"github.com/stretchr/testify/require"
)

// A later primary may have learned of a commit only up to the first entry of the election.
func TestCommitIndexOfALaterPrimaryRemovesNoFence(t *testing.T) {
	fences := Fences{{RaftID: 1, Term: 5}}
	n := &Node{fencing: newFencing(fences)}
	n.recordAnnouncedCommit(6, 10)
	n.maybeRemoveFences(logPosition{term: 5, index: 10})
	require.Equal(t, fences, n.Fences())
	n.maybeRemoveFences(logPosition{term: 6, index: 13})
	require.Zero(t, n.Fences())
}
