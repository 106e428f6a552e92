package datadir

import (
	"errors"
	"fmt"
	"io"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/rookline/lockcell/internal/storage/kv"
	"github.com/rookline/lockcell/internal/testing/disktest"
)

func TestReclaimSpaceRemovesOnlyTheOutputsOfFailedCompactions(t *testing.T) {
	const path, statePath = "/data", "/data/" + dataName + "/" + initialStateName
	fs, expected := disktest.NewFS(), strings.Repeat("a separated value", 100)
	directory, err := Open(path, Options{FS: fs})
	require.NoError(t, err)
	writes := directory.Store().NewBatch()
	writes.Set([]byte("key"), []byte(expected))
	require.NoError(t, errors.Join(writes.Commit(1), directory.Close()))
	unusedPaths := []string{statePath + "/000900.records", statePath + "/000901.records"}
	for _, unusedPath := range unusedPaths {
		disktest.WriteFile(t, fs, unusedPath, []byte("partial"))
	}

	require.NoError(t, ReclaimSpace(path, Options{FS: fs}, func(kv.Reader) (uint64, error) { return 1, nil }))
	for _, unusedPath := range unusedPaths {
		require.NotContains(t, disktest.ListFiles(t, fs, path), unusedPath)
	}
	directory, err = Open(path, Options{FS: fs})
	require.NoError(t, err)
	var actual string
	_, err = directory.Store().Get([]byte("key"), func(value []byte) error { actual = string(value); return nil })
	require.NoError(t, errors.Join(err, directory.Close()))
	require.Equal(t, expected, actual)
}

// fullFS reports a small file system whose free space is less than three quarters of its reserve.
type fullFS struct{ vfs.FS }

func (fullFS) GetDiskUsage(string) (vfs.DiskUsage, error) {
	return vfs.DiskUsage{TotalBytes: 8 << 20, AvailBytes: 512 << 10}, nil
}

// Small files take several times their size in the log, which is empty here.
func TestSpaceForAFlushAndItsCompactionIsCountedBeforeTheFlush(t *testing.T) {
	directory := openDirectory(t, testPath, Options{FS: fullFS{vfs.NewMem()}, FlushInterval: time.Hour})
	writes := directory.Store().NewBatch()
	for index := range uint64(1000) {
		writes.Set(generateValue(2 * index)[:1000], nil)
	}
	require.NoError(t, writes.Commit(1))
	before := directory.MeasureSpace()
	require.NoError(t, directory.state.Load().Flush())
	require.GreaterOrEqual(t, min(before.UnflushedBytes, before.CompactionBytes), uint64(1000*1000))
	require.Zero(t, directory.MeasureSpace().UnflushedBytes)
}

const largeValueCount, largeValueBytes = 400, 16 << 10

// openWithScatteredDeletions returns a restarted directory in which a fifth of the values are deleted.
func openWithScatteredDeletions(t *testing.T, fs vfs.FS) *Directory {
	t.Helper()
	options := Options{FS: fullFS{fs}}
	directory, err := Open("/data", options)
	require.NoError(t, err)
	writes := directory.Store().NewBatch()
	for index := range largeValueCount {
		writes.Set(fmt.Append(nil, "key", index), make([]byte, largeValueBytes))
	}
	require.NoError(t, errors.Join(writes.Commit(1), directory.Close()))

	directory, err = Open("/data", options)
	require.NoError(t, err)
	t.Cleanup(func() { _ = directory.Close() })
	writes = directory.Store().NewBatch()
	for index := 0; index < largeValueCount; index += 5 {
		writes.Delete(fmt.Append(nil, "key", index))
	}
	require.NoError(t, errors.Join(writes.Commit(2), directory.state.Load().Flush()))
	return directory
}

func compactUntil(t *testing.T, directory *Directory, isDone func() bool) {
	t.Helper()
	require.Eventually(t, func() bool {
		directory.CompactState(t.Context(), directory.MeasureSpace())
		return isDone()
	}, 30*time.Second, 10*time.Millisecond)
}

func measureStateBytes(t *testing.T, fs vfs.FS) (stateBytes int) {
	t.Helper()
	for _, path := range disktest.ListFiles(t, fs, "/data/"+dataName+"/"+initialStateName) {
		stateBytes += len(disktest.ReadFile(t, fs, path))
	}
	return stateBytes
}

// A running replica compacts only after a flush, which may be what has failed.
func TestReclaimSpaceFreesGarbageOfTheState(t *testing.T) {
	fs := disktest.NewFS()
	require.NoError(t, openWithScatteredDeletions(t, fs).Close())
	initialBytes := measureStateBytes(t, fs)
	require.NoError(t, ReclaimSpace("/data", Options{FS: fullFS{fs}}, func(kv.Reader) (uint64, error) { return 2, nil }))
	require.Less(t, measureStateBytes(t, fs), initialBytes)

	store := openDirectory(t, "/data", Options{FS: fs}).Store()
	for index := range largeValueCount {
		exists, err := store.Get(fmt.Append(nil, "key", index), func([]byte) error { return nil })
		require.NoError(t, err)
		require.Equal(t, index%5 != 0, exists)
	}
}

func TestCompactStateFreesScatteredDeletionsOnceNoSnapshotHoldsThem(t *testing.T) {
	fs := disktest.NewFS()
	directory := openWithScatteredDeletions(t, fs)
	isRewritten := func() bool { return measureStateBytes(t, fs) < largeValueCount*largeValueBytes*85/100 }
	receiver, sender := io.Pipe()
	go func() { _ = directory.WriteSnapshot(t.Context(), sender) }()
	_, err := receiver.Read(make([]byte, 1))
	require.NoError(t, err)
	directory.CompactState(t.Context(), directory.MeasureSpace())
	wasRewritten := isRewritten()
	require.NoError(t, receiver.Close())
	require.False(t, wasRewritten)
	compactUntil(t, directory, isRewritten)
}

func TestFullDiskDuringARewriteIsAnError(t *testing.T) {
	fs := disktest.NewFS()
	directory := openWithScatteredDeletions(t, fs)
	var writeCount atomic.Int64
	fs.SetHook(func(operation disktest.Operation) error {
		if operation.IsWrite && strings.HasSuffix(operation.Path, ".records") && writeCount.Add(1) > 3 {
			return syscall.ENOSPC
		}
		return nil
	})
	compactUntil(t, directory, func() bool { return directory.Err() != nil })
	require.ErrorIs(t, directory.Err(), syscall.ENOSPC)
}

func TestSpaceIncludesBufferedValuesThatAreNotInTheLog(t *testing.T) {
	const valueCount, valueBytes = 1000, 1000
	directory, err := Open("/data", Options{FS: disktest.NewFS()})
	require.NoError(t, err)
	defer directory.Close()
	for appliedIndex := range uint64(3) { // An overwritten value is never flushed.
		writes := directory.Store().NewBatch()
		for index := range valueCount {
			writes.Set(fmt.Append(nil, "key", index), make([]byte, valueBytes))
		}
		require.NoError(t, writes.Commit(appliedIndex+1))
	}
	space := directory.MeasureSpace()
	require.InEpsilon(t, valueCount*valueBytes, space.UnflushedBytes, 0.1)
	require.InEpsilon(t, valueCount*valueBytes, space.CompactionBytes, 0.1)
}
