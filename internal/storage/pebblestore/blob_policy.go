package pebblestore

import (
	"math"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2"

	"github.com/rookline/lockcell/internal/storage/disk"
)

const (
	minBlobGarbageRatio = 0.01
	// SmallDiskBlobRewriteAge replaces blobRewriteMinimumAge on a file system that overwrites can fill within that time.
	SmallDiskBlobRewriteAge = time.Second
)

// blobPolicy adapts the rewriting of blob files to the free space.
type blobPolicy struct {
	initial           pebble.ValueSeparationPolicy
	current           atomic.Pointer[pebble.ValueSeparationPolicy]
	measureFileSystem func() disk.Space
	// checkpointCount is the number of snapshots that are being sent. A rewrite frees no file that one of them holds.
	checkpointCount atomic.Int64
}

func (p *blobPolicy) getCurrent() pebble.ValueSeparationPolicy {
	current := *p.current.Load()
	if p.checkpointCount.Load() > 0 {
		if space := p.measureFileSystem(); space.FreeBytes < space.ReserveBytes()/4*3 {
			current.TargetGarbageRatio = 1 // Disables rewrites.
		}
	}
	return current
}

func (p *blobPolicy) adapt(space disk.Space, stateBytes uint64) {
	adapted := p.initial
	if space.NeedsCompaction() {
		adapted.TargetGarbageRatio = min(max(float64(space.ReserveBytes()/4)/float64(1+stateBytes), minBlobGarbageRatio), blobGarbageRatio)
	}
	if space.FreeBytes < space.ReserveBytes()+min(stateBytes, disk.MaxCompactionBytes) {
		adapted.MaxBlobReferenceDepth = math.MaxInt32 // Beyond this depth, a compaction copies the values too.
	}
	p.current.Store(&adapted)
}

// installBlobPolicy returns the policy that options follow from now on. Pebble reads the minimum age only at Open.
func installBlobPolicy(options *pebble.Options, measureFileSystem func() disk.Space) *blobPolicy {
	policy := &blobPolicy{initial: options.Experimental.ValueSeparationPolicy(), measureFileSystem: measureFileSystem}
	space := measureFileSystem()
	if space.ReserveBytes() < disk.MaxReserveBytes {
		policy.initial.RewriteMinimumAge = SmallDiskBlobRewriteAge
	}
	policy.adapt(space, space.TotalBytes-space.FreeBytes)
	options.Experimental.ValueSeparationPolicy = policy.getCurrent
	return policy
}
