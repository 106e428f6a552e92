// Package pebblestore reads the Pebble databases in which releases up to 1753e31 keep their state. A replica needs it
// only to convert its data directory.
package pebblestore

import (
	"errors"
	"fmt"
	"io"
	"strings"
	"sync/atomic"
	"syscall"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/rookline/lockcell/internal/storage/disk"
	"github.com/rookline/lockcell/internal/storage/kv"
)

// Read opens the database at path without writing to it, and calls read, which returns the errors of its argument.
// Damage yields kv.ErrCorrupt.
func Read(fs vfs.FS, path string, read func(kv.Reader) error) error {
	err := readDatabase(fs, path, read)
	if err == nil {
		return nil
	}
	errno, hasErrno := errors.AsType[syscall.Errno](err)
	// Pebble has no sentinel for a newer format.
	if hasErrno && errno != syscall.ENOENT || strings.Contains(err.Error(), "unknown format major version") {
		return fmt.Errorf("read %s: %w", path, err)
	}
	return disk.NewCorruptionError("read %s: %w", path, err)
}

func readDatabase(fs vfs.FS, path string, read func(kv.Reader) error) (err error) {
	observedFS := &readOnlyFS{FS: fs}
	defer func() {
		// Pebble v2.1 panics if it cannot open a blob file.
		if cause := recover(); cause != nil {
			err = fmt.Errorf("%v", cause)
		}
		if failure := observedFS.failure.Load(); failure != nil {
			err = *failure
		}
	}()
	database, err := pebble.Open(path, &pebble.Options{
		FS: observedFS, ReadOnly: true, ErrorIfNotExists: true, DisableWAL: true, Logger: quietLogger{},
		EventListener: &pebble.EventListener{DataCorruption: func(pebble.DataCorruptionInfo) {}}, // The read fails too.
	})
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, database.Close()) }()
	return read(reader{database})
}

// readOnlyFS takes no lock, and records I/O errors, which Pebble can turn into panics or reports of corruption.
type readOnlyFS struct {
	vfs.FS
	failure atomic.Pointer[error]
}

func (fs *readOnlyFS) recordFailure(err error) error {
	if errno, hasErrno := errors.AsType[syscall.Errno](err); hasErrno && errno != syscall.ENOENT {
		fs.failure.CompareAndSwap(nil, new(err))
	}
	return err
}

func (fs *readOnlyFS) Lock(string) (io.Closer, error) { return io.NopCloser(nil), nil }

func (fs *readOnlyFS) Open(name string, options ...vfs.OpenOption) (vfs.File, error) {
	file, err := fs.FS.Open(name, options...)
	if err != nil {
		return nil, fs.recordFailure(err)
	}
	// A killed process may have left its last edit unsynced, and the caller may delete the log up to that state.
	if strings.HasPrefix(fs.PathBase(name), "MANIFEST-") {
		_ = fs.recordFailure(file.Sync())
	}
	return observedFile{file, fs}, nil
}

type observedFile struct {
	vfs.File
	fs *readOnlyFS
}

func (f observedFile) Read(buffer []byte) (int, error) {
	count, err := f.File.Read(buffer)
	return count, f.fs.recordFailure(err)
}

func (f observedFile) ReadAt(buffer []byte, offset int64) (int, error) {
	count, err := f.File.ReadAt(buffer, offset)
	return count, f.fs.recordFailure(err)
}

func (f observedFile) Stat() (vfs.FileInfo, error) {
	status, err := f.File.Stat()
	return status, f.fs.recordFailure(err)
}

type quietLogger struct{}

func (quietLogger) Infof(string, ...any)  {}
func (quietLogger) Errorf(string, ...any) {}

func (quietLogger) Fatalf(format string, arguments ...any) { panic(fmt.Sprintf(format, arguments...)) }

// reader implements kv.Reader.
type reader struct{ database *pebble.DB }

func (r reader) Get(key []byte, visit func(value []byte) error) (bool, error) {
	value, closer, err := r.database.Get(key)
	if errors.Is(err, pebble.ErrNotFound) {
		return false, nil
	} else if err != nil {
		return false, err
	}
	// If Pebble cannot read a value from a blob file, only Close says so.
	value = append([]byte{}, value...)
	if err := closer.Close(); err != nil {
		return false, err
	}
	return true, visit(value)
}

func (r reader) NewIterator(lower, upper []byte) (kv.Iterator, error) {
	source, err := r.database.NewIter(&pebble.IterOptions{LowerBound: lower, UpperBound: upper})
	return iterator{source}, err
}

type iterator struct{ *pebble.Iterator }

func (i iterator) Value() ([]byte, error) { return i.ValueAndErr() }

func (i iterator) ValuePrefix(int) ([]byte, error) { return i.ValueAndErr() }

func (i iterator) Err() error { return i.Error() }
