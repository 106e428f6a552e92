package pebblestore

import (
	"bytes"
	"slices"
	"sort"
	"sync"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/bloom"
	"github.com/cockroachdb/pebble/v2/sstable/blob"
	"github.com/cockroachdb/pebble/v2/sstable/block"
	"github.com/cockroachdb/pebble/v2/sstable/colblk"
)

// A lookup reads Pebble's files directly, because most of the time of Pebble's Get goes into building iterators
// and into allocating and caching blocks that are never read again (journal/state-cost.md). Every write is flushed,
// so the files hold the whole state. Whatever is unusual, from a range deletion to a damaged block, is left to
// Pebble's Get.

type lookupResult uint8

const (
	// lookupUndecided leaves the key to Pebble.
	lookupUndecided lookupResult = iota
	// lookupMissed leaves the key to older tables.
	lookupMissed
	lookupDeleted
	lookupFound
)

var blockBuffers = sync.Pool{New: func() any { return new([]byte) }}

// Get implements kv.Reader.
func (s *Store) Get(key []byte, visit func(value []byte) error) (bool, error) {
	buffer := blockBuffers.Get().(*[]byte)
	defer blockBuffers.Put(buffer)
	switch value, result := s.searchLevels(s.files.Load(), key, buffer); {
	case result == lookupUndecided || s.Err() != nil:
		return s.reader.Get(key, visit)
	case result == lookupFound:
		return true, visit(value)
	default:
		return false, nil
	}
}

func (s *Store) searchLevels(files *fileSet, key []byte, buffer *[]byte) ([]byte, lookupResult) {
	if files.hasVirtualTable {
		return nil, lookupUndecided
	}
	for _, tables := range files.levels {
		// The exclusive end of a range deletion can equal the smallest key of the next table.
		end := sort.Search(len(tables), func(index int) bool { return bytes.Compare(tables[index].smallest, key) > 0 })
		if end > 0 && bytes.Compare(key, tables[end-1].largest) <= 0 {
			if value, result := s.searchTable(files, tables[end-1], key, buffer); result != lookupMissed {
				return value, result
			}
		}
	}
	return nil, lookupMissed
}

func (s *Store) searchTable(files *fileSet, table *dataFile, key []byte, buffer *[]byte) ([]byte, lookupResult) {
	index := s.getIndex(table, s.loadTableIndex)
	containsKey := func(r pebble.KeyRange) bool { return bytes.Compare(r.Start, key) <= 0 && bytes.Compare(key, r.End) < 0 }
	if index == nil || slices.ContainsFunc(index.deletedRanges, containsKey) {
		return nil, lookupUndecided
	}
	if index.filter != nil && !bloom.FilterPolicy(bloomBitsPerKey).MayContain(pebble.TableFilter, index.filter, key) {
		return nil, lookupMissed
	}
	handle, exists := index.locateDataBlock(key)
	if !exists {
		return nil, lookupMissed
	}
	content := s.readDataBlock(table, handle, buffer)
	if content == nil {
		return nil, lookupUndecided
	}
	columns := colblk.DecodeBlock(content, dataHeaderBytes)
	keys := columns.PrefixBytes(dataKeyColumn)
	row, isEqual := keys.Search(key) // The first row of a key is its newest version.
	if !isEqual {
		return nil, lookupMissed
	}
	switch pebble.InternalKeyTrailer(columns.Uints(dataTrailerColumn).At(row)).Kind() {
	case pebble.InternalKeyKindDelete:
		return nil, lookupDeleted
	case pebble.InternalKeyKindSet, pebble.InternalKeyKindSetWithDelete:
		values := columns.RawBytes(dataValueColumn)
		if value := values.At(row); !columns.Bitmap(dataExternalColumn).At(row) {
			return value, lookupFound
		} else if block.ValuePrefix(value[0]).IsBlobValueHandle() {
			preface, suffix := blob.DecodeInlineHandlePreface(value[1:])
			return s.readBlob(files.blobs[table.blobIDs[preface.ReferenceID]], blob.DecodeHandleSuffix(suffix), buffer)
		}
	}
	return nil, lookupUndecided
}

func (s *Store) readBlob(file *dataFile, handle blob.HandleSuffix, buffer *[]byte) ([]byte, lookupResult) {
	index := s.getIndex(file, loadBlobIndex)
	if index == nil {
		return nil, lookupUndecided
	}
	blockIndex, row := int(handle.BlockID), int(handle.ValueID)
	if index.virtualBlockCount > 0 {
		mapping := index.virtualBlocks.At(blockIndex)
		blockIndex, row = int(uint32(mapping)), row+int(mapping>>32)
	}
	content := s.readDataBlock(file, index.locateBlobBlock(blockIndex), buffer)
	if content == nil {
		return nil, lookupUndecided
	}
	columns := colblk.DecodeBlock(content, 0)
	values := columns.RawBytes(blobValueColumn)
	return values.At(row), lookupFound
}

// readDataBlock returns nil if f is obsolete or the block cannot be read.
func (s *Store) readDataBlock(f *dataFile, handle block.Handle, buffer *[]byte) []byte {
	if !f.acquire() {
		return nil
	}
	defer s.releaseFile(f)
	file := f.file
	if file == nil {
		var err error
		if file, err = s.openFile(f); err != nil {
			return nil
		}
		defer file.Close()
	}
	content, err := readBlock(file, handle, buffer)
	if err != nil {
		return nil
	}
	return content
}
