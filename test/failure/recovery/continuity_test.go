package recovery_test

import (
	"bytes"
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/rookline/lockcell/internal/server/localcell"
	"github.com/rookline/lockcell/internal/storage/continuity"
	"github.com/rookline/lockcell/internal/testing/celltest"
)

func findRecordPath(member *localcell.Replica) (string, error) {
	paths, err := filepath.Glob(filepath.Join(continuity.DefaultDirectory, "lockcell-continuity-*"))
	if err != nil {
		return "", err
	}
	for _, path := range paths {
		content, err := os.ReadFile(path)
		if err == nil && bytes.HasSuffix(content, []byte(member.DataDirectory)) {
			return path, nil
		}
	}
	return "", fmt.Errorf("replica %s has no continuity record", member.Name)
}

// requireRestartInBareMajority crashes the first of three replicas while the last is down.
func requireRestartInBareMajority(t *testing.T, cell *celltest.Cell) {
	t.Helper()
	celltest.KillReplicas(t, cell.Replicas[0], cell.Replicas[2])
	celltest.StartReplicas(t, cell.Replicas[0])
	celltest.PutFile(t, celltest.ConnectClient(t, cell.Endpoints()...), "/file", "content")
}

func TestRunningReplicaRecreatesItsContinuityRecord(t *testing.T) {
	cell := celltest.StartProcesses(t, celltest.Options{})
	cell.WaitUntilHealthy()
	for range 2 {
		path, err := findRecordPath(cell.Replicas[0])
		require.NoError(t, err)
		require.NoError(t, os.Remove(path))
		celltest.WaitUntil(t, func() error {
			_, err := findRecordPath(cell.Replicas[0])
			return err
		})
	}
	requireRestartInBareMajority(t, cell)
}

func TestCopiedDiskIsVerifiedOnceItsReplicaIsReady(t *testing.T) {
	cell := celltest.StartProcesses(t, celltest.Options{})
	copied := cell.Replicas[0]
	require.NoError(t, copied.Terminate())
	originalDirectory := filepath.Join(t.TempDir(), "original")
	require.NoError(t, os.Rename(copied.DataDirectory, originalDirectory))
	require.NoError(t, os.CopyFS(copied.DataDirectory, os.DirFS(originalDirectory)))
	celltest.StartReplicas(t, copied)
	cell.WaitUntilHealthy()
	requireRestartInBareMajority(t, cell)
}
