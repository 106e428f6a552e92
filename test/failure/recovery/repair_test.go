package recovery_test

import (
	"encoding/hex"
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/rookline/lockcell/client"
	"github.com/rookline/lockcell/internal/core/state"
	"github.com/rookline/lockcell/internal/protocol/logwire"
	"github.com/rookline/lockcell/internal/protocol/wire"
	"github.com/rookline/lockcell/internal/server/localcell"
	"github.com/rookline/lockcell/internal/storage/datadir"
	"github.com/rookline/lockcell/internal/testing/celltest"
	"github.com/rookline/lockcell/internal/testing/servertest"
)

// findFiles returns the paths that match pattern in the data of member.
func findFiles(t *testing.T, member *localcell.Replica, pattern string) []string {
	t.Helper()
	paths, err := filepath.Glob(filepath.Join(member.DataDirectory, "replica-data", pattern))
	require.NoError(t, err)
	require.NotEmpty(t, paths, pattern)
	return paths
}

// corruptFiles inverts every 1,000th byte of the files that match pattern.
func corruptFiles(t *testing.T, member *localcell.Replica, pattern string) {
	t.Helper()
	for _, path := range findFiles(t, member, pattern) {
		content, err := os.ReadFile(path)
		require.NoError(t, err)
		for offset := 100; offset < len(content); offset += 1000 {
			content[offset] ^= 0xff
		}
		require.NoError(t, os.WriteFile(path, content, 0o600))
	}
}

// corruptContent inverts one byte of each long hexadecimal string in the files that match pattern.
func corruptContent(t *testing.T, member *localcell.Replica, pattern string) {
	t.Helper()
	hexadecimal := regexp.MustCompile(`[0-9a-f]{100,}`)
	for _, path := range findFiles(t, member, pattern) {
		content, err := os.ReadFile(path)
		require.NoError(t, err)
		for _, match := range hexadecimal.FindAllIndex(content, -1) {
			content[(match[0]+match[1])/2] ^= 0xff
		}
		require.NoError(t, os.WriteFile(path, content, 0o600))
	}
}

func removeFiles(t *testing.T, member *localcell.Replica, pattern string) {
	t.Helper()
	for _, path := range findFiles(t, member, pattern) {
		require.NoError(t, os.RemoveAll(path))
	}
}

// requireRepair requires that repaired becomes a voter again, with the same state as the others.
func requireRepair(t *testing.T, cell *celltest.Cell, load *celltest.Load, repaired *localcell.Replica) {
	t.Helper()
	other := cell.Replicas[(slices.Index(cell.Replicas, repaired)+1)%len(cell.Replicas)]
	cell.WaitUntilHealthy()
	celltest.WaitUntilStoppable(t, cell, other)
	celltest.KillReplicas(t, other)
	load.Stop()
	celltest.StartReplicas(t, other)
	servertest.RequireEqualStates(t, cell, len(cell.Replicas))
}

func TestDamagedReplicaRepairsItself(t *testing.T) {
	t.Parallel()
	for _, test := range []struct {
		name    string
		damage  func(*testing.T, *localcell.Replica, string)
		pattern string
	}{
		{"empty disk", removeFiles, ".."},
		{"corrupt identity", corruptFiles, "metadata"},
		{"missing identity", removeFiles, "metadata"},
		{"corrupt log segments", corruptFiles, "log/*"},
		{"missing log", removeFiles, "log"},
		{"corrupt state tables", corruptFiles, "state-*/*.records"},
		{"corrupt state manifest", corruptFiles, "state-*/manifest"},
		{"corrupt file content", corruptContent, "state-*/*.records"},
		{"missing state", removeFiles, "state-*"},
	} {
		t.Run(test.name, func(t *testing.T) {
			cell := celltest.StartProcesses(t, celltest.Options{})
			load := celltest.StartLoad(t, cell.Endpoints(), 100)
			damaged := cell.WaitForPrimary()
			user := celltest.ConnectClient(t, damaged.ClientAddress)
			content := hex.EncodeToString(celltest.GenerateContent(16 << 10))
			celltest.PutFile(t, user, "/file", content)
			celltest.WaitForCurrentIndex(t, cell.Replicas)
			require.NoError(t, damaged.Terminate())
			test.damage(t, damaged, test.pattern)

			celltest.StartReplicas(t, damaged)
			celltest.RequireContent(t, user, "/file", content)
			// Only a ready replica that does not lag reads its own state, and finds damaged content.
			celltest.WaitUntil(t, func() error {
				celltest.RequireContent(t, user, "/file", content)
				return cell.FindLogMessage(damaged, "installing a snapshot")
			})
			cell.WaitUntilHealthy()
			celltest.RequireContent(t, user, "/file", content)
			requireRepair(t, cell, load, damaged)
		})
	}
}

