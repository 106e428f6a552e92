package filestore

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"sort"
	"sync/atomic"

	"github.com/rookline/lockcell/internal/storage/kv"
)

// tableLayout locates the three consecutive parts of a table: its records in key order, its block index and its
// hash index. The manifest stores it.
type tableLayout struct {
	RecordsOffset, BlockIndexOffset, BucketsOffset, BucketCount uint32
}

func (l tableLayout) getEnd() uint32 { return l.BucketsOffset + l.BucketCount*bucketBytes }

func (l tableLayout) getSizeBytes() int64 { return int64(l.getEnd() - l.RecordsOffset) }

// table is an immutable set of records with distinct keys. Its indexes are loaded on demand.
type table struct {
	tableLayout
	file           *dataFile
	indexPages     []atomic.Pointer[[indexPageBytes]byte]
	blocks         atomic.Pointer[blockIndex]
	referenceCount atomic.Int32
	// isUnmergeable says that a merge from this table on has failed. Store.writeMutex guards it.
	isUnmergeable bool
}

// newTable returns a table with one reference. It holds one to file.
func newTable(file *dataFile, layout tableLayout) *table {
	pageCount := (layout.BucketCount*bucketBytes + indexPageBytes - 1) / indexPageBytes
	t := &table{tableLayout: layout, file: file, indexPages: make([]atomic.Pointer[[indexPageBytes]byte], pageCount)}
	t.referenceCount.Store(1)
	file.referenceCount.Add(1)
	return t
}

func (t *table) release() {
	if t.referenceCount.Add(-1) == 0 {
		t.dropCachedPages()
		t.file.release()
	}
}

// findRecord sets result to the value or the deletion of key, with one read of the file.
func (t *table) findRecord(result *record, key []byte, keyHash uint64, buffer *[]byte) (found bool, err error) {
	return t.searchIndex(keyHash, func(estimate extent) (bool, error) {
		source := extent{estimate.offset, max(estimate.length, uint32(maxRecordHeaderBytes+len(key)))}
		if err := t.file.readRecord(result, source, t.BlockIndexOffset, buffer); err != nil {
			return false, err
		}
		found := bytes.Equal(result.key, key)
		err := t.checkRecordLocation(result, estimate, found)
		return found && err == nil, err
	})
}

// checkRecordLocation tells a hash collision from a misdirected write: a record's checksum is valid at any offset.
// The slot with target has led to r, which has the key of that search if isSearchedKey is true.
func (t *table) checkRecordLocation(r *record, target extent, isSearchedKey bool) (err error) {
	isExpected := r.kind == kindValue && target.length > 0 || r.kind == kindDeletion && target.length == 0
	if isExpected && !isSearchedKey {
		isExpected, err = t.searchIndex(t.file.store.hashKey(r.key), func(other extent) (bool, error) { return other == target, nil })
	}
	if err == nil && !isExpected {
		return fmt.Errorf("%w: %s: the record at offset %d does not match the hash index",
			kv.ErrInconsistent, t.file.store.getFilePath(t.file.number), target.offset)
	}
	return err
}

// blockIndex divides the records of a table into blocks, which are the unit of a scan. It is stored as one record,
// whose key is firstKeys and whose value is bounds.
type blockIndex struct {
	// firstKeys is the concatenation of each block's first key.
	firstKeys []byte
	// bounds has two offsets for the start of each block and for the end: in the table, and in firstKeys.
	bounds []byte
}

const blockBoundBytes = 8

// addBlock takes a nil firstKey for the end of the last block.
func (x *blockIndex) addBlock(tableOffset int, firstKey []byte) {
	x.bounds = binary.LittleEndian.AppendUint32(x.bounds, uint32(tableOffset))
	x.bounds = binary.LittleEndian.AppendUint32(x.bounds, uint32(len(x.firstKeys)))
	x.firstKeys = append(x.firstKeys, firstKey...)
}

func (x *blockIndex) countBlocks() int { return len(x.bounds)/blockBoundBytes - 1 }

func (x *blockIndex) getTableOffset(blockNumber int) uint32 {
	return binary.LittleEndian.Uint32(x.bounds[blockNumber*blockBoundBytes:])
}

func (x *blockIndex) getKeyOffset(blockNumber int) uint32 {
	return binary.LittleEndian.Uint32(x.bounds[blockNumber*blockBoundBytes+4:])
}

func (x *blockIndex) getFirstKey(blockNumber int) []byte {
	return x.firstKeys[x.getKeyOffset(blockNumber):x.getKeyOffset(blockNumber+1)]
}

// findBlock returns the last block that starts at or before key, or else the first.
func (x *blockIndex) findBlock(key []byte) int {
	return sort.Search(x.countBlocks()-1, func(number int) bool {
		return bytes.Compare(x.getFirstKey(number+1), key) > 0
	})
}

func (t *table) getBlockIndex() (*blockIndex, error) {
	if blocks := t.blocks.Load(); blocks != nil {
		return blocks, nil
	}
	var stored record
	source := extent{t.BlockIndexOffset, t.BucketsOffset - t.BlockIndexOffset}
	if err := t.file.readRecord(&stored, source, t.BucketsOffset, new([]byte)); err != nil {
		return nil, err
	}
	blocks := &blockIndex{firstKeys: stored.key, bounds: stored.value}
	t.blocks.Store(blocks)
	return blocks, nil
}
