package kv

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func readKeys(t *testing.T, reader Reader, lower, upper []byte) (keys []byte) {
	t.Helper()
	iterator, err := reader.NewIterator(lower, upper)
	require.NoError(t, err)
	for isValid := iterator.SeekGE(nil); isValid; isValid = iterator.Next() {
		keys = append(keys, iterator.Key()...)
	}
	require.NoError(t, iterator.Close())
	return keys
}

func TestMemoryStoreIsolatesViewsAndClones(t *testing.T) {
	store := NewMemoryStore()
	batch := store.NewBatch()
	for _, key := range []byte("dbca") {
		batch.Set([]byte{key}, nil)
	}
	require.NoError(t, batch.Commit(1))
	require.Equal(t, "bc", string(readKeys(t, store, []byte("b"), []byte("d"))))
	store.Flush()
	view, clone := store.NewView(), store.Clone()

	batch = store.NewBatch()
	batch.DeleteRange([]byte("a"), []byte("c"))
	batch.Set([]byte("b"), nil)
	batch.Delete([]byte("d"))
	require.NoError(t, batch.Commit(2))
	require.Equal(t, "bc", string(readKeys(t, store, nil, nil)))
	require.EqualValues(t, 1, store.DurableIndex())
	for _, reader := range []Reader{view, clone, store.CloneDurable()} {
		require.Equal(t, "abcd", string(readKeys(t, reader, nil, nil)))
	}
}
