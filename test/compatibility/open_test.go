package compatibility

import (
	"archive/zip"
	"errors"
	"os"
	"os/exec"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rookline/lockcell/client"
	"github.com/rookline/lockcell/internal/core/generation"
	"github.com/rookline/lockcell/internal/server/localcell"
	"github.com/rookline/lockcell/internal/storage/backup"
	"github.com/rookline/lockcell/internal/storage/datadir"
	"github.com/rookline/lockcell/internal/testing/celltest"
)

// The files of one release.
const (
	directoryArchiveName    = "data-directory.zip"
	directoryTranscriptName = "data-directory.jsonl"
	snapshotName            = "state.snapshot"
	backupName              = "cell.backup"
	backupTranscriptName    = "backup.jsonl"
)

const (
	initialFloor  = 1000
	restoredFloor = 1_000_000
	// restoreRevisionCount is the number of revisions that the restore of each backup file issues above its floor.
	restoreRevisionCount = 7
)

func runForEachRelease(t *testing.T, test func(t *testing.T, releaseDirectory string)) {
	t.Helper()
	releases, err := os.ReadDir("testdata")
	require.NoError(t, err)
	for _, release := range releases {
		t.Run(release.Name(), func(t *testing.T) { test(t, filepath.Join("testdata", release.Name())) })
	}
}

// startOnData starts a cell of one replica on the data directory that create leaves.
func startOnData(t *testing.T, create func(dataDirectory string)) *celltest.Cell {
	t.Helper()
	cell := celltest.Start(t, celltest.Options{
		ReplicaCount: 1, SkipInitialization: true, Arguments: []string{"--runtime-dir=" + runtimeDirectory},
	})
	replica := cell.Replicas[0]
	require.NoError(t, errors.Join(replica.Kill(), os.RemoveAll(replica.DataDirectory)))
	create(replica.DataDirectory)
	require.NoError(t, replica.Start())
	return cell
}

func unpackDataDirectory(t *testing.T, releaseDirectory, dataDirectory string) {
	t.Helper()
	unpackArchive(t, releaseDirectory, dataDirectory)
	markVerified(t, dataDirectory)
}

func unpackArchive(t *testing.T, releaseDirectory, dataDirectory string) {
	t.Helper()
	archive, err := zip.OpenReader(filepath.Join(releaseDirectory, directoryArchiveName))
	require.NoError(t, err)
	defer archive.Close()
	require.NoError(t, os.CopyFS(dataDirectory, archive))
}

func openDataDirectory(t *testing.T, releaseDirectory string) *localcell.Replica {
	t.Helper()
	return startOnData(t, func(dataDirectory string) { unpackDataDirectory(t, releaseDirectory, dataDirectory) }).WaitForPrimary()
}

func restoreBackup(t *testing.T, releaseDirectory string) *localcell.Replica {
	t.Helper()
	cell := startOnData(t, func(dataDirectory string) {
		file, err := os.Open(filepath.Join(releaseDirectory, backupName))
		require.NoError(t, err)
		defer file.Close()
		_, err = backup.Restore(file, dataDirectory, backup.RestoreOptions{GrantDelay: backup.SafeGrantDelay})
		require.NoError(t, err)
	})
	cell.InitializeAbove(restoredFloor)
	return cell.WaitForPrimary()
}

func TestReleasedDataDirectoryOpens(t *testing.T) {
	runForEachRelease(t, func(t *testing.T, releaseDirectory string) {
		t.Helper()
		replica := openDataDirectory(t, releaseDirectory)
		requireTranscript(t, filepath.Join(releaseDirectory, directoryTranscriptName), replica)

		ctx, connected := celltest.NewContext(t), celltest.NewClient(t, client.Config{Endpoints: []string{replica.ClientAddress}})
		for _, root := range []string{flushedRoot, loggedRoot} {
			watcher, err := connected.Watch(ctx, root+"/deleted", client.WatchOptions{AfterRevision: initialFloor + 1})
			require.NoError(t, err)
			var actual []string
			for len(actual) < 2 {
				events, err := watcher.Next(ctx)
				require.NoError(t, err)
				for _, event := range events {
					actual = append(actual, event.Type.String())
				}
			}
			require.Equal(t, []string{"file_created", "file_deleted"}, actual)
		}
	})
}

// The snapshot holds the flushed state of the data directory, so its installation changes no response.
func TestSnapshotOfThePreviousReleaseInstalls(t *testing.T) {
	releaseDirectory := filepath.Join("testdata", previousRelease)
	cell := startOnData(t, func(dataDirectory string) {
		unpackDataDirectory(t, releaseDirectory, dataDirectory)
		directory, err := datadir.Open(dataDirectory, datadir.Options{})
		require.NoError(t, err)
		stream, err := os.Open(filepath.Join(releaseDirectory, snapshotName))
		require.NoError(t, err)
		defer stream.Close()
		snapshot, err := directory.ReceiveSnapshot(t.Context(), stream)
		require.NoError(t, err)
		require.NoError(t, errors.Join(snapshot.Install(), directory.Close()))
	})
	requireTranscript(t, filepath.Join(releaseDirectory, directoryTranscriptName), cell.WaitForPrimary())
}

func TestReleasedBackupRestores(t *testing.T) {
	runForEachRelease(t, func(t *testing.T, releaseDirectory string) {
		t.Helper()
		startTime, replica := time.Now(), restoreBackup(t, releaseDirectory)
		status, err := replica.GetStatus(t.Context())
		require.NoError(t, err)
		require.EqualValues(t, 1, status.Generation)
		floor := status.Revision - restoreRevisionCount
		require.WithinRange(t, time.UnixMicro(int64(floor-generation.Step)), startTime, time.Now())
		requireRestoredTranscript(t, filepath.Join(releaseDirectory, backupTranscriptName), replica, floor)
	})
}

func TestReleasedDrillHistoryPassesItsCheck(t *testing.T) {
	outputDirectory := t.TempDir()
	require.NoError(t, os.CopyFS(outputDirectory, os.DirFS("testdata/d790048/drill")))
	output, err := exec.CommandContext(celltest.NewContext(t), celltest.GetBinary(t), "drill", "check", outputDirectory).CombinedOutput()
	require.NoError(t, err, "%s", output)
	require.Contains(t, string(output), "146 records checked")
}
