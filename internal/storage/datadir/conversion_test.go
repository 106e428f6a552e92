package datadir

import (
	"errors"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/rookline/lockcell/internal/storage/kv"
	"github.com/rookline/lockcell/internal/testing/disktest"
	"github.com/rookline/lockcell/internal/testing/iterations"
)

var populatedContent = content{identity: "identity", lastIndex: 10, appliedIndex: 10}

// newPebbleOptions gives the tables the layout of the earlier releases, with values in blob files.
func newPebbleOptions(fs vfs.FS) *pebble.Options {
	options := &pebble.Options{FS: fs, FormatMajorVersion: pebble.FormatValueSeparation, DisableWAL: true}
	options.Levels[0].Compression = func() *sstable.CompressionProfile { return sstable.NoCompression }
	options.Experimental.ValueSeparationPolicy = func() pebble.ValueSeparationPolicy {
		return pebble.ValueSeparationPolicy{
			Enabled: true, MinimumSize: 96, MaxBlobReferenceDepth: 128, TargetGarbageRatio: 1,
		}
	}
	return options
}

// populatePebbleDirectory is populateDirectory in the format of the earlier releases.
func populatePebbleDirectory(t *testing.T, fs vfs.FS, path string) {
	t.Helper()
	populateDirectory(t, path, Options{FS: fs, LogSegmentBytes: 16 << 10})
	statePath, records := fs.PathJoin(path, dataName, initialStateName), kv.NewMemoryStore()
	require.NoError(t, errors.Join(fs.RemoveAll(statePath), createDirectory(fs, statePath), commitRange(records, 1, 10)))
	database, err := pebble.Open(statePath, newPebbleOptions(fs))
	require.NoError(t, err)
	require.NoError(t, kv.VisitRecords(records, func(key, value []byte) error {
		return database.Set(key, value, pebble.NoSync)
	}))
	require.NoError(t, errors.Join(database.Flush(), database.Close()))
	stored := metadata{Version: pebbleFormatVersion, StateName: initialStateName, Identity: []byte("identity")}
	require.NoError(t, writeMetadata(fs, fs.PathJoin(path, dataName), stored))
}

// requireConversion requires that the directory opens whole, and then holds only one state.
func requireConversion(t *testing.T, fs vfs.FS) {
	t.Helper()
	actual, err := recoverContent(fs, testPath)
	require.NoError(t, err)
	require.Equal(t, populatedContent, actual)
	stored, err := readMetadata(fs, fs.PathJoin(testPath, dataName))
	require.NoError(t, err)
	require.Equal(t, FormatVersion, stored.Version)
	names, err := fs.List(fs.PathJoin(testPath, dataName))
	require.NoError(t, err)
	require.ElementsMatch(t, []string{metadataName, logName, stored.StateName}, names)
}

func TestConversionSurvivesAPowerLossAtEveryWrite(t *testing.T) {
	fs := disktest.NewFS()
	populatePebbleDirectory(t, fs, testPath)
	var mutex sync.Mutex
	var crashes []*disktest.FS
	fs.SetHook(func(operation disktest.Operation) error {
		mutex.Lock()
		defer mutex.Unlock()
		for unsyncedPercent := 0; unsyncedPercent <= 100 && operation.IsWrite; unsyncedPercent += 50 {
			crashes = append(crashes, fs.CloneAfterPowerLoss(unsyncedPercent, uint64(len(crashes))))
		}
		return nil
	})
	requireConversion(t, fs)
	require.Greater(t, len(crashes), 60)
	for _, crashed := range crashes {
		requireConversion(t, crashed)
	}
}

func TestConversionSurvivesAnIOErrorAtEveryOperation(t *testing.T) {
	original := disktest.NewFS()
	populatePebbleDirectory(t, original, testPath)
	for _, fault := range []ioFault{{syscall.ENOSPC, true, true}, {syscall.EIO, true, false}, {syscall.EIO, false, false}} {
		var count atomic.Int64
		for limit := int64(1); limit <= count.Load()+1; limit++ {
			count.Store(0)
			fs := original.CloneAfterPowerLoss(100, 0)
			fs.SetHook(fault.newHook(&count, limit))
			if _, err := recoverContent(fs, testPath); err != nil {
				require.ErrorIs(t, err, fault.errno, "operation %d", limit)
				require.NotErrorIs(t, err, kv.ErrCorrupt, "operation %d", limit)
			}
			fs.SetHook(nil)
			requireConversion(t, fs)
		}
	}
}

