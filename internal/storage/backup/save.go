package backup

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"math"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sys/unix"

	"github.com/rookline/lockcell/internal/storage/disk"
)

const partialSuffix = ".partial"

// SaveFile stores the backup that write produces at path, readable only by its owner. It replaces an
// existing file atomically, and only with one that is durable and has been read back and verified.
// It replaces neither a more current backup nor a non-empty file that is not a backup.
// lockTimeout limits the wait for another process that is replacing the file.
func SaveFile(path string, lockTimeout time.Duration, write func(io.Writer) error) (Summary, error) {
	if _, err := readPreviousSummary(path); err != nil { // This only spares a useless download.
		return Summary{}, fmt.Errorf("%s is not replaced: %w", path, err)
	}
	removeAbandonedFiles(path)
	file, err := createPartialFile(path, time.Now().Add(lockTimeout))
	if err != nil {
		return Summary{}, err
	}
	defer file.Close() // fillFile syncs it, and its lock must outlast its name.
	summary, err := fillFile(file, write)
	if err == nil {
		if err = replaceBackupFile(path, file.Name(), summary, lockTimeout); err != nil {
			err = fmt.Errorf("%s is not replaced: %w", path, err)
		}
	}
	if err != nil {
		return Summary{}, errors.Join(err, os.Remove(file.Name()))
	}
	return summary, disk.SyncDirectory(vfs.Default, filepath.Dir(path))
}

// createPartialFile returns a new file beside path. Its lock protects it from removeAbandonedFiles.
func createPartialFile(path string, deadline time.Time) (*os.File, error) {
	created, err := os.CreateTemp(filepath.Dir(path), filepath.Base(path)+".*"+partialSuffix)
	if err != nil {
		return nil, err
	}
	_ = created.Close() // Another process may remove it until it is locked, and openLockedFile then creates it again.
	file, err := openLockedFile(created.Name(), deadline)
	if err != nil {
		return nil, errors.Join(err, os.Remove(created.Name()))
	}
	return file, nil
}

// removeAbandonedFiles removes the partial files of path that no process has locked. A failure must not prevent a save.
func removeAbandonedFiles(path string) {
	entries, _ := os.ReadDir(filepath.Dir(path))
	for _, entry := range entries {
		rest, hasPrefix := strings.CutPrefix(entry.Name(), filepath.Base(path)+".")
		number, hasSuffix := strings.CutSuffix(rest, partialSuffix)
		if _, err := strconv.ParseUint(number, 10, 32); err != nil || !hasPrefix || !hasSuffix || !entry.Type().IsRegular() {
			continue
		}
		if unlock, err := acquireLockFile(filepath.Join(filepath.Dir(path), entry.Name()), time.Now()); err == nil {
			unlock()
		}
	}
}

// replaceBackupFile renames partialPath, which has summary, to path. The check and the rename exclude other processes.
func replaceBackupFile(path, partialPath string, summary Summary, lockTimeout time.Duration) error {
	unlock, err := acquireLockFile(path+".replacing", time.Now().Add(lockTimeout))
	if err != nil {
		return err
	}
	defer unlock()
	previous, err := readPreviousSummary(path)
	if err := cmp.Or(err, checkReplacement(previous, summary)); err != nil {
		return err
	}
	return os.Rename(partialPath, path)
}

// acquireLockFile waits for an exclusive lock on a file at path, which exists until unlock.
func acquireLockFile(path string, deadline time.Time) (unlock func(), err error) {
	file, err := openLockedFile(path, deadline)
	if err != nil {
		return nil, err
	}
	return func() { _ = errors.Join(os.Remove(path), file.Close()) }, nil // A remaining file is harmless.
}

// openLockedFile opens or creates the file at path, and waits for an exclusive lock on it.
func openLockedFile(path string, deadline time.Time) (*os.File, error) {
	for {
		file, err := os.OpenFile(path, os.O_RDWR|os.O_CREATE|unix.O_NOFOLLOW, 0o600)
		if err != nil {
			return nil, err
		}
		lockErr := lockFile(file, deadline)
		locked, statErr := file.Stat()
		current, err := os.Lstat(path)
		if errors.Is(err, os.ErrNotExist) {
			err = nil // The previous holder has removed the file.
		}
		err = errors.Join(lockErr, statErr, err)
		if err == nil && os.SameFile(locked, current) {
			return file, nil
		}
		if err := errors.Join(err, file.Close()); err != nil {
			return nil, err
		}
	}
}

// lockFile polls, because flock has no timeout and the holder may be paused.
func lockFile(file *os.File, deadline time.Time) error {
	const pollInterval = 10 * time.Millisecond
	for ; ; time.Sleep(pollInterval) {
		if err := unix.Flock(int(file.Fd()), unix.LOCK_EX|unix.LOCK_NB); !errors.Is(err, unix.EWOULDBLOCK) {
			return os.NewSyscallError("flock", err)
		}
		if !time.Now().Before(deadline) {
			return fmt.Errorf("another process still holds %s after the timeout", file.Name())
		}
	}
}

// readPreviousSummary returns the zero Summary if the file at path is absent or empty, and only the fields
// of the header if it is a damaged backup.
func readPreviousSummary(path string) (Summary, error) {
	switch status, err := os.Lstat(path); {
	case errors.Is(err, os.ErrNotExist):
		return Summary{}, nil
	case err != nil:
		return Summary{}, err
	case !status.Mode().IsRegular():
		return Summary{}, errors.New("it is not a regular file")
	case status.Size() == 0:
		return Summary{}, nil
	}
	file, err := os.Open(path)
	if err != nil {
		return Summary{}, err
	}
	defer file.Close()
	if summary, err := Verify(io.NewSectionReader(file, 0, math.MaxInt64)); err == nil {
		return summary, nil
	}
	input := newFileReader(file)
	err = input.readHeader()
	return input.summary, err
}

func fillFile(file *os.File, write func(io.Writer) error) (Summary, error) {
	if err := write(file); err != nil {
		return Summary{}, err
	}
	if err := file.Sync(); err != nil {
		return Summary{}, err
	}
	if _, err := file.Seek(0, io.SeekStart); err != nil {
		return Summary{}, err
	}
	return Verify(file)
}
