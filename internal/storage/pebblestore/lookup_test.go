package pebblestore

import (
	"bytes"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rookline/lockcell/internal/storage/disk"
	"github.com/rookline/lockcell/internal/storage/kv"
	"github.com/rookline/lockcell/internal/testing/disktest"
	"github.com/rookline/lockcell/internal/testing/virtualtime"
)

const lookupKeyCount = 600

// lookupFixture is a store with the values that it must hold.
type lookupFixture struct {
	*Store
	t        *testing.T
	expected map[int][]byte
}

func newLookupFixture(t *testing.T) *lookupFixture {
	t.Helper()
	caches := NewCaches(0)
	t.Cleanup(caches.Release)
	store, err := Open("/state", Options{FS: disktest.NewFS(), Logger: slog.New(slog.DiscardHandler), Caches: caches, FlushInterval: time.Hour}, true)
	require.NoError(t, err)
	t.Cleanup(store.Close)
	return &lookupFixture{store, t, map[int][]byte{}}
}

// formatLookupKey makes some keys prefixes of others.
func formatLookupKey(number int) []byte { return fmt.Append(nil, "key/", number) }

// writeValues writes the values that generate returns, of which nil is a deletion.
func (f *lookupFixture) writeValues(count int, generate func(index int) (number int, value []byte)) {
	require.NoError(f.t, f.Write(0, func(writer kv.Writer) {
		for index := range count {
			number, value := generate(index)
			if f.expected[number] = value; value == nil {
				writer.Delete(formatLookupKey(number))
			} else {
				writer.Set(formatLookupKey(number), value)
			}
		}
	}))
}

// checkValues returns the number of lookups that were left to Pebble.
func (f *lookupFixture) checkValues() (undecidedCount int) {
	for number := range lookupKeyCount {
		var actual []byte
		_, err := f.Get(formatLookupKey(number), func(value []byte) error {
			actual = append([]byte{}, value...)
			return nil
		})
		require.NoError(f.t, err)
		require.Equal(f.t, f.expected[number], actual, "key %d", number)
		if _, result := f.searchLevels(f.files.Load(), formatLookupKey(number), new([]byte)); result == lookupUndecided {
			undecidedCount++
		}
	}
	return undecidedCount
}

// The open views make tables keep several versions of a key.
func TestLookupsSeeEveryWriteAcrossCompactions(t *testing.T) {
	f, random := newLookupFixture(t), rand.New(rand.NewPCG(1, 1))
	for round := range 30 {
		f.writeValues(200, func(index int) (int, []byte) {
			if index%4 == 0 {
				return random.IntN(lookupKeyCount), nil
			}
			return random.IntN(lookupKeyCount), bytes.Repeat(fmt.Append(nil, random.Uint32()), random.IntN(1<<random.IntN(11)))
		})
		switch round % 10 {
		case 2, 3:
			defer f.NewView().Close()
		case 5:
			require.NoError(t, f.Write(0, func(writer kv.Writer) { writer.DeleteRange(formatLookupKey(100), formatLookupKey(11)) }))
			for offset := range 10 {
				delete(f.expected, 100+offset)
			}
		case 8:
			f.CompactAll(t.Context())
		}
		f.checkValues()
	}
}

func TestLookupsReadRewrittenBlobFilesWithinTheDescriptorBudget(t *testing.T) {
	virtualtime.RunTest(t, func(t *testing.T) {
		f := newLookupFixture(t)
		f.writeValues(lookupKeyCount, func(index int) (int, []byte) { return index, bytes.Repeat(formatLookupKey(index), 100) })
		f.spareDescriptorCount.Store(1)
		require.Zero(t, f.checkValues())
		require.Zero(t, f.spareDescriptorCount.Load())

		f.writeValues(lookupKeyCount/2, func(index int) (int, []byte) { return 2 * index, nil })
		time.Sleep(2 * blobRewriteMinimumAge)
		f.Compact(t.Context(), disk.Space{TotalBytes: 1 << 20}, false)
		time.Sleep(time.Minute)
		require.EqualValues(t, 1, f.spareDescriptorCount.Load(), "the obsolete table was not closed")
		require.Zero(t, f.checkValues())
		require.Len(t, f.files.Load().blobs, 1)
		for _, file := range f.files.Load().blobs {
			require.Positive(t, file.index.Load().virtualBlockCount, "the blob file was not rewritten")
		}
	})
}

func TestLookupsUseAnIndexOfTwoLevels(t *testing.T) {
	f := newLookupFixture(t)
	formatLongKey := func(number int) []byte { return fmt.Appendf(nil, "%04096d", number) }
	require.NoError(t, f.Write(0, func(writer kv.Writer) {
		for number := range lookupKeyCount {
			writer.Set(append(formatLongKey(number), formatLongKey(0)...), formatLookupKey(number))
		}
	}))
	for number := range lookupKeyCount {
		value, _ := f.searchLevels(f.files.Load(), append(formatLongKey(number), formatLongKey(0)...), new([]byte))
		require.Equal(t, formatLookupKey(number), value)
	}
	require.Greater(t, len(f.files.Load().levels[0][0].index.Load().indexBlocks), 1)
}
