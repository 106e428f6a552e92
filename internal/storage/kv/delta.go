package kv

import (
	"bytes"
	"encoding/binary"
	"hash/maphash"
	"math"
	"math/bits"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/rookline/lockcell/internal/base/cpucache"
)

const (
	// A record is the position of its key's previous record, the key's length and the value's length, in 32 bits
	// each, the key and the value.
	recordHeaderBytes  = 12
	deletedValueLength = math.MaxUint32
	deferredFlag       = 1 << 31
	// A position is the index of a chunk above an offset in units of recordAlignment. No record has position 0.
	recordAlignment    = 8
	positionOffsetBits = 15
	chunkBytes         = recordAlignment << positionOffsetBits
	// keyOverheadBytes approximates the index entries of one key.
	keyOverheadBytes   = 32
	slotHashShift      = 32
	unindexedHashCount = 2048
	// prefetchDistance is how many records ahead a loop loads into the CPU's cache.
	prefetchDistance = 16
)

var (
	hashSeed    = maphash.MakeSeed()
	spareChunks = sync.Pool{New: func() any { return new([chunkBytes]byte) }}
)

func hashKey(key []byte) uint32 { return uint32(maphash.Bytes(hashSeed, key)) }

// keyRange is [lower, upper). A nil bound is open.
type keyRange struct{ lower, upper []byte }

func (r keyRange) contains(key []byte) bool {
	return bytes.Compare(r.lower, key) <= 0 && (r.upper == nil || bytes.Compare(key, r.upper) < 0)
}

type deletedRange struct {
	keyRange
	position uint32
}

// record is one state of a key.
type record struct {
	key, value []byte
	exists     bool
	// isDeferred is explained in suffix.go.
	isDeferred bool
}

func (r record) copyTo(writer Writer) {
	if r.exists {
		writer.Set(r.key, r.value)
	} else {
		writer.Delete(r.key)
	}
}

// delta is an append-only log of writes with a hash index. It has one writer, and its readers take no lock:
// each sees the writes below some position, which never change.
type delta struct {
	// These are replaced when they grow. slots is a hash table with linear probing. A slot is 0, or a key's hash
	// above the position of its newest record.
	chunks        atomic.Pointer[[][]byte]
	slots         atomic.Pointer[[]atomic.Uint64]
	deletedRanges atomic.Pointer[[]deletedRange]
	// hasDeletedRange says for each first byte of a key whether one of deletedRanges may contain it.
	hasDeletedRange [math.MaxUint8 + 1]atomic.Bool
	// committedEnd is the position after the last committed batch, or 0 before the first.
	committedEnd                           atomic.Uint32
	committedKeyBytes, committedValueBytes atomic.Uint64
	referenceCount                         atomic.Int32
	// partitions lists the keys by their first byte, so that a scan visits only keys of its own kind.
	partitions [math.MaxUint8 + 1]partition

	// The remaining fields belong to the writer.
	end                    uint32
	keyCount, sizeBytes    int
	keyBytes, appliedIndex uint64
	// valueBytes is the size of the newest value of each key.
	valueBytes int
	// unindexed has the slots of the records that await indexRecords. unindexedHashes is a filter of their keys.
	unindexed       []uint64
	unindexedHashes [unindexedHashCount]bool
}

// newDelta returns a delta with one reference.
func newDelta(expectedKeyCount int) *delta {
	d := &delta{end: 1 << positionOffsetBits}
	d.chunks.Store(&[][]byte{nil})
	d.deletedRanges.Store(new([]deletedRange))
	d.slots.Store(new([]atomic.Uint64))
	d.resizeSlots(expectedKeyCount + 1)
	d.referenceCount.Store(1)
	return d
}

func (d *delta) retain() *delta {
	d.referenceCount.Add(1)
	return d
}

func (d *delta) release() {
	if d.referenceCount.Add(-1) > 0 {
		return
	}
	for _, chunk := range *d.chunks.Swap(nil) {
		if len(chunk) == chunkBytes {
			spareChunks.Put((*[chunkBytes]byte)(chunk))
		}
	}
}

func (d *delta) getBytes(position uint32) []byte {
	return (*d.chunks.Load())[position>>positionOffsetBits][position*recordAlignment%chunkBytes:]
}

