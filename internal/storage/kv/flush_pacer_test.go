package kv

import (
	"encoding/binary"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rookline/lockcell/internal/testing/virtualtime"
)

// writeKeys commits at least sizeBytes under distinct keys, without any delay.
func writeKeys(t *testing.T, store *WriteBehindStore, sizeBytes int) {
	t.Helper()
	value, batch := make([]byte, 4<<10), store.NewBatch()
	for index := range sizeBytes / len(value) {
		batch.Set(binary.BigEndian.AppendUint32(nil, uint32(index)), value)
	}
	require.NoError(t, batch.Commit(1))
	synctest.Wait()
}

func TestFlushOfAFullBufferWaitsUntil(t *testing.T) {
	const maxDuration = minFlushThresholdBytes * time.Second / minFlushBytesPerSecond
	for name, endPacing := range map[string]func(*testing.T, *WriteBehindStore){
		"the next buffer has filled": func(t *testing.T, store *WriteBehindStore) {
			t.Helper()
			writeKeys(t, store, minFlushThresholdBytes*pacedFillPercent/100)
		},
		"its time has passed":    func(*testing.T, *WriteBehindStore) { time.Sleep(maxDuration) },
		"a flush is requested":   func(_ *testing.T, store *WriteBehindStore) { store.RequestFlush() },
		"a caller needs a flush": func(_ *testing.T, store *WriteBehindStore) { store.flushCallCount.Add(1) },
	} {
		t.Run(name, func(t *testing.T) {
			virtualtime.RunTest(t, func(t *testing.T) {
				store := NewWriteBehindStore(NewMemoryStore(), contextLifetime{t.Context()})
				go store.Run(time.Hour)
				writeKeys(t, store, minFlushThresholdBytes)
				time.Sleep(maxDuration / 4)
				require.Zero(t, store.flushCount.Load())

				endPacing(t, store)
				time.Sleep(2 * pacingInterval)
				require.NotZero(t, store.flushCount.Load())
			})
		})
	}
}

func TestFlushThatStartsLateIsNotPaced(t *testing.T) {
	virtualtime.RunTest(t, func(t *testing.T) {
		store := NewWriteBehindStore(NewMemoryStore(), contextLifetime{t.Context()})
		go store.Run(time.Hour)
		writeKeys(t, store, minFlushThresholdBytes*(100+pacedFillPercent)/100)
		require.NotZero(t, store.flushCount.Load())
	})
}
