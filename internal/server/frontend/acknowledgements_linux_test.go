package frontend

import (
	"net"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/rookline/lockcell/internal/core/gateway"
	"github.com/rookline/lockcell/internal/network/poller"
	"github.com/rookline/lockcell/internal/protocol/wire"
)

func TestUnansweredInputRestoresDelayedAcknowledgements(t *testing.T) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	defer listener.Close()
	dialed, err := net.Dial("tcp", listener.Addr().String())
	require.NoError(t, err)
	duplicate, err := dialed.(*net.TCPConn).File()
	require.NoError(t, err)
	defer duplicate.Close()
	descriptor := int(duplicate.Fd())
	require.NoError(t, unix.SetNonblock(descriptor, true))

	loop := newSocketLoop(&Service{config: Config{Poller: poller.New()}, snapshot: newSnapshot()})
	defer loop.poller.Close()
	c := &connection{loop: loop, socket: poller.NewSocket(dialed, wire.MaxClientFrameBytes)}
	loop.poller.Add(c.socket)
	loop.poller.Wait(0)
	acknowledgesAtOnce := func() bool {
		loop.restoreDelayedAcknowledgements()
		value, err := unix.GetsockoptInt(descriptor, unix.IPPROTO_TCP, unix.TCP_QUICKACK)
		require.NoError(t, err)
		return value != 0
	}

	loop.now = 1
	c.recordInput(1)
	loop.now = gateway.MinAcknowledgementDelay
	require.True(t, acknowledgesAtOnce())
	loop.now += gateway.MaxAcknowledgementDelay
	require.False(t, acknowledgesAtOnce())
	require.Empty(t, loop.recentInputs)
}
