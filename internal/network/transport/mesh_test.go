package transport

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"math/rand/v2"
	"net"
	"os"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"go.uber.org/goleak"

	"github.com/rookline/lockcell/internal/drill/network"
	"github.com/rookline/lockcell/internal/network/framing"
	"github.com/rookline/lockcell/internal/network/pki"
	"github.com/rookline/lockcell/internal/protocol/peerwire"
	"github.com/rookline/lockcell/internal/protocol/wire"
	"github.com/rookline/lockcell/internal/testing/pkitest"
	"github.com/rookline/lockcell/internal/testing/virtualtime"
)

func TestMain(m *testing.M) { goleak.VerifyTestMain(m) }

type rawMessage []byte

func (m rawMessage) SizeVT() int { return len(m) }

func (m rawMessage) MarshalToSizedBufferVT(destination []byte) (int, error) {
	return copy(destination, m), nil
}

const addressA, addressB, otherAddress = "127.0.0.1:1", "127.0.0.1:2", "127.0.0.1:3"

// testReplica runs the loop of a mesh, and records its handler's calls and its log as text.
type testReplica struct {
	t       *testing.T
	mesh    *Mesh
	actions chan func()
	stop    func()

	mutex  sync.Mutex
	events []string
}

// startReplica uses virtualNetwork for the Listener and Dial that config lacks.
func startReplica(t *testing.T, virtualNetwork *virtualtime.Network, config MeshConfig) *testReplica {
	t.Helper()
	if config.Listener == nil {
		listener, err := virtualNetwork.Listen(t.Context(), config.Address)
		require.NoError(t, err)
		config.Listener = listener
	}
	if config.Dial == nil {
		config.Dial = virtualNetwork.Dial
	}
	r := &testReplica{t: t, actions: make(chan func(), 1)}
	config.Handler, config.Logger = r, slog.New(slog.NewTextHandler(r, nil))
	r.mesh = NewMesh(config)
	var loop sync.WaitGroup
	isStopped := false
	loop.Go(func() {
		for ; !isStopped; r.mesh.Flush() {
			for r.mesh.Wait(time.Hour); len(r.actions) > 0; {
				(<-r.actions)()
			}
		}
		assert.NoError(t, r.mesh.Close())
	})
	r.stop = sync.OnceFunc(func() {
		r.runOnLoop(func() { isStopped = true })
		loop.Wait()
	})
	t.Cleanup(r.stop)
	r.setPeers(map[string]string{"a": addressA, "b": addressB})
	return r
}

func startPair(t *testing.T, virtualNetwork *virtualtime.Network) (a, b *testReplica) {
	t.Helper()
	return startReplica(t, virtualNetwork, MeshConfig{Name: "a", Address: addressA}), startReplica(t, virtualNetwork, MeshConfig{Name: "b", Address: addressB})
}

// startProxiedPair passes the connections that a dials through a proxy. setCondition applies to the traffic to b.
func startProxiedPair(t *testing.T) (a, b *testReplica, setCondition func(network.Condition)) {
	t.Helper()
	virtualNetwork, proxy := &virtualtime.Network{}, network.NewProxy("b")
	listener, err := virtualNetwork.Listen(t.Context(), addressB)
	require.NoError(t, err)
	proxy.Dial = virtualNetwork.Dial
	go func() {
		assert.NoError(t, proxy.Serve(t.Context(), listener, otherAddress, func(io.Reader) (string, error) { return "a", nil }))
	}()
	return startReplica(t, virtualNetwork, MeshConfig{Name: "a", Address: addressA}), startReplica(t, virtualNetwork, MeshConfig{Name: "b", Address: otherAddress}),
		func(condition network.Condition) {
			proxy.SetRules(network.Rules{{From: []string{"a"}, To: []string{"b"}, Condition: condition}})
		}
}

func (r *testReplica) runOnLoop(action func()) {
	done := make(chan struct{})
	r.actions <- func() {
		action()
		close(done)
	}
	r.mesh.Wake()
	<-done
}

func (r *testReplica) setPeers(addressByName map[string]string) {
	r.runOnLoop(func() { r.mesh.SetPeers(addressByName) })
}

func (r *testReplica) sendText(peer string, lane Lane, text string) {
	r.runOnLoop(func() { r.mesh.Send(peer, lane, rawMessage(text)) })
}

func (r *testReplica) countConnections() (count int) {
	r.runOnLoop(func() { count = len(r.mesh.connections) })
	return count
}

