package kv

import (
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"math/rand/v2"
	"runtime"
	"slices"
	"sync"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/rookline/lockcell/internal/testing/iterations"
)

// positionKey lies above every key of drawKey.
var positionKey = []byte{9}

// drawKey returns few distinct keys, some of which differ only after their abbreviation.
func drawKey(random *rand.Rand) []byte {
	key := make([]byte, []int{0, 1, 2, 12}[random.IntN(4)])
	for _, index := range []int{0, 1, 11} {
		if index < len(key) {
			key[index] = byte(random.IntN(3))
		}
	}
	return key
}

func drawRange(random *rand.Rand) (lower, upper []byte) {
	bounds := [][]byte{drawKey(random), drawKey(random)}
	slices.SortFunc(bounds, slices.Compare)
	return bounds[0], bounds[1]
}

func commitRandomBatch(store Store, seed, index uint64) error {
	batch := store.NewBatch()
	addRandomWrites(batch, seed, index)
	return batch.Commit(index)
}

func addRandomWrites(batch Batch, seed, index uint64) {
	random := rand.New(rand.NewPCG(seed, index))
	for range random.IntN(20) {
		switch kind := random.IntN(30); {
		case kind == 0:
			batch.DeleteRange(drawRange(random))
		case kind < 8:
			batch.Delete(drawKey(random))
		default:
			batch.Set(drawKey(random), formatNumber(random.Uint64())[:random.IntN(9)])
		}
	}
	batch.Set(positionKey, formatNumber(index))
}

// readRandomly returns the results of lookups, seeks and steps that depend only on seed.
func readRandomly(t *testing.T, reader Reader, seed uint64) (results []string) {
	t.Helper()
	random := rand.New(rand.NewPCG(seed, 0))
	lower, upper := drawRange(random)
	if random.IntN(2) == 0 {
		lower, upper = nil, nil
	}
	iterator, err := reader.NewIterator(lower, upper)
	if !assert.NoError(t, err) {
		return nil
	}
	for isValid := iterator.First(); len(results) < 60; {
		results = append(results, readValue(t, reader, drawKey(random)))
		if isValid {
			value, valueErr := iterator.Value()
			results, err = append(results, string(iterator.Key()), string(value)), errors.Join(err, valueErr)
		}
		if isValid && random.IntN(8) > 0 {
			isValid = iterator.Next()
		} else {
			isValid = iterator.SeekGE(drawKey(random))
		}
	}
	assert.NoError(t, errors.Join(err, iterator.Close()))
	return results
}

func TestViewsStayUnchangedAcrossCommitsAndFlushes(t *testing.T) {
	for seed := range uint64(iterations.ScaleCount(60)) {
		random, expected := rand.New(rand.NewPCG(seed, 0)), NewMemoryStore()
		store := NewWriteBehindStore(NewMemoryStore(), contextLifetime{t.Context()})
		var views [][2]View
		for index := range uint64(200) {
			switch action := random.IntN(10); {
			case action == 0:
				require.NoError(t, store.Flush())
			case action < 3:
				views = append(views, [2]View{expected.NewView(), store.NewView()})
			case action < 6 && len(views) > 0:
				closed := random.IntN(len(views))
				require.NoError(t, views[closed][1].Close())
				views = slices.Delete(views, closed, closed+1)
			default:
				require.NoError(t, errors.Join(commitRandomBatch(expected, seed, index), commitRandomBatch(store, seed, index)))
			}
			require.Equal(t, readRandomly(t, expected, index), readRandomly(t, store, index), "seed %d", seed)
			for _, pair := range views {
				require.Equal(t, readRandomly(t, pair[0], index), readRandomly(t, pair[1], index), "seed %d", seed)
			}
		}
	}
}

func TestRepeatedScansSortTheKeysAndStayCorrect(t *testing.T) {
	expected, store := NewMemoryStore(), NewWriteBehindStore(NewMemoryStore(), contextLifetime{t.Context()})
	for index := range uint64(20) {
		if index%4 == 0 {
			require.NoError(t, store.Flush())
		}
		require.NoError(t, errors.Join(commitRandomBatch(expected, 0, index), commitRandomBatch(store, 0, index)))
		for seed := range uint64(3 * scansPerSort) {
			require.Equal(t, readRandomly(t, expected, seed), readRandomly(t, store, seed), "index %d", index)
		}
		require.NotNil(t, store.active.partitions[positionKey[0]].sorted.Load())
	}
}

