// Package disk holds what the Raft log and the state store share: durable file operations, and a
// Pebble database whose failures are returned as errors.
package disk

import (
	"errors"
	"fmt"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/rookline/lockcell/internal/storage/kv"
)

// DirectoryMode restricts a data directory to its owner.
const DirectoryMode = 0o700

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
