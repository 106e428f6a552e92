package storage

import (
	"errors"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/rookline/lockcell/internal/disk/disktest"
	"github.com/rookline/lockcell/internal/kv"
)

func TestReclaimSpaceRemovesOnlyTheOutputsOfFailedCompactions(t *testing.T) {
	const path, statePath = "/data", "/data/" + dataName + "/" + initialStateName
	fs, expected := disktest.NewFS(), strings.Repeat("value in a blob file", 100)
	directory, err := Open(path, Options{FS: fs})
	require.NoError(t, err)
	writes := directory.Store().NewBatch()
	writes.Set([]byte("key"), []byte(expected))
	require.NoError(t, errors.Join(writes.Commit(1), directory.Close()))
	unusedPaths := []string{statePath + "/000900.sst", statePath + "/000901.blob"}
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

// fullFS reports a small file system without free space.
type fullFS struct{ vfs.FS }

func (fullFS) GetDiskUsage(string) (vfs.DiskUsage, error) {
	return vfs.DiskUsage{TotalBytes: 8 << 20}, nil
}

func TestCompactStateFreesScatteredDeletionsAfterARestart(t *testing.T) {
	const path, valueCount, valueBytes = "/data", 400, 16 << 10
	fs := fullFS{disktest.NewFS()}
	directory, err := Open(path, Options{FS: fs})
	require.NoError(t, err)
	writes := directory.Store().NewBatch()
	for index := range valueCount {
		writes.Set(fmt.Append(nil, "key", index), make([]byte, valueBytes))
	}
	require.NoError(t, errors.Join(writes.Commit(1), directory.Close()))

	directory, err = Open(path, Options{FS: fs})
	require.NoError(t, err)
	defer directory.Close()
	writes = directory.Store().NewBatch()
	for index := 0; index < valueCount; index += 5 {
		writes.Delete(fmt.Append(nil, "key", index))
	}
	require.NoError(t, writes.Commit(2))
	directory.RequestFlush()
	require.Eventually(t, func() bool {
		directory.CompactState(t.Context(), directory.MeasureSpace())
		return directory.state.Load().database.Pebble.Metrics().BlobFiles.LiveSize < valueCount*valueBytes*85/100
	}, 30*time.Second, 10*time.Millisecond)
}
