package transport

import (
	"errors"
	"fmt"
	"io"
	"net"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rookline/lockcell/internal/network/pki"
	"github.com/rookline/lockcell/internal/testing/pkitest"
)

// testReplica is a mesh whose handler counts its calls, each under a descriptive string.
type testReplica struct {
	*Mesh
	address     string
	mutex       sync.Mutex
	eventCounts map[string]int
}

func listen(t *testing.T, address string) net.Listener {
	t.Helper()
	listener, err := net.Listen("tcp", address)
	require.NoError(t, err)
	return listener
}

func startReplica(t *testing.T, config MeshConfig) *testReplica {
	t.Helper()
	if config.Listener == nil {
		config.Listener = listen(t, "127.0.0.1:0")
	}
	replica := &testReplica{address: config.Listener.Addr().String(), eventCounts: map[string]int{}}
	config.Handler = replica
	replica.Mesh = NewMesh(config)
	t.Cleanup(func() { require.NoError(t, replica.Close()) })
	return replica
}

func connectReplicas(replicas ...*testReplica) {
	addresses := map[string]string{}
	for _, replica := range replicas {
		addresses[replica.config.Name] = replica.address
	}
	for _, replica := range replicas {
		replica.SetPeers(addresses)
	}
}

func (r *testReplica) recordEvent(format string, arguments ...any) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.eventCounts[fmt.Sprintf(format, arguments...)]++
}

func (r *testReplica) getEventCount(event string) int {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return r.eventCounts[event]
}

func (r *testReplica) waitForEvent(t *testing.T, event string) {
	t.Helper()
	require.Eventually(t, func() bool { return r.getEventCount(event) > 0 }, 30*time.Second, time.Millisecond, event)
}

func (r *testReplica) countEstablishedLinks() (count int) {
	for l := range r.allLinks {
		if l.established.Load() != nil {
			count++
		}
	}
	return count
}

func (r *testReplica) waitForLinks(t *testing.T, expectedCount int) {
	t.Helper()
	require.Eventually(t, func() bool { return r.countEstablishedLinks() == expectedCount }, 30*time.Second, time.Millisecond)
}

func (r *testReplica) HandleFrame(peer string, channel Channel, frame []byte) error {
	if string(frame) == "invalid" {
		return errors.New("invalid frame")
	}
	r.recordEvent("frame %s %s %s", peer, channel, frame)
	return nil
}

func (r *testReplica) HandleStream(peer string, stream net.Conn) { fmt.Fprint(stream, "hello ", peer) }

func (r *testReplica) HandlePeerDown(peer string) { r.recordEvent("down %s", peer) }

func (r *testReplica) HandleReconnect(peer string, channel Channel) {
	r.recordEvent("reconnect %s %s", peer, channel)
}

func TestMeshDeliversMessagesSentDuringTheDial(t *testing.T) {
	authority := pkitest.NewAuthority(t)
	for name, credentials := range map[string][2]*pki.Credentials{
		"plain": {},
		"tls":   {authority.Load("a", pki.RoleReplica), authority.Load("b", pki.RoleReplica)},
	} {
		t.Run(name, func(t *testing.T) {
			a := startReplica(t, MeshConfig{Name: "a", Credentials: credentials[0]})
			b := startReplica(t, MeshConfig{Name: "b", Credentials: credentials[1]})
			a.SetPeers(map[string]string{"b": b.address})
			require.True(t, a.Send("b", ChannelLog, rawMessage("first")))
			require.False(t, a.Send("unknown", ChannelLog, rawMessage("first")))
			b.waitForEvent(t, "frame a log first")
			a.waitForLinks(t, messageChannelCount)

			stream, err := a.DialStream(t.Context(), "b")
			require.NoError(t, err)
			defer stream.Close()
			content, err := io.ReadAll(stream)
			require.NoError(t, err)
			require.Equal(t, "hello a", string(content))
		})
	}
}

func TestMeshReportsAStoppedPeerAndReconnects(t *testing.T) {
	a, b := startReplica(t, MeshConfig{Name: "a"}), startReplica(t, MeshConfig{Name: "b"})
	connectReplicas(a, b)
	a.waitForLinks(t, messageChannelCount)
	require.NoError(t, b.Close())
	a.waitForEvent(t, "down b")

	b = startReplica(t, MeshConfig{Name: "b", Listener: listen(t, b.address)})
	connectReplicas(a, b)
	a.waitForEvent(t, "reconnect b gateway")
	a.Send("b", ChannelGateway, rawMessage("again"))
	b.waitForEvent(t, "frame a gateway again")
}

func TestReplacingAConnectionIsNoCrashHint(t *testing.T) {
	a, b := startReplica(t, MeshConfig{Name: "a"}), startReplica(t, MeshConfig{Name: "b"})
	connectReplicas(a, b)
	a.waitForLinks(t, messageChannelCount)
	for _, l := range a.getLinks("b") {
		if conn := l.established.Load(); conn != nil {
			l.retire(conn)
		}
	}
	a.Send("b", ChannelControl, rawMessage("after reset"))
	b.waitForEvent(t, "frame a control after reset")
	b.Send("a", ChannelControl, rawMessage("invalid"))
	b.waitForEvent(t, "reconnect a control")
	require.Zero(t, a.getEventCount("down b"))
	require.Zero(t, b.getEventCount("down a"))
}

