// Package disk_test checks cells whose disks stall or fill up.
package disk_test

import (
	"context"
	"fmt"
	"os"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rookline/lockcell/client"
	"github.com/rookline/lockcell/internal/protocol/wire"
	"github.com/rookline/lockcell/internal/testing/celltest"
	"github.com/rookline/lockcell/internal/testing/disktest"
	"github.com/rookline/lockcell/internal/testing/servertest"
)

const contentBytes = 1000

// blockSyncs makes every fsync of replica wait until unblock is called or the test ends.
func blockSyncs(t *testing.T, replica *servertest.Replica) (unblock func()) {
	t.Helper()
	ctx, cancel := context.WithCancel(t.Context())
	replica.Disk.SetHook(func(operation disktest.Operation) error {
		if operation.IsSync {
			<-ctx.Done()
		}
		return nil
	})
	return cancel
}

func fillDisks(replicas ...*servertest.Replica) {
	for _, replica := range replicas {
		replica.Disk.SetHook(func(operation disktest.Operation) error {
			if operation.IsWrite {
				return &os.PathError{Op: "write", Path: operation.Path, Err: syscall.ENOSPC}
			}
			return nil
		})
	}
}

// requireRecovery frees the disks of replicas, which must then recover with their own data.
func requireRecovery(t *testing.T, cell *servertest.Cell, replicas ...*servertest.Replica) {
	t.Helper()
	for _, replica := range replicas {
		celltest.WaitForProblem(t, replica, syscall.ENOSPC.Error())
		replica.Disk.SetHook(nil)
	}
	cell.WaitUntilHealthy()
	for _, replica := range replicas {
		require.Contains(t, replica.ReadLog(), syscall.ENOSPC.Error())
		require.NotContains(t, replica.ReadLog(), "setting the data aside")
	}
}

func TestPrimaryWithBlockedSyncIsReplacedAndNoSessionExpires(t *testing.T) {
	t.Parallel()
	cell := servertest.Start(t, servertest.Options{ReplicaCount: 5})
	load := celltest.StartLoad(t, cell.Endpoints(), contentBytes)
	var locks []*client.Lock
	for index := range celltest.SelectSize(20, 100) {
		locks = append(locks,
			celltest.AcquireLock(t, celltest.ConnectClient(t, cell.Endpoints()...), fmt.Sprint("/locks/", index)))
	}

	stalled, _ := cell.WaitUntilHealthy()
	unblock := blockSyncs(t, stalled)
	stallEnd := time.After(celltest.SelectSize(wire.DefaultSessionLease+2*time.Second, 30*time.Second))
	cell.WaitUntilHealthyWithout(stalled)
	load.WaitForProgress()
	celltest.WaitForProblem(t, stalled, "the disk is stalled")
	<-stallEnd
	unblock()

	cell.WaitUntilHealthy()
	load.Stop()
	auditor := celltest.ConnectClient(t, stalled.ClientAddress)
	for _, lock := range locks {
		require.NoError(t, auditor.CheckSequencer(celltest.NewContext(t), lock.Path(), lock.Sequencer()))
		require.NoError(t, lock.WaitUntilValid(celltest.NewContext(t)))
	}
}

func TestNoWriteIsAcknowledgedWhileAMajorityCannotSync(t *testing.T) {
	t.Parallel()
	cell := servertest.Start(t, servertest.Options{})
	load := celltest.StartLoad(t, cell.Endpoints(), contentBytes)
	_, backups := cell.WaitUntilHealthy()
	unblockFirst, unblockSecond := blockSyncs(t, backups[0]), blockSyncs(t, backups[1])
	requireNoAcknowledgement(t, cell)
	unblockFirst()
	load.WaitForProgress()
	unblockSecond()
	cell.WaitUntilHealthy()
	load.Stop()
}

func requireNoAcknowledgement(t *testing.T, cell *servertest.Cell) {
	t.Helper()
	writer := celltest.ConnectClient(t, cell.Endpoints()...)
	ctx, cancel := context.WithTimeout(t.Context(), celltest.SelectSize(3*time.Second, 20*time.Second))
	defer cancel()
	_, err := writer.Put(ctx, "/unacknowledged", nil, client.WithRequestID("unacknowledged"))
	require.Error(t, err)
	require.NotErrorIs(t, err, client.ErrRejected)
}

func TestFullDisksLoseNoWriteAndRecover(t *testing.T) {
	t.Parallel()
	cell := servertest.Start(t, servertest.Options{ReplicaCount: 5})
	load := celltest.StartLoad(t, cell.Endpoints(), contentBytes)

	primary, _ := cell.WaitUntilHealthy()
	fillDisks(primary)
	cell.WaitUntilHealthyWithout(primary)
	load.WaitForProgress()
	requireRecovery(t, cell, primary)

	primary, backups := cell.WaitUntilHealthy()
	fillDisks(primary, backups[0], backups[1])
	requireNoAcknowledgement(t, cell)
	requireRecovery(t, cell, primary, backups[0], backups[1])
	load.Stop()
}

func TestReplicaThatStartsOnAFullDiskWaitsForSpace(t *testing.T) {
	t.Parallel()
	cell := servertest.Start(t, servertest.Options{ReplicaCount: 1})
	replica := cell.Replicas[0]
	user := celltest.ConnectClient(t, replica.ClientAddress)
	celltest.PutFile(t, user, "/file", "content")
	replica.Stop()
	fillDisks(replica)
	replica.Start()
	requireRecovery(t, cell, replica)
	celltest.RequireContent(t, user, "/file", "content")
}
