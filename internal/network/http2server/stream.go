package http2server

import (
	"errors"
	"io"
	"net/http"

	"golang.org/x/net/http2"
)

// ErrReset says that the client cancelled a request or violated the protocol, or that the connection was closed.
var ErrReset = errors.New("the HTTP/2 stream was reset")

// Stream is one request and its response. No method blocks.
type Stream struct {
	// Owner is the caller's state for this stream.
	Owner any
	// Request lacks the context, Body, RemoteAddr and TLS.
	Request http.Request
	// IsWriterCounted omits a blocked writer from Connection.BufferedBytes, because the caller limits its memory.
	IsWriterCounted bool

	connection      *Connection
	id              uint32
	receiveWindow   receiveWindow
	sendWindowBytes int64

	// heldBytes is the part of Connection.BufferedBytes that updateHeldBytes has added.
	headerBytes, heldBytes int

	unreadBody []byte
	// missingBodyBytes is what remains of Content-Length, or -1 without that field.
	missingBodyBytes int64
	// expectsContinue says that the client sends no body, because it has not had status 100.
	expectsContinue bool

	isRequestEnded, hasWrittenHeader, isResponseEnded, isReset bool
	// These two are set while the stream is in Connection.changed and Connection.blocked.
	isChanged, isBlocked bool
	// unwrittenBytes is the size of the remainder of the latest WriteBody.
	unwrittenBytes int
}

// IsReset reports whether the stream can no longer be read or written.
func (s *Stream) IsReset() bool { return s.isReset }

func (s *Stream) isReceiving() bool { return !s.isRequestEnded && !s.isReset }

func (s *Stream) updateHeldBytes() {
	heldBytes := max(s.headerBytes-ordinaryHeaderBytes, 0)
	if s.isReceiving() || s.isBlocked && !s.isReset && !s.IsWriterCounted {
		heldBytes += handlerBytes
	}
	s.connection.heldBytes += heldBytes - s.heldBytes
	s.heldBytes = heldBytes
}

func (s *Stream) markChanged() {
	s.updateHeldBytes()
	if !s.isChanged {
		s.isChanged = true
		s.connection.changed = append(s.connection.changed, s)
	}
}

func (s *Stream) markReset() {
	if !s.isReset {
		s.close()
		s.markChanged()
	}
}

func (s *Stream) close() {
	s.isReset = true
	s.connection.openCount--
	s.consumeBody(len(s.unreadBody))
}

// receiveData retains no byte of frame if it fails.
func (s *Stream) receiveData(frame *http2.DataFrame) error {
	data := frame.Data()
	if !s.receiveWindow.charge(int(frame.Length)) {
		return newStreamError(s.id, http2.ErrCodeFlowControl)
	}
	if err := s.countBody(len(data), frame.StreamEnded()); err != nil {
		return err
	}
	s.unreadBody = append(s.unreadBody, data...)
	s.connection.unreadBodyBytes += len(data)
	paddingBytes := int(frame.Length) - len(data)
	s.refundWindows(paddingBytes)
	return nil
}

func (s *Stream) receiveTrailers(frame *http2.MetaHeadersFrame) error {
	if !s.isReceiving() {
		return newStreamError(s.id, http2.ErrCodeStreamClosed)
	}
	if !frame.StreamEnded() || len(frame.PseudoFields()) > 0 {
		return newStreamError(s.id, http2.ErrCodeProtocol)
	}
	return s.countBody(0, true)
}

// countBody fails if sizeBytes more make the body contradict Content-Length.
func (s *Stream) countBody(sizeBytes int, isLast bool) error {
	if s.missingBodyBytes >= 0 {
		s.missingBodyBytes -= int64(sizeBytes)
		if s.missingBodyBytes < 0 || isLast && s.missingBodyBytes > 0 {
			return newStreamError(s.id, http2.ErrCodeProtocol)
		}
	}
	s.isRequestEnded, s.expectsContinue = isLast, false
	s.markChanged()
	return nil
}

// ReadBody returns 0 and nil if more of the request body has yet to arrive, and io.EOF only after a complete body.
func (s *Stream) ReadBody(destination []byte) (int, error) {
	if s.isReset {
		return 0, ErrReset
	}
	if s.expectsContinue && !s.hasWrittenHeader {
		s.expectsContinue = false
		s.WriteHeader(http.StatusContinue, nil, false)
	}
	byteCount := copy(destination, s.unreadBody)
	s.consumeBody(byteCount)
	if s.isRequestEnded && len(s.unreadBody) == 0 {
		return byteCount, io.EOF
	}
	return byteCount, nil
}

func (s *Stream) consumeBody(byteCount int) {
	s.unreadBody = s.unreadBody[byteCount:]
	if len(s.unreadBody) == 0 {
		s.unreadBody = nil
	}
	s.connection.unreadBodyBytes -= byteCount
	s.refundWindows(byteCount)
}

// WriteBody follows WriteHeader. It writes as much of data as flow control permits, and returns the remainder, which the
// caller passes again when the stream has changed. If isLast, the last byte of data ends the response.
func (s *Stream) WriteBody(data []byte, isLast bool) (remainder []byte) {
	c := s.connection
	for !s.isReset && !s.isResponseEnded {
		frameBytes := min(len(data), s.getWritableBytes())
		s.isResponseEnded = isLast && frameBytes == len(data)
		if frameBytes == 0 && !s.isResponseEnded {
			break
		}
		_ = c.framer.WriteData(s.id, s.isResponseEnded, data[:frameBytes])
		c.sendWindowBytes -= int64(frameBytes)
		s.sendWindowBytes -= int64(frameBytes)
		data = data[frameBytes:]
	}
	s.unwrittenBytes = len(data)
	if len(data) > 0 && !s.isBlocked {
		s.isBlocked = true
		c.blocked = append(c.blocked, s)
		s.updateHeldBytes()
	}
	return data
}

// Release ends the caller's use of the stream. It resets an incomplete response, and discards the rest of the request.
// NextChangedStream can still return the stream once.
func (s *Stream) Release() {
	c := s.connection
	delete(c.streams, s.id)
	s.headerBytes = 0
	defer s.updateHeldBytes()
	switch {
	case s.isReset:
		return
	case !s.isResponseEnded:
		_ = c.framer.WriteRSTStream(s.id, http2.ErrCodeInternal)
	case s.isRequestEnded:
	case s.expectsContinue:
		_ = c.framer.WriteRSTStream(s.id, http2.ErrCodeNo)
	default:
		// A reset would be valid too, but curl 7.88 and Java 17 then lose the response.
		_ = c.framer.WriteWindowUpdate(s.id, maxWindowBytes-receiveWindowBytes)
	}
	s.close()
}
