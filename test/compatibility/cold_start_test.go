package compatibility

import (
	"errors"
	"log/slog"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rookline/lockcell/internal/protocol/peerwire"
	"github.com/rookline/lockcell/internal/protocol/wire"
	"github.com/rookline/lockcell/internal/storage/continuity"
	"github.com/rookline/lockcell/internal/storage/datadir"
)

// markVerified makes an unpacked data directory look as after a process crash. Its counters then continue
// exactly as in a transcript, whereas a cold start on an unverified disk raises them.
func markVerified(t *testing.T, dataDirectory string) {
	t.Helper()
	directory, err := datadir.OpenExisting(dataDirectory, datadir.Options{})
	require.NoError(t, err)
	identity := &peerwire.Identity{}
	require.NoError(t, identity.UnmarshalVT(directory.Identity()))
	record := continuity.NewFile(continuity.DefaultDirectory, dataDirectory, slog.Default())
	_, _, err = record.Load(identity.RaftId)
	require.NoError(t, err)
	record.Save(continuity.Record{IsComplete: true})
	require.NoError(t, errors.Join(directory.ClearCopied(), record.Close(), directory.Close()))
}

func TestReleasedDataDirectoryServesWithoutAContinuityRecord(t *testing.T) {
	runForEachRelease(t, func(t *testing.T, releaseDirectory string) {
		t.Helper()
		floor := uint64(time.Now().UnixMicro())
		replica := startOnData(t, func(dataDirectory string) { unpackArchive(t, releaseDirectory, dataDirectory) }).WaitForPrimary()
		response := sendRequest(t, replica, &wire.Request{Operation: &wire.Request_GetLock{GetLock: &wire.GetLock{Path: loggedRoot + "/exclusive"}}})
		require.GreaterOrEqual(t, response.Revision, floor)
		require.Len(t, response.GetLock().GetHolders(), 1)
		require.Less(t, response.GetLock().Holders[0].Sequencer, floor)
	})
}
