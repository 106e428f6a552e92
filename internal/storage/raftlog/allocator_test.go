package raftlog

import (
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
)

// fixedUsageFS always reports usage.
type fixedUsageFS struct {
	vfs.FS
	usage vfs.DiskUsage
}

func (fs fixedUsageFS) GetDiskUsage(string) (vfs.DiskUsage, error) { return fs.usage, nil }

func TestNewSegmentsShrinkWithTheFreeSpace(t *testing.T) {
	for freeBytes, expectedBytes := range map[uint64]int64{1 << 30: 8 << 20, 16 << 20: 1 << 20, 1 << 20: 128 << 10} {
		fs := fixedUsageFS{vfs.NewMem(), vfs.DiskUsage{TotalBytes: 4 << 30, AvailBytes: freeBytes}}
		a := newAllocator(segmentDirectory{fs: fs, path: "/"}, 8<<20)
		prepared, err := a.prepareSegment(100)
		require.NoError(t, err)
		status, err := prepared.file.Stat()
		require.NoError(t, err)
		require.NoError(t, prepared.file.Close())
		require.NoError(t, a.close())
		require.Equal(t, expectedBytes, status.Size(), "freeBytes %d", freeBytes)
	}
}
