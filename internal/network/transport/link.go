package transport

import (
	"context"
	"errors"
	"io"
	"net"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/rookline/lockcell/internal/base/wakeup"
	"github.com/rookline/lockcell/internal/protocol/wire"
)

const (
	minRedialDelay = 2 * time.Millisecond
	maxRedialDelay = 250 * time.Millisecond
	// A connection that lasted stableDuration is replaced without delay.
	stableDuration = 100 * time.Millisecond
)

// link maintains the outgoing connection of one channel to one peer.
type link struct {
	mesh    *Mesh
	peer    *peer
	channel Channel

	// conn takes the messages. During a dial it has no socket and only queues them.
	conn atomic.Pointer[Conn]
	// established is conn while it has a socket, and nil otherwise.
	established atomic.Pointer[Conn]
	// remainingTicks counts down to replaceIfDead.
	remainingTicks atomic.Int64
	isEager        atomic.Bool
	// demand wakes a link that is not eager; redial ends a backoff.
	demand chan struct{}
	redial chan struct{}

	// mayHaveLostMessages belongs to the goroutine of run.
	mayHaveLostMessages bool
}

func newLink(mesh *Mesh, p *peer, channel Channel) *link {
	l := &link{mesh: mesh, peer: p, channel: channel, demand: make(chan struct{}, 1), redial: make(chan struct{}, 1)}
	l.conn.Store(newPeerConn(nil))
	return l
}

func newPeerConn(socket net.Conn) *Conn {
	return NewConn(socket, ConnOptions{MaxFrameBytes: MaxPeerFrameBytes, MaxQueuedBytes: maxPeerQueuedBytes})
}

func (l *link) setEager(isEager bool) {
	l.isEager.Store(isEager)
	if isEager {
		wakeup.Notify(l.demand)
	}
}

func (l *link) send(message wire.Message) bool {
	err := l.conn.Load().Send(message)
	wakeup.Notify(l.demand)
	if errors.Is(err, ErrFrameTooLarge) {
		l.mesh.config.Logger.Error("peer message dropped", "peer", l.peer.name, "channel", l.channel.String(), "error", err)
	}
	return err == nil
}

// replaceIfDead retires a silent connection if a trial dial has a result before the next keepalive.
// A peer that is only slow or paused thus keeps its connections and loses no message.
func (l *link) replaceIfDead(conn *Conn) {
	isSilent := func() bool { return l.established.Load() == conn && l.remainingTicks.Load() <= 0 }
	if trial, err := l.connect(isSilent); err == nil {
		_ = closeSocket(trial)
	}
	if isSilent() {
		l.retire(conn)
	}
}

// retire closes conn, after directing later messages to the queue of the next connection.
func (l *link) retire(conn *Conn) {
	l.established.CompareAndSwap(conn, nil)
	l.conn.CompareAndSwap(conn, newPeerConn(nil))
	_ = conn.Close()
}

func (l *link) discardQueue() {
	l.retire(l.conn.Load())
	l.mayHaveLostMessages = true
}

func (l *link) run() {
	defer l.discardQueue()
	var delay time.Duration
	for l.waitForDial(delay) {
		delay = min(max(2*delay, minRedialDelay), maxRedialDelay)
		queueStart := time.Now()
		socket, err := l.connect(func() bool {
			if time.Since(queueStart) >= maxDialQueueAge {
				l.discardQueue()
				queueStart = time.Now()
			}
			return true
		})
		if err != nil {
			l.discardQueue()
			l.reportDialError(err)
			continue
		}
		connectedAt := time.Now()
		l.serve(socket)
		if time.Since(connectedAt) >= stableDuration {
			delay = 0
		}
	}
}

// waitForDial returns false if the peer was removed.
func (l *link) waitForDial(delay time.Duration) bool {
	done := l.peer.ctx.Done()
	if !l.isEager.Load() {
		select {
		case <-l.demand:
		case <-done:
		}
	}
	select {
	case <-time.After(delay):
	case <-l.redial:
	case <-done:
	}
	return l.peer.ctx.Err() == nil
}

func (l *link) reportDialError(err error) {
	if l.channel != ChannelControl || l.peer.ctx.Err() != nil {
		return
	}
	if errors.Is(err, syscall.ECONNREFUSED) {
		l.mesh.config.Handler.HandlePeerDown(l.peer.name)
	}
	l.peer.warnings.Do(func() {
		l.mesh.config.Logger.Warn("cannot connect to peer", "peer", l.peer.name, "address", l.peer.address, "error", err)
	})
}

// serve sends on socket until it fails or is retired.
func (l *link) serve(socket net.Conn) {
	conn := l.conn.Load()
	conn.attachSocket(socket)
	stop := context.AfterFunc(l.peer.ctx, func() { _ = conn.Close() })
	defer stop()
	l.remainingTicks.Store(maxMissedKeepalives)
	l.established.Store(conn)
	if l.mayHaveLostMessages {
		l.mesh.config.Handler.HandleReconnect(l.peer.name, l.channel)
	}
	err := l.readSignals(conn)
	l.retire(conn)
	l.mayHaveLostMessages = true
	if l.channel == ChannelControl && isClosedByPeer(err) {
		l.mesh.config.Handler.HandlePeerDown(l.peer.name)
	}
}

// readSignals returns nil if the peer announced its close.
func (l *link) readSignals(conn *Conn) error {
	for {
		frame, err := conn.ReadFrame()
		if err != nil || len(frame) != 1 || signal(frame[0]) == signalClosing {
			return err
		}
		l.remainingTicks.Store(int64(frame[0]) * maxMissedKeepalives)
	}
}

func isClosedByPeer(err error) bool {
	return errors.Is(err, io.EOF) || errors.Is(err, io.ErrUnexpectedEOF) ||
		errors.Is(err, syscall.ECONNRESET) || errors.Is(err, syscall.EPIPE)
}
