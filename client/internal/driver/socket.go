package driver

import (
	"bufio"
	"bytes"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"net"
	"sync"
	"time"

	"github.com/rookline/lockcell/internal/clientcore"
	"github.com/rookline/lockcell/internal/network/framing"
	"github.com/rookline/lockcell/internal/network/localuser"
	"github.com/rookline/lockcell/internal/network/nonblocking"
	"github.com/rookline/lockcell/internal/network/pki"
	"github.com/rookline/lockcell/internal/network/tcpsocket"
	"github.com/rookline/lockcell/internal/network/tcpstate"
	"github.com/rookline/lockcell/internal/protocol/wire"
)

// connectTimeout restarts the exponential backoff of TCP's connection attempts, which could otherwise delay
// the reconnection after a partition by most of a session lease.
const connectTimeout = 3500 * time.Millisecond

const (
	plainReadBufferBytes = 4096
	// securedReadBufferBytes is small because a tls.Conn already holds the whole record.
	securedReadBufferBytes = 128
)

// buffers holds empty buffers, so that an idle socket needs none.
// maxHelloZoneBytes keeps the hello within the size that a gateway accepts.
const maxHelloZoneBytes = 128

var buffers = sync.Pool{New: func() any { return new(bytes.Buffer) }}

func acquireBuffer() *bytes.Buffer {
	buffer, _ := buffers.Get().(*bytes.Buffer)
	return buffer
}

func releaseBuffer(buffer *bytes.Buffer) {
	buffer.Reset()
	buffers.Put(buffer)
}

// socket carries frames. It has one reader and one writer at a time.
type socket struct {
	plain       net.Conn
	plainWriter nonblocking.Writer
	// secured is nil without TLS. It reads from plain and writes to sink.
	secured *tls.Conn
	sink    recordSink
	reader  *bufio.Reader

	// Driver.mutex guards the remaining fields. frames is nil if there are none.
	frames                *bytes.Buffer
	needsWrite, hasWriter bool
}

// recordSink separates encryption from writing, because a tls.Conn cannot continue after a partial write.
type recordSink struct {
	net.Conn
	plainReader io.Reader
	// mutex is needed because tls.Conn.Read can write too. Such a record leaves with the next frames.
	mutex sync.Mutex
	// isCollecting is set after the handshake. records is nil if there are none.
	isCollecting bool
	records      *bytes.Buffer
}

func (r *recordSink) Read(buffer []byte) (int, error) { return r.plainReader.Read(buffer) }

