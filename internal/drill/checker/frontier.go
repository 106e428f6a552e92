package checker

import (
	"cmp"
	"slices"
	"sort"
	"time"
)

// sighting says that a client had seen revision, which was therefore committed, by time.
type sighting struct {
	time     time.Duration
	revision uint64
	source   reference
}

// frontier relates revisions to real time. Once compacted, it holds the sightings that raised the
// highest revision seen by any client, so both time and revision increase along it.
type frontier []sighting

func (f frontier) add(next sighting) frontier {
	if last := len(f) - 1; last >= 0 && f[last].time <= next.time && f[last].revision >= next.revision {
		return f
	}
	if len(f) == cap(f) {
		f = f.compact()
		f = slices.Grow(f, len(f))
	}
	return append(f, next)
}

func (f frontier) compact() frontier {
	slices.SortFunc(f, func(a, b sighting) int {
		if a.time != b.time {
			return cmp.Compare(a.time, b.time)
		}
		return cmp.Or(cmp.Compare(b.revision, a.revision), cmp.Compare(a.source, b.source))
	})
	kept := f[:0]
	for _, next := range f {
		if len(kept) == 0 || next.revision > kept[len(kept)-1].revision {
			kept = append(kept, next)
		}
	}
	return kept
}

// findHighestBefore returns the highest sighting strictly before instant, or the zero value.
func (f frontier) findHighestBefore(instant time.Duration) sighting {
	index := sort.Search(len(f), func(index int) bool { return f[index].time >= instant })
	if index == 0 {
		return sighting{}
	}
	return f[index-1]
}

// findCommitBound returns a time by which revision was committed.
func (f frontier) findCommitBound(revision uint64) time.Duration {
	index := sort.Search(len(f), func(index int) bool { return f[index].revision >= revision })
	if index == len(f) {
		return never
	}
	return f[index].time
}

// findGaps returns the intervals longer than minimum in which no client saw a new revision.
func (f frontier) findGaps(minimum time.Duration) intervalSet {
	var gaps intervalSet
	var previous time.Duration
	for _, next := range f {
		if next.time-previous > minimum {
			gaps = append(gaps, interval{previous, next.time})
		}
		previous = next.time
	}
	return append(gaps, interval{previous, never})
}