// Pebble takes damage in its manifest for a torn tail, and opens an older state. The log repairs that, or the replica
// sees the gap.
func TestConversionCopiesNoDamage(t *testing.T) {
	fs := disktest.NewFS()
	populatePebbleDirectory(t, fs, testPath)
	flipsPerFile, detectedCount := iterations.ScaleCount(60), 0
	for _, path := range disktest.ListFiles(t, fs, fs.PathJoin(testPath, dataName, initialStateName)) {
		size := len(disktest.ReadFile(t, fs, path))
		for offset := range size {
			if offset%(size/flipsPerFile+1) != 0 && offset < size-flipsPerFile {
				continue
			}
			damaged := fs.CloneAfterPowerLoss(100, 0)
			disktest.FlipBit(t, damaged, path, offset)
			actual, err := recoverContent(damaged, testPath)
			if err != nil {
				require.ErrorIs(t, err, kv.ErrCorrupt, "%s, offset %d", path, offset)
				detectedCount++
			} else if !strings.Contains(path, "MANIFEST") {
				require.Equal(t, populatedContent, actual, "%s, offset %d", path, offset)
			}
		}
	}
	require.Greater(t, detectedCount, 2*flipsPerFile)
	for _, suffix := range []string{".sst", ".blob"} {
		damaged := fs.CloneAfterPowerLoss(100, 0)
		require.NoError(t, damaged.Remove(findStateFile(t, damaged, suffix)))
		_, err := recoverContent(damaged, testPath)
		require.ErrorIs(t, err, kv.ErrCorrupt, suffix)
	}
}

func TestConversionCopiesNoTruncatedFile(t *testing.T) {
	fs := disktest.NewFS()
	populatePebbleDirectory(t, fs, testPath)
	lengthsPerFile := iterations.ScaleCount(100)
	for _, suffix := range []string{".sst", ".blob"} {
		path := findStateFile(t, fs, suffix)
		intact := disktest.ReadFile(t, fs, path)
		for length := range intact {
			if length%(len(intact)/lengthsPerFile+1) != 0 && length < len(intact)-lengthsPerFile {
				continue
			}
			damaged := fs.CloneAfterPowerLoss(100, 0)
			disktest.WriteFile(t, damaged, path, intact[:length])
			_, err := recoverContent(damaged, testPath)
			require.ErrorIs(t, err, kv.ErrCorrupt, "%s with %d bytes", path, length)
		}
	}
}

func TestLogOfAnUnconvertedDirectoryIsReclaimed(t *testing.T) {
	fs := disktest.NewFS()
	populatePebbleDirectory(t, fs, testPath)
	var appliedIndex uint64
	require.NoError(t, ReclaimSpace(testPath, Options{FS: fs}, func(state kv.Reader) (_ uint64, err error) {
		appliedIndex, err = checkState(state)
		return appliedIndex, err
	}))
	require.Equal(t, populatedContent.appliedIndex, appliedIndex)
	requireState(t, openDirectory(t, testPath, Options{FS: fs}).Store(), appliedIndex)
}

func TestReclaimedLogOfAnUnconvertedDirectoryHasOnlySegments(t *testing.T) {
	fs := disktest.NewFS()
	populatePebbleDirectory(t, fs, testPath)
	options, dataPath := Options{FS: fs, LogSegmentBytes: 16 << 10}, fs.PathJoin(testPath, dataName)
	log, err := openLog(dataPath, options, false)
	require.NoError(t, err)
	const lastIndex = 100
	for index := log.LastIndex() + 1; index <= lastIndex; index++ {
		require.NoError(t, errors.Join(log.Append(nil, newEntries(index)), log.Sync()))
	}
	require.NoError(t, log.Close())
	previousPaths := disktest.ListFiles(t, fs, fs.PathJoin(dataPath, logName))

	require.NoError(t, ReclaimSpace(testPath, options, func(kv.Reader) (uint64, error) { return lastIndex, nil }))
	paths := disktest.ListFiles(t, fs, fs.PathJoin(dataPath, logName))
	require.Less(t, 2*len(paths), len(previousPaths))
	for _, path := range paths {
		require.Regexp(t, `\.segment$`, path)
	}
}
