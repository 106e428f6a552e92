package compatibility

import (
	"archive/zip"
	"bytes"
	"errors"
	"flag"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/rookline/lockcell/internal/core/state"
	"github.com/rookline/lockcell/internal/storage/datadir"
	"github.com/rookline/lockcell/internal/testing/celltest"
)

// In the data directory, the state holds the content below flushedRoot, and only the log holds that
// below loggedRoot.
const (
	flushedRoot = "/flushed"
	loggedRoot  = "/logged"
)

var newRelease = flag.String("release", "", "write the fixtures of this new release from the current source")

func TestWriteFixtures(t *testing.T) {
	if *newRelease == "" {
		t.Skip("-release is not set")
	}
	releaseDirectory := filepath.Join("testdata", *newRelease)
	require.NoError(t, os.Mkdir(releaseDirectory, 0o700))
	cell := celltest.Start(t, celltest.Options{ReplicaCount: 1, Floor: initialFloor})
	replica := cell.Replicas[0]
	writer := contentWriter{t: t, replica: replica}
	writer.writeContent(flushedRoot)
	flushed, err := replica.GetStatus(t.Context())
	require.NoError(t, errors.Join(err, replica.Terminate(), replica.Start()))
	cell.WaitForPrimary()
	writer.writeContent(loggedRoot)
	originalTranscriptPath := filepath.Join(t.TempDir(), "original.jsonl")
	writeTranscript(t, originalTranscriptPath, replica, writer.queries)
	save := exec.Command(replica.Executable, "backup", "save", filepath.Join(releaseDirectory, backupName), "--endpoints", replica.ClientAddress)
	require.NoError(t, errors.Join(save.Run(), replica.Kill()))

	var archive, snapshot bytes.Buffer
	archiver := zip.NewWriter(&archive)
	require.NoError(t, errors.Join(archiver.AddFS(os.DirFS(replica.DataDirectory)), archiver.Close()))
	require.NoError(t, os.WriteFile(filepath.Join(releaseDirectory, directoryArchiveName), archive.Bytes(), 0o600))

	directory, err := datadir.Open(replica.DataDirectory, datadir.Options{})
	require.NoError(t, err)
	defer directory.Close()
	position, err := state.ReadPosition(directory.Store())
	require.NoError(t, err)
	require.Equal(t, flushed.Revision, position.Revision, "the state must hold exactly the content below %s", flushedRoot)
	require.NoError(t, directory.WriteSnapshot(t.Context(), &snapshot))
	require.NoError(t, os.WriteFile(filepath.Join(releaseDirectory, snapshotName), snapshot.Bytes(), 0o600))

	reopened, requests := openDataDirectory(t, releaseDirectory), slices.Concat(writer.queries, writer.continuation)
	requireTranscript(t, originalTranscriptPath, reopened)
	writeTranscript(t, filepath.Join(releaseDirectory, directoryTranscriptName), reopened, requests)
	writeTranscript(t, filepath.Join(releaseDirectory, backupTranscriptName), restoreBackup(t, releaseDirectory), requests)
}
