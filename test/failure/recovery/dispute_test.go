package recovery_test

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/rookline/lockcell/internal/server/localcell"
	"github.com/rookline/lockcell/internal/testing/celltest"
	"github.com/rookline/lockcell/internal/testing/servertest"
)

// With the third replica stopped, no majority can outvote the diverged one.
func TestDivergedReplicaDoesNotAnswerWithoutAMajorityAgainstIt(t *testing.T) {
	cell := celltest.StartProcesses(t, celltest.Options{})
	var diverged, stopped *localcell.Replica
	user := celltest.ConnectClient(t, cell.Endpoints()...)
	celltest.PutFile(t, user, "/file", "correct")
	// The different entry must replace one of the same term, so the primary must not change meanwhile.
	celltest.WaitUntil(t, func() error {
		diverged, stopped = cell.WaitForBackups()[0], cell.WaitForPrimary()
		before, err := stopped.GetStatus(celltest.NewContext(t))
		require.NoError(t, err)
		celltest.PutFile(t, user, "/other", "first")
		celltest.WaitForCurrentIndex(t, cell.Replicas)
		require.NoError(t, diverged.Terminate())
		celltest.PutFile(t, user, "/other", "second")
		if after, err := stopped.GetStatus(celltest.NewContext(t)); err != nil || after.Term != before.Term {
			celltest.StartReplicas(t, diverged)
			return fmt.Errorf("term %d has ended", before.Term)
		}
		return nil
	})
	applyDifferentEntry(t, diverged, "/file", "wrong")
	celltest.KillReplicas(t, stopped)
	celltest.StartReplicas(t, diverged)
	celltest.RequireUnavailable(t, diverged)
	waitForLogMessage(t, diverged, "a peer has another state checksum")

	celltest.StartReplicas(t, stopped)
	celltest.RequireContent(t, celltest.ConnectClient(t, diverged.ClientAddress), "/file", "correct")
	waitForLogMessage(t, diverged, "the state checksum at index")
	servertest.RequireEqualStates(t, cell, len(cell.Replicas))
}
