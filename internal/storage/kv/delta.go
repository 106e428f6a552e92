package kv

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"slices"
)

const (
	// valueChunkBytes is the unit in which a delta grows, so that growth copies no values.
	valueChunkBytes = 512 << 10
	// keyOverheadBytes approximates the index entries and the version of one key.
	keyOverheadBytes = 64
	partitionCount   = 256
	// newestEpoch selects the newest version of each key.
	newestEpoch = 1<<32 - 1
)

// valueVersion is one state of a key. Its value has capacity bytes at offset in a chunk.
type valueVersion struct {
	chunk, offset, length, capacity uint32
	epoch                           uint32
	// previous is 0, or an index into delta.replacedVersions plus 1.
	previous uint32
	exists   bool
}

// partition holds the keys with one first byte, so that a scan visits only keys of its own kind.
type partition struct {
	keys     keyIndex
	versions []valueVersion
	order    keyOrder
}

type deletedRange struct {
	keyRange
	epoch uint32
}

// delta is the merged effect of a series of batches: first its deleted ranges, then its keys.
//
// A write replaces the previous value of its key in place, unless a view may see that value. A view
// sees the versions up to its epoch, and the next batch after a view starts a new epoch.
type delta struct {
	partitions       [partitionCount]*partition
	replacedVersions []valueVersion
	deletedRanges    []deletedRange
	// chunks[:chunkCount] are in use, each up to its length.
	chunks     [][]byte
	chunkCount int

	sizeBytes    int
	hasBatch     bool
	appliedIndex uint64

	epoch         uint32
	isEpochViewed bool
	viewCount     int
}

func getPartitionIndex(key []byte) int {
	if len(key) == 0 {
		return 0
	}
	return int(key[0])
}

func (r keyRange) getLastPartitionIndex() int {
	if r.upper == nil {
		return partitionCount - 1
	}
	return getPartitionIndex(r.upper)
}

// get returns a value that stays unchanged while a view with epoch is open.
func (d *delta) get(key []byte, keyHash, epoch uint32) (value []byte, exists, isKnown bool) {
	if p := d.partitions[getPartitionIndex(key)]; p != nil {
		if number, found := p.keys.findKey(key, keyHash); found {
			value, exists, isKnown = d.readVersion(&p.versions[number], epoch)
		}
	}
	return value, exists, isKnown || isInDeletedRange(d.deletedRanges, key, epoch)
}

func isInDeletedRange(ranges []deletedRange, key []byte, epoch uint32) bool {
	return slices.ContainsFunc(ranges, func(r deletedRange) bool { return r.epoch <= epoch && r.contains(key) })
}

// readVersion returns isKnown false if the key of newest was first written after epoch.
func (d *delta) readVersion(newest *valueVersion, epoch uint32) (value []byte, exists, isKnown bool) {
	version := newest
	for version.epoch > epoch {
		if version.previous == 0 {
			return nil, false, false
		}
		version = &d.replacedVersions[version.previous-1]
	}
	return d.getValue(version), version.exists, true
}

func (d *delta) getValue(version *valueVersion) []byte {
	if version.length == 0 {
		return nil
	}
	return d.chunks[version.chunk][version.offset:][:version.length:version.length]
}

func (d *delta) beginBatch(appliedIndex uint64) {
	if d.isEpochViewed {
		d.epoch++
		d.sizeBytes++ // The size limit thus ends the delta before epoch can overflow.
	}
	d.hasBatch, d.appliedIndex, d.isEpochViewed = true, appliedIndex, false
}

func (d *delta) put(key []byte, keyHash uint32, value []byte, exists bool) {
	p := d.partitions[getPartitionIndex(key)]
	if p == nil {
		p = new(partition)
		d.partitions[getPartitionIndex(key)] = p
	}
	number, isNew := p.keys.addKey(key, keyHash)
	if isNew {
		p.versions = appendDoubling(p.versions, valueVersion{epoch: d.epoch})
		d.sizeBytes += len(key) + keyOverheadBytes
	}
	d.replaceVersion(&p.versions[number], value, exists)
}

