package filestore

import (
	"bytes"
	"errors"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/rookline/lockcell/internal/storage/kv"
	"github.com/rookline/lockcell/internal/testing/disktest"
	"github.com/rookline/lockcell/internal/testing/knownissue"
)

func (f *fixture) flushValue(key string, value []byte) {
	batch := f.Buffered().NewBatch()
	batch.Set([]byte(key), value)
	require.NoError(f.t, errors.Join(batch.Commit(1), f.Flush()))
}

// cleanDamagedPartition flips a bit at offset in the record of value, overwrites the next key, and cleans.
func cleanDamagedPartition(t *testing.T, value []byte, offset int) *fixture {
	t.Helper()
	fs := disktest.NewFS()
	f := newFixture(t, newOptions(fs), 0)
	f.flushValue("a-damaged", value)
	disktest.FlipBit(t, fs, f.getFilePath(1), offset)
	for version := range byte(4) {
		f.flushValue("a-intact", bytes.Repeat([]byte{version}, 1000))
	}
	require.NoError(t, f.removeGarbage())
	return f
}

// A file that keeps its garbage grows to maxFileBytes, at which a failed rewrite stops the store.
func TestCleaningCopiesADamagedValueAsDamaged(t *testing.T) {
	value := bytes.Repeat([]byte("v"), maxInlineValueBytes+1)
	for offset := range appendRecord(nil, kindValue, []byte("a-damaged"), value) {
		f := cleanDamagedPartition(t, value, offset)
		require.Zero(t, f.measureUsage().garbageBytes, "offset %d", offset)
		require.ErrorIs(t, f.TakeReadFailure(), kv.ErrCorrupt)
		_, err := f.Get([]byte("a-damaged"), func([]byte) error { return nil })
		require.ErrorIs(t, err, kv.ErrCorrupt, "offset %d", offset)
		_, err = listRecords(f, nil, nil)
		require.ErrorIs(t, err, kv.ErrCorrupt, "offset %d", offset)

		f.flushValue("a-damaged", []byte("repaired"))
		require.Equal(t, []string{"a-damaged=repaired", "a-intact=" + string(bytes.Repeat([]byte{3}, 1000))}, f.requireContent(f))
	}
}

func TestCleaningFreesTheGarbageBesideADamagedTable(t *testing.T) {
	f := cleanDamagedPartition(t, []byte("inline"), 0)
	require.ErrorIs(t, f.TakeReadFailure(), kv.ErrCorrupt)
	knownissue.ExpectFailure(t, "exhaustion-3", f.measureUsage().garbageBytes == 0)
}