type yieldingStore struct{ BaseStore }

// NewView lets flushes happen before the view is used.
func (s yieldingStore) NewView() View {
	view := s.BaseStore.NewView()
	for range rand.IntN(20) {
		runtime.Gosched()
	}
	return view
}

func TestConcurrentViewShowsOneCommittedState(t *testing.T) {
	const commitCount, readerCount = 5000, 3
	expected, expectedViews := NewMemoryStore(), make([]View, commitCount)
	store := NewWriteBehindStore(yieldingStore{NewMemoryStore()}, contextLifetime{t.Context()})
	commit := func(index uint64) {
		require.NoError(t, commitRandomBatch(expected, 0, index))
		expectedViews[index] = expected.NewView()
		require.NoError(t, commitRandomBatch(store, 0, index))
	}
	commit(0)
	lifetime, stop := context.WithCancel(t.Context())
	var group sync.WaitGroup
	defer group.Wait()
	defer stop()
	group.Go(func() {
		for ; lifetime.Err() == nil; runtime.Gosched() {
			assert.NoError(t, store.Flush())
		}
	})
	for range readerCount {
		group.Go(func() {
			for minIndex := uint64(0); lifetime.Err() == nil && !t.Failed(); {
				view, seed := store.NewView(), rand.Uint64()
				index := binary.BigEndian.Uint64([]byte(readValue(t, view, positionKey)))
				assert.GreaterOrEqual(t, index, minIndex)
				assert.Equal(t, readRandomly(t, expectedViews[index], seed), readRandomly(t, view, seed))
				assert.NoError(t, view.Close())
				minIndex = index
			}
		})
	}
	for index := uint64(1); index < commitCount; index++ {
		commit(index)
		runtime.Gosched()
	}
}

func TestOnlyABatchSeesItsWritesBeforeTheCommit(t *testing.T) {
	random, expected := rand.New(rand.NewPCG(0, 0)), NewMemoryStore()
	store := NewWriteBehindStore(NewMemoryStore(), contextLifetime{t.Context()})
	for index := range uint64(150) {
		expectedBatch, batch := expected.NewBatch(), store.NewBatch()
		for step := range random.Uint64N(4) {
			addRandomWrites(expectedBatch, step, index)
			addRandomWrites(batch, step, index)
			key := drawKey(random)
			require.Equal(t, readValue(t, expectedBatch, key), readValue(t, batch, key))
			if random.IntN(4) == 0 {
				require.NoError(t, store.Flush())
			}
			require.Equal(t, readRandomly(t, expectedBatch, index), readRandomly(t, batch, index))
			require.Equal(t, readRandomly(t, expected, index), readRandomly(t, store, index))
		}
		require.NoError(t, errors.Join(expectedBatch.Commit(index), batch.Commit(index)))
	}
}

func TestValuesAroundTheChunkSize(t *testing.T) {
	store := NewWriteBehindStore(NewMemoryStore(), contextLifetime{t.Context()})
	generateValue := func(key byte) []byte { return bytes.Repeat([]byte{key}, chunkBytes-30+int(key)) }
	batch := store.NewBatch()
	for key := range byte(30) {
		batch.Set([]byte{key}, generateValue(key))
		batch.Delete([]byte{key, 0})
	}
	require.NoError(t, batch.Commit(1))
	for range 2 {
		for key := range byte(30) {
			require.True(t, string(generateValue(key)) == readValue(t, store, []byte{key}), "key %d", key)
		}
		require.NoError(t, store.Flush())
	}
}

func TestAbandonedBatchIsNeverPublished(t *testing.T) {
	store := NewWriteBehindStore(NewMemoryStore(), contextLifetime{t.Context()})
	require.NoError(t, store.NewBatch().Commit(1))
	store.NewBatch().Set(positionKey, nil)
	require.ErrorIs(t, store.NewBatch().Commit(2), errAbandonedBatch)
	require.NoError(t, store.Flush())
	require.Equal(t, "absent", readValue(t, store, positionKey))
}
