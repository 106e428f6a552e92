// Package watch keeps events in memory, and finds those of a watch after its cursor.
package watch

import (
	"slices"
	"sort"

	"github.com/rookline/lockcell/internal/protocol/wire"
)

const (
	// segmentEventCount is the number of events after which a segment ends at the next revision boundary.
	segmentEventCount  = 512
	filterBitCount     = 32 * segmentEventCount
	filterProbeCount   = 4
	maxRingBytes       = 16 << 20
	eventOverheadBytes = 160
)

// segment holds the events of the revisions in (afterRevision, lastRevision].
type segment struct {
	events []*wire.Event
	// pathHashes has the hash of each event's own selector. One revision can wake a thousand watches, each of which
	// then searches all of its events.
	pathHashes                  []uint64
	afterRevision, lastRevision uint64
	sizeBytes                   int
	// filter is a Bloom filter of the selectors that match. It lets a resuming watch skip the segment, which
	// matters when a replica fails and all of its watches resume elsewhere at once.
	filter [filterBitCount / 64]uint64
}

func (s *segment) contains(cursor uint64) bool {
	return s.afterRevision <= cursor && cursor < s.lastRevision
}

func (s *segment) mayMatch(hash uint64) bool {
	for range filterProbeCount {
		if s.filter[hash%filterBitCount/64]&(1<<(hash%64)) == 0 {
			return false
		}
		hash /= filterBitCount
	}
	return true
}

// selectEvents takes the hash of selector.
func (s *segment) selectEvents(selector Selector, hash, cursor uint64) (events []*wire.Event) {
	firstIndex := sort.Search(len(s.events), func(index int) bool { return s.events[index].Revision > cursor })
	for offset, pathHash := range s.pathHashes[firstIndex:] {
		if (selector.Recursive || pathHash == hash) && selector.matchesEvent(s.events[firstIndex+offset]) {
			events = append(events, s.events[firstIndex+offset])
		}
	}
	return events
}

// ring keeps the newest complete segments within maxRingBytes.
type ring struct {
	segments  []*segment
	sizeBytes int
}

func (r *ring) push(s segment) {
	for _, event := range s.events {
		s.sizeBytes += eventOverheadBytes + event.SizeVT()
		for selector := range ListSelectors(event) {
			hash := selector.computeHash()
			for range filterProbeCount {
				s.filter[hash%filterBitCount/64] |= 1 << (hash % 64)
				hash /= filterBitCount
			}
		}
	}
	s.sizeBytes += filterBitCount / 8
	r.sizeBytes += s.sizeBytes
	for ; r.sizeBytes > maxRingBytes && len(r.segments) > 0; r.segments = slices.Delete(r.segments, 0, 1) {
		r.sizeBytes -= r.segments[0].sizeBytes
	}
	r.segments = append(r.segments, &s)
}

// appendEvents extends open up to revision, and moves it to r whenever it is full.
func (r *ring) appendEvents(open *segment, events []*wire.Event, revision uint64) {
	for _, event := range events {
		if last := open.lastRevision; len(open.events) >= segmentEventCount && event.Revision > last {
			r.push(*open)
			*open = segment{afterRevision: last}
		}
		open.events, open.lastRevision = append(open.events, event), event.Revision
		open.pathHashes = append(open.pathHashes, Selector{Path: event.Path, Locks: event.IsLockEvent()}.computeHash())
	}
	open.lastRevision = revision
}

// History holds the newest events, without a gap. It also caches reads of the stored history, so that watches that
// resume together on a recently started replica share them. It retains the events, which must not change.
type History struct {
	recent, stored ring
	// open follows recent, and has no filter.
	open segment
}

// GetRevision returns the revision of the last Append or Reset.
func (h *History) GetRevision() uint64 { return h.open.lastRevision }

// Reset says that the state has moved to revision, in either direction, without its events.
func (h *History) Reset(revision uint64) {
	*h = History{open: segment{afterRevision: revision, lastRevision: revision}}
}

// Append adds all events after GetRevision, up to revision.
func (h *History) Append(events []*wire.Event, revision uint64) {
	h.recent.appendEvents(&h.open, events, revision)
}

// AddStored caches the events of the revisions in (afterRevision, lastRevision], and ignores later ones.
func (h *History) AddStored(events []*wire.Event, afterRevision, lastRevision uint64) {
	events = slices.DeleteFunc(events, func(event *wire.Event) bool { return event.Revision > lastRevision })
	last := segment{afterRevision: afterRevision}
	h.stored.appendEvents(&last, events, lastRevision)
	h.stored.push(last)
}

// Read returns the events in (cursor, nextCursor] that match selector, which are from one segment. If nextCursor is
// cursor and below GetRevision, the next events are not in memory.
func (h *History) Read(selector Selector, cursor uint64) (events []*wire.Event, nextCursor uint64) {
	hash := selector.computeHash()
	for s := h.findSegment(cursor); s != nil; s = h.findSegment(cursor) {
		if s == &h.open || s.mayMatch(hash) {
			return s.selectEvents(selector, hash, cursor), s.lastRevision
		}
		cursor = s.lastRevision
	}
	return nil, cursor
}

func (h *History) findSegment(cursor uint64) *segment {
	if h.open.contains(cursor) {
		return &h.open
	}
	recent := h.recent.segments
	index := sort.Search(len(recent), func(index int) bool { return recent[index].lastRevision > cursor })
	if index < len(recent) && recent[index].contains(cursor) {
		return recent[index]
	}
	for _, s := range slices.Backward(h.stored.segments) {
		if s.contains(cursor) {
			return s
		}
	}
	return nil
}
