package history

import (
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"os"
	"sync"

	"github.com/klauspost/compress/s2"
)

const (
	blockBytes = 256 << 10
	// queuedBlocks is how many blocks may wait for compression or the disk before Write blocks.
	queuedBlocks = 32
)

// Writer appends records to one history file. It is safe for concurrent use. Compression and disk
// writes happen on other goroutines.
type Writer struct {
	mutex  sync.Mutex
	output io.WriteCloser
	stream *s2.Writer // nil after Close
	codec  codec
	buffer []byte
	err    error
}

// Create creates or truncates the history file at path.
func Create(path string) (*Writer, error) {
	file, err := os.Create(path)
	if err != nil {
		return nil, fmt.Errorf("create history file: %w", err)
	}
	return NewWriter(file), nil
}

// NewWriter returns a Writer that owns output.
func NewWriter(output io.WriteCloser) *Writer {
	_, err := io.WriteString(output, fileHeader)
	stream := s2.NewWriter(output, s2.WriterBlockSize(blockBytes), s2.WriterConcurrency(queuedBlocks))
	return &Writer{output: output, stream: stream, buffer: make([]byte, lengthBytes), err: err}
}

// Write appends record and does not retain it. Close reports any error. After Close it does nothing.
func (w *Writer) Write(record *Record) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if w.stream == nil || w.err != nil {
		return
	}
	w.buffer = w.codec.appendRecord(w.buffer[:lengthBytes], record)
	size := len(w.buffer) - lengthBytes
	if size > maxRecordBytes {
		w.err = fmt.Errorf("history record has %d bytes, limit %d", size, maxRecordBytes)
		return
	}
	binary.BigEndian.PutUint16(w.buffer, uint16(size))
	_, w.err = w.stream.Write(w.buffer)
}

// Close marks the history as complete, unless a write failed, and closes the file.
func (w *Writer) Close() error {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if w.stream == nil {
		return w.err
	}
	if w.err == nil {
		_, w.err = w.stream.Write(make([]byte, lengthBytes))
	}
	w.err = errors.Join(w.err, w.stream.Close(), w.output.Close())
	w.stream = nil
	return w.err
}
