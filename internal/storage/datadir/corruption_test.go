package datadir

import (
	"bytes"
	"context"
	"errors"
	"io"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rookline/lockcell/internal/storage/kv"
	"github.com/rookline/lockcell/internal/testing/disktest"
	"github.com/rookline/lockcell/internal/testing/iterations"
)

func findStateFile(t *testing.T, fs *disktest.FS, suffix string) string {
	t.Helper()
	paths := disktest.ListFiles(t, fs, fs.PathJoin(testPath, dataName, initialStateName))
	return paths[slices.IndexFunc(paths, func(path string) bool { return strings.HasSuffix(path, suffix) })]
}

// valuesFileSuffix selects the file with the keys of formatKey.
const valuesFileSuffix = "1.records"

// damageValue flips a bit of the value of index.
func damageValue(t *testing.T, fs *disktest.FS, index uint64) {
	t.Helper()
	path := findStateFile(t, fs, valuesFileSuffix)
	disktest.FlipBit(t, fs, path, bytes.Index(disktest.ReadFile(t, fs, path), generateValue(index)))
}

func TestDamagedValueIsCorruptAndLeavesTheOthersAvailable(t *testing.T) {
	for valueKind, index := range map[string]uint64{"inline": 1, "separated": 2} {
		fs := disktest.NewFS()
		populateDirectory(t, testPath, Options{FS: fs})
		damageValue(t, fs, index)
		directory := openDirectory(t, testPath, Options{FS: fs})
		_, err := directory.Store().Get(formatKey(index), func(value []byte) error {
			t.Errorf("Get returned %d bytes from a damaged %s value", len(value), valueKind)
			return nil
		})
		require.ErrorIs(t, err, kv.ErrCorrupt)
		require.ErrorIs(t, directory.TakeReadFailure(), kv.ErrCorrupt)
		require.NoError(t, commitRange(directory.Store(), 11, 11))
		found, err := directory.Store().Get(formatKey(3), func([]byte) error { return nil })
		require.NoError(t, err)
		require.True(t, found)
		err = kv.ScanRange(directory.Store(), formatKey(index), nil, func(key, _ []byte) (bool, error) {
			t.Errorf("the scan skipped the damaged %s value, and continued at %q", valueKind, key)
			return false, nil
		})
		require.ErrorIs(t, err, kv.ErrCorrupt)
		require.NoError(t, directory.Close())
	}
}

func TestDamageFoundByCompactionIsCorruption(t *testing.T) {
	for valueKind, index := range map[string]uint64{"inline": 1, "separated": 2} {
		for name, damage := range map[string]func(fs *disktest.FS, path string){
			"value": func(fs *disktest.FS, _ string) { damageValue(t, fs, index) },
			"footer": func(fs *disktest.FS, path string) {
				disktest.FlipBit(t, fs, path, len(disktest.ReadFile(t, fs, path))-1)
			},
			"missing":   func(fs *disktest.FS, path string) { require.NoError(t, fs.Remove(path)) },
			"shortened": func(fs *disktest.FS, path string) { disktest.WriteFile(t, fs, path, []byte{0}) },
		} {
			fs := disktest.NewFS()
			populateDirectory(t, testPath, Options{FS: fs})
			damage(fs, findStateFile(t, fs, valuesFileSuffix))
			directory, err := Open(testPath, Options{FS: fs})
			// Enough overwrites make the cleaning copy the values. Nothing else reads them.
			for round := uint64(0); err == nil && round < 100; round++ {
				batch := directory.Store().NewBatch()
				batch.Set(append(formatKey(1), 0), make([]byte, 256<<10))
				batch.Set([]byte(indexKey), nil)
				err = errors.Join(batch.Commit(round), directory.state.Load().Flush(), directory.TakeReadFailure())
			}
			require.ErrorIs(t, err, kv.ErrCorrupt, "%s %s", valueKind, name)
			if directory != nil {
				require.NoError(t, directory.Close())
			}
		}
	}
}

func TestFullDiskFailsCommitInsteadOfStallingIt(t *testing.T) {
	fs := disktest.NewFS()
	directory := openDirectory(t, testPath, Options{FS: fs, FlushInterval: time.Hour})
	fs.SetHook(func(operation disktest.Operation) error {
		if operation.IsWrite && strings.Contains(operation.Path, statePrefix) {
			return syscall.ENOSPC
		}
		return nil
	})
	var err error
	for index := uint64(1); err == nil; index++ {
		batch := directory.Store().NewBatch()
		batch.Set(formatKey(index), make([]byte, 1<<20))
		err = batch.Commit(index)
	}
	require.ErrorIs(t, err, syscall.ENOSPC)
	require.Zero(t, directory.Store().DurableIndex())
	require.NoError(t, directory.Close())
}

