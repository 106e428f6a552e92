package raftlog

import (
	"encoding/binary"
	"errors"
	"fmt"
	"math"
	"slices"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/sstable"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/rookline/lockcell/internal/disk"
)

// Key prefixes. The often rewritten keys sort after the entries, so a flushed table overlaps only the
// newest table of the next level.
const (
	entryPrefix  = 'e' // + index: the entry
	extentPrefix = 'f' // + first index: the length of the extent
	headKey      = "h" // the hard state and the last index
	runsKey      = "r" // the term runs
)

const (
	pebbleMemtableBytes = 8 << 20
	pebbleMemtableCount = 4
	pebbleMaxOpenFiles  = 128
)

// pebbleBackend keeps a log in a Pebble database of its own.
type pebbleBackend struct {
	database *disk.Database
	stored   summary
	extents  extentList
	buffer   []byte
}

// OpenPebble opens the log in the Pebble database at path, which the caller has locked.
func OpenPebble(path string, options Options) (Log, error) {
	options = options.withDefaults()
	pebbleOptions := &pebble.Options{
		FS:                          options.FS,
		ErrorIfNotExists:            !options.Create,
		MemTableSize:                pebbleMemtableBytes,
		MemTableStopWritesThreshold: pebbleMemtableCount,
		CacheSize:                   pebbleMemtableCount * pebbleMemtableBytes,
		MaxOpenFiles:                pebbleMaxOpenFiles,
	}
	pebbleOptions.Levels[0].BlockSize = extentTargetBytes
	pebbleOptions.Levels[0].Compression = func() *sstable.CompressionProfile { return sstable.NoCompression }
	database, err := disk.OpenDatabase(path, pebbleOptions, options.Logger)
	if err != nil {
		return nil, fmt.Errorf("open raft log: %w", err)
	}
	b := &pebbleBackend{database: database}
	if options.Create {
		empty := newSummary(hardState{}, 0, 0)
		err = errors.Join(b.reset(&empty), b.sync())
	} else {
		err = b.scanRange([]byte{extentPrefix}, nil, b.loadMetadata)
	}
	if err != nil {
		database.Close()
		return nil, fmt.Errorf("open raft log: %w", err)
	}
	return newDiskLog(b, b.stored, options), nil
}

func encodeKey(prefix byte, index uint64) []byte {
	return binary.BigEndian.AppendUint64(append(make([]byte, 0, 9), prefix), index)
}

func (b *pebbleBackend) scanRange(lower, upper []byte, scan func(*pebble.Iterator) error) error {
	if err := b.database.Acquire(); err != nil {
		return err
	}
	defer b.database.Release()
	iterator, err := b.database.Pebble.NewIter(&pebble.IterOptions{LowerBound: lower, UpperBound: upper})
	if err != nil {
		return b.database.Check(err)
	}
	scanErr := scan(iterator)
	if err := b.database.Check(iterator.Close()); err != nil {
		return err
	}
	return scanErr
}

func (b *pebbleBackend) loadMetadata(iterator *pebble.Iterator) error {
	for iterator.First(); iterator.Valid(); iterator.Next() {
		key, value := iterator.Key(), decoder{data: iterator.Value()}
		switch {
		case string(key) == headKey:
			b.stored.hardState, b.stored.lastIndex = value.readHardState(), value.readInteger()
		case string(key) == runsKey:
			b.stored.runs = value.readRuns()
		case len(key) == 9 && key[0] == extentPrefix:
			b.extents.addExtent(extent{firstIndex: binary.BigEndian.Uint64(key[1:]), length: value.readInteger()})
		}
		if value.isInvalid || value.hasData() {
			return disk.NewCorruptionError("invalid value of key %q", key)
		}
	}
	if b.stored.runs == nil {
		return disk.NewCorruptionError("key %q is missing", runsKey)
	}
	return nil
}

// commitBatch atomically stores next and the writes of fill. Writes to a batch without an index
// cannot fail.
func (b *pebbleBackend) commitBatch(next *summary, fill func(*pebble.Batch)) error {
	batch := b.database.Pebble.NewBatch()
	fill(batch)
	b.buffer = appendIntegers(appendHardState(b.buffer[:0], next.hardState), next.lastIndex)
	_ = batch.Set([]byte(headKey), b.buffer, nil)
	if !slices.Equal(next.runs, b.stored.runs) {
		_ = batch.Set([]byte(runsKey), appendRuns(nil, next.runs), nil)
	}
	b.stored = *next
	return b.database.Check(errors.Join(batch.Commit(pebble.NoSync), batch.Close()))
}

func (b *pebbleBackend) appendEntries(next *summary, entries []*raftpb.Entry, isOverwrite bool) error {
	return b.commitBatch(next, func(batch *pebble.Batch) {
		if len(entries) == 0 {
			return
		}
		firstIndex := entries[0].GetIndex()
		if isOverwrite {
			deleteSuffix(batch, firstIndex)
		}
		if isOverwrite || len(b.extents) == 0 || b.extents[len(b.extents)-1].length >= extentTargetBytes {
			b.extents.addExtent(extent{firstIndex: firstIndex})
		}
		last := &b.extents[len(b.extents)-1]
		last.length += measureEntries(entries)
		_ = batch.Set(encodeKey(extentPrefix, last.firstIndex), appendIntegers(b.buffer[:0], last.length), nil)
		for _, entry := range entries {
			b.buffer = appendEntry(b.buffer[:0], entry)
			_ = batch.Set(encodeKey(entryPrefix, entry.GetIndex()), b.buffer, nil)
		}
	})
}

func deleteSuffix(batch *pebble.Batch, firstIndex uint64) {
	for _, prefix := range []byte{entryPrefix, extentPrefix} {
		_ = batch.DeleteRange(encodeKey(prefix, firstIndex), encodeKey(prefix, math.MaxUint64), nil)
	}
}

func (b *pebbleBackend) sync() error {
	return b.database.Check(b.database.Pebble.LogData(nil, pebble.Sync))
}

func (b *pebbleBackend) reset(next *summary) error {
	b.extents = nil
	return b.commitBatch(next, func(batch *pebble.Batch) { deleteSuffix(batch, 0) })
}

func (b *pebbleBackend) truncate(next *summary) error {
	return b.commitBatch(next, func(batch *pebble.Batch) {
		_ = batch.DeleteRange(encodeKey(entryPrefix, b.stored.getFirstIndex()), encodeKey(entryPrefix, next.getFirstIndex()), nil)
		previous := b.extents
		b.extents.dropUnused(next)
		for _, dropped := range previous[:len(previous)-len(b.extents)] {
			_ = batch.Delete(encodeKey(extentPrefix, dropped.firstIndex), nil)
		}
	})
}

func (b *pebbleBackend) findRetainedIndex(retainBytes uint64) uint64 {
	return b.extents.findRetainedIndex(retainBytes)
}

func (b *pebbleBackend) readEntries(low, high uint64, result *collector) error {
	return b.scanRange(encodeKey(entryPrefix, low), encodeKey(entryPrefix, high), func(iterator *pebble.Iterator) error {
		for index, exists := low, iterator.First(); index < high; index, exists = index+1, iterator.Next() {
			var value decoder
			if exists {
				value.data = slices.Clone(iterator.Value())
			}
			entry := value.readEntry()
			if value.isInvalid || entry.index != index {
				return disk.NewCorruptionError("entry %d is missing or invalid", index)
			}
			if !result.addEntry(entry.toProto()) {
				break
			}
		}
		return nil
	})
}

func (b *pebbleBackend) close(bool) error {
	b.database.Close()
	return nil
}
