package disk

import (
	"context"
	"errors"
	"slices"
	"strings"
	"syscall"
)

// IsFull reports whether err was caused by a full file system or an exhausted disk quota.
func IsFull(err error) bool { return errors.Is(err, syscall.ENOSPC) || errors.Is(err, syscall.EDQUOT) }

// RemoveUnusedFiles deletes the outputs of failed flushes and compactions from a database that was opened read-only.
// pebble.Open does so only after its first writes, which fail if those outputs fill the disk.
func (d *Database) RemoveUnusedFiles() error {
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
