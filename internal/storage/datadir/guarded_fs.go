package datadir

import (
	"errors"
	"fmt"
	"os"
	"syscall"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// ErrReplaced means that the path of an open Directory leads to other data or to none, as after a mount or a rename.
// Any other error of that Directory says nothing about the data that is at the path now.
var ErrReplaced = errors.New("the data directory was replaced or removed while it was open")

// guardedFS fails each operation on a path with ErrReplaced once dataPath no longer names the opened directory.
// A Directory thus changes no data whose lock it does not hold.
type guardedFS struct {
	vfs.FS
	dataPath string
	// directory stays open, so that its inode number is not reused.
	directory vfs.File
	// status is nil on a file system in memory.
	status *syscall.Stat_t
}

func newGuardedFS(fs vfs.FS, dataPath string) (*guardedFS, error) {
	directory, err := fs.OpenDir(dataPath)
	if err != nil {
		return nil, err
	}
	information, err := directory.Stat()
	if err != nil {
		return nil, errors.Join(err, directory.Close())
	}
	status, _ := information.Sys().(*syscall.Stat_t)
	return &guardedFS{fs, dataPath, directory, status}, nil
}

func (fs *guardedFS) checkPath() error {
	if fs.status == nil {
		return nil
	}
	information, err := fs.FS.Stat(fs.dataPath)
	if err == nil {
		if actual := information.Sys().(*syscall.Stat_t); actual.Dev == fs.status.Dev && actual.Ino == fs.status.Ino {
			return nil
		}
	} else if !errors.Is(err, os.ErrNotExist) {
		return err
	}
	return fmt.Errorf("%s: %w", fs.dataPath, ErrReplaced)
}

func (fs *guardedFS) runGuarded(operation func() error) error {
	if err := fs.checkPath(); err != nil {
		return err
	}
	return operation()
}

func callGuarded[T any](fs *guardedFS, operation func() (T, error)) (result T, err error) {
	if err := fs.checkPath(); err != nil {
		return result, err
	}
	return operation()
}

func (fs *guardedFS) Create(path string, category vfs.DiskWriteCategory) (vfs.File, error) {
	return callGuarded(fs, func() (vfs.File, error) { return fs.FS.Create(path, category) })
}

func (fs *guardedFS) Open(path string, options ...vfs.OpenOption) (vfs.File, error) {
	return callGuarded(fs, func() (vfs.File, error) { return fs.FS.Open(path, options...) })
}

func (fs *guardedFS) OpenReadWrite(path string, category vfs.DiskWriteCategory, options ...vfs.OpenOption) (vfs.File, error) {
	return callGuarded(fs, func() (vfs.File, error) { return fs.FS.OpenReadWrite(path, category, options...) })
}

func (fs *guardedFS) OpenDir(path string) (vfs.File, error) {
	return callGuarded(fs, func() (vfs.File, error) { return fs.FS.OpenDir(path) })
}

func (fs *guardedFS) List(path string) ([]string, error) {
	return callGuarded(fs, func() ([]string, error) { return fs.FS.List(path) })
}

func (fs *guardedFS) Stat(path string) (vfs.FileInfo, error) {
	return callGuarded(fs, func() (vfs.FileInfo, error) { return fs.FS.Stat(path) })
}

func (fs *guardedFS) Remove(path string) error {
	return fs.runGuarded(func() error { return fs.FS.Remove(path) })
}

func (fs *guardedFS) RemoveAll(path string) error {
	return fs.runGuarded(func() error { return fs.FS.RemoveAll(path) })
}

func (fs *guardedFS) Rename(oldPath, path string) error {
	return fs.runGuarded(func() error { return fs.FS.Rename(oldPath, path) })
}

func (fs *guardedFS) MkdirAll(path string, mode os.FileMode) error {
	return fs.runGuarded(func() error { return fs.FS.MkdirAll(path, mode) })
}
