package kv

import (
	"bytes"
	"slices"
)

// keyRange is [lower, upper).
type keyRange struct{ lower, upper []byte }

func (r keyRange) contains(key []byte) bool {
	return bytes.Compare(r.lower, key) <= 0 && bytes.Compare(key, r.upper) < 0
}

// rangeWriter is a Writer that also receives range deletions.
type rangeWriter interface {
	Writer
	DeleteRange(lower, upper []byte)
}

// writeSet is the merged effect of a series of writes: first deletedRanges, then points.
type writeSet struct {
	deletedRanges []keyRange
	points        Table
}

func (w *writeSet) Set(key, value []byte) { w.points.Set(key, value) }

func (w *writeSet) Delete(key []byte) { w.points.Delete(key) }

func (w *writeSet) DeleteRange(lower, upper []byte) {
	deleted := keyRange{bytes.Clone(lower), bytes.Clone(upper)}
	w.points.deleteRange(deleted)
	w.deletedRanges = append(w.deletedRanges, deleted)
}

func (w *writeSet) get(key []byte) (value []byte, exists, isKnown bool) {
	value, exists, isKnown = w.points.Get(key)
	return value, exists, isKnown || slices.ContainsFunc(w.deletedRanges, func(r keyRange) bool { return r.contains(key) })
}

func (w *writeSet) copyRangesTo(writer rangeWriter) {
	for _, deleted := range w.deletedRanges {
		writer.DeleteRange(deleted.lower, deleted.upper)
	}
}

func (w *writeSet) copyTo(writer rangeWriter) {
	w.copyRangesTo(writer)
	w.points.CopyTo(writer)
}

func (w *writeSet) reset() {
	w.deletedRanges = nil
	w.points.Reset()
}
