package filehistory

import (
	"cmp"
	"math"
	"slices"

	"github.com/rookline/lockcell/internal/core/state/codec"
	"github.com/rookline/lockcell/internal/protocol/wire"
)

// selection is the file at path, the files below it, or both.
type selection struct {
	path                 string
	hasFile, hasChildren bool
}

func (s selection) getChildPrefix() string { return wire.GetChildPrefix(s.path) }

// keyRange is [lower, upper).
type keyRange struct{ lower, upper []byte }

func newPrefixRange(prefix []byte) keyRange { return keyRange{prefix, codec.GetPrefixEnd(prefix)} }

// listKeyRanges returns the keys of the selected changes in a segment.
func (s selection) listKeyRanges(segmentID uint64) (ranges []keyRange) {
	if s.hasFile && s.path != rootPath {
		ranges = append(ranges, newPrefixRange(append(buildPathPrefix(nil, segmentID, s.path), 0)))
	}
	if s.hasChildren {
		ranges = append(ranges, newPrefixRange(buildPathPrefix(nil, segmentID, s.getChildPrefix())))
	}
	return ranges
}

// segmentRange is the part of a segment that a read needs.
type segmentRange struct {
	id          uint64
	first, last moment
}

func appendSegmentRanges(ranges []segmentRange, a *account) []segmentRange {
	ranges = slices.Grow(ranges, len(a.segments))
	for _, s := range a.segments {
		ranges = append(ranges, segmentRange{s.id, s.first, s.last})
	}
	return ranges
}

// coverage describes the history of some files.
type coverage struct {
	// segments are in order of their first revisions. They can have changes that the view of the read lacks.
	segments []segmentRange
	// The segments have all changes after oldest.
	oldest moment
	// purged is the latest purge of a selected path.
	purged moment
	gaps   []revisionGap
}

func (t *Table) findCoverage(selections ...selection) (c coverage) {
	t.mutex.RLock()
	defer t.mutex.RUnlock()
	accounts := make([]*account, 0, 8)
	for _, selected := range selections {
		start := len(accounts)
		accounts = t.appendCoveringAccounts(accounts, selected.path)
		// What an account has dropped concerns the path only until a deeper account became active.
		handover := moment{math.MaxUint64, math.MaxInt64}
		for _, a := range slices.Backward(accounts[start:]) {
			c.oldest = selectLater(c.oldest, selectEarlier(a.dropped, handover))
			if a.isActive {
				handover = selectEarlier(handover, a.activeSince)
			}
			if a.path == selected.path && selected.hasFile {
				c.purged = selectLater(c.purged, a.purgedFile)
			}
		}
		if selected.hasChildren {
			for _, a := range t.listAccountsWithPrefix(selected.getChildPrefix()) {
				c.oldest, c.purged = selectLater(c.oldest, a.dropped), selectLater(c.purged, a.purgedFile)
				accounts = append(accounts, a)
			}
		}
	}
	slices.SortFunc(accounts, func(a, b *account) int { return cmp.Compare(a.path, b.path) })
	for _, a := range slices.Compact(accounts) {
		c.segments = appendSegmentRanges(c.segments, a)
	}
	// A segment gets its ID with its first change.
	slices.SortFunc(c.segments, func(a, b segmentRange) int { return cmp.Compare(a.id, b.id) })
	c.oldest, c.gaps = selectLater(c.oldest, c.purged), t.gaps
	return c
}

// HasManySegments reports whether a read of the file at path and point may search more segments than the default
// retention has. A time needs a search in each account.
func (t *Table) HasManySegments(path string, point *wire.Point) bool {
	const usualSegmentCount, usualAccountCount = 64, 16
	t.mutex.RLock()
	defer t.mutex.RUnlock()
	segmentCount := 0
	for _, a := range t.appendCoveringAccounts(make([]*account, 0, 4), path) {
		if a != nil { // The root is nil before state format 6.
			segmentCount += len(a.segments)
		}
	}
	return segmentCount > usualSegmentCount || point.GetRevision() == 0 && len(t.accounts) > usualAccountCount
}
