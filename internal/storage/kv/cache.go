package kv

import (
	"bytes"
	"encoding/binary"
	"hash/maphash"
	"math"
	"runtime"
	"sync"
	"sync/atomic"
	"syscall"
)

const (
	// maxCachedRecordBytes keeps one large value from evicting dozens of small ones.
	maxCachedRecordBytes = 4 << 10
	// cacheShardBytes is the size of one shard's ring.
	cacheShardBytes = 1 << 20
	// A hit in the oldest part of the ring moves the record to its head, which approximates LRU.
	cacheRefreshAgeBytes = cacheShardBytes / 2

	// A slot holds, from its highest bit, a record's position, the number of its updates since the
	// last hit, and a part of its key's hash. A bucket is a cache line.
	cachePositionShift = 14
	cacheUpdateUnit    = 1 << 12
	cacheUpdateMask    = 3 * cacheUpdateUnit
	cacheTagMask       = cacheUpdateUnit - 1
	cacheSlotBytes     = 8
	cacheBucketBytes   = 64
	cacheIndexBytes    = cacheShardBytes / 16
	maxCachePosition   = 1<<(64-cachePositionShift) - cacheShardBytes

	// A record is the key's length and the value's length, in 16 bits each, the key and the value.
	cacheHeaderBytes  = 4
	absentValueLength = 1<<16 - 1
)

// Cache maps recently used keys to a value or to absence. It is safe for concurrent use.
//
// Each shard appends records to a ring, where they overwrite the oldest, and finds them through a
// set-associative index, which forgets the oldest record of a full bucket. Both lie outside the Go
// heap, so the garbage collector neither scans them nor lets garbage grow in proportion to them.
// Pages become resident when they are first written.
type Cache struct {
	shards []cacheShard
	// isPartitionRead is set by the first Get of a key with that first byte. Other keys need no updates.
	isPartitionRead [math.MaxUint8 + 1]atomic.Bool
}

type cacheShard struct {
	mutex       sync.Mutex
	index, ring []byte
	// head is the position of the next record. Positions do not wrap with the ring, so a record is
	// intact while head is at most cacheShardBytes above its position. Position 0 never is.
	head uint64
	// version counts the writes to the keys of this shard, cached or not.
	version uint64
}

// CacheLookup is the result of Cache.Get.
type CacheLookup struct {
	Value           []byte
	Exists, IsKnown bool
	version         uint64
}

// NewCache returns a cache that occupies about sizeBytes, and at least one shard.
func NewCache(sizeBytes int) *Cache {
	const mappedShardBytes = cacheIndexBytes + cacheShardBytes
	shards := make([]cacheShard, max(1, sizeBytes/mappedShardBytes))
	memory, err := syscall.Mmap(-1, 0, len(shards)*mappedShardBytes, syscall.PROT_READ|syscall.PROT_WRITE, syscall.MAP_ANON|syscall.MAP_PRIVATE)
	if err == nil {
		// Every access to memory ends by unlocking a shard, which keeps shards reachable until then.
		runtime.AddCleanup(&shards[0], func(memory []byte) { _ = syscall.Munmap(memory) }, memory)
	} else {
		memory = make([]byte, len(shards)*mappedShardBytes) // A process can run out of mappings before it runs out of memory.
	}
	for index := range shards {
		shard, region := &shards[index], memory[index*mappedShardBytes:][:mappedShardBytes]
		shard.index, shard.ring, shard.head = region[:cacheIndexBytes], region[cacheIndexBytes:], 2*cacheShardBytes
	}
	return &Cache{shards: shards}
}

// Get copies the value of key into buffer, which it overwrites and returns as Value.
func (c *Cache) Get(key, buffer []byte) CacheLookup {
	if isRead := &c.isPartitionRead[getPartitionIndex(key)]; !isRead.Load() {
		isRead.Store(true)
	}
	shard, keyHash := c.lockShard(key)
	defer shard.mutex.Unlock()
	lookup := CacheLookup{Value: buffer[:0], version: shard.version}
	if slot, isKnown := shard.findSlot(key, keyHash); isKnown {
		_, value, exists := shard.readRecord(slot)
		lookup.Value, lookup.Exists, lookup.IsKnown = append(lookup.Value, value...), exists, true
		binary.LittleEndian.PutUint64(slot, binary.LittleEndian.Uint64(slot)&^cacheUpdateMask)
		if shard.getAge(slot) > cacheRefreshAgeBytes {
			shard.appendRecord(slot, keyHash&cacheTagMask, key, lookup.Value, exists)
		}
	}
	return lookup
}

// Fill records what the caller read from the store after miss. It does nothing if key may have been
// written since miss.
func (c *Cache) Fill(miss CacheLookup, key, value []byte, exists bool) {
	shard, keyHash := c.lockShard(key)
	defer shard.mutex.Unlock()
	if slot, isKnown := shard.findSlot(key, keyHash); !isKnown && shard.version == miss.version {
		shard.appendRecord(slot, keyHash&cacheTagMask, key, value, exists)
	}
}

