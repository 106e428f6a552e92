// Package watch keeps events in memory, and finds those of a watch after its cursor. It writes no record, performs no
// I/O and reads no clock.
package watch

import (
	"slices"
	"sort"

	"github.com/rookline/lockcell/internal/core/state/eventrecord"
	"github.com/rookline/lockcell/internal/protocol/wire"
)

const (
	// segmentEventCount is the number of events after which a segment ends at the next revision boundary.
	segmentEventCount = 512
	filterBitCount    = 32 * segmentEventCount
	filterProbeCount  = 4
	// maxRingBytes covers the events since the last progress notification of most watches that resume.
	maxRingBytes = 24 << 20
	// These are the sizes of an element of segment.events and of segment.records.
	indexedEventBytes = 12
	recordBytes       = 64
)

// segment holds the events of the revisions in (afterRevision, lastRevision].
type segment struct {
	// A record can belong to several segments.
	records                     []eventrecord.Record
	events                      []indexedEvent
	afterRevision, lastRevision uint64
	sizeBytes                   int
	// filter is a Bloom filter of the selectors that match. It lets a resuming watch skip the segment, which
	// matters when a replica fails and all of its watches resume elsewhere at once.
	filter [filterBitCount / 64]uint64
}

// indexedEvent locates an event. One revision can wake a thousand watches, each of which then searches the hashes of
// all its events.
type indexedEvent struct{ pathHash, recordIndex, offset uint32 }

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

func (s *segment) addToFilter(hash uint64) {
	for range filterProbeCount {
		s.filter[hash%filterBitCount/64] |= 1 << (hash % 64)
		hash /= filterBitCount
	}
}

func (s *segment) readEvent(indexed indexedEvent, event *eventrecord.Event) {
	_ = s.records[indexed.recordIndex].ReadEvent(indexed.offset, event) // The record is valid.
}

func (s *segment) selectEvents(selector Selector, cursor uint64) (messages []*wire.Event) {
	var event eventrecord.Event
	firstIndex := sort.Search(len(s.events), func(index int) bool {
		s.readEvent(s.events[index], &event)
		return event.Revision > cursor
	})
	for _, indexed := range s.events[firstIndex:] {
		if selector.Recursive || indexed.pathHash == uint32(selector.Hash) {
			s.readEvent(indexed, &event)
			if selector.matchesEvent(&event) {
				messages = append(messages, event.NewMessage())
			}
		}
	}
	return messages
}

// ring keeps the newest complete segments within maxRingBytes.
type ring struct {
	segments  []*segment
	sizeBytes int
	hasher    pathHasher
}

// Visitor takes an event with the hash of the selectors of its own path, and those of its ancestors. It may not get the
// latter again for a further event in the same directory. It must not retain its arguments.
type Visitor func(event *eventrecord.Event, ownHash uint64, ancestorHashes []uint64)

// push adds a copy of open, and empties open for the following events.
func (r *ring) push(open *segment) {
	s := *open
	s.records, s.events = slices.Clone(s.records), slices.Clone(s.events)
	s.sizeBytes += len(s.records)*recordBytes + len(s.events)*indexedEventBytes + filterBitCount/8
	r.sizeBytes += s.sizeBytes
	for ; r.sizeBytes > maxRingBytes && len(r.segments) > 0; r.segments[0], r.segments = nil, r.segments[1:] {
		r.sizeBytes -= r.segments[0].sizeBytes
	}
	r.segments = append(r.segments, &s)
	clear(open.records)
	*open = segment{
		records: open.records[:0], events: open.events[:0], afterRevision: s.lastRevision, lastRevision: s.lastRevision,
	}
}

// appendEvents extends open up to revision, and moves it to r whenever it is full. It ignores later events.
func (r *ring) appendEvents(open *segment, events eventrecord.List, revision uint64, visit Visitor) {
	hasher := &r.hasher
	hasher.reset()
	for index := range events {
		isRecordAdded := false
		for event := range events[index].IterateEvents() {
			if event.Revision > revision {
				break
			}
			if len(open.events) >= segmentEventCount && event.Revision > open.lastRevision {
				r.push(open)
				hasher.reset()
				isRecordAdded = false
			}
			if !isRecordAdded {
				open.records, isRecordAdded = append(open.records, events[index]), true
			}
			ownHash, ancestorHashes := hasher.hashEvent(event)
			open.addToFilter(ownHash)
			for _, hash := range ancestorHashes {
				open.addToFilter(hash)
			}
			indexed := indexedEvent{uint32(ownHash), uint32(len(open.records) - 1), event.Offset}
			open.events = append(open.events, indexed)
			open.lastRevision, open.sizeBytes = event.Revision, open.sizeBytes+int(event.EndOffset-event.Offset)
			visit(event, ownHash, ancestorHashes)
		}
	}
	open.lastRevision = revision
}

// History holds the newest events, without a gap. It also caches reads of the stored history, so that watches that
// resume together on a recently started replica share them.
type History struct {
	recent, stored ring
	// open follows recent.
	open segment
	// lastRead lets the watches that an event wakes together share its decoded copy.
	lastRead cachedRead
}

// cachedRead holds the events in (cursor, nextCursor] that match selector.
type cachedRead struct {
	selector           Selector
	cursor, nextCursor uint64
	messages           []*wire.Event
}

// GetRevision returns the revision of the last Append or Reset.
func (h *History) GetRevision() uint64 { return h.open.lastRevision }

// Reset says that the state has moved to revision, in either direction, without its events.
func (h *History) Reset(revision uint64) {
	*h = History{open: segment{afterRevision: revision, lastRevision: revision}}
}

// Append adds all events after GetRevision, up to revision, and passes each to visit, which must not use h.
func (h *History) Append(events eventrecord.List, revision uint64, visit Visitor) {
	h.recent.appendEvents(&h.open, events, revision, visit)
}

// AddStored caches the events of the revisions in (afterRevision, lastRevision], and ignores later ones.
func (h *History) AddStored(events eventrecord.List, afterRevision, lastRevision uint64) {
	last := segment{afterRevision: afterRevision}
	h.stored.appendEvents(&last, events, lastRevision, func(*eventrecord.Event, uint64, []uint64) {})
	h.stored.push(&last)
}

// Read returns the events in (cursor, nextCursor] that match selector, which are from one segment and must not be
// changed. If nextCursor is cursor and below GetRevision, the next events are not in memory.
func (h *History) Read(selector Selector, cursor uint64) (messages []*wire.Event, nextCursor uint64) {
	for s := h.findSegment(cursor); s != nil; s = h.findSegment(cursor) {
		if s.mayMatch(selector.Hash) {
			last := &h.lastRead
			if last.selector != selector || last.cursor != cursor || last.nextCursor != s.lastRevision {
				*last = cachedRead{selector, cursor, s.lastRevision, s.selectEvents(selector, cursor)}
			}
			return last.messages, s.lastRevision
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
