package filestore

import (
	"encoding/binary"
	"hash/crc32"
	"math"

	"google.golang.org/protobuf/encoding/protowire"

	"github.com/rookline/lockcell/internal/storage/disk"
)

// A record is the CRC-32C of its other bytes, two varints, the key and the value. The first varint is the key's
// length, and the second is the value's length above the recordKind.
const (
	checksumBytes        = 4
	recordKindBits       = 2
	maxRecordHeaderBytes = checksumBytes + 2*binary.MaxVarintLen32
)

type recordKind uint8

const (
	kindValue recordKind = iota
	kindDeletion
	// The value of kindReference is the extent of a record of kindValue with the same key.
	kindReference
)

// record holds slices of encoded.
type record struct {
	kind                recordKind
	key, value, encoded []byte
}

// extent is a range of bytes in a data file.
type extent struct{ offset, length uint32 }

const extentBytes = 8

func (e extent) encode() (encoded [extentBytes]byte) {
	binary.LittleEndian.PutUint32(encoded[:], e.offset)
	binary.LittleEndian.PutUint32(encoded[4:], e.length)
	return encoded
}

func decodeExtent(encoded []byte) extent {
	return extent{binary.LittleEndian.Uint32(encoded), binary.LittleEndian.Uint32(encoded[4:])}
}

func appendRecord(buffer []byte, kind recordKind, key, value []byte) []byte {
	start := len(buffer)
	buffer = binary.LittleEndian.AppendUint32(buffer, 0)
	buffer = binary.AppendUvarint(buffer, uint64(len(key)))
	buffer = binary.AppendUvarint(buffer, uint64(len(value))<<recordKindBits|uint64(kind))
	buffer = append(append(buffer, key...), value...)
	binary.LittleEndian.PutUint32(buffer[start:], crc32.Checksum(buffer[start+checksumBytes:], disk.CastagnoliTable))
	return buffer
}

// computeValueLength returns the length of the value in a record of kindValue with recordBytes.
func computeValueLength(keyLength int, recordBytes uint32) int {
	remainingBytes := int(recordBytes) - checksumBytes - protowire.SizeVarint(uint64(keyLength)) - keyLength
	length := remainingBytes - 1
	for length > 0 && length+protowire.SizeVarint(uint64(length)<<recordKindBits) > remainingBytes {
		length--
	}
	return max(length, 0)
}

// recordHeader has offsets from the start of a record. They are not verified.
type recordHeader struct {
	kind                      recordKind
	keyStart, valueStart, end uint64
}

// decodeRecordHeader returns the zero header if data does not start with one.
func decodeRecordHeader(data []byte) recordHeader {
	if len(data) < checksumBytes {
		return recordHeader{}
	}
	keyLength, firstLength := binary.Uvarint(data[checksumBytes:])
	if firstLength <= 0 || keyLength > math.MaxUint32 {
		return recordHeader{}
	}
	lengthAndKind, secondLength := binary.Uvarint(data[checksumBytes+firstLength:])
	if secondLength <= 0 {
		return recordHeader{}
	}
	keyStart := uint64(checksumBytes + firstLength + secondLength)
	return recordHeader{
		kind:     recordKind(lengthAndKind & (1<<recordKindBits - 1)),
		keyStart: keyStart, valueStart: keyStart + keyLength, end: keyStart + keyLength + lengthAndKind>>recordKindBits,
	}
}

// decode sets r to the record at the start of data, and reports whether that is complete and intact.
func (r *record) decode(data []byte) bool {
	header := decodeRecordHeader(data)
	if header.end == 0 || header.end > uint64(len(data)) {
		return false
	}
	r.kind, r.encoded = header.kind, data[:header.end]
	r.key = data[header.keyStart:header.valueStart:header.valueStart]
	r.value = data[header.valueStart:header.end:header.end]
	return binary.LittleEndian.Uint32(data) == crc32.Checksum(r.encoded[checksumBytes:], disk.CastagnoliTable)
}
