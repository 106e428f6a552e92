package datadir

import (
	"bytes"
	"fmt"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/rookline/lockcell/internal/storage/kv"
)

// populateDirectory leaves a closed directory with an identity, and a log and state at index 10.
func populateDirectory(t *testing.T, path string, options Options) {
	t.Helper()
	directory := openDirectory(t, path, options)
	require.Nil(t, directory.Identity())
	require.NoError(t, directory.SaveIdentity([]byte("identity")))
	for index := uint64(1); index <= 10; index++ {
		require.NoError(t, directory.Log().Append(nil, newEntries(index)))
		require.NoError(t, directory.Log().Sync())
	}
	require.NoError(t, commitRange(directory.Store(), 1, 10))
	require.NoError(t, directory.Close())
}

func TestReopenKeepsIdentityLogAndState(t *testing.T) {
	path := filepath.Join(t.TempDir(), "missing", "parents") + "/"
	populateDirectory(t, path, Options{})
	directory := openDirectory(t, path, Options{})
	require.Equal(t, []byte("identity"), directory.Identity())
	require.False(t, directory.IsCopied())
	entries, err := directory.Log().Entries(1, 11, 1<<20)
	require.NoError(t, err)
	require.Len(t, entries, 10)
	require.Equal(t, generateValue(10), entries[9].GetData())
	requireState(t, directory.Store(), 10)
}

func TestOpenDirectoryIsLocked(t *testing.T) {
	path := t.TempDir()
	openDirectory(t, path, Options{})
	_, err := Open(path, Options{})
	require.ErrorIs(t, err, ErrLocked)
	require.NotErrorIs(t, err, kv.ErrCorrupt)
	require.ErrorIs(t, SetAside(path, Options{}), ErrLocked)
}

func TestNewerFormatIsNeitherCorruptNorSetAside(t *testing.T) {
	path := t.TempDir()
	populateDirectory(t, path, Options{})
	document := fmt.Appendf(nil, `{"state":{"changed":"type"},"version":%d}`, FormatVersion+1)
	content := string(document) + "\n" + formatChecksumLine(document)
	require.NoError(t, os.WriteFile(filepath.Join(path, dataName, metadataName), []byte(content), 0o600))
	_, err := Open(path, Options{})
	require.ErrorIs(t, err, ErrUnsupportedFormat)
	require.NotErrorIs(t, err, kv.ErrCorrupt)
	require.ErrorIs(t, SetAside(path, Options{}), ErrUnsupportedFormat)
}

func TestNewerPebbleFormatIsNotCorrupt(t *testing.T) {
	path := t.TempDir()
	populatePebbleDirectory(t, vfs.Default, path)
	require.NoError(t, os.WriteFile(filepath.Join(path, dataName, initialStateName, "marker.format-version.000099.099"), nil, 0o600))
	_, err := Open(path, Options{})
	require.ErrorContains(t, err, "format major version")
	require.NotErrorIs(t, err, kv.ErrCorrupt)
}

func TestMissingPartIsCorruptUntilSetAside(t *testing.T) {
	path := t.TempDir()
	for _, name := range []string{metadataName, logName, initialStateName} {
		populateDirectory(t, path, Options{})
		caughtUp := openDirectory(t, path, Options{})
		caughtUp.MarkSetAsideSuperseded()
		require.NoError(t, caughtUp.Close())
		require.NoError(t, os.RemoveAll(filepath.Join(path, dataName, name)))
		for range 2 {
			_, err := Open(path, Options{})
			require.ErrorIs(t, err, kv.ErrCorrupt, name)
		}
		require.NoError(t, SetAside(path, Options{}))
		names, err := vfs.Default.List(path)
		require.NoError(t, err)
		require.ElementsMatch(t, []string{lockName, dataName + setAsideSuffix}, names)
	}
}

