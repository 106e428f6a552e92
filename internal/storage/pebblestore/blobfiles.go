package pebblestore

import (
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"math/bits"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/rookline/lockcell/internal/storage/disk"
)

// Pebble v2.1 panics, also on a compaction's goroutine, when it needs a blob file that is missing or
// has a damaged footer (findOrCreateBlob in its file_cache.go). The checks here find both first.

const (
	blobSuffix  = ".blob"
	tableSuffix = ".sst"
	// A blob file's footer starts with the masked CRC-32C of its other bytes.
	blobFooterBytes      = 38
	checksumMaskRotation = -15
	checksumMaskDelta    = 0xa282ead8
)

// checkBlobFiles verifies that every blob file in the manifest exists with its size, which pebble.Open
// does only for tables. It opens the database read-only, so that no compaction starts.
func checkBlobFiles(path string, options *pebble.Options) (err error) {
	options = options.Clone()
	options.ReadOnly, options.DisableConsistencyCheck = true, true
	database, err := pebble.Open(path, options)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, database.Close()) }()
	for blob := range database.DebugCurrentVersion().BlobFiles.All() {
		name := blob.Physical.FileNum.String() + blobSuffix
		status, err := options.FS.Stat(options.FS.PathJoin(path, name))
		if err != nil {
			return err
		}
		if uint64(status.Size()) != blob.Physical.Size {
			return fmt.Errorf("%s has %d bytes, expected %d", name, status.Size(), blob.Physical.Size)
		}
	}
	return nil
}

func checkBlobFooter(file vfs.File) error {
	status, err := file.Stat()
	if err != nil {
		return err
	}
	var footer [blobFooterBytes]byte
	if _, err := file.ReadAt(footer[:], max(0, status.Size()-blobFooterBytes)); err != nil {
		return err
	}
	checksum := crc32.Checksum(footer[crc32.Size:], disk.CastagnoliTable)
	if binary.LittleEndian.Uint32(footer[:]) != bits.RotateLeft32(checksum, checksumMaskRotation)+checksumMaskDelta {
		return errors.New("footer checksum mismatch")
	}
	return nil
}

func (fs *failStopFS) openBlobFile(name string, options ...vfs.OpenOption) (vfs.File, error) {
	file, err := fs.openForRead(name, options...)
	if err == nil {
		if err = checkBlobFooter(file); err == nil {
			return file, nil
		}
		_ = file.Close()
	}
	// An I/O error has already stopped fs, and takes precedence.
	_ = fs.stop(disk.NewCorruptionError("%s: %w", name, err))
	return nil, errStopped
}