func (d *delta) replaceVersion(version *valueVersion, value []byte, exists bool) {
	if version.epoch < d.epoch && d.viewCount > 0 {
		d.replacedVersions = append(d.replacedVersions, *version)
		*version = valueVersion{previous: uint32(len(d.replacedVersions))}
		d.sizeBytes += keyOverheadBytes
	}
	version.length, version.epoch, version.exists = uint32(len(value)), d.epoch, exists
	if version.length > version.capacity {
		d.allocateValue(version, max(len(value), 2*int(version.capacity)))
	}
	copy(d.getValue(version), value)
}

func (d *delta) allocateValue(version *valueVersion, capacity int) {
	if d.chunkCount == 0 || len(d.chunks[d.chunkCount-1])+capacity > valueChunkBytes {
		if d.chunkCount++; d.chunkCount > len(d.chunks) {
			d.chunks = append(d.chunks, nil)
		}
		d.chunks[d.chunkCount-1] = slices.Grow(d.chunks[d.chunkCount-1][:0], max(capacity, valueChunkBytes))
	}
	chunk := &d.chunks[d.chunkCount-1]
	version.chunk, version.offset, version.capacity = uint32(d.chunkCount-1), uint32(len(*chunk)), uint32(capacity)
	*chunk = (*chunk)[:len(*chunk)+capacity]
	d.sizeBytes += capacity
}

// deleteRange keeps the slices of deleted.
func (d *delta) deleteRange(deleted keyRange) {
	for index := getPartitionIndex(deleted.lower); index <= deleted.getLastPartitionIndex(); index++ {
		if p := d.partitions[index]; p != nil {
			for number := range p.versions {
				if deleted.contains(p.keys.getKey(number)) {
					d.replaceVersion(&p.versions[number], nil, false)
				}
			}
		}
	}
	d.deletedRanges = append(d.deletedRanges, deletedRange{deleted, d.epoch})
	d.sizeBytes += keyOverheadBytes
}

func (d *delta) copyKey(p *partition, number int, writer Writer) {
	if version := &p.versions[number]; version.exists {
		writer.Set(p.keys.getKey(number), d.getValue(version))
	} else {
		writer.Delete(p.keys.getKey(number))
	}
}

// sortedKey holds 8 bytes of a key, after the prefix that all keys of its partition share. They
// decide most comparisons.
type sortedKey struct {
	abbreviation uint64
	number       int
}

// copySortedTo uses order as scratch space and returns it.
func (d *delta) copySortedTo(batch Batch, order []sortedKey) []sortedKey {
	for _, deleted := range d.deletedRanges {
		batch.DeleteRange(deleted.lower, deleted.upper)
	}
	for _, p := range d.partitions {
		if p != nil && len(p.versions) > 0 {
			order = sortKeys(&p.keys, order[:0])
			for _, key := range order {
				d.copyKey(p, key.number, batch)
			}
		}
	}
	return order
}

func sortKeys(keys *keyIndex, order []sortedKey) []sortedKey {
	prefix := keys.getKey(0)
	for number := range keys.getCount() {
		for !bytes.HasPrefix(keys.getKey(number), prefix) {
			prefix = prefix[:len(prefix)-1]
		}
	}
	for number := range keys.getCount() {
		var padded [8]byte
		copy(padded[:], keys.getKey(number)[len(prefix):])
		order = append(order, sortedKey{binary.BigEndian.Uint64(padded[:]), number})
	}
	slices.SortFunc(order, func(a, b sortedKey) int {
		if a.abbreviation != b.abbreviation {
			return cmp.Compare(a.abbreviation, b.abbreviation)
		}
		return bytes.Compare(keys.getKey(a.number), keys.getKey(b.number))
	})
	return order
}

// reset empties d, and keeps about as much memory as it was using.
func (d *delta) reset() {
	const maxCapacityFactor = 4
	for index, p := range d.partitions {
		if p != nil && maxCapacityFactor*len(p.versions) >= cap(p.versions) {
			p.keys.reset()
			p.order.reset()
			p.versions = p.versions[:0]
		} else {
			d.partitions[index] = nil
		}
	}
	chunks := slices.Delete(d.chunks, min(d.chunkCount+d.chunkCount/2, len(d.chunks)), len(d.chunks))
	chunks = slices.DeleteFunc(chunks, func(chunk []byte) bool { return cap(chunk) > valueChunkBytes })
	*d = delta{partitions: d.partitions, chunks: chunks}
}
