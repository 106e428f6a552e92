package kv

import (
	"bytes"
	"hash/maphash"
)

const (
	minIndexSlots = 64
	slotHashShift = 32
)

var hashSeed = maphash.MakeSeed()

func hashKey(key []byte) uint32 { return uint32(maphash.Bytes(hashSeed, key)) }

// keyRange is [lower, upper). A nil bound is open.
type keyRange struct{ lower, upper []byte }

func (r keyRange) contains(key []byte) bool {
	return bytes.Compare(r.lower, key) <= 0 && (r.upper == nil || bytes.Compare(key, r.upper) < 0)
}

type keyLocation struct{ start, end, slot uint32 }

// keyIndex numbers distinct keys from 0, in the order of their addition. It holds no pointers to them.
type keyIndex struct {
	data      []byte
	locations []keyLocation
	// slots is a hash table with linear probing. A slot is 0, or a key's hash above its number plus 1.
	slots []uint64
}

func (k *keyIndex) getCount() int { return len(k.locations) }

// getKey returns a slice that is valid until reset.
func (k *keyIndex) getKey(number int) []byte {
	return k.data[k.locations[number].start:k.locations[number].end]
}

func (k *keyIndex) findKey(key []byte, keyHash uint32) (number int, found bool) {
	if len(k.locations) == 0 {
		return 0, false
	}
	_, number = k.findSlot(key, keyHash)
	return number, number >= 0
}

// guessNumber returns the number in the first slot for keyHash, or 0 if that slot is free.
func (k *keyIndex) guessNumber(keyHash uint32) uint32 {
	number := int32(k.slots[keyHash&uint32(len(k.slots)-1)]) - 1
	return uint32(number &^ (number >> 31)) // A branch would wait for the load.
}

func (k *keyIndex) addKey(key []byte, keyHash uint32) (number int, isNew bool) {
	if 2*len(k.locations) >= len(k.slots) {
		k.growSlots()
	}
	slot, number := k.findSlot(key, keyHash)
	if number >= 0 {
		return number, false
	}
	k.locations = appendDoubling(k.locations, keyLocation{uint32(len(k.data)), uint32(len(k.data) + len(key)), slot})
	k.data = appendDoubling(k.data, key...)
	k.slots[slot] = uint64(keyHash)<<slotHashShift | uint64(len(k.locations))
	return len(k.locations) - 1, true
}

// findSlot returns the slot and the number of key, or a free slot for key and -1.
func (k *keyIndex) findSlot(key []byte, keyHash uint32) (slot uint32, number int) {
	mask := uint32(len(k.slots) - 1)
	for slot = keyHash & mask; k.slots[slot] != 0; slot = (slot + 1) & mask {
		number = int(uint32(k.slots[slot])) - 1
		if uint32(k.slots[slot]>>slotHashShift) == keyHash && bytes.Equal(k.getKey(number), key) {
			return slot, number
		}
	}
	return slot, -1
}

// growSlots visits the slots in order, so that its reads are sequential.
func (k *keyIndex) growSlots() {
	previous := k.slots
	k.slots = make([]uint64, max(minIndexSlots, 2*len(previous)))
	clear(k.slots) // A new page that is read before it is written costs two page faults.
	mask := uint32(len(k.slots) - 1)
	for _, content := range previous {
		if content == 0 {
			continue
		}
		slot := uint32(content>>slotHashShift) & mask
		for k.slots[slot] != 0 {
			slot = (slot + 1) & mask
		}
		k.slots[slot], k.locations[uint32(content)-1].slot = content, slot
	}
}

// appendDoubling is append, which by itself grows a large slice by a quarter and so copies it five times.
func appendDoubling[Element any](slice []Element, elements ...Element) []Element {
	if len(slice)+len(elements) > cap(slice) {
		slice = append(make([]Element, 0, 2*len(slice)+len(elements)), slice...)
	}
	return append(slice, elements...)
}

// reset removes all keys, in time proportional to their number.
func (k *keyIndex) reset() {
	for _, location := range k.locations {
		k.slots[location.slot] = 0
	}
	k.data, k.locations = k.data[:0], k.locations[:0]
}
