// Package datadir manages a replica's data directory: its identity, its Raft log, the store
// under its state machine, and snapshots of that store.
//
// No storage failure ends the process. The log and the store each stop at their first failure and
// return it from then on; the owner closes the Directory and opens it again. Only an error that
// wraps kv.ErrCorrupt justifies SetAside. A failed read stops the store only if a flush depends on it.
package datadir

import (
	"bytes"
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"os"
	"slices"
	"strings"
	"sync"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/time/rate"

	"github.com/rookline/lockcell/internal/storage/disk"
	"github.com/rookline/lockcell/internal/storage/filestore"
	"github.com/rookline/lockcell/internal/storage/kv"
	"github.com/rookline/lockcell/internal/storage/raftlog"
)

var (
	// ErrLocked means that the directory is already open.
	ErrLocked = errors.New("data directory is in use by another process")
	// ErrUnsupportedFormat means that another version of lockcell wrote the data.
	ErrUnsupportedFormat = errors.New("unsupported data format")
	// ErrNotEmpty is returned by CreateWithState.
	ErrNotEmpty = errors.New("data directory is not empty")
	// ErrClosed is returned by a closed Directory, and by a store that was closed or replaced.
	ErrClosed = filestore.ErrClosed
)

// Directory is an open, locked data directory. Its methods are safe for concurrent use.
type Directory struct {
	options         Options
	dataPath        string
	lock            io.Closer
	guard           *guardedFS
	log             raftlog.Log
	state           atomic.Pointer[filestore.Store]
	metadata        atomic.Pointer[metadata]
	conflictPaths   atomic.Pointer[[]string]
	snapshotLimiter *rate.Limiter
	removals        sync.WaitGroup
	processedBytes  atomic.Int64

	markSupersededOnce sync.Once

	// mutex serializes changes of the layout.
	mutex    sync.Mutex
	staged   map[*Snapshot]struct{}
	isClosed bool
	// flushThresholdBytes is 0 until EnlargeWriteBuffer.
	flushThresholdBytes int
	// failure is set when the metadata on disk is unknown, or the directory is closed.
	failure error
}

// Open opens the data directory at path, and creates it if it holds no data.
func Open(path string, options Options) (*Directory, error) {
	options = options.withDefaults()
	lock, err := lockDirectory(options.FS, path)
	if err != nil {
		return nil, fmt.Errorf("open data directory %s: %w", path, err)
	}
	d := &Directory{
		options:         options,
		dataPath:        options.FS.PathJoin(path, dataName),
		lock:            lock,
		snapshotLimiter: rate.NewLimiter(rate.Limit(options.SnapshotBytesPerSecond), snapshotChunkBytes),
		staged:          map[*Snapshot]struct{}{},
	}
	if err := d.openData(path); err != nil {
		return nil, fmt.Errorf("open data directory %s: %w", path, errors.Join(err, d.Close()))
	}
	d.findConflicts()
	return d, nil
}

func (d *Directory) openData(path string) error {
	fs := d.options.FS
	_, err := fs.Stat(d.dataPath)
	if errors.Is(err, os.ErrNotExist) {
		err = createData(path, d.options, nil)
	} else if err == nil {
		err = disk.SyncDirectory(fs, path) // The process that created the data may have been killed before this.
	}
	if err != nil {
		return err
	}
	if err := d.guardPath(); err != nil {
		return err
	}
	stored, err := readMetadata(d.options.FS, d.dataPath)
	if err != nil {
		return err
	}
	d.metadata.Store(&stored)
	if err := d.removeObsoleteFiles(stored.StateName); err != nil {
		return err
	}
	if d.log, err = openLog(d.dataPath, d.options, false); err != nil {
		return err
	}
	if stored.Version == pebbleFormatVersion {
		return d.convertDirectory()
	}
	state, err := filestore.Open(d.joinPath(stored.StateName), d.options.getStoreOptions())
	if err != nil {
		return err
	}
	d.state.Store(state)
	if err := errors.Join(d.checkWritable(stored.StateName), d.checkWritable(logName)); err != nil {
		return err
	}
	// The version is durable before the caller can write a log entry that an earlier release would misread.
	return d.updateMetadata(func(next *metadata) { next.Version = FormatVersion })
}

