package filestore

import (
	"bufio"
	"bytes"
	"errors"
	"io"
	"slices"
)

// tableVerifier checks that lookups and seeks find what a scan of the partition finds. No checksum shows that, because a
// memory error can change a key, an index or a field of the manifest before its checksum is computed.
type tableVerifier struct {
	store      *Store
	partitions []*partition
	partition  *partition
	// reader is at offset in the file of partition.
	reader *bufio.Reader
	offset uint32
	buffer []byte
}

func (v *tableVerifier) verifyTables() error {
	for _, table := range v.partition.tables {
		if _, err := v.reader.Discard(int(table.RecordsOffset) - int(v.offset)); err != nil {
			return err
		}
		v.offset = table.RecordsOffset
		if err := v.verifyTable(table.tableLayout); err != nil {
			return err
		}
	}
	return nil
}

func (v *tableVerifier) verifyTable(layout tableLayout) error {
	var expected tableWriter
	var previousKey []byte
	for v.offset < layout.BlockIndexOffset {
		start := int(v.offset - layout.RecordsOffset)
		r, err := v.readRecord(layout.BlockIndexOffset)
		if err != nil {
			return err
		}
		isInPartition := findPartition(v.partitions, r.key) == v.partition && bytes.Compare(r.key, v.partition.largest) <= 0
		if !isInPartition || start > 0 && bytes.Compare(r.key, previousKey) <= 0 {
			return errors.New("a key is out of order or outside its partition")
		}
		previousKey = append(previousKey[:0], r.key...)
		expected.indexRecord(r, v.store.hashKey(r.key), start)
	}
	expected.blocks.addBlock(int(v.offset-layout.RecordsOffset), nil)
	blocks := appendRecord(nil, kindValue, expected.blocks.firstKeys, expected.blocks.bounds)
	if layout.BucketsOffset != v.offset+uint32(len(blocks)) || layout.BucketCount != expected.countBuckets() {
		return errors.New("the layout does not match the records")
	}
	for _, index := range [][]byte{blocks, buildHashIndex(nil, layout, expected.entries)} {
		if err := v.readBytes(len(index)); err != nil || !bytes.Equal(v.buffer, index) {
			return errors.Join(errors.New("an index does not match the records"), err)
		}
	}
	return nil
}

// readRecord returns the next record, which must end at or before limit. It is valid until the next read.
func (v *tableVerifier) readRecord(limit uint32) (r record, err error) {
	header, _ := v.reader.Peek(maxRecordHeaderBytes) // An incomplete header decodes as length 0.
	if err := v.readBytes(int(min(decodeRecordHeader(header).end, uint64(limit-v.offset)))); err != nil {
		return r, err
	}
	if !r.decode(v.buffer) || r.kind > kindReference || r.kind == kindReference && len(r.value) != extentBytes {
		return r, errors.New("a record is invalid")
	}
	return r, nil
}

// readBytes replaces v.buffer by the next length bytes.
func (v *tableVerifier) readBytes(length int) error {
	v.buffer = slices.Grow(v.buffer[:0], length)[:length]
	v.offset += uint32(length)
	_, err := io.ReadFull(v.reader, v.buffer)
	return err
}
