package files

import (
	"cmp"
	"errors"
	"slices"
	"sort"
	"strings"
	"sync"

	"github.com/rookline/lockcell/internal/core/state/codec"
	"github.com/rookline/lockcell/internal/core/state/eventrecord"
	"github.com/rookline/lockcell/internal/protocol/wire"
	"github.com/rookline/lockcell/internal/storage/kv"
)

const (
	// MaxChangeIndexBytes bounds the memory of a changeIndex.
	MaxChangeIndexBytes = 16 << 20
	// SegmentChangeCount seals a segment, after the history record in which it reaches that many changes.
	SegmentChangeCount = 1024
	// maxHistoryLoadBytes ends one load, during which other reads of the index wait.
	maxHistoryLoadBytes = 128 << 10
	// These estimate memory beyond the bytes of paths.
	changeOverheadBytes  = 48
	segmentOverheadBytes = 4 << 10
)

// errRevisionGap reports revisions without events. A cold start skips them, and lost entries may have issued them.
var errRevisionGap = errors.New("the watch history skips revisions")

type fileChange struct {
	path       string
	revision   uint64
	isDeletion bool
}

// changeSegment holds the file changes of the revisions in (afterRevision, lastRevision].
type changeSegment struct {
	afterRevision, lastRevision uint64
	// changes is ordered by revision until the segment is sealed, and then by path.
	changes   []fileChange
	sizeBytes int
	lastUse   uint64
}

// changeIndex finds the changes of one subtree without reading those of the whole cell. It is a cache of the
// stored watch history that reads fill, so it costs Apply nothing, and all mirrors of a replica decode
// each event once.
type changeIndex struct {
	mutex sync.Mutex
	// segments are ordered by revision and do not overlap.
	segments  []*changeSegment
	sizeBytes int
	useCount  uint64
}

// changeBatch holds the changes of a subtree up to lastRevision, in revision order.
type changeBatch struct {
	changes      []fileChange
	lastRevision uint64
	// loadedBytes is the size of the history records that were read for it.
	loadedBytes int
}

// findChanges returns the changes at and below path for at least one revision in (afterRevision, viewRevision].
// view must retain the history of that range.
func (x *changeIndex) findChanges(
	view kv.Reader, path string, afterRevision, viewRevision uint64,
) (batch changeBatch, err error) {
	x.mutex.Lock()
	defer x.mutex.Unlock()
	index := sort.Search(len(x.segments),
		func(index int) bool { return x.segments[index].lastRevision > afterRevision })
	if index == len(x.segments) || x.segments[index].afterRevision > afterRevision {
		endRevision := viewRevision
		if index < len(x.segments) {
			endRevision = min(endRevision, x.segments[index].afterRevision)
		}
		batch, err = loadChanges(view, afterRevision, endRevision)
		if err != nil {
			return changeBatch{}, err
		}
		index = x.insertChanges(index, afterRevision, batch)
	}
	segment := x.segments[index]
	x.useCount++
	segment.lastUse = x.useCount
	x.evictSegments()
	batch.lastRevision = min(segment.lastRevision, viewRevision)
	batch.changes = segment.selectChanges(path, afterRevision, viewRevision)
	return batch, nil
}

// loadChanges reads the changes of all files, for at least one revision in (afterRevision, endRevision].
func loadChanges(view kv.Reader, afterRevision, endRevision uint64) (changeBatch, error) {
	batch := changeBatch{lastRevision: afterRevision}
	lower, upper := codec.BuildNumberKey(nil, codec.KindWatchHistory, afterRevision+1),
		[]byte{codec.KindWatchHistory + 1}
	err := kv.ScanRange(view, lower, upper, func(key, value []byte) (bool, error) {
		record, err := eventrecord.Parse(key, value)
		if err != nil {
			return false, err
		}
		batch.loadedBytes += len(key)
		for event := range record.IterateEvents() {
			if event.Revision > min(endRevision, batch.lastRevision+1) {
				return false, nil
			}
			batch.loadedBytes += len(event.Directory) + int(event.EndOffset-event.Offset)
			batch.lastRevision = max(batch.lastRevision, event.Revision)
			if event.Revision > afterRevision && !event.IsLockEvent() {
				batch.changes = append(batch.changes,
					fileChange{event.GetPath(), event.Revision, event.Type == wire.Event_FILE_DELETED})
			}
		}
		return batch.lastRevision < endRevision && len(batch.changes) < SegmentChangeCount &&
			batch.loadedBytes < maxHistoryLoadBytes, nil
	})
	if err == nil && batch.lastRevision == afterRevision {
		err = errRevisionGap
	}
	return batch, err
}

// insertChanges adds batch before the segment at index, and returns the index of the segment that holds it.
func (x *changeIndex) insertChanges(index int, afterRevision uint64, batch changeBatch) int {
	addedBytes := 0
	if index > 0 && x.segments[index-1].lastRevision == afterRevision && !x.segments[index-1].isSealed() {
		index--
	} else {
		x.segments = slices.Insert(x.segments, index, &changeSegment{afterRevision: afterRevision})
		addedBytes = segmentOverheadBytes
	}
	for _, change := range batch.changes {
		addedBytes += changeOverheadBytes + len(change.path)
	}
	segment := x.segments[index]
	segment.changes, segment.lastRevision = append(segment.changes, batch.changes...), batch.lastRevision
	segment.sizeBytes += addedBytes
	x.sizeBytes += addedBytes
	if segment.isSealed() {
		slices.SortFunc(segment.changes, func(a, b fileChange) int { return strings.Compare(a.path, b.path) })
	}
	return index
}

// evictSegments removes the least recently used segments beyond MaxChangeIndexBytes.
func (x *changeIndex) evictSegments() {
	for x.sizeBytes > MaxChangeIndexBytes && len(x.segments) > 1 {
		evicted := slices.MinFunc(x.segments,
			func(a, b *changeSegment) int { return cmp.Compare(a.lastUse, b.lastUse) })
		x.segments = slices.DeleteFunc(x.segments, func(segment *changeSegment) bool { return segment == evicted })
		x.sizeBytes -= evicted.sizeBytes
	}
}

func (s *changeSegment) isSealed() bool { return len(s.changes) >= SegmentChangeCount }

// selectChanges returns a copy of the changes at and below path in (afterRevision, lastRevision], in revision order.
func (s *changeSegment) selectChanges(path string, afterRevision, lastRevision uint64) (selected []fileChange) {
	candidates, prefix := s.changes, wire.GetChildPrefix(path)
	if s.isSealed() {
		candidates = candidates[sort.Search(len(candidates),
			func(index int) bool { return candidates[index].path >= path }):]
		candidates = candidates[:sort.Search(len(candidates), func(index int) bool {
			return candidates[index].path > prefix && !strings.HasPrefix(candidates[index].path, prefix)
		})]
	}
	for _, change := range candidates {
		if afterRevision < change.revision && change.revision <= lastRevision &&
			(change.path == path || strings.HasPrefix(change.path, prefix)) {
			selected = append(selected, change)
		}
	}
	slices.SortFunc(selected, func(a, b fileChange) int {
		return cmp.Or(cmp.Compare(a.revision, b.revision), strings.Compare(a.path, b.path))
	})
	return selected
}

// DescribeChangeIndex returns the memory of the cached changes, and the revision after which they begin.
func (t *TreeReader) DescribeChangeIndex() (sizeBytes int, afterRevision uint64) {
	t.changes.mutex.Lock()
	defer t.changes.mutex.Unlock()
	if len(t.changes.segments) == 0 {
		return 0, 0
	}
	return t.changes.sizeBytes, t.changes.segments[0].afterRevision
}
