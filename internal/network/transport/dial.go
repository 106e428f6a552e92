package transport

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"net"
	"slices"
	"time"

	"github.com/rookline/lockcell/internal/protocol/wire"
)

const (
	// peerSetupTimeout covers name resolution, the TCP and TLS handshakes and the acceptance.
	peerSetupTimeout = 10 * time.Second
	// An unanswered dial is joined by another every dialOverlapInterval.
	dialOverlapInterval = 200 * time.Millisecond
	maxOverlappingDials = 4
	// Messages wait for a connection for about maxDialQueueAge at most.
	maxDialQueueAge = time.Second
)

type dialResult struct {
	socket net.Conn
	err    error
}

// connect returns the first result of a series of overlapping dials. The oldest gets the full
// timeout, which a slow network needs; the newer ones find a healed network without waiting for
// TCP's retransmission timer. It stops if shouldContinue returns false before a new dial.
func (l *link) connect(shouldContinue func() bool) (net.Conn, error) {
	ctx, cancelAll := context.WithCancel(l.peer.ctx)
	defer cancelAll()
	interval := dialOverlapInterval
	if !l.isEager.Load() {
		interval = maxDialQueueAge
	}
	results := make(chan dialResult)
	var cancelFunctions []context.CancelFunc
	for {
		if len(cancelFunctions) == maxOverlappingDials {
			cancelFunctions[1]()
			cancelFunctions = slices.Delete(cancelFunctions, 1, 2)
		}
		cancelFunctions = append(cancelFunctions, l.startDial(ctx, results))
		select {
		case result := <-results:
			return result.socket, result.err
		case <-ctx.Done():
			return nil, ctx.Err()
		case <-l.redial:
		case <-time.After(interval):
		}
		if !shouldContinue() {
			return nil, context.Canceled
		}
	}
}

// startDial sends the result of one dial to results, unless it is cancelled first.
func (l *link) startDial(ctx context.Context, results chan<- dialResult) context.CancelFunc {
	select {
	case <-l.redial: // this dial satisfies the request
	default:
	}
	ctx, cancel := context.WithCancel(ctx)
	l.mesh.tasks.Go(func() {
		socket, err := l.mesh.dialPeer(ctx, l.peer, l.channel)
		if ctx.Err() == nil {
			select {
			case results <- dialResult{socket, err}:
				return
			case <-ctx.Done():
			}
		}
		if err == nil {
			_ = closeSocket(socket)
		}
	})
	return cancel
}

// DialPeerSocket opens a TCP connection with the socket options for traffic between replicas.
func DialPeerSocket(ctx context.Context, address string) (net.Conn, error) {
	return (&net.Dialer{Control: shortenRetransmissions}).DialContext(ctx, "tcp", address)
}

// dialPeer returns a connection that the peer has accepted.
func (m *Mesh) dialPeer(ctx context.Context, p *peer, channel Channel) (net.Conn, error) {
	ctx, cancel := context.WithTimeout(ctx, peerSetupTimeout)
	defer cancel()
	raw, err := m.config.Dial(ctx, p.address)
	if err != nil {
		return nil, err
	}
	stop := context.AfterFunc(ctx, func() { _ = raw.Close() })
	socket, err := m.requestAcceptance(NewDirectSocket(raw), Preamble{Version: wire.PeerProtocolVersion, Channel: channel, From: m.config.Name, To: p.name})
	if err == nil {
		err = m.checkSocket(raw) // The other end has an owner only after it was accepted.
	}
	if !stop() {
		err = ctx.Err()
	}
	if err != nil {
		_ = raw.Close()
		return nil, fmt.Errorf("handshake with peer %q: %w", p.name, err)
	}
	return socket, nil
}

func (m *Mesh) requestAcceptance(socket net.Conn, preamble Preamble) (net.Conn, error) {
	preamble.UsesTLS = m.config.Credentials != nil
	if _, err := socket.Write(preamble.Encode()); err != nil {
		return nil, err
	}
	if preamble.UsesTLS {
		socket = tls.Client(socket, m.config.Credentials.PeerClientConfig(preamble.To))
	}
	var reply [len(acceptedFrame)]byte
	if _, err := io.ReadFull(socket, reply[:]); err != nil {
		return nil, err
	}
	if reply != acceptedFrame {
		return nil, errors.New("the address does not serve the lockcell peer protocol")
	}
	return socket, nil
}
