package filestore

import (
	"encoding/binary"
	"errors"
	"fmt"
	"runtime"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/rookline/lockcell/internal/storage/kv"
	"github.com/rookline/lockcell/internal/testing/disktest"
	"github.com/rookline/lockcell/internal/testing/iterations"
)

func (f *fixture) compareSeeks() {
	lower, upper := f.drawKey(), f.drawKey()
	actual, err := f.NewIterator(lower, upper)
	require.NoError(f.t, err)
	expected, _ := f.model.NewIterator(lower, upper)
	for range 10 {
		key := f.drawKey()
		isValid := expected.SeekGE(key)
		require.Equal(f.t, isValid, actual.SeekGE(key))
		for step := 0; isValid && step < 3; step++ {
			require.Equal(f.t, expected.Key(), actual.Key())
			isValid = expected.Next()
			require.Equal(f.t, isValid, actual.Next())
		}
	}
	require.NoError(f.t, actual.Close())
}

func TestStoreAndItsViewsMatchTheModel(t *testing.T) {
	for keyCount, partitionBytes := range map[int]uint64{12: 1 << 20, 200: 1 << 10, 1500: 20 << 10} {
		options := newOptions(smallFS{vfs.NewMem(), partitionBytes})
		f := newFixture(t, options, keyCount)
		for round := range iterations.ScaleCount(150) {
			view, modelView := f.NewView(), f.model.NewView()
			f.commitRandomBatch()
			require.NoError(t, f.Flush())
			if round%13 == 12 {
				require.NoError(t, f.removeGarbage())
			}
			require.Equal(t, f.requireContent(modelView), f.requireContent(view), "round %d", round)
			require.NoError(t, view.Close())
			if round%7 == 6 {
				f.Close()
				reopened, err := Open(testPath, options)
				require.NoError(t, err)
				f.Store = reopened
			}
			require.Equal(t, f.requireContent(f.model), f.requireContent(f.Store), "round %d", round)
			f.compareSeeks()
		}
		require.NoError(t, f.VerifyFiles(t.Context(), new(atomic.Int64)))
	}
}

func TestConcurrentReadsSeeEveryCommittedBatch(t *testing.T) {
	const keyCount, readerCount = 3, 3
	f := newFixture(t, newOptions(vfs.NewMem()), keyCount)
	var committedIndex atomic.Uint64
	commitBatch := func(index uint64) {
		batch := f.Buffered().NewBatch()
		if index%100 == 0 {
			batch.DeleteRange([]byte("a"), []byte("z"))
		}
		for number := range keyCount {
			padding := make([]byte, f.random.IntN(2*maxInlineValueBytes))
			batch.Set(formatKey(number), append(binary.BigEndian.AppendUint64(nil, index), padding...))
		}
		require.NoError(t, batch.Commit(index))
		committedIndex.Store(index)
		require.NoError(t, f.Flush())
	}
	commitBatch(0)
	var isDone atomic.Bool
	var readers sync.WaitGroup
	defer readers.Wait()
	defer isDone.Store(true)
	readers.Go(func() {
		for ; !isDone.Load(); runtime.Gosched() {
			assert.NoError(t, f.removeGarbage())
		}
	})
	for number := range readerCount {
		readers.Go(func() {
			for minIndex := uint64(0); !isDone.Load() && !t.Failed(); runtime.Gosched() {
				minIndex = max(minIndex, committedIndex.Load())
				found, err := f.Buffered().Get(formatKey(number), func(value []byte) error {
					assert.GreaterOrEqual(t, binary.BigEndian.Uint64(value), minIndex)
					minIndex = binary.BigEndian.Uint64(value)
					return nil
				})
				assert.True(t, found && err == nil, "found %v, error %v", found, err)
			}
		})
	}
	for index := range uint64(iterations.ScaleCount(3000)) {
		commitBatch(index + 1)
	}
}

