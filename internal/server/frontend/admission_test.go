package frontend

import (
	"net"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/time/rate"

	"github.com/rookline/lockcell/internal/core/gateway"
	"github.com/rookline/lockcell/internal/testing/knownissue"
	"github.com/rookline/lockcell/internal/testing/virtualtime"
)

// floodedListener always has a connection.
type floodedListener struct{ net.Listener }

func (floodedListener) Accept() (net.Conn, error) { return struct{ net.Conn }{}, nil }

func TestHandshakeStormIsPaced(t *testing.T) {
	virtualtime.RunTest(t, func(t *testing.T) {
		listener := (&Service{ctx: t.Context()}).newAdmittingListener(floodedListener{})
		listener.handshakes = rate.NewLimiter(100, 1)
		startTime := time.Now()
		for range 1001 {
			_, err := listener.Accept()
			require.NoError(t, err)
		}
		require.InDelta(t, 10*time.Second, time.Since(startTime), float64(10*time.Millisecond))
	})
}

func TestConnectionsWaitWhileTheGatewayIsBehind(t *testing.T) {
	t.Run("with TLS", func(t *testing.T) { checkAdmissionsPerLoop(t, rate.NewLimiter(rate.Inf, 1), 4) })
	t.Run("without TLS", func(t *testing.T) { checkAdmissionsPerLoop(t, nil, 32) })
}

// checkAdmissionsPerLoop requires that a blocked Gateway admits exactly expectedCount connections for each socket loop.
func checkAdmissionsPerLoop(t *testing.T, handshakes *rate.Limiter, expectedCount int) {
	t.Helper()
	g := startGateway(t, Config{}, nil)
	listener := g.service.newAdmittingListener(floodedListener{})
	listener.handshakes = handshakes
	defer time.AfterFunc(testTimeout, listener.cancel).Stop()
	mayContinue := make(chan struct{})
	resume := sync.OnceFunc(func() { close(mayContinue) })
	defer resume()
	g.service.Post(func(*gateway.Gateway) { <-mayContinue })
	for index := range expectedCount * len(g.service.loops) {
		_, err := listener.Accept()
		require.NoError(t, err, "connection %d waited for the Gateway's next round", index)
	}
	if handshakes == nil { // With 4, the dials of a reconnect storm waited for seconds.
		knownissue.ExpectFailure(t, "relaxed-bounds", listener.admittedCount <= 4*len(g.service.loops))
	}

	resumption := time.AfterFunc(50*time.Millisecond, resume)
	_, err := listener.Accept()
	require.NoError(t, err)
	require.False(t, resumption.Stop(), "a further connection was admitted before the Gateway's next round")
}

// countingListener counts the connections that have left the kernel's queue.
type countingListener struct {
	floodedListener
	acceptedCount int
}

func (l *countingListener) Accept() (net.Conn, error) {
	l.acceptedCount++
	return l.floodedListener.Accept()
}

// An accepted connection would hold a descriptor and memory while it waits.
func TestExcessHandshakesStayInTheKernelQueue(t *testing.T) {
	virtualtime.RunTest(t, func(t *testing.T) {
		raw := &countingListener{}
		listener := (&Service{ctx: t.Context()}).newAdmittingListener(raw)
		listener.handshakes = rate.NewLimiter(100, 1)
		time.AfterFunc(995*time.Millisecond, listener.cancel)
		var err error
		for err == nil {
			_, err = listener.Accept()
		}
		require.ErrorIs(t, err, net.ErrClosed)
		require.Equal(t, 100, raw.acceptedCount)
	})
}

func TestConnectionThatItsClientHasClosedGetsNoSetup(t *testing.T) {
	raw, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	defer raw.Close()
	abandoned, err := net.Dial("tcp", raw.Addr().String())
	require.NoError(t, err)
	// With a linger time, Close returns once the other kernel has acknowledged it.
	require.NoError(t, abandoned.(*net.TCPConn).SetLinger(int(testTimeout.Seconds())))
	require.NoError(t, abandoned.Close())
	waiting, err := net.Dial("tcp", raw.Addr().String())
	require.NoError(t, err)
	defer waiting.Close()

	listener := (&Service{ctx: t.Context()}).newAdmittingListener(raw)
	accepted, err := listener.Accept()
	require.NoError(t, err)
	defer accepted.Close()
	require.Equal(t, waiting.LocalAddr().String(), accepted.RemoteAddr().String())
}
