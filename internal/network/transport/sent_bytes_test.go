package transport

import (
	"io"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rookline/lockcell/internal/testing/virtualtime"
)

func TestSentBytesCoverFramesAndStreamsUntilThePeerIsGone(t *testing.T) {
	virtualtime.RunTest(t, func(t *testing.T) {
		a, b := startPair(t, &virtualtime.Network{})
		stream, err := a.mesh.DialStream(t.Context(), "b", addressB)
		require.NoError(t, err)
		content, err := io.ReadAll(stream)
		require.NoError(t, err)
		require.Equal(t, map[string]uint64{"a": uint64(len(content))}, b.mesh.ListSentBytes())

		text := strings.Repeat("x", 10_000)
		a.sendText("b", LaneLog, text)
		b.waitForEvent("from a " + text)
		require.InDelta(t, len(text), a.mesh.ListSentBytes()["b"], 100)

		a.setPeers(nil)
		b.stop()
		time.Sleep(2 * tickInterval)
		require.Empty(t, a.mesh.ListSentBytes())
	})
}
