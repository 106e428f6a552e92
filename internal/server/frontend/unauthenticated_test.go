package frontend

import (
	"crypto/tls"
	"io"
	"net/http"
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rookline/lockcell/internal/network/http2server"
	"github.com/rookline/lockcell/internal/network/pki"
	"github.com/rookline/lockcell/internal/network/transport"
	"github.com/rookline/lockcell/internal/testing/pkitest"
)

func TestConnectionWithoutACertificateIsClosed(t *testing.T) {
	t.Parallel()
	credentials := pkitest.NewAuthority(t).Load("r1", pki.RoleReplica)
	address := startGateway(t, Config{IdleTimeout: time.Hour}, credentials).serveHTTP(http.NotFound, credentials)
	for protocol, request := range map[string]string{"http/1.1": "GET /livez HTTP/1.1\r\nHost: cell\r\n\r\n", "h2": http2server.Preface} {
		anonymous := credentials.ClientConfig()
		anonymous.GetClientCertificate, anonymous.ClientSessionCache, anonymous.NextProtos = nil, nil, []string{protocol}
		socket, err := tls.Dial("tcp", address, anonymous)
		require.NoError(t, err)
		defer socket.Close()
		require.NoError(t, socket.SetDeadline(time.Now().Add(transport.SetupTimeout+testTimeout)))
		_, err = io.WriteString(socket, request)
		require.NoError(t, err)
		response, err := io.ReadAll(socket)
		require.NotErrorIs(t, err, os.ErrDeadlineExceeded, protocol)
		require.NotEmpty(t, response, protocol)
	}
}
