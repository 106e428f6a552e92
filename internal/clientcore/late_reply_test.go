package clientcore

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rookline/lockcell/internal/protocol/wire"
)

func TestLateProbesMoveNoWatchOrLockWait(t *testing.T) {
	const watchCount = 1000
	f, c, active := newSingleClient()
	activeConnection := c.pool.active
	for range watchCount {
		c.startCall(&wire.Request{Operation: &wire.Request_Watch{Watch: &wire.Watch{Path: "/file"}}})
	}
	for range 20 {
		active.pausedUntil = f.now + 4*minProbeDelay
		c.startCall(newRead())
		f.runFor(5 * minProbeDelay)
		require.Len(t, activeConnection.reads, watchCount+waitsPerClient)
		c.startCall(newRead())
		f.runFor(normalLatency)
	}
	require.Positive(t, f.hedgeCount, "the probes were late")

	active.pausedUntil = f.now + time.Minute
	c.startCall(newRead())
	f.runFor(2 * moveDelay)
	require.Empty(t, activeConnection.reads, "the gateway stays silent")
}

func TestGatewayWhoseRepliesStayLateIsProbedOnce(t *testing.T) {
	f, c, active := newSingleClient()
	c.pool.active.receivedAt = f.now // No keepalive is due.
	active.extraDelay = 100 * time.Millisecond
	for range 5 {
		c.startCall(newRead())
		f.runFor(2 * active.extraDelay)
	}
	require.LessOrEqual(t, f.probeCount, 2, "the standby can get one too")
}

func TestCallsLeaveANewPrimaryAtOnceAndLockWaitsLater(t *testing.T) {
	f, c, active := newSingleClient()
	previous := c.pool.active
	f.gateways[0].setStatus(&wire.GatewayStatus{Serving: true})
	active.setStatus(&wire.GatewayStatus{Serving: true, IsPrimary: true})
	f.runFor(2 * networkDelay)
	require.NotSame(t, previous, c.pool.active)
	f.runFor(moveDelay - 2*networkDelay)
	require.Len(t, previous.reads, waitsPerClient)
	f.runFor(2*moveDelay + 2*networkDelay)
	require.Empty(t, previous.reads)
}

// The send interval of an earlier overload is still in force during a failover.
func TestPacingDelayIsProportionalToTheLateness(t *testing.T) {
	f, c, active := newSingleClient()
	active.credit = &wire.Credit{WindowBytes: 1 << 20, ReservedWindowBytes: 1 << 20, SendIntervalMs: 2400}
	c.startCall(newRead())
	f.runFor(time.Second)
	const lateness = 5 * time.Millisecond
	active.extraDelay = minProbeDelay + lateness
	c.startCall(newRead())
	f.runFor(minProbeDelay + networkDelay)
	active.extraDelay = 0
	next := c.startCall(newRead())
	f.runFor(latenessFactor*lateness + normalLatency)
	require.NotNil(t, next.Response)
}

func TestRecurringDelaysStopCausingHedges(t *testing.T) {
	f, c, _ := newSingleClient()
	const delay = 4 * minProbeDelay
	for round := range 20 {
		if round == 5 {
			f.hedgeCount = 0
		}
		for _, g := range f.gateways {
			g.pausedUntil = f.now + delay
		}
		for range 10 {
			c.startCall(newRead())
			f.runFor(2 * delay)
		}
	}
	require.Zero(t, f.hedgeCount)
}

func TestPacedCallsLeaveOnceTheyFillAPacket(t *testing.T) {
	f, c, active := newSingleClient()
	active.credit = &wire.Credit{WindowBytes: 1 << 20, ReservedWindowBytes: 1 << 20, SendIntervalMs: 2400}
	c.startCall(newRead())
	f.runFor(time.Second)
	active.extraDelay = 4 * minProbeDelay
	c.startCall(newRead())
	f.runFor(2 * active.extraDelay)
	active.extraDelay = 0
	first := c.startCall(newRead())
	f.runFor(normalLatency)
	require.Nil(t, first.Response, "the client is paced")
	for range maxPacedCopyCount {
		c.startCall(newRead())
	}
	f.runFor(normalLatency)
	require.NotNil(t, first.Response)
}
