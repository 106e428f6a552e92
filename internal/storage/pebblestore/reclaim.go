package pebblestore

import (
	"context"
	"errors"
	"slices"
	"strings"

	"github.com/rookline/lockcell/internal/storage/disk"
	"github.com/rookline/lockcell/internal/storage/kv"
)

// RemoveUnusedFiles deletes the outputs of failed flushes and compactions from the closed store at path, and returns
// the result of readAppliedIndex. pebble.Open deletes them only after its first writes, which fail if they fill the disk.
func RemoveUnusedFiles(path string, options Options, readAppliedIndex func(kv.Reader) (uint64, error)) (uint64, error) {
	pebbleOptions := newPebbleOptions(options)
	pebbleOptions.ErrorIfNotExists, pebbleOptions.ReadOnly = true, true
	// Opening syncs the manifest, so the state that it reads is durable.
	database, err := OpenDatabase(path, pebbleOptions, options.Logger)
	if err != nil {
		return 0, err
	}
	defer database.Close()
	appliedIndex, err := readAppliedIndex(&reader{database: database, source: database.Pebble})
	if err != nil {
		return 0, err
	}
	return appliedIndex, database.removeUnusedFiles()
}

func (d *Database) removeUnusedFiles() error {
	if err := d.Acquire(); err != nil {
		return err
	}
	defer d.Release()
	levels, err := d.Pebble.SSTables()
	if err != nil {
		return err
	}
	isUsed := map[string]bool{}
	for _, table := range slices.Concat(levels...) {
		isUsed[table.BackingSSTNum.String()+tableSuffix] = true
	}
	for blob := range d.Pebble.DebugCurrentVersion().BlobFiles.All() {
		isUsed[blob.Physical.FileNum.String()+blobSuffix] = true
	}
	names, err := d.fs.List(d.path)
	for _, name := range names {
		if (strings.HasSuffix(name, tableSuffix) || strings.HasSuffix(name, blobSuffix)) && !isUsed[name] {
			err = errors.Join(err, d.fs.Remove(d.fs.PathJoin(d.path, name)))
		}
	}
	return errors.Join(err, d.Err())
}

// CompactAll moves all keys to the last level, which frees the space of deleted and overwritten values. Pebble
// does that by itself only as new writes arrive. Each step covers one table of the last level, so that it needs
// little free space. Err reports a failure.
func (d *Database) CompactAll(ctx context.Context) {
	if d.Acquire() != nil {
		return
	}
	defer d.Release()
	// Even an empty flush makes Pebble look for blob files that have become old enough to rewrite.
	if d.Pebble.Flush() != nil {
		return
	}
	levels, err := d.Pebble.SSTables()
	if err != nil {
		return
	}
	bounds := [][]byte{{}}
	for _, table := range levels[len(levels)-1] {
		bounds = append(bounds, table.Largest.UserKey)
	}
	bounds = append(bounds, []byte{0xff})
	for index, start := range bounds[:len(bounds)-1] {
		if ctx.Err() != nil || d.Err() != nil {
			return
		}
		// Both bounds are inclusive. An empty range and a conflict with another compaction are harmless errors.
		_ = d.Pebble.Compact(ctx, append(slices.Clip(start), 0), bounds[index+1], false)
	}
}

// EstimateCompactionBytes counts the tables twice: for the tombstones of all their keys, and for the compaction that
// removes both. It omits blob files, which blobPolicy keeps out of the compactions that could not hold them.
func (s *Store) EstimateCompactionBytes() uint64 {
	if s.Acquire() != nil {
		return 0
	}
	defer s.Release()
	// The size of a compaction in progress is not subtracted: it may have written nothing yet.
	return uint64(min(2*s.Pebble.Metrics().Total().TablesSize, disk.MaxCompactionBytes))
}

// Compact frees the space of deleted and overwritten records if space needs that or isForced is set. Blob files are then rewritten in
// the background until the next call, down to a garbage of about a quarter of the reserve. Err reports a failure.
func (s *Store) Compact(ctx context.Context, space disk.Space, isForced bool) {
	if s.Acquire() != nil {
		return
	}
	defer s.Release()
	// Metrics.DiskSpaceUsage of Pebble 2.1 omits the blob files that existed at Open.
	metrics := s.Pebble.Metrics()
	s.blobPolicy.adapt(space, uint64(metrics.Total().TablesSize)+metrics.BlobFiles.LiveSize)
	if (isForced || space.NeedsCompaction()) && s.Flush() == nil {
		s.CompactAll(ctx)
	}
}
