package transport

import (
	"bytes"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"net"
	"slices"
	"sync"
	"syscall"
	"time"

	"github.com/rookline/lockcell/internal/network/framing"
	"github.com/rookline/lockcell/internal/network/pki"
	"github.com/rookline/lockcell/internal/network/poller"
	"github.com/rookline/lockcell/internal/protocol/peerwire"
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
			if err := m.serveInbound(raw); err != nil {
				m.logRejection(raw, err)
				_ = raw.Close()
			}
		})
	}
}

func (m *Mesh) logRejection(conn net.Conn, err error) {
	if !isClosedByPeer(err) && !errors.Is(err, net.ErrClosed) {
		m.warnings.Do(func() {
			m.config.Logger.Warn("peer connection rejected", "remote_address", conn.RemoteAddr().String(), "error", err)
		})
	}
}

// addHandshaking evicts the oldest socket at the limit, so that idle connections cannot lock out a peer.
func (m *Mesh) addHandshaking(raw net.Conn) {
	m.handshakeMutex.Lock()
	defer m.handshakeMutex.Unlock()
	if len(m.handshaking) == maxHandshakingCount {
		_ = m.handshaking[0].Close()
		m.handshaking = slices.Delete(m.handshaking, 0, 1)
	}
	m.handshaking = append(m.handshaking, raw)
}

func (m *Mesh) removeHandshaking(raw net.Conn) {
	m.handshakeMutex.Lock()
	defer m.handshakeMutex.Unlock()
	m.handshaking = slices.DeleteFunc(m.handshaking, func(other net.Conn) bool { return other == raw })
}

func (m *Mesh) serveInbound(raw net.Conn) error {
	defer context.AfterFunc(m.ctx, func() { _ = raw.Close() })()
	socket := poller.NewSocket(raw, maxPeerFrameBytes)
	preamble, err := m.authenticate(raw, socket)
	m.removeHandshaking(raw)
	if err != nil {
		return err
	}
	isRestricted := m.isRestrictedPeer(socket)
	if preamble.Channel == ChannelStream {
		_ = raw.SetDeadline(time.Time{}) // The first read reports a closed connection.
		stream := countedStream{socket.Conn(), &m.sentBytes, preamble.From}
		m.config.Handler.HandleStream(preamble.From, isRestricted, stream)
		return raw.Close()
	}
	if preamble.Channel == ChannelIdentification {
		err = framing.Write(socket.Conn(), m.newHello(false))
		_, _ = socket.Conn().Read(make([]byte, 1)) // The dialer closes first, because its CheckSocket needs this end open.
		return errors.Join(err, raw.Close())
	}
	// The address also confirms that the dial was not cancelled, whose close would be taken as a crash hint.
	var dialer peerwire.PeerHello
	if err = framing.ReadMessage(socket.Conn(), new(bytes.Buffer), maxPeerFrameBytes, &dialer); err != nil {
		return err
	}
	if dialer.ProcessId == 0 {
		return m.refuseRelease(preamble.From)
	}
	peer := endpoint{preamble.From, dialer.PeerAddress, isRestricted}
	if err = m.checkDialer(peer, dialer.ProcessId); err == nil {
		m.addSocket(raw, &connection{
			socket: socket, peer: peer, dialerID: dialer.ProcessId, hasSmallSegments: dialer.HasSmallSegments,
		})
	}
	return err
}

// isRestrictedPeer takes an authenticated socket.
func (m *Mesh) isRestrictedPeer(socket *poller.Socket) bool {
	secured, usesTLS := socket.Conn().(*tls.Conn)
	return usesTLS && !m.config.Credentials.HasGatewayRole() &&
		pki.GetRole(secured.ConnectionState().PeerCertificates[0]) == pki.RoleGateway
}

func (m *Mesh) authenticate(raw net.Conn, socket *poller.Socket) (Preamble, error) {
	_ = raw.SetDeadline(time.Now().Add(SetupTimeout)) // The read reports a closed connection.
	preamble, err := ReadPreamble(raw)
	if err == nil {
		err = m.config.CheckSocket(raw)
	}
	switch usesTLS := m.config.Credentials != nil; {
	case err != nil:
	case preamble.Channel > ChannelIdentification:
		err = fmt.Errorf("peer %q dialed unknown channel %d", preamble.From, preamble.Channel)
	case preamble.To != m.config.Name:
		err = fmt.Errorf("peer %q dialed replica %q, but this is %q", preamble.From, preamble.To, m.config.Name)
	case preamble.UsesTLS != usesTLS:
		err = fmt.Errorf("peer %q has TLS enabled=%t, but this replica has enabled=%t", preamble.From, preamble.UsesTLS, usesTLS)
	case usesTLS:
		err = socket.StartTLS(tls.Server, m.config.Credentials.PeerServerConfig(preamble.From)).Handshake()
	}
	if err == nil {
		_, err = socket.Conn().Write([]byte(preambleMagic))
	}
	return preamble, err
}

// addSocket passes a dialed or accepted connection to the loop.
func (m *Mesh) addSocket(raw net.Conn, c *connection) {
	c.shutDown = func() {}
	if tcpConn, isTCP := raw.(*net.TCPConn); isTCP && m.config.CrashNotifier != nil {
		c.shutDown = sync.OnceFunc(m.config.CrashNotifier.Register(tcpConn))
	}
	c.socket.Owner, c.socket.BudgetBytes = c, maxWindowBytes
	m.poller.Add(c.socket)
}
