package compatibility

import (
	"errors"
	"log/slog"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rookline/lockcell/internal/core/generation"
	"github.com/rookline/lockcell/internal/protocol/peerwire"
	"github.com/rookline/lockcell/internal/protocol/wire"
	"github.com/rookline/lockcell/internal/storage/continuity"
	"github.com/rookline/lockcell/internal/storage/datadir"
	"github.com/rookline/lockcell/internal/testing/celltest"
)

// markVerified makes an unpacked data directory look as after a process crash. Its counters then continue
// exactly as in a transcript, whereas a cold start on an unverified disk raises them.
func markVerified(t *testing.T, dataDirectory string) {
	t.Helper()
	directory, err := datadir.OpenExisting(dataDirectory, datadir.Options{})
	require.NoError(t, err)
	identity := &peerwire.Identity{}
	require.NoError(t, identity.UnmarshalVT(directory.Identity()))
	record := continuity.NewFile(runtimeDirectory, dataDirectory, slog.Default())
	_, _, err = record.Load(identity.RaftId)
	require.NoError(t, err)
	record.Save(continuity.Record{IsComplete: true})
	require.NoError(t, errors.Join(directory.ClearCopied(), record.Close(), directory.Close()))
}

func TestReleasedDataDirectoryServesWithoutAContinuityRecord(t *testing.T) {
	runForEachRelease(t, func(t *testing.T, releaseDirectory string) {
		t.Helper()
		restored, err := restoreBackup(t, releaseDirectory).GetStatus(t.Context())
		require.NoError(t, err)
		floor := uint64(time.Now().UnixMicro())
		replica := startOnData(t, func(dataDirectory string) { unpackArchive(t, releaseDirectory, dataDirectory) }).WaitForPrimary()
		response := sendRequest(t, replica, &wire.Request{Operation: &wire.Request_GetLock{GetLock: &wire.GetLock{Path: loggedRoot + "/exclusive"}}})
		require.GreaterOrEqual(t, response.Revision, floor)
		require.Less(t, response.Revision, restored.Revision, "the old cell outranks an earlier restore of its backup")
		require.Len(t, response.GetLock().GetHolders(), 1)
		require.Less(t, response.GetLock().Holders[0].Sequencer, floor)
	})
}

func TestRestoredCellOutranksACellThatRunsThePreviousRelease(t *testing.T) {
	previousExecutable := buildPreviousRelease(t)
	for _, floor := range []uint64{0, uint64(time.Now().Add(time.Hour).UnixMicro()), 1 << 60} {
		oldCell := celltest.Start(t, celltest.Options{ReplicaCount: 1, Executable: previousExecutable, Floor: floor})
		directory, oldVoter := t.TempDir(), oldCell.Replicas[0]
		celltest.RequireCommand(t, oldCell, "backup", "save", filepath.Join(directory, backupName))
		celltest.KillReplicas(t, oldVoter)
		restored, err := restoreBackup(t, directory).GetStatus(t.Context())
		require.NoError(t, err)

		require.NoError(t, continuity.RemoveFiles(continuity.DefaultDirectory, oldVoter.DataDirectory))
		celltest.StartReplicas(t, oldVoter)
		lock := celltest.AcquireLock(t, celltest.ConnectClient(t, oldVoter.ClientAddress), "/lock")
		require.Less(t, uint64(lock.Sequencer()), restored.Revision-generation.Step/2, "floor %d", floor)
	}
}
