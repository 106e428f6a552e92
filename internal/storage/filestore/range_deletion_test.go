package filestore

import (
	"math"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/rookline/lockcell/internal/storage/kv"
)

func TestSmallRangeDeletionRewritesNoPartition(t *testing.T) {
	const keyCount, deletedCount = 4000, 10
	f := newFixture(t, newOptions(vfs.NewMem()), 1)
	writeValues(t, f.Store, keyCount, 1, 200)
	previous := f.current.Load().partitions[0].file
	require.NoError(t, f.Write(2, func(writer kv.Writer) {
		writer.DeleteRange(formatKey(3), formatKey(3+3*deletedCount))
	}))
	current := f.current.Load().partitions[0]
	require.Same(t, previous, current.file)
	for number, expected := range map[int]bool{0: true, 3: false, 3 * deletedCount: false, 3 + 3*deletedCount: true} {
		found, err := f.Get(formatKey(number), func([]byte) error { return nil })
		require.NoError(t, err)
		require.Equal(t, expected, found, number)
	}
}

func TestRemaindersOfRangeDeletionsAreJoined(t *testing.T) {
	const keyCount, keptInterval = 4000, 200
	fs := &fixedSpaceFS{vfs.NewMem(), vfs.DiskUsage{TotalBytes: 8 << 20, AvailBytes: 8 << 20}}
	f := newFixture(t, newOptions(fs), 1)
	writeValues(t, f.Store, keyCount, 1, 1000)
	require.Greater(t, len(f.current.Load().partitions), 10)
	for number := 0; number < keyCount; number += keptInterval {
		require.NoError(t, f.Write(2, func(writer kv.Writer) {
			writer.DeleteRange(formatKey(3*(number+1)), formatKey(3*(number+keptInterval)))
		}))
		require.NoError(t, f.cleanPartitions(t.Context(), math.MaxInt64, 0))
	}
	require.Len(t, f.current.Load().partitions, 1)
	require.EqualValues(t, keyCount/keptInterval, f.current.Load().partitions[0].KeyCount)
}