func (r *testReplica) countUnacknowledgedBytes(peer string) (byteCount int) {
	r.runOnLoop(func() { byteCount = r.mesh.linkByName[peer].countUnacknowledgedBytes() })
	return byteCount
}

func (r *testReplica) Write(event []byte) (int, error) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.events = append(r.events, string(event))
	return len(event), nil
}

func (r *testReplica) findEvents(prefix string) []string {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return slices.DeleteFunc(slices.Clone(r.events), func(event string) bool { return !strings.HasPrefix(event, prefix) })
}

func (r *testReplica) readLog() string { return strings.Join(r.findEvents("time="), "") }

func (r *testReplica) waitForEvent(prefix string) (elapsed time.Duration) {
	r.t.Helper()
	start := time.Now()
	for ; len(r.findEvents(prefix)) == 0; time.Sleep(time.Millisecond) {
		require.Less(r.t, time.Since(start), time.Minute, "no event %.80q", prefix)
	}
	return time.Since(start)
}

func (r *testReplica) HandleMessage(peer string, _ bool, message []byte) error {
	if string(message) == "invalid" {
		return errors.New("invalid message")
	}
	fmt.Fprintf(r, "from %s %s", peer, message)
	return nil
}

func (r *testReplica) HandleStream(peer string, _ bool, stream net.Conn) {
	fmt.Fprint(stream, "hello ", peer)
}
func (*testReplica) HandlePartialLogMessage(string) {}
func (r *testReplica) HandlePeerDown(peer string)   { fmt.Fprint(r, "down ", peer) }
func (r *testReplica) HandleReconnect(peer string)  { fmt.Fprint(r, "reconnect ", peer) }

// requireOneConnection also requires that it carries messages in both directions, and that there was no crash hint.
func requireOneConnection(t *testing.T, a, b *testReplica) {
	t.Helper()
	time.Sleep(3 * timeoutTickCount * tickInterval)
	text := time.Now().String()
	a.sendText("b", LaneLog, text)
	b.sendText("a", LaneLog, text)
	a.waitForEvent("from b " + text)
	b.waitForEvent("from a " + text)
	require.Equal(t, []int{1, 1}, []int{a.countConnections(), b.countConnections()})
	require.Empty(t, append(a.findEvents("down"), b.findEvents("down")...))
}

func TestReplicaThatOnlyOneSideKnowsIsAnsweredOnItsConnection(t *testing.T) {
	virtualtime.RunTest(t, func(t *testing.T) {
		authority := pkitest.NewAuthority(t)
		for _, credentials := range [][2]*pki.Credentials{{}, {authority.Load("a", pki.RoleReplica), authority.Load("b", pki.RoleReplica)}} {
			virtualNetwork := &virtualtime.Network{}
			a := startReplica(t, virtualNetwork, MeshConfig{Name: "a", Address: addressA, Credentials: credentials[0]})
			b := startReplica(t, virtualNetwork, MeshConfig{Name: "b", Address: addressB, Credentials: credentials[1], Dial: new(virtualtime.Network).Dial})
			b.setPeers(nil)
			a.sendText("b", LaneLog, "queued during the dial")
			b.waitForEvent("from a queued during the dial")
			b.sendText("a", LaneLog, "dropped")
			b.setPeers(map[string]string{"a": addressA})
			requireOneConnection(t, a, b)
			require.Empty(t, a.findEvents("from b dropped"))

			var address string
			a.runOnLoop(func() { address = a.mesh.GetPeerAddress("b") })
			stream, err := a.mesh.DialStream(t.Context(), "b", address)
			require.NoError(t, err)
			content, err := io.ReadAll(stream)
			require.NoError(t, err)
			require.Equal(t, "hello a", string(content))
		}
	})
}

