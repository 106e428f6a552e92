package http2server

import "golang.org/x/net/http2"

// minWindowUpdateBytes keeps small requests from costing a WINDOW_UPDATE frame each.
const minWindowUpdateBytes = receiveWindowBytes / 8

// receiveWindow tracks how much of receiveWindowBytes the client has used, on the connection or on one stream.
type receiveWindow struct {
	// usedBytes includes refundedBytes, of which the client has not been told.
	usedBytes, refundedBytes int
}

// charge reports whether the client was permitted to send sizeBytes.
func (w *receiveWindow) charge(sizeBytes int) bool {
	w.usedBytes += sizeBytes
	return w.usedBytes <= receiveWindowBytes
}

// refundWindow permits the client to send sizeBytes more. streamID is 0 for the window of the connection.
func (c *Connection) refundWindow(streamID uint32, window *receiveWindow, sizeBytes int) {
	window.refundedBytes += sizeBytes
	if window.refundedBytes >= minWindowUpdateBytes {
		_ = c.framer.WriteWindowUpdate(streamID, uint32(window.refundedBytes))
		window.usedBytes -= window.refundedBytes
		window.refundedBytes = 0
	}
}

func (s *Stream) refundWindows(sizeBytes int) {
	c := s.connection
	c.refundWindow(0, &c.receiveWindow, sizeBytes)
	if s.isReceiving() {
		c.refundWindow(s.id, &s.receiveWindow, sizeBytes)
	}
}

func (c *Connection) handleWindowUpdate(frame *http2.WindowUpdateFrame) error {
	if frame.StreamID == 0 {
		c.sendWindowBytes += int64(frame.Increment)
		if c.sendWindowBytes > maxWindowBytes {
			return http2.ConnectionError(http2.ErrCodeFlowControl)
		}
	} else if stream := c.streams[frame.StreamID]; stream != nil && !stream.isReset {
		stream.sendWindowBytes += int64(frame.Increment)
		if stream.sendWindowBytes > maxWindowBytes {
			return newStreamError(stream.id, http2.ErrCodeFlowControl)
		}
	}
	c.ResumeWriters()
	return nil
}

// setStreamWindow also changes the windows of the open streams, which can become negative.
func (c *Connection) setStreamWindow(windowBytes int64) error {
	if windowBytes == c.streamWindowBytes {
		return nil
	}
	for _, stream := range c.streams {
		stream.sendWindowBytes += windowBytes - c.streamWindowBytes
		if stream.sendWindowBytes > maxWindowBytes && !stream.isReset {
			return http2.ConnectionError(http2.ErrCodeFlowControl)
		}
	}
	c.streamWindowBytes = windowBytes
	c.ResumeWriters()
	return nil
}

// getWritableBytes returns the size of the largest DATA frame that s may write now.
func (s *Stream) getWritableBytes() int {
	c := s.connection
	if c.output.QueuedBytes() >= MaxQueuedBytes {
		return 0
	}
	return int(max(min(c.sendWindowBytes, s.sendWindowBytes, maxFrameBytes), 0))
}

// ResumeWriters passes the streams whose WriteBody was incomplete to NextChangedStream. The caller calls it when the
// Output may have sent bytes. Small bodies are first, so that the response to a renewal does not wait for all large ones.
func (c *Connection) ResumeWriters() {
	const maxSmallBodyBytes = 1 << 10
	for _, stream := range c.blocked {
		if stream.unwrittenBytes <= maxSmallBodyBytes {
			stream.markChanged()
		}
	}
	for _, stream := range c.blocked {
		stream.isBlocked = false
		stream.markChanged()
	}
	c.blocked = nil
}
