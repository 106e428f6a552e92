// Package frameconn exchanges frames on one blocking connection, for tools and tests. No replica or client uses it.
package frameconn

import (
	"bufio"
	"bytes"
	"cmp"
	"crypto/tls"
	"errors"
	"fmt"
	"net"
	"sync"

	"github.com/rookline/lockcell/internal/network/framing"
	"github.com/rookline/lockcell/internal/protocol/wire"
)

const defaultMaxFrameBytes = 4 << 20

// ErrQueueFull means that the message was not queued. The connection remains usable.
var ErrQueueFull = errors.New("frameconn: send queue is full")

// Options bounds the memory of a Conn.
type Options struct {
	// MaxFrameBytes applies in both directions. 0 selects 4 MiB.
	MaxFrameBytes int
	// MaxQueuedBytes bounds the bytes that Send accepted and the kernel has not. 0 selects four times MaxFrameBytes.
	MaxQueuedBytes int
}

// Conn reads and writes frames. A writer goroutine runs while there is output.
// Everything queued during one write leaves in the next, so batches grow with the load.
type Conn struct {
	socket  net.Conn
	options Options
	reader  *bufio.Reader
	frame   bytes.Buffer

	mutex       sync.Mutex
	queue       bytes.Buffer
	queuedBytes int // in queue and in the write in progress
	sendError   error
}

// New takes ownership of socket. The caller may still set deadlines on it.
func New(socket net.Conn, options Options) *Conn {
	options.MaxFrameBytes = cmp.Or(options.MaxFrameBytes, defaultMaxFrameBytes)
	options.MaxQueuedBytes = cmp.Or(options.MaxQueuedBytes, 4*options.MaxFrameBytes)
	return &Conn{socket: socket, options: options, reader: bufio.NewReader(socket)}
}

// Send queues message and never blocks. It is safe for concurrent use and does not retain message.
// After any error the message was not sent.
func (c *Conn) Send(message wire.Message) error {
	size := message.SizeVT()
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if size > c.options.MaxFrameBytes {
		return fmt.Errorf("%w: %d bytes, limit %d", framing.ErrTooLarge, size, c.options.MaxFrameBytes)
	}
	if c.sendError != nil {
		return c.sendError
	}
	if c.queuedBytes == 0 {
		go c.writeQueue()
	} else if c.queuedBytes+framing.HeaderBytes+size > c.options.MaxQueuedBytes {
		return ErrQueueFull
	}
	framing.Append(&c.queue, message, size)
	c.queuedBytes += framing.HeaderBytes + size
	return nil
}

// writeQueue leaves the socket open after a failed write, so that ReadFrame can still return what
// the other side sent before it closed, such as the reason.
func (c *Conn) writeQueue() {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for c.queue.Len() > 0 && c.sendError == nil {
		batch := c.queue.Bytes()
		c.queue = bytes.Buffer{}
		c.mutex.Unlock()
		_, err := c.socket.Write(batch)
		c.mutex.Lock()
		c.queuedBytes, c.sendError = c.queuedBytes-len(batch), cmp.Or(c.sendError, err)
	}
}

// ReadFrame returns the next message, which is valid until the next call. One goroutine calls it.
// Memory grows with the bytes received, never with the length prefix. It returns io.EOF only
// between frames. The caller must not read again after an error.
func (c *Conn) ReadFrame() ([]byte, error) {
	if err := framing.Read(c.reader, &c.frame, c.options.MaxFrameBytes); err != nil {
		return nil, err
	}
	return c.frame.Bytes(), nil
}

// ReadMessage decodes the next frame into message, which shares no memory with the frame.
func (c *Conn) ReadMessage(message interface{ UnmarshalVT([]byte) error }) error {
	return framing.ReadMessage(c.reader, &c.frame, c.options.MaxFrameBytes, message)
}

// Close discards queued messages and interrupts ReadFrame. It never blocks and may be repeated.
func (c *Conn) Close() error {
	c.mutex.Lock()
	c.sendError = net.ErrClosed
	c.mutex.Unlock()
	socket := c.socket
	if secured, ok := socket.(*tls.Conn); ok {
		socket = secured.NetConn() // The closing alert can block for seconds, and framing detects truncation.
	}
	if err := socket.Close(); !errors.Is(err, net.ErrClosed) {
		return err
	}
	return nil
}
