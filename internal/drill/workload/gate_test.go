package workload

import (
	"fmt"
	"net"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

func TestGateDialsFromEvenAndOddPorts(t *testing.T) {
	var system unix.Utsname
	require.NoError(t, unix.Uname(&system))
	var major, minor int
	_, err := fmt.Sscanf(unix.ByteSliceToString(system.Release[:]), "%d.%d", &major, &minor)
	require.NoError(t, err)
	if major*1000+minor < 6008 {
		t.Skipf("Linux %d.%d always prefers even ports, expected 6.8 or later", major, minor)
	}
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	defer listener.Close()
	gate := newNetworkGate(t.Context())
	defer gate.disconnectUntil(never)

	var countByParity [2]int
	for range 64 {
		connection, err := gate.dial(t.Context(), listener.Addr().String())
		require.NoError(t, err)
		countByParity[connection.LocalAddr().(*net.TCPAddr).Port%2]++
	}
	require.NotContains(t, countByParity, 0)
}