func (f *fixture) countFileBytes() (totalBytes int64) {
	for _, path := range disktest.ListFiles(f.t, f.fs, testPath) {
		status, err := f.fs.Stat(path)
		require.NoError(f.t, err)
		totalBytes += status.Size()
	}
	return totalBytes
}

func TestOverwritesAndDeletionsLeaveBoundedGarbage(t *testing.T) {
	const valueBytes = 256 << 10
	f := newFixture(t, newOptions(disktest.NewFS()), 1)
	for range 100 {
		require.NoError(t, f.Write(1, func(writer kv.Writer) { writer.Set(formatKey(0), make([]byte, valueBytes)) }))
		require.Less(t, f.countFileBytes(), int64(minGarbageBytes+2*valueBytes))
		require.Less(t, len(f.current.Load().partitions[0].tables), 10)
	}
	require.NoError(t, f.Write(2, func(writer kv.Writer) { writer.Delete(formatKey(0)) }))
	require.NoError(t, f.removeGarbage())
	require.Equal(t, []string{testPath + "/" + manifestName}, disktest.ListFiles(t, f.fs, testPath))
	require.Equal(t, newOptions(nil).IndexCacheBytes, f.spareIndexBytes.Load())
}

func TestKeyThatLivesBetweenTwoFlushesIsNotWritten(t *testing.T) {
	f := newFixture(t, newOptions(vfs.NewMem()), 1)
	f.hashSeed = 1 // The two keys do not collide.
	require.NoError(t, f.Write(1, func(writer kv.Writer) { writer.Set(formatKey(3), nil) }))
	expectedBytes := f.countFileBytes()
	batch := f.Buffered().NewBatch()
	batch.Set(formatKey(0), nil)
	batch.Delete(formatKey(0))
	require.NoError(t, errors.Join(batch.Commit(2), f.Flush()))
	require.Equal(t, expectedBytes, f.countFileBytes())
}

// Among so many keys, several share their bucket and their tag.
func TestLookupsWithoutAnIndexCacheAreCorrect(t *testing.T) {
	options := newOptions(disktest.NewFS())
	options.IndexCacheBytes = 0
	f := newFixture(t, options, iterations.ScaleCount(300_000))
	actual, expected := f.Buffered().NewBatch(), f.model.NewBatch()
	for number := 0; number < f.keyCount; number += 2 {
		actual.Set(formatKey(number), fmt.Append(nil, number))
		expected.Set(formatKey(number), fmt.Append(nil, number))
	}
	require.NoError(t, errors.Join(actual.Commit(1), expected.Commit(1), f.Flush()))
	require.Equal(t, f.requireContent(f.model), f.requireContent(f.Store))
	require.Zero(t, f.spareIndexBytes.Load())
}

func TestValueBeyondTheLengthOfASlotIsRead(t *testing.T) {
	f := newFixture(t, newOptions(disktest.NewFS()), 1)
	expected := make([]byte, 2*maxSlotLengthUnits*slotLengthUnit)
	require.NoError(t, f.Write(1, func(writer kv.Writer) { writer.Set(formatKey(0), expected) }))
	require.Equal(t, "0="+string(expected), f.requireContent(f.Store)[1])
}

func TestLookupReadsTheFileAtMostOnce(t *testing.T) {
	fs := disktest.NewFS()
	f := newFixture(t, newOptions(fs), 300)
	f.hashSeed = 1
	for range 10 {
		f.commitRandomBatch()
		require.NoError(t, f.Flush())
	}
	f.requireContent(f.Store) // Loads the indexes.
	var readCount atomic.Int64
	fs.SetHook(func(disktest.Operation) error {
		readCount.Add(1)
		return nil
	})
	for number := range f.keyCount {
		_, err := f.Get(formatKey(number), func([]byte) error { return nil })
		require.NoError(t, err)
		require.LessOrEqual(t, readCount.Swap(0), int64(1))
	}
}
