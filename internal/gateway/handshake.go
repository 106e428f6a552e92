package gateway

import (
	"crypto/tls"
	"errors"
	"net"
	"runtime"
	"time"
)

const (
	// One in coresPerHandshake cores, and at least one, may compute TLS handshakes.
	coresPerHandshake = 4
	// A handshake that cannot start within maxHandshakeQueueDelay is dropped, since its client is
	// about to give up and the work would be wasted.
	maxHandshakeQueueDelay = 2 * time.Second
)

var errHandshakeQueueTimeout = errors.New("too many TLS handshakes are waiting")

// handshakeLimiter keeps a reconnect storm from taking the CPU time of consensus. A handshake holds
// a slot only while it computes, never while it waits for its client, so slow or silent clients
// cannot exhaust the slots.
type handshakeLimiter struct {
	slots chan struct{}
	// entry lets one new handshake at a time wait for a slot, which gives started ones priority.
	entry chan struct{}
}

func newHandshakeLimiter() *handshakeLimiter {
	slotCount := max(1, runtime.GOMAXPROCS(0)/coresPerHandshake)
	return &handshakeLimiter{slots: make(chan struct{}, slotCount), entry: make(chan struct{}, 1)}
}

func (l *handshakeLimiter) runHandshake(socket net.Conn, config *tls.Config) (*tls.Conn, error) {
	limited := &handshakeSocket{Conn: socket, limiter: l}
	secured := tls.Server(limited, config)
	err := secured.Handshake()
	limited.releaseSlot()
	limited.limiter = nil
	return secured, err
}

// handshakeSocket holds a slot from the end of each read to the start of the next. The writes in
// between are a few kilobytes into an empty socket buffer and do not block.
type handshakeSocket struct {
	net.Conn
	limiter    *handshakeLimiter // nil after the handshake
	holdsSlot  bool
	hasStarted bool
}

func (h *handshakeSocket) Read(destination []byte) (int, error) {
	if h.limiter == nil {
		return h.Conn.Read(destination)
	}
	h.releaseSlot()
	count, err := h.Conn.Read(destination)
	if err != nil {
		return count, err
	}
	if !h.hasStarted {
		select {
		case h.limiter.entry <- struct{}{}:
			defer func() { <-h.limiter.entry }()
		case <-time.After(maxHandshakeQueueDelay):
			return 0, errHandshakeQueueTimeout
		}
	}
	h.limiter.slots <- struct{}{}
	h.holdsSlot, h.hasStarted = true, true
	return count, nil
}

func (h *handshakeSocket) releaseSlot() {
	if h.holdsSlot {
		h.holdsSlot = false
		<-h.limiter.slots
	}
}
