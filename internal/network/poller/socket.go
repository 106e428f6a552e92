package poller

import (
	"crypto/tls"
	"net"
	"os"
)

const defaultBudgetBytes = 64 << 10

// Socket is a connection that carries frames. Until Poller.Add, one goroutine performs the handshake with
// StartTLS and Conn. The other methods are valid once Poller.Wait has returned the socket.
type Socket struct {
	// Owner is the caller's state for this socket.
	Owner any
	// MaxFrameBytes bounds a received message. It can change between frames.
	MaxFrameBytes int
	// BudgetBytes bounds the bytes that one ReadFrames reads, and that one Flush or Wait writes.
	BudgetBytes int

	raw     rawConn
	secured *tls.Conn // nil without TLS
	poller  *Poller
	driver  driver

	partialFrame []byte
	appended     *[]byte // frames that await Flush, in a pooled buffer
	backlog      []byte  // flushed bytes, after encryption, that the driver has not accepted
	// keyUpdateCount counts the reads that added a TLS reply to the current backlog.
	keyUpdateCount              int
	readError, writeError       error
	isReady, isPaused, isClosed bool
}

// rawConn is the connection below TLS. After Poller.Add it only moves bytes in memory.
type rawConn struct {
	net.Conn
	socket *Socket
	unread []byte
}

// UnwrapConn takes the connection that StartTLS has passed to newConn, and returns the argument of NewSocket.
func UnwrapConn(conn net.Conn) net.Conn {
	if raw, isRaw := conn.(*rawConn); isRaw {
		return raw.Conn
	}
	return conn
}

func (c *rawConn) Read(destination []byte) (int, error) {
	switch {
	case len(c.unread) > 0:
		count := copy(destination, c.unread)
		c.unread = c.unread[count:]
		return count, nil
	case c.socket.poller == nil:
		return c.Conn.Read(destination)
	default:
		return 0, os.ErrDeadlineExceeded // crypto/tls keeps a partial record after a timeout.
	}
}

// Write cannot fail after Poller.Add, because every write error is final for crypto/tls.
func (c *rawConn) Write(data []byte) (int, error) {
	p := c.socket.poller
	if p == nil {
		return c.Conn.Write(data)
	}
	p.encrypted = append(p.encrypted, data...)
	return len(data), nil
}

// NewSocket takes ownership of conn.
func NewSocket(conn net.Conn, maxFrameBytes int) *Socket {
	s := &Socket{MaxFrameBytes: maxFrameBytes, BudgetBytes: defaultBudgetBytes}
	s.raw = rawConn{Conn: conn, socket: s}
	return s
}

// StartTLS adds TLS. newConn is tls.Server or tls.Client. The caller completes the handshake before Poller.Add.
func (s *Socket) StartTLS(newConn func(net.Conn, *tls.Config) *tls.Conn, config *tls.Config) *tls.Conn {
	s.secured = newConn(&s.raw, config)
	return s.secured
}

// Conn returns the blocking connection, which is a *tls.Conn after StartTLS. After Poller.Add only its
// addresses and its TLS state may be used.
func (s *Socket) Conn() net.Conn {
	if s.secured != nil {
		return s.secured
	}
	return &s.raw
}

// SetPaused selects whether Wait ignores the socket's input.
func (s *Socket) SetPaused(isPaused bool) {
	if s.isPaused != isPaused {
		s.isPaused = isPaused
		s.updateInterest()
	}
}

func (s *Socket) updateInterest() {
	if s.isClosed {
		return
	}
	if err := s.driver.setInterest(!s.isPaused, len(s.backlog) > 0); err != nil {
		s.readError = err
		s.poller.post(s)
	}
}

// QueuedBytes returns the bytes that were appended and that the kernel has not accepted.
func (s *Socket) QueuedBytes() int {
	if s.appended == nil {
		return len(s.backlog)
	}
	return len(s.backlog) + len(*s.appended)
}

// BufferedBytes returns QueuedBytes plus the memory of a partially received frame.
func (s *Socket) BufferedBytes() int { return s.QueuedBytes() + cap(s.partialFrame) }

// Close discards QueuedBytes. It never blocks and may be repeated. It sends no TLS closing alert, because
// framing detects truncation.
func (s *Socket) Close() {
	if s.isClosed {
		return
	}
	s.isClosed, s.readError, s.writeError = true, net.ErrClosed, net.ErrClosed
	s.partialFrame, s.appended, s.backlog = nil, nil, nil
	delete(s.poller.sockets, s)
	s.driver.close()
}
