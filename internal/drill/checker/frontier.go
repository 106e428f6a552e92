package checker

import (
	"cmp"
	"sort"
	"time"
)

// observation says that a client had seen revision, which was therefore committed, by time.
type observation struct {
	time     time.Duration
	revision uint64
	source   reference
}

// frontier relates revisions to real time. After a merge, it holds the observations that raised the
// highest revision seen by any client, so both time and revision increase along it.
type frontier []observation

// add appends next unless the last observation implies it.
func (f frontier) add(next observation) frontier {
	if last := len(f) - 1; last >= 0 && f[last].time <= next.time && f[last].revision >= next.revision {
		return f
	}
	return append(f, next)
}

func compareObservations(a, b observation) int {
	if a.time != b.time {
		return cmp.Compare(a.time, b.time)
	}
	return cmp.Or(cmp.Compare(b.revision, a.revision), cmp.Compare(a.source, b.source))
}

// merge adds a sorted batch, and reuses the memory of f.
func (f frontier) merge(batch []observation) frontier {
	merged := append(f, batch...) //nolint:gocritic // f keeps its length for the backward merge
	for index := len(merged) - 1; len(batch) > 0; index-- {
		if len(f) > 0 && compareObservations(f[len(f)-1], batch[len(batch)-1]) > 0 {
			merged[index], f = f[len(f)-1], f[:len(f)-1]
		} else {
			merged[index], batch = batch[len(batch)-1], batch[:len(batch)-1]
		}
	}
	kept := merged[:0]
	for _, next := range merged {
		kept = kept.add(next)
	}
	return kept
}

// findHighestBefore returns the highest observation strictly before instant, or the zero value.
func (f frontier) findHighestBefore(instant time.Duration) observation {
	index := sort.Search(len(f), func(index int) bool { return f[index].time >= instant })
	if index == 0 {
		return observation{}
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
