package datadir

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"os"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/rookline/lockcell/internal/protocol/wire"
	"github.com/rookline/lockcell/internal/storage/disk"
)

const (
	// FormatVersion covers everything in a data directory. It is the newest state format, because the log can hold
	// entries of that format long before a stored state shows it.
	FormatVersion = wire.StateFormatVersion
	// The state of pebbleFormatVersion is a Pebble database.
	pebbleFormatVersion = 2
)

const maxMetadataBytes = 16 << 20

// metadata is the root of a replica's data; replacing its file commits every change of the layout.
// The file is one line of JSON and one line with its checksum. All versions must keep this envelope
// and the version field, so that any of them can tell a newer format from corruption.
type metadata struct {
	Version int `json:"version"`
	// StateName is the subdirectory that holds the current state.
	StateName string `json:"state"`
	Identity  []byte `json:"identity,omitempty"`
	// File identifies the metadata file itself. Every Open writes a new file, so a copy from before
	// the latest Open disagrees with it even if it is written over the existing files.
	File     fileIdentity `json:"file"`
	IsCopied bool         `json:"copied,omitempty"`
	// IsOutdated implies IsCopied.
	IsOutdated bool `json:"outdated,omitempty"`
	// Damage applies to the state with StateName.
	Damage damageClass `json:"damage,omitempty"`
}

// damageClass is empty for a state without known damage.
type damageClass string

const (
	damageCorrupt      damageClass = "corrupt"
	damageInconsistent damageClass = "inconsistent"
)

// fileIdentity is what a copy of a file cannot preserve. It omits the device number, which can change
// at a reboot. A field is zero where the file system does not provide it.
type fileIdentity struct {
	Inode                uint64 `json:"inode"`
	BirthTimeNanoseconds int64  `json:"birth_time_ns"`
}

func formatChecksumLine(document []byte) string {
	return fmt.Sprintf("%08x\n", crc32.Checksum(document, disk.CastagnoliTable))
}

// readMetadata reads the metadata in dataPath, and sets IsCopied if its file is not the original.
func readMetadata(fs vfs.FS, dataPath string) (metadata, error) {
	path := fs.PathJoin(dataPath, metadataName)
	file, err := fs.Open(path)
	if errors.Is(err, os.ErrNotExist) {
		return metadata{}, disk.NewCorruptionError("%s is missing", path)
	} else if err != nil {
		return metadata{}, err
	}
	defer file.Close()
	content, err := io.ReadAll(io.LimitReader(file, maxMetadataBytes))
	if err != nil {
		return metadata{}, err
	}
	result, err := decodeMetadata(content)
	if err != nil {
		return metadata{}, fmt.Errorf("%s: %w", path, err)
	}
	actual, err := readFileIdentity(file)
	// Data without an identity has never taken part in a cell, so a copy of it cannot be out of date.
	result.IsCopied = result.IsCopied || (result.Identity != nil && actual != result.File)
	return result, err
}

func decodeMetadata(content []byte) (metadata, error) {
	document, checksumLine, _ := bytes.Cut(content, []byte("\n"))
	if string(checksumLine) != formatChecksumLine(document) {
		return metadata{}, disk.NewCorruptionError("checksum mismatch")
	}
	var result metadata
	// Unmarshal sets the version even if another field has changed its type.
	err := json.Unmarshal(document, &result)
	if (result.Version < pebbleFormatVersion || result.Version > FormatVersion) && result.Version != 0 {
		return metadata{}, fmt.Errorf("%w: version %d, this program reads versions %d to %d",
			ErrUnsupportedFormat, result.Version, pebbleFormatVersion, FormatVersion)
	}
	if err != nil {
		return metadata{}, disk.NewCorruptionError("%w", err)
	}
	return result, nil
}

// writeMetadata atomically and durably replaces the metadata in dataPath.
func writeMetadata(fs vfs.FS, dataPath string, content metadata) error {
	path := fs.PathJoin(dataPath, metadataName)
	return disk.ReplaceFile(fs, path, func(file vfs.File) error { return fillMetadataFile(file, content) })
}

func fillMetadataFile(file vfs.File, content metadata) (err error) {
	if content.File, err = readFileIdentity(file); err != nil {
		return err
	}
	document, err := json.Marshal(content)
	if err != nil {
		return err
	}
	_, err = fmt.Fprintf(file, "%s\n%s", document, formatChecksumLine(document))
	return err
}
