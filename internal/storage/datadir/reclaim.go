package datadir

import (
	"context"
	"errors"
	"fmt"

	"github.com/rookline/lockcell/internal/protocol/wire"
	"github.com/rookline/lockcell/internal/storage/disk"
	"github.com/rookline/lockcell/internal/storage/filestore"
	"github.com/rookline/lockcell/internal/storage/kv"
	"github.com/rookline/lockcell/internal/storage/pebblestore"
	"github.com/rookline/lockcell/internal/storage/raftlog"
)

// ReclaimSpace deletes what the closed directory at path does not need: unused states, the remains of failed writes,
// and the log up to the index that readAppliedIndex finds in the state. That needs no free space, unless the
// directory has yet to be converted. It then frees garbage of the state, if a rewrite fits.
func ReclaimSpace(path string, options Options, readAppliedIndex func(kv.Reader) (uint64, error)) error {
	options = options.withDefaults()
	lock, err := lockDirectory(options.FS, path)
	if err == nil {
		d := &Directory{options: options, dataPath: options.FS.PathJoin(path, dataName), lock: lock}
		err = errors.Join(d.removeUnneededFiles(readAppliedIndex), d.Close())
	}
	if err != nil {
		return fmt.Errorf("reclaim space in %s: %w", path, err)
	}
	return nil
}

func (d *Directory) removeUnneededFiles(readAppliedIndex func(kv.Reader) (uint64, error)) error {
	if err := d.guardPath(); err != nil {
		return err
	}
	stored, err := readMetadata(d.options.FS, d.dataPath)
	if err != nil {
		return err
	}
	if err := d.removeObsoleteFiles(stored.StateName); err != nil {
		return err
	}
	var appliedIndex uint64
	err = d.readClosedState(stored, func(state kv.Reader) (err error) {
		appliedIndex, err = readAppliedIndex(state)
		return err
	})
	if err != nil {
		return err
	}
	if stored.Version != pebbleFormatVersion {
		err := raftlog.DropSegments(d.joinPath(logName), raftlog.Options{FS: d.options.FS}, appliedIndex)
		if err != nil || stored.Version < wire.StateFormat5 {
			return err
		}
		return d.reclaimGarbage(stored.StateName)
	}
	// Release 6bbbd85 may still open this directory, and takes dropped segments for corruption.
	if d.log, err = openLog(d.dataPath, d.options, false); err != nil {
		return err
	}
	return errors.Join(d.log.Truncate(appliedIndex, 0), d.log.ReleaseSpace())
}

func (d *Directory) reclaimGarbage(stateName string) error {
	state, err := filestore.Open(d.joinPath(stateName), d.options.getStoreOptions())
	if err != nil {
		return err
	}
	defer state.Close()
	return state.ReclaimGarbage()
}

// ReadStoredIdentity returns the identity in the closed directory at path, and writes nothing.
func ReadStoredIdentity(path string, options Options) ([]byte, error) {
	fs := options.withDefaults().FS
	stored, err := readMetadata(fs, fs.PathJoin(path, dataName))
	return stored.Identity, err
}

// readClosedState calls read with the durable state that stored names.
func (d *Directory) readClosedState(stored metadata, read func(kv.Reader) error) error {
	path := d.joinPath(stored.StateName)
	if stored.Version == pebbleFormatVersion {
		return pebblestore.Read(d.options.FS, path, read)
	}
	state, err := filestore.Open(path, d.options.getStoreOptions())
	if err != nil {
		return err
	}
	defer state.Close()
	return read(state)
}

// LoadDurableIndex lets the log be truncated before the first flush. readAppliedIndex sees only the flushed state.
func (d *Directory) LoadDurableIndex(readAppliedIndex func(kv.Reader) (uint64, error)) error {
	flushed := d.state.Load()
	appliedIndex, err := readAppliedIndex(flushed)
	if err != nil {
		return fmt.Errorf("open the state: %w", err)
	}
	flushed.SetOpenedIndex(appliedIndex)
	return nil
}

// RequestFlush starts a flush of the state in the background.
func (d *Directory) RequestFlush() { d.state.Load().Buffered().RequestFlush() }

// CompactState frees the space of deleted and overwritten records, the more thoroughly the less space there is.
// Err reports a failure.
func (d *Directory) CompactState(ctx context.Context, space Space) {
	d.state.Load().Compact(ctx, space)
}

// HasUnreleasedFiles reports whether a view keeps space in use that a compaction has freed.
func (d *Directory) HasUnreleasedFiles() bool { return d.state.Load().HasUnreleasedFiles() }

// EstimateRequiredBytes is filestore.Store.EstimateRequiredBytes for the current state.
func (d *Directory) EstimateRequiredBytes(firstKeyBytes string) uint64 {
	return d.state.Load().EstimateRequiredBytes(firstKeyBytes)
}

// Space is one measurement of a data directory and its file system.
type Space = disk.Space

// MeasureFileSystem sets only TotalBytes and FreeBytes, for the file system of path.
func MeasureFileSystem(path string, options Options) Space {
	return disk.MeasureFileSystem(options.withDefaults().FS, path)
}

// GetBufferedBytes returns the size of the keys and values of the state that are not flushed yet.
func (d *Directory) GetBufferedBytes() uint64 {
	buffered := d.state.Load().Buffered()
	return buffered.UnflushedKeyBytes() + buffered.UnflushedValueBytes()
}

// MeasureSpace may be called only by the log's writer.
func (d *Directory) MeasureSpace() Space {
	// In this order, a concurrent flush is counted twice rather than not at all.
	buffered, unflushedLogBytes := d.state.Load().Buffered(), d.log.SizeBytesAfter(d.Store().DurableIndex())
	// The state stores each path several times, and a short entry can grant many shards, whose values it does not contain.
	unloggedBytes := buffered.UnflushedKeyBytes() + max(buffered.UnflushedValueBytes(), unflushedLogBytes) - unflushedLogBytes
	space := MeasureFileSystem(d.dataPath, d.options)
	space.LogBytes, space.UnflushedBytes = d.log.SizeBytes(), unflushedLogBytes+unloggedBytes
	space.CompactionBytes = d.state.Load().EstimateCompactionBytes() + unloggedBytes
	return space
}
