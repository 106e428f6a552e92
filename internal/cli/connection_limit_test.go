package cli

import (
	"bufio"
	"fmt"
	"io"
	"net"
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rookline/lockcell/internal/testing/celltest"
)

func TestProbesAreAnsweredBeyondTheConnectionLimit(t *testing.T) {
	const maxConnections, excessCount = 10, 150
	cell, _ := startTestCell(t, celltest.Options{ReplicaCount: 1, Arguments: []string{fmt.Sprint("--max-connections=", maxConnections)}})
	// Every connection stays open until the end of the test.
	connect := func() net.Conn {
		socket, err := net.Dial("tcp", cell.Replicas[0].HTTPAddress)
		require.NoError(t, err)
		t.Cleanup(func() { _ = socket.Close() })
		require.NoError(t, socket.SetDeadline(time.Now().Add(celltest.Timeout)))
		return socket
	}
	fetchStatus := func(urlPath string) int {
		socket := connect()
		_, err := io.WriteString(socket, "GET "+urlPath+" HTTP/1.1\r\nHost: localhost\r\n\r\n")
		require.NoError(t, err)
		response, err := http.ReadResponse(bufio.NewReader(socket), nil)
		require.NoError(t, err, urlPath)
		require.NoError(t, response.Body.Close())
		return response.StatusCode
	}
	countByStatus := map[int]int{}
	for range maxConnections + excessCount {
		countByStatus[fetchStatus("/v1/usage")]++
	}
	require.GreaterOrEqual(t, countByStatus[http.StatusTooManyRequests], excessCount)
	require.Equal(t, maxConnections+excessCount, countByStatus[http.StatusOK]+countByStatus[http.StatusTooManyRequests])
	for range excessCount {
		connect() // It sends no request.
	}
	for _, urlPath := range []string{"/livez", "/readyz", "/metrics"} {
		require.Equal(t, http.StatusOK, fetchStatus(urlPath), urlPath)
	}
}
