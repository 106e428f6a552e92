package datadir

import (
	"bytes"
	"errors"
	"fmt"
	"math/rand/v2"
	"strconv"
	"sync"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"
	"go.uber.org/goleak"

	"github.com/rookline/lockcell/internal/storage/kv"
)

const (
	testPath = "/cell/replica"
	indexKey = "position"
)

func TestMain(m *testing.M) { goleak.VerifyTestMain(m) }

func openDirectory(t testing.TB, path string, options Options) *Directory {
	t.Helper()
	directory, err := Open(path, options)
	require.NoError(t, err)
	t.Cleanup(func() { _ = directory.Close() })
	return directory
}

func formatKey(index uint64) []byte { return fmt.Appendf(nil, "key/%08d", index) }

// valueByIndex caches the results of generateValue, whose generator is very slow under the race detector.
var valueByIndex sync.Map

// generateValue returns inline values for odd indexes and separated values for even ones.
func generateValue(index uint64) []byte {
	if cached, found := valueByIndex.Load(index); found {
		return []byte(cached.(string))
	}
	value := make([]byte, 3000-2950*(index%2))
	_, _ = rand.NewChaCha8([32]byte{byte(index), byte(index >> 8)}).Read(value)
	valueByIndex.Store(index, string(value))
	return value
}

func newEntries(index uint64) []*raftpb.Entry {
	return []*raftpb.Entry{{Index: &index, Term: new(uint64(1)), Data: generateValue(index)}}
}

// commitRange commits one batch for each index in [first, last].
func commitRange(store kv.Store, first, last uint64) error {
	for index := first; index <= last; index++ {
		batch := store.NewBatch()
		batch.Set(formatKey(index), generateValue(index))
		batch.Set([]byte(indexKey), strconv.AppendUint(nil, index, 10))
		if err := batch.Commit(index); err != nil {
			return err
		}
	}
	return nil
}

// checkState returns the state's index, or an error unless it holds exactly the batches up to it.
func checkState(state kv.Reader) (appliedIndex uint64, err error) {
	if _, err := state.Get([]byte(indexKey), func(value []byte) (err error) {
		appliedIndex, err = strconv.ParseUint(string(value), 10, 64)
		return err
	}); err != nil {
		return 0, err
	}
	for index := uint64(1); index <= appliedIndex; index++ {
		isEqual := false
		if _, err := state.Get(formatKey(index), func(value []byte) error {
			isEqual = bytes.Equal(value, generateValue(index))
			return nil
		}); err != nil {
			return 0, err
		} else if !isEqual {
			return 0, fmt.Errorf("state at index %d has a wrong value for index %d", appliedIndex, index)
		}
	}
	later, err := state.NewIterator(formatKey(appliedIndex+1), []byte(indexKey))
	if err != nil {
		return 0, err
	}
	if later.First() {
		err = fmt.Errorf("state at index %d has key %q", appliedIndex, later.Key())
	}
	return appliedIndex, errors.Join(err, later.Close())
}

func requireState(t testing.TB, state kv.Reader, expectedIndex uint64) {
	t.Helper()
	actualIndex, err := checkState(state)
	require.NoError(t, err)
	require.Equal(t, expectedIndex, actualIndex)
}

// createSnapshotStream returns the snapshot of a state at appliedIndex.
func createSnapshotStream(t testing.TB, appliedIndex uint64) []byte {
	t.Helper()
	sender := openDirectory(t, testPath, Options{FS: vfs.NewMem()})
	require.NoError(t, commitRange(sender.Store(), 1, appliedIndex))
	var stream bytes.Buffer
	require.NoError(t, sender.WriteSnapshot(t.Context(), &stream))
	require.NoError(t, sender.Close())
	return stream.Bytes()
}
