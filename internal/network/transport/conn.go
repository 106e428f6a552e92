// Package transport carries length-prefixed messages over TCP. Mesh connects the replicas of a cell, and Conn
// frames one blocking connection for tools and tests.
package transport

import (
	"bufio"
	"bytes"
	"cmp"
	"crypto/tls"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"net"
	"sync"

	"github.com/rookline/lockcell/internal/network/poller"
	"github.com/rookline/lockcell/internal/protocol/wire"
)

const defaultMaxFrameBytes = 4 << 20

// ErrQueueFull means that the message was not queued. The connection remains usable.
var ErrQueueFull = errors.New("transport: send queue is full")

// ConnOptions bounds the memory of a Conn.
type ConnOptions struct {
	// MaxFrameBytes applies in both directions. 0 selects 4 MiB.
	MaxFrameBytes int
	// MaxQueuedBytes bounds the bytes that Send accepted and the kernel has not. 0 selects four times MaxFrameBytes.
	MaxQueuedBytes int
}

// Conn reads and writes the frames of package poller. A writer goroutine runs while there is output.
// Everything queued during one write leaves in the next, so batches grow with the load.
type Conn struct {
	socket  net.Conn
	options ConnOptions
	reader  *bufio.Reader
	frame   bytes.Buffer

	mutex       sync.Mutex
	queue       []byte
	queuedBytes int // in queue and in the write in progress
	sendError   error
}

// NewConn takes ownership of socket. The caller may still set deadlines on it.
func NewConn(socket net.Conn, options ConnOptions) *Conn {
	options.MaxFrameBytes = cmp.Or(options.MaxFrameBytes, defaultMaxFrameBytes)
	options.MaxQueuedBytes = cmp.Or(options.MaxQueuedBytes, 4*options.MaxFrameBytes)
	return &Conn{socket: socket, options: options, reader: bufio.NewReader(socket)}
}

func (c *Conn) checkSize(sizeBytes int64) error {
	if sizeBytes > int64(c.options.MaxFrameBytes) {
		return fmt.Errorf("%w: %d bytes, limit %d", poller.ErrFrameTooLarge, sizeBytes, c.options.MaxFrameBytes)
	}
	return nil
}

// Send queues message and never blocks. It is safe for concurrent use and does not retain message.
// After any error the message was not sent.
func (c *Conn) Send(message wire.Message) error {
	size := message.SizeVT()
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if err := cmp.Or(c.checkSize(int64(size)), c.sendError); err != nil {
		return err
	}
	if c.queuedBytes == 0 {
		go c.writeQueue()
	} else if c.queuedBytes+poller.FrameHeaderBytes+size > c.options.MaxQueuedBytes {
		return ErrQueueFull
	}
	c.queue = wire.AppendMessage(binary.BigEndian.AppendUint32(c.queue, uint32(size)), message)
	c.queuedBytes += poller.FrameHeaderBytes + size
	return nil
}

// writeQueue leaves the socket open after a failed write, so that ReadFrame can still return what
// the other side sent before it closed, such as the reason.
func (c *Conn) writeQueue() {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for len(c.queue) > 0 && c.sendError == nil {
		batch := c.queue
		c.queue = nil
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
	var size uint32
	if err := binary.Read(c.reader, binary.BigEndian, &size); err != nil {
		return nil, err
	}
	if err := c.checkSize(int64(size)); err != nil {
		return nil, err
	}
	c.frame.Reset()
	if _, err := io.CopyN(&c.frame, c.reader, int64(size)); errors.Is(err, io.EOF) {
		return nil, io.ErrUnexpectedEOF
	} else if err != nil {
		return nil, err
	}
	return c.frame.Bytes(), nil
}

// ReadMessage decodes the next frame into message, which shares no memory with the frame.
func (c *Conn) ReadMessage(message interface{ UnmarshalVT([]byte) error }) error {
	frame, err := c.ReadFrame()
	if err != nil {
		return err
	}
	return message.UnmarshalVT(frame)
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
