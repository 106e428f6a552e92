package clientcore

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rookline/lockcell/internal/protocol/wire"
)

// newSingleClient returns an idle client and the gateway of its active connection.
func newSingleClient() (*fleet, *modelClient, *modelGateway) {
	f := newFleet(*fleetSeed, 1, 0)
	return f, f.clients[0], f.gateways[f.clients[0].pool.active.endpoint.index]
}

func TestGatewayThatFallsSilentAfterAProbeIsDetectedAtTheStall(t *testing.T) {
	f, c, active := newSingleClient()
	active.extraDelay = time.Minute
	var last *Call
	for range 10 * hedgeCost {
		last = c.startCall(newRead())
	}
	f.runFor(4 * minProbeDelay)
	active.pausedUntil = f.now + time.Minute
	f.runFor(stallFactor * minProbeDelay)
	require.NotNil(t, last.Response)
}

func TestRenewalIsHedgedWithinASecondAfterAnOverload(t *testing.T) {
	f, c, active := newSingleClient()
	c.pool.budget.debt, c.pool.roundTrip.mean = 10*hedgeCost*hedgeCost, maxProbeDelay
	active.extraDelay = time.Minute
	f.runFor(wire.DefaultSessionLease)
	const expectedAge = wire.DefaultSessionLease/renewalsPerLease + wire.MaxRenewalDeferral + time.Second + normalLatency
	require.LessOrEqual(t, f.takeStatistics().maxLeaseAge, expectedAge)
}

func TestIdleClientsLeaveTwoStalledGatewaysWithinTheirLease(t *testing.T) {
	f := newFleet(*fleetSeed, fleetSize, 0)
	f.gateways[1].extraDelay, f.gateways[2].extraDelay = time.Minute, time.Minute
	f.runFor(2 * wire.DefaultSessionLease)
	require.Less(t, logStatistics(t, f).maxLeaseAge, maxSafeLeaseAge)
}

func TestGatewaysThatResetEveryConnectionAreDialedWithBackoff(t *testing.T) {
	const duration = 10 * time.Second
	f, _, _ := newSingleClient()
	for range duration / networkDelay {
		for _, g := range f.gateways {
			g.killProcess()
			g.isDown = false
		}
		f.runFor(networkDelay)
	}
	require.Less(t, logStatistics(t, f).handshakeCount, 3*gatewayCount*int(duration/time.Second))
}

func TestBusyClientSendsFewPacketsWhileNoneIsAnswered(t *testing.T) {
	const outage = 250 * time.Millisecond
	f := newFleet(*fleetSeed, 1, time.Millisecond)
	f.outageUntil = f.now + outage
	f.runFor(3 * minProbeDelay)
	f.takeStatistics()
	f.runFor(f.outageUntil - f.now)
	require.LessOrEqual(t, f.packetCount, 3)
	f.runFor(time.Second)
	require.LessOrEqual(t, f.takeStatistics().getLatencyPercentile(100), outage+normalLatency)
}

func TestPauseOfTheCellClosesNoConnectionAndLeavesFewRenewals(t *testing.T) {
	const pause = 30 * time.Second
	f, c, _ := newSingleClient()
	expectedConnections := c.connections
	for _, g := range f.gateways {
		g.pausedUntil = f.now + pause
	}
	f.runFor(pause + normalLatency + 2*networkDelay)
	for index, expected := range expectedConnections {
		require.Same(t, expected, c.connections[index])
	}
	require.Less(t, f.now-c.renewedAt, wire.DefaultSessionLease/2)
	require.LessOrEqual(t, f.packetCount-f.probeCount, 3, "a renewal and its hedge before the silence timeout, and the latest renewal")
}

func TestCallsBeyondTheHedgeBudgetLeaveAPausedGatewayAtTheSilenceTimeout(t *testing.T) {
	f, c, active := newSingleClient()
	c.pool.budget.debt = 100 * hedgeCost * hedgeCost
	active.pausedUntil = f.now + time.Hour
	read := c.startCall(newRead())
	f.runFor(minSilenceTimeout + 3*minProbeDelay)
	require.NotNil(t, read.Response)
	f.runFor(maxDormancy)
	require.Empty(t, active.connections)
}

func TestClientReturnsToAGatewayThatHadStalled(t *testing.T) {
	f, c, home := newSingleClient()
	expectedAddress := c.pool.ActiveAddress()
	home.refusal = &wire.Error{Code: wire.Code_UNAVAILABLE}
	c.startCall(newRead())
	f.runFor(time.Second)
	require.NotEqual(t, expectedAddress, c.pool.ActiveAddress())
	home.refusal = nil
	f.runFor(25 * time.Second)
	require.Equal(t, expectedAddress, c.pool.ActiveAddress())
}

func TestRejectionsFromBeforeAWorkingConnectionFailNoCall(t *testing.T) {
	f, c, _ := newSingleClient()
	for _, e := range c.pool.endpoints {
		if e.isIdle() {
			c.pool.startDial(e, false, f.now)
			c.Close(e.index)
			c.pool.HandleDialError(e.index, RejectionError{&wire.Error{Code: wire.Code_UNAUTHENTICATED}}, f.now)
		}
	}
	f.runFor(time.Second)
	for _, g := range f.gateways {
		g.killProcess()
		g.isDown = false
	}
	f.runFor(networkDelay)
	read := c.startCall(newRead())
	f.runFor(time.Second)
	require.Nil(t, read.Failure)
	require.NotNil(t, read.Response)
}

