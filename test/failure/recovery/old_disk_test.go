package recovery_test

import (
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/rookline/lockcell/client"
	"github.com/rookline/lockcell/internal/core/state"
	"github.com/rookline/lockcell/internal/server/localcell"
	"github.com/rookline/lockcell/internal/storage/continuity"
	"github.com/rookline/lockcell/internal/storage/datadir"
	"github.com/rookline/lockcell/internal/testing/celltest"
	"github.com/rookline/lockcell/internal/testing/servertest"
)

// removeRecords deletes the continuity records of stopped replicas, as a reboot does.
func removeRecords(t *testing.T, members ...*localcell.Replica) {
	t.Helper()
	for _, member := range members {
		require.NoError(t, continuity.RemoveFiles(continuity.DefaultDirectory, member.DataDirectory))
	}
}

// rolledBackCell is a stopped cell whose last write and lock grant are only on holders, a minority.
// The replica rolledBack had acknowledged them too.
type rolledBackCell struct {
	*celltest.Cell
	holders, others []*localcell.Replica
	rolledBack      *localcell.Replica
	sequencer       client.Sequencer
	sessionID       client.SessionID
}

// newRolledBackCell copies the data directory of a running replica, and later copies it back in place. That
// keeps every inode, so only the continuity record distinguishes the result from the replica's latest data.
func newRolledBackCell(t *testing.T, replicaCount int) rolledBackCell {
	t.Helper()
	cell := rolledBackCell{Cell: celltest.StartProcesses(t, celltest.Options{ReplicaCount: replicaCount})}
	cell.holders, cell.others = cell.Replicas[:replicaCount/2], cell.Replicas[replicaCount/2:]
	cell.rolledBack = cell.others[0]
	copyInPlace := func(source, destination string) {
		output, err := exec.CommandContext(celltest.NewContext(t), "cp", "-a", source+"/.",
			destination).CombinedOutput()
		require.NoError(t, err, "%s", output)
	}
	copyPath := t.TempDir()
	celltest.PutFile(t, celltest.ConnectClient(t, cell.Endpoints()...), "/file", "old")
	celltest.WaitForCurrentIndex(t, cell.Replicas)
	require.NoError(t, cell.rolledBack.Pause())
	copyInPlace(cell.rolledBack.DataDirectory, copyPath)
	require.NoError(t, cell.rolledBack.Resume())

	celltest.KillReplicas(t, cell.others[1:]...)
	writer := celltest.ConnectClient(t, cell.Endpoints()...)
	lock := celltest.AcquireLock(t, writer, "/lock")
	cell.sequencer, cell.sessionID = lock.Sequencer(), lock.Session().ID()
	celltest.PutFile(t, writer, "/file", "acknowledged")
	writer.Abort()
	celltest.KillReplicas(t, cell.Replicas...)
	copyInPlace(copyPath, cell.rolledBack.DataDirectory)
	return cell
}

func TestOldDiskCompletesNoMajority(t *testing.T) {
	t.Parallel()
	for _, replicaCount := range []int{3, 5} {
		for hasRebooted, expectedProblem := range map[bool]string{
			false: "is older than", true: "lockcell confirm-disks",
		} {
			t.Run(fmt.Sprintf("%d replicas, rebooted %t", replicaCount, hasRebooted), func(t *testing.T) {
				cell := newRolledBackCell(t, replicaCount)
				if hasRebooted {
					removeRecords(t, cell.rolledBack)
				}
				celltest.StartReplicas(t, cell.others...)
				celltest.RequireUnavailable(t, cell.others...)
				celltest.WaitForProblem(t, cell.rolledBack, expectedProblem)

				celltest.StartReplicas(t, cell.holders[0])
				user := celltest.ConnectClient(t, cell.rolledBack.ClientAddress)
				celltest.RequireContent(t, user, "/file", "acknowledged")
				require.Greater(t, celltest.AcquireLock(t, user, "/next").Sequencer(), cell.sequencer)
				user.Abort()
				celltest.StartReplicas(t, cell.holders[1:]...)
				servertest.RequireEqualStates(t, cell.Cell, replicaCount)
			})
		}
	}
}

func TestConfirmedOldDiskReissuesNoSequencerAndTheLostDataIsKept(t *testing.T) {
	cell := newRolledBackCell(t, 3)
	celltest.StartReplicas(t, cell.rolledBack)
	celltest.WaitForProblem(t, cell.rolledBack, "is older than")
	_, err := celltest.RunCommand(t, cell.Cell, "confirm-disks", "--accept-data-loss")
	require.ErrorContains(t, err, "no majority")

	// The finding outlasts a reboot.
	celltest.KillReplicas(t, cell.rolledBack)
	removeRecords(t, cell.rolledBack)
	celltest.StartReplicas(t, cell.others...)
	celltest.WaitForProblem(t, cell.rolledBack, "lockcell confirm-disks --accept-data-loss")
	_, err = celltest.RunCommand(t, cell.Cell, "confirm-disks")
	require.ErrorContains(t, err, "--accept-data-loss")
	_, err = celltest.RunCommand(t, cell.Cell, "confirm-disks", "--accept-data-loss")
	require.NoError(t, err)

	user := celltest.ConnectClient(t, cell.Endpoints()...)
	lock := celltest.AcquireLock(t, user, "/lock")
	require.Greater(t, lock.Sequencer(), cell.sequencer)
	require.Greater(t, lock.Session().ID(), cell.sessionID)
	user.Abort()

	cell.requireConflictIsKept(t)
}

