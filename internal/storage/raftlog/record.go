package raftlog

import (
	"bytes"
	"encoding/binary"
	"hash/crc32"
	"iter"

	"github.com/rookline/lockcell/internal/storage/disk"
)

// A record is a header and a payload. The header is, in little-endian order:
//
//	salt (8 bytes)    the segment's random salt
//	checksum (4)      CRC-32C of all other bytes of the record, seeded with the record's offset
//	length (4)        of the payload
//	syncedBytes (8)   the length of the segment's prefix that was durable when the record was written
//	kind (1)
//
// The salt is new for each use of a file, so neither the records of its earlier use nor a user's
// data can pass for a record.
const (
	saltBytes         = 8
	checksumOffset    = 8
	lengthOffset      = 12
	syncedBytesOffset = 16
	kindOffset        = 24
	recordHeaderBytes = 25
)

type recordKind uint8

// The kinds of records, with their payloads.
const (
	// kindPrologue starts each segment: format version, sequence number, allocated size.
	kindPrologue recordKind = iota + 1
	// kindCheckpoint is the second record of each segment in use: hard state, last index, term runs,
	// oldest needed sequence number, and the extents of the previous segment.
	kindCheckpoint
	// kindAppend: hard state, entries.
	kindAppend
	// kindReset: index, term.
	kindReset
	// kindTruncate: last dropped index, oldest needed sequence number.
	kindTruncate
	// kindSeal ends a segment and states that the next one exists.
	kindSeal
	// kindMarker only reports its syncedBytes.
	kindMarker
	// kindVoteMetadata: the length and the bytes of Log.VoteMetadata.
	kindVoteMetadata
	// kindCheckpointWithVoteMetadata replaces kindCheckpoint if there is vote metadata: the payloads of
	// kindVoteMetadata and kindCheckpoint. As two records, a crash could separate them.
	kindCheckpointWithVoteMetadata
)

func (k recordKind) isCheckpoint() bool {
	return k == kindCheckpoint || k == kindCheckpointWithVoteMetadata
}

type salt [saltBytes]byte

type record struct {
	kind        recordKind
	payload     []byte
	syncedBytes uint64
}

func (r record) getSize() uint64 { return recordHeaderBytes + uint64(len(r.payload)) }

// startRecord reuses buffer for a record, whose payload the caller appends.
func startRecord(buffer []byte, kind recordKind) []byte {
	return append(append(buffer[:0], make([]byte, kindOffset)...), byte(kind))
}

// finishRecord completes the header of a record that will be written at offset.
func (s salt) finishRecord(encoded []byte, offset, syncedBytes uint64) {
	copy(encoded, s[:])
	binary.LittleEndian.PutUint32(encoded[lengthOffset:], uint32(len(encoded)-recordHeaderBytes))
	binary.LittleEndian.PutUint64(encoded[syncedBytesOffset:], syncedBytes)
	binary.LittleEndian.PutUint32(encoded[checksumOffset:], computeChecksum(encoded, offset))
}

func computeChecksum(encoded []byte, offset uint64) uint32 {
	checksum := crc32.Update(uint32(offset), disk.CastagnoliTable, encoded[:checksumOffset])
	return crc32.Update(checksum, disk.CastagnoliTable, encoded[lengthOffset:])
}

// parseRecord decodes the record at the start of data, which was read from offset.
func (s salt) parseRecord(data []byte, offset uint64) (parsed record, isValid bool) {
	if len(data) < recordHeaderBytes || salt(data) != s {
		return record{}, false
	}
	size := recordHeaderBytes + uint64(binary.LittleEndian.Uint32(data[lengthOffset:]))
	if size > uint64(len(data)) ||
		binary.LittleEndian.Uint32(data[checksumOffset:]) != computeChecksum(data[:size], offset) {
		return record{}, false
	}
	return record{
		kind:        recordKind(data[kindOffset]),
		payload:     data[recordHeaderBytes:size],
		syncedBytes: binary.LittleEndian.Uint64(data[syncedBytesOffset:]),
	}, true
}

// findHeaders yields the offset of each occurrence of the salt in content, from offset on.
func (s salt) findHeaders(content []byte, offset uint64) iter.Seq[uint64] {
	return func(yield func(uint64) bool) {
		for {
			distance := bytes.Index(content[offset:], s[:])
			if distance < 0 || !yield(offset+uint64(distance)) {
				return
			}
			offset += uint64(distance) + saltBytes
		}
	}
}