// checkWritable fails at once if the subdirectory with name accepts no new file, which only a later write would notice.
func (d *Directory) checkWritable(name string) error {
	path := d.options.FS.PathJoin(d.dataPath, name, "write-probe")
	file, err := d.options.FS.Create(path, vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	return errors.Join(file.Close(), d.options.FS.Remove(path))
}

// guardPath binds all further I/O of d to the data that is at its path now.
func (d *Directory) guardPath() (err error) {
	if d.guard, err = newGuardedFS(d.options.FS, d.dataPath); err == nil {
		d.options.FS = d.guard
	}
	return err
}

// CheckPath returns ErrReplaced as soon as that applies. Writes to open files do not notice it.
func (d *Directory) CheckPath() error { return d.guard.checkPath() }

func openLog(dataPath string, options Options, create bool) (raftlog.Log, error) {
	path := options.FS.PathJoin(dataPath, logName)
	segmentBytes := cmp.Or(options.LogSegmentBytes, MeasureFileSystem(dataPath, options).LogSegmentBytes())
	return raftlog.OpenSegments(path, raftlog.Options{FS: options.FS, Create: create, SegmentBytes: segmentBytes})
}

// removeObsoleteFiles removes the checkpoints and unused states of earlier processes. It starts before
// Open's first write, which would fail every time if they are what fills the disk.
func (d *Directory) removeObsoleteFiles(stateName string) error {
	// The metadata that names stateName must be durable before the previous state is removed.
	if err := disk.SyncDirectory(d.options.FS, d.dataPath); err != nil {
		return err
	}
	names, err := d.options.FS.List(d.dataPath)
	if !slices.Contains(names, stateName) {
		return err // The metadata is wrong, and another state may be the only copy.
	}
	for _, name := range names {
		if name != stateName && (strings.HasPrefix(name, statePrefix) || strings.HasPrefix(name, checkpointPrefix)) {
			d.scheduleRemoval(name)
		}
	}
	return err
}

func (d *Directory) joinPath(name string) string { return d.options.FS.PathJoin(d.dataPath, name) }

// generateName returns a name that no transfer uses, not even one that has outlived its Directory.
func generateName(prefix string) string { return prefix + strings.ToLower(rand.Text()[:12]) }

// scheduleRemoval removes a subdirectory in the background. After a failure or Close, it leaves that
// to the next Open, which knows the current state.
func (d *Directory) scheduleRemoval(name string) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if d.failure != nil {
		return
	}
	d.removals.Go(func() {
		if err := d.options.FS.RemoveAll(d.joinPath(name)); err != nil {
			d.options.Logger.Warn("removing unused data failed", "path", d.joinPath(name), "error", err)
		}
	})
}

func (d *Directory) updateMetadata(change func(*metadata)) error {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	return d.updateMetadataLocked(change)
}

func (d *Directory) updateMetadataLocked(change func(*metadata)) error {
	if d.failure != nil {
		return d.failure
	}
	next := *d.metadata.Load()
	change(&next)
	if err := writeMetadata(d.options.FS, d.dataPath, next); err != nil {
		d.failure = fmt.Errorf("write metadata: %w", err)
		return d.failure
	}
	d.metadata.Store(&next)
	return nil
}

// Identity returns the argument of the last SaveIdentity, or nil.
func (d *Directory) Identity() []byte { return bytes.Clone(d.metadata.Load().Identity) }

// SaveIdentity atomically and durably replaces the identity.
func (d *Directory) SaveIdentity(identity []byte) error {
	return d.updateMetadata(func(next *metadata) { next.Identity = bytes.Clone(identity) })
}

