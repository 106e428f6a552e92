// Package recovery_test checks cold starts, and replicas that return with an empty, old or corrupt disk.
package recovery_test

import (
	"fmt"
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/rookline/lockcell/internal/server/localcell"
	"github.com/rookline/lockcell/internal/testing/celltest"
	"github.com/rookline/lockcell/internal/testing/servertest"
)

func eraseDisk(t *testing.T, member *localcell.Replica) {
	t.Helper()
	require.NoError(t, os.RemoveAll(member.DataDirectory))
}

// copyDisk copies the data directory of a stopped replica, and returns a function that restores it.
func copyDisk(t *testing.T, member *localcell.Replica) (restore func()) {
	t.Helper()
	copyPath := t.TempDir()
	require.NoError(t, os.CopyFS(copyPath, os.DirFS(member.DataDirectory)))
	return func() {
		eraseDisk(t, member)
		require.NoError(t, os.CopyFS(member.DataDirectory, os.DirFS(copyPath)))
	}
}

func TestColdStartServesWithAnyMajority(t *testing.T) {
	t.Parallel()
	for _, test := range []struct {
		replicaCount, restartCount, corruptCount int
	}{{5, 5, 0}, {5, 3, 0}, {3, 2, 0}, {1, 1, 0}, {3, 3, 1}} {
		t.Run(fmt.Sprintf("%d of %d with %d corrupt", test.restartCount, test.replicaCount, test.corruptCount),
			func(t *testing.T) {
				cell := celltest.StartProcesses(t, celltest.Options{ReplicaCount: test.replicaCount})
				load := celltest.StartLoad(t, cell.Endpoints(), 100)
				celltest.KillReplicas(t, cell.Replicas...)
				for _, member := range cell.Replicas[:test.corruptCount] {
					corruptFiles(t, member, "metadata")
				}
				celltest.StartReplicas(t, cell.Replicas[:test.restartCount]...)
				load.WaitForProgress()
				celltest.StartReplicas(t, cell.Replicas[test.restartCount:]...)
				load.Stop()
				servertest.RequireEqualStates(t, cell, test.replicaCount)
			})
	}
}

func TestCellFormsAfterACrashDuringInit(t *testing.T) {
	t.Parallel()
	for index := range celltest.SelectSize(4, 40) {
		// The first replica coordinates the initialization.
		targetIndex, losesDisk, delay := index%2, index%4 >= 2, time.Duration(1+index/4*5)*time.Millisecond
		t.Run(fmt.Sprintf("replica %d after %v, disk lost %v", targetIndex+1, delay, losesDisk), func(t *testing.T) {
			cell := celltest.StartProcesses(t, celltest.Options{SkipInitialization: true})
			time.Sleep(300 * time.Millisecond) // Initialization starts at once if the replicas have exchanged statuses.
			ctx := celltest.NewContext(t)
			var initializer errgroup.Group
			initializer.Go(func() error { return cell.Initialize(ctx) })
			time.Sleep(delay)
			target := cell.Replicas[targetIndex]
			celltest.KillReplicas(t, target)
			if losesDisk {
				eraseDisk(t, target)
			}
			celltest.StartReplicas(t, target)
			require.NoError(t, initializer.Wait())
			celltest.PutFile(t, celltest.ConnectClient(t, target.ClientAddress), "/file", "content")
			servertest.RequireEqualStates(t, cell, 3)
		})
	}
}

// commitOnFirstThree stops a cell of five after a write that only its first three replicas have.
func commitOnFirstThree(t *testing.T, cell *celltest.Cell) {
	t.Helper()
	celltest.KillReplicas(t, cell.Replicas[3:]...)
	celltest.PutFile(t, celltest.ConnectClient(t, cell.Endpoints()...), "/file", "acknowledged")
	celltest.KillReplicas(t, cell.Replicas[:3]...)
}

func TestReplicaThatLostAWriteCompletesNoMajority(t *testing.T) {
	t.Parallel()
	for disk, expectedProblem := range map[string]string{
		"empty": "waits for a snapshot", "copied": "--confirm-copied-data",
	} {
		t.Run(disk, func(t *testing.T) {
			cell := celltest.StartProcesses(t, celltest.Options{ReplicaCount: 5})
			third := cell.Replicas[2]
			celltest.KillReplicas(t, third)
			restoreDisk := copyDisk(t, third)
			celltest.StartReplicas(t, third)
			cell.WaitUntilHealthy()
			commitOnFirstThree(t, cell)
			eraseDisk(t, third)
			if disk == "copied" {
				restoreDisk()
				removeRecords(t, third)
			}

			celltest.StartReplicas(t, cell.Replicas[2:]...)
			celltest.WaitForProblem(t, third, expectedProblem)
			celltest.RequireUnavailable(t, cell.Replicas[2:]...)
			celltest.StartReplicas(t, cell.Replicas[:2]...)
			for _, member := range cell.Replicas {
				celltest.RequireContent(t, celltest.ConnectClient(t, member.ClientAddress), "/file", "acknowledged")
			}
			servertest.RequireEqualStates(t, cell, 5)
		})
	}
}

func TestCopiedDirectoriesServeOnceConfirmedOrComplete(t *testing.T) {
	t.Parallel()
	for _, isConfirmed := range []bool{false, true} {
		t.Run(fmt.Sprint("confirmed ", isConfirmed), func(t *testing.T) {
			cell := celltest.StartProcesses(t, celltest.Options{})
			load := celltest.StartLoad(t, cell.Endpoints(), 100)
			celltest.KillReplicas(t, cell.Replicas...)
			started := cell.Replicas
			for _, member := range cell.Replicas {
				copyDisk(t, member)()
				if isConfirmed {
					member.Arguments, started = append(member.Arguments, "--confirm-copied-data"), cell.Replicas[:2]
				}
			}
			celltest.StartReplicas(t, started...)
			load.Stop()
			servertest.RequireEqualStates(t, cell, len(started))
		})
	}
}
