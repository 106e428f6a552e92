package virtualtime

import (
	"bytes"
	"errors"
	"io"
	"net"
	"os"
	"sync"
	"syscall"
	"time"
)

// streamBufferBytes stands for the socket buffers of both kernels, which net.Pipe lacks.
const streamBufferBytes = 256 << 10

// stream is one direction of a connection.
type stream struct {
	mutex          sync.Mutex
	changed        *sync.Cond
	buffer         bytes.Buffer
	reader, writer streamEnd
}

type streamEnd struct {
	isClosed bool
	deadline time.Time
	timer    *time.Timer
}

func newStream() *stream {
	s := &stream{}
	s.changed = sync.NewCond(&s.mutex)
	return s
}

func (e *streamEnd) getError() error {
	switch {
	case e.isClosed:
		return net.ErrClosed
	case !e.deadline.IsZero() && !time.Now().Before(e.deadline):
		return os.ErrDeadlineExceeded
	default:
		return nil
	}
}

// updateState calls change under the mutex, and wakes the blocked calls.
func (s *stream) updateState(change func()) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	change()
	s.changed.Broadcast()
}

func (s *stream) setDeadline(end *streamEnd, deadline time.Time) {
	s.updateState(func() {
		if end.timer != nil {
			end.timer.Stop()
		}
		end.deadline = deadline
		if time.Until(deadline) > 0 {
			end.timer = time.AfterFunc(time.Until(deadline), func() { s.updateState(func() {}) })
		}
	})
}

// socket is a net.Conn. Both of its addresses are the listener's.
type socket struct {
	address           net.Addr
	inbound, outbound *stream
}

func (c *socket) LocalAddr() net.Addr  { return c.address }
func (c *socket) RemoteAddr() net.Addr { return c.address }

func (c *socket) Read(destination []byte) (int, error) {
	s := c.inbound
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for ; ; s.changed.Wait() {
		switch err := s.reader.getError(); {
		case err != nil:
			return 0, err
		case s.buffer.Len() > 0:
			s.changed.Broadcast()
			return s.buffer.Read(destination)
		case s.writer.isClosed:
			return 0, io.EOF
		}
	}
}

func (c *socket) Write(data []byte) (writtenBytes int, err error) {
	s := c.outbound
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for writtenBytes < len(data) {
		switch err := s.writer.getError(); {
		case err != nil:
			return writtenBytes, err
		case s.reader.isClosed:
			return writtenBytes, syscall.EPIPE
		case s.buffer.Len() == streamBufferBytes:
			s.changed.Wait()
		default:
			count, _ := s.buffer.Write(data[writtenBytes:min(len(data), writtenBytes+streamBufferBytes-s.buffer.Len())])
			writtenBytes += count
			s.changed.Broadcast()
		}
	}
	return writtenBytes, nil
}

// CloseWrite makes the peer read EOF.
func (c *socket) CloseWrite() error {
	c.outbound.updateState(func() { c.outbound.writer.isClosed = true })
	return nil
}

// IsClosedByPeer is the equivalent of POLLRDHUP.
func (c *socket) IsClosedByPeer() bool {
	c.inbound.mutex.Lock()
	defer c.inbound.mutex.Unlock()
	return c.inbound.writer.isClosed
}

func (c *socket) Close() error {
	c.inbound.updateState(func() { c.inbound.reader.isClosed = true })
	return c.CloseWrite()
}

func (c *socket) SetReadDeadline(deadline time.Time) error {
	c.inbound.setDeadline(&c.inbound.reader, deadline)
	return nil
}

func (c *socket) SetWriteDeadline(deadline time.Time) error {
	c.outbound.setDeadline(&c.outbound.writer, deadline)
	return nil
}

func (c *socket) SetDeadline(deadline time.Time) error {
	return errors.Join(c.SetReadDeadline(deadline), c.SetWriteDeadline(deadline))
}