func TestSimultaneousDialsLeaveOneConnectionForEachUsedPair(t *testing.T) {
	virtualtime.RunTest(t, func(t *testing.T) {
		const replicaCount = maxDialsPerTick + 4
		virtualNetwork, addressByName, replicas := &virtualtime.Network{}, map[string]string{}, map[string]*testReplica{}
		dialSlowly := func(ctx context.Context, address string) (net.Conn, error) {
			time.Sleep(time.Millisecond)
			return virtualNetwork.Dial(ctx, address)
		}
		for index := range replicaCount {
			name := fmt.Sprint("r", index)
			addressByName[name] = fmt.Sprint("127.0.0.1:", index+1)
			replicas[name] = startReplica(t, virtualNetwork, MeshConfig{Name: name, Address: addressByName[name], Dial: dialSlowly})
		}
		for _, replica := range replicas {
			replica.setPeers(addressByName)
		}
		time.Sleep(time.Second)
		require.Zero(t, replicas["r0"].countConnections())
		for _, text := range []string{"first", "second"} {
			for name, replica := range replicas {
				for peer := range replicas {
					if peer != name {
						replica.sendText(peer, LaneControl, text)
					}
				}
			}
			time.Sleep(2 * time.Millisecond)
		}
		for _, replica := range replicas {
			require.Equal(t, replicaCount-1, replica.countConnections())
			require.Len(t, replica.findEvents("from"), 2*(replicaCount-1))
			require.Empty(t, replica.findEvents("down"))
		}
	})
}

func TestLanesKeepOrderAndContent(t *testing.T) {
	virtualtime.RunTest(t, func(t *testing.T) {
		a, b := startPair(t, &virtualtime.Network{})
		random := rand.New(rand.NewPCG(1, 2))
		var expected [laneCount][]string
		for index := range 300 {
			lane := Lane(random.IntN(laneCount + 1))
			queue := min(lane, LaneLog)
			text := fmt.Sprint(queue, strings.Repeat(fmt.Sprint(" ", index), random.IntN(1<<random.IntN(17))))
			a.sendText("b", lane, text)
			expected[queue] = append(expected[queue], "from a "+text)
		}
		time.Sleep(2 * tickInterval)
		for lane := range expected {
			require.True(t, slices.Equal(expected[lane], b.findEvents(fmt.Sprint("from a ", lane))), "lane %d", lane)
		}
		require.Zero(t, a.countUnacknowledgedBytes("b"))
	})
}

func TestFragmentsOfEverySizeReassemble(t *testing.T) {
	expected := []string{"first", "", "x", "last message"}
	for maxBytes := 1; maxBytes < 40; maxBytes++ {
		var queue sendQueue
		var receiver Reassembler
		var actual []string
		for _, text := range expected {
			framing.Append(&queue.Buffer, rawMessage(text), len(text))
		}
		for queue.Len() > 0 {
			require.NoError(t, receiver.AddFragment(queue.takeFragment(maxBytes), func(message []byte) error {
				actual = append(actual, string(message))
				return nil
			}))
		}
		require.Equal(t, expected, actual)
	}
}

func TestBulkDataFillsTheLinkAndBoundsTheDelayOfHeartbeats(t *testing.T) {
	const bytesPerSecond, messageBytes = 8 << 20, 256 << 10
	const frameTime = FullFrameBytes * time.Second / bytesPerSecond
	for _, linkDelay := range []time.Duration{0, 40 * time.Millisecond} {
		for lane, queueDelay := range map[Lane]time.Duration{LaneLog: maxQueueDelay, LaneCatchUp: MaxCatchUpQueueDelay} {
			virtualtime.RunTest(t, func(t *testing.T) {
				a, b, setCondition := startProxiedPair(t)
				setCondition(network.Condition{BytesPerSecond: bytesPerSecond, MinDelay: linkDelay})
				for range 2 * bytesPerSecond / messageBytes {
					a.sendText("b", lane, strings.Repeat("x", messageBytes))
				}
				time.Sleep(300 * time.Millisecond)
				start, initialBytes := time.Now(), a.countUnacknowledgedBytes("b")
				for index := 0; time.Since(start) < time.Second; index++ {
					// The shortest round trip includes one frame, and the window can be exceeded by two. A message
					// of the other bulk lane also waits until those two are acknowledged.
					for otherLane, extraDelay := range []time.Duration{LaneControl: 3 * frameTime, LaneGateway: 5 * frameTime} {
						text := fmt.Sprintln(index, otherLane)
						a.sendText("b", Lane(otherLane), text)
						require.LessOrEqual(t, b.waitForEvent("from a "+text), linkDelay+queueDelay+extraDelay+time.Millisecond)
					}
				}
				require.Greater(t, float64(initialBytes-a.countUnacknowledgedBytes("b"))/time.Since(start).Seconds(), 0.95*bytesPerSecond)
			})
		}
	}
}

