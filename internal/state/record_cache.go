package state

import (
	"bytes"

	"github.com/cespare/xxhash/v2"
)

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

func (c *recordCache) get(key []byte) (value []byte, exists, isCached bool) {
	if len(c.slots) == 0 || !isCacheable(key) {
		return nil, false, false
	}
	slot := c.getSlot(key)
	return slot.data[slot.keyLength:][:slot.valueLength], slot.exists, slot.hasKey(key)
}

// Set implements kv.Writer.
func (c *recordCache) Set(key, value []byte) { c.put(key, value, true) }

// Delete implements kv.Writer.
func (c *recordCache) Delete(key []byte) { c.put(key, nil, false) }

// put records the state of key in the store.
func (c *recordCache) put(key, value []byte, exists bool) {
	if !isCacheable(key) {
		return
	}
	if c.evictionCount >= len(c.slots) && len(c.slots) < maxCacheSlots {
		c.slots, c.evictionCount = make([]cacheSlot, max(minCacheSlots, cacheGrowthFactor*len(c.slots))), 0
	}
	slot := c.getSlot(key)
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

func (c *recordCache) getSlot(key []byte) *cacheSlot {
	return &c.slots[xxhash.Sum64(key)&uint64(len(c.slots)-1)]
}

func (s *cacheSlot) hasKey(key []byte) bool { return bytes.Equal(s.data[:s.keyLength], key) }
