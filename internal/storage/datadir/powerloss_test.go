package datadir

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"math"
	"os"
	"regexp"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/rookline/lockcell/internal/storage/kv"
	"github.com/rookline/lockcell/internal/testing/disktest"
	"github.com/rookline/lockcell/internal/testing/iterations"
)

const snapshotIndex = 40

// content summarizes a data directory.
type content struct {
	identity                                string
	truncatedIndex, lastIndex, appliedIndex uint64
}

// recoverContent opens a directory and checks every entry and value in it.
func recoverContent(fs vfs.FS, path string) (actual content, err error) {
	directory, err := Open(path, Options{FS: fs})
	if err != nil {
		return actual, err
	}
	defer directory.Close()
	log := directory.Log()
	actual = content{identity: string(directory.Identity()), truncatedIndex: log.FirstIndex() - 1, lastIndex: log.LastIndex()}
	entries, err := log.Entries(log.FirstIndex(), log.LastIndex()+1, math.MaxUint64)
	if err != nil {
		return actual, err
	}
	for i, entry := range entries {
		if index := log.FirstIndex() + uint64(i); !bytes.Equal(entry.GetData(), generateValue(index)) {
			return actual, fmt.Errorf("entry %d has wrong data", index)
		}
	}
	actual.appliedIndex, err = checkState(directory.Store())
	return actual, err
}

// bounds gives the content before and after the step in progress.
type bounds struct{ before, after content }

func (b bounds) checkRecovery(fs vfs.FS) error {
	actual, err := recoverContent(fs, testPath)
	if err != nil || actual == b.before || actual == b.after {
		return err
	}
	return fmt.Errorf("recovered %+v, expected %+v or %+v", actual, b.before, b.after)
}

// lifecycle takes a directory through every operation that writes to it. Each step is atomic, and
// durable when it returns.
type lifecycle struct {
	options   Options
	stream    []byte
	directory *Directory
	err       error

	mutex  sync.Mutex
	bounds bounds
}

func newLifecycle(fs vfs.FS, stream []byte) *lifecycle {
	return &lifecycle{options: Options{FS: fs, LogSegmentBytes: 1024}, stream: stream}
}

func (l *lifecycle) runStep(after content, operations ...func() error) {
	setBounds := func(before content) {
		l.mutex.Lock()
		defer l.mutex.Unlock()
		if l.err == nil {
			l.bounds = bounds{before, after}
		}
	}
	setBounds(l.bounds.after)
	for _, operation := range operations {
		if l.err == nil {
			l.err = operation()
		}
	}
	setBounds(after)
}

func (l *lifecycle) installSnapshot() error {
	snapshot, err := l.directory.ReceiveSnapshot(context.Background(), bytes.NewReader(l.stream))
	if err != nil {
		return err
	}
	defer snapshot.Discard()
	return snapshot.Install()
}

func (l *lifecycle) runSteps() error {
	open := func() error {
		directory, err := Open(testPath, l.options)
		if err == nil {
			l.directory = directory
		}
		return err
	}
	closeDirectory := func() error { return l.directory.Close() }
	syncLog := func() error { return l.directory.Log().Sync() }
	flushState := func() error { return l.directory.state.Load().Flush() }
	addEntry := func(identity string, truncatedIndex, index uint64) {
		l.runStep(content{identity, truncatedIndex, index, index - 1}, func() error { return l.directory.Log().Append(nil, newEntries(index)) }, syncLog)
		l.runStep(content{identity, truncatedIndex, index, index}, func() error { return commitRange(l.directory.Store(), index, index) }, flushState)
	}

	l.runStep(content{}, open)
	l.runStep(content{identity: "a"}, func() error { return l.directory.SaveIdentity([]byte("a")) })
	for index := uint64(1); index <= 5; index++ {
		addEntry("a", 0, index)
	}
	l.runStep(content{"a", 4, 5, 5}, func() error { return l.directory.Log().Truncate(4, 0) }, syncLog)
	l.runStep(content{"b", 4, 5, 5}, func() error { return l.directory.SaveIdentity([]byte("b")) })
	l.runStep(content{"b", 4, 5, 5}, closeDirectory, open, func() error { return l.directory.WriteSnapshot(context.Background(), &bytes.Buffer{}) })
	l.runStep(content{"b", 4, 5, snapshotIndex}, l.installSnapshot)
	l.runStep(content{"b", snapshotIndex, snapshotIndex, snapshotIndex}, func() error { return l.directory.Log().Reset(snapshotIndex, 1) })
	addEntry("b", snapshotIndex, snapshotIndex+1)
	l.runStep(content{}, closeDirectory, func() error { return SetAside(testPath, l.options) })
	l.runStep(content{identity: "c"}, open, func() error { return l.directory.SaveIdentity([]byte("c")) })
	l.runStep(content{}, closeDirectory, func() error { return SetAside(testPath, l.options) })
	if l.directory != nil {
		_ = l.directory.Close()
	}
	return l.err
}

