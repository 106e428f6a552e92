package watch

import (
	"fmt"
	"hash/maphash"
	"slices"

	"github.com/rookline/lockcell/internal/protocol/wire"
)

const (
	// A segment ends at the first revision boundary after segmentEventCount events.
	segmentEventCount = 256
	filterBitCount    = 8192
	filterProbeCount  = 4
)

var filterSeed = maphash.MakeSeed()

// segment holds the events of the revisions in (afterRevision, lastRevision]. They are encoded, so
// the garbage collector does not scan them. A Bloom filter lets a resuming watch skip the segment,
// which matters when a replica fails and all of its watches resume elsewhere at once.
type segment struct {
	encoded       []byte // a wire.WatchBatch; only ever appended to
	afterRevision uint64
	lastRevision  uint64
	eventCount    int
	filter        [filterBitCount / 64]uint64
}

func hashSelector(selector Selector) uint64 { return maphash.Comparable(filterSeed, selector) }

// appendEvent adds event, which selectors match.
func (s *segment) appendEvent(event *wire.Event, selectors []Selector) {
	batch := wire.WatchBatch{Events: []*wire.Event{event}}
	start, size := len(s.encoded), batch.SizeVT()
	s.encoded = slices.Grow(s.encoded, size)[:start+size]
	if _, err := batch.MarshalToSizedBufferVT(s.encoded[start:]); err != nil {
		panic(fmt.Sprintf("encode event of revision %d: %v", event.Revision, err))
	}
	s.eventCount++
	s.lastRevision = event.Revision
	for _, selector := range selectors {
		hash := hashSelector(selector)
		for range filterProbeCount {
			s.filter[hash%filterBitCount/64] |= 1 << (hash % 64)
			hash /= filterBitCount
		}
	}
}

func (s *segment) mayMatch(selectorHash uint64) bool {
	for range filterProbeCount {
		if s.filter[selectorHash%filterBitCount/64]&(1<<(selectorHash%64)) == 0 {
			return false
		}
		selectorHash /= filterBitCount
	}
	return true
}

func (s *segment) contains(cursor uint64) bool {
	return s.afterRevision <= cursor && cursor < s.lastRevision
}

// decodeEvents returns the events of a segment that match selector and follow afterRevision.
func decodeEvents(encoded []byte, selector Selector, afterRevision uint64) []*wire.Event {
	var batch wire.WatchBatch
	if err := batch.UnmarshalVT(encoded); err != nil {
		panic(fmt.Sprintf("decode events after revision %d: %v", afterRevision, err))
	}
	return slices.DeleteFunc(batch.Events, func(event *wire.Event) bool {
		return event.Revision <= afterRevision || !selector.matchesEvent(event)
	})
}

// segmentRing keeps the newest complete segments within a memory limit.
type segmentRing struct {
	segments  []*segment
	sizeBytes int
}

func (s *segment) sizeBytes() int { return cap(s.encoded) + filterBitCount/8 }

func (r *segmentRing) push(added *segment, maxBytes int) {
	r.segments = append(r.segments, added)
	r.sizeBytes += added.sizeBytes()
	for r.sizeBytes > maxBytes {
		r.sizeBytes -= r.segments[0].sizeBytes()
		r.segments[0] = nil
		r.segments = r.segments[1:]
	}
}
