package localuser

import (
	"net"
	"testing"

	"github.com/stretchr/testify/require"
)

func connect(t *testing.T, host string) (checker *Checker, dialed *net.TCPConn, accepted net.Conn) {
	t.Helper()
	checker, err := NewChecker()
	if err != nil {
		t.Skipf("the kernel cannot identify users: %v", err)
	}
	t.Cleanup(checker.Close)
	listener, err := net.Listen("tcp", net.JoinHostPort(host, "0"))
	if err != nil {
		t.Skipf("the machine has no address %s: %v", host, err)
	}
	defer listener.Close()
	dialed, err = net.DialTCP("tcp", &net.TCPAddr{IP: net.ParseIP(host)}, listener.Addr().(*net.TCPAddr))
	require.NoError(t, err)
	accepted, err = listener.Accept()
	require.NoError(t, err)
	t.Cleanup(func() { _, _ = dialed.Close(), accepted.Close() })
	return checker, dialed, accepted
}

func TestOwnUserIsPermittedInBothDirections(t *testing.T) {
	for _, host := range []string{"127.0.0.1", "127.0.0.2", "::1"} {
		t.Run(host, func(t *testing.T) {
			checker, dialed, accepted := connect(t, host)
			require.NoError(t, checker.CheckPeer(accepted))
			require.NoError(t, checker.CheckPeer(dialed))
			require.NoError(t, dialed.CloseWrite())
			require.NoError(t, checker.CheckPeer(accepted))
		})
	}
}

func TestClosedSocketIsNotMistakenForRoot(t *testing.T) {
	checker, dialed, accepted := connect(t, "127.0.0.1")
	require.NoError(t, dialed.Close())
	require.ErrorIs(t, checker.CheckPeer(accepted), errNoSocket)
	require.ErrorIs(t, CheckContext(checker.WithConnection(t.Context(), accepted)), errNoSocket)
}

func TestListenerIsNotMistakenForAResetSocket(t *testing.T) {
	checker, dialed, accepted := connect(t, "127.0.0.1")
	require.NoError(t, dialed.SetLinger(0))
	require.NoError(t, dialed.Close())
	listener, err := net.Listen("tcp", dialed.LocalAddr().String())
	require.NoError(t, err)
	defer listener.Close()
	require.ErrorIs(t, checker.CheckPeer(accepted), errNoSocket)
}
