package storage

import (
	"errors"
	"strings"
	"testing"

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