// IsCopied reports whether data with an identity was copied or restored from a copy since the last
// ClearCopied.
func (d *Directory) IsCopied() bool { return d.metadata.Load().IsCopied }

// IsOutdated reports whether MarkOutdated was called since the last ClearCopied.
func (d *Directory) IsOutdated() bool { return d.metadata.Load().IsOutdated }

// MarkOutdated durably records that the data is an old copy. It sets IsCopied too.
func (d *Directory) MarkOutdated() error {
	return d.updateMetadata(func(next *metadata) { next.IsCopied, next.IsOutdated = true, true })
}

// ClearCopied durably resets IsCopied and IsOutdated.
func (d *Directory) ClearCopied() error {
	if !d.IsCopied() {
		return nil
	}
	return d.updateMetadata(func(next *metadata) { next.IsCopied, next.IsOutdated = false, false })
}

// SaveDamage durably records which of kv.ErrInconsistent and kv.ErrCorrupt cause wraps, if any. It does I/O only for a change.
func (d *Directory) SaveDamage(cause error) error {
	var class damageClass
	if errors.Is(cause, kv.ErrInconsistent) {
		class = damageInconsistent
	} else if errors.Is(cause, kv.ErrCorrupt) {
		class = damageCorrupt
	}
	if class == d.metadata.Load().Damage {
		return nil
	}
	return d.updateMetadata(func(next *metadata) { next.Damage = class })
}

// Damage returns an error of the class that SaveDamage has recorded for the current state, or nil.
func (d *Directory) Damage() error {
	class := map[damageClass]error{damageCorrupt: kv.ErrCorrupt, damageInconsistent: kv.ErrInconsistent}[d.metadata.Load().Damage]
	if class == nil {
		return nil
	}
	return fmt.Errorf("%w: an earlier start has found damage", class)
}

// Store returns the current state. Snapshot.Install replaces it. Its DurableIndex is 0 until a batch
// that was committed through it has been flushed.
func (d *Directory) Store() kv.Store { return d.state.Load().Buffered() }

// Log returns the Raft log. Close closes it.
func (d *Directory) Log() raftlog.Log { return d.log }

// Err returns the failure of the current state, if any, without blocking. It reveals the failure of
// a flush or a compaction before the next Commit does.
func (d *Directory) Err() error {
	for {
		state := d.state.Load()
		// Install closes a state only after it has replaced it.
		if err := state.Err(); state == d.state.Load() {
			return err
		}
	}
}

// TakeReadFailure returns the first failed read of the current state since the previous call, or nil.
func (d *Directory) TakeReadFailure() error { return d.state.Load().TakeReadFailure() }

// ScrubState slowly verifies the files of the current state on the device. Damage yields kv.ErrCorrupt
// but does not stop the store. It can return ErrClosed if the state is replaced.
func (d *Directory) ScrubState(ctx context.Context) error {
	return d.state.Load().Scrub(ctx, rate.NewLimiter(rate.Limit(d.options.ScrubBytesPerSecond), scrubBurstBytes))
}

// Close flushes the state, unless it has failed, and releases the directory even if it returns an
// error. The log's writer must have stopped. Readers and snapshot transfers that remain get errors.
func (d *Directory) Close() (err error) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if d.isClosed {
		return nil
	}
	d.isClosed, d.failure = true, ErrClosed
	for snapshot := range d.staged {
		snapshot.state.Close()
	}
	if state := d.state.Load(); state != nil {
		if state.Err() == nil {
			err = state.Flush()
		}
		state.Close()
	}
	if d.log != nil {
		err = errors.Join(err, d.log.Close())
	}
	d.removals.Wait()
	if d.guard != nil {
		err = errors.Join(err, d.CheckPath(), d.guard.directory.Close())
	}
	return errors.Join(err, d.lock.Close())
}