func TestQueuesOfOtherTrafficDoNotNarrowTheWindow(t *testing.T) {
	virtualtime.RunTest(t, func(t *testing.T) {
		const delay, windowCount = 4 * maxQueueDelay, 8
		a, b, setCondition := startProxiedPair(t)
		a.sendText("b", LaneLog, strings.Repeat("x", FullFrameBytes))
		time.Sleep(time.Second)
		setCondition(network.Condition{MinDelay: delay})
		a.sendText("b", LaneCatchUp, strings.Repeat("y", windowCount*maxWindowBytes))
		require.Less(t, b.waitForEvent("from a y"), (windowCount+3)*delay)
	})
}

func TestStoppedPeerIsReportedAndReconnected(t *testing.T) {
	virtualtime.RunTest(t, func(t *testing.T) {
		virtualNetwork := &virtualtime.Network{}
		a, b := startPair(t, virtualNetwork)
		requireOneConnection(t, a, b)
		b.stop()
		require.LessOrEqual(t, a.waitForEvent("down b"), time.Millisecond)
		a.sendText("b", LaneGateway, "outdated")
		time.Sleep(time.Minute)
		require.Greater(t, len(a.findEvents("down b")), 1, "a refused dial is a hint too")

		reconnectCount := len(a.findEvents("reconnect b"))
		b = startReplica(t, virtualNetwork, MeshConfig{Name: "b", Address: addressB})
		time.Sleep(tickInterval + time.Millisecond)
		require.Len(t, a.findEvents("reconnect b"), reconnectCount+1)
		a.sendText("b", LaneGateway, "again")
		b.waitForEvent("from a again")
		require.Empty(t, b.findEvents("from a outdated"))
	})
}

func TestRejectedInputReplacesTheConnectionWithoutACrashHint(t *testing.T) {
	virtualtime.RunTest(t, func(t *testing.T) {
		a, b := startPair(t, &virtualtime.Network{})
		requireOneConnection(t, a, b)
		encodeFrame := func(controlBytes byte, body string) []byte {
			return append([]byte{acknowledgementBytes + 1: controlBytes, peerHeaderBytes - 1: 0}, body...)
		}
		for name, frame := range map[string][]byte{
			"short header":           {1},
			"excess acknowledgement": bytes.Repeat([]byte{0xff}, peerHeaderBytes),
			"short fragment":         encodeFrame(9, "x"),
			"split length":           encodeFrame(1, "x"),
			"oversized message":      encodeFrame(4, "\xff\xff\xff\xff"),
			"refused by the handler": encodeFrame(11, "\x00\x00\x00\x07invalid"),
		} {
			reconnectCount := len(b.findEvents("reconnect a"))
			b.runOnLoop(func() {
				b.mesh.linkByName["a"].current.socket.Append(rawMessage(frame))
				b.mesh.Send("a", LaneLog, make(rawMessage, 2*maxWindowBytes)) // The connection ends within this message.
			})
			requireOneConnection(t, a, b)
			require.Greater(t, len(b.findEvents("reconnect a")), reconnectCount, name)
		}
	})
}

// partitionedConn discards its traffic during a partition, in which epoch is odd, and for ever after one.
type partitionedConn struct {
	net.Conn
	epoch     *atomic.Int64
	dialEpoch int64
}

func (c partitionedConn) isDropping() bool {
	return c.dialEpoch%2 == 1 || c.dialEpoch != c.epoch.Load()
}

func (c partitionedConn) Write(data []byte) (int, error) {
	if c.isDropping() {
		return len(data), nil
	}
	return c.Conn.Write(data)
}

func (c partitionedConn) Read(destination []byte) (int, error) {
	for {
		if count, err := c.Conn.Read(destination); err != nil || !c.isDropping() {
			return count, err
		}
	}
}

func TestEitherSideReplacesASilentConnectionAfterAPartition(t *testing.T) {
	for senderName, receiverName := range map[string]string{"a": "b", "b": "a"} {
		virtualtime.RunTest(t, func(t *testing.T) {
			virtualNetwork, epoch, replicas := &virtualtime.Network{}, &atomic.Int64{}, map[string]*testReplica{}
			for name, address := range map[string]string{"a": addressA, "b": addressB} {
				replicas[name] = startReplica(t, virtualNetwork, MeshConfig{Name: name, Address: address, Dial: func(ctx context.Context, address string) (net.Conn, error) {
					conn, err := virtualNetwork.Dial(ctx, address)
					return partitionedConn{conn, epoch, epoch.Load()}, err
				}})
			}
			requireOneConnection(t, replicas["a"], replicas["b"])
			time.Sleep(time.Second)
			epoch.Add(1)
			sender := replicas[senderName]
			sender.sendText(receiverName, LaneControl, "lost")
			time.Sleep(3 * SetupTimeout)
			require.Equal(t, 1, sender.countConnections(), "silence alone replaces no connection")
			epoch.Add(1)
			time.Sleep(tickInterval + time.Millisecond)
			sender.sendText(receiverName, LaneControl, "healed")
			replicas[receiverName].waitForEvent("from " + senderName + " healed")
			requireOneConnection(t, replicas["a"], replicas["b"])
		})
	}
}

