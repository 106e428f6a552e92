package tcpsocket

import (
	"io"
	"net"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

func connectPair(t *testing.T, options Options) (dialed, accepted net.Conn) {
	t.Helper()
	listener, err := ClientOptions.Listen(t.Context(), "127.0.0.1:0")
	require.NoError(t, err)
	defer listener.Close()
	options.Apply(listener)
	dialed, err = options.Dial(t.Context(), listener.Addr().String(), time.Minute)
	require.NoError(t, err)
	accepted, err = listener.Accept()
	require.NoError(t, err)
	t.Cleanup(func() { _, _ = dialed.Close(), accepted.Close() })
	require.NoError(t, accepted.SetDeadline(time.Now().Add(time.Minute)))
	return dialed, accepted
}

func useDescriptor(t *testing.T, conn net.Conn, use func(descriptor int)) {
	t.Helper()
	raw, err := conn.(syscall.Conn).SyscallConn()
	require.NoError(t, err)
	require.NoError(t, raw.Control(func(descriptor uintptr) { use(int(descriptor)) }))
}

func TestConnectionToAVanishedMachineEndsButNotToAPausedProcess(t *testing.T) {
	options := Options{UserTimeout: time.Second}
	paused, toPaused := connectPair(t, options)
	vanished, toVanished := connectPair(t, options)
	useDescriptor(t, vanished, func(descriptor int) {
		dropAll := &unix.SockFprog{Len: 1, Filter: &unix.SockFilter{Code: unix.BPF_RET}}
		require.NoError(t, unix.SetsockoptSockFprog(descriptor, unix.SOL_SOCKET, unix.SO_ATTACH_FILTER, dropAll))
	})
	for _, conn := range []net.Conn{toPaused, toVanished} {
		_, err := conn.Write([]byte("first"))
		require.NoError(t, err)
	}
	_, err := toVanished.Read(make([]byte, 1))
	require.ErrorIs(t, err, syscall.ETIMEDOUT)

	_, err = toPaused.Write([]byte(" second"))
	require.NoError(t, err)
	require.NoError(t, toPaused.Close())
	received, err := io.ReadAll(paused)
	require.NoError(t, err)
	require.Equal(t, "first second", string(received))
}

// The handshake's round trip initializes the timeout, from the minimum that the socket has at that time.
func TestFirstRetransmissionTimeoutOfAPeerConnectionIsShort(t *testing.T) {
	dialed, accepted := connectPair(t, PeerOptions)
	for _, conn := range []net.Conn{dialed, accepted} {
		useDescriptor(t, conn, func(descriptor int) {
			maxMilliseconds, err := unix.GetsockoptInt(descriptor, unix.IPPROTO_TCP, unix.TCP_RTO_MAX_MS)
			if err != nil {
				t.Skipf("the kernel has no per-socket retransmission timeouts: %v", err)
			}
			require.Equal(t, 1000, maxMilliseconds)
			info, err := unix.GetsockoptTCPInfo(descriptor, unix.IPPROTO_TCP, unix.TCP_INFO)
			require.NoError(t, err)
			// The default minimum adds 200 ms to the round trip.
			margin := time.Duration(int64(info.Rto)-3*int64(info.Rtt)) * time.Microsecond
			require.Less(t, margin, 100*time.Millisecond)
		})
	}
}

func TestSmallSegmentsApplyToBothDirections(t *testing.T) {
	listener, err := PeerOptions.Listen(t.Context(), "127.0.0.1:0")
	require.NoError(t, err)
	defer listener.Close()
	dialed, err := PeerOptions.Dial(WithSmallSegments(t.Context(), true), listener.Addr().String(), time.Minute)
	require.NoError(t, err)
	defer dialed.Close()
	accepted, err := listener.Accept()
	require.NoError(t, err)
	defer accepted.Close()
	for _, conn := range []net.Conn{dialed, accepted} {
		useDescriptor(t, conn, func(descriptor int) {
			segmentBytes, err := unix.GetsockoptInt(descriptor, unix.IPPROTO_TCP, unix.TCP_MAXSEG)
			require.NoError(t, err)
			require.LessOrEqual(t, segmentBytes, smallSegmentBytes)
		})
	}
}
