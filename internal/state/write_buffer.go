package state

import (
	"bytes"
	"slices"

	"github.com/cespare/xxhash/v2"

	"github.com/rookline/lockcell/internal/kv"
)

const (
	minWriteTableSlots = 256
	// maxIdleWriteBufferBytes bounds the memory that the buffer keeps between Apply calls.
	maxIdleWriteBufferBytes = 16 << 20
)

// bufferedWrite locates the newest write of one key in writeBuffer.data.
type bufferedWrite struct {
	keyHash                        uint64
	keyStart, valueStart, valueEnd int
	slot                           uint32
	isDelete                       bool
}

// writeBuffer holds the writes of one Apply call. It answers reads of them, hashes them for the
// checksum, and passes only the last write of each key to the store.
type writeBuffer struct {
	store kv.Reader
	cache recordCache
	// err is the first storage error. Reads after it report absent keys, and Apply discards the outcome.
	err        error
	effectHash uint64

	data   []byte
	writes []bufferedWrite
	// table is a hash table with linear probing. A slot holds an index into writes plus 1, or 0.
	table         []uint32
	deletedRanges [][2][]byte

	// storedValue is the value that copyValue last received from the store.
	storedValue []byte
	copyValue   func([]byte) error
}

func (b *writeBuffer) initialize(store kv.Reader) {
	b.store = store
	b.table = make([]uint32, minWriteTableSlots)
	b.copyValue = func(value []byte) error {
		b.storedValue = append(b.storedValue[:0], value...)
		return nil
	}
}

func (b *writeBuffer) recordError(err error) {
	if b.err == nil {
		b.err = err
	}
}

// get returns the value of key, which is valid until the next call of a method.
func (b *writeBuffer) get(key []byte) (value []byte, found bool) {
	keyHash := xxhash.Sum64(key)
	if _, write := b.findWrite(key, keyHash); write != nil {
		return b.data[write.valueStart:write.valueEnd], !write.isDelete
	}
	if value, found, isCached := b.cache.get(key, keyHash); isCached {
		return value, found
	}
	b.storedValue = b.storedValue[:0]
	found, err := b.store.Get(key, b.copyValue)
	if err != nil {
		b.recordError(err)
		return nil, false
	}
	b.cache.put(key, keyHash, b.storedValue, found)
	return b.storedValue, found
}

func (b *writeBuffer) set(key, value []byte) { b.addWrite(key, value, nil, false) }

// setWithPayload stores summary followed by payload, and hashes only summary.
func (b *writeBuffer) setWithPayload(key, summary, payload []byte) {
	b.addWrite(key, summary, payload, false)
}

func (b *writeBuffer) delete(key []byte) { b.addWrite(key, nil, nil, true) }

// deleteRange deletes [lower, upper) and keeps both slices. Apply must never again read or write a
// key in that range.
func (b *writeBuffer) deleteRange(lower, upper []byte) {
	b.effectHash = mixHash(mixHash(b.effectHash, xxhash.Sum64(lower)), xxhash.Sum64(upper))
	b.deletedRanges = append(b.deletedRanges, [2][]byte{lower, upper})
}

// takeEffectHash returns the hash of the writes since its previous call.
func (b *writeBuffer) takeEffectHash() (hash uint64) {
	hash, b.effectHash = b.effectHash, 0
	return hash
}

func (b *writeBuffer) addWrite(key, summary, payload []byte, isDelete bool) {
	write := bufferedWrite{keyHash: xxhash.Sum64(key), keyStart: len(b.data), isDelete: isDelete}
	b.effectHash = mixHash(mixHash(b.effectHash, write.keyHash), xxhash.Sum64(summary)+encodeBool(isDelete))
	b.data = append(append(append(b.data, key...), summary...), payload...)
	write.valueStart, write.valueEnd = write.keyStart+len(key), len(b.data)

	var earlier *bufferedWrite
	if write.slot, earlier = b.findWrite(key, write.keyHash); earlier != nil {
		*earlier = write
		return
	}
	b.writes = append(b.writes, write)
	b.table[write.slot] = uint32(len(b.writes))
	if 2*len(b.writes) > len(b.table) {
		b.growTable()
	}
}

// findWrite returns the slot of key and its write, or the free slot for key and nil.
func (b *writeBuffer) findWrite(key []byte, keyHash uint64) (uint32, *bufferedWrite) {
	mask := uint32(len(b.table) - 1)
	slot := uint32(keyHash) & mask
	for ; b.table[slot] != 0; slot = (slot + 1) & mask {
		if write := &b.writes[b.table[slot]-1]; write.keyHash == keyHash && bytes.Equal(b.getKey(write), key) {
			return slot, write
		}
	}
	return slot, nil
}

func (b *writeBuffer) getKey(write *bufferedWrite) []byte {
	return b.data[write.keyStart:write.valueStart]
}

func (b *writeBuffer) growTable() {
	b.table = make([]uint32, 2*len(b.table))
	for index := range b.writes {
		write := &b.writes[index]
		write.slot, _ = b.findWrite(b.getKey(write), write.keyHash)
		b.table[write.slot] = uint32(index + 1)
	}
}

// moveTo adds the buffered writes to batch, in key order, and empties the buffer.
func (b *writeBuffer) moveTo(batch kv.Batch) {
	slices.SortFunc(b.writes, func(x, y bufferedWrite) int { return bytes.Compare(b.getKey(&x), b.getKey(&y)) })
	for index := range b.writes {
		write := &b.writes[index]
		key, value := b.getKey(write), b.data[write.valueStart:write.valueEnd]
		if write.isDelete {
			batch.Delete(key)
		} else {
			batch.Set(key, value)
		}
		b.cache.put(key, write.keyHash, value, !write.isDelete)
		b.table[write.slot] = 0
	}
	for _, keyRange := range b.deletedRanges {
		batch.DeleteRange(keyRange[0], keyRange[1])
	}
	b.data, b.writes, b.deletedRanges = b.data[:0], b.writes[:0], nil
	if cap(b.data) > maxIdleWriteBufferBytes {
		b.data, b.writes, b.table = nil, nil, make([]uint32, minWriteTableSlots)
	}
}
