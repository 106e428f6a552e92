package transport

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"net"
	"slices"
	"syscall"
	"time"

	"github.com/rookline/lockcell/internal/network/framing"
	"github.com/rookline/lockcell/internal/network/poller"
	"github.com/rookline/lockcell/internal/network/tcpsocket"
	"github.com/rookline/lockcell/internal/protocol/peerwire"
)

const (
	// SetupTimeout bounds all that precedes the first message or request of a peer or a client: name resolution and the handshakes.
	SetupTimeout        = 10 * time.Second
	maxOverlappingDials = 4
)

// dial is one attempt to connect a link. Its context ends when the loop has no further use for its result.
type dial struct {
	link   *link
	ctx    context.Context
	cancel context.CancelFunc
	err    error
	// hasSmallSegments says that the dial tests for an MTU black hole.
	hasSmallSegments bool
}

// startDial adds a dial to those in progress. The oldest gets the full timeout, which a slow network needs. The
// newer ones find a healed network without waiting for TCP's retransmission timer.
func (l *link) startDial() {
	l.dials = slices.DeleteFunc(l.dials, func(d *dial) bool { return d.ctx.Err() != nil })
	if len(l.dials) == maxOverlappingDials {
		l.dials[1].cancel()
	}
	d := &dial{link: l, hasSmallSegments: len(l.dials) == 0 && l.suspectsBlackHole()}
	d.ctx, d.cancel = context.WithCancel(l.mesh.ctx)
	l.dials = append(l.dials, d)
	l.mesh.tasks.Go(d.run)
}

func (l *link) cancelDials() {
	for _, d := range l.dials {
		d.cancel()
	}
	l.dials = nil
}

func (d *dial) run() {
	m, peer := d.link.mesh, d.link.endpoint
	raw, socket, err := m.dialPeer(tcpsocket.WithSmallSegments(d.ctx, d.hasSmallSegments), peer, ChannelMessages)
	if err == nil {
		// The peer uses the connection from this write on, so a cancellation no longer closes it.
		_ = framing.Write(socket.Conn(), m.newHello(d.hasSmallSegments)) // The loop's first read reports a failure.
		m.addSocket(raw, &connection{socket: socket, peer: peer, hasSmallSegments: d.hasSmallSegments})
		return
	}
	if d.err = err; d.ctx.Err() != nil {
		return
	}
	d.link.warnings.Do(func() {
		m.config.Logger.Warn("cannot connect to peer", "peer", peer.name, "address", peer.address, "error", err)
	})
	m.failedDials.Put(d)
}

// handleFailure runs on the loop.
func (d *dial) handleFailure() {
	if d.ctx.Err() != nil {
		return
	}
	d.cancel()
	l := d.link
	if l.current == nil {
		l.discardQueues()
	}
	if errors.Is(d.err, syscall.ECONNREFUSED) && l.isKnown() {
		l.mesh.config.Handler.HandlePeerDown(l.name)
	}
}

// DialStream opens an authenticated connection that the peer passes to HandleStream. ctx limits
// only the dial. The caller closes the connection.
func (m *Mesh) DialStream(ctx context.Context, peer, address string) (net.Conn, error) {
	_, hasSmallSegments := m.smallSegmentPeers.Load(peer)
	_, socket, err := m.dialPeer(tcpsocket.WithSmallSegments(ctx, hasSmallSegments), endpoint{name: peer, address: address}, ChannelStream)
	if err != nil {
		return nil, err
	}
	return countedStream{socket.Conn(), &m.sentBytes, peer}, nil
}

// dialPeer returns a connection that the peer has accepted.
func (m *Mesh) dialPeer(ctx context.Context, peer endpoint, channel Channel) (net.Conn, *poller.Socket, error) {
	ctx, cancel := context.WithTimeout(ctx, SetupTimeout)
	defer cancel()
	raw, err := m.config.Dial(ctx, peer.address)
	if err != nil {
		return nil, nil, err
	}
	stop := context.AfterFunc(ctx, func() { _ = raw.Close() })
	socket := poller.NewSocket(raw, maxPeerFrameBytes)
	preamble := Preamble{Version: peerwire.PeerProtocolVersion, Channel: channel, From: m.config.Name, To: peer.name}
	err = m.requestAcceptance(socket, preamble, peer.isRestricted || m.config.Credentials.HasGatewayRole())
	if err == nil {
		err = m.config.CheckSocket(raw) // The other end has an owner only after it was accepted.
	} else if isClosedByPeer(err) {
		err = fmt.Errorf("%w; it has stopped, or its log says why it refuses this replica. If it has another version: %s", err, upgradeStep)
	}
	if !stop() {
		err = ctx.Err()
	}
	if err != nil {
		_ = raw.Close()
		return nil, nil, fmt.Errorf("handshake with peer %q: %w", peer.name, err)
	}
	return raw, socket, nil
}

func (m *Mesh) requestAcceptance(socket *poller.Socket, preamble Preamble, acceptsGateway bool) error {
	preamble.UsesTLS = m.config.Credentials != nil
	if _, err := socket.Conn().Write(preamble.Encode()); err != nil {
		return err
	}
	if preamble.UsesTLS {
		socket.StartTLS(tls.Client, m.config.Credentials.PeerClientConfig(preamble.To, acceptsGateway))
	}
	var reply [len(preambleMagic)]byte
	if _, err := io.ReadFull(socket.Conn(), reply[:]); err != nil {
		return err
	}
	if string(reply[:]) != preambleMagic {
		return errors.New("the address does not serve the lockcell peer protocol")
	}
	return nil
}
