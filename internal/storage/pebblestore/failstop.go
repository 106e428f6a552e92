package pebblestore

import (
	"bufio"
	"errors"
	"io"
	"os"
	"strings"
	"sync"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/rookline/lockcell/internal/storage/disk"
)

// tableBufferBytes merges the writes to a table or blob file, which Pebble issues in units of 4 KiB.
const tableBufferBytes = 128 << 10

// errStopped is what Pebble sees instead of the first failure, which it might take for a missing or
// corrupt file.
var errStopped = errors.New("file system has stopped")

// failStopFS turns the first I/O error into the equivalent of a process crash: it records the
// error, and from then on discards every write and fails every read.
//
// Pebble never sees a write error, because it cannot survive one. It exits when it cannot write its
// manifest, panics on a background goroutine when a directory sync fails, and retries a failed flush
// forever, which blocks Open, Commit and Close. On this file system it finishes its work and closes
// normally, while the files keep a state from which it recovers. The owner must therefore check
// getFailure after each call to Pebble.
type failStopFS struct {
	vfs.FS
	// skipPreallocation saves the space that Pebble reserves even for a disabled write-ahead log.
	skipPreallocation bool

	failure atomic.Pointer[error]
	// stopped is closed when failure is set.
	stopped chan struct{}
	// failsBlobReads overrides isBlobInput. It is set only before the first read of a rewrite.
	failsBlobReads atomic.Bool
	// mutations is held for reading during each write, so that waitForMutations can wait for them.
	mutations sync.RWMutex
}

// stop records err unless there is an earlier failure, and returns the first failure.
func (fs *failStopFS) stop(err error) error {
	if fs.failure.CompareAndSwap(nil, &err) {
		close(fs.stopped)
	}
	return fs.getFailure()
}

func (fs *failStopFS) getFailure() error {
	if failure := fs.failure.Load(); failure != nil {
		return *failure
	}
	return nil
}

// waitForMutations returns when the writes that began before stop have ended.
func (fs *failStopFS) waitForMutations() {
	fs.mutations.Lock()
	defer fs.mutations.Unlock()
}

// mutate runs operation unless the file system has stopped. It always returns nil.
func (fs *failStopFS) mutate(operation func() error) error {
	fs.mutations.RLock()
	defer fs.mutations.RUnlock()
	if fs.getFailure() == nil {
		if err := operation(); err != nil {
			_ = fs.stop(err)
		}
	}
	return nil
}

// runRead runs an operation whose errors Pebble handles. The end of a file and a missing file are
// left for Pebble to judge; any other error stops fs before Pebble can mistake it for corruption.
func runRead[T any](fs *failStopFS, operation func() (T, error)) (result T, err error) {
	if fs.getFailure() != nil {
		return result, errStopped
	}
	result, err = operation()
	if err != nil && !errors.Is(err, io.EOF) && !errors.Is(err, os.ErrNotExist) {
		_ = fs.stop(err)
	}
	return result, err
}

func (fs *failStopFS) openForWrite(open func() (vfs.File, error)) (vfs.File, error) {
	file := &failStopFile{File: vfs.NewMemFile(nil), fs: fs}
	return file, fs.mutate(func() error {
		opened, err := open()
		if err == nil {
			file.File = opened
		}
		return err
	})
}

// Create also orders the directory entries around a marker file. Pebble creates a manifest, then a
// marker that names it, then removes the previous marker, and syncs the directory only at the end.
func (fs *failStopFS) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	if strings.HasPrefix(fs.PathBase(name), "marker.manifest.") {
		syncDirectory := func() { _ = disk.SyncDirectory(fs, fs.PathDir(name)) }
		syncDirectory()
		defer syncDirectory()
	}
	return fs.openForWrite(func() (vfs.File, error) {
		file, err := fs.FS.Create(name, category)
		if err == nil && (strings.HasSuffix(name, blobSuffix) || strings.HasSuffix(name, tableSuffix)) {
			file = bufferedFile{file, bufio.NewWriterSize(file, tableBufferBytes)}
		}
		return file, err
	})
}

func (fs *failStopFS) OpenReadWrite(name string, category vfs.DiskWriteCategory, options ...vfs.OpenOption) (vfs.File, error) {
	return fs.openForWrite(func() (vfs.File, error) { return fs.FS.OpenReadWrite(name, category, options...) })
}

func (fs *failStopFS) ReuseForWrite(oldName, newName string, category vfs.DiskWriteCategory) (vfs.File, error) {
	return fs.openForWrite(func() (vfs.File, error) { return fs.FS.ReuseForWrite(oldName, newName, category) })
}

func (fs *failStopFS) OpenDir(name string) (vfs.File, error) {
	return fs.openForWrite(func() (vfs.File, error) { return fs.FS.OpenDir(name) })
}

func (fs *failStopFS) Open(name string, options ...vfs.OpenOption) (vfs.File, error) {
	if strings.HasSuffix(name, blobSuffix) {
		return fs.openBlobFile(name, options...)
	}
	return fs.openForRead(name, options...)
}

