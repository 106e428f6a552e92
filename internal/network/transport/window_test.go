package transport

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestMinRoundTripFollowsALongerRouteButNotTheOwnQueue(t *testing.T) {
	const short, long = time.Millisecond, 70 * time.Millisecond
	var window SendWindow
	now := time.Unix(1, 0)
	exchangeFrames := func(frameCount int, roundTrip time.Duration) {
		for range 3 * roundTripPeriod / roundTrip {
			for len(window.unacknowledged) < frameCount {
				window.recordSend(sentFrame{sentAt: now, sizeBytes: FullFrameBytes})
			}
			now = now.Add(roundTrip)
			window.RecordAcknowledgement(frameCount, now)
		}
	}
	exchangeFrames(1, short)
	exchangeFrames(4, long)
	require.Equal(t, short, window.minRoundTrip)
	exchangeFrames(1, long)
	require.Equal(t, long, window.minRoundTrip)
}
