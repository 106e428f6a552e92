package raftlog

import "sort"

// extentTargetBytes is the size at which an extent ends. It is the granularity of reads from disk
// and of retainBytes.
const extentTargetBytes = 64 << 10

// extent locates the entries from firstIndex up to the next extent's firstIndex.
type extent struct {
	firstIndex uint64
	// sequence, offset and length give the records that hold the entries.
	sequence, offset, length uint64
	// precedingBytes is the total length of the earlier extents, from an arbitrary origin.
	precedingBytes uint64
}

// extentList is a sparse, pointer-free index of a log, ordered by firstIndex.
type extentList []extent

// findIndex returns the position of the extent that contains index, or -1.
func (l extentList) findIndex(index uint64) int {
	return sort.Search(len(l), func(i int) bool { return l[i].firstIndex > index }) - 1
}

// addExtent appends added, which replaces all entries from its firstIndex on.
func (l *extentList) addExtent(added extent) {
	kept := (*l)[:l.findIndex(added.firstIndex-1)+1]
	added.precedingBytes = kept.getEndBytes()
	kept = append(kept, added)
	*l = kept
}

// addRecord adds the location of one record, to the last extent if that is short and continues in it.
func (l *extentList) addRecord(location extent, isOverwrite bool) {
	if len(*l) > 0 && !isOverwrite {
		last := &(*l)[len(*l)-1]
		if length := location.offset + location.length - last.offset; last.sequence == location.sequence &&
			length <= extentTargetBytes {
			last.length = length
			return
		}
	}
	l.addExtent(location)
}

func (l extentList) getEndBytes() uint64 {
	if len(l) == 0 {
		return 0
	}
	return l[len(l)-1].precedingBytes + l[len(l)-1].length
}

// dropUnused removes the extents that hold none of the entries of current.
func (l *extentList) dropUnused(current *summary) {
	if current.getFirstIndex() > current.lastIndex {
		*l = nil
		return
	}
	*l = (*l)[max(0, l.findIndex(current.getFirstIndex())):]
}

// findRetainedIndex returns the start of the shortest suffix of at least retainBytes, or 0.
func (l extentList) findRetainedIndex(retainBytes uint64) uint64 {
	endBytes := l.getEndBytes()
	count := sort.Search(len(l), func(i int) bool { return endBytes-l[i].precedingBytes < retainBytes })
	if count == 0 {
		return 0
	}
	return l[count-1].firstIndex
}
