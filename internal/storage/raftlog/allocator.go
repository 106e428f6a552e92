package raftlog

import (
	"errors"
	"os"
	"sync"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/rookline/lockcell/internal/storage/disk"
)

const (
	// initialSegmentBytes doubles with each segment, so that a small log takes little space.
	initialSegmentBytes = 256 << 10
	// fillChunkBytes bounds the unwritten zero fill behind which a sync of the log could queue.
	fillChunkBytes = 256 << 10
	// maxRecycledSegments bounds the truncated segments that are kept for reuse.
	maxRecycledSegments = 16
	// stagingName is the name of a segment until its prologue is durable.
	stagingName = "next.new"
)

// openSegment is a segment whose file is open for writing.
type openSegment struct {
	segment
	file vfs.File
}

// allocator prepares the next segment and disposes of truncated ones, on its own goroutine.
//
// Every block of a prepared segment has been written, so syncing a record in it changes no file
// system metadata and does not wait for the journal that flushes and compactions keep busy.
type allocator struct {
	directory    segmentDirectory
	segmentBytes uint64
	worker       sync.WaitGroup

	mutex   sync.Mutex
	changed *sync.Cond
	// requestedSequence is the segment to prepare, or 0.
	requestedSequence uint64
	prepared          *openSegment
	unusedSequences   []uint64
	// failure ends the goroutine.
	failure error
}

func newAllocator(directory segmentDirectory, segmentBytes uint64) *allocator {
	a := &allocator{directory: directory, segmentBytes: segmentBytes}
	a.changed = sync.NewCond(&a.mutex)
	a.worker.Go(a.runJobs)
	return a
}

// update runs change under the mutex and wakes all waiters.
func (a *allocator) update(change func()) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	change()
	a.changed.Broadcast()
}

func (a *allocator) requestSegment(sequence uint64) {
	a.update(func() { a.requestedSequence = sequence })
}

// releaseSegment hands over a segment that no recovery can need.
func (a *allocator) releaseSegment(sequence uint64) {
	a.update(func() { a.unusedSequences = append(a.unusedSequences, sequence) })
}

// takeSegment returns the requested segment, or nil if it is not ready and mustWait is false.
func (a *allocator) takeSegment(mustWait bool) (*openSegment, error) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	for mustWait && a.prepared == nil && a.failure == nil {
		a.changed.Wait()
	}
	if a.failure != nil {
		return nil, a.failure
	}
	taken := a.prepared
	a.prepared = nil
	return taken, nil
}

func (a *allocator) getFailure() error {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	return a.failure
}

func (a *allocator) close() error {
	a.update(func() { a.failure = ErrClosed })
	a.worker.Wait()
	if a.prepared == nil {
		return nil
	}
	return a.prepared.file.Close()
}

func (a *allocator) runJobs() {
	for job := a.waitForJob(); job != nil; job = a.waitForJob() {
		if err := job(); err != nil {
			a.update(func() { a.failure = err })
		}
	}
}

// waitForJob returns nil after a failure.
func (a *allocator) waitForJob() func() error {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	for a.failure == nil && a.requestedSequence == 0 && len(a.unusedSequences) <= maxRecycledSegments {
		a.changed.Wait()
	}
	if a.failure != nil {
		return nil
	}
	sequence := a.requestedSequence
	if sequence == 0 {
		return a.removeUnused
	}
	a.requestedSequence = 0
	return func() error {
		prepared, err := a.prepareSegment(sequence)
		a.update(func() { a.prepared = prepared })
		return err
	}
}

// takeUnused returns the oldest released sequence number, or 0.
func (a *allocator) takeUnused() (sequence uint64) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	if len(a.unusedSequences) > 0 {
		sequence, a.unusedSequences = a.unusedSequences[0], a.unusedSequences[1:]
	}
	return sequence
}

// removeUnused deletes the oldest released segment, if there is one.
func (a *allocator) removeUnused() error {
	if sequence := a.takeUnused(); sequence != 0 {
		return a.directory.fs.Remove(a.directory.getPath(sequence))
	}
	return nil
}

func (a *allocator) computeSize(sequence uint64) uint64 {
	const maxDoublings = 32
	space := disk.MeasureFileSystem(a.directory.fs, a.directory.path)
	return min(a.segmentBytes, initialSegmentBytes<<min(sequence-1, maxDoublings), space.MaxNextSegmentBytes())
}

// prepareSegment durably creates a segment without records.
func (a *allocator) prepareSegment(sequence uint64) (*openSegment, error) {
	fs := a.directory.fs
	stagingPath := fs.PathJoin(a.directory.path, stagingName)
	prepared := &openSegment{segment: newSegment(sequence, a.computeSize(sequence))}
	isRecycled, err := a.recycleSegment(stagingPath, prepared.sizeBytes)
	if err != nil {
		return nil, err
	}
	file, err := fs.OpenReadWrite(stagingPath, vfs.WriteCategoryUnspecified)
	if err != nil {
		return nil, err
	}
	if err := errors.Join(a.initializeFile(file, prepared.segment, isRecycled), file.Close()); err != nil {
		return nil, errors.Join(err, fs.Remove(stagingPath))
	}
	if err := fs.Rename(stagingPath, a.directory.getPath(sequence)); err != nil {
		return nil, err
	}
	if err := disk.SyncDirectory(fs, a.directory.path); err != nil {
		return nil, err
	}
	prepared.file, err = fs.OpenReadWrite(a.directory.getPath(sequence), vfs.WriteCategoryUnspecified)
	if err != nil {
		return nil, err
	}
	prepared.prefetchPages()
	return prepared, nil
}

// prefetchPages is a hint. A write to a part of a page that is not cached waits for a disk read.
func (s *openSegment) prefetchPages() {
	for offset := int64(0); offset < int64(s.sizeBytes); offset += fillChunkBytes {
		_ = s.file.Prefetch(offset, fillChunkBytes)
	}
}

// recycleSegment moves an unused segment of at least sizeBytes to stagingPath, if there is one, and
// otherwise leaves no file there.
func (a *allocator) recycleSegment(stagingPath string, sizeBytes uint64) (isRecycled bool, err error) {
	fs := a.directory.fs
	for sequence := a.takeUnused(); sequence != 0; sequence = a.takeUnused() {
		path := a.directory.getPath(sequence)
		status, err := fs.Stat(path)
		if err != nil {
			return false, err
		}
		if uint64(status.Size()) >= sizeBytes {
			return true, fs.Rename(path, stagingPath)
		}
		if err := fs.Remove(path); err != nil {
			return false, err
		}
	}
	if err := fs.Remove(stagingPath); !errors.Is(err, os.ErrNotExist) {
		return false, err
	}
	return false, nil
}

func (a *allocator) initializeFile(file vfs.File, created segment, isRecycled bool) error {
	if !isRecycled {
		if err := a.fillWithZeros(file, int64(created.sizeBytes)); err != nil {
			return err
		}
	}
	if _, err := file.WriteAt(created.encodePrologue(), 0); err != nil {
		return err
	}
	return file.Sync()
}

func (a *allocator) fillWithZeros(file vfs.File, sizeBytes int64) error {
	zeros := make([]byte, min(fillChunkBytes, sizeBytes))
	for offset := int64(0); offset < sizeBytes; offset += fillChunkBytes {
		if err := a.getFailure(); err != nil {
			return err
		}
		if offset > 0 {
			if _, err := file.SyncTo(offset); err != nil {
				return err
			}
		}
		if _, err := file.WriteAt(zeros[:min(fillChunkBytes, sizeBytes-offset)], offset); err != nil {
			return err
		}
	}
	return nil
}
