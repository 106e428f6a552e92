package pebblestore

import (
	"errors"
	"fmt"
	"log/slog"
	"math"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sys/unix"

	"github.com/rookline/lockcell/internal/storage/disk"
)

// ErrClosed is returned by a Database after Close.
var ErrClosed = errors.New("database is closed")

const (
	// pebbleFormat is part of the data directory's format: raising it needs a new format version.
	pebbleFormat = pebble.FormatValueSeparation
	// maxManifestBytes bounds the version edits that Open replays.
	maxManifestBytes = 2 << 20
	// deletionBytesPerSecond spreads file deletions, which delay other files' syncs.
	deletionBytesPerSecond = 256 << 20
	// backgroundRetryDelay slows Pebble's immediate retries of a failed compaction.
	backgroundRetryDelay = 2 * time.Millisecond
)

// Database is a Pebble database that stops at its first failure instead of exiting, panicking or
// blocking. Every use of Pebble lies between Acquire and Release, and its result passes through Check.
type Database struct {
	Pebble *pebble.DB

	path         string
	fs           *failStopFS
	logger       *slog.Logger
	tableOptions sstable.ReaderOptions
	references   atomic.Int64
	closeOnce    sync.Once
}

// OpenDatabase opens the database at path, which the caller has locked. It takes ownership of
// options, whose FS must be set. It disables Pebble's write stall for a deep level 0, which would
// never end if compactions fail.
func OpenDatabase(path string, options *pebble.Options, logger *slog.Logger) (*Database, error) {
	fs := &failStopFS{FS: options.FS, skipPreallocation: options.DisableWAL, stopped: make(chan struct{})}
	d := &Database{path: path, fs: fs, logger: logger}
	options.FS = fs
	options.Logger = pebbleLogger{d}
	options.FormatMajorVersion = pebbleFormat
	options.L0StopWritesThreshold = math.MaxInt32
	options.MaxManifestFileSize = maxManifestBytes
	options.TargetByteDeletionRate = deletionBytesPerSecond
	if options.EventListener == nil {
		options.EventListener = &pebble.EventListener{}
	}
	options.EventListener.DataCorruption = func(info pebble.DataCorruptionInfo) { _ = d.Check(info.Details) }
	options.EventListener.BackgroundError = d.handleBackgroundError
	d.verifyBlobsBeforeRewrites(options.EventListener)
	effectiveOptions := options.Clone()
	effectiveOptions.EnsureDefaults()
	d.tableOptions = effectiveOptions.MakeReaderOptions()

	if err := d.openPebble(options); err != nil {
		return nil, d.Check(err)
	}
	d.references.Store(1)
	if err := d.Err(); err != nil {
		d.Close()
		return nil, err
	}
	return d, nil
}

func (d *Database) openPebble(options *pebble.Options) (err error) {
	defer func() {
		if cause := recover(); cause != nil {
			err = fmt.Errorf("open: %v", cause)
		}
	}()
	if options.ErrorIfNotExists {
		err = prepareRecovery(d.fs, d.path, options.DisableWAL)
		if err == nil && options.Experimental.ValueSeparationPolicy != nil {
			err = checkBlobFiles(d.path, options)
		}
	}
	if err == nil {
		d.Pebble, err = pebble.Open(d.path, options)
	}
	if err != nil && strings.Contains(err.Error(), "unknown format major version") {
		return d.fs.stop(err) // Pebble has no sentinel for a newer format, which is not corruption.
	}
	return err
}

// prepareRecovery compensates for two omissions of pebble.Open. It syncs the manifest, whose last
// edit a killed process may have left unsynced, before Pebble deletes the files which that edit
// replaced. It also removes the empty write-ahead log that each start without a log leaves forever.
func prepareRecovery(fs vfs.FS, path string, isWALDisabled bool) error {
	names, err := fs.List(path)
	if err != nil {
		return err
	}
	for _, name := range names {
		switch filePath := fs.PathJoin(path, name); {
		case strings.HasPrefix(name, "MANIFEST-"):
			var file vfs.File
			if file, err = fs.Open(filePath); err == nil {
				err = errors.Join(file.Sync(), file.Close())
			}
		case isWALDisabled && strings.HasSuffix(name, ".log"):
			err = fs.Remove(filePath)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

func (d *Database) handleBackgroundError(err error) {
	if pebble.IsCorruptionError(err) {
		_ = d.Check(err)
	} else {
		_ = d.fs.stop(fmt.Errorf("background work in %s: %w", d.path, err))
	}
	// Pebble holds its mutex. Virtual time stands still while a goroutine waits for that, so time.Sleep would not return.
	_, _ = unix.Select(0, nil, nil, nil, new(unix.NsecToTimeval(backgroundRetryDelay.Nanoseconds()))) // A signal only shortens the delay.
}

// Err returns the first failure, ErrClosed after Close, or nil.
func (d *Database) Err() error { return d.fs.getFailure() }

// Stopped is closed when Err becomes non-nil.
func (d *Database) Stopped() <-chan struct{} { return d.fs.stopped }

// Check takes the result of a call to Pebble and returns the database's first failure, if any. The
// file system records I/O errors before Pebble sees them, so an error that comes first here is about
// the content of the files, and wraps kv.ErrCorrupt.
func (d *Database) Check(err error) error {
	if err == nil {
		return d.Err()
	}
	return d.fs.stop(disk.NewCorruptionError("%s: %w", d.path, err))
}

// Acquire keeps Pebble open until Release. It fails once the database has stopped.
func (d *Database) Acquire() error {
	for {
		count := d.references.Load()
		// A count of zero implies an error, because Close stops the database before it releases.
		if err := d.Err(); err != nil {
			return err
		}
		if d.references.CompareAndSwap(count, count+1) {
			return nil
		}
	}
}

// Release ends one Acquire.
func (d *Database) Release() {
	if d.references.Add(-1) > 0 {
		return
	}
	if err := d.Pebble.Close(); err != nil {
		d.logger.Warn("closing database failed", "path", d.path, "error", err)
	}
}

// Close ends all access to the files, so that they can be reopened or removed. Unsynced writes may
// be lost. It does not wait for readers: they get ErrClosed, and the last one frees the memory.
func (d *Database) Close() {
	d.closeOnce.Do(func() {
		_ = d.fs.stop(ErrClosed)
		d.fs.waitForMutations()
		d.Release()
	})
}

// pebbleLogger forwards Pebble's messages.
type pebbleLogger struct{ database *Database }

func (l pebbleLogger) Infof(format string, arguments ...any) {
	l.database.logger.Debug("pebble", "path", l.database.path, "message", fmt.Sprintf(format, arguments...))
}

func (l pebbleLogger) Errorf(format string, arguments ...any) {
	if l.database.Err() == nil {
		l.database.logger.Error("pebble", "path", l.database.path, "message", fmt.Sprintf(format, arguments...))
	}
}

// Fatalf reports a violated invariant. It can return, because a stopped database neither changes its
// files nor gives results.
func (l pebbleLogger) Fatalf(format string, arguments ...any) {
	_ = l.database.fs.stop(fmt.Errorf("%s: %s", l.database.path, fmt.Sprintf(format, arguments...)))
}
