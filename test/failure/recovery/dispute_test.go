package recovery_test

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/rookline/lockcell/internal/server/localcell"
	"github.com/rookline/lockcell/internal/testing/celltest"
	"github.com/rookline/lockcell/test/failure/harness"
)

// With the third replica stopped, no majority can outvote the diverged one.
func TestDivergedReplicaDoesNotAnswerWithoutAMajorityAgainstIt(t *testing.T) {
	cell := harness.StartProcesses(t, celltest.Options{})
	var diverged, stopped *localcell.Replica
	user := harness.NewClient(t, cell.Endpoints()...)
	harness.PutFile(t, user, "/file", "correct")
	// The different entry must replace one of the same term, so the primary must not change meanwhile.
	celltest.WaitUntil(t, func() error {
		diverged, stopped = cell.WaitForBackups()[0], cell.WaitForPrimary()
		before, err := stopped.GetStatus(celltest.NewContext(t))
		require.NoError(t, err)
		harness.PutFile(t, user, "/other", "first")
		harness.WaitForCurrentIndex(t, cell.Replicas)
		require.NoError(t, diverged.Terminate())
		harness.PutFile(t, user, "/other", "second")
		if after, err := stopped.GetStatus(celltest.NewContext(t)); err != nil || after.Term != before.Term {
			harness.StartReplicas(t, diverged)
			return fmt.Errorf("term %d has ended", before.Term)
		}
		return nil
	})
	applyDifferentEntry(t, diverged, "/file", "wrong")
	harness.KillReplicas(t, stopped)
	harness.StartReplicas(t, diverged)
	harness.RequireUnavailable(t, diverged)
	waitForLogMessage(t, diverged, "a peer has another state checksum")

	harness.StartReplicas(t, stopped)
	harness.RequireContent(t, harness.NewClient(t, diverged.ClientAddress), "/file", "correct")
	waitForLogMessage(t, diverged, "the state checksum at index")
	harness.RequireEqualStates(t, cell, len(cell.Replicas))
}
