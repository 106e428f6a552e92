package raftlog

import (
	"errors"
	"math"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/rookline/lockcell/internal/storage/disk"
)

// checkpointReadBytes holds the prologue and the checkpoint of a segment, unless the log has
// thousands of terms.
const checkpointReadBytes = 16 << 10

// checkpoint is the payload of a kindCheckpoint record.
type checkpoint struct {
	summary
	oldestSequence  uint64
	previousExtents []extent
}

func (d *decoder) readCheckpoint(kind recordKind, sequence uint64) (result checkpoint) {
	if kind == kindCheckpointWithVoteMetadata {
		result.voteMetadata = slices.Clone(d.readBytes())
	}
	result.hardState, result.lastIndex, result.runs = d.readHardState(), d.readInteger(), d.readRuns()
	result.oldestSequence = d.readInteger()
	for d.hasData() {
		result.previousExtents = append(result.previousExtents,
			extent{
				firstIndex: d.readInteger(), sequence: sequence - 1, offset: d.readInteger(), length: d.readInteger(),
			})
	}
	return result
}

// replay is the result of applying all valid records of one segment to its checkpoint.
type replay struct {
	segment
	checkpoint
	extents  extentList
	isSealed bool

	content []byte
	// syncedBytes is the prefix of content that a record reports as durable. The valid records end at
	// validBytes, and the headers of a torn tail at tornBytes.
	syncedBytes, validBytes, tornBytes uint64
}

func (r *replay) hasRecords() bool { return r.validBytes > prologueBytes }

// replaySegment applies the records up to the first invalid one. That record is corrupt if a later
// one was written after it had been synced; otherwise it starts a torn tail.
func (d segmentDirectory) replaySegment(sequence uint64) (*replay, error) {
	found, content, err := d.readSegment(sequence, math.MaxUint64)
	if err != nil {
		return nil, err
	}
	r := &replay{segment: found, content: content, syncedBytes: prologueBytes, validBytes: prologueBytes}
	for {
		parsed, isValid := r.salt.parseRecord(content[r.validBytes:], r.validBytes)
		if !isValid {
			break
		}
		if !r.applyRecord(parsed) {
			return nil, d.newRecordError(sequence, r.validBytes)
		}
		r.syncedBytes, r.validBytes = parsed.syncedBytes, r.validBytes+parsed.getSize()
	}
	r.tornBytes = r.validBytes
	for offset := range r.salt.findHeaders(content, r.validBytes) {
		if later, isValid := r.salt.parseRecord(content[offset:], offset); isValid && later.syncedBytes > r.validBytes {
			return nil, d.newRecordError(sequence, r.validBytes)
		}
		r.tornBytes = offset + saltBytes
	}
	return r, nil
}

// applyRecord applies the record at validBytes, and reports whether it can follow the earlier ones.
func (r *replay) applyRecord(parsed record) bool {
	if r.isSealed || r.hasRecords() == parsed.kind.isCheckpoint() || parsed.syncedBytes > r.validBytes {
		return false
	}
	payload := decoder{data: parsed.payload}
	switch parsed.kind {
	case kindCheckpoint, kindCheckpointWithVoteMetadata:
		r.checkpoint = payload.readCheckpoint(parsed.kind, r.sequence)
	case kindVoteMetadata:
		r.voteMetadata = slices.Clone(payload.readBytes())
	case kindAppend:
		r.applyAppendRecord(&payload, parsed.getSize())
	case kindReset:
		r.summary = r.withoutEntries(payload.readInteger(), payload.readInteger())
		r.extents, r.oldestSequence = nil, r.sequence
	case kindTruncate:
		index := payload.readInteger()
		if _, err := r.getTerm(index); err != nil {
			return false
		}
		r.dropPrefix(index)
		r.extents.dropUnused(&r.summary)
		r.oldestSequence = payload.readInteger()
	case kindSeal:
		r.isSealed = true
	case kindMarker:
	default:
		return false
	}
	return !payload.isInvalid
}

func (r *replay) applyAppendRecord(payload *decoder, recordBytes uint64) {
	r.hardState = payload.readHardState()
	for isFirst := true; payload.hasData(); isFirst = false {
		entry := payload.readEntry()
		if r.checkRange(entry.index, entry.index) != nil {
			payload.invalidate()
			return
		}
		if isFirst {
			location := extent{firstIndex: entry.index, sequence: r.sequence, offset: r.validBytes, length: recordBytes}
			r.extents.addRecord(location, entry.index <= r.lastIndex)
		}
		r.addEntry(entry.index, entry.term)
	}
}

