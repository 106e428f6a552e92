package datadir

import (
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/rookline/lockcell/internal/storage/disk"
)

// conflictPrefix names a subdirectory of a data directory that lockcell never deletes.
const conflictPrefix = "conflict-"

// SetAsidePermanently moves the data of the closed directory at path into a new subdirectory, and returns
// the path of that subdirectory, which is a data directory itself. The next Open of path finds no data.
func SetAsidePermanently(path string, options Options) (destination string, err error) {
	fs := options.withDefaults().FS
	lock, err := lockDirectory(fs, path)
	if err != nil {
		return "", fmt.Errorf("lock data directory %s: %w", path, err)
	}
	defer lock.Close()
	destination = fs.PathJoin(path, generateName(conflictPrefix))
	if err := createDirectory(fs, destination); err != nil {
		return "", err
	}
	if err := fs.Rename(fs.PathJoin(path, dataName), fs.PathJoin(destination, dataName)); err != nil {
		return "", errors.Join(err, fs.Remove(destination))
	}
	return destination, errors.Join(disk.SyncDirectory(fs, destination), disk.SyncDirectory(fs, path))
}

// ConflictPaths returns, without I/O, the results of SetAsidePermanently that still exist.
func (d *Directory) ConflictPaths() []string { return *d.conflictPaths.Load() }

// RefreshConflictPaths drops the paths that an operator has removed. It does no I/O if there are none.
func (d *Directory) RefreshConflictPaths() {
	if len(d.ConflictPaths()) > 0 {
		d.findConflicts()
	}
}

func (d *Directory) findConflicts() {
	fs := d.options.FS
	root := fs.PathDir(d.dataPath)
	names, _ := fs.List(root) // The result only feeds a warning, which must not stop the replica.
	var paths []string
	for _, name := range slices.Sorted(slices.Values(names)) {
		if strings.HasPrefix(name, conflictPrefix) {
			paths = append(paths, fs.PathJoin(root, name))
		}
	}
	d.conflictPaths.Store(&paths)
}
