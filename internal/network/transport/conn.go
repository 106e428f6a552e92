// Package transport carries length-prefixed messages over TCP: Conn frames one connection, and
// Mesh maintains the connections between the replicas of a cell.
package transport

import (
	"cmp"
	"context"
	"crypto/tls"
	"encoding/binary"
	"errors"
	"fmt"
	"net"
	"sync"
	"sync/atomic"

	"github.com/rookline/lockcell/internal/protocol/wire"
)

const (
	frameHeaderBytes      = 4
	defaultMaxFrameBytes  = 4 << 20
	defaultMaxQueuedBytes = 16 << 20
	// maxHeldBytes fills several packets, so holding more would save none.
	maxHeldBytes = 16 << 10
)

var (
	// ErrQueueFull means that the message was not queued. The connection remains usable.
	ErrQueueFull = errors.New("transport: send queue is full")
	// ErrFrameTooLarge means that a message or a length prefix exceeds MaxFrameBytes.
	ErrFrameTooLarge = errors.New("transport: frame is too large")

	errMemoryExhausted = errors.New("transport: buffer memory is exhausted")
)

// ConnOptions bounds the memory of a Conn.
type ConnOptions struct {
	// MaxFrameBytes applies in both directions. 0 selects 4 MiB.
	MaxFrameBytes int
	// MaxFirstFrameBytes, if not 0, is a lower limit for the first frame that is read.
	MaxFirstFrameBytes int
	// MaxQueuedBytes bounds the bytes that Send accepted and the kernel has not. An empty queue
	// accepts any one frame. 0 selects 16 MiB.
	MaxQueuedBytes int
	// Memory, if not nil, is charged for the connection's buffers.
	Memory *MemoryAccount
}

// Conn reads and writes frames: a 4-byte big-endian length and one message.
//
// An idle Conn has no goroutine and no buffer beyond 512 bytes. The first Send starts a writer
// goroutine, which exits when the queue is empty. Everything queued during one write leaves in
// the next, so batches grow with the load and no timer is needed. Send does not write by itself
// because its callers, such as the apply loop, are serial and answer many connections.
type Conn struct {
	socket        net.Conn
	options       ConnOptions
	bufferedBytes atomic.Int64
	// runWriter is writeQueue, bound once so that starting the writer does not allocate.
	runWriter func()

	mutex       sync.Mutex
	queue       *buffer
	queuedBytes int // in queue and in the write in progress
	isWriting   bool
	isHeld      bool
	isReleased  bool // queue has messages from before the latest ReleaseWrites
	sendError   error
	progress    chan struct{} // if not nil, closed after the next write

	reader frameReader
}

// NewConn takes ownership of socket. The caller may still set deadlines on it.
func NewConn(socket net.Conn, options ConnOptions) *Conn {
	options.MaxFrameBytes = cmp.Or(options.MaxFrameBytes, defaultMaxFrameBytes)
	options.MaxQueuedBytes = cmp.Or(options.MaxQueuedBytes, defaultMaxQueuedBytes)
	c := &Conn{socket: socket, options: options}
	c.reader.maxFrameBytes = cmp.Or(options.MaxFirstFrameBytes, options.MaxFrameBytes)
	c.runWriter = c.writeQueue
	return c
}

// Send queues message and never blocks. It is safe for concurrent use and does not retain message.
// After any error the message was not sent.
func (c *Conn) Send(message wire.Message) error {
	size := message.SizeVT()
	if size > c.options.MaxFrameBytes {
		return fmt.Errorf("%w: %d bytes, limit %d", ErrFrameTooLarge, size, c.options.MaxFrameBytes)
	}
	frameBytes := frameHeaderBytes + size

	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.sendError != nil {
		return c.sendError
	}
	if c.queuedBytes > 0 && c.queuedBytes+frameBytes > c.options.MaxQueuedBytes {
		return ErrQueueFull
	}
	if !c.growQueueLocked(frameBytes) {
		return ErrQueueFull
	}
	start := len(c.queue.data)
	extended := c.queue.data[:start+frameBytes]
	binary.BigEndian.PutUint32(extended[start:], uint32(size))
	if _, err := message.MarshalToSizedBufferVT(extended[start+frameHeaderBytes:]); err != nil {
		return fmt.Errorf("transport: marshal message: %w", err)
	}
	c.queue.data = extended
	c.queuedBytes += frameBytes
	c.maybeStartWriterLocked()
	return nil
}

