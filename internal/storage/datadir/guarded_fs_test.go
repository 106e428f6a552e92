package datadir

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/rookline/lockcell/internal/storage/kv"
	"github.com/rookline/lockcell/internal/testing/disktest"
)

func TestOpenDirectoryDoesNotChangeTheDataThatReplacesIt(t *testing.T) {
	path, volumePath := filepath.Join(t.TempDir(), "data"), filepath.Join(t.TempDir(), "data")
	populateDirectory(t, volumePath, Options{})
	hidden := openDirectory(t, path, Options{})
	require.NoError(t, commitRange(hidden.Store(), 1, 2))
	require.NoError(t, os.Rename(path, path+".hidden"))
	require.NoError(t, os.Rename(volumePath, path))

	saveErr, closeErr := hidden.SaveIdentity([]byte("another identity")), hidden.Close()
	actual, err := recoverContent(vfs.Default, path)
	require.NoError(t, err)
	require.Equal(t, populatedContent, actual)
	require.ErrorContains(t, saveErr, "was replaced")
	require.ErrorContains(t, closeErr, "was replaced")
}

func TestMetadataThatNamesAnAbsentStateDeletesNoOther(t *testing.T) {
	fs := vfs.NewMem()
	populateDirectory(t, testPath, Options{FS: fs})
	dataPath := fs.PathJoin(testPath, dataName)
	expected := disktest.ListFiles(t, fs, fs.PathJoin(dataPath, initialStateName))
	require.NoError(t, writeMetadata(fs, dataPath, metadata{Version: FormatVersion, StateName: statePrefix + "absent"}))
	_, err := Open(testPath, Options{FS: fs})
	require.ErrorIs(t, err, kv.ErrCorrupt)
	require.Subset(t, disktest.ListFiles(t, fs, dataPath), expected)
}
