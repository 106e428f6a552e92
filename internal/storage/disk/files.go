// Package disk holds what the Raft log and the state store share: durable file operations and the thresholds of free
// space. It touches only the paths that it is given.
package disk

import (
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"syscall"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/rookline/lockcell/internal/storage/kv"
)

// DirectoryMode restricts a data directory to its owner.
const DirectoryMode = 0o700

// BytesPerSync bounds the dirty data of a file, behind which a sync of the log could queue.
const BytesPerSync = 256 << 10

// NewCorruptionError formats an error that wraps kv.ErrCorrupt.
func NewCorruptionError(format string, arguments ...any) error {
	return fmt.Errorf("%w: %w", kv.ErrCorrupt, fmt.Errorf(format, arguments...))
}

// SyncDirectory makes the creations, renames and removals in the directory at path durable.
func SyncDirectory(fs vfs.FS, path string) error {
	directory, err := fs.OpenDir(path)
	if err != nil {
		return err
	}
	return errors.Join(directory.Sync(), directory.Close())
}

// CastagnoliTable selects CRC-32C.
var CastagnoliTable = crc32.MakeTable(crc32.Castagnoli)

// IsFull reports whether err was caused by a full file system or an exhausted disk quota.
func IsFull(err error) bool { return errors.Is(err, syscall.ENOSPC) || errors.Is(err, syscall.EDQUOT) }

// IsResourceShortage reports whether err was caused by a lack of descriptors or kernel memory, which a retry may
// outlast.
func IsResourceShortage(err error) bool {
	return errors.Is(err, syscall.EMFILE) || errors.Is(err, syscall.ENFILE) || errors.Is(err, syscall.ENOMEM)
}

// FileVisitor receives one file of a snapshot.
type FileVisitor func(name string, sizeBytes int64, content io.Reader) error

// ReplaceFile atomically and durably replaces the file at path by one that fill writes.
func ReplaceFile(fs vfs.FS, path string, fill func(vfs.File) error) error {
	stagingPath := path + ".new"
	file, err := fs.Create(stagingPath, vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	err = fill(file)
	if err == nil {
		err = file.Sync()
	}
	if err := errors.Join(err, file.Close()); err != nil {
		return err
	}
	if err := fs.Rename(stagingPath, path); err != nil {
		return err
	}
	return SyncDirectory(fs, fs.PathDir(path))
}
