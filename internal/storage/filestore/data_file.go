package filestore

import (
	"errors"
	"fmt"
	"io"
	"os"
	"slices"
	"sync/atomic"
	"syscall"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/rookline/lockcell/internal/storage/disk"
)

const dataFileSuffix = ".records"

func formatFileName(number uint64) string { return fmt.Sprintf("%06d%s", number, dataFileSuffix) }

// dataFile is the append-only file of a partition. It stays open, even after its removal, until its last reference is
// released.
type dataFile struct {
	store          *Store
	number         uint64
	handle         vfs.File
	referenceCount atomic.Int32
	isRemoved      atomic.Bool
	// isUncleanable says that a rewrite has failed to read the file. Store.writeMutex guards it.
	isUncleanable bool
}

func (s *Store) getFilePath(number uint64) string {
	return s.fs.PathJoin(s.path, formatFileName(number))
}

// createDataFile returns a file with one reference.
func (s *Store) createDataFile() (*dataFile, error) {
	s.lastFileNumber++
	handle, err := s.fs.Create(s.getFilePath(s.lastFileNumber), vfs.WriteCategoryUnspecified)
	if err != nil {
		return nil, err
	}
	return s.newDataFile(s.lastFileNumber, handle), nil
}

// openDataFile returns a file with one reference. Bytes after committedLength are from an interrupted write. They
// are freed, because they may be what fills the disk.
func (s *Store) openDataFile(number uint64, committedLength uint32) (*dataFile, error) {
	path := s.getFilePath(number)
	status, err := s.fs.Stat(path)
	switch {
	case errors.Is(err, os.ErrNotExist):
		return nil, disk.NewCorruptionError("%s is missing", path)
	case err != nil:
		return nil, err
	case status.Size() < int64(committedLength):
		return nil, disk.NewCorruptionError("%s has %d bytes, expected at least %d", path, status.Size(), committedLength)
	}
	handle, err := s.fs.OpenReadWrite(path, vfs.WriteCategoryUnspecified)
	if err != nil {
		return nil, err
	}
	if status.Size() > int64(committedLength) && handle.Fd() != vfs.InvalidFd {
		_ = syscall.Ftruncate(int(handle.Fd()), int64(committedLength)) // Otherwise the next write overwrites them.
	}
	return s.newDataFile(number, handle), nil
}

func (s *Store) newDataFile(number uint64, handle vfs.File) *dataFile {
	file := &dataFile{store: s, number: number, handle: handle}
	file.referenceCount.Store(1)
	return file
}

func (f *dataFile) release() {
	if f.referenceCount.Add(-1) == 0 {
		_ = f.handle.Close() // Every committed byte was synced.
		if f.isRemoved.Load() {
			f.store.unreleasedFileCount.Add(-1)
		}
	}
}

// readBytes overwrites buffer, or replaces it if it is too small.
func (f *dataFile) readBytes(source extent, buffer *[]byte) ([]byte, error) {
	*buffer = slices.Grow((*buffer)[:0], int(source.length))[:source.length]
	_, err := f.handle.ReadAt(*buffer, int64(source.offset))
	if err == nil {
		return *buffer, nil
	}
	if errors.Is(err, io.EOF) {
		return nil, f.reportDamage("truncated data", source.offset)
	}
	return nil, f.store.recordReadFailure(err)
}

// readRecord reads the record at estimate.offset, which ends at or before limit. It takes a second read only if
// estimate.length is too small.
func (f *dataFile) readRecord(result *record, estimate extent, limit uint32, buffer *[]byte) error {
	maxLength := limit - estimate.offset
	data, err := f.readBytes(extent{estimate.offset, min(estimate.length, maxLength)}, buffer)
	if err != nil || result.decode(data) {
		return err
	}
	length := decodeRecordHeader(data).end
	if length <= uint64(len(data)) || length > uint64(maxLength) {
		return f.reportDamage("checksum mismatch of the record", estimate.offset)
	}
	return f.readRecord(result, extent{estimate.offset, uint32(length)}, limit, buffer)
}

func (f *dataFile) reportDamage(problem string, offset uint32) error {
	return f.store.recordReadFailure(disk.NewCorruptionError("%s: %s at offset %d", f.store.getFilePath(f.number), problem, offset))
}
