package recovery_test

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/rookline/lockcell/client"
	"github.com/rookline/lockcell/internal/testing/celltest"
	"github.com/rookline/lockcell/internal/testing/knownissue"
)

// nanosecondFloor is what a cell needs whose resources have seen Unix times in nanoseconds as fencing tokens.
const nanosecondFloor = 1_900_000_000_000_000_000

func rebootReplicas(t *testing.T, cell *celltest.Cell) {
	t.Helper()
	celltest.KillReplicas(t, cell.Replicas...)
	removeRecords(t, cell.Replicas...)
	celltest.StartReplicas(t, cell.Replicas...)
}

func TestColdStartExceedsTheTermsAndCountersOfAForgottenOne(t *testing.T) {
	cell := rolledBackCell{Cell: celltest.StartProcesses(t, celltest.Options{ReplicaCount: 3, Floor: nanosecondFloor})}
	cell.holders, cell.others = cell.Replicas[:1], cell.Replicas[1:]
	celltest.PutFile(t, celltest.ConnectClient(t, cell.Endpoints()...), "/file", "old")
	celltest.KillReplicas(t, cell.Replicas...)
	imageDirectory := t.TempDir()
	for _, member := range cell.others {
		require.NoError(t, os.CopyFS(filepath.Join(imageDirectory, member.Name), os.DirFS(member.DataDirectory)))
	}

	rebootReplicas(t, cell.Cell)
	writer := celltest.ConnectClient(t, cell.Endpoints()...)
	forgottenLock := celltest.AcquireLock(t, writer, "/lock")
	celltest.PutFile(t, writer, "/file", "acknowledged")
	celltest.WaitForCurrentIndex(t, cell.Replicas)
	forgottenStatus, err := cell.holders[0].GetStatus(t.Context())
	writer.Abort()
	require.NoError(t, errors.Join(err, cell.holders[0].Terminate()))
	celltest.KillReplicas(t, cell.others...)
	removeRecords(t, cell.others...)
	for _, member := range cell.others {
		require.NoError(t, os.RemoveAll(member.DataDirectory))
		require.NoError(t, os.CopyFS(member.DataDirectory, os.DirFS(filepath.Join(imageDirectory, member.Name))))
		member.Arguments = append(member.Arguments, "--confirm-copied-data")
	}

	celltest.StartReplicas(t, cell.others...)
	user := celltest.ConnectClient(t, cell.Endpoints()...)
	lock := celltest.AcquireLock(t, user, "/lock")
	user.Abort()
	status, err := cell.others[0].GetStatus(t.Context())
	require.NoError(t, err)
	require.Greater(t, status.Term, forgottenStatus.Term)
	require.Greater(t, lock.Sequencer(), forgottenLock.Sequencer())
	require.Greater(t, lock.Session().ID(), forgottenLock.Session().ID())
	cell.requireConflictIsKept(t)
}

func TestRestoreExceedsTheCountersOfEveryEarlierCell(t *testing.T) {
	t.Parallel()
	for _, floors := range []struct {
		initial, restored uint64
	}{{nanosecondFloor, 0}, {0, nanosecondFloor}, {1000, 1000}} {
		t.Run(fmt.Sprintf("%+v", floors), func(t *testing.T) {
			cell := celltest.StartProcesses(t, celltest.Options{ReplicaCount: 1, Floor: floors.initial})
			member, backupPath := cell.Replicas[0], filepath.Join(t.TempDir(), "cell.backup")
			celltest.RequireCommand(t, cell, "backup", "save", backupPath)
			var previousID client.SessionID
			requireLargerSessionID := func() {
				sessionID := createSession(t, cell)
				require.Greater(t, sessionID, previousID)
				previousID = sessionID
			}
			for range 2 {
				rebootReplicas(t, cell)
				requireLargerSessionID()
				require.NoError(t, errors.Join(member.Kill(), os.RemoveAll(member.DataDirectory)))
				celltest.RequireCommand(t, cell, "backup", "restore", backupPath, "--data-dir", member.DataDirectory)
				celltest.StartReplicas(t, member)
				cell.InitializeAbove(floors.restored)
				requireLargerSessionID()
			}
		})
	}
}

