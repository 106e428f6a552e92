// Package network_test checks cells with one-way, lossy and slow links between replicas. They run on
// virtual time, where a busy machine cannot cause an election.
package network_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rookline/lockcell/client"
	"github.com/rookline/lockcell/internal/drill/network"
	"github.com/rookline/lockcell/internal/protocol/wire"
	"github.com/rookline/lockcell/internal/server"
	"github.com/rookline/lockcell/internal/testing/celltest"
	"github.com/rookline/lockcell/internal/testing/servertest"
	"github.com/rookline/lockcell/internal/testing/virtualtime"
)

func startCell(t *testing.T, replicaCount int, logRetentionBytes uint64) *servertest.Cell {
	t.Helper()
	return servertest.Start(t, servertest.Options{
		ReplicaCount: replicaCount, Proxied: true, OnVirtualTime: true,
		Configure: func(config *server.Config) { config.LogRetentionBytes = logRetentionBytes },
	})
}

func startLoad(t *testing.T, cell *servertest.Cell, contentBytes int) *celltest.Load {
	t.Helper()
	return celltest.StartLoadWithClients(t, func() *client.Client {
		return cell.NewClient(cell.Endpoints()...)
	}, contentBytes)
}

// degradeLinks drops all inbound and half of the outbound packets of faulty.
func degradeLinks(cell *servertest.Cell, faulty *servertest.Replica) {
	cell.SetRules(
		network.Rule{From: cell.Names(), To: []string{faulty.Name}, Condition: network.Condition{IsDropping: true}},
		network.Rule{From: []string{faulty.Name}, To: cell.Names(), Condition: network.Condition{LossPercent: 50}})
}

func TestOneWayLinksReplaceAPrimaryAndCauseNoOtherElection(t *testing.T) {
	virtualtime.RunTest(t, func(t *testing.T) {
		cell := startCell(t, 5, server.DefaultLogRetentionBytes)
		load := startLoad(t, cell, 100)
		requireNoElectionThroughHeal := func(primary, faulty *servertest.Replica, expectedTerm uint64) {
			celltest.WaitForProblem(t, faulty, "no primary")
			time.Sleep(celltest.SelectSize(2*time.Second, time.Minute))
			load.WaitForProgress()
			cell.SetRules()
			cell.WaitUntilHealthy()
			load.WaitForProgress()
			require.Equal(t, expectedTerm, primary.GetTerm())
			require.Equal(t, expectedTerm, faulty.GetTerm())
		}

		primary, backups := cell.WaitUntilHealthy()
		term := primary.GetTerm()
		degradeLinks(cell, backups[0])
		requireNoElectionThroughHeal(primary, backups[0], term)

		degradeLinks(cell, primary)
		successor, _ := cell.WaitUntilHealthyWithout(primary)
		requireNoElectionThroughHeal(successor, primary, successor.GetTerm())
		load.Stop()
	})
}

// The transfer takes several times as long as the writes need to replace the retained log, so the
// backup would need one snapshot after another if the primary did not keep the log for it.
func TestSlowSnapshotTransferCompletesUnderLoad(t *testing.T) {
	virtualtime.RunTest(t, func(t *testing.T) {
		const (
			logRetentionBytes  = 256 << 10
			linkBytesPerSecond = 4 << 20
			contentBytes       = 8 << 10
		)
		stateBytes := celltest.SelectSize(16<<20, 120<<20)
		cell := startCell(t, 3, logRetentionBytes)
		_, backups := cell.WaitUntilHealthy()
		lagging := backups[0]
		lagging.Stop()
		writer := cell.NewClient(cell.Endpoints()...)
		for index := range stateBytes / wire.MaxFileSizeBytes {
			celltest.PutFile(t, writer, fmt.Sprint("/files/", index),
				string(celltest.GenerateContent(wire.MaxFileSizeBytes)))
		}
		load := startLoad(t, cell, contentBytes)
		primary, _ := cell.WaitUntilHealthy()
		time.Sleep(7 * time.Second) // The primary keeps the log for 5 s after the last answer of a member.

		term := primary.GetTerm()
		cell.SetRules(network.Rule{
			From: cell.Names(), To: []string{lagging.Name},
			Condition: network.Condition{BytesPerSecond: linkBytesPerSecond},
		})
		lagging.Start()
		load.WaitForProgress()
		cell.WaitUntilHealthy()
		load.Stop()
		require.Equal(t, 1, strings.Count(lagging.ReadLog(), "installing a snapshot"))
		require.Equal(t, term, primary.GetTerm())
		celltest.WaitUntil(t, func() error {
			names, err := primary.Disk.List(primary.DataDirectory + "/replica-data")
			if slices.ContainsFunc(names, func(name string) bool { return strings.HasPrefix(name, "checkpoint-") }) {
				return fmt.Errorf("the primary keeps a checkpoint: %v", names)
			}
			return err
		})
	})
}

// The other two replicas commit the load, which is many times the retained log, before the slow link has carried it.
func TestBulkLoadPushesNoSlowBackupIntoASnapshot(t *testing.T) {
	virtualtime.RunTest(t, func(t *testing.T) {
		const logRetentionBytes, linkBytesPerSecond, loadBytes = 256 << 10, 4 << 20, 32 << 20
		cell := startCell(t, 3, logRetentionBytes)
		primary, backups := cell.WaitUntilHealthy()
		slow, writer := backups[0], cell.NewClient(primary.ClientAddress)
		cell.SetRules(network.Rule{
			From: cell.Names(), To: []string{slow.Name},
			Condition: network.Condition{BytesPerSecond: linkBytesPerSecond},
		})
		var path, content string
		for index := range loadBytes / wire.MaxFileSizeBytes {
			path, content = fmt.Sprint("/files/", index), string(celltest.GenerateContent(wire.MaxFileSizeBytes))
			celltest.PutFile(t, writer, path, content)
		}
		// The load takes no virtual time, so the slow backup does not yet know that it lags.
		loaded, err := primary.GetStatus(celltest.NewContext(t))
		require.NoError(t, err)
		celltest.WaitUntil(t, func() error {
			status, err := slow.GetStatus(celltest.NewContext(t))
			if err == nil && status.AppliedIndex < loaded.AppliedIndex {
				return fmt.Errorf("the slow backup has applied index %d, expected %d", status.AppliedIndex,
					loaded.AppliedIndex)
			}
			return err
		})
		cell.WaitUntilHealthy()
		celltest.RequireContent(t, cell.NewClient(slow.ClientAddress), path, content)
		require.NotContains(t, slow.ReadLog(), "snapshot")
	})
}
