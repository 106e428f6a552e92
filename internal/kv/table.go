package kv

import (
	"bytes"
	"hash/maphash"
	"slices"
)

const (
	minTableSlots = 64
	// maxIdleTableBytes bounds the memory that an empty Table keeps for reuse.
	maxIdleTableBytes = 16 << 20
)

var tableSeed = maphash.MakeSeed()

// tableRecord locates a key and its value in Table.data.
type tableRecord struct {
	keyStart, valueStart, valueEnd int
	keyHash, slot                  uint32
	exists                         bool
}

// Table maps each of its keys to a value or to absence. It copies them into one buffer, so in steady
// state it allocates nothing and gives the garbage collector nothing to scan. The zero Table is
// empty. Methods that do not modify it may be called concurrently.
type Table struct {
	data []byte
	// records is in the order in which the keys were first added.
	records []tableRecord
	// slots is a hash table with linear probing. A slot holds an index into records plus 1, or 0.
	slots []uint32
}

// Get returns isKnown false for a key that is not in t. value is valid until t is modified.
func (t *Table) Get(key []byte) (value []byte, exists, isKnown bool) {
	if len(t.records) > 0 {
		if _, record := t.findSlot(key, hashKey(key)); record != nil {
			return t.getValue(record), record.exists, true
		}
	}
	return nil, false, false
}

// Set records the value of key.
func (t *Table) Set(key, value []byte) { t.put(key, value, nil, true) }

// SetJoined is Set with a value in two parts.
func (t *Table) SetJoined(key, valuePrefix, valueSuffix []byte) {
	t.put(key, valuePrefix, valueSuffix, true)
}

// Delete records that key is absent.
func (t *Table) Delete(key []byte) { t.put(key, nil, nil, false) }

// deleteRange records that the keys of t in deleted are absent.
func (t *Table) deleteRange(deleted keyRange) {
	for index := range t.records {
		if record := &t.records[index]; deleted.contains(t.getKey(record)) {
			record.valueEnd, record.exists = record.valueStart, false
		}
	}
}

// Len returns the number of keys.
func (t *Table) Len() int { return len(t.records) }

// Key returns the key with index, in the order of addition. It is valid until t is modified.
func (t *Table) Key(index int) []byte { return t.getKey(&t.records[index]) }

// SizeBytes returns the size of all keys and values, including those that were replaced.
func (t *Table) SizeBytes() int { return len(t.data) }

// CopyTo passes each key to writer, in the order of addition.
func (t *Table) CopyTo(writer Writer) {
	for index := range t.records {
		t.copyRecord(&t.records[index], writer)
	}
}

// copySortedTo is CopyTo in key order. It uses order as scratch space and returns it.
func (t *Table) copySortedTo(writer Writer, order []uint32) []uint32 {
	order = order[:0]
	for index := range t.records {
		order = append(order, uint32(index))
	}
	slices.SortFunc(order, func(a, b uint32) int { return bytes.Compare(t.Key(int(a)), t.Key(int(b))) })
	for _, index := range order {
		t.copyRecord(&t.records[index], writer)
	}
	return order
}

// Reset removes all keys, in time proportional to their number.
func (t *Table) Reset() {
	if cap(t.data) > maxIdleTableBytes {
		*t = Table{}
	}
	for index := range t.records {
		t.slots[t.records[index].slot] = 0
	}
	t.data, t.records = t.data[:0], t.records[:0]
}

func hashKey(key []byte) uint32 { return uint32(maphash.Bytes(tableSeed, key)) }

func (t *Table) getKey(record *tableRecord) []byte { return t.data[record.keyStart:record.valueStart] }
func (t *Table) getValue(record *tableRecord) []byte {
	return t.data[record.valueStart:record.valueEnd]
}

func (t *Table) copyRecord(record *tableRecord, writer Writer) {
	if record.exists {
		writer.Set(t.getKey(record), t.getValue(record))
	} else {
		writer.Delete(t.getKey(record))
	}
}

func (t *Table) put(key, valuePrefix, valueSuffix []byte, exists bool) {
	if 2*len(t.records) >= len(t.slots) {
		t.growSlots()
	}
	record := tableRecord{keyHash: hashKey(key), keyStart: len(t.data), valueStart: len(t.data) + len(key), exists: exists}
	t.data = append(append(append(t.data, key...), valuePrefix...), valueSuffix...)
	record.valueEnd = len(t.data)
	var replaced *tableRecord
	if record.slot, replaced = t.findSlot(key, record.keyHash); replaced != nil {
		*replaced = record
		return
	}
	t.records = append(t.records, record)
	t.slots[record.slot] = uint32(len(t.records))
}

// findSlot returns the slot and the record of key, or a free slot for key and nil.
func (t *Table) findSlot(key []byte, keyHash uint32) (uint32, *tableRecord) {
	mask := uint32(len(t.slots) - 1)
	slot := keyHash & mask
	for ; t.slots[slot] != 0; slot = (slot + 1) & mask {
		if record := &t.records[t.slots[slot]-1]; record.keyHash == keyHash && bytes.Equal(t.getKey(record), key) {
			return slot, record
		}
	}
	return slot, nil
}

func (t *Table) growSlots() {
	t.slots = make([]uint32, max(minTableSlots, 2*len(t.slots)))
	for index := range t.records {
		record := &t.records[index]
		record.slot, _ = t.findSlot(t.getKey(record), record.keyHash)
		t.slots[record.slot] = uint32(index + 1)
	}
}
