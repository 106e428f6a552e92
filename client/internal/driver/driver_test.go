package driver

import (
	"bufio"
	"bytes"
	"context"
	"crypto/tls"
	"net"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/rookline/lockcell/internal/clientcore"
	"github.com/rookline/lockcell/internal/network/pki"
	"github.com/rookline/lockcell/internal/protocol/wire"
	"github.com/rookline/lockcell/internal/testing/knownissue"
	"github.com/rookline/lockcell/internal/testing/pkitest"
	"github.com/rookline/lockcell/internal/testing/virtualtime"
)

// serveEchoes answers each transaction with the content of its first operation, once mayRead is closed.
func serveEchoes(connection net.Conn, credit *wire.Credit, mayRead <-chan struct{}) {
	s := &socket{plain: connection, reader: bufio.NewReader(connection)}
	defer s.close()
	err := s.readMessage(&wire.ClientHello{})
	status := &wire.GatewayStatus{CellId: 1, Serving: true}
	s.appendFrame(&wire.ServerHello{Status: status, ProtocolVersion: wire.ProtocolVersion, Credit: credit})
	for err == nil {
		s.write(s.takeFrames())
		<-mayRead
		request := &wire.Request{}
		if err = s.readMessage(request); err == nil {
			file := &wire.File{Content: request.GetTransaction().GetOperations()[0].GetContent()}
			s.appendFrame(&wire.Response{Tag: request.GetTag(), Result: &wire.Response_File{File: file}})
		}
	}
}

func TestFullSocketNeitherBlocksCallersNorCorruptsFrames(t *testing.T) {
	authority := pkitest.NewAuthority(t)
	for _, usesTLS := range []bool{false, true} {
		listener, err := net.Listen("tcp", "127.0.0.1:0")
		require.NoError(t, err)
		defer listener.Close()
		config := Config{PoolConfig: clientcore.PoolConfig{Endpoints: []string{listener.Addr().String()}, DisableProbes: true}}
		config.Dial = func(ctx context.Context, address string) (net.Conn, error) {
			return new(net.Dialer).DialContext(ctx, "tcp", address)
		}
		if usesTLS {
			listener = tls.NewListener(listener, authority.Load("r1", pki.RoleReplica).GatewayConfig())
			config.TLS = authority.Load("worker", pki.RoleClient).ClientConfig()
		}
		mayRead := make(chan struct{})
		go func() {
			if connection, err := listener.Accept(); err == nil {
				serveEchoes(connection, nil, mayRead)
			}
		}()
		d := New(config)
		defer d.Close()
		_, failure := d.WaitUntilConnected(t.Context(), true)
		require.Nil(t, failure)

		// The requests have 16 MB together, which exceeds the socket buffers.
		requireEchoes(t, d, 128, 0, mayRead)
	}
}

// A writer that was blocked also takes the frames that wait for the send interval, so their flush finds none.
func TestBlockedWriteEndsBetweenTwoFlushes(t *testing.T) {
	virtualtime.RunTest(t, func(t *testing.T) {
		clientEnd, gatewayEnd := net.Pipe()
		mayRead := make(chan struct{})
		go serveEchoes(gatewayEnd, &wire.Credit{WindowBytes: 1 << 20, SendIntervalMs: 100}, mayRead)
		d := New(Config{
			PoolConfig: clientcore.PoolConfig{Endpoints: []string{"r1:1"}, DisableProbes: true},
			Dial:       func(context.Context, string) (net.Conn, error) { return clientEnd, nil },
		})
		defer d.Close()
		requireEchoes(t, d, 5, 30*time.Millisecond, mayRead)
		time.Sleep(time.Second)
		requireEchoes(t, d, 1, 0, make(chan struct{}))
	})
}

