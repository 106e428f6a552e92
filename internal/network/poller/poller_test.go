package poller

import (
	"bytes"
	"crypto/tls"
	"encoding/binary"
	"fmt"
	"io"
	"math/rand/v2"
	"net"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"go.uber.org/goleak"

	"github.com/rookline/lockcell/internal/network/framing"
	"github.com/rookline/lockcell/internal/network/pki"
	"github.com/rookline/lockcell/internal/testing/pkitest"
	"github.com/rookline/lockcell/internal/testing/virtualtime"
)

const (
	testMaxFrameBytes = 1 << 20
	// A Wait that lasts this long has missed an event.
	testTimeout = time.Minute
)

func TestMain(m *testing.M) {
	maybeRunLoad()
	goleak.VerifyTestMain(m)
}

// wrappedConn hides the type of a TCP connection, which selects the goroutine driver.
type wrappedConn struct{ net.Conn }

// connectionPair is a polled socket and the blocking other end of its connection.
type connectionPair struct {
	t        testing.TB
	poller   *Poller
	socket   *Socket
	remote   net.Conn
	keyLog   bytes.Buffer
	messages [][]byte
}

func dialLoopback(t testing.TB) (local, remote net.Conn) {
	t.Helper()
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	defer listener.Close()
	remote, err = net.Dial("tcp", listener.Addr().String())
	require.NoError(t, err)
	local, err = listener.Accept()
	require.NoError(t, err)
	return local, remote
}

func newConnectionPair(t testing.TB, local, remote net.Conn) *connectionPair {
	t.Helper()
	c := &connectionPair{t: t, poller: New(), socket: NewSocket(local, testMaxFrameBytes), remote: remote}
	t.Cleanup(func() {
		_ = remote.Close()
		c.poller.Close()
	})
	return c
}

func (c *connectionPair) startTLS() {
	credentials := pkitest.NewAuthority(c.t).Load("r1", pki.RoleReplica)
	config := credentials.ClientConfig()
	config.KeyLogWriter = &c.keyLog
	remote := tls.Client(c.remote, config)
	result := make(chan error)
	go func() { result <- remote.Handshake() }()
	require.NoError(c.t, c.socket.StartTLS(tls.Server, credentials.GatewayConfig()).Handshake())
	require.NoError(c.t, <-result)
	c.remote = remote
}

func (c *connectionPair) addSocket() {
	c.poller.Add(c.socket)
	require.NoError(c.t, c.runRound())
}

// runRound waits until the socket is ready, and reads it.
func (c *connectionPair) runRound() error {
	for start, isReady := time.Now(), false; !isReady; {
		isReady = len(c.poller.Wait(testTimeout)) > 0
		require.Less(c.t, time.Since(start), testTimeout, "the socket was not reported")
	}
	return c.socket.ReadFrames(func(message []byte) { c.messages = append(c.messages, bytes.Clone(message)) })
}

func (c *connectionPair) runUntilError() error {
	for {
		if err := c.runRound(); err != nil {
			return err
		}
	}
}

func (c *connectionPair) runUntilReceived(messageCount int) {
	for len(c.messages) < messageCount {
		require.NoError(c.t, c.runRound())
	}
}

func (c *connectionPair) writeRemotely(data []byte) {
	_, err := c.remote.Write(data)
	assert.NoError(c.t, err)
}

func (c *connectionPair) sendMessage(message []byte) {
	copy(c.socket.AppendFrame(len(message)), message)
	c.socket.Flush()
}

func encodeFrames(messages ...[]byte) (frames []byte) {
	for _, message := range messages {
		frames = append(binary.BigEndian.AppendUint32(frames, uint32(len(message))), message...)
	}
	return frames
}

func generateMessages() [][]byte {
	source := rand.NewChaCha8([32]byte{})
	random, messages := rand.New(source), [][]byte{{}, make([]byte, testMaxFrameBytes)}
	for range 200 {
		message := make([]byte, random.IntN(1<<random.IntN(18)))
		_, _ = source.Read(message)
		messages = append(messages, message)
	}
	return messages
}

