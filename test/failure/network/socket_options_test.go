package network_test

import (
	"net"
	"os"
	"slices"
	"strconv"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/rookline/lockcell/internal/testing/celltest"
	"github.com/rookline/lockcell/internal/testing/privatenetwork"
	"github.com/rookline/lockcell/internal/testing/servertest"
)

// listUserTimeouts returns TCP_USER_TIMEOUT of each connection of this process whose address, as getAddress returns it,
// has the port of address.
func listUserTimeouts(t *testing.T, address string, getAddress func(int) (unix.Sockaddr, error)) []time.Duration {
	t.Helper()
	_, port, err := net.SplitHostPort(address)
	require.NoError(t, err)
	entries, err := os.ReadDir("/proc/self/fd")
	require.NoError(t, err)
	var timeouts []time.Duration
	for _, entry := range entries {
		descriptor, _ := strconv.Atoi(entry.Name())
		found, _ := getAddress(descriptor)
		ipAddress, isIP := found.(*unix.SockaddrInet4)
		_, connectionErr := unix.Getpeername(descriptor)
		milliseconds, err := unix.GetsockoptInt(descriptor, unix.IPPROTO_TCP, unix.TCP_USER_TIMEOUT)
		if isIP && strconv.Itoa(ipAddress.Port) == port && connectionErr == nil && err == nil {
			timeouts = append(timeouts, time.Duration(milliseconds)*time.Millisecond)
		}
	}
	return timeouts
}

// In a process of its own, all connections belong to this test.
func TestEveryConnectionHasAUserTimeout(t *testing.T) {
	if !privatenetwork.Enter(t) {
		return
	}
	primary, backups := servertest.Start(t, servertest.Options{}).WaitUntilHealthy()
	celltest.PutFile(t, celltest.ConnectClient(t, primary.ClientAddress), "/file", "content")
	httpConnection, err := net.Dial("tcp", primary.HTTPAddress)
	require.NoError(t, err)
	defer httpConnection.Close()
	_, err = httpConnection.Write([]byte("GET /livez HTTP/1.1\r\nHost: localhost\r\n\r\n"))
	require.NoError(t, err)
	_, err = httpConnection.Read(make([]byte, 1))
	require.NoError(t, err)

	require.Contains(t, listUserTimeouts(t, primary.ClientAddress, unix.Getpeername), time.Minute, "the Go client")
	for _, address := range []string{primary.ClientAddress, primary.HTTPAddress} {
		accepted := listUserTimeouts(t, address, unix.Getsockname)
		require.Equal(t, []time.Duration{time.Minute}, slices.Compact(accepted), address)
	}
	var peerTimeouts []time.Duration
	for _, replica := range append(backups, primary) {
		peerTimeouts = slices.Concat(peerTimeouts,
			listUserTimeouts(t, replica.PeerAddress, unix.Getsockname),
			listUserTimeouts(t, replica.PeerAddress, unix.Getpeername))
	}
	require.Equal(t, []time.Duration{3 * time.Minute}, slices.Compact(peerTimeouts))
}
