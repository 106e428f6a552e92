package filestore

import (
	"encoding/binary"
	"hash/crc32"
	"slices"

	"github.com/cespare/xxhash/v2"

	"github.com/rookline/lockcell/internal/storage/disk"
)

// The hash index of a table is an array of buckets, each of one cache line: the slots, their number, a flag that
// says that the search continues in the next bucket, and a CRC-32C. Damage thus never reads as an absent key.
const (
	bucketBytes          = 64
	slotBytes            = 8
	slotsPerBucket       = 7
	bucketCountOffset    = slotsPerBucket * slotBytes
	bucketOverflowOffset = bucketCountOffset + 1
	bucketChecksumOffset = bucketBytes - checksumBytes
	meanKeysPerBucket    = 5
)

const (
	indexPageBytes = 4 << 10
	// Beyond Options.IndexCacheBytes, only indexes up to this size are cached. Every lookup searches the small tables.
	maxAlwaysCachedIndexBytes = 64 << 10
)

// slot holds, from its highest bit, a part of a key's hash, the length of its record and the record's offset.
type slot uint64

const (
	slotLengthShift = 32
	slotTagShift    = 47
	// The length is rounded up to slotLengthUnit, and saturates. It is 0 for a deletion.
	slotLengthUnit     = 16
	maxSlotLengthUnits = 1<<(slotTagShift-slotLengthShift) - 1
)

func newSlot(keyHash uint64, target extent) slot {
	lengthUnits := min((target.length+slotLengthUnit-1)/slotLengthUnit, maxSlotLengthUnits)
	return slot(keyHash>>slotTagShift<<slotTagShift | uint64(lengthUnits)<<slotLengthShift | uint64(target.offset))
}

func (s slot) getExtent() extent {
	return extent{uint32(s), uint32(s>>slotLengthShift) & maxSlotLengthUnits * slotLengthUnit}
}

// hashKey has a random seed, so that no client can choose paths that fill one run of buckets.
func (s *Store) hashKey(key []byte) uint64 {
	var digest xxhash.Digest
	digest.ResetWithSeed(s.hashSeed)
	_, _ = digest.Write(key)
	return digest.Sum64()
}

func selectBucket(keyHash uint64, bucketCount uint32) uint32 {
	return uint32(uint64(uint32(keyHash)) * uint64(bucketCount) >> 32)
}

func computeBucketChecksum(bucket []byte, fileOffset uint32) uint32 {
	return crc32.Checksum(bucket[:bucketChecksumOffset], disk.CastagnoliTable) ^ fileOffset
}

// indexEntry is a key of a table that is being built.
type indexEntry struct {
	keyHash uint64
	target  extent
	// isInline says that target.offset counts from the start of the table.
	isInline bool
}

// buildHashIndex overwrites buffer with the index of the table with layout.
func buildHashIndex(buffer []byte, layout tableLayout, entries []indexEntry) []byte {
	indexBytes := int(layout.BucketCount * bucketBytes)
	buffer = slices.Grow(buffer[:0], indexBytes)[:indexBytes]
	clear(buffer)
	for _, entry := range entries {
		if entry.isInline {
			entry.target.offset += layout.RecordsOffset
		}
		bucket := buffer[selectBucket(entry.keyHash, layout.BucketCount)*bucketBytes:]
		for bucket[bucketCountOffset] == slotsPerBucket {
			bucket[bucketOverflowOffset] = 1
			bucket = bucket[bucketBytes:]
			if len(bucket) == 0 {
				bucket = buffer
			}
		}
		binary.LittleEndian.PutUint64(bucket[bucket[bucketCountOffset]*slotBytes:], uint64(newSlot(entry.keyHash, entry.target)))
		bucket[bucketCountOffset]++
	}
	for offset := 0; offset < len(buffer); offset += bucketBytes {
		checksum := computeBucketChecksum(buffer[offset:], layout.BucketsOffset+uint32(offset))
		binary.LittleEndian.PutUint32(buffer[offset+bucketChecksumOffset:], checksum)
	}
	return buffer
}

// searchIndex passes the extent of each record that may have keyHash to isMatch, until that returns true.
func (t *table) searchIndex(keyHash uint64, isMatch func(extent) (bool, error)) (found bool, err error) {
	for bucketIndex := selectBucket(keyHash, t.BucketCount); ; bucketIndex = (bucketIndex + 1) % t.BucketCount {
		bucket, err := t.getBucket(bucketIndex)
		if err != nil {
			return false, err
		}
		for slotIndex := range int(bucket[bucketCountOffset]) {
			content := binary.LittleEndian.Uint64(bucket[slotIndex*slotBytes:])
			if (content^keyHash)>>slotTagShift != 0 {
				continue
			}
			found, err := isMatch(slot(content).getExtent())
			if found || err != nil {
				return found, err
			}
		}
		if bucket[bucketOverflowOffset] == 0 {
			return false, nil
		}
	}
}

// getBucket returns a verified bucket. It caches the bucket's page if the store's budget allows that.
func (t *table) getBucket(bucketIndex uint32) ([]byte, error) {
	offset := bucketIndex * bucketBytes
	cachedPage := &t.indexPages[offset/indexPageBytes]
	if page := cachedPage.Load(); page != nil {
		return page[offset%indexPageBytes:], nil
	}
	store, indexBytes := t.file.store, t.BucketCount*bucketBytes
	if store.spareIndexBytes.Load() < indexPageBytes && indexBytes > maxAlwaysCachedIndexBytes {
		return t.readBuckets(offset, make([]byte, bucketBytes))
	}
	page, pageOffset := new([indexPageBytes]byte), offset-offset%indexPageBytes
	if _, err := t.readBuckets(pageOffset, page[:min(indexPageBytes, indexBytes-pageOffset)]); err != nil {
		return nil, err
	}
	if cachedPage.CompareAndSwap(nil, page) {
		store.spareIndexBytes.Add(-indexPageBytes)
	}
	return page[offset%indexPageBytes:], nil
}

// readBuckets fills buffer from indexOffset in the index, and verifies it.
func (t *table) readBuckets(indexOffset uint32, buffer []byte) ([]byte, error) {
	fileOffset := t.BucketsOffset + indexOffset
	if _, err := t.file.readBytes(extent{fileOffset, uint32(len(buffer))}, &buffer); err != nil {
		return nil, err
	}
	for bucket := range slices.Chunk(buffer, bucketBytes) {
		if binary.LittleEndian.Uint32(bucket[bucketChecksumOffset:]) != computeBucketChecksum(bucket, fileOffset) {
			return nil, t.file.reportDamage("checksum mismatch of the index bucket", fileOffset)
		}
		fileOffset += bucketBytes
	}
	return buffer, nil
}

// dropCachedPages returns the memory of an unused table to the store's budget.
func (t *table) dropCachedPages() {
	for index := range t.indexPages {
		if t.indexPages[index].Swap(nil) != nil {
			t.file.store.spareIndexBytes.Add(indexPageBytes)
		}
	}
}
