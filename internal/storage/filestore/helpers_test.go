package filestore

import (
	"bytes"
	"errors"
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
	"go.uber.org/goleak"

	"github.com/rookline/lockcell/internal/storage/disk"
	"github.com/rookline/lockcell/internal/storage/kv"
)

const testPath = "/state"

func TestMain(m *testing.M) { goleak.VerifyTestMain(m) }

// smallFS reports a size with which a partition is full at partitionBytes.
type smallFS struct {
	vfs.FS
	partitionBytes uint64
}

func (fs smallFS) GetDiskUsage(string) (vfs.DiskUsage, error) {
	return vfs.DiskUsage{TotalBytes: 8 * partitionsPerReserve * fs.partitionBytes, AvailBytes: 1 << 40}, nil
}

func newOptions(fs vfs.FS) Options {
	return Options{FS: fs, IndexCacheBytes: 1 << 20, FlushInterval: time.Hour}
}

// fixture gives a store and its model the same writes.
type fixture struct {
	*Store
	t        *testing.T
	model    *kv.MemoryStore
	random   *rand.Rand
	keyCount int
}

func newFixture(t *testing.T, options Options, keyCount int) *fixture {
	t.Helper()
	store, err := Create(testPath, options)
	require.NoError(t, errors.Join(err, disk.SyncDirectory(options.FS, "/")))
	f := &fixture{store, t, kv.NewMemoryStore(), rand.New(rand.NewPCG(1, uint64(keyCount))), keyCount}
	t.Cleanup(func() { f.Close() })
	return f
}

func formatKey(number int) []byte { return fmt.Appendf(nil, "%c%06d", 'a'+number%3, number) }

func (f *fixture) drawKey() []byte { return formatKey(f.random.IntN(f.keyCount)) }

// commitRandomBatch writes inline and separated values and deletions, and sometimes deletes a range.
func (f *fixture) commitRandomBatch() {
	actual, expected := f.Buffered().NewBatch(), f.model.NewBatch()
	if lower, upper := f.drawKey(), f.drawKey(); f.random.IntN(8) == 0 {
		actual.DeleteRange(lower, upper)
		expected.DeleteRange(lower, upper)
	}
	deletionPercent := f.random.IntN(80)
	for range 1 + f.random.IntN(f.keyCount>>f.random.IntN(4)) {
		key, value := f.drawKey(), bytes.Repeat(fmt.Append(nil, f.random.Uint32()), f.random.IntN(1<<f.random.IntN(7)))
		isDeletion := f.random.IntN(100) < deletionPercent
		for _, batch := range []kv.Batch{actual, expected} {
			if isDeletion {
				batch.Delete(key)
			} else {
				batch.Set(key, value)
			}
		}
	}
	require.NoError(f.t, errors.Join(actual.Commit(1), expected.Commit(1)))
}

// removeGarbage cleans as if the disk were full.
func (f *fixture) removeGarbage() error {
	f.Compact(f.t.Context(), disk.Space{TotalBytes: 8})
	return f.Err()
}

func listRecords(source kv.Reader, lower, upper []byte) (records []string, err error) {
	err = kv.ScanRange(source, lower, upper, func(key, value []byte) (bool, error) {
		records = append(records, string(key)+"="+string(value))
		return true, nil
	})
	return records, err
}

// describeContent returns the results of a scan, and then of a lookup of each key.
func describeContent(source kv.Reader, keyCount int) ([]string, error) {
	records, err := listRecords(source, nil, nil)
	for number := 0; number < keyCount && err == nil; number++ {
		_, err = source.Get(formatKey(number), func(value []byte) error {
			records = append(records, fmt.Sprint(number, "=", string(value)))
			return nil
		})
	}
	return records, err
}

func (f *fixture) requireContent(source kv.Reader) []string {
	records, err := describeContent(source, f.keyCount)
	require.NoError(f.t, err)
	return records
}

// recoverContent opens the store on fs and describes it.
func recoverContent(fs vfs.FS, keyCount int) ([]string, error) {
	store, err := Open(testPath, newOptions(fs))
	if err != nil {
		return nil, err
	}
	defer store.Close()
	return describeContent(store, keyCount)
}
