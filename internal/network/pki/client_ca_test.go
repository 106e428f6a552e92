package pki_test

import (
	"crypto/tls"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rookline/lockcell/internal/network/pki"
	"github.com/rookline/lockcell/internal/testing/pkitest"
	"github.com/rookline/lockcell/internal/testing/virtualtime"
)

// twoAuthorities is a replica of cell that also has issuer as its client CA.
type twoAuthorities struct {
	t            *testing.T
	cell, issuer *pkitest.Authority
	files        pki.Files
	replica      *pki.Credentials
}

func newTwoAuthorities(t *testing.T) *twoAuthorities {
	t.Helper()
	a := &twoAuthorities{t: t, cell: pkitest.NewAuthority(t), issuer: pkitest.NewAuthority(t)}
	a.files = a.cell.Issue("r1", pki.RoleReplica)
	a.files.ClientCA = filepath.Join(t.TempDir(), "client-ca.crt")
	pkitest.WriteBundle(t, a.files.ClientCA, a.issuer)
	a.replica = load(t, a.files)
	return a
}

func (a *twoAuthorities) loadClient(files pki.Files) *pki.Credentials {
	pkitest.WriteBundle(a.t, files.CA, a.cell)
	return load(a.t, files)
}

func TestOnlyURINameIsThePrincipal(t *testing.T) {
	const id = "spiffe://example.org/dispatch"
	a := newTwoAuthorities(t)
	for _, server := range []*tls.Config{a.replica.GatewayConfig(), a.replica.HTTPConfig()} {
		for _, authority := range []*pkitest.Authority{a.cell, a.issuer} {
			state, err := runHandshake(t, a.loadClient(authority.IssueWorkload(id)).ClientConfig(), server)
			require.NoError(t, err)
			principal, isOperator := pki.IdentifyClient(state)
			require.Equal(t, id, principal)
			require.False(t, isOperator)
		}
		for _, uris := range [][]string{nil, {id, id + "2"}, {"*"}} {
			_, err := runHandshake(t, a.loadClient(a.issuer.IssueWorkload(uris...)).ClientConfig(), server)
			require.True(t, pki.IsCredentialError(err), "%q: %v", uris, err)
		}
	}
}

func TestClientCAVouchesOnlyForClients(t *testing.T) {
	a := newTwoAuthorities(t)
	for _, role := range []pki.Role{pki.RoleClient, pki.RoleOperator, pki.RoleReplica, pki.RoleGateway} {
		holder := a.loadClient(a.issuer.Issue("r2", role))
		for _, server := range []*tls.Config{a.replica.GatewayConfig(), a.replica.HTTPConfig()} {
			_, err := runHandshake(t, holder.ClientConfig(), server)
			require.Equal(t, role != pki.RoleClient, pki.IsCredentialError(err), "%s: %v", role, err)
		}
		_, err := runHandshake(t, holder.PeerClientConfig("r1", false), a.replica.PeerServerConfig("r2"))
		require.True(t, pki.IsCredentialError(err), "%s as a peer: %v", role, err)
		_, err = runHandshake(t, a.replica.PeerClientConfig("r2", true), holder.PeerServerConfig("r1"))
		require.True(t, pki.IsCredentialError(err), "%s as a server: %v", role, err)
	}
}

func TestCAThatBecomesAClientCALosesItsOperators(t *testing.T) {
	virtualtime.RunTest(t, func(t *testing.T) {
		a := newTwoAuthorities(t)
		pkitest.WriteBundle(t, a.files.CA, a.cell, a.issuer)
		time.Sleep(pki.ReloadInterval)
		operator := a.loadClient(a.issuer.Issue("admin", pki.RoleOperator)).ClientConfig()
		server := a.replica.GatewayConfig()
		state, err := runHandshake(t, operator, server)
		require.NoError(t, err)

		pkitest.WriteBundle(t, a.files.CA, a.cell)
		time.Sleep(pki.ReloadInterval)
		require.False(t, a.replica.IsTrusted(state.VerifiedChains))
		_, err = runHandshake(t, operator, server) // It offers the session of the first handshake.
		require.True(t, pki.IsCredentialError(err), "%v", err)
	})
}

func TestClientCAIsReloaded(t *testing.T) {
	virtualtime.RunTest(t, func(t *testing.T) {
		a := newTwoAuthorities(t)
		client := a.loadClient(a.issuer.Issue("alice", pki.RoleClient)).ClientConfig()
		state, err := runHandshake(t, client, a.replica.GatewayConfig())
		require.NoError(t, err)

		require.NoError(t, os.Truncate(a.files.ClientCA, 0))
		time.Sleep(pki.ReloadInterval)
		require.True(t, a.replica.IsTrusted(state.VerifiedChains))
		require.Contains(t, a.replica.GetReloadProblem(), "client-ca.crt")

		pkitest.WriteBundle(t, a.files.ClientCA, pkitest.NewAuthority(t))
		time.Sleep(pki.ReloadInterval)
		require.False(t, a.replica.IsTrusted(state.VerifiedChains))
	})
}
