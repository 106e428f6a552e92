package membership_test

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/rookline/lockcell/client"
	"github.com/rookline/lockcell/internal/core/consensus/entrydata"
	"github.com/rookline/lockcell/internal/protocol/logwire"
	"github.com/rookline/lockcell/internal/protocol/wire"
	"github.com/rookline/lockcell/internal/server/localcell"
	"github.com/rookline/lockcell/internal/storage/backup"
	"github.com/rookline/lockcell/internal/storage/datadir"
	"github.com/rookline/lockcell/internal/testing/celltest"
)

// appendUncommittedWrites extends the log of a stopped primary as writes do that reach no backup.
func appendUncommittedWrites(t *testing.T, primary *localcell.Replica, path string, count int) {
	t.Helper()
	directory, err := datadir.OpenExisting(primary.DataDirectory, datadir.Options{})
	require.NoError(t, err)
	defer directory.Close()
	log := directory.Log()
	term, err := log.Term(log.LastIndex())
	require.NoError(t, err)
	var entries []*raftpb.Entry
	for index := range uint64(count) {
		put := &wire.Transaction{Operations: []*wire.FileOperation{{Kind: wire.FileOperation_PUT, Path: path}}}
		request := &wire.Request{
			Id: &wire.RequestId{Key: fmt.Sprint(index)}, Operation: &wire.Request_Transaction{Transaction: put},
		}
		batch := &logwire.CommandBatch{Commands: []*logwire.Command{{Request: request}}}
		data := wire.AppendMessage(entrydata.AppendPayloadHeader(nil),
			&logwire.Entry{Batches: []*logwire.CommandBatch{batch}})
		entries = append(entries, &raftpb.Entry{Term: &term, Index: new(log.LastIndex() + 1 + index), Data: data})
	}
	require.NoError(t, log.Append(nil, entries))
	require.NoError(t, log.Sync())
}

func readSummary(t *testing.T, path string) backup.Summary {
	t.Helper()
	file, err := os.Open(path)
	require.NoError(t, err)
	defer file.Close()
	summary, err := backup.Verify(file)
	require.NoError(t, err)
	return summary
}

func TestRestorePrefersTheLaterTermToTheLongerLog(t *testing.T) {
	cell := celltest.StartProcesses(t, celltest.Options{ReplicaCount: 5})
	user := celltest.ConnectClient(t, cell.Endpoints()...)
	celltest.PutFile(t, user, "/file", "old")
	deposed, others := cell.WaitForRoles()
	// The restart begins a later term whichever replica is the primary by now. With two replicas down, each of the
	// others has every acknowledged write.
	celltest.KillReplicas(t, cell.Replicas...)
	celltest.StartReplicas(t, others[1:]...)
	celltest.PutFile(t, user, "/file", "acknowledged")
	celltest.KillReplicas(t, others[1:]...)
	appendUncommittedWrites(t, deposed, "/unacknowledged", 5000)

	directory := t.TempDir()
	longerPath, laterPath := filepath.Join(directory, "longer.backup"), filepath.Join(directory, "later.backup")
	celltest.RequireCommand(t, cell, "backup", "extract", longerPath, "--data-dir", deposed.DataDirectory)
	celltest.RequireCommand(t, cell, "backup", "extract", laterPath, "--data-dir", others[1].DataDirectory)
	require.Greater(t, readSummary(t, longerPath).LogIndex, readSummary(t, laterPath).LogIndex)
	_, err := celltest.RunCommand(t, cell, "backup", "extract", laterPath, "--data-dir", deposed.DataDirectory)
	require.ErrorContains(t, err, "is not replaced: it has term")

	unrelatedPath := filepath.Join(directory, "unrelated.backup")
	celltest.RequireCommand(t, celltest.Start(t, celltest.Options{ReplicaCount: 1}), "backup", "save", unrelatedPath)
	_, err = celltest.RunCommand(t, cell, "backup", "restore", laterPath, unrelatedPath, "--data-dir", t.TempDir())
	require.ErrorContains(t, err, "not from one cell")

	paths := []string{longerPath, laterPath}
	for _, member := range cell.Replicas {
		require.NoError(t, os.RemoveAll(member.DataDirectory))
		slices.Reverse(paths)
		require.Contains(t, celltest.RequireCommand(t, cell, "backup", "restore", paths[0], paths[1], "--data-dir",
			member.DataDirectory), laterPath)
	}
	celltest.StartReplicas(t, cell.Replicas...)
	celltest.RequireCommand(t, cell, "init")
	auditor := celltest.ConnectClient(t, cell.Endpoints()...)
	celltest.RequireContent(t, auditor, "/file", "acknowledged")
	_, err = auditor.Get(celltest.NewContext(t), "/unacknowledged")
	require.ErrorIs(t, err, client.ErrNotFound)
}
