package client_test

import (
	"context"
	"crypto/tls"
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rookline/lockcell/client"
	"github.com/rookline/lockcell/internal/network/pki"
	"github.com/rookline/lockcell/internal/testing/pkitest"
)

func TestRefusalIsNotFinalWhileTheTLSFilesAreInconsistent(t *testing.T) {
	newAuthority := pkitest.NewAuthority(t)
	listener, err := tls.Listen("tcp", "127.0.0.1:0", newAuthority.Load("r1", pki.RoleReplica).GatewayConfig())
	require.NoError(t, err)
	defer listener.Close()
	go func() {
		for connection, err := listener.Accept(); err == nil; connection, err = listener.Accept() {
			context.AfterFunc(t.Context(), func() { _ = connection.Close() })
			_, _ = connection.Read(make([]byte, 1))
		}
	}()
	files := pkitest.NewAuthority(t).Issue("worker", pki.RoleClient)
	credentials, err := client.LoadCredentials(files.CA, files.Certificate, files.Key)
	require.NoError(t, err)
	config := client.Config{Endpoints: []string{listener.Addr().String()}, Credentials: credentials, FailFast: true}
	_, err = client.New(t.Context(), config)
	require.ErrorIs(t, err, client.ErrUnauthenticated)

	require.NoError(t, os.Rename(newAuthority.Issue("worker", pki.RoleClient).Key, files.Key))
	time.Sleep(pki.ReloadInterval)
	_, err = client.New(t.Context(), config)
	require.ErrorContains(t, err, files.Key)
	require.NotErrorIs(t, err, client.ErrUnauthenticated)
}
