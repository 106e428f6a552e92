package watch

import (
	"fmt"
	"slices"
	"sort"
	"sync"
)

const (
	maxRecentBytes = 16 << 20
	maxLoadedBytes = 4 << 20
)

// recentHistory holds the newest dispatched events, without a gap.
type recentHistory struct {
	ring segmentRing
	// open follows the ring. Its lastRevision is the last dispatched revision.
	open *segment
}

func newRecentHistory(revision uint64) recentHistory {
	return recentHistory{open: &segment{afterRevision: revision, lastRevision: revision}}
}

// prepareSegment returns the segment that takes the next event, which has the given revision.
func (h *recentHistory) prepareSegment(revision uint64) *segment {
	if full := h.open; full.eventCount >= segmentEventCount && revision > full.lastRevision {
		h.open = &segment{afterRevision: full.lastRevision, lastRevision: full.lastRevision}
		h.ring.push(full, maxRecentBytes)
	}
	return h.open
}

// findCandidates returns the first segment after cursor that may match selector, if there is one,
// and the revision up to which it has searched. isCovered is false if cursor is too old.
func (h *recentHistory) findCandidates(selector Selector, cursor uint64) (encoded []byte, nextCursor uint64, isCovered bool) {
	segments := h.ring.segments
	segments = segments[sort.Search(len(segments), func(index int) bool { return segments[index].lastRevision > cursor }):]
	if cursor < h.open.afterRevision && (len(segments) == 0 || !segments[0].contains(cursor)) {
		return nil, 0, false
	}
	hash := hashSelector(selector)
	for _, candidate := range segments {
		if candidate.mayMatch(hash) {
			return candidate.encoded, candidate.lastRevision, true
		}
	}
	if h.open.mayMatch(hash) {
		encoded = h.open.encoded
	}
	return encoded, h.open.lastRevision, true
}

// persistedHistory caches reads of the stored history, so that watches that resume together on a
// recently started replica read each stored event once.
type persistedHistory struct {
	readEvents ReadEventsFunc
	mutex      sync.Mutex
	loaded     segmentRing
}

// findCandidates is recentHistory.findCandidates for one segment.
func (h *persistedHistory) findCandidates(selector Selector, cursor uint64) (encoded []byte, nextCursor uint64, err error) {
	candidate, err := h.loadSegment(cursor)
	if err != nil {
		return nil, 0, err
	}
	if candidate.mayMatch(hashSelector(selector)) {
		encoded = candidate.encoded
	}
	return encoded, candidate.lastRevision, nil
}

func (h *persistedHistory) loadSegment(cursor uint64) (*segment, error) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	for _, cached := range slices.Backward(h.loaded.segments) {
		if cached.contains(cursor) {
			return cached, nil
		}
	}
	events, lastRevision, err := h.readEvents(cursor, segmentEventCount)
	if err != nil {
		return nil, err
	}
	if lastRevision <= cursor {
		return nil, fmt.Errorf("the stored history ends at revision %d, expected events after %d", lastRevision, cursor)
	}
	loaded := &segment{afterRevision: cursor}
	var selectors []Selector
	for _, event := range events {
		selectors = appendSelectors(selectors[:0], event)
		loaded.appendEvent(event, selectors)
	}
	loaded.lastRevision = lastRevision
	h.loaded.push(loaded, maxLoadedBytes)
	return loaded, nil
}