func (c *Conn) growQueueLocked(extraBytes int) (hasCapacity bool) {
	if c.queue == nil {
		c.queue = c.acquireBuffer(extraBytes)
		return true
	}
	if required := len(c.queue.data) + extraBytes; required > cap(c.queue.data) {
		if !c.mayGrowTo(required) {
			return false
		}
		larger := c.acquireBuffer(required)
		larger.data = append(larger.data, c.queue.data...)
		c.releaseBuffer(c.queue)
		c.queue = larger
	}
	return true
}

// HoldWrites keeps small messages in the queue until ReleaseWrites, so that they leave in one packet.
func (c *Conn) HoldWrites() {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.isHeld = true
}

// ReleaseWrites ends HoldWrites.
func (c *Conn) ReleaseWrites() {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.isHeld, c.isReleased = false, c.queue != nil
	c.maybeStartWriterLocked()
}

func (c *Conn) hasBatchLocked() bool {
	return c.queue != nil && (!c.isHeld || c.isReleased || len(c.queue.data) >= maxHeldBytes)
}

func (c *Conn) maybeStartWriterLocked() {
	if !c.isWriting && c.socket != nil && c.hasBatchLocked() {
		c.isWriting = true
		go c.runWriter()
	}
}

// attachSocket completes an open Conn that was created with a nil socket in order to queue
// messages during a dial.
func (c *Conn) attachSocket(socket net.Conn) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.socket = socket
	c.maybeStartWriterLocked()
}

// writeQueue leaves the socket open after a failed write, so that ReadFrame can still return what
// the other side sent before it closed, such as the reason.
func (c *Conn) writeQueue() {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for c.hasBatchLocked() {
		batch := c.queue
		c.queue, c.isReleased = nil, false
		c.mutex.Unlock()
		batchBytes := len(batch.data)
		_, err := c.socket.Write(batch.data)
		c.releaseBuffer(batch)
		c.mutex.Lock()
		c.queuedBytes -= batchBytes
		if err != nil {
			c.failSendsLocked(err)
		}
		c.signalProgressLocked()
	}
	c.isWriting = false
}

func (c *Conn) failSendsLocked(err error) {
	if c.sendError == nil {
		c.sendError = err
	}
	if c.queue != nil {
		c.queuedBytes -= len(c.queue.data)
		c.releaseBuffer(c.queue)
		c.queue = nil
	}
	c.signalProgressLocked()
}

func (c *Conn) signalProgressLocked() {
	if c.progress != nil {
		close(c.progress)
		c.progress = nil
	}
}

// QueuedBytes returns the bytes that Send accepted and the kernel has not.
func (c *Conn) QueuedBytes() int {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.queuedBytes
}

// WaitForQueue blocks until QueuedBytes is at most maxBytes, sending has failed, or ctx ends.
// With maxBytes 0 it flushes the connection, even if writes are held.
func (c *Conn) WaitForQueue(ctx context.Context, maxBytes int) error {
	for {
		c.mutex.Lock()
		if err := c.sendError; err != nil || c.queuedBytes <= maxBytes {
			c.mutex.Unlock()
			return err
		}
		c.isReleased = c.queue != nil
		c.maybeStartWriterLocked()
		if c.progress == nil {
			c.progress = make(chan struct{})
		}
		progress := c.progress
		c.mutex.Unlock()
		select {
		case <-progress:
		case <-ctx.Done():
			return ctx.Err()
		}
	}
}

// Close discards queued messages and interrupts ReadFrame. It never blocks and may be repeated.
func (c *Conn) Close() error {
	c.mutex.Lock()
	c.failSendsLocked(net.ErrClosed)
	socket := c.socket
	c.mutex.Unlock()
	if socket == nil {
		return nil
	}
	return closeSocket(socket)
}

// closeSocket omits the TLS closing alert, which can block for seconds. Framing detects truncation.
func closeSocket(socket net.Conn) error {
	if secured, ok := socket.(*tls.Conn); ok {
		socket = secured.NetConn()
	}
	if err := socket.Close(); !errors.Is(err, net.ErrClosed) {
		return err
	}
	return nil
}
