package clientcore

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rookline/lockcell/internal/protocol/wire"
)

const backlogLatency = 3 * time.Second

func newWrite() *wire.Request {
	return &wire.Request{
		Id:        &wire.RequestId{SessionId: 1, Number: 1},
		Operation: &wire.Request_Transaction{Transaction: &wire.Transaction{}},
	}
}

// newBackloggedClient returns a client whose last write took backlogLatency.
func newBackloggedClient(t *testing.T) (f *fleet, c *modelClient, active *modelGateway) {
	t.Helper()
	f, c, active = newSingleClient()
	active.credit = &wire.Credit{WindowBytes: 1 << 20, ReservedWindowBytes: 1 << 20, HasWriteBacklog: true}
	active.generalDelay = backlogLatency
	write := c.startCall(newWrite())
	f.runFor(backlogLatency + normalLatency)
	require.NotNil(t, write.Response)
	f.takeStatistics()
	return f, c, active
}

func TestBackloggedWritesCauseNoProbeOrHedge(t *testing.T) {
	f, c, _ := newBackloggedClient(t)
	for range 3 {
		write := c.startCall(newWrite())
		f.runFor(backlogLatency + normalLatency)
		require.NotNil(t, write.Response)
	}
	require.LessOrEqual(t, f.probeCount, 1, "the standby gets a keepalive")
	require.Zero(t, f.hedgeCount)
}

func TestBackloggedWriteIsHedgedWhenItsGatewayFallsSilent(t *testing.T) {
	f, c, active := newBackloggedClient(t)
	active.pausedUntil = f.now + time.Minute
	write := c.startCall(newWrite())
	f.runFor(keepaliveInterval + time.Second)
	require.NotNil(t, write.Response)
	require.Less(t, f.takeStatistics().maxLeaseAge, wire.DefaultSessionLease*2/3)
}

func TestWritesThatWaitInABacklogSharePackets(t *testing.T) {
	const writeCount, renewalCount = 30, 12
	f, c, _ := newBackloggedClient(t)
	var last *Call
	for range writeCount {
		last = c.startCall(newWrite())
		f.runFor(10 * time.Millisecond)
	}
	c.startCall(newRead())
	require.Len(t, c.pool.active.copies, minWriteCount+1, "the read has passed the writes")
	f.runFor(writeCount / minWriteCount * (backlogLatency + 2*normalLatency))
	require.NotNil(t, last.Response)
	require.LessOrEqual(t, f.packetCount-f.probeCount-renewalCount, writeCount/minWriteCount+2)
}

func TestWriteIsNotHedgedWhileAllGatewaysAnswerLate(t *testing.T) {
	const delay = 200 * time.Millisecond
	f, c, active := newSingleClient()
	for _, g := range f.gateways {
		g.credit = &wire.Credit{WindowBytes: 1 << 20, ReservedWindowBytes: 1 << 20, HasWriteBacklog: true}
		g.pausedUntil = f.now + delay/2
	}
	active.pausedUntil = f.now + delay
	write := c.startCall(newWrite())
	f.runFor(delay - normalLatency)
	require.Equal(t, 1, write.copies.InFlightCount())
}

func TestDialIsAbandonedWhenLateGatewaysReportABacklog(t *testing.T) {
	f, c, _ := newSingleClient()
	for _, g := range f.gateways {
		g.pausedUntil = f.now + time.Minute
	}
	for _, connection := range c.pool.connections {
		g := f.gateways[connection.endpoint.index]
		g.credit = &wire.Credit{WindowBytes: 1 << 20, ReservedWindowBytes: 1 << 20, HasWriteBacklog: true}
		g.pausedUntil = f.now + time.Second
	}
	read := c.startCall(newRead())
	f.runFor(time.Second - normalLatency)
	require.Equal(t, maxSocketCount, c.pool.countSockets())
	f.runFor(3 * normalLatency)
	require.NotNil(t, read.Response)
	require.Equal(t, targetConnectionCount, c.pool.countSockets())
}

func TestWriteLeavesASilentGatewayOneRoundTripAfterARead(t *testing.T) {
	measureLatency := func(request *wire.Request) time.Duration {
		f, c, active := newSingleClient()
		active.pausedUntil = f.now + time.Minute
		call, startedAt := c.startCall(request), f.now
		for call.Response == nil {
			f.runFor(networkDelay)
		}
		return f.now - startedAt
	}
	require.LessOrEqual(t, measureLatency(newWrite()), measureLatency(newRead())+2*networkDelay)
}

func TestWritesWaitForAnOverdueWriteButReadsDoNot(t *testing.T) {
	f, c, active := newBackloggedClient(t)
	c.startCall(newWrite())
	f.runFor(maxQueueingDelay + normalLatency)
	active.generalDelay = 0
	write, read := c.startCall(newWrite()), c.startCall(newRead())
	f.runFor(maxProbeDelay + normalLatency)
	require.NotNil(t, read.Response)
	require.Zero(t, write.copies.InFlightCount())
	require.Nil(t, write.Response)
	f.runFor(backlogLatency)
	require.NotNil(t, write.Response)
}

func TestLateRenewalsOfAnIdleClientCauseNoHedgeInABacklog(t *testing.T) {
	f, _, active := newSingleClient()
	active.credit = &wire.Credit{WindowBytes: 1 << 20, ReservedWindowBytes: 1 << 20, HasWriteBacklog: true}
	f.runFor(keepaliveInterval)
	active.extraDelay = maxProbeDelay
	f.runFor(wire.DefaultSessionLease)
	require.Zero(t, f.hedgeCount)
}

func TestWriteWindowOpensWithTheFirstPromptReply(t *testing.T) {
	f, c, active := newBackloggedClient(t)
	active.generalDelay = 0
	var last *Call
	for range 30 {
		last = c.startCall(newWrite())
	}
	f.runFor(2*normalLatency + networkDelay)
	require.NotNil(t, last.Response)
}
