package logqueue

import (
	"cmp"
	"container/list"

	"github.com/google/btree"
)

const sourceTreeDegree = 8

// fairQueue holds lines in the order of their arrival. When it is full, the source with the most queued bytes loses its
// oldest line, so no source can displace the lines of one that writes less.
type fairQueue struct {
	// lines holds values of type queuedLine.
	lines     list.List
	sizeBytes int
	// sources and sourcesBySize hold the sources that have a line.
	sources       map[string]*source
	sourcesBySize *btree.BTreeG[*source]
}

type queuedLine struct {
	source *source
	text   []byte
}

type source struct {
	name string
	// elements belong to fairQueue.lines. The oldest is the first.
	elements  []*list.Element
	sizeBytes int
}

func newFairQueue() *fairQueue {
	isSmaller := func(a, b *source) bool {
		return cmp.Or(cmp.Compare(a.sizeBytes, b.sizeBytes), cmp.Compare(a.name, b.name)) < 0
	}
	return &fairQueue{sources: map[string]*source{}, sourcesBySize: btree.NewG(sourceTreeDegree, isSmaller)}
}

// addLine owns text, and returns the number of lines that it dropped to stay within maxQueuedBytes.
func (q *fairQueue) addLine(sourceName string, text []byte) (droppedCount uint64) {
	for q.lines.Len() > 0 && q.sizeBytes+len(text) > maxQueuedBytes {
		largest, _ := q.sourcesBySize.Max()
		q.removeOldestLine(largest)
		droppedCount++
	}
	s := q.sources[sourceName]
	if s == nil {
		s = &source{name: sourceName}
		q.sources[sourceName] = s
	}
	s.elements = append(s.elements, q.lines.PushBack(queuedLine{s, text}))
	q.resizeSource(s, len(text))
	return droppedCount
}

// takeLine removes the oldest line, if there is one.
func (q *fairQueue) takeLine() (text []byte, exists bool) {
	oldest := q.lines.Front()
	if oldest == nil {
		return nil, false
	}
	return q.removeOldestLine(oldest.Value.(queuedLine).source), true
}

func (q *fairQueue) removeOldestLine(s *source) []byte {
	line := q.lines.Remove(s.elements[0]).(queuedLine)
	s.elements[0] = nil
	s.elements = s.elements[1:]
	q.resizeSource(s, -len(line.text))
	return line.text
}

func (q *fairQueue) resizeSource(s *source, deltaBytes int) {
	q.sourcesBySize.Delete(s)
	s.sizeBytes += deltaBytes
	q.sizeBytes += deltaBytes
	if len(s.elements) == 0 {
		delete(q.sources, s.name)
		return
	}
	q.sourcesBySize.ReplaceOrInsert(s)
}
