package tcpstate

import (
	"io"
	"net"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

func connectSockets(t *testing.T) (dialed, accepted *net.TCPConn) {
	t.Helper()
	listener, err := net.ListenTCP("tcp", &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1)})
	require.NoError(t, err)
	defer listener.Close()
	dialed, err = net.DialTCP("tcp", nil, listener.Addr().(*net.TCPAddr))
	require.NoError(t, err)
	accepted, err = listener.AcceptTCP()
	require.NoError(t, err)
	t.Cleanup(func() { _, _ = dialed.Close(), accepted.Close() })
	return dialed, accepted
}

func TestKernelAcknowledgesForAProcessThatDoesNotRead(t *testing.T) {
	const duration = 300 * time.Millisecond
	dialed, accepted := connectSockets(t)
	_, err := dialed.Write([]byte{0})
	require.NoError(t, err)
	require.Eventually(t, func() bool { return Read(accepted).InputAge >= duration }, time.Minute, duration/10)
	require.True(t, Read(dialed).IsAcknowledged)
}

func TestDroppedPacketsAreNotAcknowledged(t *testing.T) {
	dialed, accepted := connectSockets(t)
	raw, err := accepted.SyscallConn()
	require.NoError(t, err)
	dropAll := &unix.SockFprog{Len: 1, Filter: &unix.SockFilter{Code: unix.BPF_RET | unix.BPF_K}}
	require.NoError(t, raw.Control(func(descriptor uintptr) {
		err = unix.SetsockoptSockFprog(int(descriptor), unix.SOL_SOCKET, unix.SO_ATTACH_FILTER, dropAll)
	}))
	require.NoError(t, err)
	_, err = dialed.Write([]byte{0})
	require.NoError(t, err)
	require.Eventually(t, func() bool { return !Read(dialed).IsAcknowledged }, time.Minute, 10*time.Millisecond)
}

func TestClosedConnectionIsNotAcknowledged(t *testing.T) {
	dialed, accepted := connectSockets(t)
	require.False(t, Read(accepted).IsClosedByPeer)
	require.NoError(t, dialed.Close())
	_, err := io.ReadAll(accepted)
	require.NoError(t, err)
	require.True(t, Read(accepted).IsClosedByPeer)
	require.False(t, Read(accepted).IsAcknowledged)
}
