package raftlog

import (
	"errors"
	"slices"

	"github.com/rookline/lockcell/internal/storage/disk"
	"github.com/rookline/lockcell/internal/storage/kv"
)

// droppedSuffix replaces segmentSuffix to state that a segment and all earlier ones were dropped on purpose.
const droppedSuffix = ".dropped"

// DropSegments deletes old segments of the closed log at path that hold no entry after appliedIndex. Unlike Truncate
// it writes to no file, so it works on a full disk: it records the truncation by renaming the last of them. The next
// OpenSegments replaces that file with a record.
func DropSegments(path string, options Options, appliedIndex uint64) error {
	d := segmentDirectory{fs: options.withDefaults().FS, path: path}
	sequences, err := d.listSequences(segmentSuffix)
	if err != nil {
		return err
	}
	firstKept, err := d.findFirstNeeded(sequences, appliedIndex)
	if err != nil {
		return err
	}
	if slices.Contains(sequences, firstKept-1) {
		if err := d.fs.Rename(d.getPath(firstKept-1), d.buildPath(firstKept-1, droppedSuffix)); err != nil {
			return err
		}
	}
	dropped, err := d.listSequences(droppedSuffix)
	if len(dropped) == 0 {
		return err
	}
	if err := disk.SyncDirectory(d.fs, path); err != nil {
		return err
	}
	lastDropped := slices.Max(dropped)
	return errors.Join(d.removeFilesBefore(lastDropped, segmentSuffix), d.removeFilesBefore(lastDropped, droppedSuffix))
}

// findFirstNeeded returns the newest durable segment before which no entry follows appliedIndex, or 1.
func (d segmentDirectory) findFirstNeeded(sequences []uint64, appliedIndex uint64) (uint64, error) {
	// A segment is synced before its successor gets a checkpoint.
	isDurable := false
	for _, sequence := range slices.Backward(sequences) {
		_, stored, err := d.readCheckpoint(sequence)
		switch {
		case !isDurable && errors.Is(err, kv.ErrCorrupt): // It was prepared and never used.
		case err != nil:
			return 0, err
		case isDurable && stored.lastIndex <= appliedIndex:
			return sequence, nil
		default:
			isDurable = true
		}
	}
	return 1, nil
}

func (d segmentDirectory) removeFilesBefore(endSequence uint64, suffix string) error {
	sequences, err := d.listSequences(suffix)
	for _, sequence := range sequences {
		if sequence < endSequence {
			err = errors.Join(err, d.fs.Remove(d.buildPath(sequence, suffix)))
		}
	}
	return err
}

// applyDroppedSegments removes from tail what DropSegments has deleted, and reports whether it has run.
func (d segmentDirectory) applyDroppedSegments(tail *replay) (hasDropped bool, err error) {
	dropped, err := d.listSequences(droppedSuffix)
	if len(dropped) == 0 {
		return false, err
	}
	if firstKept := slices.Max(dropped) + 1; firstKept > tail.oldestSequence {
		_, stored, err := d.readCheckpoint(firstKept)
		if err != nil {
			return false, err
		}
		tail.oldestSequence = firstKept
		tail.dropPrefix(max(min(stored.lastIndex, tail.lastIndex), tail.getFirstIndex()-1))
	}
	return true, nil
}

// recordDroppedSegments replaces the file that DropSegments left with a truncation record.
func (b *segmentBackend) recordDroppedSegments(current *summary) error {
	if err := b.truncate(current); err != nil {
		return err
	}
	if err := b.sync(); err != nil {
		return err
	}
	return b.directory.removeFilesBefore(b.oldestSequence, droppedSuffix)
}
