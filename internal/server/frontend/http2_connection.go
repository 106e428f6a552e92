package frontend

import (
	"crypto/tls"
	"time"

	"github.com/rookline/lockcell/internal/network/http2server"
	"github.com/rookline/lockcell/internal/network/pki"
	"github.com/rookline/lockcell/internal/protocol/logwire"
)

// maxAnonymousRequestCount bounds the requests of a connection without a client certificate. It exceeds 1 because
// Java 17 fails a request whose response follows a GOAWAY frame. The sweep closes such a connection once it is idle.
const maxAnonymousRequestCount = 16

// http2Connection is what a connection of a socket loop has if its protocol is HTTP/2. It belongs to that loop.
type http2Connection struct {
	*httpConnection
	// protocol is nil until the loop first reads the socket.
	protocol      *http2server.Connection
	remoteAddress string
	// tlsState is nil without TLS.
	tlsState     *tls.ConnectionState
	requestCount int
}

// startHTTP2 passes c, whose preface has been read, to its loop.
func (c *httpConnection) startHTTP2(tlsState *tls.ConnectionState) {
	c.http2 = &http2Connection{httpConnection: c, remoteAddress: c.accepted.RemoteAddr().String(), tlsState: tlsState}
	if tlsState != nil {
		c.client.Caller = logwire.NewCaller(pki.IdentifyClient(*tlsState)) // The record of an eviction names it.
	}
	c.socket.Owner = c.connection
	c.loop.poller.Add(c.socket)
}

// readFrames reads the socket once, and runs the handlers that can continue. An error is final.
func (c *http2Connection) readFrames() error {
	if c.protocol == nil {
		c.protocol = http2server.NewConnection(c)
		c.loop.connections[c.connection] = struct{}{}
	}
	err := c.socket.ReadBytes(c.receive)
	if err != nil {
		c.socket.Flush() // It may hold the reason.
		return err
	}
	// The poller also returns a socket whose output has made progress.
	c.protocol.ResumeWriters()
	c.runChangedStreams()
	return nil
}

func (c *http2Connection) receive(data []byte) error {
	c.recordInput(len(data))
	return c.protocol.Receive(data)
}

func (c *http2Connection) runChangedStreams() {
	for stream := c.protocol.NextChangedStream(); stream != nil; stream = c.protocol.NextChangedStream() {
		switch {
		case stream.Owner != nil:
			stream.Owner.(*http2Exchange).resume()
		case stream.IsReset():
			stream.Release()
		default:
			c.startExchange(stream)
		}
	}
}

// cancelRequests follows the closing of the socket.
func (c *http2Connection) cancelRequests() {
	c.protocol.Close()
	c.runChangedStreams()
}

// isIdleAndAnonymous reports whether c lacks a certificate, has sent a request, and then nothing for a whole
// interval of the sweep. Without a stream, c may still be sending a body that is discarded.
func (c *http2Connection) isIdleAndAnonymous(interval time.Duration) bool {
	return c.lacksCertificate && c.requestCount > 0 && c.idleDuration > interval
}

// closeIfIdle closes c unless it has a request. The client of a watch need not send any.
func (c *http2Connection) closeIfIdle() {
	if c.protocol.HasStreams() {
		c.idleDuration = 0
		return
	}
	c.protocol.GoAway()
	c.socket.Flush()
	c.close()
}

// Write implements http2server.Output. It passes a large response to the kernel at once. What that does not take stays
// with the handler, for which the Gateway has reserved the memory.
func (c *http2Connection) Write(data []byte) (int, error) {
	if c.isClosed {
		return len(data), nil
	}
	c.socket.AppendBytes(data)
	c.stalledBytes -= len(data) // The protocol writes a body only while the client reads.
	c.markUnflushed()
	if c.socket.QueuedBytes() >= http2server.MaxQueuedBytes {
		c.socket.Flush()
	}
	return len(data), nil
}

// QueuedBytes implements http2server.Output.
func (c *http2Connection) QueuedBytes() int { return c.socket.QueuedBytes() }