func TestLoadBalancerThatSelectsPausedReplicasIsDialedAgain(t *testing.T) {
	// Each case lists the delays of the handshakes after a lost connection. Any further handshake takes an hour.
	for name, c := range map[string]struct {
		delays           []time.Duration
		expectedDuration time.Duration
		maxDialCount     int64
	}{
		"two paused replicas": {[]time.Duration{time.Hour, time.Hour, 0}, 3 * time.Second, 4},
		"five paused sockets": {[]time.Duration{time.Hour, time.Hour, time.Hour, time.Hour, time.Hour, 0}, 11 * time.Second, 7},
		"a long accept queue": {[]time.Duration{9500 * time.Millisecond}, 11 * time.Second, 11},
	} {
		t.Run(name, func(t *testing.T) {
			virtualtime.RunTest(t, func(t *testing.T) {
				var dialCount atomic.Int64
				clientEnds, delays := make(chan net.Conn, 100), append([]time.Duration{0}, c.delays...)
				countOpenSockets := func() (openCount int) {
					for range len(clientEnds) {
						clientEnd := <-clientEnds
						clientEnds <- clientEnd
						if clientEnd.SetDeadline(time.Time{}) == nil {
							openCount++
						}
					}
					return openCount
				}
				d := New(Config{
					PoolConfig: clientcore.PoolConfig{Endpoints: []string{"balancer:1"}},
					Dial: func(context.Context, string) (net.Conn, error) {
						clientEnd, gatewayEnd := net.Pipe()
						clientEnds <- clientEnd
						assert.LessOrEqual(t, countOpenSockets(), 3)
						if index := int(dialCount.Add(1) - 1); index < len(delays) && delays[index] < time.Hour {
							time.AfterFunc(delays[index], func() { serveEchoes(gatewayEnd, nil, t.Context().Done()) })
						}
						return clientEnd, nil
					},
				})
				defer d.Close()
				time.Sleep(time.Second)
				require.NoError(t, (<-clientEnds).Close())
				time.Sleep(time.Millisecond)
				ctx, cancel := context.WithTimeout(t.Context(), c.expectedDuration)
				defer cancel()
				_, failure := d.WaitUntilConnected(ctx, true)
				require.Nil(t, failure)
				require.Equal(t, 1, countOpenSockets())
				require.LessOrEqual(t, dialCount.Load(), c.maxDialCount)
				if len(c.delays) == 1 { // The client cannot tell a slow replica from paused ones, and replaces its latest socket.
					knownissue.ExpectFailure(t, "relaxed-bounds", dialCount.Load() <= 6)
				}
			})
		})
	}
}

// requireEchoes starts callCount calls of growing size, interval apart, then closes mayRead and checks the responses.
func requireEchoes(t *testing.T, d *Driver, callCount int, interval time.Duration, mayRead chan struct{}) {
	t.Helper()
	signals := map[*clientcore.Call]<-chan struct{}{}
	for index := range callCount {
		transaction := &wire.Transaction{Operations: []*wire.FileOperation{{Content: bytes.Repeat([]byte{byte(index)}, 1+2000*index)}}}
		call, signal := d.startCall(t.Context(), d.CellContext(), &wire.Request{Operation: &wire.Request_Transaction{Transaction: transaction}})
		signals[call] = signal
		time.Sleep(interval)
	}
	close(mayRead)
	for call, signal := range signals {
		<-signal
		assert.Equal(t, call.Request.GetTransaction().GetOperations()[0].GetContent(), call.Response.GetFile().GetContent())
	}
}

func TestOnlyTheDialOfAServedClientIsRedundant(t *testing.T) {
	t.Parallel()
	authority := pkitest.NewAuthority(t)
	worker := authority.Load("worker", pki.RoleClient)
	config := Config{TLS: worker.ClientConfig(), OptionalTLS: worker.OptionalClientConfig()}
	config.DisableProbes = true
	handshakes, mayRead := make(chan pki.Handshake, 16), make(chan struct{})
	close(mayRead)
	serverConfig := authority.Load("r1", pki.RoleReplica).GatewayConfig()
	pki.AdmitHandshakes(serverConfig, func(handshake pki.Handshake) bool {
		handshakes <- handshake
		return true
	})
	for range 2 {
		listener, err := tls.Listen("tcp", "127.0.0.1:0", serverConfig)
		require.NoError(t, err)
		defer listener.Close()
		config.Endpoints = append(config.Endpoints, listener.Addr().String())
		go func() {
			for connection, err := listener.Accept(); err == nil; connection, err = listener.Accept() {
				go serveEchoes(connection, nil, mayRead)
			}
		}()
	}
	d := New(config)
	defer d.Close()
	_, failure := d.WaitUntilConnected(t.Context(), true)
	require.Nil(t, failure)
	first := <-handshakes
	require.False(t, first.IsRedundant)
	<-handshakes
	require.Eventually(t, func() bool {
		d.lock()
		defer d.unlock()
		return d.sockets[0] != nil && d.sockets[1] != nil
	}, time.Minute, time.Millisecond)

	require.NoError(t, first.Conn.Close())
	require.True(t, (<-handshakes).IsRedundant)
}
