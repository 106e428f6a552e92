package filestore

import (
	"errors"
	"os"
	"path/filepath"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/rookline/lockcell/internal/storage/kv"
	"github.com/rookline/lockcell/internal/testing/iterations"
	"github.com/rookline/lockcell/internal/testing/knownissue"
)

// fixedSpaceFS reports usage whatever it holds.
type fixedSpaceFS struct {
	vfs.FS
	usage vfs.DiskUsage
}

func (fs *fixedSpaceFS) GetDiskUsage(string) (vfs.DiskUsage, error) { return fs.usage, nil }

// writeValues sets every step-th key below keyCount that starts with 'a'.
func writeValues(t *testing.T, store *Store, keyCount, step, valueBytes int) {
	t.Helper()
	require.NoError(t, store.Write(1, func(writer kv.Writer) {
		for number := 0; number < keyCount; number += step {
			writer.Set(formatKey(3*number), make([]byte, valueBytes))
		}
	}))
}

func TestCleaningBesideAViewLeavesTheReserve(t *testing.T) {
	const keyCount, valueBytes = 400, 16 << 10
	f := newFixture(t, newOptions(&fixedSpaceFS{vfs.NewMem(), vfs.DiskUsage{TotalBytes: 8 << 20, AvailBytes: 1 << 20}}), 1)
	writeValues(t, f.Store, keyCount, 1, valueBytes)
	view, previousFileNumber := f.NewView(), f.lastFileNumber
	writeValues(t, f.Store, keyCount, 4, 0)
	require.NoError(t, f.removeGarbage())
	require.Equal(t, previousFileNumber+1, f.lastFileNumber)
	require.NoError(t, view.Close())
	require.Eventually(t, func() bool { // The view releases its files in the background.
		return f.removeGarbage() == nil && f.measureUsage().garbageBytes < keyCount*valueBytes/100
	}, time.Minute, time.Millisecond)
}

func TestMergeWaitsForSpace(t *testing.T) {
	fs := &fixedSpaceFS{vfs.NewMem(), vfs.DiskUsage{TotalBytes: 1 << 30, AvailBytes: 100 << 10}}
	f := newFixture(t, newOptions(fs), 1)
	for range 2 * mergeSizeRatio {
		previous := f.measureUsage()
		writeValues(t, f.Store, 1000, 1, 50)
		current := f.measureUsage()
		require.Less(t, current.liveBytes+current.garbageBytes-previous.liveBytes-previous.garbageBytes, int64(fs.usage.AvailBytes))
	}
	fs.usage.AvailBytes = fs.usage.TotalBytes
	writeValues(t, f.Store, 1000, 1, 50)
	require.Len(t, f.current.Load().partitions[0].tables, 1)
}

func TestDeletionsFitADiskThatAnotherProgramHasFilled(t *testing.T) {
	const keyCount = 4000
	fs := &fixedSpaceFS{vfs.NewMem(), vfs.DiskUsage{TotalBytes: 1 << 30, AvailBytes: 1 << 30}}
	f := newFixture(t, newOptions(fs), 1)
	writeValues(t, f.Store, keyCount, 1, 20)
	previous := f.measureUsage()
	fs.usage.AvailBytes = f.EstimateCompactionBytes() / 100
	require.NoError(t, f.Write(2, func(writer kv.Writer) {
		for number := 0; number < keyCount; number += 2 {
			writer.Delete(formatKey(3 * number))
		}
	}))
	current := f.measureUsage()
	growthBytes := current.liveBytes + current.garbageBytes - previous.liveBytes - previous.garbageBytes
	knownissue.ExpectFailure(t, "reviewer-1", growthBytes <= int64(fs.usage.AvailBytes))
}

func TestCleaningNeedsLittleMoreFreeSpaceThanThePartition(t *testing.T) {
	const keyCount, valueBytes = 100, 100 << 10
	fs := &fixedSpaceFS{vfs.NewMem(), vfs.DiskUsage{TotalBytes: 1 << 30, AvailBytes: 1 << 30}}
	f := newFixture(t, newOptions(fs), 1)
	writeValues(t, f.Store, keyCount, 1, valueBytes)
	fs.usage.AvailBytes = keyCount * valueBytes * 5 / 4
	writeValues(t, f.Store, keyCount, 10, 0)
	require.NoError(t, f.removeGarbage())
	require.Less(t, f.measureUsage().garbageBytes, int64(valueBytes))
}

