package kv

import (
	"bytes"
	"context"
	"encoding/binary"
	"math/rand/v2"
	"runtime"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/rookline/lockcell/internal/testing/iterations"
)

func formatNumber(number uint64) []byte { return binary.BigEndian.AppendUint64(nil, number) }

// TestCacheNeverDiffersFromStore wraps the ring, overflows the buckets and passes maxCachePosition.
func TestCacheNeverDiffersFromStore(t *testing.T) {
	for _, maxValueBytes := range []int{8, 2 * maxCachedRecordBytes} {
		source := rand.NewChaCha8([32]byte{})
		random := rand.New(source)
		keyNumbers := rand.NewZipf(random, 1.01, 1, 100_000)
		cache, stored, hitCount := NewCache(0), map[uint64][]byte{}, 0
		cache.shards[0].head = maxCachePosition - cacheShardBytes/2
		for step := range 300_000 {
			number := keyNumbers.Uint64()
			key := formatNumber(number)
			switch expected, exists := stored[number]; {
			case step%5000 == 0:
				for offset := range uint64(50) {
					delete(stored, number+offset)
				}
				cache.DeleteRange(key, formatNumber(number+50))
			case step%10 == 0:
				delete(stored, number)
				cache.Delete(key)
			case step%10 < 3:
				stored[number] = make([]byte, random.IntN(maxValueBytes))
				_, _ = source.Read(stored[number])
				cache.Set(key, stored[number])
			default:
				if lookup := cache.Get(key, nil); !lookup.IsKnown {
					cache.Fill(lookup, key, expected, exists)
				} else if hitCount++; lookup.Exists != exists || !bytes.Equal(lookup.Value, expected) {
					t.Fatalf("step %d: key %d is %+v, expected %x", step, number, lookup, expected)
				}
			}
		}
		require.Greater(t, hitCount, 30_000)
		require.Less(t, cache.shards[0].head, uint64(maxCachePosition/2))
	}
}

func TestCacheRejectsFillThatOverlapsWrite(t *testing.T) {
	cache, key := NewCache(0), []byte("key")
	for _, write := range []func(){
		func() { cache.Set(key, nil) }, func() { cache.Delete(key) }, func() { cache.DeleteRange(key, []byte("z")) },
	} {
		miss := cache.Get(key, nil)
		write()
		cache.Fill(miss, key, []byte("stale"), true)
		require.False(t, cache.Get(key, nil).IsKnown)
	}
}

func TestCacheKeepsHotKeyDuringScan(t *testing.T) {
	cache, hotKey := NewCache(0), []byte("hot")
	cache.Fill(cache.Get(hotKey, nil), hotKey, nil, true)
	for number := range uint64(10_000) {
		key := formatNumber(number)
		cache.Fill(cache.Get(key, nil), key, make([]byte, 1000), true)
		require.True(t, number%100 != 0 || cache.Get(hotKey, nil).IsKnown)
	}
}

// yieldingStore lets flushes happen between a lookup and the fill of the cache.
type yieldingStore struct{ BaseStore }

func (s yieldingStore) Get(key []byte, visit func([]byte) error) (bool, error) {
	return s.NewView().Get(key, visit)
}

func TestCachedReadsSeeEveryCommittedBatch(t *testing.T) {
	const keyCount, readerCount, commitCount = 3, 4, 3000
	lifetime, stop := context.WithCancel(t.Context())
	store := NewWriteBehindStore(yieldingStore{NewMemoryStore()}, NewCache(0), contextLifetime{t.Context()})
	var committedIndex atomic.Uint64
	commit := func(index uint64) {
		batch := store.NewBatch()
		if index%100 == 0 {
			batch.DeleteRange(formatNumber(0), formatNumber(keyCount))
		}
		for number := range uint64(keyCount) { // A large value removes its key from the cache.
			batch.Set(formatNumber(number), append(formatNumber(index), make([]byte, rand.IntN(4)/3*maxCachedRecordBytes)...))
		}
		require.NoError(t, batch.Commit(index))
		committedIndex.Store(index)
		require.NoError(t, store.Flush())
	}
	commit(0)
	var readers sync.WaitGroup
	defer readers.Wait()
	defer stop()
	for range readerCount {
		readers.Go(func() {
			for minIndex := uint64(0); lifetime.Err() == nil && !t.Failed(); runtime.Gosched() {
				minIndex = max(minIndex, committedIndex.Load())
				found, err := store.Get(formatNumber(rand.Uint64N(keyCount)), func(value []byte) error {
					assert.GreaterOrEqual(t, binary.BigEndian.Uint64(value), minIndex)
					minIndex = binary.BigEndian.Uint64(value)
					return nil
				})
				assert.True(t, found && err == nil, "found %v, error %v", found, err)
			}
		})
	}
	for index := range uint64(iterations.ScaleCount(commitCount)) {
		commit(index + 1)
		runtime.Gosched()
	}
}
