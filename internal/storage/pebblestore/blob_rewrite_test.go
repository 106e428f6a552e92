package pebblestore

import (
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/stretchr/testify/require"

	"github.com/rookline/lockcell/internal/storage/kv"
	"github.com/rookline/lockcell/internal/testing/disktest"
)

// rewriteBlobFile calls damage with a blob file, half of which is garbage, and then lets Pebble rewrite it.
// It returns the error that stops the database.
func rewriteBlobFile(t *testing.T, damage func(fs *disktest.FS, path string)) error {
	t.Helper()
	const valueCount, valueBytes = 100, 16 << 10
	var mayRewrite atomic.Bool
	fs := disktest.NewFS()
	options := &pebble.Options{FS: fs, DisableWAL: true}
	options.Levels[0].Compression = func() *sstable.CompressionProfile { return sstable.NoCompression }
	options.Experimental.ValueSeparationPolicy = func() pebble.ValueSeparationPolicy {
		policy := pebble.ValueSeparationPolicy{Enabled: true, MinimumSize: 1, MaxBlobReferenceDepth: 10, TargetGarbageRatio: 1}
		if mayRewrite.Load() {
			policy.TargetGarbageRatio = 0.01
		}
		return policy
	}
	database, err := OpenDatabase("/state", options, slog.New(slog.DiscardHandler))
	require.NoError(t, err)
	defer database.Close()
	store := database.Pebble
	for index := range valueCount {
		require.NoError(t, store.Set(fmt.Append(nil, "key", index), make([]byte, valueBytes), pebble.NoSync))
	}
	require.NoError(t, store.Flush())
	for index := 0; index < valueCount; index += 2 {
		require.NoError(t, store.Delete(fmt.Append(nil, "key", index), pebble.NoSync))
	}
	require.NoError(t, errors.Join(store.Flush(), store.Compact(t.Context(), []byte("a"), []byte("z"), false)))

	names, err := fs.List("/state")
	require.NoError(t, err)
	damage(fs, "/state/"+names[slices.IndexFunc(names, func(name string) bool { return strings.HasSuffix(name, ".blob") })])
	mayRewrite.Store(true)
	require.Eventually(t, func() bool { // Pebble picks compactions after a flush.
		return database.Check(errors.Join(store.Delete([]byte("other"), pebble.NoSync), store.Flush())) != nil
	}, 30*time.Second, 10*time.Millisecond)
	return database.Err()
}

func TestRewriteOfADamagedBlobFileStopsTheDatabase(t *testing.T) {
	require.ErrorIs(t, rewriteBlobFile(t, func(fs *disktest.FS, path string) {
		content := disktest.ReadFile(t, fs, path)
		for offset := len(content) / 2; offset < len(content)*3/4; offset += 8 << 10 {
			disktest.FlipBit(t, fs, path, offset)
		}
	}), kv.ErrCorrupt)
}

func TestRewriteOfAnUnreadableBlobFileStopsTheDatabase(t *testing.T) {
	require.ErrorIs(t, rewriteBlobFile(t, func(fs *disktest.FS, path string) {
		var operationCount atomic.Int64
		fs.SetHook(func(operation disktest.Operation) error {
			if operation.Path == path && operationCount.Add(1) > 20 {
				return syscall.EIO
			}
			return nil
		})
	}), syscall.EIO)
}
