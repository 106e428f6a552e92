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

	mutex       sync.Mutex
	lines       [][]byte
	queuedBytes int
	// drained is nil unless the goroutine runs, and is closed when it ends.
	drained chan struct{}
}

// New returns a Writer to destination. An idle Writer has no goroutine.
func New(destination io.Writer) *Writer { return &Writer{destination: destination} }

// Write never blocks and never fails.
func (w *Writer) Write(line []byte) (int, error) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	for len(w.lines) > 0 && w.queuedBytes+len(line) > maxQueuedBytes {
		w.takeLineLocked()
		w.droppedCount.Add(1)
	}
	w.lines = append(w.lines, bytes.Clone(line))
	w.queuedBytes += len(line)
	if w.drained == nil {
		w.drained = make(chan struct{})
		go w.writeLines()
	}
	return len(line), nil
}

func (w *Writer) takeLineLocked() []byte {
	line := w.lines[0]
	w.lines[0] = nil
	w.lines = w.lines[1:]
	w.queuedBytes -= len(line)
	return line
}

func (w *Writer) writeLines() {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	for len(w.lines) > 0 {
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
