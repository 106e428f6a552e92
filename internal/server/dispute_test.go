package server_test

import (
	"math"
	"slices"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rookline/lockcell/internal/protocol/peerwire"
	"github.com/rookline/lockcell/internal/protocol/wire"
	"github.com/rookline/lockcell/internal/storage/datadir"
	"github.com/rookline/lockcell/internal/testing/celltest"
	"github.com/rookline/lockcell/internal/testing/disktest"
	"github.com/rookline/lockcell/internal/testing/servertest"
	"github.com/rookline/lockcell/internal/testing/virtualtime"
)

// stopWithDispute returns a stopped backup of a running cell, whose data directory has a dispute at index.
func stopWithDispute(t *testing.T, index uint64) (*servertest.Cell, *servertest.Replica) {
	t.Helper()
	// In a cell of three, a peer whose log ends below index would end the dispute.
	cell := servertest.Start(t, servertest.Options{ReplicaCount: 5, OnVirtualTime: true})
	primary, backups := cell.WaitUntilHealthy()
	replica := backups[0]
	replica.Stop()
	directory, err := datadir.Open(replica.DataDirectory, replica.Storage)
	require.NoError(t, err)
	identity := &peerwire.Identity{}
	require.NoError(t, identity.UnmarshalVT(directory.Identity()))
	identity.Disputes = []*peerwire.Dispute{{Peer: primary.Name, FirstIndex: index, LastIndex: index}}
	require.NoError(t, directory.SaveIdentity(wire.AppendMessage(nil, identity)))
	require.NoError(t, directory.Close())
	return cell, replica
}

// reportsDispute reads the conditions of replica after a second of virtual time.
func reportsDispute(t *testing.T, replica *servertest.Replica) bool {
	t.Helper()
	time.Sleep(time.Second)
	status, err := replica.GetStatus(celltest.NewContext(t))
	require.NoError(t, err)
	return slices.ContainsFunc(status.Conditions, func(condition *wire.HealthCondition) bool { return condition.Name == "state_disputed" })
}

func TestConfirmationByAPeerEndsAStoredDispute(t *testing.T) {
	virtualtime.RunTest(t, func(t *testing.T) {
		cell, replica := stopWithDispute(t, 1)
		cell.Stop()
		replica.Start()
		require.True(t, reportsDispute(t, replica))
		replica.Stop()
		cell.StartReplicas()
		cell.WaitUntilHealthy()
		require.False(t, reportsDispute(t, replica))
		cell.Stop()
		replica.Start()
		require.False(t, reportsDispute(t, replica))
	})
}

func TestConfirmationByAnOperatorDoesNotApplyToALaterDispute(t *testing.T) {
	virtualtime.RunTest(t, func(t *testing.T) {
		cell, replica := stopWithDispute(t, math.MaxInt64) // No peer can confirm this index.
		metadataPath := replica.DataDirectory + "/replica-data/metadata"
		disputedMetadata := disktest.ReadFile(t, replica.Disk, metadataPath)
		replica.Confirmations.DisputedState = true
		replica.Start()
		require.False(t, reportsDispute(t, replica))

		// After a storage failure, the same process opens the data directory again.
		disktest.WriteFile(t, replica.Disk, metadataPath, disputedMetadata)
		var hasFailed atomic.Bool
		replica.Disk.SetHook(func(operation disktest.Operation) error {
			if operation.IsSync && !hasFailed.Swap(true) {
				return syscall.EIO
			}
			return nil
		})
		celltest.PutFile(t, cell.NewClient(cell.Endpoints()...), "/file", "content")
		waitForMetrics(t, replica, "lockcell_storage_failures_total 1")
		require.True(t, reportsDispute(t, replica))
	})
}
