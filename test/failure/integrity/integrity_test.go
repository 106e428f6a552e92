// Package integrity_test changes single records through the store, so that every block checksum stays valid.
package integrity_test

import (
	"bytes"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/rookline/lockcell/internal/server/localcell"
	"github.com/rookline/lockcell/internal/storage/datadir"
	"github.com/rookline/lockcell/internal/testing/celltest"
	"github.com/rookline/lockcell/internal/testing/servertest"
)

const damagedPath, content = "/shards/map", "the correct content"

// damage changes the content record of damagedPath in place.
type damage func(key, value []byte)

func flipKeyBit(key, _ []byte)       { key[len(key)-1] ^= 1 }
func flipContentBit(_, value []byte) { value[len(value)-1] ^= 1 }

// runWithEachDamage passes a cell whose backup has more than one chunk before damagedPath.
func runWithEachDamage(t *testing.T, test func(*testing.T, *celltest.Cell, damage)) {
	t.Helper()
	t.Parallel()
	for name, change := range map[string]damage{"key": flipKeyBit, "content": flipContentBit} {
		t.Run(name, func(t *testing.T) { test(t, startCell(t), change) })
	}
}

func startCell(t *testing.T) *celltest.Cell {
	t.Helper()
	cell := celltest.StartProcesses(t, celltest.Options{})
	writer := celltest.ConnectClient(t, cell.Endpoints()...)
	for _, path := range []string{"/a", "/b"} {
		celltest.PutFile(t, writer, path, strings.Repeat("x", 200<<10))
	}
	celltest.PutFile(t, writer, damagedPath, content)
	celltest.WaitForCurrentIndex(t, cell.Replicas)
	return cell
}

func stopAndDamage(t *testing.T, member *localcell.Replica, change damage) {
	t.Helper()
	require.NoError(t, member.Terminate())
	directory, err := datadir.OpenExisting(member.DataDirectory, datadir.Options{})
	require.NoError(t, err)
	key, batch := []byte("c"+damagedPath), directory.Store().NewBatch()
	var value []byte
	found, err := directory.Store().Get(key, func(stored []byte) error {
		value = bytes.Clone(stored)
		return nil
	})
	require.NoError(t, err)
	require.True(t, found)
	batch.Delete(key)
	change(key, value)
	batch.Set(key, value)
	require.NoError(t, batch.Commit(servertest.ReadPosition(t, directory).Index))
	require.NoError(t, directory.Close())
}

func restartDamaged(t *testing.T, cell *celltest.Cell, member *localcell.Replica, change damage) {
	t.Helper()
	stopAndDamage(t, member, change)
	celltest.StartReplicas(t, member)
	cell.WaitUntilHealthy()
}

func getSetAsidePath(member *localcell.Replica) string {
	return filepath.Join(member.DataDirectory, "replica-data.set-aside")
}

// readUntilDamageIsFound requires correct reads through damaged. While that replica lags, it relays them and finds
// nothing.
func readUntilDamageIsFound(t *testing.T, cell *celltest.Cell, damaged *localcell.Replica) {
	t.Helper()
	reader := celltest.ConnectClient(t, damaged.ClientAddress)
	celltest.WaitUntil(t, func() error {
		celltest.RequireContent(t, reader, damagedPath, content)
		return cell.FindLogMessage(damaged, "the stored state is damaged")
	})
}

// requireRepair requires that only damaged sets its data aside, and that all replicas end with the correct state.
func requireRepair(t *testing.T, cell *celltest.Cell, damaged *localcell.Replica) {
	t.Helper()
	celltest.WaitUntil(t, func() error {
		_, err := os.Stat(getSetAsidePath(damaged))
		return err
	})
	cell.WaitUntilHealthy()
	for _, member := range cell.Replicas {
		celltest.RequireContent(t, celltest.ConnectClient(t, member.ClientAddress), damagedPath, content)
		if member != damaged {
			require.NoDirExists(t, getSetAsidePath(member))
		}
	}
	servertest.RequireEqualStates(t, cell, len(cell.Replicas))
}

