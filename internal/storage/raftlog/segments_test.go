package raftlog

import (
	"bytes"
	"errors"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/rookline/lockcell/internal/storage/kv"
	"github.com/rookline/lockcell/internal/testing/disktest"
)

var segmentOpener opener = OpenSegments

// writeSegments leaves a closed log of several segments, and returns those that hold its entries.
func writeSegments(t *testing.T) (fs *disktest.FS, expected model, usedPaths []string) {
	t.Helper()
	fs = disktest.NewFS()
	k := newTracker(segmentOpener.createLog(t, fs), model{})
	backend := k.log.(*diskLog).backend.(*segmentBackend)
	for index := uint64(1); backend.active.sequence < 3 || backend.writtenBytes < 4000; index++ {
		require.NoError(t,
			errors.Join(k.appendEntries(hardState{term: index}.toProto(), newEntries(index, index, 1500)), k.syncLog()))
	}
	require.NoError(t, k.log.Close())
	for _, used := range backend.segments {
		usedPaths = append(usedPaths, backend.directory.getPath(used.sequence))
	}
	return fs, k.getCurrent(), usedPaths
}

func TestBitFlipIsCorruptionOrHarmless(t *testing.T) {
	fs, expected, _ := writeSegments(t)
	detectedCount := 0
	for _, path := range disktest.ListFiles(t, fs, testPath) {
		content := disktest.ReadFile(t, fs, path)
		// Each record gets flips in every field of its header, and in its payload.
		for recordOffset := range salt(content).findHeaders(content, 0) {
			for _, fieldOffset := range []int{
				0, checksumOffset, lengthOffset, lengthOffset + 3, syncedBytesOffset, kindOffset, recordHeaderBytes,
				1000,
			} {
				offset := min(int(recordOffset)+fieldOffset, len(content)-1)
				damaged := fs.CloneAfterPowerLoss(100, 0)
				disktest.FlipBit(t, damaged, path, offset)
				actual, err := segmentOpener.recoverModel(damaged)
				if errors.Is(err, kv.ErrCorrupt) {
					detectedCount++
					continue
				}
				require.NoError(t, errors.Join(err, checkCandidates(actual, []model{expected})), "%s, offset %d", path,
					offset)
			}
		}
	}
	require.GreaterOrEqual(t, detectedCount, 8*len(expected.entries))
}

func TestMissingShortenedOrMisplacedSegmentIsCorrupt(t *testing.T) {
	fs, _, usedPaths := writeSegments(t)
	allPaths := disktest.ListFiles(t, fs, testPath)
	for i, path := range usedPaths {
		for name, damage := range map[string]func(*disktest.FS){
			"missing": func(fs *disktest.FS) { require.NoError(t, fs.Remove(path)) },
			"missing with all later segments": func(fs *disktest.FS) {
				for _, later := range allPaths[i:] {
					require.NoError(t, fs.Remove(later))
				}
			},
			"empty": func(fs *disktest.FS) { disktest.WriteFile(t, fs, path, nil) },
			"shortened": func(fs *disktest.FS) {
				disktest.WriteFile(t, fs, path, disktest.ReadFile(t, fs, path)[:2000])
			},
			"misplaced": func(fs *disktest.FS) {
				disktest.WriteFile(t, fs, path, disktest.ReadFile(t, fs, usedPaths[(i+1)%len(usedPaths)]))
			},
		} {
			damaged := fs.CloneAfterPowerLoss(100, 0)
			damage(damaged)
			_, err := segmentOpener.reopenLog(damaged)
			require.ErrorIs(t, err, kv.ErrCorrupt, "%s is %s", path, name)
		}
	}
}

func TestRecordBehindTornRecordStaysLost(t *testing.T) {
	fs := disktest.NewFS()
	log := segmentOpener.createLog(t, fs)
	torn := newEntries(1, 1, 100)
	require.NoError(t, errors.Join(log.Append(nil, torn), log.Append(nil, newEntries(2, 1, 100)), log.Close()))
	path := disktest.ListFiles(t, fs, testPath)[0]
	disktest.FlipBit(t, fs, path, bytes.Index(disktest.ReadFile(t, fs, path), torn[0].GetData()))

	log, err := segmentOpener.reopenLog(fs)
	require.NoError(t, err)
	defer log.Close()
	require.Zero(t, log.LastIndex())
	sameSize := newEntries(1, 2, 100)
	require.NoError(t, errors.Join(log.Append(nil, sameSize), log.Sync()))
	actual, err := segmentOpener.recoverModel(fs.CloneAfterPowerLoss(0, 0))
	require.NoError(t, err)
	require.NoError(t, checkCandidates(actual, []model{{entries: sameSize}}))
}

func TestTruncatedSegmentsAreRemovedOrRecycled(t *testing.T) {
	fs := disktest.NewFS()
	log := segmentOpener.createLog(t, fs)
	defer log.Close()
	for index := uint64(1); index <= 200; index++ {
		require.NoError(t, log.Append(nil, newEntries(index, 1, 2*testSegmentBytes)))
		if index >= 100 {
			require.NoError(t, errors.Join(log.Truncate(index-1, 0), log.Sync()))
		}
	}
	require.Eventually(t, func() bool {
		names, err := fs.List(testPath)
		return err == nil && len(names) <= maxRecycledSegments+3
	}, time.Minute, time.Millisecond)
}

func TestCommitIndexSharesTheWriteOfTheNextEntries(t *testing.T) {
	fs := disktest.NewFS()
	log := opener(OpenSegments).createLog(t, fs)
	defer log.Close()
	var isSyncByOperation []bool
	fs.SetHook(func(operation disktest.Operation) error {
		if strings.HasSuffix(operation.Path, "01"+segmentSuffix) {
			isSyncByOperation = append(isSyncByOperation, operation.IsSync)
		}
		return nil
	})
	defer fs.SetHook(nil)
	for index := range uint64(2) {
		require.NoError(t, log.Append(&raftpb.HardState{Term: new(uint64(1)), Commit: &index}, nil))
		require.NoError(t, errors.Join(log.Append(nil, newEntries(index+1, 1, 100)), log.Sync()))
	}
	require.Equal(t, []bool{false, true, false, true}, isSyncByOperation)
}