// partitionListener discards the writes of every connection accepted before or during a partition,
// also after it heals. The epoch is odd during a partition.
type partitionListener struct {
	net.Listener
	epoch atomic.Int64
}

type partitionSocket struct {
	net.Conn
	listener *partitionListener
	epoch    int64
}

func (l *partitionListener) Accept() (net.Conn, error) {
	socket, err := l.Listener.Accept()
	return &partitionSocket{socket, l, l.epoch.Load()}, err
}

func (s *partitionSocket) Write(data []byte) (int, error) {
	if s.epoch%2 == 1 || s.epoch != s.listener.epoch.Load() {
		return len(data), nil
	}
	return s.Conn.Write(data)
}

func TestMeshReplacesSilentConnections(t *testing.T) {
	listener := &partitionListener{Listener: listen(t, "127.0.0.1:0")}
	a, b := startReplica(t, MeshConfig{Name: "a"}), startReplica(t, MeshConfig{Name: "b", Listener: listener})
	connectReplicas(a, b)
	a.waitForLinks(t, messageChannelCount)
	listener.epoch.Add(1)
	time.Sleep(maxMissedKeepalives*keepaliveTick + (maxOverlappingDials+1)*dialOverlapInterval)
	require.Equal(t, messageChannelCount, a.countEstablishedLinks(), "silence alone replaces no connection")
	listener.epoch.Add(1)
	a.waitForEvent(t, "reconnect b log")
	require.Zero(t, a.getEventCount("down b"))
}

func TestLargeCellDialsOnlyUsedChannels(t *testing.T) {
	var replicas []*testReplica
	for index := range maxEagerPeerCount + 2 {
		replicas = append(replicas, startReplica(t, MeshConfig{Name: fmt.Sprint("r", index)}))
	}
	connectReplicas(replicas...)
	replicas[0].Send("r1", ChannelLog, rawMessage("entry"))
	replicas[1].waitForEvent(t, "frame r0 log entry")
	replicas[0].waitForLinks(t, 1)
	require.Zero(t, replicas[1].countEstablishedLinks())
}

func TestMeshRejectsWrongCredentialsInBothDirections(t *testing.T) {
	authority := pkitest.NewAuthority(t)
	foreignFiles := pkitest.NewAuthority(t).Issue("b", pki.RoleReplica)
	foreignFiles.CA = authority.Issue("b", pki.RoleReplica).CA
	foreign, err := pki.Load(foreignFiles)
	require.NoError(t, err)
	for name, credentials := range map[string]*pki.Credentials{
		"no TLS":        nil,
		"client role":   authority.Load("b", pki.RoleClient),
		"operator role": authority.Load("b", pki.RoleOperator),
		"other name":    authority.Load("c", pki.RoleReplica),
		"other CA":      foreign,
	} {
		t.Run(name, func(t *testing.T) {
			a := startReplica(t, MeshConfig{Name: "a", Credentials: authority.Load("a", pki.RoleReplica)})
			b := startReplica(t, MeshConfig{Name: "b", Credentials: credentials})
			connectReplicas(a, b)
			_, err := a.DialStream(t.Context(), "b")
			require.ErrorContains(t, err, "handshake with peer")
			_, err = b.DialStream(t.Context(), "a")
			require.ErrorContains(t, err, "handshake with peer")
		})
	}
}

func TestRemovingAnAuthorityDisconnectsItsReplicas(t *testing.T) {
	current, removed := pkitest.NewAuthority(t), pkitest.NewAuthority(t)
	startWithBundle := func(name string, authority *pkitest.Authority) (*testReplica, pki.Files) {
		files := authority.Issue(name, pki.RoleReplica)
		pkitest.WriteBundle(t, files.CA, current, removed)
		credentials, err := pki.Load(files)
		require.NoError(t, err)
		return startReplica(t, MeshConfig{Name: name, Credentials: credentials}), files
	}
	a, files := startWithBundle("a", current)
	b, _ := startWithBundle("b", removed)
	connectReplicas(a, b)
	a.waitForLinks(t, messageChannelCount)
	b.waitForLinks(t, messageChannelCount)
	pkitest.WriteBundle(t, files.CA, current)
	a.waitForLinks(t, 0)
	b.waitForLinks(t, 0)
	require.Zero(t, b.getEventCount("down a"))
}

type recordingNotifier chan *net.TCPConn

func (n recordingNotifier) Register(socket syscall.Conn) func() {
	n <- socket.(*net.TCPConn)
	return func() {}
}

func TestShutdownByTheCrashNotifierIsAHint(t *testing.T) {
	notifier := make(recordingNotifier, 100)
	a, b := startReplica(t, MeshConfig{Name: "a"}), startReplica(t, MeshConfig{Name: "b", CrashNotifier: notifier})
	connectReplicas(a, b)
	a.Send("b", ChannelControl, rawMessage("vote"))
	b.waitForEvent(t, "frame a control vote")
	for len(notifier) > 0 {
		_ = (<-notifier).CloseWrite() // fails for an overlapping dial that lost
	}
	a.waitForEvent(t, "down b")
}