// readRecord returns slices that are valid while d has a reference.
func (d *delta) readRecord(position uint32) (r record, previous uint32) {
	data := d.getBytes(position)
	keyEnd, valueLength := recordHeaderBytes+binary.LittleEndian.Uint32(data[4:]), binary.LittleEndian.Uint32(data[8:])
	if r.key, r.exists = data[recordHeaderBytes:keyEnd:keyEnd], valueLength != deletedValueLength; r.exists {
		r.isDeferred, valueLength = valueLength&deferredFlag != 0, valueLength&^deferredFlag
		r.value = data[keyEnd:][:valueLength:valueLength]
	}
	return r, binary.LittleEndian.Uint32(data)
}

func (d *delta) getKey(position uint32) []byte {
	data := d.getBytes(position)
	return data[recordHeaderBytes:][:binary.LittleEndian.Uint32(data[4:])]
}

// findSlot returns the slot of key and the position in it, or else a free slot and 0.
func (d *delta) findSlot(key []byte, keyHash uint32) (*atomic.Uint64, uint32) {
	slots := *d.slots.Load()
	for index := keyHash; ; index++ {
		slot := &slots[index&uint32(len(slots)-1)]
		if content := slot.Load(); content == 0 || uint32(content>>slotHashShift) == keyHash && bytes.Equal(d.getKey(uint32(content)), key) {
			return slot, uint32(content)
		}
	}
}

// get returns the state of key after the writes below end, if they determine it.
func (d *delta) get(key []byte, keyHash, end uint32) (r record, isKnown bool) {
	_, position := d.findSlot(key, keyHash)
	if position = d.findVersion(position, end); d.isDeletedBetween(key, position, end) {
		return record{key: key}, true
	}
	if position != 0 {
		r, _ = d.readRecord(position)
	}
	return r, position != 0
}

// findVersion follows the records of one key to the first below end. It returns 0 if there is none.
func (d *delta) findVersion(position, end uint32) uint32 {
	for position != 0 && position >= end {
		_, position = d.readRecord(position)
	}
	return position
}

func (d *delta) isDeletedBetween(key []byte, start, end uint32) bool {
	return d.hasDeletedRange[getPartitionIndex(key)].Load() && slices.ContainsFunc(*d.deletedRanges.Load(),
		func(r deletedRange) bool { return start < r.position && r.position < end && r.contains(key) })
}

// allocate starts a new chunk if necessary. A record that exceeds chunkBytes gets a larger one to itself.
func (d *delta) allocate(sizeBytes int) (position uint32) {
	unitCount := uint32(min(sizeBytes+recordAlignment-1, chunkBytes) / recordAlignment)
	chunks := *d.chunks.Load()
	if chunkEnd := uint32(len(chunks)) << positionOffsetBits; d.end+unitCount > chunkEnd {
		if sizeBytes > chunkBytes {
			chunks = append(chunks, make([]byte, sizeBytes))
		} else {
			chunks = append(chunks, spareChunks.Get().(*[chunkBytes]byte)[:])
		}
		d.chunks.Store(new(chunks))
		d.end, d.sizeBytes = chunkEnd, d.sizeBytes+max(sizeBytes, chunkBytes)
	}
	d.end += unitCount
	return d.end - unitCount
}

// appendRecord writes a record that no reader finds before indexRecords.
func (d *delta) appendRecord(r record) (position uint32) {
	valueLength := uint32(len(r.value))
	if !r.exists {
		valueLength = deletedValueLength
	}
	if r.isDeferred { // The flush will write the suffix, so it counts like a buffered value.
		_, suffix := r.decodeSuffix()
		valueLength |= deferredFlag
		d.sizeBytes, d.valueBytes = d.sizeBytes+int(suffix.Length), d.valueBytes+int(suffix.Length)
	}
	position = d.allocate(recordHeaderBytes + len(r.key) + len(r.value))
	data := d.getBytes(position)
	binary.LittleEndian.PutUint32(data[4:], uint32(len(r.key)))
	binary.LittleEndian.PutUint32(data[8:], valueLength)
	copy(data[recordHeaderBytes:], r.key)
	copy(data[recordHeaderBytes+len(r.key):], r.value)
	keyHash := hashKey(r.key)
	d.prefetchSlot(keyHash)
	d.unindexed, d.unindexedHashes[keyHash%unindexedHashCount] = append(d.unindexed, uint64(keyHash)<<slotHashShift|uint64(position)), true
	return position
}

func (d *delta) getFirstSlot(keyHash uint32) *atomic.Uint64 {
	slots := *d.slots.Load()
	return &slots[keyHash&uint32(len(slots)-1)]
}

func (d *delta) prefetchSlot(keyHash uint32) { cpucache.Prefetch(d.getFirstSlot(keyHash)) }

