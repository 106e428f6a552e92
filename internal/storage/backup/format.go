// Package backup writes, verifies and restores backup files. A backup file holds every key and value
// of the state at one log index, and does not depend on the storage engine.
//
// The format is magic, a fileHeader, the records in ascending key order, a zero byte, and the SHA-256
// of all preceding bytes. A record is the key's length plus one, the value's length, the key and the
// value; the lengths are unsigned varints. From version 2, the cell's lineage precedes the records: the
// number of its IDs as an unsigned varint, and the IDs in big-endian order.
package backup

import (
	"errors"
)

const (
	magic = "lockcell backup\n"
	// FormatVersion is the version of the file's framing.
	FormatVersion = 2
	// formatWithoutLineage is that of the releases before 65b3af6.
	formatWithoutLineage = 1
	maxLineageIDCount    = 1 << 10

	// maxRecordBytes is far above the largest record of a state, and bounds the memory of a reader.
	maxRecordBytes = 256 << 20
	bufferBytes    = 256 << 10
)

var (
	// ErrInvalid means that a file is truncated, altered or not a backup.
	ErrInvalid = errors.New("invalid backup file")
	// ErrUnsupportedFormat means that another version of lockcell wrote the file.
	ErrUnsupportedFormat = errors.New("unsupported backup format")
)

// fileHeader is stored in big-endian order.
type fileHeader struct {
	FormatVersion      uint32
	StateFormatVersion uint32
	Revision           uint64
	LogIndex           uint64
}

// Summary describes a verified backup file.
type Summary struct {
	Revision    uint64 `json:"revision,string"`
	LogTerm     uint64 `json:"log_term,string"`
	LogIndex    uint64 `json:"log_index,string"`
	RecordCount uint64 `json:"record_count"`
	SizeBytes   uint64 `json:"size_bytes"`
	// Checksum is the file's final SHA-256, in hexadecimal.
	Checksum string `json:"checksum"`
	// Generation is that of the saved cell. Restore sets it to the lowest one that the new cell can get.
	Generation uint64 `json:"generation"`
	// GrantDelayMs is how long the restored cell grants no lock. Only Restore sets it.
	GrantDelayMs int64 `json:"grant_delay_ms,omitempty"`

	voterIDs, lineageIDs []uint64
	// stateChecksum is equal on all correct replicas at one log position.
	stateChecksum uint64
}