func (r *recordSink) Write(data []byte) (int, error) {
	if !r.isCollecting {
		return r.Conn.Write(data)
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.records == nil {
		r.records = acquireBuffer()
	}
	return r.records.Write(data)
}

// connect dials address, and completes the TLS handshake and the exchange of hellos. onConnected gets the plain connection.
func (d *Driver) connect(
	ctx context.Context, address string, tlsConfig *tls.Config, onConnected func(net.Conn),
) (*socket, *wire.ServerHello, error) {
	ctx, cancel := context.WithTimeout(ctx, clientcore.QueuedHandshakeTimeout)
	defer cancel()
	ctx, abort := context.WithCancelCause(ctx)
	defer abort(nil)
	checkTime := time.Now().Add(clientcore.HandshakeTimeout)
	plain, err := d.dial(ctx, address)
	if err != nil {
		return nil, nil, clientcore.UnreachableError{Err: err}
	}
	onConnected(plain)
	checkTimer := time.AfterFunc(time.Until(checkTime), func() {
		if !tcpstate.Read(plain).IsAcknowledged {
			abort(context.DeadlineExceeded)
		}
	})
	defer checkTimer.Stop()
	var reloadProblem string
	if d.config.GetReloadProblem != nil {
		reloadProblem = d.config.GetReloadProblem()
	}
	s := &socket{plain: plain, plainWriter: nonblocking.NewWriter(plain)}
	s.sink.Conn, s.sink.plainReader = plain, nonblocking.NewReader(plain)
	var stream net.Conn = &s.sink
	readBufferBytes := plainReadBufferBytes
	if tlsConfig != nil {
		s.secured = tls.Client(&s.sink, tlsConfig)
		stream, readBufferBytes = s.secured, securedReadBufferBytes
	}
	s.reader = bufio.NewReaderSize(stream, readBufferBytes)
	stopClosing := context.AfterFunc(ctx, s.close)
	hello := &wire.ServerHello{}
	clientHello := &wire.ClientHello{ProtocolVersion: wire.ProtocolVersion}
	if len(d.config.Zone) <= maxHelloZoneBytes {
		clientHello.Zone = d.config.Zone
	}
	_ = framing.Write(stream, clientHello) // After an error, the read returns the gateway's reason for closing.
	err = s.readMessage(hello)
	if err == nil && (hello.Error == nil || hello.MemberDirectory != nil) && d.config.TLS == nil && !d.config.Insecure {
		err = localuser.CheckServer(plain)
	}
	if !stopClosing() {
		err = context.Cause(ctx)
	}
	if err != nil {
		s.close()
		return nil, nil, describeHandshakeError(address, pki.ExplainRejection(err, d.config.TLS), reloadProblem)
	}
	s.sink.isCollecting = true
	return s, hello, nil
}

func (d *Driver) dial(ctx context.Context, address string) (net.Conn, error) {
	if d.config.Dial == nil {
		return tcpsocket.ClientOptions.Dial(ctx, address, connectTimeout)
	}
	ctx, cancel := context.WithTimeout(ctx, connectTimeout)
	defer cancel()
	plain, err := d.config.Dial(ctx, address)
	if err == nil {
		tcpsocket.ClientOptions.Apply(plain)
	}
	return plain, err
}

func describeHandshakeError(address string, err error, reloadProblem string) error {
	switch {
	case pki.IsCredentialError(err) && reloadProblem != "":
		// The files may be in the middle of a renewal, and the previous ones can be as old as the last dial.
		return fmt.Errorf("TLS handshake with %s: %w; the previous TLS files were used: %s", address, err, reloadProblem)
	case pki.IsCredentialError(err):
		return clientcore.RejectionError{Reply: wire.NewError(wire.Code_UNAUTHENTICATED, "TLS handshake with %s: %v", address, err)}
	case pki.IsOptionalDialRefusal(err):
		return fmt.Errorf("%s refused an optional connection: it has no primary, or no room for more clients", address)
	case errors.Is(err, localuser.ErrOtherUser):
		return clientcore.RejectionError{Reply: wire.NewError(wire.Code_PERMISSION_DENIED, "%v", err)}
	case errors.Is(err, framing.ErrTooLarge):
		// The first bytes of any text reply, such as "HTTP", are a length above the limit.
		return fmt.Errorf("%s answered in another protocol, expected the --listen-client address of a replica", address)
	default:
		return fmt.Errorf("handshake with %s: %w", address, err)
	}
}

// readMessage decodes the next frame into message, which shares no memory with it.
func (s *socket) readMessage(message interface{ UnmarshalVT([]byte) error }) error {
	if _, err := s.reader.Peek(1); err != nil { // An idle socket waits here, without a buffer.
		return err
	}
	buffer := acquireBuffer()
	defer releaseBuffer(buffer)
	return framing.ReadMessage(s.reader, buffer, wire.MaxClientFrameBytes, message)
}

func (s *socket) appendFrame(message wire.Message) {
	if s.frames == nil {
		s.frames = acquireBuffer()
	}
	framing.Append(s.frames, message, message.SizeVT())
}

func (s *socket) takeFrames() *bytes.Buffer {
	frames := s.frames
	s.frames, s.needsWrite = nil, false
	return frames
}

// encrypt takes ownership of frames, and returns the bytes to write.
func (s *socket) encrypt(frames *bytes.Buffer) *bytes.Buffer {
	if s.secured == nil {
		return frames
	}
	if _, err := frames.WriteTo(s.secured); err != nil {
		s.close()
		frames.Reset()
		return frames
	}
	releaseBuffer(frames)
	s.sink.mutex.Lock()
	defer s.sink.mutex.Unlock()
	records := s.sink.records
	s.sink.records = nil
	return records
}

// tryWrite takes ownership of data, and returns the part that the socket did not accept at once, or nil.
func (s *socket) tryWrite(data *bytes.Buffer) *bytes.Buffer {
	if data.Next(s.plainWriter.TryWrite(data.Bytes())); data.Len() > 0 {
		return data
	}
	releaseBuffer(data)
	return nil
}

// write takes ownership of data. After an error no other frame may follow, so the reader reports a loss.
func (s *socket) write(data *bytes.Buffer) {
	if _, err := data.WriteTo(s.plain); err != nil {
		s.close()
	}
	releaseBuffer(data)
}

// close omits the TLS closing alert, which can block. Framing detects truncation.
func (s *socket) close() { _ = s.plain.Close() }
