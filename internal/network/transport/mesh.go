package transport

import (
	"cmp"
	"context"
	"log/slog"
	"net"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"golang.org/x/time/rate"

	"github.com/rookline/lockcell/internal/network/pki"
	"github.com/rookline/lockcell/internal/protocol/wire"
)

const (
	// MaxPeerFrameBytes bounds one message between replicas.
	MaxPeerFrameBytes  = 16 << 20
	maxPeerQueuedBytes = 64 << 20
	// In a cell with more than maxEagerPeerCount other members, a channel is dialed at its first use.
	maxEagerPeerCount = 8
	closeFlushTimeout = 100 * time.Millisecond
	warningInterval   = 10 * time.Second
)

// Handler receives what a Mesh observes. Its methods are called concurrently, and never after Close
// has returned.
type Handler interface {
	// HandleFrame receives the frames of one connection in order; frame is valid during the call.
	// Frames of a replaced connection can arrive late, and concurrently with its successor's.
	// An error closes the connection.
	HandleFrame(peer string, channel Channel, frame []byte) error
	// HandleStream serves a connection from DialStream. The mesh closes stream when it returns.
	HandleStream(peer string, stream net.Conn)
	// HandlePeerDown is a hint that the peer's process has ended: its kernel closed or refused a
	// control connection that this replica dialed. It can repeat and can be wrong.
	HandlePeerDown(peer string)
	// HandleReconnect says that the channel works again after it may have lost messages.
	HandleReconnect(peer string, channel Channel)
}

// CrashNotifier ends connections sooner after a crash of this process than the kernel does.
type CrashNotifier interface {
	// Register adds socket. The caller calls shutDown instead of relying on Close to end the connection.
	Register(socket syscall.Conn) (shutDown func())
}

// MeshConfig configures a Mesh.
type MeshConfig struct {
	Name string
	// Listener accepts peer connections. The mesh closes it.
	Listener net.Listener
	// Dial, if nil, is DialPeerSocket.
	Dial func(ctx context.Context, address string) (net.Conn, error)
	// Credentials are nil for plain TCP.
	Credentials *pki.Credentials
	Handler     Handler
	Logger      *slog.Logger
	// CheckSocket is optional. It can refuse an accepted or dialed connection before that carries a message.
	CheckSocket func(net.Conn) error
	// CrashNotifier is optional. It receives the accepted control connections.
	CrashNotifier CrashNotifier
}

// Mesh connects a replica to its peers. Each side sends only on connections that it dialed, so
// there is no negotiation about which connection is current. Delivery is at most once.
type Mesh struct {
	config MeshConfig
	ctx    context.Context
	cancel context.CancelFunc
	tasks  sync.WaitGroup
	// peers is replaced, never modified, so that Send takes no shared lock.
	peers    atomic.Pointer[map[string]*peer]
	warnings rate.Sometimes

	mutex           sync.Mutex // also serializes replacements of peers with Close
	inbound         map[*Conn]struct{}
	keepalivePeriod signal // as last announced
	// handshaking holds the accepted sockets that are not yet authenticated, oldest first.
	handshaking []net.Conn
}

type peer struct {
	name    string
	address string
	ctx     context.Context
	cancel  context.CancelFunc
	// links is indexed by message channel.
	links    []*link
	warnings rate.Sometimes
}

// NewMesh starts accepting connections, so Handler can be called before it returns.
func NewMesh(config MeshConfig) *Mesh {
	if config.Dial == nil {
		config.Dial = DialPeerSocket
	}
	config.Logger = cmp.Or(config.Logger, slog.New(slog.DiscardHandler))
	m := &Mesh{config: config, inbound: map[*Conn]struct{}{}, keepalivePeriod: 1, warnings: rate.Sometimes{Interval: warningInterval}}
	m.ctx, m.cancel = context.WithCancel(context.Background())
	m.peers.Store(&map[string]*peer{})
	m.tasks.Go(m.acceptConnections)
	m.tasks.Go(m.runKeepalives)
	if config.Credentials != nil {
		m.tasks.Go(m.reloadCredentials)
	}
	return m
}

// SetPeers replaces the set of replicas that Send can reach. It ignores this replica's own name
// and keeps the connections of unchanged peers. Host names are resolved at every dial.
func (m *Mesh) SetPeers(addressByName map[string]string) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if m.ctx.Err() != nil {
		return
	}
	previous, next := *m.peers.Load(), map[string]*peer{}
	for name, address := range addressByName {
		if existing := previous[name]; existing != nil && existing.address == address {
			next[name] = existing
		} else if name != m.config.Name {
			next[name] = m.startPeer(name, address)
		}
	}
	m.peers.Store(&next)
	for name, p := range previous {
		if next[name] != p {
			p.cancel()
		}
	}
	for l := range m.allLinks {
		l.setEager(len(next) <= maxEagerPeerCount)
	}
}

func (m *Mesh) startPeer(name, address string) *peer {
	p := &peer{name: name, address: address, warnings: rate.Sometimes{Interval: warningInterval}}
	p.ctx, p.cancel = context.WithCancel(m.ctx)
	for channel := range Channel(messageChannelCount) {
		l := newLink(m, p, channel)
		p.links = append(p.links, l)
		m.tasks.Go(l.run)
	}
	return p
}

func (m *Mesh) allLinks(yield func(*link) bool) {
	for _, p := range *m.peers.Load() {
		for _, l := range p.links {
			if !yield(l) {
				return
			}
		}
	}
}

// getLinks returns nil for an unknown peer.
func (m *Mesh) getLinks(peerName string) []*link {
	if p := (*m.peers.Load())[peerName]; p != nil {
		return p.links
	}
	return nil
}

// Send queues message and never blocks. It returns false if it dropped the message. A queued
// message can still be lost, in which case HandleReconnect follows once the peer is reachable.
func (m *Mesh) Send(peerName string, channel Channel, message wire.Message) bool {
	links := m.getLinks(peerName)
	return links != nil && links[channel].send(message)
}

// DialStream opens an authenticated connection that the peer passes to HandleStream. ctx limits
// only the dial. The caller closes the connection.
func (m *Mesh) DialStream(ctx context.Context, peerName string) (net.Conn, error) {
	p := (*m.peers.Load())[peerName]
	if p == nil {
		return nil, &net.AddrError{Err: "unknown peer", Addr: peerName}
	}
	return m.dialPeer(ctx, p, ChannelStream)
}

// Close briefly flushes queued messages, closes every connection and waits for all Handler calls.
func (m *Mesh) Close() error {
	flushContext, cancel := context.WithTimeout(m.ctx, closeFlushTimeout)
	defer cancel()
	for l := range m.allLinks {
		if conn := l.established.Load(); conn != nil {
			_ = conn.WaitForQueue(flushContext, 0)
		}
	}
	m.mutex.Lock()
	wasOpen := m.ctx.Err() == nil
	m.cancel()
	m.mutex.Unlock()
	defer m.tasks.Wait()
	if !wasOpen {
		return nil
	}
	return m.config.Listener.Close()
}
