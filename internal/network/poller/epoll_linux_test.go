package poller

import (
	"net"
	"runtime"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

func TestBlockedWaitLeavesTheRuntimeRunningAndLosesNoWake(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1))
	for _, lacksPwait2 := range []bool{false, true} {
		local, remote := dialLoopback(t)
		c := newConnectionPair(t, local, remote)
		c.addSocket()
		c.poller.epoll.lacksPwait2 = lacksPwait2
		require.Empty(t, c.poller.Wait(100*time.Microsecond))
		for range 10 {
			collected := make(chan struct{}, 1)
			go func() {
				runtime.GC()
				collected <- struct{}{}
				c.poller.Wake()
			}()
			for start := time.Now(); len(collected) == 0; {
				c.poller.Wait(testTimeout)
				require.Less(t, time.Since(start), testTimeout)
			}
		}
		c.writeRemotely(encodeFrames([]byte("request")))
		c.runUntilReceived(1)
	}
}

func TestEpollIgnoresPausedAndClosedSockets(t *testing.T) {
	local, remote := dialLoopback(t)
	duplicate, err := local.(*net.TCPConn).File()
	require.NoError(t, err)
	defer duplicate.Close()
	c := newConnectionPair(t, local, remote)
	c.addSocket()
	c.writeRemotely(encodeFrames([]byte("never read")))
	for len(c.poller.Wait(testTimeout)) == 0 {
		continue
	}
	c.socket.SetPaused(true)
	require.Zero(t, c.poller.epoll.readEvents(0))
	c.socket.SetPaused(false)
	require.Equal(t, 1, c.poller.epoll.readEvents(0))
	c.socket.Close()
	require.Zero(t, c.poller.epoll.readEvents(0))
}

func TestDelayAcknowledgementsEndsTheImmediateOnes(t *testing.T) {
	local, remote := dialLoopback(t)
	c := newConnectionPair(t, local, remote)
	c.addSocket()
	c.poller.Wait(0)
	acknowledgesImmediately := func() bool {
		value, err := unix.GetsockoptInt(c.socket.driver.(*epollDriver).descriptor, unix.IPPROTO_TCP, unix.TCP_QUICKACK)
		require.NoError(t, err)
		return value != 0
	}
	require.True(t, acknowledgesImmediately())
	c.socket.DelayAcknowledgements()
	require.False(t, acknowledgesImmediately())
}

func TestReplaceBBRChangesNoOtherCongestionControl(t *testing.T) {
	local, remote := dialLoopback(t)
	c := newConnectionPair(t, local, remote)
	c.addSocket()
	c.poller.Wait(0)
	descriptor := c.socket.driver.(*epollDriver).descriptor
	replaceBBR := func() string {
		c.socket.ReplaceBBR()
		name, err := unix.GetsockoptString(descriptor, unix.IPPROTO_TCP, unix.TCP_CONGESTION)
		require.NoError(t, err)
		return name
	}
	require.NotEqual(t, "bbr", replaceBBR(), "BBR can be the machine's default")
	require.NoError(t, unix.SetsockoptString(descriptor, unix.IPPROTO_TCP, unix.TCP_CONGESTION, "reno"))
	require.Equal(t, "reno", replaceBBR())
}
