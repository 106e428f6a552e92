package continuity

import (
	"errors"
	"log/slog"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

var testRecord = Record{Term: 1, Vote: 2, LastIndex: 3, LastTerm: 4, IsComplete: true}

func createRuntimeDirectory(t testing.TB) string {
	t.Helper()
	directory, err := os.MkdirTemp(DefaultDirectory, "lockcell-test-")
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, os.RemoveAll(directory)) })
	return directory
}

func newTestFile(directory, dataDirectory string) *File {
	return NewFile(directory, dataDirectory, slog.New(slog.DiscardHandler))
}

// runReplica starts a replica, saves testRecord and stops it. It reports whether the start found a record.
func runReplica(t *testing.T, directory string, replica owner) bool {
	t.Helper()
	file := newTestFile(directory, replica.dataDirectory)
	record, found, err := file.Load(replica.raftID)
	require.NoError(t, err)
	if found {
		require.Equal(t, testRecord, record)
	}
	file.Save(testRecord)
	require.NoError(t, file.Close())
	return found
}

func listPaths(t *testing.T, directory string) []string {
	t.Helper()
	paths, err := filepath.Glob(filepath.Join(directory, "*"))
	require.NoError(t, err)
	return paths
}

func TestInterruptedUpdateLeavesThePreviousRecord(t *testing.T) {
	before := encodeEmptyFile(owner{})
	writeSlot(before, 1, Record{})
	writeSlot(before, 2, testRecord)
	after := encodeEmptyFile(owner{})
	writeSlot(after, 3, Record{Term: 9, LastIndex: 9})
	for writtenBytes := range slotBytes {
		copy(getSlot(before, 3), getSlot(after, 3)[:writtenBytes])
		actual, _ := readLatestSlot(before)
		require.Equal(t, testRecord, actual, "after %d bytes", writtenBytes)
	}
}

func TestStartRemovesOnlyObsoleteRecords(t *testing.T) {
	parent := t.TempDir()
	first := owner{1, parent + "/first"}
	for name, c := range map[string]struct {
		other    owner
		expected bool
	}{
		"same replica":    {first, true},
		"another cell":    {owner{2, parent + "/second"}, true},
		"moved directory": {owner{1, parent + "/second"}, false},
		"erased disk":     {owner{2, parent + "/first"}, false},
	} {
		directory := createRuntimeDirectory(t)
		require.False(t, runReplica(t, directory, first), name)
		require.Equal(t, c.other == first, runReplica(t, directory, c.other), name)
		require.Equal(t, c.expected, runReplica(t, directory, first), name)
		require.NoError(t, RemoveFiles(directory, first.dataDirectory))
		require.NoError(t, RemoveFiles(directory, c.other.dataDirectory))
		require.Empty(t, listPaths(t, directory), name)
	}
}

func TestDataDirectoryKeepsItsGenerationAndGrantDelay(t *testing.T) {
	parent := t.TempDir()
	wiped := owner{1, parent + "/deleted/data"}
	saved := testRecord
	saved.CounterOffset = 3 << 45
	for name, runOtherStart := range map[string]func(directory string){
		"another cell":    func(directory string) { runReplica(t, directory, owner{2, parent + "/other"}) },
		"moved directory": func(directory string) { runReplica(t, directory, owner{1, parent + "/moved"}) },
		"start that ends before its first save": func(directory string) {
			file := newTestFile(directory, wiped.dataDirectory)
			_, _, err := file.Load(2)
			require.NoError(t, errors.Join(err, file.Close()))
		},
	} {
		t.Run(name, func(t *testing.T) {
			directory := createRuntimeDirectory(t)
			file := newTestFile(directory, wiped.dataDirectory)
			_, _, err := file.Load(wiped.raftID)
			require.NoError(t, err)
			file.Save(saved)
			require.NoError(t, file.Close())

			runOtherStart(directory)

			file = newTestFile(directory, wiped.dataDirectory)
			record, found, err := file.Load(3)
			require.NoError(t, err)
			require.False(t, found)
			require.Equal(t, Record{ReplacesMember: true, CounterOffset: saved.CounterOffset}, record)
			file.Save(record)
			require.NoError(t, file.Close())
			require.NoError(t, errors.Join(RemoveFiles(directory, parent+"/other"), RemoveFiles(directory, parent+"/moved")))
			require.Len(t, listPaths(t, directory), 1, "a data directory has one record")
		})
	}
}

