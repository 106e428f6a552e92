package frontend

import (
	"net"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/rookline/lockcell/internal/network/poller"
	"github.com/rookline/lockcell/internal/protocol/wire"
)

// A long send interval leaves too few active connections for paced rounds. Without probes it would then be halved,
// although the link is still full.
func TestUnpacedLoopProbesOnlyUnderASendInterval(t *testing.T) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	defer listener.Close()
	dialed, err := net.Dial("tcp", listener.Addr().String())
	require.NoError(t, err)

	service := &Service{config: Config{Poller: poller.New()}, snapshot: newSnapshot()}
	loop := newSocketLoop(service)
	defer loop.poller.Close()
	c := &connection{loop: loop, socket: poller.NewSocket(dialed, wire.MaxClientFrameBytes)}
	loop.poller.Add(c.socket)
	loop.poller.Wait(0)
	c.socket.Append(&wire.Response{})
	c.socket.Flush()
	waitUntil(t, "the frame is acknowledged", func() bool {
		_, pendingBytes, _ := c.socket.ReadAcknowledgements()
		return pendingBytes == 0
	})

	loop.maybeStartProbe(c)
	require.Empty(t, loop.probes)
	service.snapshot.hello.Credit = &wire.Credit{SendIntervalMs: 1600}
	loop.maybeStartProbe(c)
	require.Len(t, loop.probes, 1)
}
