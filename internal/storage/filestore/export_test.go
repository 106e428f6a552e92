package filestore

import (
	"bytes"
	"errors"
	"io"
	"sync/atomic"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/rookline/lockcell/internal/storage/disk"
	"github.com/rookline/lockcell/internal/storage/kv"
)

// openExport returns the store that an export of source describes.
func openExport(t *testing.T, source *Store) *Store {
	t.Helper()
	fs := vfs.NewMem()
	require.NoError(t, fs.MkdirAll(testPath, disk.DirectoryMode))
	require.NoError(t, source.ExportFiles(func(name string, sizeBytes int64, content io.Reader) error {
		return disk.ReplaceFile(fs, fs.PathJoin(testPath, name), func(file vfs.File) error {
			copiedBytes, err := io.Copy(file, content)
			require.Equal(t, sizeBytes, copiedBytes)
			return err
		})
	}))
	exported, err := Open(testPath, newOptions(fs))
	require.NoError(t, err)
	t.Cleanup(exported.Close)
	return exported
}

func TestExportHasEveryRecordAndLittleGarbage(t *testing.T) {
	f := newFixture(t, newOptions(smallFS{vfs.NewMem(), 8 << 10}), 300)
	var omittedBytes int64
	for range 60 {
		f.commitRandomBatch()
		exported := openExport(t, f.Store)
		require.NoError(t, exported.VerifyFiles(t.Context(), new(atomic.Int64)))
		require.Equal(t, f.requireContent(f.model), f.requireContent(exported))
		for _, p := range exported.current.Load().partitions {
			require.Less(t, p.getGarbageBytes(), int64(p.Length/exportedGarbageDivisor))
		}
		omittedBytes += f.measureUsage().garbageBytes - exported.measureUsage().garbageBytes
	}
	require.Positive(t, omittedBytes)
}

func TestValueLengthFollowsFromTheRecordLength(t *testing.T) {
	value := make([]byte, 1<<19+2)
	for _, keyLength := range []int{1, 127, 128} {
		for _, length := range []int{97, 4095, 4096, 4097, 1<<19 - 1, 1 << 19, 1<<19 + 1} {
			encoded := appendRecord(nil, kindValue, value[:keyLength], value[:length])
			require.Equal(t, length, computeValueLength(keyLength, uint32(len(encoded))))
		}
	}
}

func TestExportWithoutGarbageEndsAtAnError(t *testing.T) {
	f := newFixture(t, newOptions(vfs.NewMem()), 1)
	for _, filler := range []byte("ab") {
		batch := f.Buffered().NewBatch()
		batch.Set(formatKey(0), bytes.Repeat([]byte{filler}, 1000))
		require.NoError(t, errors.Join(batch.Commit(1), f.Flush()))
	}
	require.ErrorIs(t, f.ExportFiles(func(string, int64, io.Reader) error { return io.ErrShortWrite }), io.ErrShortWrite)

	p := f.current.Load().partitions[0]
	_, err := p.file.handle.WriteAt([]byte("x"), int64(p.tables[len(p.tables)-1].RecordsOffset)-1)
	require.NoError(t, err)
	require.ErrorIs(t, f.ExportFiles(func(_ string, _ int64, content io.Reader) error {
		_, err := io.Copy(io.Discard, content)
		return err
	}), kv.ErrCorrupt)
	require.ErrorIs(t, f.TakeReadFailure(), kv.ErrCorrupt)
	require.NoError(t, f.Err())
}
