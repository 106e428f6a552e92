package slab

import (
	"fmt"
	"hash/maphash"
	"runtime"
)

const (
	minIndexSlots    = 16
	slotsPerPrefetch = 256
	// An index has slotsPerReference slots for each reference after it has grown, and grows when
	// maxIndexLoadPercent of them are used.
	slotsPerReference   = 2
	maxIndexLoadPercent = 75
)

// indexSeed is random. It affects only the order of slots.
var indexSeed = maphash.MakeSeed()

// HashKey hashes a key of an Index. Its results differ between processes.
func HashKey[Key comparable](key Key) uint32 { return uint32(maphash.Comparable(indexSeed, key)) }

// indexSlot is free if target is None.
type indexSlot struct {
	hash   uint32
	target Reference
}

// Index finds slab records by the hash of a key that the records hold. It is a hash table
// with linear probing, in which a lookup takes one cache miss; in a large Go map it takes three.
//
// As with a map, len is the number of references. The slots are the whole capacity.
type Index []indexSlot

// newIndex returns an empty index that holds referenceCount references without growing.
func newIndex(referenceCount int) Index {
	return AllocateTable[indexSlot](max(slotsPerReference*referenceCount, minIndexSlots))[:0]
}

// BuildIndex indexes those of the references from 1 to referenceCount for which getHash returns true.
func BuildIndex(referenceCount int, getHash func(Reference) (uint32, bool)) Index {
	index := newIndex(referenceCount)
	chunk := make([]indexSlot, 0, slotsPerPrefetch)
	for r := Reference(1); int(r) <= referenceCount; r++ {
		if hash, hasKey := getHash(r); hasKey {
			chunk = append(chunk, indexSlot{hash, r})
		}
		if len(chunk) == cap(chunk) || int(r) == referenceCount {
			index.insertChunk(chunk)
			chunk = chunk[:0]
		}
	}
	return index
}

// insertChunk first loads all slots in a loop without branches, in which the cache misses overlap.
func (x *Index) insertChunk(chunk []indexSlot) {
	var loadedSum uint32
	for _, slot := range chunk {
		loadedSum += x.prefetchSlot(slot.hash)
	}
	runtime.KeepAlive(loadedSum)
	for _, slot := range chunk {
		x.Insert(slot.hash, slot.target)
	}
}

func (x *Index) getSlots() indexSlots { return indexSlots((*x)[:cap(*x)]) }

// Find returns the reference with hash for which hasKey is true, or None.
func (x *Index) Find(hash uint32, hasKey func(Reference) bool) Reference {
	slots := x.getSlots()
	for index := slots.getFirstIndex(hash); ; index = slots.getNextIndex(index) {
		if slot := slots[index]; slot.target == None || slot.hash == hash && hasKey(slot.target) {
			return slot.target
		}
	}
}

// prefetchSlot loads the first slot for hash into the CPU's cache. The caller must use the result.
func (x *Index) prefetchSlot(hash uint32) uint32 {
	slots := x.getSlots()
	return slots[slots.getFirstIndex(hash)].hash
}

// Insert adds target, whose key has hash.
func (x *Index) Insert(hash uint32, target Reference) {
	if 100*len(*x) >= maxIndexLoadPercent*cap(*x) {
		x.grow()
	}
	slots := x.getSlots()
	slots[slots.findTarget(hash, None)] = indexSlot{hash, target}
	*x = (*x)[:len(*x)+1]
}

// grow reads and writes sequentially, because slots are in order of hash.
func (x *Index) grow() {
	previous := x.getSlots()
	*x = newIndex(len(*x))
	for _, slot := range previous {
		if slot.target != None {
			x.Insert(slot.hash, slot.target)
		}
	}
}

// Remove requires that target was inserted with hash. It moves later slots back, so that no probe
// sequence has a gap.
func (x *Index) Remove(hash uint32, target Reference) {
	slots := x.getSlots()
	gap := slots.findTarget(hash, target)
	for index := slots.getNextIndex(gap); slots[index].target != None; index = slots.getNextIndex(index) {
		if slots.getDistance(slots.getFirstIndex(slots[index].hash), index) >= slots.getDistance(gap, index) {
			slots[gap], gap = slots[index], index
		}
	}
	slots[gap] = indexSlot{}
	*x = (*x)[:len(*x)-1]
}

// indexSlots is a ring.
type indexSlots []indexSlot

func (s indexSlots) getFirstIndex(hash uint32) int { return int(uint64(hash) * uint64(len(s)) >> 32) }

func (s indexSlots) getNextIndex(index int) int {
	if index+1 == len(s) {
		return 0
	}
	return index + 1
}

func (s indexSlots) getDistance(from, to int) int { return (to - from + len(s)) % len(s) }

// findTarget returns the index of the first slot with target in the probe sequence for hash.
func (s indexSlots) findTarget(hash uint32, target Reference) int {
	index := s.getFirstIndex(hash)
	for ; s[index].target != target; index = s.getNextIndex(index) {
		if s[index].target == None {
			panic(fmt.Sprintf("reference %d is not in the index under hash %08x", target, hash))
		}
	}
	return index
}

// HashString hashes a key of an index. Its results differ between processes.
func HashString(key string) uint64 { return maphash.String(indexSeed, key) }

// HashBytes equals HashString for equal bytes.
func HashBytes(key []byte) uint64 { return maphash.Bytes(indexSeed, key) }
