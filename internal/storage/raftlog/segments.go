package raftlog

import (
	"errors"
	"fmt"
	"math"
	"sync"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/rookline/lockcell/internal/storage/disk"
)

// maxRetainedBufferBytes bounds the encoding buffer that is kept between writes.
const maxRetainedBufferBytes = 8 << 20

// segmentBackend keeps a log as a sequence of records in preallocated files. Records are only ever
// added: an overwrite, a reset and a truncation are records too. Each segment starts with a
// checkpoint, so recovery replays only the newest one.
type segmentBackend struct {
	directory segmentDirectory
	allocator *allocator

	active       *openSegment
	writtenBytes uint64
	syncedBytes  uint64
	buffer       []byte
	// unwrittenState, unless it is nil, is a hard state that is written with the next record or sync.
	unwrittenState *hardState
	// oldestSequence is the oldest segment that the written records need.
	oldestSequence uint64

	// mutex guards changes of the following fields, and their use by readEntries.
	mutex sync.RWMutex
	// segments runs from the oldest segment that the synced records need to the active one.
	segments []segment
	extents  extentList
}

// OpenSegments opens the log in the segment files at path, which the caller has locked. Everything
// that it recovers is durable when it returns.
func OpenSegments(path string, options Options) (Log, error) {
	options = options.withDefaults()
	directory := segmentDirectory{fs: options.FS, path: path}
	b := &segmentBackend{directory: directory, allocator: newAllocator(directory, options.SegmentBytes)}
	load := b.recoverLog
	if options.Create {
		load = b.createLog
	}
	current, err := load()
	if err != nil {
		_ = b.close(true)
		return nil, fmt.Errorf("open raft log: %w", err)
	}
	return newDiskLog(b, current, options), nil
}

func (b *segmentBackend) createLog() (summary, error) {
	empty := summary{}.withoutEntries(0, 0)
	if err := b.directory.fs.MkdirAll(b.directory.path, disk.DirectoryMode); err != nil {
		return empty, err
	}
	first, err := b.allocator.prepareSegment(1)
	if err != nil {
		return empty, err
	}
	b.oldestSequence = first.sequence
	if err := b.activateSegment(first, &empty); err != nil {
		return empty, err
	}
	return empty, b.sync()
}

// activateSegment makes next the active segment and writes its checkpoint of current.
func (b *segmentBackend) activateSegment(next *openSegment, current *summary) error {
	b.active, b.writtenBytes, b.syncedBytes = next, prologueBytes, prologueBytes
	b.mutex.Lock()
	b.segments = append(b.segments, next.segment)
	b.mutex.Unlock()
	b.allocator.requestSegment(next.sequence + 1)

	encoded := startRecord(b.buffer, kindCheckpoint)
	if len(current.voteMetadata) > 0 {
		encoded = appendBytes(startRecord(b.buffer, kindCheckpointWithVoteMetadata), current.voteMetadata)
	}
	encoded = appendHardState(encoded, current.hardState)
	encoded = appendRuns(appendIntegers(encoded, current.lastIndex), current.runs)
	encoded = appendIntegers(encoded, b.oldestSequence)
	for _, located := range b.extents {
		if located.sequence == next.sequence-1 {
			encoded = appendIntegers(encoded, located.firstIndex, located.offset, located.length)
		}
	}
	return b.writeRecord(encoded)
}

func (b *segmentBackend) writeRecord(encoded []byte) error {
	if uint64(len(encoded)) > math.MaxUint32 {
		return fmt.Errorf("record of %d bytes is too large", len(encoded))
	}
	b.active.salt.finishRecord(encoded, b.writtenBytes, b.syncedBytes)
	_, err := b.active.file.WriteAt(encoded, int64(b.writtenBytes))
	b.writtenBytes += uint64(len(encoded))
	if cap(encoded) <= maxRetainedBufferBytes {
		b.buffer = encoded
	}
	return err
}

func (b *segmentBackend) appendEntries(next *summary, entries []*raftpb.Entry, isOverwrite bool) error {
	b.unwrittenState = nil
	if len(entries) == 0 {
		b.unwrittenState = new(next.hardState)
		return nil
	}
	encoded := appendHardState(startRecord(b.buffer, kindAppend), next.hardState)
	for _, entry := range entries {
		encoded = appendEntry(encoded, entry)
	}
	location := extent{sequence: b.active.sequence, offset: b.writtenBytes, length: uint64(len(encoded))}
	if err := b.writeRecord(encoded); err != nil {
		return err
	}
	location.firstIndex = entries[0].GetIndex()
	b.mutex.Lock()
	b.extents.addRecord(location, isOverwrite)
	b.mutex.Unlock()
	return b.maybeRotate(next)
}

func (b *segmentBackend) writeHardState() error {
	state := b.unwrittenState
	b.unwrittenState = nil
	if state == nil {
		return nil
	}
	return b.writeRecord(appendHardState(startRecord(b.buffer, kindAppend), *state))
}

