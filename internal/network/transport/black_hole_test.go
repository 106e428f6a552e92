package transport

import (
	"context"
	"net"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rookline/lockcell/internal/network/tcpsocket"
	"github.com/rookline/lockcell/internal/testing/virtualtime"
)

// blackHoleConn discards its first write above pathMTU, and like TCP delivers no later one.
type blackHoleConn struct {
	net.Conn
	isStuck atomic.Bool
}

const pathMTU = 1400

func (c *blackHoleConn) Write(data []byte) (int, error) {
	if len(data) > pathMTU {
		c.isStuck.Store(true)
	}
	if c.isStuck.Load() {
		return len(data), nil
	}
	return c.Conn.Write(data)
}

func TestLargeMessagePassesAnMTUBlackHole(t *testing.T) {
	virtualtime.RunTest(t, func(t *testing.T) {
		virtualNetwork, smallDialCount := &virtualtime.Network{}, &atomic.Int64{}
		dial := func(ctx context.Context, address string) (net.Conn, error) {
			conn, err := virtualNetwork.Dial(ctx, address)
			if err != nil || tcpsocket.HasSmallSegments(ctx) {
				smallDialCount.Add(1)
				return conn, err
			}
			return &blackHoleConn{Conn: conn}, nil
		}
		a := startReplica(t, virtualNetwork, MeshConfig{Name: "a", Address: addressA, Dial: dial})
		b := startReplica(t, virtualNetwork, MeshConfig{Name: "b", Address: addressB})
		large := strings.Repeat("x", 2*pathMTU)
		for deadline := time.Now().Add(3 * time.Second); len(b.findEvents("from a "+large)) == 0; {
			require.True(t, time.Now().Before(deadline), "the large message has not arrived")
			a.sendText("b", LaneGateway, large)
			time.Sleep(tickInterval)
		}
		require.Contains(t, a.readLog(), "drop large packets")
		require.Contains(t, b.readLog(), "drop large packets")
		stream, err := a.mesh.DialStream(t.Context(), "b", addressB)
		require.NoError(t, err)
		require.NoError(t, stream.Close())
		require.EqualValues(t, 2, smallDialCount.Load(), "the stream has small segments too")

		time.Sleep(time.Duration(smallSegmentTickCount) * tickInterval)
		requireOneConnection(t, a, b)
		_, hasSmallSegments := a.mesh.smallSegmentPeers.Load("b")
		require.False(t, hasSmallSegments, "the link has returned to large segments")
	})
}
