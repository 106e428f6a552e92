package datadir

import (
	"context"
	"errors"
	"fmt"
	"math"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2"

	"github.com/rookline/lockcell/internal/storage/disk"
	"github.com/rookline/lockcell/internal/storage/kv"
	"github.com/rookline/lockcell/internal/storage/raftlog"
)

const (
	minBlobGarbageRatio = 0.01
	// smallDiskBlobRewriteAge replaces blobRewriteMinimumAge on a file system that overwrites can fill within that time.
	smallDiskBlobRewriteAge = time.Second
)

// ReclaimSpace deletes what the closed directory at path does not need, without writing to any file: unused states,
// the outputs of failed compactions, and the log up to the index that readAppliedIndex finds in the state.
func ReclaimSpace(path string, options Options, readAppliedIndex func(kv.Reader) (uint64, error)) error {
	options = options.withDefaults()
	lock, err := lockDirectory(options.FS, path)
	if err == nil {
		d := &Directory{options: options, dataPath: options.FS.PathJoin(path, dataName), lock: lock, caches: newSharedCaches(options)}
		err = errors.Join(d.removeUnneededFiles(readAppliedIndex), d.Close())
	}
	if err != nil {
		return fmt.Errorf("reclaim space in %s: %w", path, err)
	}
	return nil
}

func (d *Directory) removeUnneededFiles(readAppliedIndex func(kv.Reader) (uint64, error)) error {
	stored, err := readMetadata(d.options.FS, d.dataPath)
	if err != nil {
		return err
	}
	if err := d.removeObsoleteFiles(stored.StateName); err != nil {
		return err
	}
	pebbleOptions := newPebbleOptions(d.options, d.caches)
	pebbleOptions.ErrorIfNotExists, pebbleOptions.ReadOnly = true, true
	// Opening syncs the manifest, so the state that it reads is durable.
	database, err := disk.OpenDatabase(d.joinPath(stored.StateName), pebbleOptions, d.options.Logger)
	if err != nil {
		return err
	}
	defer database.Close()
	appliedIndex, err := readAppliedIndex(&reader{database: database, source: database.Pebble})
	if err != nil {
		return err
	}
	return errors.Join(database.RemoveUnusedFiles(), raftlog.DropSegments(d.joinPath(logName), raftlog.Options{FS: d.options.FS}, appliedIndex))
}

// SetOpenedIndex declares the applied index of the state that Open found, so that the log up to it can be
// truncated before the first flush.
func (d *Directory) SetOpenedIndex(appliedIndex uint64) {
	d.state.Load().durableIndex.CompareAndSwap(0, appliedIndex)
}

// RequestFlush starts a flush of the state in the background.
func (d *Directory) RequestFlush() { d.state.Load().buffered.RequestFlush() }

// CompactState frees the space of deleted and overwritten records if space needs that. Blob files are then rewritten in
// the background until the next call, down to a garbage of about a quarter of the reserve. Err reports a failure.
func (d *Directory) CompactState(ctx context.Context, space Space) {
	state := d.state.Load()
	if state.database.Acquire() != nil {
		return
	}
	defer state.database.Release()
	// Metrics.DiskSpaceUsage of Pebble 2.1 omits the blob files that existed at Open.
	metrics := state.database.Pebble.Metrics()
	state.blobPolicy.adapt(space, uint64(metrics.Total().TablesSize)+metrics.BlobFiles.LiveSize)
	if space.NeedsCompaction() {
		state.database.CompactAll(ctx)
	}
}

// blobPolicy adapts the rewriting of blob files to the free space.
type blobPolicy struct {
	initial           pebble.ValueSeparationPolicy
	current           atomic.Pointer[pebble.ValueSeparationPolicy]
	measureFileSystem func() Space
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

func (p *blobPolicy) adapt(space Space, stateBytes uint64) {
	adapted := p.initial
	if space.NeedsCompaction() {
		adapted.TargetGarbageRatio = min(max(float64(space.ReserveBytes()/4)/float64(1+stateBytes), minBlobGarbageRatio), blobGarbageRatio)
	}
	if space.FreeBytes < space.ReserveBytes()+min(stateBytes, maxCompactionBytes) {
		adapted.MaxBlobReferenceDepth = math.MaxInt32 // Beyond this depth, a compaction copies the values too.
	}
	p.current.Store(&adapted)
}

// installBlobPolicy returns the policy that options follow from now on. Pebble reads the minimum age only at Open.
func installBlobPolicy(options *pebble.Options, measureFileSystem func() Space) *blobPolicy {
	policy := &blobPolicy{initial: options.Experimental.ValueSeparationPolicy(), measureFileSystem: measureFileSystem}
	space := measureFileSystem()
	if space.ReserveBytes() < maxReserveBytes {
		policy.initial.RewriteMinimumAge = smallDiskBlobRewriteAge
	}
	policy.adapt(space, space.TotalBytes-space.FreeBytes)
	options.Experimental.ValueSeparationPolicy = policy.getCurrent
	return policy
}
