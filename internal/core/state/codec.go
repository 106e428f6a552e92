package state

import (
	"encoding/binary"
	"fmt"

	"github.com/rookline/lockcell/internal/storage/kv"
)

// A record is a fixed sequence of varints and length-prefixed byte strings.

func appendNumbers(buffer []byte, numbers ...uint64) []byte {
	for _, number := range numbers {
		buffer = binary.AppendUvarint(buffer, number)
	}
	return buffer
}

func appendBytes[Bytes string | []byte](buffer []byte, data Bytes) []byte {
	return append(binary.AppendUvarint(buffer, uint64(len(data))), data...)
}

func encodeBool(value bool) uint64 {
	if value {
		return 1
	}
	return 0
}

// decoder reads a key or a record. Past the end it returns zero values, and getError reports it.
type decoder struct {
	data        []byte
	isTruncated bool
}

func (d *decoder) readNumber() uint64 {
	number, length := binary.Uvarint(d.data)
	if length <= 0 {
		d.data, d.isTruncated = nil, true
		return 0
	}
	d.data = d.data[length:]
	return number
}

func (d *decoder) readFixed() uint64 {
	if data := d.readPrefix(keyNumberBytes); data != nil {
		return binary.BigEndian.Uint64(data)
	}
	return 0
}

func (d *decoder) readBytes() []byte { return d.readPrefix(d.readNumber()) }

func (d *decoder) readPrefix(length uint64) (prefix []byte) {
	if length > uint64(len(d.data)) {
		d.data, d.isTruncated = nil, true
		return nil
	}
	prefix, d.data = d.data[:length], d.data[length:]
	return prefix
}

func (d *decoder) getError(recordName string) error {
	if d.isTruncated {
		return fmt.Errorf("%w: truncated %s", kv.ErrCorrupt, recordName)
	}
	return nil
}

const recordChecksumBytes = 4

// computeRecordChecksum leaves the first bit clear. A damaged last varint of fields thus extends by one
// byte, and cannot make the record pass for one without a checksum.
func computeRecordChecksum(key, fields []byte) uint32 { return uint32(hashRecord(key, fields)) >> 1 }

// appendRecordChecksum appends a checksum of m.key and m.value to m.value, except in format 2.
func (m *Machine) appendRecordChecksum() {
	if m.header.Format >= digestFormatVersion {
		m.value = binary.BigEndian.AppendUint32(m.value, computeRecordChecksum(m.key, m.value))
	}
}

// matchesRecordChecksum accepts the empty checksum of a record that format 2 wrote.
func matchesRecordChecksum(key, fields, checksum []byte) bool {
	return len(checksum) == 0 || len(checksum) == recordChecksumBytes && binary.BigEndian.Uint32(checksum) == computeRecordChecksum(key, fields)
}

// mixHash folds value into a running hash. It is a bijection in each argument, so two hashes that
// differ keep differing under equal values.
func mixHash(hash, value uint64) uint64 {
	const oddMultiplier = 0x9e3779b97f4a7c15
	hash = (hash^value)*oddMultiplier + 1
	return hash ^ hash>>32
}