func runWithEachDriver(t *testing.T, test func(*require.Assertions, *connectionPair)) {
	t.Helper()
	for _, driverName := range []string{"epoll", "goroutines"} {
		for _, usesTLS := range []bool{false, true} {
			t.Run(fmt.Sprintf("%s,tls=%t", driverName, usesTLS), func(t *testing.T) {
				local, remote := dialLoopback(t)
				if driverName == "goroutines" {
					local = wrappedConn{local}
				}
				c := newConnectionPair(t, local, remote)
				if usesTLS {
					c.startTLS()
				}
				test(require.New(t), c)
				require.Equal(t, driverName == "epoll", c.poller.epoll != nil)
			})
		}
	}
}

func TestFramesArriveWhateverTheFragmentation(t *testing.T) {
	runWithEachDriver(t, func(check *require.Assertions, c *connectionPair) {
		c.addSocket()
		expected := generateMessages()
		go func() {
			random := rand.New(rand.NewPCG(1, 2))
			for data := encodeFrames(expected...); len(data) > 0; {
				count := min(len(data), 1+random.IntN(1<<random.IntN(16)))
				c.writeRemotely(data[:count])
				data = data[count:]
			}
			_ = c.remote.(interface{ CloseWrite() error }).CloseWrite()
		}()
		check.Equal(io.EOF, c.runUntilError())
		check.True(slices.EqualFunc(expected, c.messages, bytes.Equal))
	})
}

func TestBudgetBoundsOneRound(t *testing.T) {
	runWithEachDriver(t, func(check *require.Assertions, c *connectionPair) {
		c.socket.BudgetBytes = 1
		c.addSocket()
		expected := [][]byte{[]byte("first"), {}, []byte("third")}
		c.writeRemotely(encodeFrames(expected...))
		roundCount := 0
		for ; len(c.messages) < len(expected); roundCount++ {
			check.NoError(c.runRound())
		}
		check.Equal(expected, c.messages)
		check.GreaterOrEqual(roundCount, len(encodeFrames(expected...)))
		check.Zero(c.socket.BufferedBytes())
	})
}

func TestInputThatTheHandshakeBufferedIsDelivered(t *testing.T) {
	runWithEachDriver(t, func(check *require.Assertions, c *connectionPair) {
		c.writeRemotely(append([]byte{1}, encodeFrames([]byte("same record"))...))
		c.writeRemotely(encodeFrames([]byte("next record")))
		_, err := c.socket.Conn().Read(make([]byte, 1))
		check.NoError(err)
		check.NoError(c.socket.Conn().SetDeadline(time.Now()))
		c.addSocket()
		c.runUntilReceived(2)
		check.Equal([][]byte{[]byte("same record"), []byte("next record")}, c.messages)
	})
}

func TestLengthPrefixAllocatesNothing(t *testing.T) {
	for size, expected := range map[uint32]error{testMaxFrameBytes: io.ErrUnexpectedEOF, testMaxFrameBytes + 1: framing.ErrTooLarge} {
		runWithEachDriver(t, func(check *require.Assertions, c *connectionPair) {
			c.addSocket()
			c.writeRemotely(append(binary.BigEndian.AppendUint32(nil, size), "start"...))
			check.NoError(c.remote.(interface{ CloseWrite() error }).CloseWrite())
			check.ErrorIs(c.runUntilError(), expected)
			check.Less(c.socket.BufferedBytes(), 100)
			check.Empty(c.messages)
		})
	}
}

