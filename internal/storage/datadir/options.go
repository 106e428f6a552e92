package datadir

import (
	"cmp"
	"log/slog"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/rookline/lockcell/internal/base/memory"
	"github.com/rookline/lockcell/internal/storage/filestore"
)

const (
	defaultFlushInterval          = 10 * time.Second
	defaultSnapshotBytesPerSecond = 256 << 20
	defaultScrubBytesPerSecond    = 4 << 20
	scrubBurstBytes               = 128 << 10
)

// By default the hash indexes may take a sixteenth of the memory, and at least minIndexCacheBytes.
const (
	indexCacheMemoryDivisor = 16
	minIndexCacheBytes      = 128 << 20
)

// Options configures a Directory. A zero field selects its default.
type Options struct {
	FS     vfs.FS
	Logger *slog.Logger
	// IndexCacheBytes bounds the state's hash indexes in memory, which are loaded on demand.
	IndexCacheBytes int64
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
	o.IndexCacheBytes = cmp.Or(o.IndexCacheBytes, max(memory.ReadLimitBytes()/indexCacheMemoryDivisor, minIndexCacheBytes))
	o.FlushInterval = cmp.Or(o.FlushInterval, defaultFlushInterval)
	o.SnapshotBytesPerSecond = cmp.Or(o.SnapshotBytesPerSecond, defaultSnapshotBytesPerSecond)
	o.ScrubBytesPerSecond = cmp.Or(o.ScrubBytesPerSecond, defaultScrubBytesPerSecond)
	return o
}

func (o Options) getStoreOptions() filestore.Options {
	return filestore.Options{FS: o.FS, IndexCacheBytes: o.IndexCacheBytes, FlushInterval: o.FlushInterval}
}
