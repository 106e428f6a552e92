package kv

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/cespare/xxhash/v2"
	"github.com/stretchr/testify/require"

	"github.com/rookline/lockcell/internal/testing/virtualtime"
)

// observedBase calls afterWrite while the flush is in the base store, and its delta is still in use.
type observedBase struct {
	*MemoryStore
	afterWrite func()
}

func (b observedBase) Write(appliedIndex uint64, copyWrites func(Writer)) error {
	defer b.afterWrite()
	return b.MemoryStore.Write(appliedIndex, copyWrites)
}

func TestSuffixesMatchImmediateCopiesInEveryPhaseOfAFlush(t *testing.T) {
	expected, random := NewMemoryStore(), rand.New(rand.NewPCG(1, 2))
	var store *WriteBehindStore
	requireEqualContent := func(expected, actual Reader) {
		t.Helper()
		require.NoError(t, VisitRecords(expected, func(key, value []byte) error {
			require.Equal(t, string(value), readValue(t, actual, key), "%s", key)
			return nil
		}))
		require.Equal(t, readKeys(t, expected, nil, nil), readKeys(t, actual, nil, nil))
	}
	base := observedBase{NewMemoryStore(), func() { requireEqualContent(expected, store) }}
	store = NewWriteBehindStore(base, contextLifetime{t.Context()})
	views := [2]View{expected.NewView(), store.NewView()}
	for index := range uint64(60) {
		batches := [2]Batch{expected.NewBatch(), store.NewBatch()}
		for number := range random.IntN(1 << random.IntN(8)) {
			source, next := fmt.Appendf(nil, "c%d", random.IntN(100)), fmt.Append(nil, random.Uint64())
			content := readValue(t, batches[0], source)[1:]
			suffix := Suffix{source, uint32(len(content)), xxhash.Sum64String(content) + random.Uint64N(10)/9}
			for _, batch := range batches {
				batch.SetWithSuffix(fmt.Appendf(nil, "b%d-%d", index, number), []byte("prefix"), suffix)
				batch.Set(source, next)
			}
			if random.IntN(100) == 0 {
				require.NoError(t, store.Flush())
			}
		}
		requireEqualContent(batches[0], batches[1])
		require.NoError(t, errors.Join(batches[0].Commit(index+1), batches[1].Commit(index+1)))
		if random.IntN(3) == 0 {
			require.NoError(t, store.Flush())
		}
		requireEqualContent(views[0], views[1])
		views = [2]View{expected.NewView(), store.NewView()}
	}
	require.NoError(t, store.Flush())
	requireEqualContent(expected, base)
}

func TestUnreadSuffixCountsAsUnflushedBytes(t *testing.T) {
	store := NewWriteBehindStore(NewMemoryStore(), contextLifetime{t.Context()})
	batch := store.NewBatch()
	batch.SetWithSuffix([]byte("b"), nil, Suffix{Key: []byte("c"), Length: minFlushThresholdBytes})
	require.NoError(t, batch.Commit(1))
	require.GreaterOrEqual(t, store.UnflushedValueBytes(), uint64(minFlushThresholdBytes))
	require.Len(t, store.flushRequests, 1)
}

// slowBase takes 10 ms for each of its first slowReadCount reads.
type slowBase struct {
	*MemoryStore
	slowReadCount, prefetchCount int
}

func (b *slowBase) Get([]byte, func([]byte) error) (bool, error) {
	if b.slowReadCount > 0 {
		b.slowReadCount--
		time.Sleep(10 * time.Millisecond)
	}
	return false, nil
}

func (b *slowBase) Prefetch([][]byte) { b.prefetchCount++ }

func TestFlushPrefetchesSuffixesOnlyAfterSeveralSlowReads(t *testing.T) {
	const batchCount = 2 * prefetchedBatchesPerMiss
	for slowReadCount, expectedCount := range map[int]int{
		1: 0, 2: prefetchedBatchesPerMiss, batchCount * suffixesPerPrefetch: batchCount,
	} {
		virtualtime.RunTest(t, func(t *testing.T) {
			base := &slowBase{MemoryStore: NewMemoryStore(), slowReadCount: slowReadCount}
			store := NewWriteBehindStore(base, contextLifetime{t.Context()})
			batch := store.NewBatch()
			for number := range batchCount * suffixesPerPrefetch {
				batch.SetWithSuffix(fmt.Appendf(nil, "b%d", number), nil, Suffix{Key: []byte("c"), Length: 1})
			}
			require.NoError(t, batch.Commit(1))
			require.NoError(t, store.Flush())
			require.Equal(t, expectedCount, base.prefetchCount, "slowReadCount %d", slowReadCount)
		})
	}
}
