package transport

import (
	"cmp"
	"context"
	"log/slog"
	"math/rand/v2"
	"net"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"golang.org/x/time/rate"

	"github.com/rookline/lockcell/internal/base/clock"
	"github.com/rookline/lockcell/internal/base/mailbox"
	"github.com/rookline/lockcell/internal/network/pki"
	"github.com/rookline/lockcell/internal/network/poller"
	"github.com/rookline/lockcell/internal/network/tcpsocket"
	"github.com/rookline/lockcell/internal/protocol/peerwire"
	"github.com/rookline/lockcell/internal/protocol/wire"
)

const (
	// tickInterval is the period of the mesh's only timer. Timeouts count ticks, so that a pause of this
	// process is not mistaken for the silence of a peer.
	tickInterval     = 200 * time.Millisecond
	timeoutTickCount = 3
	// staleTickCount is the silence after which the delayed messages of a connection are dropped.
	staleTickCount = 10
	// maxDialsPerTick slows the retries of a replica that is cut off from a large cell.
	maxDialsPerTick = 16
	// WarningInterval separates the warnings whose rate the other side of a connection decides.
	WarningInterval = 10 * time.Second
)

// Handler receives what a Mesh observes. Mesh.Wait calls all methods but HandleStream. They must not call the Mesh.
type Handler interface {
	// HandleMessage receives the messages of each lane in order, and owns message. Those of a replaced
	// connection can arrive late. An error closes the connection.
	//
	// isRestricted says that the sender has a gateway certificate, and this member a replica certificate. peer is then
	// only the name that the sender claims. Only HandleMessage and HandleStream are called for such a sender.
	HandleMessage(peer string, isRestricted bool, message []byte) error
	// HandlePartialLogMessage says that more of a message of LaneLog has arrived.
	HandlePartialLogMessage(peer string)
	// HandlePeerDown is a hint that the peer's process has ended: its kernel closed or refused a
	// connection. It can repeat and can be wrong.
	HandlePeerDown(peer string)
	// HandleReconnect says that the peer has another connection. Earlier messages in either direction may be lost.
	HandleReconnect(peer string)
	// HandleStream serves a connection from DialStream, on its own goroutine. The mesh closes stream afterwards.
	HandleStream(peer string, isRestricted bool, stream net.Conn)
}

// CrashNotifier ends connections sooner after a crash of this process than the kernel does.
type CrashNotifier interface {
	// Register duplicates the descriptor of socket, so the connection lasts until shutDown is called.
	Register(socket syscall.Conn) (shutDown func())
}

// MeshConfig configures a Mesh.
type MeshConfig struct {
	// Name and Address are what other replicas pass to SetPeers for this one.
	Name, Address string
	// Listener accepts peer connections. The mesh closes it.
	Listener net.Listener
	Dial     func(ctx context.Context, address string) (net.Conn, error)
	// RefreshAddress is optional. It gets the address of a peer at its connection and in each tick, so that Dial can
	// reach a peer that has only dialed so far without the resolver.
	RefreshAddress func(address string, remote net.Addr)
	// Credentials are nil for plain TCP.
	Credentials *pki.Credentials
	Handler     Handler
	Logger      *slog.Logger
	// CheckSocket is optional. It can refuse an accepted or dialed connection before that carries a message.
	CheckSocket func(net.Conn) error
	// CrashNotifier is optional. It receives all connections but streams.
	CrashNotifier CrashNotifier
}

// Mesh connects a replica to each peer by one two-way connection, which either side dials at its first
// message. Delivery is at most once.
//
// One goroutine, the loop, repeats Wait, Send and Flush. Only Wake, DialStream and ListSentBytes are safe for
// concurrent use. Dials and handshakes run on goroutines of their own. See journal/decisions/peer-connections.md.
type Mesh struct {
	config   MeshConfig
	ctx      context.Context
	cancel   context.CancelFunc
	tasks    sync.WaitGroup
	poller   *poller.Poller
	warnings rate.Sometimes
	// processID is that of peerwire.PeerHello.
	processID uint64

	connections map[*connection]struct{}
	// linkByName holds the peers of SetPeers. linkByEndpoint also holds any other replica that has connected.
	linkByName     map[string]*link
	linkByEndpoint map[endpoint]*link
	// sendersByName holds the links on which messages from each name have arrived.
	sendersByName map[string][]*link
	nextTickAt    time.Time
	failedDials   mailbox.Mailbox[*dial]

	// processIDByEndpoint holds the dialerID of each link's current connection, unless that is silent.
	processIDByEndpoint sync.Map
	latestRefusal       atomic.Pointer[releaseRefusal]

	// smallSegmentPeers has a key for the name of each link whose current connection has small segments.
	smallSegmentPeers sync.Map

	sentBytes sentByteTable
	// deliveryRatioBits holds the result of GetDeliveryRatio.
	deliveryRatioBits atomic.Uint32

	handshakeMutex sync.Mutex
	// handshaking holds the accepted sockets that are not yet authenticated, oldest first.
	handshaking []net.Conn
}

