package datadir

import (
	"context"
	"errors"
	"fmt"
	"os"
	"slices"
	"strings"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/rookline/lockcell/internal/storage/disk"
	"github.com/rookline/lockcell/internal/storage/filestore"
)

// supersededName is an empty file that marks set-aside data as replaceable.
const supersededName = "superseded"

// MarkSetAsideSuperseded declares that d has caught up with its cell, so that the next SetAside may delete
// the data of the previous one. Only the first call does I/O. Errors are ignored: there is usually no
// such data, and without the mark it stays until a later start repeats the call.
func (d *Directory) MarkSetAsideSuperseded() {
	d.markSupersededOnce.Do(func() {
		fs, path := d.options.FS, d.dataPath+setAsideSuffix
		if marker, err := fs.Create(fs.PathJoin(path, supersededName), vfs.WriteCategoryUnspecified); err == nil {
			// After a lost mark, SetAside would protect the superseded data instead of the current.
			_ = errors.Join(marker.Close(), disk.SyncDirectory(fs, path))
		}
	})
}

// HasSetAsideData reports whether any result of SetAside or SetAsidePermanently exists.
func (d *Directory) HasSetAsideData() (bool, error) {
	names, err := d.options.FS.List(d.options.FS.PathDir(d.dataPath))
	return slices.ContainsFunc(names, func(name string) bool {
		return strings.HasPrefix(name, dataName+setAsideSuffix) || strings.HasPrefix(name, conflictPrefix)
	}), err
}

// ClassifyReadError adds kv.ErrCorrupt to an error of the directory at path if a bad sector caused it. That takes seconds.
func ClassifyReadError(ctx context.Context, path string, options Options, cause error) error {
	return filestore.ClassifyReadError(ctx, options.withDefaults().FS, path, cause)
}

// SetAside moves the data of the closed directory at path to a subdirectory. The data of an earlier call
// may be the last copy, and stays unless MarkSetAsideSuperseded was called since. The next Open finds an
// empty directory. After a crash, either all of the data is in use or none. Data in an unsupported format
// is not moved.
func SetAside(path string, options Options) error {
	fs := options.withDefaults().FS
	lock, err := lockDirectory(fs, path)
	if err == nil {
		err = errors.Join(moveDataAside(fs, path), lock.Close())
	}
	if err != nil {
		return fmt.Errorf("set aside data directory %s: %w", path, err)
	}
	return nil
}

func moveDataAside(fs vfs.FS, path string) error {
	dataPath := fs.PathJoin(path, dataName)
	if _, err := fs.Stat(dataPath); errors.Is(err, os.ErrNotExist) {
		return disk.SyncDirectory(fs, path)
	} else if err != nil {
		return err
	}
	if _, err := readMetadata(fs, dataPath); errors.Is(err, ErrUnsupportedFormat) {
		return err
	}
	// Data that an operator has moved back into use can still have its mark.
	if err := fs.Remove(fs.PathJoin(dataPath, supersededName)); err != nil && !errors.Is(err, os.ErrNotExist) {
		return err
	}
	destination, err := freeSetAsidePath(fs, dataPath)
	if err != nil {
		return err
	}
	if err := fs.Rename(dataPath, destination); err != nil {
		return err
	}
	return disk.SyncDirectory(fs, path)
}

// freeSetAsidePath deletes the replaceable set-aside data and returns the path for the next.
func freeSetAsidePath(fs vfs.FS, dataPath string) (string, error) {
	firstPath, secondPath := dataPath+setAsideSuffix, dataPath+secondSetAsideSuffix
	if err := fs.RemoveAll(secondPath); err != nil {
		return "", err
	}
	if _, err := fs.Stat(firstPath); errors.Is(err, os.ErrNotExist) {
		return firstPath, nil
	}
	if _, err := fs.Stat(fs.PathJoin(firstPath, supersededName)); errors.Is(err, os.ErrNotExist) {
		return secondPath, nil
	} else if err != nil {
		return "", err
	}
	// An interrupted deletion in place could leave a remainder that has lost its mark.
	if err := fs.Rename(firstPath, secondPath); err != nil {
		return "", err
	}
	return firstPath, fs.RemoveAll(secondPath)
}
