package frontend

import (
	"crypto/tls"
	"net"
	"net/http"
	"runtime"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rookline/lockcell/internal/core/primary"
	"github.com/rookline/lockcell/internal/network/pki"
	"github.com/rookline/lockcell/internal/protocol/wire"
	"github.com/rookline/lockcell/internal/testing/pkitest"
)

// writeNotifier closes hasWritten after its first write, which is the ClientHello of TLS.
type writeNotifier struct {
	net.Conn
	hasWritten chan struct{}
	isNotified bool
}

func (w *writeNotifier) Write(data []byte) (int, error) {
	byteCount, err := w.Conn.Write(data)
	if !w.isNotified {
		w.isNotified = true
		close(w.hasWritten)
	}
	return byteCount, err
}

// runQueuedHandshake returns the result of a handshake that has waited in a listener's queue for longer than
// primary.MinBacklogDelay. serve runs until the end of the test.
func runQueuedHandshake(t *testing.T, config *tls.Config, serve func(net.Listener) error) error {
	t.Helper()
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	socket, err := net.Dial("tcp", listener.Addr().String())
	require.NoError(t, err)
	defer socket.Close()
	notifier, result := &writeNotifier{Conn: socket, hasWritten: make(chan struct{})}, make(chan error, 1)
	go func() { result <- tls.Client(notifier, config).Handshake() }()
	<-notifier.hasWritten
	time.Sleep(primary.MinBacklogDelay * 5 / 4)
	go serve(listener) //nolint:errcheck // A failure of serve fails the handshake.
	return <-result
}

func TestOnlyThePrimaryRefusesAQueuedRedundantDialAndReportsNoBacklog(t *testing.T) {
	if runtime.GOOS != "linux" {
		t.Skip("only Linux reports how long a connection has waited")
	}
	t.Parallel()
	for name, test := range map[string]struct{ isPrimary, isRedundant, usesHTTP, isRefused bool }{
		"redundant at the primary":      {isPrimary: true, isRedundant: true, isRefused: true},
		"redundant HTTP at the primary": {isPrimary: true, isRedundant: true, usesHTTP: true, isRefused: true},
		"urgent at the primary":         {isPrimary: true},
		"urgent HTTP at the primary":    {isPrimary: true, usesHTTP: true},
		"redundant at another member":   {isRedundant: true},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			authority := pkitest.NewAuthority(t)
			credentials := authority.Load("r1", pki.RoleReplica)
			var hasBacklog atomic.Bool
			g := startGateway(t, Config{ReportBacklog: func() { hasBacklog.Store(true) }}, credentials)
			g.setStatus(&wire.GatewayStatus{Serving: true, IsPrimary: test.isPrimary})
			config := authority.Load("worker", pki.RoleClient).OptionalClientConfig()
			config.NextProtos = append(config.NextProtos, "h2")
			if test.isRedundant {
				config = pki.MarkRedundant(config)
			}
			err := runQueuedHandshake(t, config, func(listener net.Listener) error {
				if test.usesHTTP {
					return g.service.ServeAPI(t.Context(), listener, credentials, http.NotFoundHandler())
				}
				return g.service.Serve(listener, credentials)
			})
			if test.isRefused {
				require.True(t, pki.IsOptionalDialRefusal(err), "%v", err)
			} else {
				require.NoError(t, err)
			}
			require.Equal(t, !test.isRefused, hasBacklog.Load())
		})
	}
}
