package transport

import (
	"context"
	"net"
	"os"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rookline/lockcell/internal/drill/network"
	"github.com/rookline/lockcell/internal/testing/virtualtime"
)

// stallConnection delays the messages of a, and its acknowledgement of a message of b, by duration.
func stallConnection(t *testing.T, duration time.Duration) (a, b *testReplica) {
	t.Helper()
	a, b, setCondition := startProxiedPair(t)
	a.sendText("b", LaneControl, "first")
	b.waitForEvent("from a first")
	setCondition(network.Condition{IsDropping: true})
	b.runOnLoop(func() {
		b.mesh.config.Dial = func(context.Context, string) (net.Conn, error) { return nil, os.ErrDeadlineExceeded }
	})
	b.sendText("a", LaneControl, "heartbeat")
	a.sendText("b", LaneGateway, "delayed in the socket")
	a.sendText("b", LaneGateway, strings.Repeat("x", 2*maxWindowBytes))
	a.sendText("b", LaneGateway, "delayed in the outbox")
	time.Sleep(duration)
	setCondition(network.Condition{})
	requireOneConnection(t, a, b)
	return a, b
}

func TestLongSilenceDropsTheDelayedMessagesAndReportsThat(t *testing.T) {
	virtualtime.RunTest(t, func(t *testing.T) {
		a, b := stallConnection(t, (staleTickCount+2)*tickInterval)
		require.Empty(t, b.findEvents("from a delayed"))
		require.Greater(t, len(a.findEvents("reconnect")), 1)
		require.Greater(t, len(b.findEvents("reconnect")), 1)
	})
}

func TestShortSilenceKeepsTheDelayedMessages(t *testing.T) {
	virtualtime.RunTest(t, func(t *testing.T) {
		_, b := stallConnection(t, (staleTickCount-2)*tickInterval)
		require.NotEmpty(t, b.findEvents("from a delayed in the socket"))
		require.NotEmpty(t, b.findEvents("from a delayed in the outbox"))
	})
}
