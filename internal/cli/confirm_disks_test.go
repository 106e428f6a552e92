package cli

import (
	"os"
	"path/filepath"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/rookline/lockcell/internal/testing/celltest"
)

func TestConfirmDisksReportsAReplicaThatIsStillStarting(t *testing.T) {
	t.Parallel()
	cell, runner := startTestCell(t, celltest.Options{ReplicaCount: 1})
	replica := cell.Replicas[0]
	require.NoError(t, replica.Kill())
	// Opening the FIFO blocks.
	metadataPath := filepath.Join(replica.DataDirectory, "replica-data/metadata")
	require.NoError(t, os.Remove(metadataPath))
	require.NoError(t, syscall.Mkfifo(metadataPath, 0o600))
	require.NoError(t, replica.Start())
	celltest.WaitForProblem(t, replica, "is starting")
	runner.run("confirm-disks").requireExit(exitUnavailable, "was not confirmed")
	require.NoError(t, replica.Kill())
}
