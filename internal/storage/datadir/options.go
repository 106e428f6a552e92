package datadir

import (
	"cmp"
	"log/slog"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/rookline/lockcell/internal/storage/pebblestore"
)

const (
	defaultCacheBytes             = 8 << 20
	defaultValueCacheBytes        = 64 << 20
	defaultFlushInterval          = 10 * time.Second
	defaultSnapshotBytesPerSecond = 256 << 20
	defaultScrubBytesPerSecond    = 4 << 20
	scrubBurstBytes               = 128 << 10
)

// Options configures a Directory. A zero field selects its default.
type Options struct {
	FS     vfs.FS
	Logger *slog.Logger
	// CacheBytes bounds the block cache of the state's iterators, which grows on demand.
	CacheBytes int64
	// ValueCacheBytes bounds the cache of single values above it, which grows on demand too.
	ValueCacheBytes int
	// FlushInterval bounds the age of committed state that is not durable. A busy state is flushed earlier.
	FlushInterval time.Duration
	// SnapshotBytesPerSecond limits all concurrent WriteSnapshot calls together.
	SnapshotBytesPerSecond int
	// ScrubBytesPerSecond limits one ScrubState call.
	ScrubBytesPerSecond int
	// LogSegmentBytes is the size to which log segments grow.
	LogSegmentBytes uint64
}

func (o Options) withDefaults() Options {
	if o.FS == nil {
		o.FS = vfs.Default
	}
	o.Logger = cmp.Or(o.Logger, slog.New(slog.DiscardHandler))
	o.CacheBytes = cmp.Or(o.CacheBytes, defaultCacheBytes)
	o.ValueCacheBytes = cmp.Or(o.ValueCacheBytes, defaultValueCacheBytes)
	o.FlushInterval = cmp.Or(o.FlushInterval, defaultFlushInterval)
	o.SnapshotBytesPerSecond = cmp.Or(o.SnapshotBytesPerSecond, defaultSnapshotBytesPerSecond)
	o.ScrubBytesPerSecond = cmp.Or(o.ScrubBytesPerSecond, defaultScrubBytesPerSecond)
	return o
}

func (o Options) getStoreOptions(caches pebblestore.Caches) pebblestore.Options {
	return pebblestore.Options{FS: o.FS, Logger: o.Logger, Caches: caches, ValueCacheBytes: o.ValueCacheBytes, FlushInterval: o.FlushInterval}
}
