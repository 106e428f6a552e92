package filehistory

import (
	"bytes"
	"cmp"
	"container/heap"
	"errors"

	"github.com/rookline/lockcell/internal/storage/kv"
)

// stepsPerSeek is about how many keys an iterator passes in the time of one seek.
const stepsPerSeek = 16

// segmentCursor is at a change of one segment. path points into the key of its iterator.
type segmentCursor struct {
	kv.Iterator
	segmentID, revision uint64
	path                []byte
}

// changeCursor visits the paths below a directory that have changed after afterRevision, in order, with what the first
// of those changes has replaced.
type changeCursor struct {
	afterRevision uint64
	// cursors is a heap by path and revision.
	cursors []*segmentCursor
	target  []byte
	err     error
}

func (c *changeCursor) Len() int      { return len(c.cursors) }
func (c *changeCursor) Swap(a, b int) { c.cursors[a], c.cursors[b] = c.cursors[b], c.cursors[a] }
func (c *changeCursor) Push(s any)    { c.cursors = append(c.cursors, s.(*segmentCursor)) }

func (c *changeCursor) Less(a, b int) bool {
	first, second := c.cursors[a], c.cursors[b]
	return cmp.Or(bytes.Compare(first.path, second.path), cmp.Compare(first.revision, second.revision)) < 0
}

// Pop closes the cursor that it removes.
func (c *changeCursor) Pop() any {
	c.err = errors.Join(c.err, c.cursors[len(c.cursors)-1].Close())
	c.cursors = c.cursors[:len(c.cursors)-1]
	return nil
}

// newChangeCursor starts at firstPath, which has prefix. It omits the segments that begin after lastRevision.
func (r *reader) newChangeCursor(prefix, firstPath string, afterRevision, lastRevision uint64) *changeCursor {
	c := &changeCursor{afterRevision: afterRevision}
	for _, s := range r.coverage.segments {
		if s.last.revision <= afterRevision || s.first.revision > lastRevision || c.err != nil {
			continue
		}
		iterator, err := r.view.NewIterator(buildPathPrefix(nil, s.id, firstPath),
			newPrefixRange(buildPathPrefix(nil, s.id, prefix)).upper)
		added := &segmentCursor{Iterator: iterator, segmentID: s.id}
		switch {
		case err != nil:
			c.err = err
		case c.skipChanges(added, added.First(), ""):
			heap.Push(c, added)
		default:
			c.err = iterator.Close()
		}
	}
	return c
}

// skipChanges moves s, which is at a key if isValid, to the first later change of a path from minPath on.
func (c *changeCursor) skipChanges(s *segmentCursor, isValid bool, minPath string) bool {
	for stepCount := 1; isValid; stepCount++ {
		s.path, s.revision = parseChangeKey(s.Key())
		isBefore := string(s.path) < minPath
		switch {
		case !isBefore && s.revision > c.afterRevision:
			return true
		case isBefore && stepCount > stepsPerSeek:
			c.target = buildPathPrefix(c.target, s.segmentID, minPath)
			isValid = s.SeekGE(c.target)
		default:
			isValid = s.Next()
		}
	}
	return false
}

// getPath returns "" at the end, or after an error.
func (c *changeCursor) getPath() string {
	if len(c.cursors) == 0 || c.err != nil {
		return ""
	}
	return string(c.cursors[0].path)
}

// readFile returns the file at getPath and afterRevision.
func (c *changeCursor) readFile() (pastFile, error) {
	first, err := readChangeFields(c.cursors[0])
	return pastFile{first.previous, first.at.revision, c.cursors[0].segmentID}, cmp.Or(c.err, err)
}

// advanceTo skips the paths before minPath.
func (c *changeCursor) advanceTo(minPath string) {
	for len(c.cursors) > 0 && string(c.cursors[0].path) < minPath {
		if first := c.cursors[0]; c.skipChanges(first, first.Next(), minPath) {
			heap.Fix(c, 0)
		} else {
			heap.Pop(c)
		}
	}
}

// close returns any error of the store, which also makes changes seem absent.
func (c *changeCursor) close() error {
	for len(c.cursors) > 0 {
		c.Pop()
	}
	return c.err
}
