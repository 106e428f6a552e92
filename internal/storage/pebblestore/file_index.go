package pebblestore

import (
	"bytes"
	"cmp"
	"context"
	"encoding/binary"
	"errors"
	"slices"
	"sort"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/cockroachdb/pebble/v2/sstable/blob"
	"github.com/cockroachdb/pebble/v2/sstable/block"
	"github.com/cockroachdb/pebble/v2/sstable/colblk"
	"github.com/cockroachdb/pebble/v2/vfs"
)

// The layouts of the columnar blocks of pebbleFormat, whose decoders Pebble does not export. They are defined in
// sstable/colblk/{index,data}_block.go and sstable/blob/blocks.go.
const (
	indexSeparatorColumn, indexOffsetColumn, indexLengthColumn = 0, 1, 2

	dataHeaderBytes                                                       = 4
	dataKeyColumn, dataTrailerColumn, dataValueColumn, dataExternalColumn = 0, 2, 4, 5

	blobIndexHeaderBytes                          = 4
	blobIndexVirtualColumn, blobIndexOffsetColumn = 0, 1
	blobValueColumn                               = 0
)

// fileIndex locates the blocks of a file.
type fileIndex struct {
	// A table has these. filter can be nil.
	indexBlocks   []indexBlock
	filter        []byte
	deletedRanges []pebble.KeyRange

	// A blob file has these. If it was rewritten, it maps each original block to a block and, in the upper half, a row.
	blockCount, virtualBlockCount int
	offsets, virtualBlocks        colblk.UnsafeUints
}

// indexBlock has a row for each of a series of data blocks. No key of a block exceeds its separator.
type indexBlock struct {
	separators       colblk.RawBytes
	offsets, lengths colblk.UnsafeUints
}

// locateDataBlock returns the only block of a table that can hold the newest version of key.
func (x *fileIndex) locateDataBlock(key []byte) (block.Handle, bool) {
	for index := range x.indexBlocks {
		b := &x.indexBlocks[index]
		row := sort.Search(b.separators.Slices(), func(row int) bool { return bytes.Compare(b.separators.At(row), key) >= 0 })
		if row < b.separators.Slices() {
			return block.Handle{Offset: b.offsets.At(row), Length: b.lengths.At(row)}, true
		}
	}
	return block.Handle{}, false
}

// readBlock returns the verified content of a block, for which it overwrites or replaces buffer.
func readBlock(file vfs.File, handle block.Handle, buffer *[]byte) ([]byte, error) {
	// The decoders need an aligned block, and keep a pointer to its end.
	const minAlignedBytes = 64
	length := int(handle.Length + block.TrailerLen)
	*buffer = slices.Grow((*buffer)[:0], max(length, minAlignedBytes))[:length]
	if _, err := file.ReadAt(*buffer, int64(handle.Offset)); err != nil {
		return nil, err
	}
	if block.CompressionIndicator((*buffer)[handle.Length]) != block.NoCompressionIndicator {
		return nil, errors.ErrUnsupported
	}
	return (*buffer)[:handle.Length], block.ValidateChecksum(block.ChecksumTypeCRC32c, *buffer, handle)
}

func (d *Database) openTable(file vfs.File) (*sstable.Reader, error) {
	readable, err := sstable.NewSimpleReadable(file)
	if err != nil {
		return nil, err
	}
	return sstable.NewReader(context.Background(), readable, d.tableOptions)
}

func (d *Database) loadTableIndex(file vfs.File) (*fileIndex, error) {
	table, err := d.openTable(file)
	if err != nil {
		return nil, err
	}
	defer table.Close()
	layout, err := table.Layout()
	if err != nil || !layout.Format.BlockColumnar() {
		return nil, cmp.Or(err, errors.ErrUnsupported)
	}
	index := new(fileIndex)
	for _, handle := range layout.Index {
		content, err := readBlock(file, handle, new([]byte))
		if err != nil {
			return nil, err
		}
		columns := colblk.DecodeBlock(content, 0)
		index.indexBlocks = append(index.indexBlocks,
			indexBlock{columns.RawBytes(indexSeparatorColumn), columns.Uints(indexOffsetColumn), columns.Uints(indexLengthColumn)})
	}
	if index.deletedRanges, err = readDeletedRanges(table); err == nil && len(layout.Filter) > 0 {
		index.filter, err = readBlock(file, layout.Filter[0].Handle, new([]byte))
	}
	return index, err
}

func readDeletedRanges(table *sstable.Reader) (ranges []pebble.KeyRange, err error) {
	spans, err := table.NewRawRangeDelIter(context.Background(), sstable.NoFragmentTransforms, sstable.NoReadEnv)
	if spans == nil || err != nil {
		return nil, err
	}
	defer spans.Close()
	span, err := spans.First()
	for ; span != nil; span, err = spans.Next() {
		ranges = append(ranges, pebble.KeyRange{Start: bytes.Clone(span.Start), End: bytes.Clone(span.End)})
	}
	return ranges, err
}

func openBlobReader(file vfs.File) (*blob.FileReader, error) {
	readable, err := sstable.NewSimpleReadable(file)
	if err != nil {
		return nil, err
	}
	return blob.NewFileReader(context.Background(), readable, blob.FileReaderOptions{})
}

func loadBlobIndex(file vfs.File) (*fileIndex, error) {
	reader, err := openBlobReader(file)
	if err != nil {
		return nil, err
	}
	defer reader.Close()
	content, err := reader.ReadIndexBlock(context.Background(), block.NoReadEnv, nil)
	if err != nil {
		return nil, err
	}
	defer content.Release()
	columns := colblk.DecodeBlock(bytes.Clone(content.BlockData()), blobIndexHeaderBytes)
	index := &fileIndex{blockCount: columns.Rows(), virtualBlockCount: int(binary.LittleEndian.Uint32(columns.Data()))}
	index.virtualBlocks = colblk.DecodeColumn(&columns, blobIndexVirtualColumn, index.virtualBlockCount, colblk.DataTypeUint, colblk.DecodeUnsafeUints)
	index.offsets = colblk.DecodeColumn(&columns, blobIndexOffsetColumn, index.blockCount+1, colblk.DataTypeUint, colblk.DecodeUnsafeUints)
	return index, nil
}

func (x *fileIndex) locateBlobBlock(blockIndex int) block.Handle {
	offset := x.offsets.At(blockIndex)
	return block.Handle{Offset: offset, Length: x.offsets.At(blockIndex+1) - offset - block.TrailerLen}
}