func TestReplicaWithAnOldDiskCatchesUpBeforeItAnswers(t *testing.T) {
	t.Parallel()
	// A confirmed copy behaves like a block-level snapshot, which the replica cannot detect.
	for name, arguments := range map[string][]string{
		"outdated": nil, "detected": nil, "undetected": {"--confirm-copied-data"},
	} {
		t.Run(name, func(t *testing.T) {
			cell := celltest.StartProcesses(t, celltest.Options{Arguments: arguments})
			load := celltest.StartLoad(t, cell.Endpoints(), 100)
			outdated := cell.WaitForPrimary()
			user := celltest.ConnectClient(t, outdated.ClientAddress)
			celltest.PutFile(t, user, "/file", "old")
			require.NoError(t, outdated.Terminate())
			restoreDisk := copyDisk(t, outdated)
			celltest.StartReplicas(t, outdated)
			celltest.PutFile(t, user, "/file", "new")
			celltest.WaitForCurrentIndex(t, cell.Replicas)

			celltest.KillReplicas(t, outdated)
			restoreDisk()
			if name != "outdated" {
				removeRecords(t, outdated)
			}
			celltest.StartReplicas(t, outdated)
			celltest.RequireContent(t, user, "/file", "new")
			requireRepair(t, cell, load, outdated)
		})
	}
}

// stopBackupWithinTerm stops a backup of three replicas whose last applied entry has the same term as the cell's next
// one. applyDifferentEntry needs that, because another term would be a conflict of the logs and not of the states.
func stopBackupWithinTerm(
	t *testing.T, cell *celltest.Cell, writer *client.Client,
) (stopped, primary *localcell.Replica) {
	t.Helper()
	getTerm := func() uint64 {
		status, err := primary.GetStatus(celltest.NewContext(t))
		require.NoError(t, err)
		return status.Term
	}
	celltest.WaitUntil(t, func() error {
		var backups []*localcell.Replica
		primary, backups = cell.WaitForRoles()
		stopped = backups[0]
		term := getTerm()
		celltest.PutFile(t, writer, "/other", "first")
		celltest.WaitForCurrentIndex(t, cell.Replicas)
		require.NoError(t, stopped.Terminate())
		celltest.PutFile(t, writer, "/other", "second")
		if getTerm() == term {
			return nil
		}
		celltest.StartReplicas(t, stopped)
		cell.WaitUntilHealthy()
		return fmt.Errorf("term %d has ended", term)
	})
	return stopped, primary
}

// applyDifferentEntry makes a stopped replica apply a write of content in place of the cell's next
// entry, as a nondeterministic state machine would. Every checksum of its storage stays valid.
func applyDifferentEntry(t *testing.T, member *localcell.Replica, path, content string) {
	t.Helper()
	directory, err := datadir.OpenExisting(member.DataDirectory, datadir.Options{})
	require.NoError(t, err)
	machine, err := state.Open(directory.Store())
	require.NoError(t, err)
	request := &wire.Request{Id: &wire.RequestId{Key: "different"},
		Operation: &wire.Request_Transaction{Transaction: &wire.Transaction{
			Operations: []*wire.FileOperation{{Kind: wire.FileOperation_PUT, Path: path, Content: []byte(content)}},
		}}}
	output, err := machine.Apply([]state.Entry{{
		Index: machine.Position().Index + 1, Term: machine.Position().Term,
		Body: &logwire.Entry{Batches: []*logwire.CommandBatch{{Commands: []*logwire.Command{{Request: request}}}}},
	}}, 0)
	require.NoError(t, err)
	require.Len(t, output.Events.NewMessages(), 1)
	require.NoError(t, directory.Close())
}

func TestDivergedReplicaStopsAnsweringAndRejoins(t *testing.T) {
	cell := celltest.StartProcesses(t, celltest.Options{})
	load := celltest.StartLoad(t, cell.Endpoints(), 100)
	user := celltest.ConnectClient(t, cell.Endpoints()...)
	celltest.PutFile(t, user, "/file", "correct")
	diverged, _ := stopBackupWithinTerm(t, cell, user)
	applyDifferentEntry(t, diverged, "/file", "wrong")
	// The others need a few reports, 100 ms apart, to agree on a checksum after that entry.
	for range 30 {
		load.WaitForProgress()
	}

	celltest.StartReplicas(t, diverged)
	user = celltest.ConnectClient(t, diverged.ClientAddress)
	for range 100 {
		celltest.RequireContent(t, user, "/file", "correct")
	}
	cell.WaitForLogMessage(diverged, "the state checksum at index")
	requireRepair(t, cell, load, diverged)
}
