package gateway

import (
	"crypto/tls"
	"net"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rookline/lockcell/internal/pki"
	"github.com/rookline/lockcell/internal/pki/pkitest"
	"github.com/rookline/lockcell/internal/wire"
)

func TestBadCredentialsAreNotRetryable(t *testing.T) {
	authority := pkitest.NewAuthority(t)
	g := startGateway(t, Config{}, authority.Load("r1", pki.RoleReplica))

	files := pkitest.NewAuthority(t).Issue("alice", pki.RoleClient)
	pkitest.WriteBundle(t, files.CA, authority)
	outdated, err := pki.Load(files)
	require.NoError(t, err)
	_, _, err = dialGateway(t, g.address, outdated.ClientConfig())
	require.True(t, pki.IsCredentialError(err), "%v", err)

	_, hello, err := dialGateway(t, g.address, nil)
	require.NoError(t, err)
	require.Equal(t, wire.Code_UNAUTHENTICATED, hello.GetError().GetCode())

	_, _, err = dialGateway(t, startGateway(t, Config{}, nil).address, outdated.ClientConfig())
	require.True(t, pki.IsCredentialError(err), "%v", err)

	requireCode(t, wire.Code_UNAUTHENTICATED, g.service.Execute(t.Context(), newGet("/file"), pki.GetCaller(tls.ConnectionState{})))
}

func TestAdministrationRequiresPermission(t *testing.T) {
	authority := pkitest.NewAuthority(t)
	g := startGateway(t, Config{}, authority.Load("r1", pki.RoleReplica))
	alice := connect(t, g.address, authority.Load("alice", pki.RoleClient))
	operator := connect(t, g.address, authority.Load("root", pki.RoleOperator))
	initialize := &wire.Request{Operation: &wire.Request_InitializeCell{InitializeCell: &wire.InitializeCell{}}}
	administer := &wire.Request{Operation: &wire.Request_Administer{Administer: &wire.Administer{Action: wire.Administer_TRANSFER_PRIMARY}}}
	backup := &wire.Request{Operation: &wire.Request_SaveBackup{SaveBackup: &wire.SaveBackup{}}}
	for _, request := range []*wire.Request{initialize, administer, backup, newPut("/file", nil)} {
		requireCode(t, wire.Code_PERMISSION_DENIED, alice.call(request))
		require.Nil(t, operator.call(request).Error)
	}
	require.Nil(t, operator.call(newSetACL("/", "alice", wire.PermissionAdmin)).Error)
	require.Nil(t, alice.call(administer).Error)
	requireCode(t, wire.Code_PERMISSION_DENIED, alice.call(initialize))
}

func TestRemovingAnAuthorityClosesItsConnections(t *testing.T) {
	current, removed := pkitest.NewAuthority(t), pkitest.NewAuthority(t)
	serverFiles, clientFiles := current.Issue("r1", pki.RoleReplica), removed.Issue("alice", pki.RoleClient)
	var credentials [2]*pki.Credentials
	for index, files := range []pki.Files{serverFiles, clientFiles} {
		pkitest.WriteBundle(t, files.CA, current, removed)
		var err error
		credentials[index], err = pki.Load(files)
		require.NoError(t, err)
	}
	g := startGateway(t, Config{}, credentials[0])
	alice, bob := connect(t, g.address, credentials[1]), connect(t, g.address, current.Load("bob", pki.RoleClient))
	pkitest.WriteBundle(t, serverFiles.CA, current)
	waitUntil(t, "a connection is evicted", func() bool { return g.service.Statistics().EvictedConnections == 1 })
	_, err := alice.ReadFrame()
	require.Error(t, err)
	require.Nil(t, bob.call(newPing()).Error)
}

func TestHandshakesAreLimitedAndStalledOnesHoldNoSlot(t *testing.T) {
	authority := pkitest.NewAuthority(t)
	serverConfig := authority.Load("r1", pki.RoleReplica).GatewayConfig()
	serverConfig.SessionTicketsDisabled = true // a pipe has no buffer for the ticket
	clientConfig := authority.Load("alice", pki.RoleClient).ClientConfig()
	limiter := newHandshakeLimiter()
	var computingCount atomic.Int64
	getConfig := serverConfig.GetConfigForClient
	serverConfig.GetConfigForClient = func(hello *tls.ClientHelloInfo) (*tls.Config, error) {
		if count := computingCount.Add(1); count > int64(cap(limiter.slots)) {
			t.Errorf("%d concurrent handshakes, limit %d", count, cap(limiter.slots))
		}
		defer computingCount.Add(-1)
		time.Sleep(time.Millisecond)
		return getConfig(hello)
	}
	var servers, clients sync.WaitGroup
	defer servers.Wait()
	startHandshake := func() net.Conn {
		clientSocket, serverSocket := net.Pipe()
		servers.Go(func() {
			defer serverSocket.Close()
			_, _ = limiter.runHandshake(serverSocket, serverConfig)
		})
		return clientSocket
	}
	for range 2 * cap(limiter.slots) {
		stalled := startHandshake()
		defer stalled.Close()
		_, err := stalled.Write([]byte{22, 3})
		require.NoError(t, err)
	}
	for range 8 * cap(limiter.slots) {
		socket := startHandshake()
		clients.Go(func() {
			if err := tls.Client(socket, clientConfig).Handshake(); err != nil {
				t.Error(err)
			}
		})
	}
	clients.Wait()
}
