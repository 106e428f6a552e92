package filestore

import (
	"io"
	"math/rand/v2"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
)

// BenchmarkLargeWrites overwrites 1,000 values of 256 KiB as fast as the store flushes and cleans. Its percentiles are
// those of the time that a small write, arriving at a random instant, would wait for the current commit.
func BenchmarkLargeWrites(b *testing.B) {
	store, err := Create(filepath.Join(b.TempDir(), "state"), newOptions(vfs.Default))
	require.NoError(b, err)
	defer store.Close()
	value := make([]byte, 256<<10)
	b.SetBytes(int64(len(value)))
	var waits []time.Duration
	for index := uint64(1); b.Loop(); index++ {
		startedAt, batch := time.Now(), store.Buffered().NewBatch()
		batch.Set(formatKey(3*rand.IntN(1000)), value)
		require.NoError(b, batch.Commit(index))
		for wait := time.Since(startedAt); wait > 0; wait -= 100 * time.Microsecond {
			waits = append(waits, wait)
		}
	}
	slices.Sort(waits)
	b.ReportMetric(waits[len(waits)/2].Seconds()*1e3, "p50-ms")
	b.ReportMetric(waits[len(waits)*99/100].Seconds()*1e3, "p99-ms")
}

// BenchmarkExport exports 200,000 values of 860 bytes, each of which has been overwritten about three times.
func BenchmarkExport(b *testing.B) {
	const keyCount = 200_000
	store, err := Create(filepath.Join(b.TempDir(), "state"), newOptions(vfs.Default))
	require.NoError(b, err)
	defer store.Close()
	value := make([]byte, 860)
	for range 4 * keyCount {
		batch := store.Buffered().NewBatch()
		batch.Set(formatKey(3*rand.IntN(keyCount)), value)
		require.NoError(b, batch.Commit(1))
	}
	require.NoError(b, store.Flush())
	var exportedBytes int64
	for b.Loop() {
		exportedBytes = 0
		require.NoError(b, store.ExportFlushedFiles(func(_ string, sizeBytes int64, content io.Reader) error {
			exportedBytes += sizeBytes
			_, err := io.Copy(io.Discard, content)
			return err
		}))
	}
	total := store.measureUsage()
	b.ReportMetric(float64(exportedBytes)/1e6, "exported-MB")
	b.ReportMetric(float64(total.liveBytes)/1e6, "live-MB")
	b.ReportMetric(float64(total.liveBytes+total.garbageBytes)/1e6, "stored-MB")
}
