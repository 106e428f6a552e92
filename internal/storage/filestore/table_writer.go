package filestore

import (
	"fmt"
	"hash/crc32"
	"math"

	"github.com/rookline/lockcell/internal/storage/disk"
)

const (
	// A larger value precedes its table, which has a reference to it. Scans of keys and merges of tables skip it.
	maxInlineValueBytes = 96
	// A block ends once it has both of these sizes.
	minBlockBytes       = 4 << 10
	minBlockRecordCount = 16
)

// tableWriter appends tables to the file of one partition at a time, and reuses its buffers. Its errors stop the store.
type tableWriter struct {
	partition *partition
	// output holds the bytes that follow partition.Length.
	output []byte

	records []byte
	entries []indexEntry
	blocks  blockIndex
	// The current block starts at these indexes of records and entries.
	blockStart, blockFirstEntry int
	scratch                     []byte
}

func (w *tableWriter) getOffset() uint32 { return w.partition.Length + uint32(len(w.output)) }

// addValue returns the length of the value's record. Like addRecord, it takes keys in ascending order.
func (w *tableWriter) addValue(key []byte, keyHash uint64, value []byte) (recordBytes uint32) {
	if len(value) <= maxInlineValueBytes {
		return w.addRecord(kindValue, key, keyHash, value)
	}
	offset := w.getOffset()
	w.output = appendRecord(w.output, kindValue, key, value)
	return w.addReference(key, keyHash, offset)
}

// addEncodedValue is addValue for a whole record, which keeps its checksum.
func (w *tableWriter) addEncodedValue(key []byte, keyHash uint64, encoded []byte) (recordBytes uint32) {
	offset := w.getOffset()
	w.output = append(w.output, encoded...)
	return w.addReference(key, keyHash, offset)
}

// addReference adds a reference to the output from offset to its end.
func (w *tableWriter) addReference(key []byte, keyHash uint64, offset uint32) (recordBytes uint32) {
	reference := extent{offset, w.getOffset() - offset}.encode()
	if len(w.output) >= disk.BytesPerSync {
		w.flushOutput()
	}
	return w.addRecord(kindReference, key, keyHash, reference[:])
}

// addRecord returns the length that the hash index gets for key.
func (w *tableWriter) addRecord(kind recordKind, key []byte, keyHash uint64, value []byte) uint32 {
	start := len(w.records)
	w.records = appendRecord(w.records, kind, key, value)
	return w.indexRecord(record{kind, key, value, w.records[start:]}, keyHash, start)
}

// indexRecord adds r, which is at offset start in the table, to both indexes. The scrub builds them again and compares
// their bytes, so their construction is part of the file format.
func (w *tableWriter) indexRecord(r record, keyHash uint64, start int) uint32 {
	if start == 0 || start-w.blockStart >= minBlockBytes && len(w.entries)-w.blockFirstEntry >= minBlockRecordCount {
		w.blocks.addBlock(start, r.key)
		w.blockStart, w.blockFirstEntry = start, len(w.entries)
	}
	entry := indexEntry{keyHash: keyHash, isInline: r.kind != kindReference}
	switch r.kind {
	case kindValue:
		entry.target = extent{uint32(start), uint32(len(r.encoded))}
	case kindDeletion:
		entry.target = extent{offset: uint32(start)}
	case kindReference:
		entry.target = decodeExtent(r.value)
	}
	w.entries = append(w.entries, entry)
	return entry.target.length
}

func (w *tableWriter) countBuckets() uint32 { return uint32(len(w.entries)/meanKeysPerBucket + 1) }

// finishTable writes the table of the added records, and returns it with one reference, or nil if there are none.
func (w *tableWriter) finishTable() *table {
	if len(w.entries) == 0 {
		return nil
	}
	layout := tableLayout{RecordsOffset: w.getOffset(), BucketCount: w.countBuckets()}
	w.appendOutput(w.records)

	layout.BlockIndexOffset = w.getOffset()
	w.blocks.addBlock(len(w.records), nil)
	w.scratch = appendRecord(w.scratch[:0], kindValue, w.blocks.firstKeys, w.blocks.bounds)
	w.appendOutput(w.scratch)

	layout.BucketsOffset = w.getOffset()
	w.scratch = buildHashIndex(w.scratch, layout, w.entries)
	w.appendOutput(w.scratch)
	w.flushOutput()

	w.discardRecords()
	return newTable(w.partition.file, layout)
}

func (w *tableWriter) discardRecords() {
	w.records, w.entries = w.records[:0], w.entries[:0]
	w.blocks = blockIndex{w.blocks.firstKeys[:0], w.blocks.bounds[:0]}
}

func (w *tableWriter) appendOutput(data []byte) {
	for len(w.output)+len(data) > disk.BytesPerSync {
		length := disk.BytesPerSync - len(w.output)
		w.output = append(w.output, data[:length]...)
		data = data[length:]
		w.flushOutput()
	}
	w.output = append(w.output, data...)
}

// flushOutput also starts the write to the device, so that a sync of the log never queues behind much data.
func (w *tableWriter) flushOutput() {
	p, data := w.partition, w.output
	w.output = w.output[:0]
	store, end := p.file.store, int64(p.Length)+int64(len(data))
	if end > math.MaxInt32 {
		_ = store.stop(fmt.Errorf("%s would grow to %d bytes", store.getFilePath(p.FileNumber), end))
	}
	if store.Err() != nil {
		return
	}
	p.Checksum = crc32.Update(p.Checksum, disk.CastagnoliTable, data)
	_, err := p.file.handle.WriteAt(data, int64(p.Length))
	if err == nil {
		_, err = p.file.handle.SyncTo(end)
	}
	_ = store.stop(err)
	p.Length = uint32(end)
}
