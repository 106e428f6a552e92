package frontend

import (
	"context"
	"crypto/tls"
	"fmt"
	"io"
	"net"
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/time/rate"

	"github.com/rookline/lockcell/internal/core/gateway"
	"github.com/rookline/lockcell/internal/network/pki"
	"github.com/rookline/lockcell/internal/protocol/wire"
	"github.com/rookline/lockcell/internal/testing/pkitest"
)

func (g *testGateway) serveHTTP(handler http.HandlerFunc, credentials *pki.Credentials) (address string) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(g.t, err)
	served := make(chan error)
	go func() { served <- g.service.ServeAPI(g.t.Context(), listener, credentials, handler) }()
	g.t.Cleanup(func() { require.NoError(g.t, <-served) })
	return listener.Addr().String()
}

func ignoreResponse(*wire.Response) error { return nil }

func TestUnreadHTTPResponseCannotDenyLargeResponsesForLong(t *testing.T) {
	t.Parallel()
	g := startGateway(t, Config{Limits: gateway.Limits{MaxBufferedBytes: wire.MaxFileSizeBytes}}, nil)
	g.mutate(newPut("/large", make([]byte, wire.MaxFileSizeBytes)))
	address := g.serveHTTP(func(writer http.ResponseWriter, request *http.Request) {
		content := g.service.Execute(request.Context(), newGet("/large"), nil).GetFile().GetContent()
		for err := error(nil); err == nil; { // The body exceeds what the kernel buffers.
			_, err = writer.Write(content)
		}
	}, nil)
	socket, err := net.Dial("tcp", address)
	require.NoError(t, err)
	defer socket.Close()
	_, err = io.WriteString(socket, "GET / HTTP/1.1\r\nHost: localhost\r\n\r\n")
	require.NoError(t, err)
	waitUntil(t, "the connection is evicted", func() bool { return g.service.Statistics().EvictedConnections == 1 })
	require.Nil(t, g.connect().call(newGet("/large")).Error)

	unread, err := newHTTP2Client(t).Get("http://" + address)
	require.NoError(t, err)
	defer unread.Body.Close()
	waitUntil(t, "the HTTP/2 connection is evicted", func() bool { return g.service.Statistics().EvictedConnections == 2 })
	require.Nil(t, g.connect().call(newGet("/large")).Error)
}

func TestWatchBatchIsChargedWhileItIsSent(t *testing.T) {
	g := startGateway(t, Config{}, nil)
	watch := newWatch("/", g.Position().Revision)
	transaction := &wire.Transaction{}
	for index := range wire.MaxTransactionOperations {
		transaction.Operations = append(transaction.Operations, &wire.FileOperation{Kind: wire.FileOperation_PUT, Path: fmt.Sprintf("/%01000d", index)})
	}
	g.mutate(&wire.Request{Operation: &wire.Request_Transaction{Transaction: transaction}})
	err := g.service.Stream(t.Context(), watch, nil, time.Hour, func(response *wire.Response) error {
		if len(response.GetWatch().GetEvents()) == 0 {
			return nil
		}
		g.runOnLoop(func(*gateway.Gateway) {})
		require.Greater(t, g.service.Statistics().BufferedBytes, int64(1000*wire.MaxTransactionOperations))
		return context.Canceled
	})
	require.ErrorIs(t, err, context.Canceled)
}

func TestHTTPHandshakesHaveTheirOwnRateLimit(t *testing.T) {
	authority := pkitest.NewAuthority(t)
	replica, alice := authority.Load("r1", pki.RoleReplica), authority.Load("alice", pki.RoleClient)
	g := startGateway(t, Config{}, replica)
	g.service.httpHandshakes = handshakeLimiter{rate.NewLimiter(rate.Every(time.Hour), 1)}
	address := g.serveHTTP(http.NotFound, replica)

	admitted, err := tls.Dial("tcp", address, alice.ClientConfig())
	require.NoError(t, err)
	require.NoError(t, admitted.Close())
	_, err = tls.DialWithDialer(&net.Dialer{Timeout: 200 * time.Millisecond}, "tcp", address, alice.ClientConfig())
	require.ErrorIs(t, err, context.DeadlineExceeded)
	require.Nil(t, connect(t, g.address, alice).call(newPing()).Error)
}