// NewMesh starts accepting connections, so Handler.HandleStream can be called before it returns.
func NewMesh(config MeshConfig) *Mesh {
	if config.CheckSocket == nil {
		config.CheckSocket = func(net.Conn) error { return nil }
	}
	if config.RefreshAddress == nil {
		config.RefreshAddress = func(string, net.Addr) {}
	}
	tcpsocket.PeerOptions.Apply(config.Listener)
	config.Logger = cmp.Or(config.Logger, slog.New(slog.DiscardHandler))
	m := &Mesh{
		config: config, poller: poller.New(), warnings: rate.Sometimes{Interval: WarningInterval},
		connections: map[*connection]struct{}{}, linkByEndpoint: map[endpoint]*link{},
		sendersByName: map[string][]*link{},
		processID:     rand.Uint64() | 1,
	}
	m.failedDials.Wake = m.Wake
	m.ctx, m.cancel = context.WithCancel(context.Background())
	m.tasks.Go(m.acceptConnections)
	if config.Credentials != nil {
		m.tasks.Go(m.reloadCredentials)
	}
	return m
}

func (m *Mesh) newHello(hasSmallSegments bool) *peerwire.PeerHello {
	return &peerwire.PeerHello{
		PeerAddress: m.config.Address, ProcessId: m.processID, ExcludesEarlierReleases: true,
		HasSmallSegments: hasSmallSegments,
	}
}

func (m *Mesh) reloadCredentials() {
	for clock.Sleep(m.ctx, pki.ReloadInterval) == nil {
		m.config.Credentials.MaybeReload()
	}
}

// SetPeers replaces the set of replicas that Send can reach.
func (m *Mesh) SetPeers(addressByName map[string]string) {
	m.linkByName = map[string]*link{}
	for name, address := range addressByName {
		l := m.getLink(endpoint{name: name, address: address})
		m.linkByName[name] = l
		if l.current != nil { // The peer has dialed before it was known, and may end before the next tick.
			l.refreshAddress()
		}
	}
}

func (m *Mesh) getLink(peer endpoint) *link {
	if m.linkByEndpoint[peer] == nil {
		m.linkByEndpoint[peer] = &link{mesh: m, endpoint: peer, warnings: rate.Sometimes{Interval: WarningInterval}}
	}
	return m.linkByEndpoint[peer]
}

// GetPeerAddress returns "" for an unknown peer.
func (m *Mesh) GetPeerAddress(peer string) string {
	if l := m.linkByName[peer]; l != nil {
		return l.address
	}
	return ""
}

// Send queues message until Flush, and does not retain it. It drops the message if the peer is unknown.
// If a queued message is lost, HandleReconnect follows on both sides once the peer is reachable.
func (m *Mesh) Send(peer string, lane Lane, message wire.Message) {
	m.enqueue(m.linkByName[peer], peer, lane, message)
}

// Reply is Send to every connected process that has sent a message as peer. That needs no address in SetPeers, and can
// have moved. If two processes have one name, both get the message, and neither starves the other.
func (m *Mesh) Reply(peer string, lane Lane, message wire.Message) {
	senders := m.sendersByName[peer]
	for _, l := range senders {
		if l.current != nil || len(senders) == 1 {
			m.enqueue(l, peer, lane, message)
		}
	}
}

func (m *Mesh) enqueue(l *link, peer string, lane Lane, message wire.Message) {
	switch size := message.SizeVT(); {
	case size > maxMessageBytes:
		m.config.Logger.Error("peer message dropped", "peer", peer, "bytes", size, "limit", maxMessageBytes)
	case l != nil:
		l.enqueue(lane, message, size)
	}
}

// CountGatewayBytes returns the unsent bytes of LaneGateway for peer.
func (m *Mesh) CountGatewayBytes(peer string) int {
	if l := m.linkByName[peer]; l != nil {
		return l.CountGatewayBytes()
	}
	return 0
}

// Flush ends a round: it writes to each peer at most once.
func (m *Mesh) Flush() {
	now, backloggedCount := time.Now(), 0
	for c := range m.connections {
		if c == c.link.current && c.link.IsBacklogged(&c.window) {
			backloggedCount++
		}
	}
	for c := range m.connections {
		c.flush(now, backloggedCount)
	}
}

// Wait blocks for at most timeout, until there is input or Wake is called, and passes the input to the Handler.
func (m *Mesh) Wait(timeout time.Duration) {
	sockets := m.poller.Wait(min(timeout, time.Until(m.nextTickAt)))
	now := time.Now()
	for _, socket := range sockets {
		c := socket.Owner.(*connection)
		if c.link == nil {
			m.getLink(c.peer).addConnection(c)
		}
		c.readFrames(now)
	}
	for _, d := range m.failedDials.TakeAll(nil) {
		d.handleFailure()
	}
	if !now.Before(m.nextTickAt) {
		m.nextTickAt = now.Add(tickInterval)
		m.runTick()
	}
}

// Wake ends the current Wait, or else the next.
func (m *Mesh) Wake() { m.poller.Wake() }

// GetPoller returns the poller in which Wait blocks. The loop may give it children.
func (m *Mesh) GetPoller() *poller.Poller { return m.poller }

func (m *Mesh) runTick() {
	for c := range m.connections {
		c.runTick()
	}
	m.measurePacketLoss()
	dialCount := 0
	for _, l := range m.linkByEndpoint { // The random order shares maxDialsPerTick between the links.
		if l.runTick(dialCount < maxDialsPerTick); l.maybeDial() {
			dialCount++
		}
	}
}

// Close follows the loop's last round. It closes every connection, which the peers take as a crash hint, and
// waits for all HandleStream calls.
func (m *Mesh) Close() error {
	m.cancel()
	err := m.config.Listener.Close()
	m.tasks.Wait()
	for _, socket := range m.poller.Wait(0) {
		m.connections[socket.Owner.(*connection)] = struct{}{}
	}
	for c := range m.connections {
		c.shutDown()
	}
	m.poller.Close()
	return err
}
