package pki_test

import (
	"bytes"
	"crypto/tls"
	"errors"
	"log/slog"
	"net"
	"os"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rookline/lockcell/internal/network/pki"
	"github.com/rookline/lockcell/internal/testing/pkitest"
	"github.com/rookline/lockcell/internal/testing/virtualtime"
)

// runHandshake returns the server's view of a connection and the client's error.
func runHandshake(t testing.TB, clientConfig, serverConfig *tls.Config) (tls.ConnectionState, error) {
	t.Helper()
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	defer listener.Close()
	dialed, err := net.Dial("tcp", listener.Addr().String())
	require.NoError(t, err)
	defer dialed.Close()
	accepted, err := listener.Accept()
	require.NoError(t, err)
	defer accepted.Close()

	states := make(chan tls.ConnectionState)
	go func() {
		server := tls.Server(accepted, serverConfig)
		_, _ = server.Write([]byte{1})
		states <- server.ConnectionState()
	}()
	clientConfig.ServerName = "cell" // the key of the session cache
	_, err = tls.Client(dialed, clientConfig).Read(make([]byte, 1))
	return <-states, err
}

func load(t *testing.T, files pki.Files) *pki.Credentials {
	t.Helper()
	credentials, err := pki.Load(files)
	require.NoError(t, err)
	return credentials
}

func TestRoles(t *testing.T) {
	authority := pkitest.NewAuthority(t)
	replica := authority.Load("r1", pki.RoleReplica)
	for _, role := range []pki.Role{pki.RoleClient, pki.RoleOperator, pki.RoleReplica} {
		credentials := authority.Load("alice", role)
		state, err := runHandshake(t, credentials.ClientConfig(), replica.GatewayConfig())
		require.NoError(t, err)
		principal, isOperator := pki.IdentifyClient(state)
		require.Equal(t, "alice", principal)
		require.Equal(t, role != pki.RoleClient, isOperator)

		_, err = runHandshake(t, replica.ClientConfig(), credentials.GatewayConfig())
		require.Equal(t, role != pki.RoleReplica, pki.IsCredentialError(err), "serving as %s: %v", role, err)
		require.Equal(t, role == pki.RoleReplica, credentials.CheckReplica("alice") == nil)
	}
	require.ErrorContains(t, replica.CheckReplica("r2"), `names replica "r1", expected "r2"`)

	anonymous := replica.ClientConfig()
	anonymous.GetClientCertificate = nil
	_, err := runHandshake(t, anonymous, replica.GatewayConfig())
	require.True(t, pki.IsCredentialError(err), "%v", err)
	state, err := runHandshake(t, anonymous, replica.HTTPConfig())
	require.NoError(t, err)
	require.Empty(t, getPrincipal(state))
	require.False(t, pki.IsCredentialError(&net.OpError{Op: "read", Err: errors.New("connection reset")}))
}

func TestSessionsDoNotOutliveTheirAuthorityOrCertificate(t *testing.T) {
	for _, change := range []string{"server removes the CA", "client removes the CA", "certificates expire"} {
		virtualtime.RunTest(t, func(t *testing.T) {
			first, second := pkitest.NewAuthority(t), pkitest.NewAuthority(t)
			serverFiles, clientFiles := first.Issue("r1", pki.RoleReplica), first.Issue("alice", pki.RoleClient)
			server, client := load(t, serverFiles).GatewayConfig(), load(t, clientFiles).ClientConfig()
			time.Sleep(pki.DefaultCertificateValidity - time.Minute)
			for _, expectsResumption := range []bool{false, true} {
				state, err := runHandshake(t, client, server)
				require.NoError(t, err)
				require.Equal(t, expectsResumption, state.DidResume)
				require.Equal(t, "alice", getPrincipal(state))
			}
			switch change {
			case "server removes the CA":
				pkitest.WriteBundle(t, serverFiles.CA, second)
			case "client removes the CA":
				pkitest.WriteBundle(t, clientFiles.CA, second)
			default:
				time.Sleep(time.Minute)
			}
			time.Sleep(pki.ReloadInterval)
			_, err := runHandshake(t, client, server)
			require.True(t, pki.IsCredentialError(err), "%s: %v", change, err)
		})
	}
}

