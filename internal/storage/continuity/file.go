package continuity

import (
	"errors"
	"fmt"
	"io"
	"log/slog"
	"os"
	"path/filepath"
	"strings"

	"golang.org/x/sys/unix"

	"github.com/rookline/lockcell/internal/storage/disk"
)

// DefaultDirectory is a tmpfs in which every user can create files, and none can remove those of another.
const DefaultDirectory = "/dev/shm"

// filePrefix is followed by a random suffix, so that another user cannot occupy a replica's file name.
const filePrefix = "lockcell-continuity-"

// File is a Store in a mapped file on tmpfs. A running replica holds a lock on its file. If the directory
// cannot hold one, File logs a warning and stores nothing.
type File struct {
	directory, dataDirectory string
	logger                   *slog.Logger

	file     *os.File
	mapping  []byte
	sequence uint64
	self     owner
	// replacesMember is set if this start found the record of an earlier member in the same data directory.
	replacesMember bool
	// counterOffset is the highest in the earlier records of the data directory.
	counterOffset uint64
	// inheritedPaths are the earlier records of the data directory. The first Save replaces them.
	inheritedPaths []string
	// hasRestoreFailed limits the log to one warning for each removal.
	hasRestoreFailed bool
}

// NewFile returns the store of dataDirectory in directory. It does no I/O.
func NewFile(directory, dataDirectory string, logger *slog.Logger) *File {
	return &File{directory: directory, dataDirectory: dataDirectory, logger: logger}
}

// Load implements Store.
func (f *File) Load(raftID uint64) (record Record, found bool, err error) {
	if err := f.mapFile(raftID); err != nil {
		if err = errors.Join(err, f.Close()); disk.IsResourceShortage(err) {
			return Record{}, false, err
		}
		// A record that this start does not update would later verify an old disk.
		if err := visitFiles(f.directory, f.dataDirectory, invalidateFile); err != nil {
			return Record{}, false, fmt.Errorf("cannot update or invalidate a record; check --runtime-dir: %w", err)
		}
		f.logger.Warn("cannot keep a continuity record, so the disk is unverified after every restart; check --runtime-dir", "error", err)
		return Record{ReplacesMember: f.replacesMember, CounterOffset: f.counterOffset}, false, nil
	}
	record, f.sequence = readLatestSlot(f.mapping)
	record.CounterOffset = f.counterOffset
	record.ReplacesMember = record.ReplacesMember || f.replacesMember
	return record, f.sequence != 0, nil
}

// Save implements Store.
func (f *File) Save(record Record) {
	if f.mapping == nil {
		return
	}
	f.sequence++
	writeSlot(f.mapping, f.sequence, record)
	for _, path := range f.inheritedPaths {
		_ = os.Remove(path) // It has been invalidated, so it is harmless if it remains.
	}
	f.inheritedPaths = nil
}

// Restore implements Store. logind's RemoveIPC deletes a user's files in /dev/shm when that user logs out.
func (f *File) Restore() {
	if f.mapping == nil {
		return
	}
	_, err := os.Lstat(f.file.Name())
	if !errors.Is(err, os.ErrNotExist) {
		return
	}
	err = f.replaceFile()
	if err == nil {
		f.logger.Warn("the continuity record was deleted, and has been created again", "path", f.file.Name())
	} else if !f.hasRestoreFailed {
		f.logger.Warn("the continuity record was deleted, so the disk is unverified after a restart", "error", err)
	}
	f.hasRestoreFailed = err != nil
}

func (f *File) replaceFile() error {
	if err := checkTmpfs(f.directory); err != nil {
		return err
	}
	file, err := createFile(f.directory, f.self)
	if err != nil {
		return err
	}
	mapping, err := lockAndMapFile(file)
	if err != nil {
		return errors.Join(err, file.Close(), os.Remove(file.Name()))
	}
	copy(mapping, f.mapping)
	clear(f.mapping) // The old file may only have been renamed, and would later verify an old disk.
	err = f.releaseFile()
	f.file, f.mapping = file, mapping
	return err
}

// Close unmaps and unlocks the file, which remains for the next start.
func (f *File) Close() error {
	f.Restore()
	return f.releaseFile()
}

func (f *File) releaseFile() (err error) {
	if f.mapping != nil {
		err = unix.Munmap(f.mapping)
	}
	if f.file != nil {
		err = errors.Join(err, f.file.Close())
	}
	f.file, f.mapping = nil, nil
	return err
}

func (f *File) mapFile(raftID uint64) error {
	if err := checkTmpfs(f.directory); err != nil {
		return err
	}
	dataDirectory, err := filepath.Abs(f.dataDirectory)
	if err != nil {
		return err
	}
	f.self = owner{raftID, dataDirectory}
	storedByPath, err := listUnlockedFiles(f.directory)
	if err != nil {
		return err
	}
	for _, other := range storedByPath {
		if other.dataDirectory == dataDirectory && other.raftID != raftID && (other.record.LastIndex > 0 || other.record.ReplacesMember) {
			f.replacesMember = true
		}
		if other.dataDirectory == dataDirectory {
			f.counterOffset = max(f.counterOffset, other.record.CounterOffset)
		}
	}
	f.file, err = f.openFile(storedByPath)
	if err != nil {
		return err
	}
	f.mapping, err = lockAndMapFile(f.file)
	return err
}

func checkTmpfs(directory string) error {
	var fileSystem unix.Statfs_t
	if err := unix.Statfs(directory, &fileSystem); err != nil {
		return &os.PathError{Op: "statfs", Path: directory, Err: err}
	}
	if !isTmpfs(&fileSystem) {
		return fmt.Errorf("%s is not on tmpfs, so it could be reverted together with the data", directory)
	}
	return nil
}