func (b *segmentBackend) writeVoteMetadata(metadata []byte) error {
	if err := b.writeHardState(); err != nil {
		return err
	}
	return b.writeRecord(appendBytes(startRecord(b.buffer, kindVoteMetadata), metadata))
}

// maybeRotate changes to the next segment when the active one is nearly full. While the next one is
// not ready, the active file grows, which makes syncs slower but does not stall them.
func (b *segmentBackend) maybeRotate(current *summary) error {
	if b.writtenBytes < b.active.sizeBytes-b.active.sizeBytes/16 {
		return nil
	}
	next, err := b.allocator.takeSegment(b.writtenBytes >= 2*b.allocator.segmentBytes)
	if next == nil {
		return err
	}
	// The sync ensures that only the newest segment can have a torn tail.
	if err = b.writeRecord(startRecord(b.buffer, kindSeal)); err == nil {
		err = b.sync()
	}
	if err != nil {
		return errors.Join(err, next.file.Close())
	}
	return errors.Join(b.active.file.Close(), b.activateSegment(next, current))
}

func (b *segmentBackend) sync() error {
	if err := b.writeHardState(); err != nil {
		return err
	}
	if b.syncedBytes < b.writtenBytes {
		if err := b.active.file.SyncData(); err != nil {
			return err
		}
		b.syncedBytes = b.writtenBytes
	}
	for b.segments[0].sequence < b.oldestSequence {
		b.allocator.releaseSegment(b.segments[0].sequence)
		b.mutex.Lock()
		b.segments = b.segments[1:]
		b.mutex.Unlock()
	}
	return b.allocator.getFailure()
}

func (b *segmentBackend) reset(next *summary) error {
	b.dropUnused(next)
	if err := b.writeHardState(); err != nil {
		return err
	}
	return b.writeRecord(appendIntegers(startRecord(b.buffer, kindReset), next.lastIndex, next.getLastTerm()))
}

// truncate leaves the files to the next sync: recovery needs them until this record is durable.
func (b *segmentBackend) truncate(next *summary) error {
	b.dropUnused(next)
	if err := b.writeHardState(); err != nil {
		return err
	}
	return b.writeRecord(appendIntegers(startRecord(b.buffer, kindTruncate), next.getFirstIndex()-1, b.oldestSequence))
}

func (b *segmentBackend) dropUnused(next *summary) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	b.extents.dropUnused(next)
	b.oldestSequence = b.active.sequence
	if len(b.extents) > 0 {
		b.oldestSequence = b.extents[0].sequence
	}
}

func (b *segmentBackend) findRetainedIndex(retainBytes uint64) uint64 {
	return b.extents.findRetainedIndex(retainBytes)
}

func (b *segmentBackend) getSizeBytes(firstIndex uint64) uint64 {
	if len(b.extents) == 0 {
		return 0
	}
	return b.extents.getEndBytes() - b.extents[max(0, b.extents.findIndex(firstIndex))].precedingBytes
}

// removeUnusedFiles leaves those beyond maxRecycledSegments to the allocator's goroutine.
func (b *segmentBackend) removeUnusedFiles() (err error) {
	for range maxRecycledSegments {
		err = errors.Join(err, b.allocator.removeUnused())
	}
	return err
}

func (b *segmentBackend) readEntries(low, high uint64, result *collector) error {
	b.mutex.RLock()
	position := b.extents.findIndex(low)
	if position < 0 {
		b.mutex.RUnlock()
		return disk.NewCorruptionError("no segment holds entry %d", low)
	}
	location := b.extents[position]
	if position+1 < len(b.extents) {
		high = min(high, b.extents[position+1].firstIndex)
	}
	source := b.segments[location.sequence-b.segments[0].sequence]
	b.mutex.RUnlock()

	content, _, err := b.directory.readRange(source.sequence, location.offset, location.length)
	if err != nil {
		return err
	}
	for offset := location.offset; low < high && !result.isFull(); {
		parsed, isValid := source.salt.parseRecord(content[offset-location.offset:], offset)
		if !isValid {
			return b.directory.newRecordError(source.sequence, offset)
		}
		offset += parsed.getSize()
		if parsed.kind == kindAppend {
			low = collectEntries(parsed.payload, low, high, result)
		}
	}
	return nil
}

// collectEntries adds the entries of an append record that are in [low, high) to result, and returns
// the next index to read.
func collectEntries(payload []byte, low, high uint64, result *collector) uint64 {
	input := decoder{data: payload}
	input.readHardState()
	for input.hasData() && low < high && !result.isFull() {
		if entry := input.readEntry(); entry.index == low && result.addEntry(entry.toProto()) {
			low++
		}
	}
	return low
}

// close writes a marker, from which recovery learns that the last synced records are no torn tail.
func (b *segmentBackend) close(hasFailed bool) error {
	err := b.allocator.close()
	if !hasFailed {
		err = errors.Join(err, b.writeHardState(), b.writeRecord(startRecord(b.buffer, kindMarker)))
	}
	if b.active != nil {
		err = errors.Join(err, b.active.file.Close())
	}
	return err
}
