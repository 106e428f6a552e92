package state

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

func hashIndexKey[Key comparable](key Key) uint32 { return uint32(maphash.Comparable(indexSeed, key)) }

// indexSlot is free if target is none.
type indexSlot struct {
	hash   uint32
	target reference
}

// referenceIndex finds slab records by the hash of a key that the records hold. It is a hash table
// with linear probing, in which a lookup takes one cache miss; in a large Go map it takes three.
//
// As with a map, len is the number of references. The slots are the whole capacity.
type referenceIndex []indexSlot

// newReferenceIndex returns an empty index that holds referenceCount references without growing.
func newReferenceIndex(referenceCount int) referenceIndex {
	return allocateTable[indexSlot](max(slotsPerReference*referenceCount, minIndexSlots))[:0]
}

// buildReferenceIndex indexes those of the references from 1 to referenceCount for which getHash returns true.
func buildReferenceIndex(referenceCount int, getHash func(reference) (uint32, bool)) referenceIndex {
	index := newReferenceIndex(referenceCount)
	chunk := make([]indexSlot, 0, slotsPerPrefetch)
	for r := reference(1); int(r) <= referenceCount; r++ {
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
func (x *referenceIndex) insertChunk(chunk []indexSlot) {
	var loadedSum uint32
	for _, slot := range chunk {
		loadedSum += x.prefetchSlot(slot.hash)
	}
	runtime.KeepAlive(loadedSum)
	for _, slot := range chunk {
		x.insert(slot.hash, slot.target)
	}
}

func (x *referenceIndex) getSlots() indexSlots { return indexSlots((*x)[:cap(*x)]) }

// find returns the reference with hash for which hasKey is true, or none.
func (x *referenceIndex) find(hash uint32, hasKey func(reference) bool) reference {
	slots := x.getSlots()
	for index := slots.getFirstIndex(hash); ; index = slots.getNextIndex(index) {
		if slot := slots[index]; slot.target == none || slot.hash == hash && hasKey(slot.target) {
			return slot.target
		}
	}
}

// prefetchSlot loads the first slot for hash into the CPU's cache. The caller must use the result.
func (x *referenceIndex) prefetchSlot(hash uint32) uint32 {
	slots := x.getSlots()
	return slots[slots.getFirstIndex(hash)].hash
}

func (x *referenceIndex) insert(hash uint32, target reference) {
	if 100*len(*x) >= maxIndexLoadPercent*cap(*x) {
		x.grow()
	}
	slots := x.getSlots()
	slots[slots.findTarget(hash, none)] = indexSlot{hash, target}
	*x = (*x)[:len(*x)+1]
}

// grow reads and writes sequentially, because slots are in order of hash.
func (x *referenceIndex) grow() {
	previous := x.getSlots()
	*x = newReferenceIndex(len(*x))
	for _, slot := range previous {
		if slot.target != none {
			x.insert(slot.hash, slot.target)
		}
	}
}

// remove requires that target was inserted with hash. It moves later slots back, so that no probe
// sequence has a gap.
func (x *referenceIndex) remove(hash uint32, target reference) {
	slots := x.getSlots()
	gap := slots.findTarget(hash, target)
	for index := slots.getNextIndex(gap); slots[index].target != none; index = slots.getNextIndex(index) {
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
func (s indexSlots) findTarget(hash uint32, target reference) int {
	index := s.getFirstIndex(hash)
	for ; s[index].target != target; index = s.getNextIndex(index) {
		if s[index].target == none {
			panic(fmt.Sprintf("reference %d is not in the index under hash %08x", target, hash))
		}
	}
	return index
}
