package http2server

import (
	"errors"
	"net/http"

	"golang.org/x/net/http2"
)

const errProtocol = http2.ConnectionError(http2.ErrCodeProtocol)

func newStreamError(streamID uint32, code http2.ErrCode) error {
	return http2.StreamError{StreamID: streamID, Code: code}
}

// readFrame processes one unit of c.input. It returns only errors of the whole connection.
func (c *Connection) readFrame() error {
	header, err := c.framer.ReadFrameHeader()
	if err != nil {
		return err
	}
	if err := c.checkFrameOrder(header); err != nil {
		return err
	}
	stream := c.streams[header.StreamID]
	isClosed := header.StreamID <= c.lastStreamID && (stream == nil || stream.isReset)
	isLateHeader := header.Type == http2.FrameHeaders && isClosed && stream == nil
	if header.Type == http2.FrameHeaders {
		c.lastStreamID = max(c.lastStreamID, header.StreamID)
	}
	frame, err := c.framer.ReadFrameForHeader(header)
	switch {
	case err == nil && isLateHeader:
		err = rejectLateHeader(frame)
	case err == nil:
		err = c.handleFrame(frame)
	case header.Type == http2.FrameHeaders && isUndecodedHeader(err):
		return errProtocol
	}
	if failure, isOfStream := errors.AsType[http2.StreamError](err); isOfStream {
		// The client may have sent the frame before it saw the end of the stream (RFC 9113, section 5.1).
		if !isClosed {
			c.resetStream(failure.StreamID, failure.Code)
		}
		return nil
	}
	return err
}

// rejectLateHeader distinguishes trailers that were sent before the client saw the end of their stream from a request whose
// stream ID does not increase.
func rejectLateHeader(frame http2.Frame) error {
	if fields, isDecoded := frame.(*http2.MetaHeadersFrame); isDecoded && len(fields.PseudoFields()) == 0 {
		return newStreamError(fields.StreamID, http2.ErrCodeStreamClosed)
	}
	return errProtocol
}

// isUndecodedHeader recognizes invalid padding, which http2.Framer reports as an error of the stream. It has then not
// decoded the header, so the compression tables of the two sides may differ.
func isUndecodedHeader(err error) bool {
	failure, isOfStream := errors.AsType[http2.StreamError](err)
	return isOfStream && failure.Cause == nil
}

// checkFrameOrder rejects a frame that precedes the client's settings or the header of its stream, and the header of a
// new stream whose ID is even.
func (c *Connection) checkFrameOrder(header http2.FrameHeader) error {
	if !c.hasSettings && header.Type != http2.FrameSettings {
		return errProtocol
	}
	isOfClient, isNew := header.StreamID%2 == 1, header.StreamID > c.lastStreamID
	switch header.Type {
	case http2.FrameHeaders:
		if !isOfClient {
			return errProtocol
		}
	case http2.FrameData, http2.FrameRSTStream, http2.FrameWindowUpdate:
		if header.StreamID != 0 && (isNew || !isOfClient) {
			return errProtocol
		}
	}
	return nil
}

func (c *Connection) handleFrame(frame http2.Frame) error {
	switch frame := frame.(type) {
	case *http2.MetaHeadersFrame:
		return c.handleHeaders(frame)
	case *http2.DataFrame:
		return c.handleData(frame)
	case *http2.WindowUpdateFrame:
		return c.handleWindowUpdate(frame)
	case *http2.SettingsFrame:
		return c.handleSettings(frame)
	case *http2.PingFrame:
		if !frame.IsAck() {
			_ = c.framer.WritePing(true, frame.Data)
		}
	case *http2.RSTStreamFrame:
		if stream := c.streams[frame.StreamID]; stream != nil {
			stream.markReset()
		}
	case *http2.PushPromiseFrame:
		return errProtocol
	}
	return nil
}

func (c *Connection) handleSettings(frame *http2.SettingsFrame) error {
	if frame.IsAck() {
		return nil
	}
	windowBytes := c.streamWindowBytes
	err := frame.ForeachSetting(func(setting http2.Setting) error {
		if setting.ID == http2.SettingInitialWindowSize {
			windowBytes = int64(setting.Val)
		}
		return setting.Valid()
	})
	if err != nil {
		return err
	}
	if err := c.setStreamWindow(windowBytes); err != nil {
		return err
	}
	c.hasSettings = true
	return c.framer.WriteSettingsAck()
}

func (c *Connection) handleHeaders(frame *http2.MetaHeadersFrame) error {
	if stream := c.streams[frame.StreamID]; stream != nil {
		return stream.receiveTrailers(frame)
	}
	if c.isGoingAway || c.openCount >= maxOpenStreamCount || len(c.streams) >= maxStreamCount {
		return newStreamError(frame.StreamID, http2.ErrCodeRefusedStream)
	}
	stream := &Stream{connection: c, id: frame.StreamID, sendWindowBytes: c.streamWindowBytes, isRequestEnded: frame.StreamEnded()}
	if !frame.Truncated && !stream.parseRequest(frame) {
		return newStreamError(frame.StreamID, http2.ErrCodeProtocol)
	}
	c.streams[stream.id] = stream
	c.openCount++
	if frame.Truncated {
		stream.WriteHeader(http.StatusRequestHeaderFieldsTooLarge, nil, true)
		stream.Release()
	} else {
		stream.markChanged()
	}
	return nil
}

func (c *Connection) handleData(frame *http2.DataFrame) error {
	frameBytes := int(frame.Length)
	if !c.receiveWindow.charge(frameBytes) {
		return http2.ConnectionError(http2.ErrCodeFlowControl)
	}
	err := newStreamError(frame.StreamID, http2.ErrCodeStreamClosed)
	if stream := c.streams[frame.StreamID]; stream != nil && stream.isReceiving() {
		err = stream.receiveData(frame)
	}
	if err != nil {
		c.refundWindow(0, &c.receiveWindow, frameBytes)
	}
	return err
}

func (c *Connection) resetStream(streamID uint32, code http2.ErrCode) {
	_ = c.framer.WriteRSTStream(streamID, code)
	if stream := c.streams[streamID]; stream != nil {
		stream.markReset()
	}
}