func lockAndMapFile(file *os.File) ([]byte, error) {
	if err := unix.FcntlFlock(file.Fd(), unix.F_SETLK, &unix.Flock_t{Type: unix.F_WRLCK}); err != nil {
		return nil, &os.PathError{Op: "lock", Path: file.Name(), Err: err}
	}
	mapping, err := unix.Mmap(int(file.Fd()), 0, raftIDOffset, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_SHARED)
	return mapping, os.NewSyscallError("mmap", err)
}

// openFile opens or creates the file of f.self, and invalidates the files that this start makes obsolete. It removes
// no file, even if its data directory is absent: the next cell at that path needs its generation and grant delay.
func (f *File) openFile(storedByPath map[string]storedFile) (*os.File, error) {
	var ownPaths []string
	for path, other := range storedByPath {
		if other.owner == f.self {
			ownPaths = append(ownPaths, path)
		}
	}
	for path, other := range storedByPath {
		isObsolete := other.raftID == f.self.raftID || other.dataDirectory == f.self.dataDirectory
		if !isObsolete || other.owner == f.self && len(ownPaths) == 1 {
			continue
		}
		if err := invalidateFile(path); err != nil {
			return nil, err
		}
		if other.dataDirectory == f.self.dataDirectory {
			f.inheritedPaths = append(f.inheritedPaths, path)
		}
	}
	if len(ownPaths) == 1 {
		return openPrivateFile(ownPaths[0])
	}
	return createFile(f.directory, f.self)
}

// invalidateFile sets the Raft ID of the file at path to 0, which no replica has, so that its record verifies no disk.
func invalidateFile(path string) error {
	file, err := openPrivateFile(path)
	if errors.Is(err, os.ErrNotExist) {
		return nil
	} else if err != nil {
		return err
	}
	_, err = file.WriteAt(make([]byte, wordBytes), raftIDOffset)
	return errors.Join(err, file.Close())
}

func createFile(directory string, self owner) (*os.File, error) {
	file, err := os.CreateTemp(directory, filePrefix)
	if err != nil {
		return nil, err
	}
	// The write allocates the page. On a full tmpfs, a store to a sparse mapping would raise SIGBUS.
	if _, err := file.Write(encodeEmptyFile(self)); err != nil {
		return nil, errors.Join(err, file.Close(), os.Remove(file.Name()))
	}
	return file, nil
}

// RemoveFiles deletes from directory the record of the stopped replica with dataDirectory, as a reboot does.
func RemoveFiles(directory, dataDirectory string) error {
	return visitFiles(directory, dataDirectory, os.RemoveAll)
}

// visitFiles calls visit with the path of each record of the stopped replica with dataDirectory.
func visitFiles(directory, dataDirectory string, visit func(path string) error) error {
	dataDirectory, err := filepath.Abs(dataDirectory)
	if err != nil {
		return err
	}
	storedByPath, err := listUnlockedFiles(directory)
	for path, replica := range storedByPath {
		if replica.dataDirectory == dataDirectory {
			err = errors.Join(err, visit(path))
		}
	}
	return err
}

type storedFile struct {
	owner
	record Record
}

// listUnlockedFiles returns the files of this user's replicas that are not running.
func listUnlockedFiles(directory string) (map[string]storedFile, error) {
	entries, err := os.ReadDir(directory)
	if errors.Is(err, os.ErrNotExist) || errors.Is(err, unix.ENOTDIR) {
		return nil, nil
	}
	storedByPath := map[string]storedFile{}
	for _, entry := range entries {
		path := filepath.Join(directory, entry.Name())
		if !strings.HasPrefix(entry.Name(), filePrefix) {
			continue
		}
		file, err := openPrivateFile(path)
		if disk.IsResourceShortage(err) {
			return nil, err
		} else if err != nil {
			continue // It belongs to another user, or was just removed.
		}
		if stored, ok := readFileIfUnlocked(file); ok {
			storedByPath[path] = stored
		}
	}
	return storedByPath, err
}

// readFileIfUnlocked closes file.
func readFileIfUnlocked(file *os.File) (stored storedFile, ok bool) {
	defer file.Close()
	lock := unix.Flock_t{Type: unix.F_WRLCK}
	if unix.FcntlFlock(file.Fd(), unix.F_GETLK, &lock) != nil || lock.Type != unix.F_UNLCK {
		return storedFile{}, false
	}
	content, _ := io.ReadAll(io.LimitReader(file, pathOffset+unix.PathMax)) // A read of tmpfs cannot fail.
	if stored.owner, ok = decodeOwner(content); ok {
		stored.record, _ = readLatestSlot(content)
	}
	return stored, ok
}

// openPrivateFile refuses anything that another user may have created or written.
func openPrivateFile(path string) (*os.File, error) {
	file, err := os.OpenFile(path, os.O_RDWR|unix.O_NOFOLLOW|unix.O_NONBLOCK, 0)
	if err != nil {
		return nil, err
	}
	var status unix.Stat_t
	if unix.Fstat(int(file.Fd()), &status) != nil || status.Mode&unix.S_IFMT != unix.S_IFREG ||
		int(status.Uid) != os.Geteuid() || status.Mode&unix.S_IWOTH != 0 {
		return nil, errors.Join(fmt.Errorf("%s is not a private file of user %d", path, os.Geteuid()), file.Close())
	}
	return file, nil
}
