package transport

import (
	"encoding/binary"
	"errors"
	"fmt"
	"io"
)

const (
	inlineReadBytes = 512
	bulkReadBytes   = 32 << 10
)

// frameReader is the read state of a Conn. Unconsumed bytes are getStorage()[start:end].
type frameReader struct {
	pooled *buffer // nil while inline is the storage
	err    error
	start  int
	end    int
	// maxFrameBytes is the limit for the next frame.
	maxFrameBytes int
	// wasFilled says that the last read filled the storage, so more bytes are probably waiting.
	wasFilled bool
	// keepsBulkBuffer saves a read for each message over 512 bytes, at 32 KiB per connection.
	keepsBulkBuffer bool
	inline          [inlineReadBytes]byte
}

func (r *frameReader) getStorage() []byte {
	if r.pooled != nil {
		return r.pooled.data[:cap(r.pooled.data)]
	}
	return r.inline[:]
}

// ReadFrame returns the next message, which is valid until the next call. One goroutine calls it.
// Memory grows with the bytes received, never with the length prefix. It returns io.EOF only
// between frames. Every error, a timeout included, is final.
func (c *Conn) ReadFrame() ([]byte, error) {
	r := &c.reader
	for {
		unread := r.getStorage()[r.start:r.end]
		frameBytes := frameHeaderBytes
		if len(unread) >= frameHeaderBytes {
			size := binary.BigEndian.Uint32(unread)
			if int64(size) > int64(r.maxFrameBytes) {
				return nil, c.failReads(fmt.Errorf("%w: %d bytes, limit %d", ErrFrameTooLarge, size, r.maxFrameBytes))
			}
			frameBytes += int(size)
			if len(unread) >= frameBytes {
				r.start += frameBytes
				r.maxFrameBytes = c.options.MaxFrameBytes
				return unread[frameHeaderBytes:frameBytes:frameBytes], nil
			}
		}
		if r.err != nil {
			if len(unread) > 0 && errors.Is(r.err, io.EOF) {
				r.err = io.ErrUnexpectedEOF
			}
			return nil, c.failReads(r.err)
		}
		if !c.prepareStorage(unread, frameBytes) {
			return nil, c.failReads(errMemoryExhausted)
		}
		storage := r.getStorage()
		var count int
		count, r.err = c.socket.Read(storage[r.end:])
		r.end += count
		r.wasFilled = r.end == len(storage)
	}
}

// ReadMessage decodes the next frame into message, which shares no memory with the frame.
func (c *Conn) ReadMessage(message interface{ UnmarshalVT([]byte) error }) error {
	frame, err := c.ReadFrame()
	if err != nil {
		return err
	}
	return message.UnmarshalVT(frame)
}

// prepareStorage moves unread, the start of a frame of frameBytes, to the front of a storage that
// has capacity for more.
func (c *Conn) prepareStorage(unread []byte, frameBytes int) (hasCapacity bool) {
	r := &c.reader
	capacity := min(frameBytes, 4*len(unread))
	if r.wasFilled || r.keepsBulkBuffer {
		capacity = max(capacity, bulkReadBytes)
	}
	previous := r.pooled
	current := len(r.getStorage())
	switch {
	case capacity <= inlineReadBytes:
		r.pooled = nil
	case current < capacity && !c.mayGrowTo(capacity):
		return false
	case current < capacity || current > max(bulkReadBytes, 4*frameBytes):
		r.pooled = c.acquireBuffer(capacity)
	}
	if r.pooled != previous || r.start > 0 {
		r.start, r.end = 0, copy(r.getStorage(), unread)
	}
	if r.pooled != previous {
		c.releaseBuffer(previous)
	}
	return true
}

// StopReading frees the read buffer. The reading goroutine calls it if it stops before ReadFrame
// has failed and the connection has a MemoryAccount.
func (c *Conn) StopReading() { _ = c.failReads(io.ErrClosedPipe) }

func (c *Conn) failReads(err error) error {
	r := &c.reader
	c.releaseBuffer(r.pooled)
	r.pooled, r.start, r.end, r.err = nil, 0, 0, err
	return err
}