func TestStalledConnectionLosesNoMessage(t *testing.T) {
	virtualtime.RunTest(t, func(t *testing.T) {
		a, b, setCondition := startProxiedPair(t)
		a.sendText("b", LaneLog, "first")
		b.waitForEvent("from a first")
		setCondition(network.Condition{IsDropping: true})
		a.sendText("b", LaneLog, "delayed")
		time.Sleep(time.Minute)
		setCondition(network.Condition{})
		b.waitForEvent("from a delayed")
		require.Empty(t, a.findEvents("down"))
	})
}

func TestOverflowIsReportedToBothSides(t *testing.T) {
	virtualtime.RunTest(t, func(t *testing.T) {
		a, b := startPair(t, &virtualtime.Network{})
		a.sendText("b", LaneLog, "first")
		time.Sleep(time.Second)
		a.runOnLoop(func() {
			a.mesh.linkByName["b"].current.window.unacknowledgedBytes += maxUnacknowledgedBytes - 20
			a.mesh.Send("b", LaneLog, rawMessage("discarded"))
			a.mesh.Send("b", LaneLog, rawMessage("exceeds the limit"))
		})
		requireOneConnection(t, a, b)
		require.Empty(t, b.findEvents("from a discarded"))
		require.Len(t, append(a.findEvents("reconnect"), b.findEvents("reconnect")...), 4)
	})
}

func TestReplacedMemberOfTheSameNameGetsNoMessages(t *testing.T) {
	virtualtime.RunTest(t, func(t *testing.T) {
		virtualNetwork := &virtualtime.Network{}
		a, replaced := startPair(t, virtualNetwork)
		requireOneConnection(t, a, replaced)
		b := startReplica(t, virtualNetwork, MeshConfig{Name: "b", Address: otherAddress})
		a.setPeers(map[string]string{"b": otherAddress})
		a.sendText("b", LaneControl, "first")
		b.waitForEvent("from a first")
		replaced.stop()
		startReplica(t, virtualNetwork, MeshConfig{Name: "b", Address: addressB}).sendText("a", LaneControl, "restarted")
		a.waitForEvent("from b restarted")
		a.sendText("b", LaneControl, "second")
		b.waitForEvent("from a second")
		require.Empty(t, a.findEvents("down"))
	})
}

func TestDuplicateProcessTakesNoLinkFromTheMember(t *testing.T) {
	for _, memberDials := range []bool{false, true} {
		virtualtime.RunTest(t, func(t *testing.T) {
			virtualNetwork := &virtualtime.Network{}
			a, b := startPair(t, virtualNetwork)
			if memberDials {
				a.sendText("b", LaneControl, "first")
			} else {
				b.sendText("a", LaneControl, "first")
			}
			requireOneConnection(t, a, b)
			listener, err := virtualNetwork.Listen(t.Context(), otherAddress)
			require.NoError(t, err)
			duplicate := startReplica(t, virtualNetwork, MeshConfig{Name: "a", Address: addressA, Listener: listener})
			duplicate.sendText("b", LaneControl, "duplicate")
			requireOneConnection(t, a, b)
			require.Empty(t, b.findEvents("from a duplicate"))
			require.Len(t, b.findEvents("reconnect a"), 1)
			require.Contains(t, b.readLog(), "two processes have --name a")
		})
	}
}

// The check of a socket's owner fails once the other end is closed.
func TestIdentificationStaysOpenForTheSocketCheck(t *testing.T) {
	virtualtime.RunTest(t, func(t *testing.T) {
		a, _ := startPair(t, &virtualtime.Network{})
		raw, _, err := a.mesh.dialPeer(t.Context(), endpoint{name: "b", address: addressB}, ChannelIdentification)
		require.NoError(t, err)
		defer raw.Close()
		require.NoError(t, raw.SetDeadline(time.Now().Add(identificationTimeout)))
		_, err = io.ReadAll(raw)
		require.ErrorIs(t, err, os.ErrDeadlineExceeded)
	})
}

