package clientcore

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rookline/lockcell/internal/protocol/wire"
)

func runTimedRead(t *testing.T, f *fleet, c *modelClient) *Call {
	t.Helper()
	call := &Call{Request: newRead(), Owner: f.now, Timing: new(CallTiming)}
	c.pool.Start(call, f.now)
	c.setTimer()
	start := f.now
	for !call.HasEnded() {
		f.runFor(time.Millisecond)
	}
	timing := call.Timing
	require.True(t, timing.IsAnswered)
	require.InDelta(t, f.now-start, timing.Pacing+timing.Retry+timing.RoundTrip, float64(time.Millisecond))
	require.LessOrEqual(t, timing.RoundTrip, normalLatency)
	return call
}

func TestOnlyGatewayThatOffersTimingIsAskedForIt(t *testing.T) {
	f, c, _ := newSingleClient()
	require.False(t, runTimedRead(t, f, c).Request.ReportTiming)
	c.pool.active.reportsTiming = true
	require.True(t, runTimedRead(t, f, c).Request.ReportTiming)
	require.False(t, c.startCall(newRead()).Request.ReportTiming)
}

func TestSendIntervalIsTimedAsPacing(t *testing.T) {
	f, c, _ := newSingleClient()
	active := c.pool.active
	active.credit = &wire.Credit{WindowBytes: 1 << 20, SendIntervalMs: 300}
	active.lateness, active.flushedAt = time.Second, f.now
	timing := runTimedRead(t, f, c).Timing
	require.Equal(t, 300*time.Millisecond, timing.Pacing)
	require.Zero(t, timing.Retry)
}

func TestWaitForSilentGatewayIsTimedAsRetry(t *testing.T) {
	f, c, active := newSingleClient()
	c.pool.active.reportsTiming, active.pausedUntil = true, f.now+time.Minute
	call := runTimedRead(t, f, c)
	require.Greater(t, call.Timing.Retry, minProbeDelay)
	require.Zero(t, call.Timing.Pacing)
	require.False(t, call.Request.ReportTiming, "the standby gateway does not offer it")
}