// Set reports a write that the store has made visible. It updates key only if that is cached, and
// forgets a key at its fourth write without a hit.
func (c *Cache) Set(key, value []byte) { c.update(key, value, true) }

// Delete is Set for a deletion.
func (c *Cache) Delete(key []byte) { c.update(key, nil, false) }

// DeleteRange is Set for a deletion of [lower, upper). It visits every cached record.
func (c *Cache) DeleteRange(lower, upper []byte) {
	for index := range c.shards {
		c.shards[index].forgetRange(keyRange{lower, upper})
	}
}

func (c *Cache) update(key, value []byte, exists bool) {
	if !c.isPartitionRead[getPartitionIndex(key)].Load() {
		return
	}
	shard, keyHash := c.lockShard(key)
	defer shard.mutex.Unlock()
	shard.version++
	slot, isKnown := shard.findSlot(key, keyHash)
	if !isKnown {
		return
	}
	if flags := binary.LittleEndian.Uint64(slot) & (cacheUpdateMask | cacheTagMask); flags < cacheUpdateMask {
		shard.appendRecord(slot, flags+cacheUpdateUnit, key, value, exists)
	} else {
		clear(slot[:cacheSlotBytes])
	}
}

func (c *Cache) lockShard(key []byte) (shard *cacheShard, keyHash uint64) {
	keyHash = maphash.Bytes(hashSeed, key)
	shard = &c.shards[keyHash>>32*uint64(len(c.shards))>>32]
	shard.mutex.Lock()
	return shard, keyHash
}

func (s *cacheShard) forgetRange(deleted keyRange) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.version++
	for slot := s.index; len(slot) > 0; slot = slot[cacheSlotBytes:] {
		if s.getAge(slot) <= cacheShardBytes {
			if key, _, _ := s.readRecord(slot); deleted.contains(key) {
				clear(slot[:cacheSlotBytes])
			}
		}
	}
}

func getCachePosition(slot []byte) uint64 {
	return binary.LittleEndian.Uint64(slot) >> cachePositionShift
}

func (s *cacheShard) getAge(slot []byte) uint64 { return s.head - getCachePosition(slot) }

// findSlot returns the slot of key, or else the oldest slot of its bucket.
func (s *cacheShard) findSlot(key []byte, keyHash uint64) (oldest []byte, isKnown bool) {
	bucket := s.index[keyHash>>cachePositionShift*cacheBucketBytes%cacheIndexBytes:][:cacheBucketBytes]
	oldest = bucket
	for slot := bucket; len(slot) > 0; slot = slot[cacheSlotBytes:] {
		age := s.getAge(slot)
		if age <= cacheShardBytes && (binary.LittleEndian.Uint64(slot)^keyHash)&cacheTagMask == 0 {
			if cachedKey, _, _ := s.readRecord(slot); bytes.Equal(cachedKey, key) {
				return slot, true
			}
		}
		if age > s.getAge(oldest) {
			oldest = slot
		}
	}
	return oldest, false
}

func (s *cacheShard) readRecord(slot []byte) (key, value []byte, exists bool) {
	record := s.ring[getCachePosition(slot)%cacheShardBytes:]
	keyEnd, valueLength := cacheHeaderBytes+binary.LittleEndian.Uint16(record), binary.LittleEndian.Uint16(record[2:])
	if exists = valueLength != absentValueLength; exists {
		value = record[keyEnd:][:valueLength]
	}
	return record[cacheHeaderBytes:keyEnd], value, exists
}

// appendRecord points slot to a new record, or empties slot if the record is too large. flags are
// the bits below the position.
func (s *cacheShard) appendRecord(slot []byte, flags uint64, key, value []byte, exists bool) {
	recordBytes, valueLength := uint64(cacheHeaderBytes+len(key)+len(value)), uint16(len(value))
	if recordBytes > maxCachedRecordBytes {
		clear(slot[:cacheSlotBytes])
		return
	}
	if s.head >= maxCachePosition {
		clear(s.index)
		s.head = 2 * cacheShardBytes
	}
	if remainingBytes := cacheShardBytes - s.head%cacheShardBytes; remainingBytes < recordBytes {
		s.head += remainingBytes
	}
	if !exists {
		valueLength = absentValueLength
	}
	record := s.ring[s.head%cacheShardBytes:]
	binary.LittleEndian.PutUint16(record, uint16(len(key)))
	binary.LittleEndian.PutUint16(record[2:], valueLength)
	copy(record[cacheHeaderBytes:], key)
	copy(record[cacheHeaderBytes+len(key):], value)
	binary.LittleEndian.PutUint64(slot, s.head<<cachePositionShift|flags)
	s.head += recordBytes
}
