package pebblestore

import (
	"bytes"
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/rookline/lockcell/internal/storage/kv"
	"github.com/rookline/lockcell/internal/testing/disktest"
)

// readValue returns nil for an absent key.
func readValue(reader kv.Reader, key []byte) (value []byte, err error) {
	_, err = reader.Get(key, func(stored []byte) error {
		value = append([]byte{}, stored...)
		return nil
	})
	return value, err
}

// In each round, the keys of one parity are written while those of the other are compared, so both share every table.
func TestLookupsMatchPebbleDuringFlushesAndCompactions(t *testing.T) {
	f, random := newLookupFixture(t), rand.New(rand.NewPCG(2, 2))
	descriptorCount := f.spareDescriptorCount.Load()
	compareValues := func(parity int) {
		for number := parity; number < lookupKeyCount && !t.Failed(); number += 2 {
			expected, err := readValue(f.reader, formatLookupKey(number))
			assert.NoError(t, err)
			actual, err := readValue(f.Store, formatLookupKey(number))
			assert.NoError(t, err)
			assert.Equal(t, expected, actual, "key %d", number)
		}
	}
	for round := range 20 {
		roundContext, endRound := context.WithCancel(t.Context())
		var workers sync.WaitGroup
		for range 2 {
			workers.Go(func() {
				for compareValues(1 - round%2); roundContext.Err() == nil; {
					compareValues(1 - round%2)
				}
			})
		}
		if round%3 == 2 {
			workers.Go(func() { f.CompactAll(t.Context()) })
		}
		view := f.NewView()
		for range 4 {
			f.writeValues(60, func(index int) (int, []byte) {
				number := 2*random.IntN(lookupKeyCount/2) + round%2
				if index%4 == 0 {
					return number, nil
				}
				return number, bytes.Repeat(fmt.Append(nil, random.Uint32()), random.IntN(1<<random.IntN(10)))
			})
		}
		endRound()
		workers.Wait()
		require.NoError(t, view.Close())
		lower := 10 + random.IntN(45)
		require.NoError(t, f.Write(0, func(writer kv.Writer) { writer.DeleteRange(formatLookupKey(lower), formatLookupKey(lower+1)) }))
	}
	f.Close()
	require.Equal(t, descriptorCount, f.spareDescriptorCount.Load(), "a file was not closed")
}

// The versions of the key fill several blocks, and the newest is the first row of the first.
func TestLookupFindsTheNewestOfManyVersions(t *testing.T) {
	f := newLookupFixture(t)
	for version := range 100 {
		f.writeValues(3, func(index int) (int, []byte) { return index, fmt.Appendf(nil, "%*d", 90*index, version) })
		defer f.NewView().Close()
		if version%10 == 9 {
			f.CompactAll(t.Context())
			require.NoError(t, f.refreshFiles())
			f.checkValues()
		}
	}
}

func TestLookupLeavesADamagedOrTruncatedFileToPebble(t *testing.T) {
	const keyCount = 4
	f := newLookupFixture(t)
	f.writeValues(keyCount, func(index int) (int, []byte) { return index, bytes.Repeat(formatLookupKey(index), 10*index) })
	intactFiles := f.files.Load()
	require.Len(t, intactFiles.byName, 2)
	checkLookups := func(path string, content []byte, offset int) {
		disktest.WriteFile(t, f.fs.FS, path, content)
		files, err := f.listFiles(new(fileSet))
		require.NoError(t, err)
		for number := range keyCount {
			if actual, result := f.searchLevels(files, formatLookupKey(number), new([]byte)); result != lookupUndecided {
				require.Equal(t, lookupFound, result, "%s at offset %d", path, offset)
				require.Equal(t, string(f.expected[number]), string(actual), "%s at offset %d", path, offset)
			}
		}
		for _, file := range files.byName {
			f.releaseFile(file)
		}
	}
	for name := range intactFiles.byName {
		path := f.fs.PathJoin(f.path, name)
		intact := disktest.ReadFile(t, f.fs.FS, path)
		for offset := range intact {
			damaged := slices.Clone(intact)
			damaged[offset] ^= 1 << (offset % 8)
			checkLookups(path, damaged, offset)
			checkLookups(path, slices.Clone(intact[:offset]), offset)
		}
		checkLookups(path, intact, 0)
	}
	require.Zero(t, f.checkValues())
}