// findTail replays the newest segment that has records, and its successor if that exists. Up to two
// segments without records follow it: an active one that was never synced, and the one prepared next.
func (d segmentDirectory) findTail(newestSequence uint64) (tail, successor *replay, err error) {
	for sequence := newestSequence; sequence > 0 && sequence+2 >= newestSequence; sequence-- {
		successor = tail
		if tail, err = d.replaySegment(sequence); err != nil {
			return nil, nil, err
		}
		switch {
		case !tail.hasRecords():
		case tail.isSealed && successor == nil:
			return nil, nil, disk.NewCorruptionError("%s is missing", d.getPath(sequence+1))
		case !tail.isSealed && sequence+2 == newestSequence:
			return nil, nil, d.newRecordError(sequence, tail.validBytes)
		default:
			return tail, successor, nil
		}
	}
	return nil, nil, d.newRecordError(tail.sequence, prologueBytes)
}

func (d segmentDirectory) readCheckpoint(sequence uint64) (segment, checkpoint, error) {
	for _, maxBytes := range []uint64{checkpointReadBytes, math.MaxUint64} {
		found, content, err := d.readSegment(sequence, maxBytes)
		if err != nil {
			return segment{}, checkpoint{}, err
		}
		if parsed, isValid := found.salt.parseRecord(content[prologueBytes:], prologueBytes); isValid &&
			parsed.kind.isCheckpoint() {
			payload := decoder{data: parsed.payload}
			if result := payload.readCheckpoint(parsed.kind, sequence); !payload.isInvalid {
				return found, result, nil
			}
		}
	}
	return segment{}, checkpoint{}, d.newRecordError(sequence, prologueBytes)
}

// repairSegment opens a replayed segment for writing, and makes it durable without its torn tail.
//
// The torn tail is erased, because a new record could end exactly where an old one begins. Records
// that may be unsynced are written again, because after a failed sync Linux keeps their pages
// readable but no longer considers them dirty.
func (d segmentDirectory) repairSegment(r *replay) (*openSegment, error) {
	file, err := d.fs.OpenReadWrite(d.getPath(r.sequence), vfs.WriteCategoryUnspecified)
	if err != nil {
		return nil, err
	}
	clear(r.content[r.validBytes:r.tornBytes])
	if r.syncedBytes < r.tornBytes {
		if _, err = file.WriteAt(r.content[r.syncedBytes:r.tornBytes], int64(r.syncedBytes)); err == nil {
			err = file.SyncData()
		}
	}
	if err != nil {
		return nil, errors.Join(err, file.Close())
	}
	return &openSegment{segment: r.segment, file: file}, nil
}

func (b *segmentBackend) recoverLog() (summary, error) {
	sequences, err := b.directory.listSequences(segmentSuffix)
	if err != nil {
		return summary{}, err
	}
	if len(sequences) == 0 {
		return summary{}, disk.NewCorruptionError("%s has no segments", b.directory.path)
	}
	tail, successor, err := b.directory.findTail(sequences[len(sequences)-1])
	if err != nil {
		return summary{}, err
	}
	hasDropped, err := b.directory.applyDroppedSegments(tail)
	if err != nil {
		return summary{}, err
	}
	if err := b.loadIndex(tail); err != nil {
		return summary{}, err
	}
	if err := b.resumeWriting(tail, successor); err != nil {
		return summary{}, err
	}
	for _, sequence := range sequences {
		if sequence < b.oldestSequence {
			b.allocator.releaseSegment(sequence)
		}
	}
	if hasDropped {
		if err := b.recordDroppedSegments(&tail.summary); err != nil {
			return summary{}, err
		}
	}
	if successor == nil {
		b.allocator.requestSegment(tail.sequence + 1)
	}
	return tail.summary, nil
}

// loadIndex collects the segments and extents of the log from the checkpoints up to tail.
func (b *segmentBackend) loadIndex(tail *replay) error {
	b.oldestSequence = tail.oldestSequence
	var extents []extent
	for sequence := tail.oldestSequence; sequence < tail.sequence; sequence++ {
		found, stored, err := b.directory.readCheckpoint(sequence)
		if err != nil {
			return err
		}
		b.segments, extents = append(b.segments, found), append(extents, stored.previousExtents...)
	}
	b.segments = append(b.segments, tail.segment)
	for _, located := range slices.Concat(extents, tail.previousExtents, tail.extents) {
		if located.sequence >= b.oldestSequence {
			b.extents.addExtent(located)
		}
	}
	b.extents.dropUnused(&tail.summary)
	return nil
}

func (b *segmentBackend) resumeWriting(tail, successor *replay) (err error) {
	// A killed process may have renamed successor without syncing the directory.
	if err := disk.SyncDirectory(b.directory.fs, b.directory.path); err != nil {
		return err
	}
	b.active, err = b.directory.repairSegment(tail)
	if err != nil {
		return err
	}
	b.writtenBytes, b.syncedBytes = tail.validBytes, tail.validBytes
	if successor == nil {
		return nil
	}
	next, err := b.directory.repairSegment(successor)
	if err != nil {
		return err
	}
	if tail.isSealed {
		return errors.Join(b.active.file.Close(), b.activateSegment(next, &tail.summary))
	}
	b.allocator.update(func() { b.allocator.prepared = next })
	return nil
}
