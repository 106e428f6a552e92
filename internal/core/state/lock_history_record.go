package state

import "encoding/binary"

// From format 5 on, a record of kindLockHistory starts with two zero bytes and a checksum of its key and fields. An earlier
// one starts with its event count and the type of any event, which have no zero byte. No changed byte makes the first
// form pass for the second.
const (
	historyMarkerBytes = 2
	historyPrefixBytes = historyMarkerBytes + recordChecksumBytes
)

// splitHistoryRecord returns the event count and the events of value. mismatch is 0 unless the record is damaged.
func splitHistoryRecord(key, value []byte) (fields []byte, mismatch uint32) {
	if len(value) < historyPrefixBytes || value[0] != 0 && value[1] != 0 {
		return value, 0
	}
	fields = value[historyPrefixBytes:]
	return fields, binary.BigEndian.Uint32(value[historyMarkerBytes:]) ^ computeRecordChecksum(key, fields)
}

// beginHistoryRecord overwrites m.value with the start of a record.
func (m *Machine) beginHistoryRecord(eventCount uint64) {
	if m.value = m.value[:0]; m.hasFormat5() {
		m.value = append(m.value, make([]byte, historyPrefixBytes)...)
	}
	m.value = appendNumbers(m.value, eventCount)
}

// sealHistoryRecord sets the checksum of m.value. mismatch is that of the head from which it has its earlier events, so
// that they stay marked as damaged.
func (m *Machine) sealHistoryRecord(key []byte, mismatch uint32) {
	if m.hasFormat5() {
		binary.BigEndian.PutUint32(m.value[historyMarkerBytes:], computeRecordChecksum(key, m.value[historyPrefixBytes:])^mismatch)
	}
}