// A reboot leaves the peer with a connection that appears to work.
func TestRebootedMemberTakesItsLink(t *testing.T) {
	for _, isDialable := range []bool{false, true} {
		virtualtime.RunTest(t, func(t *testing.T) {
			virtualNetwork, epoch := &virtualtime.Network{}, &atomic.Int64{}
			b := startReplica(t, virtualNetwork, MeshConfig{Name: "b", Address: addressB, Dial: func(ctx context.Context, address string) (net.Conn, error) {
				if !isDialable {
					<-ctx.Done()
					return nil, ctx.Err()
				}
				return virtualNetwork.Dial(ctx, address)
			}})
			previous := startReplica(t, &virtualtime.Network{}, MeshConfig{Name: "a", Address: addressA, Dial: func(ctx context.Context, address string) (net.Conn, error) {
				conn, err := virtualNetwork.Dial(ctx, address)
				return partitionedConn{conn, epoch, epoch.Load()}, err
			}})
			previous.sendText("b", LaneControl, "first")
			time.Sleep(time.Second)
			epoch.Add(1)
			startReplica(t, virtualNetwork, MeshConfig{Name: "a", Address: addressA}).sendText("b", LaneControl, "rebooted")
			require.Equal(t, isDialable, b.waitForEvent("from a rebooted") < tickInterval)
		})
	}
}

func TestOtherProtocolVersionIsRefusedInBothDirections(t *testing.T) {
	virtualtime.RunTest(t, func(t *testing.T) {
		virtualNetwork := &virtualtime.Network{}
		a := startReplica(t, virtualNetwork, MeshConfig{Name: "a", Address: addressA})
		dialed, err := virtualNetwork.Dial(t.Context(), addressA)
		require.NoError(t, err)
		_, err = dialed.Write(Preamble{Version: 1, From: "b", To: "a"}.Encode())
		require.NoError(t, err)
		_, err = dialed.Read(make([]byte, 1))
		require.Equal(t, io.EOF, err)

		listener, err := virtualNetwork.Listen(t.Context(), addressB)
		require.NoError(t, err)
		a.sendText("b", LaneControl, "status")
		accepted, err := listener.Accept()
		require.NoError(t, errors.Join(err, accepted.Close())) // Version 1 closes without an answer.
		time.Sleep(time.Millisecond)
		require.Regexp(t, "peer connection rejected.*version 1.*stop all replicas.*\n.*cannot connect to peer.*stop all replicas", a.readLog())
	})
}

func TestReleaseBefore65b3af6IsRefusedInBothDirections(t *testing.T) {
	virtualtime.RunTest(t, func(t *testing.T) {
		virtualNetwork := &virtualtime.Network{}
		a := startReplica(t, virtualNetwork, MeshConfig{Name: "a", Address: addressA})
		dialed, err := virtualNetwork.Dial(t.Context(), addressA)
		require.NoError(t, err)
		_, err = dialed.Write(Preamble{Version: peerwire.PeerProtocolVersion, From: "b", To: "a"}.Encode())
		require.NoError(t, err)
		// Those releases send and expect a Member in place of a PeerHello.
		require.NoError(t, framing.Write(dialed, &peerwire.Member{PeerAddress: addressB}))
		received, err := io.ReadAll(dialed)
		require.NoError(t, err)
		require.Equal(t, preambleMagic, string(received))
		require.Contains(t, a.readLog(), "upgrade the cell to 65b3af6 first")
		require.ErrorContains(t, a.mesh.CheckPeerReleases(), `member "b" runs a release before 65b3af6`)
		require.Error(t, new(peerwire.Member).UnmarshalVT(wire.AppendMessage(nil, a.mesh.newHello(false))))

		time.Sleep(refusalLifetime)
		require.NoError(t, a.mesh.CheckPeerReleases())
	})
}