func TestSnapshotDoesNotReplaceTheLostData(t *testing.T) {
	cell := newRolledBackCell(t, 3)
	removeRecords(t, cell.rolledBack)
	cell.rolledBack.Arguments = append(cell.rolledBack.Arguments, "--always-confirm-disk")
	celltest.StartReplicas(t, cell.others...)
	user := celltest.ConnectClient(t, cell.Endpoints()...)
	for range readLastIndex(t, cell.holders[0]) {
		celltest.PutFile(t, user, "/later", "")
	}
	for _, member := range cell.others {
		require.NoError(t, member.Terminate())
		truncateAppliedLog(t, member)
	}
	celltest.StartReplicas(t, cell.others...)
	cell.WaitUntilHealthy()
	cell.requireConflictIsKept(t)
}

func readLastIndex(t *testing.T, stopped *localcell.Replica) uint64 {
	t.Helper()
	directory, err := datadir.OpenExisting(stopped.DataDirectory, datadir.Options{})
	require.NoError(t, err)
	defer directory.Close()
	return directory.Log().LastIndex()
}

func truncateAppliedLog(t *testing.T, stopped *localcell.Replica) {
	t.Helper()
	directory, err := datadir.OpenExisting(stopped.DataDirectory, datadir.Options{})
	require.NoError(t, err)
	position, err := state.ReadPosition(directory.Store())
	require.NoError(t, errors.Join(err, directory.Log().Truncate(position.Index, 0)))
	require.Equal(t, position.Index+1, directory.Log().FirstIndex())
	require.NoError(t, errors.Join(directory.Log().ReleaseSpace(), directory.Log().Sync(), directory.Close()))
}

// requireConflictIsKept starts a holder of the lost write, after the cell has continued without it.
func (cell rolledBackCell) requireConflictIsKept(t *testing.T) {
	t.Helper()
	holder := cell.holders[0]
	celltest.StartReplicas(t, holder)
	cell.WaitForLogMessage(holder, "the cell has lost committed entries")
	celltest.RequireContent(t, celltest.ConnectClient(t, holder.ClientAddress), "/file", "old")
	keptPaths, err := filepath.Glob(filepath.Join(holder.DataDirectory, "conflict-*"))
	require.NoError(t, err)
	require.Len(t, keptPaths, 1)
	backupPath := filepath.Join(t.TempDir(), "lost.backup")
	celltest.RequireCommand(t, cell.Cell, "backup", "extract", backupPath, "--data-dir", keptPaths[0])
	extracted, err := os.ReadFile(backupPath)
	require.NoError(t, err)
	require.Contains(t, string(extracted), "acknowledged")

	findCondition := func() error {
		status, err := holder.GetStatus(celltest.NewContext(t))
		for _, condition := range status.GetConditions() {
			if condition.Name == "writes_lost" {
				return errors.New(condition.Message)
			}
		}
		return err
	}
	cell.WaitUntilHealthy()
	require.ErrorContains(t, findCondition(), keptPaths[0])
	require.NoError(t, os.RemoveAll(keptPaths[0]))
	celltest.WaitUntil(t, findCondition)
	servertest.RequireEqualStates(t, cell.Cell, 3)
}

func TestBareMajorityServesAfterARebootOnceConfirmed(t *testing.T) {
	t.Parallel()
	for name, arguments := range map[string][]string{"command": nil, "flag": {"--always-confirm-disk"}} {
		t.Run(name, func(t *testing.T) {
			cell := celltest.StartProcesses(t, celltest.Options{Arguments: arguments})
			load := celltest.StartLoad(t, cell.Endpoints(), 100)
			celltest.KillReplicas(t, cell.Replicas...)
			removeRecords(t, cell.Replicas...)
			celltest.StartReplicas(t, cell.Replicas[:2]...)
			if arguments == nil {
				cell.WaitForLogMessage(cell.Replicas[0], "lockcell confirm-disks")
				celltest.WaitUntil(t, func() error {
					output, _ := celltest.RunCommand(t, cell, "status")
					if !strings.Contains(output, "lockcell confirm-disks") {
						return errors.New(output)
					}
					return nil
				})
				output, err := celltest.RunCommand(t, cell, "confirm-disks")
				require.NoError(t, err)
				require.Contains(t, output, "The primary is")
			}
			load.WaitForProgress()
			load.Stop()
			servertest.RequireEqualStates(t, cell, 2)
		})
	}
}
