package poller

import (
	"cmp"
	"errors"
	"io"
	"os"
	"slices"

	"github.com/rookline/lockcell/internal/network/framing"
)

// maxKeyUpdateCount bounds the TLS replies that are queued for a sender that does not read them.
const maxKeyUpdateCount = 16

var errUnreadKeyUpdates = errors.New("the other side requests TLS key updates and does not read the replies")

// ReadFrames reads once, and passes each complete message to handle. The message is valid during that call.
// handle may call any method of any socket except ReadFrames. Memory grows with the bytes received, never with
// a length prefix.
//
// An error is final, and the caller must call Close. It is io.EOF only between frames.
func (s *Socket) ReadFrames(handle func(message []byte)) error {
	s.read(func(data []byte) { s.splitFrames(data, handle) })
	if len(s.partialFrame) > 0 && errors.Is(s.readError, io.EOF) {
		s.readError = io.ErrUnexpectedEOF
	}
	return s.readError
}

// ReadBytes is ReadFrames for a protocol with its own framing. It also returns the error of handle.
func (s *Socket) ReadBytes(handle func(data []byte) error) error {
	s.read(func(data []byte) {
		if len(data) > 0 {
			err := handle(data)
			s.readError = cmp.Or(s.readError, err)
		}
	})
	return s.readError
}

// read reads once, and passes the plain text to handle. It sets readError after a failure.
func (s *Socket) read(handle func(data []byte)) {
	if s.readError != nil {
		return
	}
	p := s.poller
	p.received = slices.Grow(p.received[:0], s.BudgetBytes)
	count, err := s.driver.read(p.received[:s.BudgetBytes])
	s.raw.unread = p.received[:count]
	if s.secured != nil {
		s.decrypt(handle)
	} else {
		handle(s.raw.unread)
	}
	s.raw.unread = nil
	s.readError = cmp.Or(s.readError, err)
}

// decrypt leaves no complete record inside crypto/tls, where epoll would not report it.
func (s *Socket) decrypt(handle func(data []byte)) {
	p := s.poller
	p.decrypted = slices.Grow(p.decrypted[:0], s.BudgetBytes)[:s.BudgetBytes]
	for s.readError == nil {
		var err error
		var count, totalBytes int
		for err == nil && totalBytes < len(p.decrypted) {
			count, err = s.secured.Read(p.decrypted[totalBytes:])
			totalBytes += count
		}
		if len(p.encrypted) > 0 { // Read has written an alert or answered a KeyUpdate.
			s.sendEncrypted()
			if s.keyUpdateCount++; s.keyUpdateCount > maxKeyUpdateCount {
				err = errUnreadKeyUpdates
			}
		}
		handle(p.decrypted[:totalBytes])
		if errors.Is(err, os.ErrDeadlineExceeded) {
			return
		}
		s.readError = cmp.Or(s.readError, err)
	}
}

// splitFrames copies only a frame that data does not contain completely.
func (s *Socket) splitFrames(data []byte, handle func([]byte)) {
	for len(data) > 0 && s.readError == nil {
		if len(s.partialFrame) == 0 {
			frameBytes := s.checkFrameBytes(data)
			if s.readError != nil {
				return
			}
			if frameBytes <= len(data) {
				handle(data[framing.HeaderBytes:frameBytes:frameBytes])
				data = data[frameBytes:]
				continue
			}
		}
		frame := s.partialFrame
		frameBytes := s.checkFrameBytes(frame)
		count := min(len(data), frameBytes-len(frame))
		if required := len(frame) + count; required > cap(frame) {
			frame = append(make([]byte, 0, min(frameBytes, 4*required)), frame...)
		}
		frame, data = append(frame, data[:count]...), data[count:]
		if s.partialFrame = frame; len(frame) == s.checkFrameBytes(frame) && s.readError == nil {
			s.partialFrame = nil
			handle(frame[framing.HeaderBytes:])
		}
	}
}

// checkFrameBytes returns the size of the frame that begins with start, or framing.HeaderBytes if that is unknown.
// It sets readError if the size exceeds the limit.
func (s *Socket) checkFrameBytes(start []byte) int {
	if len(start) < framing.HeaderBytes {
		return framing.HeaderBytes
	}
	sizeBytes, err := framing.ParseHeader(start, s.MaxFrameBytes)
	if err != nil {
		s.readError = err
		return len(start)
	}
	return framing.HeaderBytes + sizeBytes
}
