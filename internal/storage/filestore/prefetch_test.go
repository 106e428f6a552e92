package filestore

import (
	"bytes"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
)

// readAheadFS counts the reads of data files, and those that no call of Prefetch has preceded.
type readAheadFS struct {
	vfs.FS
	readAheadCount, readCount, unannouncedReadCount int
}

type readAheadFile struct {
	vfs.File
	fs        *readAheadFS
	announced []extent
}

func (fs *readAheadFS) OpenReadWrite(
	name string, category vfs.DiskWriteCategory, _ ...vfs.OpenOption,
) (vfs.File, error) {
	file, err := fs.FS.OpenReadWrite(name, category)
	return &readAheadFile{File: file, fs: fs}, err
}

func (f *readAheadFile) Prefetch(offset, length int64) error {
	f.fs.readAheadCount++
	f.announced = append(f.announced, extent{uint32(offset), uint32(length)})
	return nil
}

func (f *readAheadFile) ReadAt(buffer []byte, offset int64) (int, error) {
	f.fs.readCount++
	if !slices.ContainsFunc(f.announced, func(e extent) bool {
		return int64(e.offset) <= offset && offset+int64(len(buffer)) <= int64(e.offset+e.length)
	}) {
		f.fs.unannouncedReadCount++
	}
	return f.File.ReadAt(buffer, offset)
}

func TestPrefetchAnnouncesEveryReadOfTheFollowingLookups(t *testing.T) {
	const keyCount = 6000
	memory, value := vfs.NewMem(), bytes.Repeat([]byte("v"), 60)
	f := newFixture(t, newOptions(memory), keyCount)
	f.hashSeed = 1                        // With some seeds two hashes collide, which costs a read that Prefetch does not announce.
	for _, stride := range []int{2, 14} { // Odd keys are absent, and some are in two tables.
		batch := f.Buffered().NewBatch()
		for number := 0; number < keyCount; number += stride {
			batch.Set(formatKey(number), value)
		}
		require.NoError(t, batch.Commit(1))
		require.NoError(t, f.Flush())
	}
	f.Close()
	fs := &readAheadFS{FS: memory}
	store, err := Open(testPath, newOptions(fs))
	require.NoError(t, err)
	defer store.Close()

	buffered := store.Buffered().NewBatch()
	buffered.Set(formatKey(0), value)
	require.NoError(t, buffered.Commit(2))
	store.Buffered().Prefetch([][]byte{formatKey(0)})
	require.Zero(t, fs.readAheadCount, "a buffered key needs no read")

	var keys [][]byte
	for number := 0; number < keyCount; number += 35 {
		keys = append(keys, formatKey(number))
	}
	store.Buffered().Prefetch(keys)
	foundCount := 0
	for _, key := range keys {
		_, err := store.Buffered().Get(key, func([]byte) error {
			foundCount++
			return nil
		})
		require.NoError(t, err)
	}
	require.Equal(t, len(keys)/2, foundCount)
	require.Greater(t, fs.readCount, foundCount)
	require.Zero(t, fs.unannouncedReadCount)
}
