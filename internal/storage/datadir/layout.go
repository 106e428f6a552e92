package datadir

import (
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"slices"
	"syscall"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/rookline/lockcell/internal/storage/disk"
	"github.com/rookline/lockcell/internal/storage/filestore"
	"github.com/rookline/lockcell/internal/storage/kv"
)

// Names in a data directory. The subdirectory dataName appears and disappears only by a rename, so
// it is either absent or complete, and anything missing inside it is corruption.
const (
	lockName       = "lockcell.lock"
	dataName       = "replica-data"
	stagingSuffix  = ".new"
	setAsideSuffix = ".set-aside"
	// secondSetAsideSuffix holds data that was lost before it had superseded that of setAsideSuffix.
	secondSetAsideSuffix = ".set-aside-2"
)

// Names in the subdirectory dataName.
const (
	metadataName     = "metadata"
	logName          = "log"
	statePrefix      = "state-"
	checkpointPrefix = "checkpoint-"
	initialStateName = statePrefix + "initial"
)

// OpenExisting is like Open, but fails instead of creating the data.
func OpenExisting(path string, options Options) (*Directory, error) {
	fs := options.withDefaults().FS
	if _, err := fs.Stat(fs.PathJoin(path, dataName)); err != nil {
		return nil, fmt.Errorf("%s is not a data directory: %w", path, err)
	}
	return Open(path, options)
}

// createDirectory durably creates path and its missing parents.
func createDirectory(fs vfs.FS, path string) error {
	missingPaths, err := listMissingDirectories(fs, path)
	if err != nil {
		return err
	}
	for _, missingPath := range slices.Backward(missingPaths) {
		if err := fs.MkdirAll(missingPath, disk.DirectoryMode); err != nil {
			return err
		}
		if err := disk.SyncDirectory(fs, fs.PathDir(missingPath)); err != nil {
			return errors.Join(err, fs.Remove(missingPath)) // A retry must not find it and skip the sync.
		}
	}
	return nil
}

// listMissingDirectories returns those of path and its parents that do not exist, innermost first.
func listMissingDirectories(fs vfs.FS, path string) (missingPaths []string, err error) {
	for path = filepath.Clean(path); ; path = fs.PathDir(path) {
		if _, err := fs.Stat(path); !errors.Is(err, os.ErrNotExist) || fs.PathDir(path) == path {
			return missingPaths, err
		}
		missingPaths = append(missingPaths, path)
	}
}

// lockDirectory creates path if necessary and excludes other users until the result is closed.
func lockDirectory(fs vfs.FS, path string) (io.Closer, error) {
	if err := createDirectory(fs, path); err != nil {
		return nil, err
	}
	lock, err := fs.Lock(fs.PathJoin(path, lockName))
	// Pebble returns a PathError if it cannot create the file, the bare errno of fcntl for a lock of
	// another process, and an error without an errno for a lock of this process.
	_, isPathError := errors.AsType[*os.PathError](err)
	errno, hasErrno := errors.AsType[syscall.Errno](err)
	if err != nil && !isPathError && (!hasErrno || errno == syscall.EAGAIN || errno == syscall.EACCES) {
		return nil, ErrLocked
	}
	return lock, err
}

// createData creates the subdirectory dataName with an empty log and the state that fill, which may
// be nil, commits.
func createData(path string, options Options, fill func(kv.Store) error) error {
	fs := options.FS
	stagingPath := fs.PathJoin(path, dataName+stagingSuffix)
	if err := fs.RemoveAll(stagingPath); err != nil {
		return err
	}
	if err := stageData(stagingPath, options, fill); err != nil {
		return errors.Join(err, fs.RemoveAll(stagingPath))
	}
	if err := fs.Rename(stagingPath, fs.PathJoin(path, dataName)); err != nil {
		return errors.Join(err, fs.RemoveAll(stagingPath))
	}
	return disk.SyncDirectory(fs, path)
}

func stageData(stagingPath string, options Options, fill func(kv.Store) error) error {
	if err := options.FS.MkdirAll(stagingPath, disk.DirectoryMode); err != nil {
		return err
	}
	log, err := openLog(stagingPath, options, true)
	if err != nil {
		return err
	}
	if err := log.Close(); err != nil {
		return err
	}
	state, err := filestore.Create(options.FS.PathJoin(stagingPath, initialStateName), options.getStoreOptions())
	if err != nil {
		return err
	}
	if fill != nil {
		if err = fill(state.Buffered()); err == nil {
			err = state.Flush()
		}
	}
	state.Close()
	if err != nil {
		return err
	}
	return writeMetadata(options.FS, stagingPath, metadata{Version: FormatVersion, StateName: initialStateName})
}

// CreateWithState creates a data directory at path that has no identity, an empty log and the state
// that fill commits. It returns ErrNotEmpty unless path is absent or empty, and on failure leaves it so.
func CreateWithState(path string, options Options, fill func(kv.Store) error) error {
	options = options.withDefaults()
	fs := options.FS
	if err := checkEmpty(fs, path); err != nil {
		return err
	}
	createdPaths, err := listMissingDirectories(fs, path)
	if err != nil {
		return err
	}
	lock, err := lockDirectory(fs, path)
	if err != nil {
		return fmt.Errorf("lock data directory %s: %w", path, err)
	}
	defer lock.Close()
	if err := checkEmpty(fs, path); err != nil {
		return err
	}
	if err = createData(path, options, fill); err != nil {
		err = errors.Join(err, fs.RemoveAll(fs.PathJoin(path, dataName)), fs.Remove(fs.PathJoin(path, lockName)))
		for _, createdPath := range createdPaths {
			err = errors.Join(err, fs.Remove(createdPath))
		}
	}
	return err
}

// checkEmpty accepts what a new file system or an interrupted creation leaves in path.
func checkEmpty(fs vfs.FS, path string) error {
	names, err := fs.List(path)
	if errors.Is(err, os.ErrNotExist) {
		return nil
	}
	slices.Sort(names)
	for _, name := range names {
		if name != "lost+found" && name != lockName && name != dataName+stagingSuffix {
			return fmt.Errorf("%w: %s contains %q", ErrNotEmpty, path, name)
		}
	}
	return err
}
