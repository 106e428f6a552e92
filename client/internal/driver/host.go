package driver

import (
	"bytes"
	"context"
	"crypto/tls"
	"net"
	"time"

	"github.com/rookline/lockcell/internal/base/wakeup"
	"github.com/rookline/lockcell/internal/clientcore"
	"github.com/rookline/lockcell/internal/network/pki"
	"github.com/rookline/lockcell/internal/network/tcpstate"
	"github.com/rookline/lockcell/internal/protocol/wire"
)

// host is the clientcore.Host of a Driver. Its methods run with the mutex held.
type host struct{ *Driver }

// pendingDial is the latest dial of an endpoint.
type pendingDial struct {
	cancel context.CancelFunc
	// plain is nil until the dial has a TCP connection.
	plain net.Conn
}

func (h host) Dial(index int, address string) {
	ctx, cancel := context.WithCancel(h.lifetime)
	h.dials[index] = &pendingDial{cancel: cancel}
	keepaliveInterval, tlsConfig := h.pool.GetKeepaliveInterval(), h.selectTLSConfig(index)
	h.goroutines.Go(func() {
		defer cancel()
		h.runDial(ctx, index, address, keepaliveInterval, tlsConfig)
	})
}

// selectTLSConfig returns the configuration that describes the dial of the endpoint at index, or nil without TLS.
func (h host) selectTLSConfig(index int) *tls.Config {
	switch {
	case h.config.OptionalTLS == nil || !h.pool.IsDialOptional(index):
		return h.config.TLS
	case h.pool.IsDialRedundant(index):
		return pki.MarkRedundant(h.config.OptionalTLS)
	default:
		return h.config.OptionalTLS
	}
}

func (h host) Send(index int, request *wire.Request) { h.sockets[index].appendFrame(request) }

// Flush finds a writer unless there is one. Everything that is appended during one write leaves in the next,
// so batches grow with the load and need no timer.
func (h host) Flush(index int) {
	s := h.sockets[index]
	// The previous write may already have taken the frames.
	if s.needsWrite = s.frames != nil; s.hasWriter || !s.needsWrite {
		return
	}
	if s.hasWriter = true; h.mayCallerWrite && h.callerSocket == nil {
		h.callerSocket = s
	} else {
		go h.runWriter(s, nil)
	}
}

func (h host) Close(index int) {
	// A connection has the socket of its dial. It closes before the pool opens the next.
	dial := h.dials[index]
	dial.cancel()
	if dial.plain != nil {
		_ = dial.plain.Close()
	}
	dial.plain, h.sockets[index] = nil, nil
}

func (h host) IsAcknowledged(index int) bool {
	if h.sockets[index] == nil {
		return h.dials[index].plain != nil
	}
	return tcpstate.Read(h.sockets[index].plain).IsAcknowledged
}

func (h host) getRoundTrip(index int) time.Duration {
	return tcpstate.Read(h.sockets[index].plain).MinRoundTrip
}

func (h host) SetKeepalive(index int, interval time.Duration) {
	setKeepaliveInterval(h.sockets[index].plain, interval)
}

func (host) Complete(call *clientcore.Call) {
	signal, _ := call.Owner.(chan struct{})
	wakeup.Notify(signal)
}

func (d *Driver) runDial(
	ctx context.Context, index int, address string, keepaliveInterval time.Duration, tlsConfig *tls.Config,
) {
	s, hello, err := d.connect(ctx, address, tlsConfig, func(plain net.Conn) {
		// A handshake that waits sends nothing else, so it would not notice that the other machine has restarted.
		setKeepaliveInterval(plain, keepaliveInterval)
		d.mutex.Lock()
		defer d.mutex.Unlock()
		if ctx.Err() == nil {
			d.dials[index].plain = plain
		}
	})
	if err == nil {
		setKeepaliveInterval(s.plain, 0)
	}
	now := d.lock()
	defer d.unlock()
	d.signalDialEnd()
	isCancelled := ctx.Err() != nil
	switch {
	case isCancelled && err == nil:
		s.close()
	case isCancelled:
	case err != nil:
		d.dials[index].plain = nil
		d.pool.HandleDialError(index, err, now)
	default:
		d.sockets[index] = s
		d.pool.HandleHello(index, hello, now)
		// A new goroutine does not inherit the large stack of the TLS handshake.
		d.goroutines.Go(func() { d.runReader(index, s) })
	}
}

// setKeepaliveInterval selects the default of package net if interval is 0. It ignores a connection that is not TCP.
func setKeepaliveInterval(plain net.Conn, interval time.Duration) {
	if tcp, isTCP := plain.(*net.TCPConn); isTCP {
		_ = tcp.SetKeepAliveConfig(net.KeepAliveConfig{Enable: true, Idle: interval, Interval: interval}) // The pool's timeouts still apply.
	}
}

// runReader runs until the pool has closed s, the connection to the endpoint at index.
func (d *Driver) runReader(index int, s *socket) {
	for isOpen := true; isOpen; {
		response := &wire.Response{}
		err := s.readMessage(response)
		switch now := d.lock(); {
		case d.sockets[index] != s:
		case err != nil:
			d.pool.HandleLoss(index, err, now)
		default:
			d.pool.HandleResponse(index, response, now)
		}
		isOpen = d.sockets[index] == s
		d.unlock()
	}
}

// writeWithoutBlocking makes one write as the writer of s, with the mutex released, and leaves the rest to a goroutine.
func (d *Driver) writeWithoutBlocking(s *socket) {
	frames := s.takeFrames()
	d.mutex.Unlock()
	remainder := s.tryWrite(s.encrypt(frames))
	d.mutex.Lock()
	if s.hasWriter = remainder != nil || s.needsWrite; s.hasWriter {
		go d.runWriter(s, remainder)
	}
}

// runWriter is the writer of s. It writes remainder, unless that is nil, and then all flushed frames.
func (d *Driver) runWriter(s *socket, remainder *bytes.Buffer) {
	if remainder != nil {
		s.write(remainder)
	}
	d.mutex.Lock()
	defer d.mutex.Unlock()
	for s.needsWrite {
		frames := s.takeFrames()
		d.mutex.Unlock()
		s.write(s.encrypt(frames))
		d.mutex.Lock()
	}
	s.hasWriter = false
}
