// Package http2server is the server side of one HTTP/2 connection (RFC 9113), without I/O and without goroutines, so that
// an event loop can serve thousands. golang.org/x/net/http2 parses and validates the frames and the header fields. This
// package adds the states of the streams and flow control. It has no server push, and ignores priorities and trailers.
//
// See journal/decisions/http-on-socket-loops.md.
package http2server

import (
	"errors"
	"io"
	"math"
	"slices"

	"golang.org/x/net/http2"
	"golang.org/x/net/http2/hpack"
)

// Preface is what a client sends before its first frame.
const Preface = http2.ClientPreface

const (
	maxOpenStreamCount = 250
	// maxStreamCount includes the streams that were reset but not yet released, so a client cannot start work without
	// bound by resetting its streams.
	maxStreamCount = 2 * maxOpenStreamCount
	// MaxHeaderBytes bounds the header of a request.
	MaxHeaderBytes = 32 << 10
	// receiveWindowBytes bounds the unread request bodies of a connection.
	receiveWindowBytes = 256 << 10
	// MaxQueuedBytes in the Output stop the writing of response bodies.
	MaxQueuedBytes = 16 << 10

	// handlerBytes estimates the memory of a handler, and fieldBytes that of a header field beside its text.
	handlerBytes, fieldBytes = 8 << 10, 128
	// ordinaryHeaderBytes of each request are bounded by the caller's limits on the number of requests.
	ordinaryHeaderBytes = 4 << 10

	// These are the protocol's initial values. Every client accepts frames of maxFrameBytes.
	maxFrameBytes      = 16 << 10
	initialWindowBytes = 65535
	headerTableBytes   = 4096
	maxWindowBytes     = math.MaxInt32
	maxStreamID        = math.MaxInt32
)

// Output queues bytes for the client. Its Write neither blocks nor fails.
type Output interface {
	io.Writer
	QueuedBytes() int
}

// Connection and its streams are not safe for concurrent use.
type Connection struct {
	output Output
	// The writes of framer cannot fail, because output does not and all their arguments are valid.
	framer *http2.Framer
	input  frameBuffer

	// streams holds each stream until its Release. openCount of them are not reset.
	streams      map[uint32]*Stream
	openCount    int
	lastStreamID uint32
	// changed is the queue of NextChangedStream, and blocked holds the streams whose WriteBody was incomplete.
	changed, blocked []*Stream

	receiveWindow   receiveWindow
	unreadBodyBytes int
	// heldBytes is the sum over the streams.
	heldBytes int
	// sendWindowBytes is for the connection, and streamWindowBytes is the client's setting for each new stream.
	sendWindowBytes, streamWindowBytes int64

	hasSettings, isShutdownAnnounced, isGoingAway bool
}

// NewConnection writes the server's settings to output. The caller has read Preface.
func NewConnection(output Output) *Connection {
	c := &Connection{
		output: output, streams: map[uint32]*Stream{},
		sendWindowBytes: initialWindowBytes, streamWindowBytes: initialWindowBytes,
	}
	c.framer = http2.NewFramer(output, &c.input.reader)
	c.framer.ReadMetaHeaders = hpack.NewDecoder(headerTableBytes, nil)
	c.framer.MaxHeaderListSize = MaxHeaderBytes
	c.framer.SetReuseFrames()
	_ = c.framer.WriteSettings(
		http2.Setting{ID: http2.SettingMaxConcurrentStreams, Val: maxOpenStreamCount},
		http2.Setting{ID: http2.SettingMaxHeaderListSize, Val: MaxHeaderBytes},
		http2.Setting{ID: http2.SettingInitialWindowSize, Val: receiveWindowBytes},
	)
	_ = c.framer.WriteWindowUpdate(0, receiveWindowBytes-initialWindowBytes)
	return c
}

// Receive processes the next bytes from the client, and does not retain data. An error is final: the reason has been
// written to the Output, and the caller must call Close.
func (c *Connection) Receive(data []byte) error {
	err := c.input.split(data, c.readFrame)
	if err != nil {
		code := http2.ErrCodeProtocol
		if failure, hasCode := errors.AsType[http2.ConnectionError](err); hasCode {
			code = http2.ErrCode(failure)
		}
		c.writeGoAway(code)
	}
	return err
}

// NextChangedStream returns a stream that is new, was reset, has received a part of its body or may be able to write again.
// It returns nil if there is none.
func (c *Connection) NextChangedStream() *Stream {
	if len(c.changed) == 0 {
		return nil
	}
	stream := c.changed[0]
	stream.isChanged = false
	c.changed = slices.Delete(c.changed, 0, 1)
	return stream
}

// AnnounceShutdown tells the client to use another connection, but still accepts the streams that it has sent meanwhile
// (RFC 9113, section 6.8). GoAway should follow before the socket is closed.
func (c *Connection) AnnounceShutdown() {
	if !c.isShutdownAnnounced && !c.isGoingAway {
		c.isShutdownAnnounced = true
		_ = c.framer.WriteGoAway(maxStreamID, http2.ErrCodeNo, nil)
	}
}

// GoAway tells the client to use another connection. The open streams continue, and new ones are refused.
func (c *Connection) GoAway() { c.writeGoAway(http2.ErrCodeNo) }

func (c *Connection) writeGoAway(code http2.ErrCode) {
	if !c.isGoingAway {
		c.isGoingAway = true
		_ = c.framer.WriteGoAway(c.lastStreamID, code, nil)
	}
}

// Close resets all streams, after the socket has been closed.
func (c *Connection) Close() {
	c.input = frameBuffer{}
	for _, stream := range c.streams {
		stream.markReset()
	}
}

// HasStreams reports whether any stream has not been released.
func (c *Connection) HasStreams() bool { return len(c.streams) > 0 }

// BufferedBytes returns the size of the received data that waits for its remainder or for ReadBody, of large headers,
// and of the handlers that wait for the client.
func (c *Connection) BufferedBytes() int {
	return len(c.input.incomplete) + c.unreadBodyBytes + c.heldBytes
}
