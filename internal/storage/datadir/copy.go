package datadir

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"syscall"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/rookline/lockcell/internal/storage/disk"
)

// OpenCopy copies the data of the closed directory at sourcePath into the empty one at path, and opens that. Unlike
// Open it does not write to the source's data, whose file system may be read-only or full.
func OpenCopy(ctx context.Context, sourcePath, path string, options Options) (*Directory, error) {
	fs := options.withDefaults().FS
	if _, err := fs.Stat(fs.PathJoin(sourcePath, dataName)); err != nil {
		return nil, fmt.Errorf("%s is not a data directory: %w", sourcePath, err)
	}
	lock, err := lockDirectory(fs, sourcePath)
	if err != nil && !errors.Is(err, ErrLocked) {
		lock, err = lockReadOnlyDirectory(fs, sourcePath)
	}
	if err == nil {
		err = errors.Join(copyData(ctx, fs, fs.PathJoin(sourcePath, dataName), fs.PathJoin(path, dataName)), lock.Close())
	}
	if err != nil {
		return nil, fmt.Errorf("copy data directory %s to %s: %w", sourcePath, path, err)
	}
	return Open(path, options)
}

// lockReadOnlyDirectory takes a shared lock, which excludes lockDirectory in other processes.
func lockReadOnlyDirectory(fs vfs.FS, path string) (io.Closer, error) {
	file, err := fs.Open(fs.PathJoin(path, lockName))
	if errors.Is(err, os.ErrNotExist) {
		return io.NopCloser(nil), nil // A running replica would have created it.
	} else if err != nil {
		return nil, err
	}
	if err := syscall.FcntlFlock(file.Fd(), syscall.F_SETLK, &syscall.Flock_t{Type: syscall.F_RDLCK}); err != nil {
		return nil, errors.Join(fmt.Errorf("%w: %w", ErrLocked, err), file.Close())
	}
	return file, nil
}

func copyData(ctx context.Context, fs vfs.FS, sourcePath, path string) error {
	stored, err := readMetadata(fs, sourcePath)
	if err != nil {
		return err
	}
	for _, subdirectory := range []string{logName, stored.StateName} {
		names, err := fs.List(fs.PathJoin(sourcePath, subdirectory))
		if err := errors.Join(err, fs.MkdirAll(fs.PathJoin(path, subdirectory), disk.DirectoryMode)); err != nil {
			return err
		}
		for _, name := range names {
			if err := errors.Join(vfs.Copy(fs, fs.PathJoin(sourcePath, subdirectory, name), fs.PathJoin(path, subdirectory, name)), ctx.Err()); err != nil {
				return err
			}
		}
	}
	return writeMetadata(fs, path, stored)
}