// Only the first restore is given the floor. The replica that creates the genesis is the first to reboot.
func TestRestoreOfAFileWithoutTheFloorExceedsTheCounters(t *testing.T) {
	cell := celltest.StartProcesses(t, celltest.Options{ReplicaCount: 3})
	backupPath := saveBackupFile(t, cell)
	restoreCell := func(floor uint64, rebootCount int) client.SessionID {
		celltest.KillReplicas(t, cell.Replicas...)
		removeRecords(t, cell.Replicas[:rebootCount]...)
		restoreReplicas(t, cell, backupPath)
		cell.InitializeAbove(floor)
		cell.WaitUntilHealthy()
		return createSession(t, cell)
	}
	previousID := restoreCell(nanosecondFloor, 0)
	for _, rebootCount := range []int{0, 2} {
		sessionID := restoreCell(0, rebootCount)
		require.Greater(t, sessionID, previousID, "rebootCount %d", rebootCount)
		previousID = sessionID
	}
	knownissue.ExpectFailure(t, "reboots-1", restoreCell(0, len(cell.Replicas)) > previousID)
}

func TestSurvivingMemberCapturesNoRestoredReplica(t *testing.T) {
	t.Parallel()
	for _, isRemovedWhileStopped := range []bool{false, true} {
		t.Run(fmt.Sprintf("isRemovedWhileStopped=%t", isRemovedWhileStopped), func(t *testing.T) {
			cell := celltest.StartProcesses(t, celltest.Options{ReplicaCount: 3})
			voters, backupPath := cell.Replicas, filepath.Join(t.TempDir(), "cell.backup")
			survivor, err := cell.AddReplica(celltest.NewContext(t))
			require.NoError(t, err)
			celltest.RequireCommand(t, cell, "member", "add", survivor.Name, survivor.PeerAddress, "--gateway-only")
			cell.WaitUntilHealthy()
			if isRemovedWhileStopped {
				celltest.KillReplicas(t, survivor)
				celltest.RequireCommand(t, cell, "member", "remove", survivor.Name)
			}
			celltest.PutFile(t, celltest.ConnectClient(t, voters[0].ClientAddress), "/file", "saved")
			celltest.RequireCommand(t, cell, "backup", "save", backupPath)
			celltest.KillReplicas(t, voters...)
			if isRemovedWhileStopped {
				celltest.StartReplicas(t, survivor)
			}
			celltest.WaitUntil(t, func() error {
				if _, err := cell.TryFetchPage(survivor, "/readyz"); err == nil {
					return errors.New("the survivor is ready")
				}
				return nil
			})
			for _, voter := range voters {
				require.NoError(t, os.RemoveAll(voter.DataDirectory))
				celltest.RequireCommand(t, cell, "backup", "restore", backupPath, "--data-dir", voter.DataDirectory)
			}
			celltest.StartReplicas(t, voters...)
			celltest.RequireUnavailable(t, voters[0])

			allReplicas := cell.Replicas
			defer func() { cell.Replicas = allReplicas }()
			cell.Replicas = voters
			celltest.RequireCommand(t, cell, "init")
			celltest.RequireContent(t, celltest.ConnectClient(t, voters[0].ClientAddress), "/file", "saved")
		})
	}
}

func TestRemovedVoterKeepsTheLostDataWhenItIsAddedAgain(t *testing.T) {
	cell := newRolledBackCell(t, 3)
	removeRecords(t, cell.rolledBack)
	cell.rolledBack.Arguments = append(cell.rolledBack.Arguments, "--always-confirm-disk")
	celltest.StartReplicas(t, cell.others...)
	cell.WaitUntilHealthy()
	holder := cell.holders[0]
	celltest.RequireCommand(t, cell.Cell, "member", "remove", holder.Name)
	celltest.RequireCommand(t, cell.Cell, "member", "add", holder.Name, holder.PeerAddress)
	cell.requireConflictIsKept(t)
}
