package filestore

import (
	"errors"
	"slices"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/rookline/lockcell/internal/storage/kv"
	"github.com/rookline/lockcell/internal/testing/disktest"
	"github.com/rookline/lockcell/internal/testing/iterations"
)

// workload goes through every kind of write: appends, merges, range deletions, splits, joins and cleaning.
type workload struct {
	*fixture
	disk *disktest.FS
	// The store must recover the content from before or after the step in progress.
	before, after []string
}

func newWorkload(t *testing.T) *workload {
	t.Helper()
	fs := disktest.NewFS()
	return &workload{fixture: newFixture(t, newOptions(smallFS{fs, 600}), 48), disk: fs}
}

func (w *workload) runSteps(stepCount int) (err error) {
	for step := 0; step < stepCount && err == nil; step++ {
		w.commitRandomBatch()
		w.after = w.requireContent(w.model)
		err = w.Flush()
		if err != nil {
			break
		}
		w.before = w.after
		if step%6 == 5 {
			err = w.removeGarbage()
		}
	}
	return err
}

func (w *workload) checkRecovery(fs *disktest.FS) error {
	actual, err := recoverContent(fs, w.keyCount)
	if err == nil && !slices.Equal(actual, w.before) && !slices.Equal(actual, w.after) {
		return errors.New("the content is neither that before nor that after the step")
	}
	return err
}

// checkPowerLosses cuts the power before every write, and returns the first wrong recovery.
func checkPowerLosses(t *testing.T, skipsSync func(path string) bool) (firstErr error) {
	t.Helper()
	w, seed := newWorkload(t), uint64(0)
	w.disk.SetHook(func(operation disktest.Operation) error {
		for unsyncedPercent := 0; unsyncedPercent <= 100 && operation.IsWrite && firstErr == nil; unsyncedPercent += 50 {
			seed++
			firstErr = w.checkRecovery(w.disk.CloneAfterPowerLoss(unsyncedPercent, seed))
		}
		if operation.IsSync && skipsSync(operation.Path) {
			return disktest.ErrSkipSync
		}
		return nil
	})
	require.NoError(t, w.runSteps(iterations.ScaleCount(40)))
	w.disk.SetHook(nil)
	return firstErr
}

func TestPowerLossAtEveryWriteKeepsOldOrNewContent(t *testing.T) {
	require.NoError(t, checkPowerLosses(t, func(string) bool { return false }))
}

func TestPowerLossCheckDetectsEachMissingSync(t *testing.T) {
	for _, suffix := range []string{dataFileSuffix, manifestName + ".new", testPath} {
		require.Error(t, checkPowerLosses(t, func(path string) bool { return strings.HasSuffix(path, suffix) }), suffix)
	}
}

func TestIOErrorAtEveryOperationIsReportedAndRecoverable(t *testing.T) {
	for limit, count := 1, 1; limit <= count; limit++ {
		w := newWorkload(t)
		count = 0
		w.disk.SetHook(func(disktest.Operation) error {
			count++
			if count == limit {
				return syscall.EIO
			}
			return nil
		})
		err := w.runSteps(7)
		w.disk.SetHook(nil)
		if err != nil {
			require.ErrorIs(t, err, syscall.EIO, "operation %d", limit)
			require.NotErrorIs(t, err, kv.ErrCorrupt, "operation %d", limit)
		}
		w.Close()
		require.NoError(t, w.checkRecovery(w.disk), "operation %d", limit)
	}
}

// A read may miss damage in garbage, but the scrub may not.
func TestDamageOrTruncationAtAnyOffsetGivesNoWrongResult(t *testing.T) {
	fs := disktest.NewFS()
	f := newFixture(t, newOptions(fs), 12)
	for range 10 {
		f.commitRandomBatch()
		require.NoError(t, f.Flush())
	}
	expected := f.requireContent(f.model)
	for _, path := range disktest.ListFiles(t, fs, testPath) {
		intact := disktest.ReadFile(t, fs, path)
		for offset := range intact {
			disktest.FlipBit(t, fs, path, offset)
			actual, err := recoverContent(fs, f.keyCount)
			if err == nil {
				require.Equal(t, expected, actual, "%s at offset %d", path, offset)
				err = f.VerifyFiles(t.Context(), new(atomic.Int64))
			}
			require.ErrorIs(t, err, kv.ErrCorrupt, "%s at offset %d", path, offset)
			f.requireCorrectOrFailedLookups(fs)

			disktest.WriteFile(t, fs, path, slices.Clone(intact[:offset]))
			_, err = recoverContent(fs, f.keyCount)
			require.ErrorIs(t, err, kv.ErrCorrupt, "%s with %d bytes", path, offset)
			disktest.WriteFile(t, fs, path, intact)
		}
	}
}