func TestOpenReadThatAFullGatewayRefusesMovesToTheStandby(t *testing.T) {
	f, c, _ := newSingleClient()
	active, standby := c.pool.active, c.pool.connections[1]
	watch := c.startCall(&wire.Request{Operation: &wire.Request_Watch{Watch: &wire.Watch{}}})
	c.pool.HandleResponse(active.endpoint.index, &wire.Response{Tag: watch.Request.Tag, Error: &wire.Error{Code: wire.Code_OVERLOADED}}, f.now)
	c.setTimer()
	f.runFor(time.Minute)
	require.Equal(t, standby.endpoint.address, watch.connection.endpoint.address)
	require.Equal(t, 1, f.retryCount)
}

func TestClientOfALoadBalancerLeavesAGatewayWithoutAPrimary(t *testing.T) {
	m := newTier(0)
	m.startClients(1, PoolConfig{Endpoints: []string{"balancer"}, DisableDiscovery: true})
	pool := m.hosts[0].pool
	pool.config.DisableProbes = false
	m.runFor(time.Second)
	m.replaceMembers(&wire.GatewayStatus{CellId: 1}, "balancer")
	m.runFor(time.Second)
	clear(m.statuses)
	m.runFor(3 * time.Second)
	require.Equal(t, rankPreferred, pool.active.getRank(m.now))
}

func TestLockWaitDoesNotWaitForTheSendInterval(t *testing.T) {
	f, c, _ := newSingleClient()
	active := c.pool.active
	active.credit = &wire.Credit{WindowBytes: 1 << 20, SendIntervalMs: 2400}
	active.lateness, active.flushedAt = time.Second, f.now
	c.startCall(newRead())
	require.True(t, active.needsFlush)
	c.startCall(&wire.Request{Operation: &wire.Request_WaitLock{WaitLock: &wire.WaitLock{SessionId: 1, Path: "/lock"}}})
	require.False(t, active.needsFlush)
}

// refusingHost completes each handshake with refusal.
type refusingHost struct {
	*modelClient
	refusal *wire.Error
}

func (h refusingHost) Dial(index int, address string) {
	if h.fleet.gateways[index].pausedUntil > h.fleet.now {
		h.modelClient.Dial(index, address)
		return
	}
	h.fleet.handshakeCount++
	h.fleet.schedule(networkDelay, func() {
		h.pool.HandleHello(index, &wire.ServerHello{Error: h.refusal}, h.fleet.now)
		h.setTimer()
	})
}

func TestRefusedHandshakesCountAgainstTheDialBudget(t *testing.T) {
	for _, code := range []wire.Code{wire.Code_UNAUTHENTICATED, wire.Code_OVERLOADED} {
		f, c, _ := newSingleClient()
		c.pool.config.Host = refusingHost{c, &wire.Error{Code: code}}
		for _, g := range f.gateways {
			g.killProcess()
			g.isDown = false
		}
		f.runFor(time.Minute)
		require.LessOrEqual(t, f.handshakeCount, maxDialCount+int(time.Minute/(wire.DefaultSessionLease/4)), code)
		c.pool.config.Host = c
		f.runFor(wire.DefaultSessionLease / 3)
		require.NotEmpty(t, c.pool.ActiveAddress(), code)
	}
}

// The budget delays the next dial by seconds, and the next endpoint may be down.
func TestRejectionsFromBeforeACallDoNotFailIt(t *testing.T) {
	for validAfter := time.Minute; validAfter < time.Minute+wire.DefaultSessionLease; validAfter += time.Second {
		f, c, _ := newSingleClient()
		c.pool.config.Host = refusingHost{c, &wire.Error{Code: wire.Code_UNAUTHENTICATED}}
		for _, g := range f.gateways {
			g.killProcess()
			g.isDown = false
		}
		f.runFor(validAfter - wire.DefaultSessionLease/3)
		rejected := c.startCall(newRead())
		f.runFor(wire.DefaultSessionLease / 3)
		require.Equal(t, wire.Code_UNAUTHENTICATED, rejected.Failure.Reply.GetCode())

		c.pool.config.Host = c
		f.gateways[0].killProcess()
		f.gateways[1].killProcess()
		f.runFor(networkDelay)
		read := c.startCall(newRead())
		f.runFor(wire.DefaultSessionLease / 3)
		require.Nil(t, read.Failure)
		require.NotNil(t, read.Response)
	}
}

// measureRejectionDelay returns the longest wait of a call for the refusal of its client's credentials.
func measureRejectionDelay(t *testing.T, pausedCount int) (maxDelay time.Duration) {
	t.Helper()
	f, c, _ := newSingleClient()
	c.pool.config.Host = refusingHost{c, &wire.Error{Code: wire.Code_UNAUTHENTICATED}}
	for index, g := range f.gateways {
		g.killProcess()
		if g.isDown = false; index < pausedCount {
			g.pausedUntil = time.Hour
		}
	}
	f.runFor(time.Minute)
	for range 20 {
		read, startTime := c.startCall(newRead()), f.now
		for read.Failure == nil {
			require.Less(t, f.now-startTime, time.Minute)
			f.runFor(10 * time.Millisecond)
		}
		require.Equal(t, wire.Code_UNAUTHENTICATED, read.Failure.Reply.GetCode())
		maxDelay = max(maxDelay, f.now-startTime)
	}
	return maxDelay
}

func TestPausedReplicaDelaysNoRejection(t *testing.T) {
	const dialInterval, tolerance = wire.DefaultSessionLease / 4, 20 * time.Millisecond
	for pausedCount := range 3 {
		require.LessOrEqual(t, measureRejectionDelay(t, pausedCount), dialInterval+tolerance, "%d paused", pausedCount)
	}
}
