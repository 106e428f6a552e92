package kv

import (
	"context"
	"encoding/binary"
	"errors"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/rookline/lockcell/internal/testing/virtualtime"
)

type contextLifetime struct{ context.Context }

func (l contextLifetime) Stopped() <-chan struct{} { return l.Done() }

func readValue(t assert.TestingT, reader Reader, key []byte) (text string) {
	found, err := reader.Get(key, func(value []byte) error {
		text = string(value)
		return nil
	})
	if assert.NoError(t, err) && !found {
		return "absent"
	}
	return text
}

func TestWriteBehindStoreMatchesDirectWrites(t *testing.T) {
	keyGenerator := rapid.SliceOfN(rapid.ByteRange(0, 99), 1, 1)
	rapid.Check(t, func(r *rapid.T) {
		base, expected := NewMemoryStore(), NewMemoryStore()
		store := NewWriteBehindStore(base, contextLifetime{t.Context()})
		viewByIndex := []View{expected.NewView()}
		for index := range uint64(20) {
			batches := []Batch{store.NewBatch(), expected.NewBatch()}
			for _, key := range rapid.SliceOfN(keyGenerator, 0, 60).Draw(r, "keys") {
				kind, value := rapid.IntRange(0, 19).Draw(r, "kind"), rapid.SliceOf(rapid.Byte()).Draw(r, "value")
				for _, batch := range batches {
					addWrite(batch, kind, key, value)
				}
			}
			require.NoError(r, errors.Join(batches[0].Commit(index+1), batches[1].Commit(index+1)))
			viewByIndex = append(viewByIndex, expected.NewView())
			if rapid.IntRange(0, 3).Draw(r, "flush") == 2 {
				require.Equal(r, readKeys(t, expected, nil, nil), readKeys(t, store, nil, nil))
				require.NoError(r, store.Flush())
			}
			base.Flush()
			for key := range byte(100) {
				require.Equal(r, readValue(r, expected, []byte{key}), readValue(r, store, []byte{key}))
				require.Equal(r, readValue(r, viewByIndex[store.DurableIndex()], []byte{key}), readValue(r, base, []byte{key}))
			}
		}
	})
}

func addWrite(batch Batch, kind int, key, value []byte) {
	switch {
	case kind == 11:
		batch.DeleteRange(key, []byte{key[0] + 10})
	case kind%3 == 2:
		batch.Delete(key)
	default:
		batch.Set(key, value)
	}
}

func TestWriteBehindReadsNeverGoBack(t *testing.T) {
	lifetime, stop := context.WithCancel(t.Context())
	store, key := NewWriteBehindStore(NewMemoryStore(), contextLifetime{lifetime}), []byte("counter")
	commit := func(index uint64) {
		batch := store.NewBatch()
		batch.Set(key, binary.BigEndian.AppendUint64(nil, index))
		batch.Set([]byte("padding"), make([]byte, getMaxBufferedBytes(minFlushThresholdBytes)/256))
		assert.NoError(t, batch.Commit(index))
	}
	const commitCount = 3000
	commit(0)
	var group sync.WaitGroup
	defer group.Wait()
	defer stop()
	group.Go(func() { store.Run(time.Hour) })
	group.Go(func() {
		for index := range uint64(commitCount) {
			commit(index + 1)
		}
	})
	for previous, count := "", 0; previous != string(binary.BigEndian.AppendUint64(nil, commitCount)); count++ {
		var reader Reader = store
		if count%1000 == 0 {
			reader = store.NewView()
		}
		actual := readValue(t, reader, key)
		require.GreaterOrEqual(t, actual, previous)
		previous = actual
	}
}

