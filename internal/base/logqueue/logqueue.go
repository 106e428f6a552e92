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

// Priority selects one of the queues of a Writer. The lines of a higher Priority reach the destination first, and no
// line is dropped for one of another Priority.
type Priority int

// The priorities, from the highest to the lowest.
const (
	HighPriority Priority = iota
	NormalPriority
	LowPriority
	priorityCount
)

// Writer passes each write, which is one line, to a destination on another goroutine. When a queue is full
// it drops the oldest lines, because the last ones explain an exit. It is safe for concurrent use.
type Writer struct {
	destination  io.Writer
	droppedCount atomic.Uint64

	mutex  sync.Mutex
	queues [priorityCount]*fairQueue
	// drained is nil unless the goroutine runs, and is closed when it ends.
	drained chan struct{}
}

// New returns a Writer to destination. An idle Writer has no goroutine.
func New(destination io.Writer) *Writer {
	w := &Writer{destination: destination}
	for priority := range w.queues {
		w.queues[priority] = newFairQueue()
	}
	return w
}

// Write queues line with NormalPriority. It never blocks and never fails.
func (w *Writer) Write(line []byte) (int, error) {
	w.enqueueLine(NormalPriority, "", line)
	return len(line), nil
}

// NewSourceWriter returns a writer to the queue of priority. If that is full, it drops the lines of the source that has
// queued the most bytes.
func (w *Writer) NewSourceWriter(priority Priority, sourceName string) io.Writer {
	return sourceWriter{w, priority, sourceName}
}

type sourceWriter struct {
	parent     *Writer
	priority   Priority
	sourceName string
}

func (s sourceWriter) Write(line []byte) (int, error) {
	s.parent.enqueueLine(s.priority, s.sourceName, line)
	return len(line), nil
}

func (w *Writer) enqueueLine(priority Priority, sourceName string, line []byte) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	w.droppedCount.Add(w.queues[priority].addLine(sourceName, bytes.Clone(line)))
	if w.drained == nil {
		w.drained = make(chan struct{})
		go w.writeLines()
	}
}

func (w *Writer) takeLineLocked() (line []byte, exists bool) {
	for _, queue := range w.queues {
		line, exists = queue.takeLine()
		if exists {
			break
		}
	}
	return line, exists
}

func (w *Writer) writeLines() {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	for {
		line, exists := w.takeLineLocked()
		if !exists {
			break
		}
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