func TestHandlerChangesTheLimitAndClosesTheSocket(t *testing.T) {
	runWithEachDriver(t, func(check *require.Assertions, c *connectionPair) {
		c.socket.MaxFrameBytes = 1
		c.addSocket()
		c.writeRemotely(encodeFrames([]byte("1"), []byte("close"), []byte("late")))
		var actual []string
		for !c.socket.isClosed {
			c.poller.Wait(testTimeout)
			err := c.socket.ReadFrames(func(message []byte) {
				actual, c.socket.MaxFrameBytes = append(actual, string(message)), testMaxFrameBytes
				if c.sendMessage(message); string(message) == "close" {
					c.socket.Close()
				}
			})
			check.Equal(c.socket.isClosed, err != nil, "error %v", err)
		}
		check.Equal([]string{"1", "close"}, actual)
		check.Empty(c.poller.Wait(0))
	})
}

func TestWaitCompletesAFlushThatWouldBlock(t *testing.T) {
	runWithEachDriver(t, func(check *require.Assertions, c *connectionPair) {
		c.addSocket()
		messages := generateMessages()
		for index, message := range messages {
			if copy(c.socket.AppendFrame(len(message)), message); index%3 == 0 {
				c.socket.Flush()
			}
		}
		c.socket.Flush()
		check.Positive(c.socket.QueuedBytes())
		if _, usesEpoll := c.socket.driver.(*epollDriver); usesEpoll {
			_, pendingBytes, _ := c.socket.ReadAcknowledgements()
			check.GreaterOrEqual(pendingBytes, c.socket.QueuedBytes())
		}
		expected, actual := encodeFrames(messages...), make(chan []byte)
		go func() {
			data, _ := io.ReadAll(io.LimitReader(c.remote, int64(len(expected))))
			actual <- data
		}()
		for c.socket.QueuedBytes() > 0 {
			check.NoError(c.runRound())
		}
		check.True(bytes.Equal(expected, <-actual))
	})
}

func TestFailedWriteKeepsTheInput(t *testing.T) {
	runWithEachDriver(t, func(check *require.Assertions, c *connectionPair) {
		c.addSocket()
		c.writeRemotely(encodeFrames([]byte("reason")))
		check.NoError(c.remote.Close())
		for c.socket.writeError == nil {
			c.sendMessage([]byte("request"))
			c.poller.Wait(0)
		}
		check.Zero(c.socket.QueuedBytes())
		check.Error(c.runUntilError())
		check.Equal([][]byte{[]byte("reason")}, c.messages)
	})
}

func TestVirtualTime(t *testing.T) {
	virtualtime.RunTest(t, func(t *testing.T) {
		local, remote := net.Pipe()
		c := newConnectionPair(t, local, remote)
		c.addSocket()
		measureWait := func(timeout time.Duration) time.Duration {
			start := time.Now()
			c.poller.Wait(timeout)
			return time.Since(start)
		}
		require.Equal(t, 300*time.Microsecond, measureWait(300*time.Microsecond))
		time.AfterFunc(time.Second, c.poller.Wake)
		require.Equal(t, time.Second, measureWait(time.Hour))
		c.poller.Wake()
		time.Sleep(time.Second)
		require.Zero(t, measureWait(time.Hour))

		c.socket.SetPaused(true)
		c.writeRemotely(encodeFrames([]byte("request")))
		require.Equal(t, time.Hour, measureWait(time.Hour))
		c.socket.SetPaused(false)
		c.runUntilReceived(1)

		c.sendMessage([]byte("response"))
		c.sendMessage([]byte("reason"))
		c.socket.Close()
		actual, err := io.ReadAll(remote)
		require.NoError(t, err)
		require.Equal(t, encodeFrames([]byte("response"), []byte("reason")), actual)
	})
}

func TestCloseEndsBlockedWritesAndLaterSockets(t *testing.T) {
	virtualtime.RunTest(t, func(t *testing.T) {
		local, remote := net.Pipe()
		c := newConnectionPair(t, local, remote)
		c.addSocket()
		c.sendMessage([]byte("never read"))
		c.poller.Close()
		local, remote = net.Pipe()
		c.poller.Add(NewSocket(local, testMaxFrameBytes))
		_, err := remote.Read(make([]byte, 1))
		require.Equal(t, io.EOF, err)
	})
}