// prefetchKey loads the key of the record at position, if that is of an ordinary length.
func (d *delta) prefetchKey(position uint32) {
	data := d.getBytes(position)
	cpucache.PrefetchBytes(data[:min(len(data), cpucache.LineBytes)])
}

// prefetchNewestRecord follows prefetchSlot.
func (d *delta) prefetchNewestRecord(keyHash uint32) {
	if content := d.getFirstSlot(keyHash).Load(); content != 0 && uint32(content>>slotHashShift) == keyHash {
		d.prefetchKey(uint32(content))
	}
}

// indexRecords makes the appended records visible to the writer's lookups.
func (d *delta) indexRecords() {
	if 2*(d.keyCount+len(d.unindexed)) >= len(*d.slots.Load()) {
		d.resizeSlots(d.keyCount + len(d.unindexed))
	}
	visitWithLookahead(d.unindexed,
		func(content uint64) { d.prefetchNewestRecord(uint32(content >> slotHashShift)) },
		func(content uint64) { d.indexRecord(uint32(content), uint32(content>>slotHashShift)) })
	d.unindexed = d.unindexed[:0]
}

func (d *delta) indexRecord(position, keyHash uint32) {
	added, _ := d.readRecord(position)
	key := added.key
	d.valueBytes += len(added.value)
	slot, previous := d.findSlot(key, keyHash)
	binary.LittleEndian.PutUint32(d.getBytes(position), previous)
	slot.Store(uint64(keyHash)<<slotHashShift | uint64(position))
	if d.unindexedHashes[keyHash%unindexedHashCount] = false; previous == 0 {
		d.partitions[getPartitionIndex(key)].addKey(position)
		d.keyCount, d.sizeBytes = d.keyCount+1, d.sizeBytes+keyOverheadBytes
		d.keyBytes += uint64(len(key) + keyOverheadBytes)
	} else {
		replaced, _ := d.readRecord(previous)
		d.valueBytes -= len(replaced.value)
	}
}

// deleteRange keeps the slices of deleted.
func (d *delta) deleteRange(deleted keyRange) (position uint32) {
	position = d.allocate(1)
	for index := getPartitionIndex(deleted.lower); index <= getPartitionIndex(deleted.upper); index++ {
		d.hasDeletedRange[index].Store(true)
	}
	d.deletedRanges.Store(new(append(*d.deletedRanges.Load(), deletedRange{deleted, position})))
	return position
}

// resizeSlots provides more than two slots for each of keyCount keys.
func (d *delta) resizeSlots(keyCount int) {
	previous, slots := *d.slots.Load(), make([]atomic.Uint64, 2<<bits.Len(uint(keyCount)))
	clear(slots) // A new page that is read before it is written costs two page faults.
	mask := uint64(len(slots) - 1)
	for previousIndex := range previous {
		if content := previous[previousIndex].Load(); content != 0 {
			index := content >> slotHashShift
			for slots[index&mask].Load() != 0 {
				index++
			}
			slots[index&mask].Store(content)
		}
	}
	d.slots.Store(&slots)
}

// sortWrites returns a function that passes the merged effect of the committed batches to a Writer, in key order.
// base must show the state before them until that function returns.
func (d *delta) sortWrites(base BaseStore) (copyWrites func(Writer)) {
	end, slots := d.committedEnd.Load(), *d.slots.Load()
	order := make([]sortedKey, 0, len(slots)/2)
	for index := range slots {
		if position := d.findVersion(uint32(slots[index].Load()), end); position != 0 {
			order = append(order, sortedKey{position: position})
		}
	}
	d.sortKeys(order, 0)
	return func(writer Writer) {
		for _, deleted := range *d.deletedRanges.Load() {
			if deleted.position < end {
				writer.DeleteRange(deleted.lower, deleted.upper)
			}
		}
		resolver := suffixResolver{base: base, writer: writer}
		defer resolver.writePending()
		visitWithLookahead(order, d.prefetchSortedKey, func(key sortedKey) {
			if r, _ := d.readRecord(key.position); !d.isDeletedBetween(r.key, key.position, end) {
				resolver.addRecord(r)
			}
		})
	}
}

// visitWithLookahead passes each of elements to visit, and prefetchDistance elements earlier to prefetch. The cache
// misses of successive elements then overlap.
func visitWithLookahead[Element any](elements []Element, prefetch, visit func(Element)) {
	for index := range len(elements) + prefetchDistance {
		if index < len(elements) {
			prefetch(elements[index])
		}
		if index >= prefetchDistance {
			visit(elements[index-prefetchDistance])
		}
	}
}
