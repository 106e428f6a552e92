package transport

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"net"
	"slices"
	"syscall"
	"time"

	"github.com/rookline/lockcell/internal/base/wakeup"
)

const (
	acceptRetryDelay = 20 * time.Millisecond
	// maxHandshakingCount bounds the descriptors that unauthenticated connections can hold.
	maxHandshakingCount = 256
)

// AcceptWithRetry accepts a connection, retrying while the process or the system is out of
// descriptors or memory.
func AcceptWithRetry(listener net.Listener) (net.Conn, error) {
	for {
		socket, err := listener.Accept()
		if _, isSystemError := errors.AsType[syscall.Errno](err); !isSystemError {
			return socket, err
		}
		time.Sleep(acceptRetryDelay)
	}
}

func (m *Mesh) acceptConnections() {
	for {
		raw, err := AcceptWithRetry(m.config.Listener)
		if err != nil {
			if m.ctx.Err() == nil {
				m.config.Logger.Error("peer listener failed", "error", err)
			}
			return
		}
		m.addHandshaking(raw)
		m.tasks.Go(func() {
			stop := context.AfterFunc(m.ctx, func() { shutDownSocket(raw) })
			defer stop()
			defer raw.Close()
			if err := m.serveInbound(raw); err != nil && !isClosedByPeer(err) && !errors.Is(err, net.ErrClosed) {
				m.warnings.Do(func() {
					m.config.Logger.Warn("peer connection rejected", "remote_address", raw.RemoteAddr().String(), "error", err)
				})
			}
		})
	}
}

// shutDownSocket ends the connection even if a CrashNotifier holds a duplicate of its descriptor.
func shutDownSocket(raw net.Conn) {
	if socket, ok := raw.(*net.TCPConn); ok {
		_ = socket.CloseWrite()
	}
	_ = raw.Close()
}

// addHandshaking evicts the oldest socket at the limit, so that idle connections cannot lock out a peer.
func (m *Mesh) addHandshaking(raw net.Conn) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if len(m.handshaking) == maxHandshakingCount {
		_ = m.handshaking[0].Close()
		m.handshaking = slices.Delete(m.handshaking, 0, 1)
	}
	m.handshaking = append(m.handshaking, raw)
}

func (m *Mesh) removeHandshaking(raw net.Conn) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.handshaking = slices.DeleteFunc(m.handshaking, func(other net.Conn) bool { return other == raw })
}

func (m *Mesh) serveInbound(raw net.Conn) error {
	socket, preamble, err := m.authenticate(NewDirectSocket(raw))
	m.removeHandshaking(raw)
	if err != nil {
		return err
	}
	if _, err := socket.Write(acceptedFrame[:]); err != nil {
		return err
	}
	// The peer is evidently running, so links to it need not wait for their backoff.
	for _, l := range m.getLinks(preamble.From) {
		if preamble.Channel == ChannelControl || preamble.Channel == l.channel {
			wakeup.Notify(l.redial)
		}
	}
	if preamble.Channel == ChannelStream {
		m.config.Handler.HandleStream(preamble.From, socket)
		return nil
	}
	if registered, ok := raw.(syscall.Conn); ok && preamble.Channel == ChannelControl && m.config.CrashNotifier != nil {
		shutDown := m.config.CrashNotifier.Register(registered)
		defer shutDown()
	}
	return m.receiveFrames(socket, preamble)
}

func (m *Mesh) checkSocket(socket net.Conn) error {
	if m.config.CheckSocket == nil {
		return nil
	}
	return m.config.CheckSocket(socket)
}

func (m *Mesh) authenticate(socket net.Conn) (net.Conn, Preamble, error) {
	if err := socket.SetDeadline(time.Now().Add(peerSetupTimeout)); err != nil {
		return nil, Preamble{}, err
	}
	preamble, err := ReadPreamble(socket)
	if err == nil {
		err = m.checkSocket(socket)
	}
	switch usesTLS := m.config.Credentials != nil; {
	case err != nil:
	case preamble.To != m.config.Name:
		err = fmt.Errorf("peer %q dialed replica %q, but this is %q", preamble.From, preamble.To, m.config.Name)
	case preamble.UsesTLS != usesTLS:
		err = fmt.Errorf("peer %q has TLS enabled=%t, but this replica has enabled=%t", preamble.From, preamble.UsesTLS, usesTLS)
	case usesTLS:
		secured := tls.Server(socket, m.config.Credentials.PeerServerConfig(preamble.From))
		socket, err = secured, secured.Handshake()
	}
	if err != nil {
		return nil, Preamble{}, err
	}
	return socket, preamble, socket.SetDeadline(time.Time{})
}

func (m *Mesh) receiveFrames(socket net.Conn, preamble Preamble) error {
	conn := newPeerConn(socket)
	conn.reader.keepsBulkBuffer = preamble.Channel != ChannelControl
	m.mutex.Lock()
	m.inbound[conn] = struct{}{}
	if m.keepalivePeriod != signalAccepted {
		_ = conn.Send(m.keepalivePeriod)
	}
	m.mutex.Unlock()
	defer m.removeInbound(conn)
	for {
		frame, err := conn.ReadFrame()
		if err == nil {
			err = m.config.Handler.HandleFrame(preamble.From, preamble.Channel, frame)
		}
		if err != nil && !m.isTrusted(conn) {
			err = errors.New("its certificate expired or its CA was removed")
		}
		if err != nil {
			return fmt.Errorf("%s channel from peer %q: %w", preamble.Channel, preamble.From, err)
		}
	}
}

// removeInbound announces the close of conn, unless the whole replica is stopping.
func (m *Mesh) removeInbound(conn *Conn) {
	m.mutex.Lock()
	delete(m.inbound, conn)
	m.mutex.Unlock()
	if m.ctx.Err() == nil && conn.Send(signalClosing) == nil {
		ctx, cancel := context.WithTimeout(m.ctx, peerSetupTimeout)
		defer cancel()
		_ = conn.WaitForQueue(ctx, 0)
	}
}