func TestFlushIsRequestedAtTheThreshold(t *testing.T) {
	for raisedMiB, expectedMiB := range map[int]int{1: minFlushThresholdBytes >> 20, 50: 50} {
		store := NewWriteBehindStore(NewMemoryStore(), contextLifetime{t.Context()})
		store.RaiseFlushThreshold(raisedMiB << 20)
		writtenMiB := 0
		for ; len(store.flushRequests) == 0; writtenMiB++ {
			batch := store.NewBatch()
			batch.Set([]byte("key"), make([]byte, 1<<20))
			require.NoError(t, batch.Commit(1))
		}
		require.Equal(t, expectedMiB, writtenMiB)
	}
}

// slowStore takes flushDuration for each write.
type slowStore struct {
	*MemoryStore
	flushDuration time.Duration
}

func (s slowStore) Write(uint64, func(Writer)) error {
	time.Sleep(s.flushDuration)
	return nil
}

func TestWriterThatOutrunsTheFlushesWaitsBrieflyAndOften(t *testing.T) {
	virtualtime.RunTest(t, func(t *testing.T) {
		const flushDuration, flushCount = 400 * time.Millisecond, 6
		store := NewWriteBehindStore(slowStore{NewMemoryStore(), flushDuration}, contextLifetime{t.Context()})
		go store.Run(time.Hour)
		value, writtenBytes, startedAt := make([]byte, 256<<10), 0, time.Now()
		for time.Since(startedAt) < flushCount*flushDuration {
			committedAt, batch := time.Now(), store.NewBatch()
			batch.Set([]byte("key"), value)
			require.NoError(t, batch.Commit(1))
			if committedAt.Sub(startedAt) >= flushDuration { // Until then, the duration of a flush is unknown.
				require.Less(t, time.Since(committedAt), flushDuration/20)
			}
			writtenBytes += len(value)
			synctest.Wait()
		}
		require.Greater(t, writtenBytes, (flushCount+1)*minFlushThresholdBytes)
		time.Sleep(2 * flushDuration)
	})
}

// Write makes a MemoryStore a BaseStore.
func (s *MemoryStore) Write(appliedIndex uint64, copyWrites func(Writer)) error {
	batch := s.NewBatch()
	copyWrites(batch)
	return batch.Commit(appliedIndex)
}

// observedStore calls observe before and after each write becomes durable.
type observedStore struct {
	*MemoryStore
	observe func()
}

func (s observedStore) Write(appliedIndex uint64, copyWrites func(Writer)) error {
	err := s.MemoryStore.Write(appliedIndex, copyWrites)
	s.observe()
	s.Flush()
	s.observe()
	return err
}

func TestUnflushedKeyBytesExcludeADurableFlushInProgress(t *testing.T) {
	var store *WriteBehindStore
	var isCounted []bool
	base := observedStore{NewMemoryStore(), func() { isCounted = append(isCounted, store.UnflushedKeyBytes() > 0) }}
	store = NewWriteBehindStore(base, contextLifetime{t.Context()})
	batch := store.NewBatch()
	batch.Set([]byte("key"), []byte("value"))
	require.NoError(t, errors.Join(batch.Commit(1), store.Flush()))
	require.Equal(t, []bool{true, false}, isCounted)
}

type failingStore struct{ BaseStore }

func (failingStore) Write(uint64, func(Writer)) error { return ErrCorrupt }

func TestFailedFlushFailsLaterReadsAndCommits(t *testing.T) {
	store := NewWriteBehindStore(failingStore{NewMemoryStore()}, contextLifetime{t.Context()})
	require.NoError(t, store.NewBatch().Commit(1))
	require.ErrorIs(t, store.Flush(), ErrCorrupt)
	for _, reader := range []Reader{store.NewView(), store} {
		_, err := reader.Get(nil, nil)
		require.ErrorIs(t, err, ErrCorrupt)
		_, err = reader.NewIterator(nil, nil)
		require.ErrorIs(t, err, ErrCorrupt)
	}
	require.ErrorIs(t, store.NewBatch().Commit(2), ErrCorrupt)
}

func formatNumber(number uint64) []byte { return binary.BigEndian.AppendUint64(nil, number) }