// checkPowerLosses cuts the power before every write of a lifecycle and after its end, once for each
// of unsyncedPercents. It returns the first wrong recovery. Matching syncs are skipped.
func checkPowerLosses(t *testing.T, skipsSync func(path string) bool, unsyncedPercents ...int) error {
	t.Helper()
	var checks []func() error
	fs := disktest.NewFS()
	l := newLifecycle(fs, createSnapshotStream(t, snapshotIndex))
	recordCrashes := func() {
		l.mutex.Lock()
		defer l.mutex.Unlock()
		for _, unsyncedPercent := range unsyncedPercents {
			crashed, expected := fs.CloneAfterPowerLoss(unsyncedPercent, uint64(len(checks))), l.bounds
			checks = append(checks, func() error { return expected.checkRecovery(crashed) })
		}
	}
	fs.SetHook(func(operation disktest.Operation) error {
		if operation.IsWrite {
			recordCrashes()
		}
		if operation.IsSync && skipsSync(operation.Path) {
			return disktest.ErrSkipSync
		}
		return nil
	})
	require.NoError(t, l.runSteps())
	recordCrashes()
	t.Logf("%d power losses", len(checks))
	for i, check := range checks {
		if err := check(); err != nil {
			return fmt.Errorf("power loss %d with %d%% of the unsynced data: %w", i, unsyncedPercents[i%len(unsyncedPercents)], err)
		}
	}
	return nil
}

func TestPowerLossAtEveryWriteKeepsOldOrNewContent(t *testing.T) {
	t.Parallel()
	unsyncedPercents := []int{50, 0, 100}
	require.NoError(t, checkPowerLosses(t, func(string) bool { return false }, unsyncedPercents[:iterations.ScaleCount(len(unsyncedPercents))]...))
}

func TestPowerLossCheckDetectsEachMissingSync(t *testing.T) {
	syncs := []struct{ name, pattern string }{
		{"parent directory", `^/cell$`},
		{"data directory", `^` + testPath + `$`},
		{"metadata file", `/metadata\.new$`},
		{"metadata rename", `/replica-data$`},
		{"snapshot file", `/state-\w{12}/.*\.records$`},
		{"snapshot directory", `/state-\w{12}$`},
		{"flushed table", `/state-initial/.*\.records$`},
		{"state manifest", `/state-initial/manifest\.new$`},
		{"state directory", `/state-initial$`},
	}
	for _, skipped := range syncs[:iterations.ScaleCount(len(syncs))] {
		err := checkPowerLosses(t, regexp.MustCompile(skipped.pattern).MatchString, 0)
		require.Error(t, err, skipped.name)
		t.Logf("%s: %v", skipped.name, err)
	}
}

// ioFault fails one read or write, or all from it on.
type ioFault struct {
	errno                   syscall.Errno
	affectsWrites, persists bool
}

// newHook counts the affected operations in count, and starts the fault at number limit.
func (f ioFault) newHook(count *atomic.Int64, limit int64) disktest.Hook {
	return func(operation disktest.Operation) error {
		if operation.IsWrite != f.affectsWrites {
			return nil
		}
		if number := count.Add(1); number == limit || (f.persists && number > limit) {
			return &os.PathError{Op: "test", Path: operation.Path, Err: f.errno}
		}
		return nil
	}
}

func (f ioFault) checkLifecycles(t *testing.T) {
	t.Helper()
	stream, failureCount := createSnapshotStream(t, snapshotIndex), 0
	stride := 1
	if testing.Short() {
		stride = 23
	}
	for limit := int64(1); ; limit += int64(stride) {
		var count atomic.Int64
		fs := disktest.NewFS()
		fs.SetHook(f.newHook(&count, limit))
		l := newLifecycle(fs, stream)
		if err := l.runSteps(); err != nil {
			failureCount++
			require.ErrorIs(t, err, f.errno, "operation %d", limit)
			require.False(t, errors.Is(err, kv.ErrCorrupt) || errors.Is(err, ErrSenderCorrupt), "operation %d: %v", limit, err)
		}
		fs.SetHook(nil)
		require.NoError(t, l.bounds.checkRecovery(fs), "operation %d", limit)
		if count.Load() < limit {
			break
		}
	}
	require.Greater(t, failureCount, 200/stride)
}

func TestIOErrorAtEveryOperationIsReportedAndRecoverable(t *testing.T) {
	for _, fault := range []ioFault{{syscall.ENOSPC, true, true}, {syscall.EIO, true, false}, {syscall.EACCES, false, true}} {
		t.Run(fault.errno.Error(), func(t *testing.T) {
			t.Parallel()
			fault.checkLifecycles(t)
		})
	}
}
