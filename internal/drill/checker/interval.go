package checker

import (
	"cmp"
	"math"
	"slices"
	"sort"
	"time"
)

// never is later than any reading, and leaves room to add durations without overflow.
const never = time.Duration(math.MaxInt64 / 2)

type interval struct{ start, end time.Duration }

func (i interval) overlaps(other interval) bool { return i.start <= other.end && other.start <= i.end }

// intervalSet is a union of intervals. All methods but add and normalize need it normalized.
type intervalSet []interval

// add appends next, or merges it into the last interval if they overlap.
func (s intervalSet) add(next interval) intervalSet {
	if last := len(s) - 1; last >= 0 && s[last].overlaps(next) {
		s[last] = interval{min(s[last].start, next.start), max(s[last].end, next.end)}
		return s
	}
	return append(s, next)
}

// normalize returns the same union as sorted, disjoint intervals.
func (s intervalSet) normalize() intervalSet {
	slices.SortFunc(s, func(a, b interval) int { return cmp.Compare(a.start, b.start) })
	var merged intervalSet
	for _, next := range s {
		merged = merged.add(next)
	}
	return merged
}

// skipUntil returns the intervals that end at or after instant.
func (s intervalSet) skipUntil(instant time.Duration) intervalSet {
	return s[sort.Search(len(s), func(index int) bool { return s[index].end >= instant }):]
}

// clip returns the parts of s inside window.
func (s intervalSet) clip(window interval) intervalSet {
	var parts intervalSet
	for _, next := range s.skipUntil(window.start) {
		if next.start > window.end {
			break
		}
		parts = append(parts, interval{max(next.start, window.start), min(next.end, window.end)})
	}
	return parts
}

// subtract returns the parts of s outside other.
func (s intervalSet) subtract(other intervalSet) intervalSet {
	var parts intervalSet
	var gapStart time.Duration
	for _, next := range other {
		parts, gapStart = append(parts, s.clip(interval{gapStart, next.start})...), next.end
	}
	return append(parts, s.clip(interval{gapStart, never})...)
}

func (s intervalSet) measureOverlap(window interval) (overlap time.Duration) {
	for _, part := range s.clip(window) {
		overlap += part.end - part.start
	}
	return overlap
}