func (fs *failStopFS) openForRead(name string, options ...vfs.OpenOption) (vfs.File, error) {
	file, err := runRead(fs, func() (vfs.File, error) { return fs.FS.Open(name, options...) })
	if err != nil {
		return nil, err
	}
	return &failStopFile{File: file, fs: fs, isBlobInput: strings.HasSuffix(name, blobSuffix)}, nil
}

// List is empty once fs has stopped: pebble.Open leaks a goroutine if its last listing fails.
func (fs *failStopFS) List(name string) ([]string, error) {
	names, err := runRead(fs, func() ([]string, error) { return fs.FS.List(name) })
	if fs.getFailure() != nil {
		names, err = nil, nil
	}
	return names, err
}

func (fs *failStopFS) Stat(name string) (vfs.FileInfo, error) {
	return runRead(fs, func() (vfs.FileInfo, error) { return fs.FS.Stat(name) })
}

// Link returns its error, because Pebble copies the file where hard links are not supported.
func (fs *failStopFS) Link(oldName, newName string) (err error) {
	_ = fs.mutate(func() error {
		err = fs.FS.Link(oldName, newName)
		return nil
	})
	return err
}

func (fs *failStopFS) Remove(name string) error {
	return fs.mutate(func() error {
		if err := fs.FS.Remove(name); !errors.Is(err, os.ErrNotExist) {
			return err
		}
		return nil
	})
}

func (fs *failStopFS) RemoveAll(name string) error {
	return fs.mutate(func() error { return fs.FS.RemoveAll(name) })
}

func (fs *failStopFS) Rename(oldName, newName string) error {
	return fs.mutate(func() error { return fs.FS.Rename(oldName, newName) })
}

func (fs *failStopFS) MkdirAll(name string, _ os.FileMode) error {
	return fs.mutate(func() error { return fs.FS.MkdirAll(name, disk.DirectoryMode) })
}

// Lock takes no lock: the owner locks the whole data directory, and a stopped database that still
// has readers must not keep its successor from opening.
func (fs *failStopFS) Lock(string) (io.Closer, error) { return io.NopCloser(nil), nil }

func (fs *failStopFS) Unwrap() vfs.FS { return fs.FS }

// bufferedFile is a file that Pebble writes sequentially, and either syncs before it uses the file or discards.
type bufferedFile struct {
	vfs.File
	buffer *bufio.Writer
}

func (f bufferedFile) Write(data []byte) (int, error) { return f.buffer.Write(data) }

func (f bufferedFile) Sync() error { return errors.Join(f.buffer.Flush(), f.File.Sync()) }

func (f bufferedFile) SyncData() error { return errors.Join(f.buffer.Flush(), f.File.SyncData()) }

// failStopFile is a file of a failStopFS.
type failStopFile struct {
	vfs.File
	fs *failStopFS
	// isBlobInput keeps an immutable file readable after fs has stopped. Pebble 2.1 panics if a read fails while it
	// rewrites a blob file.
	isBlobInput bool
}

func (f *failStopFile) Read(buffer []byte) (int, error) {
	return runRead(f.fs, func() (int, error) { return f.File.Read(buffer) })
}

func (f *failStopFile) ReadAt(buffer []byte, offset int64) (int, error) {
	count, err := runRead(f.fs, func() (int, error) { return f.File.ReadAt(buffer, offset) })
	if f.isBlobInput && errors.Is(err, errStopped) && !f.fs.failsBlobReads.Load() {
		return f.File.ReadAt(buffer, offset)
	}
	return count, err
}

func (f *failStopFile) Stat() (vfs.FileInfo, error) { return runRead(f.fs, f.File.Stat) }

func (f *failStopFile) Write(data []byte) (int, error) {
	return len(data), f.fs.mutate(func() error {
		_, err := f.File.Write(data)
		return err
	})
}

func (f *failStopFile) WriteAt(data []byte, offset int64) (int, error) {
	return len(data), f.fs.mutate(func() error {
		_, err := f.File.WriteAt(data, offset)
		return err
	})
}

// Preallocate ignores errors, as Pebble does: preallocation is an optimization.
func (f *failStopFile) Preallocate(offset, length int64) error {
	return f.fs.mutate(func() error {
		if !f.fs.skipPreallocation {
			_ = f.File.Preallocate(offset, length)
		}
		return nil
	})
}

func (f *failStopFile) Sync() error { return f.fs.mutate(f.File.Sync) }

func (f *failStopFile) SyncData() error { return f.fs.mutate(f.File.SyncData) }

func (f *failStopFile) SyncTo(length int64) (isFullSync bool, err error) {
	err = f.fs.mutate(func() (err error) {
		isFullSync, err = f.File.SyncTo(length)
		return err
	})
	return isFullSync, err
}

func (f *failStopFile) Close() error {
	if err := f.File.Close(); err != nil {
		_ = f.fs.stop(err)
	}
	return nil
}