func TestBitFlipInAnyFileIsCorruptionOrHarmless(t *testing.T) {
	flipsPerFile := iterations.ScaleCount(60)
	fs := disktest.NewFS()
	populateDirectory(t, testPath, Options{FS: fs, LogSegmentBytes: 16 << 10})
	detectedCount := 0
	for _, path := range disktest.ListFiles(t, fs, testPath) {
		size := len(disktest.ReadFile(t, fs, path))
		for offset := range size {
			if offset%(size/flipsPerFile+1) != 0 && offset < size-flipsPerFile { // Footers get a flip in every byte.
				continue
			}
			damaged := fs.CloneAfterPowerLoss(100, 0)
			disktest.FlipBit(t, damaged, path, offset)
			actual, err := recoverContent(damaged, testPath)
			if errors.Is(err, kv.ErrCorrupt) {
				detectedCount++
				continue
			}
			require.NoError(t, err, "%s, offset %d", path, offset)
			expected := content{identity: "identity", lastIndex: 10, appliedIndex: 10}
			require.Equal(t, expected, actual, "%s, offset %d", path, offset)
		}
	}
	require.Greater(t, detectedCount, 3*flipsPerFile)
}

func TestAlteredOrTruncatedSnapshotIsRejectedAndRemoved(t *testing.T) {
	stream := createSnapshotStream(t, 4)
	fs := disktest.NewFS()
	directory := openDirectory(t, testPath, Options{FS: fs})
	for offset := len(stream) - 1; offset >= 0; offset -= 97 {
		altered := bytes.Clone(stream)
		altered[offset] ^= 1
		for _, invalid := range [][]byte{altered, stream[:offset]} {
			_, err := directory.ReceiveSnapshot(t.Context(), bytes.NewReader(invalid))
			require.Error(t, err, "offset %d", offset)
			require.NotErrorIs(t, err, kv.ErrCorrupt)
			require.NotErrorIs(t, err, ErrSenderCorrupt)
		}
	}
	discarded, err := directory.ReceiveSnapshot(t.Context(), bytes.NewReader(stream))
	require.NoError(t, err)
	discarded.Discard()
	require.Error(t, discarded.Install())

	cancelled, cancel := context.WithCancel(t.Context())
	cancel()
	_, err = directory.ReceiveSnapshot(cancelled, bytes.NewReader(stream))
	require.ErrorIs(t, err, context.Canceled)
	require.ErrorIs(t, directory.WriteSnapshot(cancelled, io.Discard), context.Canceled)

	requireState(t, directory.Store(), 0)
	require.NoError(t, directory.Close())
	names, err := fs.List(fs.PathJoin(testPath, dataName))
	require.NoError(t, err)
	require.ElementsMatch(t, []string{metadataName, logName, initialStateName}, names)
}

func TestDamagedSenderDoesNotSpreadItsDamage(t *testing.T) {
	fs := disktest.NewFS()
	populateDirectory(t, testPath, Options{FS: fs})
	damageValue(t, fs, 2)
	sender, receiver := openDirectory(t, testPath, Options{FS: fs}), openDirectory(t, "/receiver", Options{FS: fs})
	var stream bytes.Buffer
	require.NoError(t, sender.WriteSnapshot(t.Context(), &stream))
	_, err := receiver.ReceiveSnapshot(t.Context(), &stream)
	require.ErrorIs(t, err, ErrSenderCorrupt)
	require.ErrorContains(t, err, "checksum mismatch")
	require.NotErrorIs(t, err, kv.ErrCorrupt)
	require.NoError(t, receiver.VerifyState(t.Context()))
	require.ErrorIs(t, sender.VerifyState(t.Context()), kv.ErrCorrupt)
}

func TestReceiverFindsDamageInAnyBlockOfTheSender(t *testing.T) {
	const flipsPerFile = 40
	for _, suffix := range []string{valuesFileSuffix, "2.records"} {
		fs := disktest.NewFS()
		populateDirectory(t, testPath, Options{FS: fs})
		receiver, path := openDirectory(t, "/receiver", Options{FS: fs}), findStateFile(t, fs, suffix)
		sender, size := openDirectory(t, testPath, Options{FS: fs}), len(disktest.ReadFile(t, fs, path))
		for offset := size - 1; offset >= 0; offset -= size/flipsPerFile + 1 {
			var stream bytes.Buffer
			disktest.FlipBit(t, fs, path, offset)
			require.NoError(t, sender.WriteSnapshot(t.Context(), &stream))
			disktest.FlipBit(t, fs, path, offset)
			_, err := receiver.ReceiveSnapshot(t.Context(), &stream)
			require.ErrorIs(t, err, ErrSenderCorrupt, "%s, offset %d of %d", path, offset, size)
		}
	}
}
