package datadir

import (
	"bytes"
	"encoding/binary"
	"errors"
	"flag"
	"fmt"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/rookline/lockcell/internal/storage/kv"
	"github.com/rookline/lockcell/internal/testing/disktest"
	"github.com/rookline/lockcell/internal/testing/iterations"
)

var restartCount = flag.Int("restart-count", 100, "number of restarts in TestFaultsDuringCompactionsKeepDurablePrefix; a fifth of it with -short")

// ringKeyCount keys are overwritten in a scattered cycle, which keeps compactions busy.
const ringKeyCount = 1009

func formatRingKey(index uint64) []byte { return formatKey(index * 389 % ringKeyCount) }

func commitRingValue(store kv.Store, index uint64) error {
	batch := store.NewBatch()
	batch.Set(formatRingKey(index), generateValue(index))
	batch.Set([]byte(indexKey), binary.BigEndian.AppendUint64(nil, index))
	return batch.Commit(index)
}

// checkRing returns the index of a view of store, and checks every value against it.
func checkRing(store kv.Store) (appliedIndex uint64, err error) {
	view := store.NewView()
	defer view.Close()
	_, err = view.Get([]byte(indexKey), func(value []byte) error {
		appliedIndex = binary.BigEndian.Uint64(value)
		return nil
	})
	checkedCount := uint64(iterations.ScaleCount(ringKeyCount)) // Under the race detector, Pebble records a stack trace in each Get.
	for index := appliedIndex; err == nil && index > 0 && index+checkedCount > appliedIndex; index-- {
		isEqual := false
		if _, err = view.Get(formatRingKey(index), func(value []byte) error {
			isEqual = bytes.Equal(value, generateValue(index))
			return nil
		}); err == nil && !isEqual {
			err = fmt.Errorf("state at index %d has a wrong value for index %d", appliedIndex, index)
		}
	}
	return appliedIndex, err
}

func requireCompleteSnapshot(t *testing.T, directory *Directory, expectedIndex uint64) {
	t.Helper()
	var stream bytes.Buffer
	require.NoError(t, directory.WriteSnapshot(t.Context(), &stream))
	snapshot, err := directory.ReceiveSnapshot(t.Context(), &stream)
	require.NoError(t, err)
	defer snapshot.Discard()
	actualIndex, err := checkRing(snapshot.state.Buffered())
	require.NoError(t, err)
	require.Equal(t, expectedIndex, actualIndex)
}

// TestFaultsDuringCompactionsKeepDurablePrefix repeatedly stops a busy store with an I/O error or
// with Close, and every second time with a power loss too.
func TestFaultsDuringCompactionsKeepDurablePrefix(t *testing.T) {
	t.Parallel()
	fs, random := disktest.NewFS(), rand.New(rand.NewPCG(1, 1))
	var durableIndex uint64
	// The progress between two faults depends on how many operations the reader gets, so there can be additional restarts.
	const minDurableIndex = 3 * ringKeyCount
	for restart := 0; restart < iterations.ScaleCount(*restartCount) || durableIndex <= minDurableIndex && restart < 3**restartCount; restart++ {
		directory, err := Open(testPath, Options{FS: fs, FlushInterval: time.Millisecond})
		require.NoError(t, err)
		state := directory.state.Load()
		index, err := checkRing(state.Buffered())
		require.NoError(t, err)
		require.GreaterOrEqual(t, index, durableIndex)

		requireCompleteSnapshot(t, directory, index)

		var remaining atomic.Int64
		remaining.Store(random.Int64N(3000))
		fs.SetHook(func(disktest.Operation) error {
			if remaining.Add(-1) == 0 {
				return syscall.EIO
			}
			return nil
		})
		var reader sync.WaitGroup
		reader.Go(func() {
			var err error
			for err == nil {
				_, err = checkRing(state.Buffered())
			}
			assert.True(t, errors.Is(err, syscall.EIO) || errors.Is(err, ErrClosed), "%v", err)
		})
		for lastIndex := index + 500; err == nil && index < lastIndex; index++ {
			if err = commitRingValue(state.Buffered(), index+1); err == nil && index%16 == 0 {
				err = state.Flush()
			}
		}
		require.True(t, err == nil || errors.Is(err, syscall.EIO), "%v", err)
		fs.SetHook(nil)
		durableIndex = state.DurableIndex()
		if restart%2 == 0 {
			fs = fs.CloneAfterPowerLoss(random.IntN(3)*50, random.Uint64())
		}
		_ = directory.Close()
		reader.Wait()
	}
	require.Greater(t, durableIndex, uint64(minDurableIndex))
}