func TestCopyIsDetectedUntilCleared(t *testing.T) {
	original, copied := t.TempDir(), t.TempDir()
	populateDirectory(t, original, Options{})
	require.NoError(t, os.CopyFS(copied, os.DirFS(original)))
	for restart := range 3 {
		directory := openDirectory(t, copied, Options{})
		require.Equal(t, restart < 2, directory.IsCopied())
		require.NoError(t, directory.SaveIdentity([]byte("changed")))
		if restart == 1 {
			require.NoError(t, directory.ClearCopied())
		}
		require.NoError(t, directory.Close())
	}
	renamed := filepath.Join(t.TempDir(), "renamed")
	require.NoError(t, os.Rename(original, renamed))
	require.False(t, openDirectory(t, renamed, Options{}).IsCopied())
}

func TestOldCopyWrittenOverExistingFileIsDetected(t *testing.T) {
	path := t.TempDir()
	populateDirectory(t, path, Options{})
	metadataPath := filepath.Join(path, dataName, metadataName)
	oldContent, err := os.ReadFile(metadataPath)
	require.NoError(t, err)
	require.NoError(t, openDirectory(t, path, Options{}).Close())
	require.NoError(t, os.WriteFile(metadataPath, oldContent, 0o600))
	require.True(t, openDirectory(t, path, Options{}).IsCopied())
}

func TestPeriodicFlushAdvancesDurableIndex(t *testing.T) {
	fs := vfs.NewCrashableMem()
	store := openDirectory(t, testPath, Options{FS: fs, FlushInterval: time.Millisecond}).Store()
	require.NoError(t, commitRange(store, 1, 50))
	require.Eventually(t, func() bool { return store.DurableIndex() == 50 }, time.Minute, time.Millisecond)
	requireState(t, openDirectory(t, testPath, Options{FS: fs.CrashClone(vfs.CrashCloneCfg{})}).Store(), 50)
}

func TestSnapshotReplacesStateAndEndsItsReaders(t *testing.T) {
	path := t.TempDir()
	populateDirectory(t, path, Options{})
	directory := openDirectory(t, path, Options{})
	previous := directory.Store()
	view := previous.NewView()
	iterator, err := view.NewIterator(nil, nil)
	require.NoError(t, err)
	require.True(t, iterator.First())

	stream := bytes.NewBuffer(append(createSnapshotStream(t, 200), "next message"...))
	snapshot, err := directory.ReceiveSnapshot(t.Context(), stream)
	require.NoError(t, err)
	require.Equal(t, "next message", stream.String())
	requireState(t, snapshot.Reader(), 200)
	requireState(t, directory.Store(), 10)
	require.NoError(t, snapshot.Install())
	snapshot.Discard()

	require.ErrorIs(t, commitRange(previous, 11, 11), ErrClosed)
	require.NoError(t, commitRange(directory.Store(), 201, 210))
	require.NoError(t, directory.Close())
	require.NoDirExists(t, filepath.Join(path, dataName, initialStateName))
	requireState(t, openDirectory(t, path, Options{}).Store(), 210)

	require.Equal(t, formatKey(1), iterator.Key())
	require.False(t, iterator.Next())
	require.ErrorIs(t, iterator.Close(), ErrClosed)
	require.NoError(t, view.Close())
	_, err = checkState(previous.NewView())
	require.ErrorIs(t, err, ErrClosed)
}

func TestSnapshotOfReopenedIdleStateIsComplete(t *testing.T) {
	options := Options{FS: vfs.NewMem()}
	populateDirectory(t, testPath, options)
	sender := openDirectory(t, testPath, options)
	for _, path := range []string{"/second", "/third"} {
		var stream bytes.Buffer
		require.NoError(t, sender.WriteSnapshot(t.Context(), &stream))
		receiver := openDirectory(t, path, options)
		snapshot, err := receiver.ReceiveSnapshot(t.Context(), &stream)
		require.NoError(t, err)
		require.NoError(t, snapshot.Install())
		requireState(t, receiver.Store(), 10)
		sender = receiver
	}
}