func TestMeshRejectsWrongCredentialsInBothDirections(t *testing.T) {
	virtualtime.RunTest(t, func(t *testing.T) {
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
			virtualNetwork := &virtualtime.Network{}
			a := startReplica(t, virtualNetwork, MeshConfig{Name: "a", Address: addressA, Credentials: authority.Load("a", pki.RoleReplica)})
			b := startReplica(t, virtualNetwork, MeshConfig{Name: "b", Address: addressB, Credentials: credentials})
			_, err := a.mesh.DialStream(t.Context(), "b", addressB)
			require.ErrorContains(t, err, "handshake with peer", name)
			_, err = b.mesh.DialStream(t.Context(), "a", addressA)
			require.ErrorContains(t, err, "handshake with peer", name)
		}
	})
}

func TestRemovingAnAuthorityDisconnectsItsReplicas(t *testing.T) {
	virtualtime.RunTest(t, func(t *testing.T) {
		virtualNetwork, current, removed := &virtualtime.Network{}, pkitest.NewAuthority(t), pkitest.NewAuthority(t)
		startWithBundle := func(name, address string, authority *pkitest.Authority) (*testReplica, pki.Files) {
			files := authority.Issue(name, pki.RoleReplica)
			pkitest.WriteBundle(t, files.CA, current, removed)
			credentials, err := pki.Load(files)
			require.NoError(t, err)
			return startReplica(t, virtualNetwork, MeshConfig{Name: name, Address: address, Credentials: credentials}), files
		}
		a, files := startWithBundle("a", addressA, current)
		b, _ := startWithBundle("b", addressB, removed)
		requireOneConnection(t, a, b)
		pkitest.WriteBundle(t, files.CA, current)
		time.Sleep(2*pki.ReloadInterval + 2*tickInterval)
		require.Zero(t, a.countConnections()+b.countConnections())
		require.Empty(t, b.findEvents("down"))
	})
}

// recordingNotifier receives a duplicate of each registered socket.
type recordingNotifier chan net.Conn

func (n recordingNotifier) Register(socket syscall.Conn) func() {
	file, _ := socket.(*net.TCPConn).File()
	defer file.Close()
	duplicate, _ := net.FileConn(file)
	n <- duplicate
	return func() { _ = duplicate.Close() }
}

func TestShutdownByTheCrashNotifierIsAHintWhicheverSideDialed(t *testing.T) {
	for dialerName, acceptorName := range map[string]string{"a": "b", "b": "a"} {
		notifier, replicas, addressByName := make(recordingNotifier, 1000), map[string]*testReplica{}, map[string]string{}
		for name, crashNotifier := range map[string]CrashNotifier{"a": nil, "b": notifier} {
			listener, err := net.Listen("tcp", "127.0.0.1:0")
			require.NoError(t, err)
			addressByName[name] = listener.Addr().String()
			replicas[name] = startReplica(t, nil, MeshConfig{
				Name: name, Address: addressByName[name], Listener: listener, CrashNotifier: crashNotifier,
				Dial: func(ctx context.Context, address string) (net.Conn, error) {
					return new(net.Dialer).DialContext(ctx, "tcp", address)
				},
			})
		}
		for _, replica := range replicas {
			replica.setPeers(addressByName)
		}
		replicas[dialerName].sendText(acceptorName, LaneControl, "vote")
		require.Eventually(t, func() bool {
			for len(notifier) > 0 {
				_ = (<-notifier).(*net.TCPConn).CloseWrite() // It fails for a retired connection.
			}
			return len(replicas["a"].findEvents("down b")) > 0
		}, time.Minute, time.Millisecond)
	}
}

func (l *link) countUnacknowledgedBytes() (byteCount int) {
	for lane := range l.queues {
		byteCount += l.queues[lane].Len()
	}
	if l.current != nil {
		byteCount += l.current.window.unacknowledgedBytes
	}
	return byteCount
}

func TestAddressOfAPeerThatDialedBeforeItWasKnownIsRefreshedAtOnce(t *testing.T) {
	virtualtime.RunTest(t, func(t *testing.T) {
		virtualNetwork, refreshCount := &virtualtime.Network{}, &atomic.Int64{}
		a := startReplica(t, virtualNetwork, MeshConfig{Name: "a", Address: addressA})
		b := startReplica(t, virtualNetwork, MeshConfig{
			Name: "b", Address: addressB, RefreshAddress: func(string, net.Addr) { refreshCount.Add(1) },
		})
		b.setPeers(nil)
		a.sendText("b", LaneControl, "probe")
		b.waitForEvent("from a probe")
		require.Zero(t, refreshCount.Load())
		b.setPeers(map[string]string{"a": addressA})
		require.EqualValues(t, 1, refreshCount.Load())
	})
}
