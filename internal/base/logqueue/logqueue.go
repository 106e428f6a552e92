// Package logqueue keeps a process running when nothing reads its standard error.
package logqueue

import (
	"bytes"
	"context"
	"io"
	"sync"
	"sync/atomic"
)

const maxQueuedBytes = 1 << 20

// Writer passes each write, which is one line, to a destination on another goroutine. When the queue is full
// it drops the oldest lines, because the last ones explain an exit. It is safe for concurrent use.
type Writer struct {
	destination  io.Writer
	droppedCount atomic.Uint64

	mutex              sync.Mutex
	ordinary, priority lineQueue
	// drained is nil unless the goroutine runs, and is closed when it ends.
	drained chan struct{}
}

// New returns a Writer to destination. An idle Writer has no goroutine.
func New(destination io.Writer) *Writer { return &Writer{destination: destination} }

// Write never blocks and never fails.
func (w *Writer) Write(line []byte) (int, error) {
	w.enqueueLine(&w.ordinary, line)
	return len(line), nil
}

// PriorityWriter returns a writer with a queue of its own. Its lines reach the destination before those
// that w has queued, and are never dropped for them.
func (w *Writer) PriorityWriter() io.Writer { return priorityWriter{w} }

type priorityWriter struct{ parent *Writer }

func (p priorityWriter) Write(line []byte) (int, error) {
	p.parent.enqueueLine(&p.parent.priority, line)
	return len(line), nil
}

func (w *Writer) enqueueLine(queue *lineQueue, line []byte) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	for len(queue.lines) > 0 && queue.sizeBytes+len(line) > maxQueuedBytes {
		queue.takeLine()
		w.droppedCount.Add(1)
	}
	queue.lines = append(queue.lines, bytes.Clone(line))
	queue.sizeBytes += len(line)
	if w.drained == nil {
		w.drained = make(chan struct{})
		go w.writeLines()
	}
}

type lineQueue struct {
	lines     [][]byte
	sizeBytes int
}

func (q *lineQueue) takeLine() []byte {
	line := q.lines[0]
	q.lines[0] = nil
	q.lines = q.lines[1:]
	q.sizeBytes -= len(line)
	return line
}

func (w *Writer) takeLineLocked() []byte {
	if len(w.priority.lines) > 0 {
		return w.priority.takeLine()
	}
	return w.ordinary.takeLine()
}

func (w *Writer) writeLines() {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	for len(w.priority.lines) > 0 || len(w.ordinary.lines) > 0 {
		line := w.takeLineLocked()
		w.mutex.Unlock()
		if _, err := w.destination.Write(line); err != nil {
			w.droppedCount.Add(1)
		}
		w.mutex.Lock()
	}
	close(w.drained)
	w.drained = nil
}

// Flush waits until the queue is empty or ctx ends.
func (w *Writer) Flush(ctx context.Context) {
	w.mutex.Lock()
	drained := w.drained
	w.mutex.Unlock()
	if drained == nil {
		return
	}
	select {
	case <-drained:
	case <-ctx.Done():
	}
}

// DroppedCount returns the number of lines that did not fit in the queue or that the destination refused.
func (w *Writer) DroppedCount() uint64 { return w.droppedCount.Load() }
