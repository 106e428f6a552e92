package filestore

import (
	"bytes"
	"slices"
	"sort"

	"github.com/rookline/lockcell/internal/base/cpucache"
)

// partitionFields are the numbers that the manifest stores for a partition.
type partitionFields struct {
	FileNumber uint64
	// Checksum is the CRC-32C of the first Length bytes of the file, which never change.
	Length, Checksum uint32
	// LiveBytes and KeyCount estimate what a rewrite would keep.
	LiveBytes, KeyCount int64
}

// partition holds the keys from lower up to the next partition that have the same first byte as lower. It is
// immutable once a version has it.
type partition struct {
	partitionFields
	// No key exceeds largest.
	lower, largest []byte
	file           *dataFile
	// tables are ordered from the oldest to the newest.
	tables []*table
}

func haveSameFirstByte(a, b []byte) bool { return bytes.Equal(a[:min(len(a), 1)], b[:min(len(b), 1)]) }

// countPartitionsUpTo returns the number of partitions that start at or before key.
func countPartitionsUpTo(partitions []*partition, key []byte) int {
	return sort.Search(len(partitions), func(index int) bool { return bytes.Compare(partitions[index].lower, key) > 0 })
}

// findPartition returns nil if key belongs to no partition.
func findPartition(partitions []*partition, key []byte) *partition {
	count := countPartitionsUpTo(partitions, key)
	if count == 0 || !haveSameFirstByte(partitions[count-1].lower, key) {
		return nil
	}
	return partitions[count-1]
}

func (p *partition) getGarbageBytes() int64 { return max(int64(p.Length)-p.LiveBytes, 0) }

// prefetchBuckets loads the bucket of keyHash in each table. The cache misses of this short loop overlap, while those
// of the searches would follow each other.
func (p *partition) prefetchBuckets(keyHash uint64) {
	for _, table := range p.tables {
		offset := selectBucket(keyHash, table.BucketCount) * bucketBytes
		if page := table.indexPages[offset/indexPageBytes].Load(); page != nil {
			cpucache.Prefetch(&page[offset%indexPageBytes])
		}
	}
}

// readValue returns a slice of buffer.
func (p *partition) readValue(key []byte, keyHash uint64, buffer *[]byte) (value []byte, found bool, err error) {
	p.prefetchBuckets(keyHash)
	var newest record
	for _, table := range slices.Backward(p.tables) {
		found, err := table.findRecord(&newest, key, keyHash, buffer)
		if found || err != nil {
			return newest.value, found && newest.kind == kindValue, err
		}
	}
	return nil, false, nil
}

// estimateRecord searches only the hash indexes. If mayExist is false, no table has a record with keyHash. Otherwise
// recordBytes is the rounded length of the newest one, or 0 for a deletion, unless two hashes collide.
func (p *partition) estimateRecord(keyHash uint64) (recordBytes uint32, mayExist bool, err error) {
	for _, table := range slices.Backward(p.tables) {
		mayExist, err = table.searchIndex(keyHash, func(estimate extent) (bool, error) {
			recordBytes = estimate.length
			return true, nil
		})
		if mayExist || err != nil {
			break
		}
	}
	return recordBytes, mayExist, err
}

// countRecord adds a value to LiveBytes and KeyCount if sign is 1, and subtracts it if sign is -1.
func (p *partition) countRecord(keyLength int, recordBytes uint32, sign int64) {
	costBytes := int64((recordBytes + slotLengthUnit - 1) / slotLengthUnit * slotLengthUnit)
	if costBytes > int64(keyLength+maxRecordHeaderBytes+maxInlineValueBytes) {
		costBytes += int64(maxRecordHeaderBytes + keyLength) // Its reference.
	}
	costBytes += bucketBytes / meanKeysPerBucket
	p.LiveBytes = max(p.LiveBytes+sign*costBytes, 0)
	p.KeyCount = max(p.KeyCount+sign, 0)
}

// usage sums up partitions.
type usage struct{ liveBytes, garbageBytes, tableBytes, maxLiveBytes int64 }

func measureUsage(partitions []*partition) (total usage) {
	for _, p := range partitions {
		total.liveBytes += p.LiveBytes
		total.garbageBytes += p.getGarbageBytes()
		total.maxLiveBytes = max(total.maxLiveBytes, p.LiveBytes)
		for _, table := range p.tables {
			total.tableBytes += table.getSizeBytes()
		}
	}
	return total
}
