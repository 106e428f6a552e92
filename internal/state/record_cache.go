package state

import "bytes"

const (
	cacheSlotDataBytes = 125
	minCacheSlots      = 1 << 7
	maxCacheSlots      = 1 << 17 // 16 MiB
	cacheGrowthFactor  = 4
)

type cacheSlot struct {
	keyLength, valueLength uint8
	exists                 bool
	data                   [cacheSlotDataBytes]byte
}

// recordCache saves Apply the store lookups for the metadata of hot files and the history counts of
// hot locks. It is direct-mapped, starts small, and skips records that do not fit a slot.
type recordCache struct {
	slots         []cacheSlot
	evictionCount int
}

func isCacheable(key []byte) bool {
	return key[0] == kindFileInfo || key[0] == kindLockHistory && key[len(key)-1] == 0
}

func (c *recordCache) get(key []byte, keyHash uint64) (value []byte, exists, isCached bool) {
	if len(c.slots) == 0 || !isCacheable(key) {
		return nil, false, false
	}
	slot := c.getSlot(keyHash)
	return slot.data[slot.keyLength:][:slot.valueLength], slot.exists, slot.hasKey(key)
}

// put records the state of key in the store.
func (c *recordCache) put(key []byte, keyHash uint64, value []byte, exists bool) {
	if !isCacheable(key) {
		return
	}
	if c.evictionCount >= len(c.slots) && len(c.slots) < maxCacheSlots {
		c.slots, c.evictionCount = make([]cacheSlot, max(minCacheSlots, cacheGrowthFactor*len(c.slots))), 0
	}
	slot := c.getSlot(keyHash)
	if len(key)+len(value) > cacheSlotDataBytes {
		slot.keyLength = 0
		return
	}
	if !slot.hasKey(key) {
		c.evictionCount++
	}
	slot.keyLength, slot.valueLength, slot.exists = uint8(len(key)), uint8(len(value)), exists
	copy(slot.data[copy(slot.data[:], key):], value)
}

func (c *recordCache) getSlot(keyHash uint64) *cacheSlot {
	return &c.slots[keyHash&uint64(len(c.slots)-1)]
}

func (s *cacheSlot) hasKey(key []byte) bool { return bytes.Equal(s.data[:s.keyLength], key) }
