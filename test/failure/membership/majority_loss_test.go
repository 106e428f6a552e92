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
	"github.com/rookline/lockcell/internal/testing/servertest"
)

func TestCellIsRebuiltFromOneSurvivor(t *testing.T) {
	cell := celltest.StartProcesses(t, celltest.Options{})
	survivor, backupDirectory := cell.Replicas[0], t.TempDir()
	backupPath := filepath.Join(backupDirectory, "cell.backup")
	_, err := celltest.RunCommand(t, cell, "backup", "extract", backupPath, "--data-dir", survivor.DataDirectory)
	require.ErrorContains(t, err, "in use by another process")
	_, err = celltest.RunCommand(t, cell, "backup", "extract", backupPath, "--data-dir", backupDirectory)
	require.ErrorContains(t, err, "is not a data directory")

	// With one replica down, the survivor has every acknowledged write. The last ones are only in its log.
	celltest.KillReplicas(t, cell.Replicas[2])
	user := celltest.ConnectClient(t, cell.Endpoints()...)
	lock := celltest.AcquireLock(t, user, "/lock")
	const fileCount = 50
	for index := range fileCount {
		celltest.PutFile(t, user, fmt.Sprint("/files/", index), fmt.Sprint(index))
	}
	celltest.KillReplicas(t, cell.Replicas[:2]...)
	digest := computeDigest(t, survivor)
	celltest.RequireCommand(t, cell, "backup", "extract", backupPath, "--data-dir", survivor.DataDirectory)
	require.Equal(t, digest, computeDigest(t, survivor), "the survivor's state changed")
	entries, err := os.ReadDir(backupDirectory)
	require.NoError(t, err)
	require.Len(t, entries, 1, "temporary files remain")

	// Empty replacements do not restore the majority, because they may have lost acknowledged writes.
	for _, destroyed := range cell.Replicas[1:] {
		require.NoError(t, os.RemoveAll(destroyed.DataDirectory))
	}
	celltest.StartReplicas(t, cell.Replicas...)
	celltest.RequireUnavailable(t, cell.Replicas...)
	_, err = celltest.RunCommand(t, cell, "init")
	require.ErrorContains(t, err, "already")
	celltest.KillReplicas(t, cell.Replicas...)
	_, err = celltest.RunCommand(t, cell, "backup", "extract", backupPath, "--data-dir", cell.Replicas[1].DataDirectory)
	require.ErrorContains(t, err, "has no state of a cell")

	for _, member := range cell.Replicas {
		require.NoError(t, os.Rename(member.DataDirectory, member.DataDirectory+".old"))
		celltest.RequireCommand(t, cell, "backup", "restore", backupPath, "--data-dir", member.DataDirectory)
	}
	celltest.StartReplicas(t, cell.Replicas...)
	celltest.RequireCommand(t, cell, "init")
	auditor := celltest.ConnectClient(t, cell.Endpoints()...)
	for index := range fileCount {
		celltest.RequireContent(t, auditor, fmt.Sprint("/files/", index), fmt.Sprint(index))
	}
	require.ErrorIs(t, auditor.CheckSequencer(celltest.NewContext(t), lock.Path(), lock.Sequencer()),
		client.ErrStaleSequencer)
	servertest.RequireEqualStates(t, cell, 3)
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