func TestRunningReplicaKeepsItsRecordWhenAnotherHasItsIdentity(t *testing.T) {
	directory, replica := createRuntimeDirectory(t), owner{1, t.TempDir()}
	runReplica(t, directory, replica)
	running, err := os.OpenFile(listPaths(t, directory)[0], os.O_RDWR, 0)
	require.NoError(t, err)
	defer running.Close()
	// Unlike that of File, this kind of lock conflicts within one process.
	require.NoError(t, unix.FcntlFlock(running.Fd(), unix.F_OFD_SETLK, &unix.Flock_t{Type: unix.F_WRLCK}))

	require.False(t, runReplica(t, directory, replica))
	require.NoError(t, RemoveFiles(directory, replica.dataDirectory))
	require.Equal(t, []string{running.Name()}, listPaths(t, directory))
}

func TestFileOfAnotherUserNeitherVerifiesNorBlocks(t *testing.T) {
	for name, replace := range map[string]func(path string) error{
		"other owner":    func(path string) error { return os.Chown(path, os.Geteuid()+1, -1) },
		"world-writable": func(path string) error { return os.Chmod(path, 0o666) },
		"named pipe":     func(path string) error { return errors.Join(os.Remove(path), unix.Mkfifo(path, 0o600)) },
		"symbolic link": func(path string) error {
			target := filepath.Join(filepath.Dir(path), "target")
			return errors.Join(os.Rename(path, target), os.Symlink(target, path))
		},
	} {
		t.Run(name, func(t *testing.T) {
			directory, replica := createRuntimeDirectory(t), owner{1, t.TempDir()}
			runReplica(t, directory, replica)
			err := replace(listPaths(t, directory)[0])
			if errors.Is(err, unix.EPERM) {
				t.Skip("changing the owner of a file requires root")
			}
			require.NoError(t, err)
			require.False(t, runReplica(t, directory, replica))
			require.True(t, runReplica(t, directory, replica))
		})
	}
}

func TestUnusableDirectoryStoresNothing(t *testing.T) {
	directories := []string{filepath.Join(t.TempDir(), "absent")}
	var fileSystem unix.Statfs_t
	if onDisk := t.TempDir(); unix.Statfs(onDisk, &fileSystem) == nil && fileSystem.Type != unix.TMPFS_MAGIC {
		directories = append(directories, onDisk)
	}
	for _, directory := range directories {
		for range 2 {
			require.False(t, runReplica(t, directory, owner{1, "/data"}), directory)
		}
	}
}

func TestDescriptorShortageFailsTheStartAndKeepsTheRecord(t *testing.T) {
	directory, replica := createRuntimeDirectory(t), owner{1, t.TempDir()}
	runReplica(t, directory, replica)
	var limit unix.Rlimit
	require.NoError(t, unix.Getrlimit(unix.RLIMIT_NOFILE, &limit))
	require.NoError(t, unix.Setrlimit(unix.RLIMIT_NOFILE, &unix.Rlimit{Max: limit.Max}))
	_, _, err := newTestFile(directory, replica.dataDirectory).Load(replica.raftID)
	require.NoError(t, unix.Setrlimit(unix.RLIMIT_NOFILE, &limit))
	require.ErrorIs(t, err, unix.EMFILE)
	require.True(t, runReplica(t, directory, replica))
}

func BenchmarkSave(b *testing.B) {
	file := newTestFile(createRuntimeDirectory(b), "/data")
	defer file.Close()
	_, _, err := file.Load(1)
	require.NoError(b, err)
	for b.Loop() {
		file.Save(testRecord)
	}
}

func TestFileOfAnEarlierReleaseKeepsItsRecord(t *testing.T) {
	directory, replica := createRuntimeDirectory(t), owner{1, t.TempDir()}
	content := encodeEmptyFile(replica)
	writeSlot(content, 1, testRecord)
	require.NoError(t, os.WriteFile(filepath.Join(directory, filePrefix+"earlier"), content, 0o600))
	later := testRecord
	later.Term++
	for _, expected := range []Record{testRecord, later} {
		file := newTestFile(directory, replica.dataDirectory)
		record, _, err := file.Load(replica.raftID)
		require.NoError(t, err)
		require.Equal(t, expected, record)
		file.Save(later)
		require.NoError(t, file.Close())
	}
}
