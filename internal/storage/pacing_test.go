package storage

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
)

func TestOnlyCompactionsWithoutABacklogArePaced(t *testing.T) {
	const writeCount, workTime = 10, 2 * time.Millisecond
	for _, test := range []struct {
		category                vfs.DiskWriteCategory
		level0Depth, batchBytes int
		expectedPause           time.Duration
	}{
		{compactionCategory, maxPacedLevel0Depth, maxPacedBatchBytes, pauseFactor * workTime},
		{blobRewriteCategory, 0, 0, pauseFactor * workTime},
		{compactionCategory, maxPacedLevel0Depth + 1, 0, 0},
		{compactionCategory, 0, maxPacedBatchBytes + 1, 0},
		{"pebble-memtable-flush", 0, 0, 0},
	} {
		synctest.Test(t, func(t *testing.T) {
			fs := &pacingFS{FS: vfs.NewMem()}
			fs.recordLoad(test.level0Depth, test.batchBytes)
			file, err := fs.Create("table", test.category)
			require.NoError(t, err)
			startedAt := time.Now()
			for range writeCount {
				time.Sleep(workTime)
				_, err := file.Write([]byte{0})
				require.NoError(t, err)
			}
			require.Equal(t, writeCount*(workTime+test.expectedPause), time.Since(startedAt), "%+v", test)
		})
	}
}

func TestPebblesCompactionsAreRecognizedAndItsFlushesAreNot(t *testing.T) {
	directory := openDirectory(t, testPath, Options{FS: vfs.NewMem(), FlushInterval: time.Hour})
	state := directory.state.Load()
	for range 2 {
		require.NoError(t, commitRange(directory.Store(), 1, 10))
		require.NoError(t, state.flush())
	}
	require.Nil(t, state.pacing.resumedAt.Load())
	require.NoError(t, state.database.Pebble.Compact(t.Context(), []byte("a"), []byte("z"), false))
	require.NotNil(t, state.pacing.resumedAt.Load())
}
