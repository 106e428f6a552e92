package network

import (
	"bytes"
	"crypto/rand"
	"io"
	"net"
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"go.uber.org/goleak"
)

const (
	// silenceDuration is how long a test observes a connection on which nothing may arrive.
	silenceDuration = 100 * time.Millisecond
	arrivalTimeout  = 30 * time.Second
)

var (
	dropInbound  = Rule{From: []string{"r2"}, To: []string{"r1"}, Condition: Condition{IsDropping: true}}
	dropOutbound = Rule{From: []string{"r1"}, To: []string{"r2"}, Condition: Condition{IsDropping: true}}
)

func TestMain(m *testing.M) { goleak.VerifyTestMain(m) }

// proxyFixture is a proxy in front of r1. The preamble of a connection is the two-byte name of its source.
type proxyFixture struct {
	*Proxy
	frontend, backend net.Listener
}

func listenOn(t *testing.T, host string) net.Listener {
	t.Helper()
	listener, err := net.Listen("tcp", host+":0")
	require.NoError(t, err)
	t.Cleanup(func() { _ = listener.Close() })
	return listener
}

func startProxy(t *testing.T) *proxyFixture {
	t.Helper()
	fixture := &proxyFixture{NewProxy("r1"), listenOn(t, "127.0.0.1"), listenOn(t, "127.0.0.1")}
	done := make(chan error)
	go func() {
		done <- fixture.Serve(t.Context(), fixture.frontend, fixture.backend.Addr().String(), func(reader io.Reader) (string, error) {
			name, err := io.ReadAll(io.LimitReader(reader, 2))
			return string(name), err
		})
	}()
	t.Cleanup(func() { require.NoError(t, <-done) })
	return fixture
}

func (f *proxyFixture) dialFrom(t *testing.T, name string) net.Conn {
	t.Helper()
	conn, err := net.Dial("tcp", f.frontend.Addr().String())
	require.NoError(t, err)
	t.Cleanup(func() { _ = conn.Close() })
	sendText(t, conn, name)
	return conn
}

func acceptFrom(t *testing.T, listener net.Listener, name string) net.Conn {
	t.Helper()
	conn, err := listener.Accept()
	require.NoError(t, err)
	t.Cleanup(func() { _ = conn.Close() })
	requireText(t, conn, name)
	return conn
}

func (f *proxyFixture) connectFrom(t *testing.T, name string) (source, replica net.Conn) {
	t.Helper()
	return f.dialFrom(t, name), acceptFrom(t, f.backend, name)
}

func sendText(t *testing.T, conn net.Conn, text string) {
	t.Helper()
	_, err := io.WriteString(conn, text)
	require.NoError(t, err)
}

func readBytes(t *testing.T, conn net.Conn, count int, timeout time.Duration) ([]byte, error) {
	t.Helper()
	require.NoError(t, conn.SetReadDeadline(time.Now().Add(timeout)))
	data := make([]byte, count)
	_, err := io.ReadFull(conn, data)
	return data, err
}

func requireText(t *testing.T, conn net.Conn, expected string) {
	t.Helper()
	actual, err := readBytes(t, conn, len(expected), arrivalTimeout)
	require.NoError(t, err)
	require.Equal(t, expected, string(actual))
}

func requireSilence(t *testing.T, conn net.Conn) {
	t.Helper()
	_, err := readBytes(t, conn, 1, silenceDuration)
	require.ErrorIs(t, err, os.ErrDeadlineExceeded)
}

func requireEnd(t *testing.T, conn net.Conn) {
	t.Helper()
	_, err := readBytes(t, conn, 1, arrivalTimeout)
	require.Error(t, err)
	require.NotErrorIs(t, err, os.ErrDeadlineExceeded)
}

func TestProxyWithholdsDataAndEOFUntilHealed(t *testing.T) {
	proxy := startProxy(t)
	source, replica := proxy.connectFrom(t, "r2")
	proxy.SetRules(Rules{dropInbound, dropOutbound})
	sendText(t, replica, "last")
	require.NoError(t, replica.Close())
	requireSilence(t, source)
	proxy.connectFrom(t, "r3")

	proxy.SetRules(nil)
	requireText(t, source, "last")
	requireEnd(t, source)
}

func TestProxyWithholdsRefusalUntilHealed(t *testing.T) {
	proxy := startProxy(t)
	proxy.SetRules(Rules{dropOutbound})
	require.NoError(t, proxy.backend.Close())
	source := proxy.dialFrom(t, "r2")
	requireSilence(t, source)
	proxy.SetRules(nil)
	requireEnd(t, source)
}

func TestProxyDropsOneDirection(t *testing.T) {
	proxy := startProxy(t)
	source, replica := proxy.connectFrom(t, "r2")
	proxy.SetRules(Rules{dropInbound})
	sendText(t, source, "request")
	sendText(t, replica, "reply")
	requireText(t, source, "reply")
	requireSilence(t, replica)
}

func TestProxyDiscardsAbandonedConnectionAttempt(t *testing.T) {
	proxy := startProxy(t)
	proxy.SetRules(Rules{dropInbound})
	abandoned := proxy.dialFrom(t, "r2")
	require.NoError(t, abandoned.(*net.TCPConn).CloseWrite())
	requireEnd(t, abandoned)
	proxy.SetRules(nil)
	proxy.connectFrom(t, "r3")
}

func TestDegradedLinkDelaysAndKeepsOrder(t *testing.T) {
	const minDuration = 100 * time.Millisecond
	expected := make([]byte, 200<<10)
	_, _ = rand.Read(expected)
	for _, condition := range []Condition{
		{MinDelay: minDuration, MaxDelay: 2 * minDuration, LossPercent: 10},
		{BytesPerSecond: 1 << 20},
	} {
		proxy := startProxy(t)
		source, replica := proxy.connectFrom(t, "r2")
		proxy.SetRules(Rules{{From: []string{"r2"}, To: []string{"r1"}, Condition: condition}})
		start := time.Now()
		go func() { _, _ = source.Write(expected) }()
		actual, err := readBytes(t, replica, len(expected), arrivalTimeout)
		require.NoError(t, err)
		require.True(t, bytes.Equal(expected, actual))
		require.GreaterOrEqual(t, time.Since(start), minDuration)
	}
}
