package pebblestore

import (
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/bloom"
	"github.com/cockroachdb/pebble/v2/sstable"

	"github.com/rookline/lockcell/internal/base/descriptors"
	"github.com/rookline/lockcell/internal/storage/disk"
)

// Pebble's settings for the state. journal/state-store-tuning.md, journal/state-store-speed.md and
// journal/state-cost.md have the measurements.
const (
	// memtableBytes is small, because Pebble flushes a batch of half that size as it is, without
	// inserting its keys into a memtable. The flushes of a busy store are such batches.
	memtableBytes = 1 << 20
	// maxMemtableCount makes a write wait until the previous large one is flushed.
	maxMemtableCount = 4
	// level0Threshold starts a compaction at half as many overlapping tables.
	level0Threshold = 20
	// maxLevel0Depth is the number of overlapping tables at which Write waits for compactions.
	maxLevel0Depth = 48
	// baseLevelBytes and tableBytes keep each compaction short, so that it completes even in a process
	// that lives for a few seconds.
	baseLevelBytes = 64 << 20
	// maxCompactionCount is reached only with a backlog; otherwise one compaction runs at a time.
	maxCompactionCount = 2
	bloomBitsPerKey    = 10
	// indexBlockBytes gives most tables an index of one level.
	indexBlockBytes = 256 << 10

	// minSeparatedValueBytes is the size from which a value is stored in a blob file, where most
	// compactions do not rewrite it.
	minSeparatedValueBytes = 96
	MaxBlobReferenceDepth  = 128
	blobRewriteMinimumAge  = time.Minute
	blobGarbageRatio       = 0.3
)

// tableBytes is the size of a table and its separated values, in level 0, the base level and each
// level below that. Only a large state has the deep levels, whose tables keep the number of files low.
var tableBytes = [...]int64{8 << 20, 16 << 20, 16 << 20, 16 << 20, 64 << 20, 64 << 20, 64 << 20}

// fileCacheShardCount is small, because each shard gets an equal part of the descriptors, and a shard
// that is full closes files even if the others have room.
const fileCacheShardCount = 4

// getFileCacheSize returns the descriptors of iterators and compactions. Lookups get the rest of the budget.
func getFileCacheSize() int {
	return max(descriptors.GetBudget().StateFileCount/4, fileCacheShardCount)
}

// Caches serve all states of a directory, so that a received snapshot needs no memory or
// descriptors of its own.
type Caches struct {
	blocks *pebble.Cache
	files  *pebble.FileCache
}

// NewCaches adds room for the memtables, which Pebble charges to the block cache.
func NewCaches(blockCacheBytes int64) Caches {
	return Caches{
		blocks: pebble.NewCache(blockCacheBytes + 2*memtableBytes),
		files:  pebble.NewFileCache(fileCacheShardCount, getFileCacheSize()),
	}
}

// Release frees the caches once no store uses them.
func (c Caches) Release() {
	c.files.Unref()
	c.blocks.Unref()
}

func newPebbleOptions(options Options) *pebble.Options {
	result := &pebble.Options{
		FS:                          options.FS,
		Cache:                       options.Caches.blocks,
		FileCache:                   options.Caches.files,
		DisableWAL:                  true,
		MemTableSize:                memtableBytes,
		MemTableStopWritesThreshold: maxMemtableCount,
		L0CompactionThreshold:       level0Threshold,
		TargetFileSizes:             tableBytes,
		LBaseMaxBytes:               baseLevelBytes,
		CompactionConcurrencyRange:  func() (int, int) { return 1, maxCompactionCount },
		BytesPerSync:                disk.BytesPerSync,
	}
	for level := range result.Levels {
		result.Levels[level].IndexBlockSize = indexBlockBytes
		result.Levels[level].FilterPolicy = bloom.FilterPolicy(bloomBitsPerKey)
		result.Levels[level].Compression = func() *sstable.CompressionProfile { return sstable.NoCompression }
	}
	result.Experimental.ValueSeparationPolicy = func() pebble.ValueSeparationPolicy {
		return pebble.ValueSeparationPolicy{
			Enabled:               true,
			MinimumSize:           minSeparatedValueBytes,
			MaxBlobReferenceDepth: MaxBlobReferenceDepth,
			RewriteMinimumAge:     blobRewriteMinimumAge,
			TargetGarbageRatio:    blobGarbageRatio,
		}
	}
	return result
}
