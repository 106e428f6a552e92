package raftlog

import (
	"cmp"

	"github.com/cockroachdb/pebble/v2/vfs"
)

const (
	defaultCacheBytes   = 32 << 20
	defaultSegmentBytes = 16 << 20
)

// Options configures a log on disk. A zero field selects its default.
type Options struct {
	FS vfs.FS
	// Create makes a new log at a path that does not exist; the caller syncs its parent directory.
	// Without Create, a missing log is corrupt.
	Create bool
	// CacheBytes bounds the recent entries that stay in memory.
	CacheBytes uint64
	// SegmentBytes is the size to which segments grow.
	SegmentBytes uint64
}

func (o Options) withDefaults() Options {
	if o.FS == nil {
		o.FS = vfs.Default
	}
	o.CacheBytes = cmp.Or(o.CacheBytes, defaultCacheBytes)
	o.SegmentBytes = cmp.Or(o.SegmentBytes, defaultSegmentBytes)
	return o
}