func TestRangeDeletionWritesLittleOnAFullDisk(t *testing.T) {
	const keyCount = 4000
	// The deletion of single keys fits only in the first case, and a rewrite only in the second.
	for _, deletedCount := range []int{10, keyCount - 10} {
		fs := &fixedSpaceFS{vfs.NewMem(), vfs.DiskUsage{TotalBytes: 1 << 30, AvailBytes: 1 << 30}}
		f := newFixture(t, newOptions(fs), 1)
		writeValues(t, f.Store, keyCount, 1, 200)
		previous := *f.current.Load().partitions[0]
		fs.usage.AvailBytes = 8 << 10
		_, err := f.appendWrites(func(writer kv.Writer) { writer.DeleteRange(formatKey(0), formatKey(3*deletedCount)) })
		require.NoError(t, err)
		current := f.current.Load().partitions[0]
		writtenBytes := current.Length
		if current.file == previous.file {
			writtenBytes -= previous.Length
		}
		require.LessOrEqual(t, uint64(writtenBytes), fs.usage.AvailBytes, "deletedCount %d", deletedCount)
		require.EqualValues(t, keyCount-deletedCount, current.KeyCount)
	}
}

func TestStoreMatchesTheModelWithoutSpaceForRewrites(t *testing.T) {
	fs := &fixedSpaceFS{vfs.NewMem(), vfs.DiskUsage{TotalBytes: 64 << 10}}
	f := newFixture(t, newOptions(fs), 200)
	for round := range iterations.ScaleCount(150) {
		fs.usage.AvailBytes = f.random.Uint64N(1 << f.random.IntN(16))
		for range 1 + f.random.IntN(8) { // A flush can have overlapping ranges, and later writes in them.
			f.commitRandomBatch()
		}
		require.NoError(t, f.Flush())
		require.Equal(t, f.requireContent(f.model), f.requireContent(f.Store), "round %d", round)
		require.NoError(t, f.VerifyFiles(t.Context(), new(atomic.Int64)))
	}
	actual, err := recoverContent(fs, f.keyCount)
	require.NoError(t, err)
	require.Equal(t, f.requireContent(f.model), actual)
}

func TestOpenFreesTheTailOfAFailedFlush(t *testing.T) {
	path := filepath.Join(t.TempDir(), "state")
	store, err := Create(path, newOptions(vfs.Default))
	require.NoError(t, err)
	writeValues(t, store, 10, 1, 1000)
	store.Close()
	filePath := store.getFilePath(store.lastFileNumber)
	expected, err := os.ReadFile(filePath)
	require.NoError(t, errors.Join(err, os.WriteFile(filePath, append(expected, "uncommitted"...), 0o600)))
	store, err = Open(path, newOptions(vfs.Default))
	require.NoError(t, err)
	store.Close()
	actual, err := os.ReadFile(filePath)
	require.NoError(t, err)
	require.Equal(t, expected, actual)
}

func TestFlushOfDeletionsCleansOnceItUsesTheSpaceOfCompactions(t *testing.T) {
	const keyCount, valueBytes = 100, 16 << 10
	fs := &fixedSpaceFS{vfs.NewMem(), vfs.DiskUsage{TotalBytes: 256 << 20, AvailBytes: 256 << 20}}
	f := newFixture(t, newOptions(fs), 1)
	writeValues(t, f.Store, keyCount, 1, valueBytes)
	fs.usage.AvailBytes = keyCount * valueBytes / 4
	// The rewrite of the emptied partition fits, but that of the new one would not.
	require.NoError(t, f.Write(2, func(writer kv.Writer) {
		for number := range keyCount {
			writer.Delete(formatKey(3 * number))
		}
		writer.Set([]byte("z"), make([]byte, keyCount*valueBytes/2))
	}))
	require.Less(t, f.measureUsage().garbageBytes, int64(valueBytes))
}