func TestReadFromADamagedReplicaIsCorrect(t *testing.T) {
	runWithEachDamage(t, func(t *testing.T, cell *celltest.Cell, change damage) {
		t.Helper()
		damaged := cell.Replicas[0]
		restartDamaged(t, cell, damaged, change)
		readUntilDamageIsFound(t, cell, damaged)
		requireRepair(t, cell, damaged)
	})
}

func TestDiskReplacementDoesNotCopyTheDamageOfThePrimary(t *testing.T) {
	runWithEachDamage(t, func(t *testing.T, cell *celltest.Cell, change damage) {
		t.Helper()
		damaged, replaced := cell.Replicas[0], cell.Replicas[1]
		restartDamaged(t, cell, damaged, change)
		celltest.KillReplicas(t, replaced)
		require.NoError(t, os.RemoveAll(replaced.DataDirectory))
		celltest.RequireCommand(t, cell, "member", "transfer-primary", damaged.Name)
		celltest.StartReplicas(t, replaced)
		cell.WaitUntilHealthy()
		celltest.RequireContent(t, celltest.ConnectClient(t, replaced.ClientAddress), damagedPath, content)
		readUntilDamageIsFound(t, cell, damaged)
		requireRepair(t, cell, damaged)
	})
}

func TestBackupCommandsCopyNoDamage(t *testing.T) {
	runWithEachDamage(t, func(t *testing.T, cell *celltest.Cell, change damage) {
		t.Helper()
		damaged, path := cell.Replicas[0], filepath.Join(t.TempDir(), "cell.backup")
		stopAndDamage(t, damaged, change)
		_, err := celltest.RunCommand(t, cell, "backup", "extract", path, "--data-dir", damaged.DataDirectory)
		require.ErrorContains(t, err, "stored data is corrupt")
		require.NoFileExists(t, path)

		celltest.StartReplicas(t, damaged)
		cell.WaitUntilHealthy()
		celltest.RequireCommand(t, cell, "backup", "save", path, "--endpoints", damaged.ClientAddress, "--timeout",
			celltest.Timeout.String())
		celltest.RequireCommand(t, cell, "backup", "verify", path)
		requireRepair(t, cell, damaged)

		for _, member := range cell.Replicas {
			require.NoError(t, os.RemoveAll(member.DataDirectory))
			celltest.RequireCommand(t, cell, "backup", "restore", path, "--data-dir", member.DataDirectory)
		}
		celltest.StartReplicas(t, cell.Replicas...)
		require.NoError(t, cell.Initialize(celltest.NewContext(t)))
		celltest.RequireContent(t, celltest.ConnectClient(t, cell.Endpoints()...), damagedPath, content)
	})
}

func TestRecordThatIsDamagedOnEveryReplicaFailsOnlyItsOwnReads(t *testing.T) {
	cell := startCell(t)
	for _, member := range cell.Replicas {
		restartDamaged(t, cell, member, flipContentBit)
	}
	celltest.WaitUntil(t, func() error {
		_, err := celltest.RunCommand(t, cell, "get", damagedPath, "--timeout=500ms")
		require.Error(t, err)
		status, err := cell.WaitForPrimary().GetStatus(celltest.NewContext(t))
		if !strings.Contains(fmt.Sprint(status), "no_intact_state") {
			return errors.Join(err, fmt.Errorf("the status does not name the damage: %v", status))
		}
		return nil
	})
	user := celltest.ConnectClient(t, cell.Endpoints()...)
	celltest.PutFile(t, user, "/other", content)
	celltest.RequireContent(t, user, "/other", content)
	for _, member := range cell.Replicas {
		require.NoDirExists(t, getSetAsidePath(member))
	}

	celltest.PutFile(t, user, damagedPath, content)
	celltest.RequireContent(t, user, damagedPath, content)
	celltest.RequireCommand(t, cell, "backup", "save", filepath.Join(t.TempDir(), "cell.backup"), "--timeout",
		celltest.Timeout.String())
}
