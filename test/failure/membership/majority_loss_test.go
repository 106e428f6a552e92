package membership_test

import (
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/rookline/lockcell/client"
	"github.com/rookline/lockcell/internal/core/state"
	"github.com/rookline/lockcell/internal/server/localcell"
	"github.com/rookline/lockcell/internal/storage/datadir"
	"github.com/rookline/lockcell/internal/testing/celltest"
	"github.com/rookline/lockcell/test/failure/harness"
)

func TestCellIsRebuiltFromOneSurvivor(t *testing.T) {
	cell := harness.StartProcesses(t, celltest.Options{})
	survivor, backupDirectory := cell.Replicas[0], t.TempDir()
	backupPath := filepath.Join(backupDirectory, "cell.backup")
	_, err := harness.RunCommand(t, cell, "backup", "extract", backupPath, "--data-dir", survivor.DataDirectory)
	require.ErrorContains(t, err, "in use by another process")
	_, err = harness.RunCommand(t, cell, "backup", "extract", backupPath, "--data-dir", backupDirectory)
	require.ErrorContains(t, err, "is not a data directory")

	// With one replica down, the survivor has every acknowledged write. The last ones are only in its log.
	harness.KillReplicas(t, cell.Replicas[2])
	user := harness.NewClient(t, cell.Endpoints()...)
	lock := harness.AcquireLock(t, user, "/lock")
	const fileCount = 50
	for index := range fileCount {
		harness.PutFile(t, user, fmt.Sprint("/files/", index), fmt.Sprint(index))
	}
	harness.KillReplicas(t, cell.Replicas[:2]...)
	digest := computeDigest(t, survivor)
	harness.RequireCommand(t, cell, "backup", "extract", backupPath, "--data-dir", survivor.DataDirectory)
	require.Equal(t, digest, computeDigest(t, survivor), "the survivor's state changed")
	entries, err := os.ReadDir(backupDirectory)
	require.NoError(t, err)
	require.Len(t, entries, 1, "temporary files remain")

	// Empty replacements do not restore the majority, because they may have lost acknowledged writes.
	for _, destroyed := range cell.Replicas[1:] {
		require.NoError(t, os.RemoveAll(destroyed.DataDirectory))
	}
	harness.StartReplicas(t, cell.Replicas...)
	harness.RequireUnavailable(t, cell.Replicas...)
	_, err = harness.RunCommand(t, cell, "init")
	require.ErrorContains(t, err, "already")
	harness.KillReplicas(t, cell.Replicas...)
	_, err = harness.RunCommand(t, cell, "backup", "extract", backupPath, "--data-dir", cell.Replicas[1].DataDirectory)
	require.ErrorContains(t, err, "has no state of a cell")

	for _, member := range cell.Replicas {
		require.NoError(t, os.Rename(member.DataDirectory, member.DataDirectory+".old"))
		harness.RequireCommand(t, cell, "backup", "restore", backupPath, "--data-dir", member.DataDirectory)
	}
	harness.StartReplicas(t, cell.Replicas...)
	harness.RequireCommand(t, cell, "init")
	auditor := harness.NewClient(t, cell.Endpoints()...)
	for index := range fileCount {
		harness.RequireContent(t, auditor, fmt.Sprint("/files/", index), fmt.Sprint(index))
	}
	require.ErrorIs(t, auditor.CheckSequencer(celltest.NewContext(t), lock.Path(), lock.Sequencer()), client.ErrStaleSequencer)
	harness.RequireEqualStates(t, cell, 3)
}

func computeDigest(t *testing.T, member *localcell.Replica) uint64 {
	t.Helper()
	directory, err := datadir.OpenExisting(member.DataDirectory, datadir.Options{})
	require.NoError(t, err)
	defer directory.Close()
	digest, err := state.ComputeDigest(directory.Store())
	require.NoError(t, err)
	return digest
}
