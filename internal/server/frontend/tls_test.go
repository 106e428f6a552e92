package frontend

import (
	"crypto/tls"
	"maps"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/rookline/lockcell/internal/network/framing"
	"github.com/rookline/lockcell/internal/network/pki"
	"github.com/rookline/lockcell/internal/protocol/logwire"
	"github.com/rookline/lockcell/internal/protocol/wire"
	"github.com/rookline/lockcell/internal/testing/pkitest"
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

	requireCode(t, wire.Code_UNAUTHENTICATED, g.service.Execute(t.Context(), newGet("/file"), logwire.NewCaller(pki.IdentifyClient(tls.ConnectionState{}))))
}

func TestAdministrationRequiresPermission(t *testing.T) {
	authority := pkitest.NewAuthority(t)
	g := startGateway(t, Config{}, authority.Load("r1", pki.RoleReplica))
	alice := connect(t, g.address, authority.Load("alice", pki.RoleClient))
	operator := connect(t, g.address, authority.Load("root", pki.RoleOperator))
	initialize := &wire.Request{Operation: &wire.Request_InitializeCell{InitializeCell: &wire.InitializeCell{}}}
	administer := &wire.Request{Operation: &wire.Request_Administer{Administer: &wire.Administer{Action: wire.Administer_TRANSFER_PRIMARY}}}
	backup := &wire.Request{Operation: &wire.Request_SaveBackup{SaveBackup: &wire.SaveBackup{}}}
	confirm := &wire.Request{Operation: &wire.Request_ConfirmDisk{ConfirmDisk: &wire.ConfirmDisk{}}}
	for _, request := range []*wire.Request{initialize, confirm, administer, backup, newPut("/file", nil)} {
		requireCode(t, wire.Code_PERMISSION_DENIED, alice.call(request))
		require.Nil(t, operator.call(request).Error)
	}
	require.Nil(t, operator.call(newSetACL("/", "alice", wire.PermissionAdmin)).Error)
	require.Nil(t, alice.call(administer).Error)
	requireCode(t, wire.Code_PERMISSION_DENIED, alice.call(initialize))
	requireCode(t, wire.Code_PERMISSION_DENIED, alice.call(confirm))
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
	withoutHello, err := tls.Dial("tcp", g.address, credentials[1].ClientConfig())
	require.NoError(t, err)
	defer withoutHello.Close()
	waitUntil(t, "the handshakes are complete", func() bool { return len(maps.Collect(g.service.verifications.Range)) == 3 })

	pkitest.WriteBundle(t, serverFiles.CA, current)
	waitUntil(t, "a connection is evicted", func() bool { return g.service.Statistics().EvictedConnections == 1 })
	_, err = alice.ReadFrame()
	require.Error(t, err)
	g.service.evictUntrusted()
	g.runOnSocketLoops(func(*socketLoop) {})
	_ = framing.Write(withoutHello, &wire.ClientHello{ProtocolVersion: wire.ProtocolVersion}) // It fails after transport.SetupTimeout.
	waitUntil(t, "one connection remains", func() bool { return g.service.Statistics().Connections == 1 })
	require.Nil(t, bob.call(newPing()).Error)
}