// requireCorrectOrFailedLookups opens the store on fs, so that no scan finds its damage first.
func (f *fixture) requireCorrectOrFailedLookups(fs *disktest.FS) {
	store, err := Open(testPath, newOptions(fs))
	if err != nil {
		return
	}
	defer store.Close()
	for number := range f.keyCount {
		values := [2]string{"absent", "absent"}
		for index, source := range []kv.Reader{f.model, store} {
			_, err = source.Get(formatKey(number), func(value []byte) error {
				values[index] = string(value)
				return nil
			})
		}
		if err != nil {
			require.ErrorIs(f.t, err, kv.ErrCorrupt)
			return
		}
		require.Equal(f.t, values[0], values[1])
	}
}

// Each round starts without cached indexes, so deletions, merges and cleaning all meet the failure.
func TestFlushThatCannotReadEarlierRecordsLosesNothing(t *testing.T) {
	w, survivedCount := newWorkload(t), 0
	for round := range 60 {
		expected := w.model.Clone()
		w.commitRandomBatch()
		remainingReadCount := round % 7 * 3
		w.disk.SetHook(func(operation disktest.Operation) error {
			if operation.IsWrite || !strings.HasSuffix(operation.Path, dataFileSuffix) {
				return nil
			}
			if remainingReadCount--; remainingReadCount < 0 {
				return syscall.EIO
			}
			return nil
		})
		err := errors.Join(w.Flush(), w.removeGarbage())
		w.disk.SetHook(nil)
		if err != nil { // A range deletion cannot be deferred.
			require.ErrorIs(t, err, syscall.EIO)
			w.model = expected
		} else if w.TakeReadFailure() != nil {
			survivedCount++
			require.Len(t, disktest.ListFiles(t, w.disk, testPath), len(w.current.Load().partitions)+1)
		}
		w.Close()
		actual, err := recoverContent(w.fs, w.keyCount)
		require.NoError(t, err)
		require.Equal(t, w.requireContent(w.model), actual, "round %d", round)
		w.Store, err = Open(testPath, newOptions(w.fs))
		require.NoError(t, err)
	}
	require.Greater(t, survivedCount, 20)
}

// The range deletion reads the partition again after its first read has failed.
func TestOneFailedReadOfARangeDeletionIsNoDamage(t *testing.T) {
	const keyCount, deletedCount = 4000, 10
	for failedReadNumber := range 4 {
		disk := disktest.NewFS()
		fs := &fixedSpaceFS{disk, vfs.DiskUsage{TotalBytes: 1 << 30, AvailBytes: 1 << 30}}
		f := newFixture(t, newOptions(fs), 1)
		writeValues(t, f.Store, keyCount, 1, 200)
		fs.usage.AvailBytes = 8 << 10
		readCount := 0
		disk.SetHook(func(operation disktest.Operation) error {
			if operation.IsWrite || !strings.HasSuffix(operation.Path, dataFileSuffix) {
				return nil
			}
			if readCount++; readCount == failedReadNumber+1 {
				return syscall.EIO
			}
			return nil
		})
		_, err := f.appendWrites(func(writer kv.Writer) { writer.DeleteRange(formatKey(0), formatKey(3*deletedCount)) })
		disk.SetHook(nil)
		require.NoError(t, err, "read %d", failedReadNumber)
		require.Greater(t, readCount, failedReadNumber)
		require.EqualValues(t, keyCount-deletedCount, f.current.Load().partitions[0].KeyCount)
	}
}
