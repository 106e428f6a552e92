package lockhistory

import (
	"encoding/binary"

	"github.com/rookline/lockcell/internal/core/state/codec"
)

// From format 5 on, a record of KindLockHistory starts with two zero bytes and a checksum of its key and fields. An
// earlier one starts with its event count and the type of any event, which have no zero byte. No changed byte makes the
// first form pass for the second.
const (
	historyMarkerBytes = 2
	historyPrefixBytes = historyMarkerBytes + codec.RecordChecksumBytes
)

// splitHistoryRecord returns the event count and the events of value. mismatch is 0 unless the record is corrupt.
func splitHistoryRecord(key, value []byte) (fields []byte, mismatch uint32) {
	if len(value) < historyPrefixBytes || value[0] != 0 && value[1] != 0 {
		return value, 0
	}
	fields = value[historyPrefixBytes:]
	return fields, binary.BigEndian.Uint32(value[historyMarkerBytes:]) ^ codec.ComputeRecordChecksum(key, fields)
}

// beginHistoryRecord overwrites t.value with the start of a record.
func (t *Table) beginHistoryRecord(eventCount uint64) {
	t.value = t.value[:0]
	if t.tx.HasFormat5() {
		t.value = append(t.value, make([]byte, historyPrefixBytes)...)
	}
	t.value = codec.AppendNumbers(t.value, eventCount)
}

// sealHistoryRecord sets the checksum of t.value. mismatch is that of the head from which it has its earlier events, so
// that they stay marked as corrupt.
func (t *Table) sealHistoryRecord(key []byte, mismatch uint32) {
	if t.tx.HasFormat5() {
		binary.BigEndian.PutUint32(t.value[historyMarkerBytes:],
			codec.ComputeRecordChecksum(key, t.value[historyPrefixBytes:])^mismatch)
	}
}
