package recovery

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/rookline/lockcell/internal/core/consensus/logposition"
	"github.com/rookline/lockcell/internal/protocol/peerwire"
)

// A later primary may have learned of a commit only up to the first entry of the election.
func TestCommitIndexOfALaterPrimaryRemovesNoSupersededIncarnation(t *testing.T) {
	var table SupersededTable
	table.RecordVote([]*peerwire.Fence{{RaftId: 1}}, 5)
	table.RecordAnnouncedCommit(6, 10)
	table.RecordDelivery(logposition.Position{Term: 5, Index: 10}, false)
	require.Equal(t, SupersededIncarnations{{RaftID: 1, Term: 5}}, table.Records())
	table.RecordDelivery(logposition.Position{Term: 6, Index: 13}, false)
	require.Zero(t, table.Records())
}