func TestMismatchedPairIsLoggedOnceAndIgnored(t *testing.T) {
	virtualtime.RunTest(t, func(t *testing.T) {
		authority := pkitest.NewAuthority(t)
		files, next := authority.Issue("alice", pki.RoleClient), authority.Issue("bob", pki.RoleClient)
		var log strings.Builder
		files.Logger = slog.New(slog.NewTextHandler(&log, nil))
		server, client := authority.Load("r1", pki.RoleReplica).GatewayConfig(), load(t, files).ClientConfig()
		requirePrincipal := func(expected string) {
			time.Sleep(pki.ReloadInterval)
			state, err := runHandshake(t, client, server)
			require.NoError(t, err)
			require.Equal(t, expected, getPrincipal(state))
		}
		require.NoError(t, os.Rename(next.Certificate, files.Certificate))
		requirePrincipal("alice")
		requirePrincipal("alice")
		require.Equal(t, 1, strings.Count(log.String(), "private key does not match"))
		require.NoError(t, os.Rename(next.Key, files.Key))
		requirePrincipal("bob")
	})
}

func TestBundleFormats(t *testing.T) {
	first, second := pkitest.NewAuthority(t), pkitest.NewAuthority(t)
	files := second.Issue("r1", pki.RoleReplica)
	bundle := slices.Concat([]byte("\ufeff"), first.CertificatePEM, []byte("\n\ufeff"), second.CertificatePEM)
	require.NoError(t, os.WriteFile(files.CA, bytes.ReplaceAll(bundle, []byte("\n"), []byte("\r\n")), 0o600))
	require.NoError(t, load(t, files).CheckReplica("r1"))

	leaf, err := os.ReadFile(files.Certificate)
	require.NoError(t, err)
	for expectedMessage, content := range map[string][]byte{"truncated": bundle[:len(bundle)-50], "no PEM certificate": nil, "not a CA": leaf} {
		require.NoError(t, os.WriteFile(files.CA, content, 0o600))
		_, err := pki.Load(files)
		require.ErrorContains(t, err, expectedMessage)
	}
}

// BenchmarkHandshake measures both sides of a mutual handshake and the TCP connection under it.
func BenchmarkHandshake(b *testing.B) {
	for _, name := range []string{"full", "resumed"} {
		b.Run(name, func(b *testing.B) {
			authority := pkitest.NewAuthority(b)
			server, client := authority.Load("r1", pki.RoleReplica).GatewayConfig(), authority.Load("alice", pki.RoleClient).ClientConfig()
			server.SessionTicketsDisabled = name == "full"
			for b.Loop() {
				_, err := runHandshake(b, client, server)
				require.NoError(b, err)
			}
		})
	}
}

func getPrincipal(state tls.ConnectionState) string {
	principal, _ := pki.IdentifyClient(state)
	return principal
}

func TestGatewayCertificateNeedsTheGatewayRoleAndARestart(t *testing.T) {
	virtualtime.RunTest(t, func(t *testing.T) {
		authority := pkitest.NewAuthority(t)
		files := authority.Issue("shared", pki.RoleGateway)
		files.ReplicaName = "g1"
		_, err := pki.Load(files)
		require.ErrorContains(t, err, "requires --role gateway")

		files.IsGateway = true
		credentials := load(t, files)
		authority.Reissue(files, "g1", pki.RoleReplica)
		time.Sleep(2 * pki.ReloadInterval)
		require.Contains(t, credentials.GetReloadProblem(), "requires a restart")
		require.True(t, credentials.HasGatewayRole())
	})
}
