package clientcore

import (
	"flag"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rookline/lockcell/internal/base/clock"
	"github.com/rookline/lockcell/internal/protocol/wire"
)

var fleetSeed = flag.Uint64("fleet.seed", 1, "seed of the fleet scenarios")

const (
	fleetSize = 240
	// stormSize clients represent 40,000, for which a gateway starts 2,000 handshakes a second.
	stormSize     = 500
	handshakeTime = time.Second * 40_000 / 2000 / stormSize
	// referenceCallInterval is that of one client at the reference load.
	referenceCallInterval = 300 * time.Millisecond
	electionTime          = 20 * time.Millisecond
)

var maxSafeLeaseAge = clock.SubtractDriftMargin(wire.DefaultSessionLease)

func logStatistics(t *testing.T, f *fleet) statistics {
	t.Helper()
	result := f.takeStatistics()
	t.Logf("%v, active %v", result, f.countActiveClients())
	return result
}

func (f *fleet) killAndRestart(g *modelGateway) {
	g.killProcess()
	f.schedule(1100*time.Millisecond, func() { g.isDown = false })
}

func TestFailoverCausesNoImmediateHandshakeOrMove(t *testing.T) {
	f := newFleet(*fleetSeed, fleetSize, referenceCallInterval)
	f.killAndRestart(f.gateways[0])
	primary := f.electPrimary(electionTime)
	f.runFor(400 * time.Millisecond)
	actual := logStatistics(t, f)
	require.Zero(t, actual.handshakeCount+actual.hedgeCount+actual.openingCount)
	for range 30 {
		f.runFor(100 * time.Millisecond)
		actual = f.takeStatistics()
		require.Less(t, actual.handshakeCount, fleetSize/10)
		require.Less(t, actual.openingCount, waitsPerClient*fleetSize/10)
	}
	require.Less(t, f.countActiveClients()[slices.Index(f.gateways, primary)], fleetSize/100)
}

func TestRepeatedKillsOfThePrimaryStopMovingClients(t *testing.T) {
	const killCount = 5
	f := newFleet(*fleetSeed, fleetSize, referenceCallInterval)
	primary := f.gateways[0]
	var actual statistics
	for range 2 {
		for range killCount {
			f.killAndRestart(primary)
			primary = f.electPrimary(electionTime)
			f.runFor(3 * time.Second)
		}
		actual = logStatistics(t, f)
		require.LessOrEqual(t, actual.getLatencyPercentile(100), electionTime+2*normalLatency)
	}
	require.Less(t, actual.handshakeCount+actual.openingCount, killCount*fleetSize/100)
	require.Less(t, slices.Max(f.countActiveClients()), fleetSize*45/100, "three replicas are never the primary")
}

func TestClientsReturnToRestartedBackups(t *testing.T) {
	const killCount = 8
	f := newFleet(*fleetSeed, fleetSize, referenceCallInterval)
	for index := range killCount {
		f.killAndRestart(f.gateways[1+index%(gatewayCount-1)])
		f.runFor(3 * time.Second)
	}
	actual := logStatistics(t, f)
	require.Equal(t, normalLatency, actual.getLatencyPercentile(99))
	require.Less(t, actual.handshakeCount, killCount*fleetSize/2)
	for _, clientCount := range f.countActiveClients()[1:] {
		require.InDelta(t, fleetSize/4, clientCount, fleetSize/8)
	}
}

func TestSilentGatewayAddsTwoProbeDelays(t *testing.T) {
	f := newFleet(*fleetSeed, fleetSize, referenceCallInterval)
	for _, g := range f.gateways[1:] {
		g.pausedUntil = f.now + time.Second
		f.runFor(3 * time.Second)
	}
	actual := logStatistics(t, f)
	require.Positive(t, actual.hedgeCount)
	require.LessOrEqual(t, actual.getLatencyPercentile(99), normalLatency+2*minProbeDelay)
	require.Zero(t, actual.handshakeCount)
	for _, clientCount := range f.countActiveClients()[1:] {
		require.InDelta(t, fleetSize/4, clientCount, fleetSize/8)
	}
}

// No gateway sets a send interval here, because its link is not full yet.
func TestLateOrRefusedRepliesDoNotMultiplyPackets(t *testing.T) {
	const clientCount, duration = 30, 20 * time.Second
	// Retries must be less than a second apart, so that latency is normal within a second of the fault's end.
	const maxExtraPacketCount = clientCount * int(duration/(450*time.Millisecond))
	for name, startFault := range map[string]func(*modelGateway){
		"60 ms":      func(g *modelGateway) { g.extraDelay = 60 * time.Millisecond },
		"900 ms":     func(g *modelGateway) { g.extraDelay = 900 * time.Millisecond },
		"5 s":        func(g *modelGateway) { g.extraDelay = 5 * time.Second },
		"overloaded": func(g *modelGateway) { g.refusal = &wire.Error{Code: wire.Code_OVERLOADED} },
		"no primary": func(g *modelGateway) {
			g.setStatus(&wire.GatewayStatus{})
			g.extraDelay, g.refusal = 10*time.Second, &wire.Error{Code: wire.Code_UNAVAILABLE}
		},
	} {
		t.Run(name, func(t *testing.T) {
			f := newFleet(*fleetSeed, clientCount, referenceCallInterval)
			f.runFor(duration)
			normal := logStatistics(t, f)
			for _, g := range f.gateways {
				startFault(g)
			}
			f.runFor(duration)
			require.Less(t, logStatistics(t, f).packetCount, normal.packetCount+maxExtraPacketCount)
		})
	}
}

// The gateways serve a third of the reads, refuse the others, and all begin to lag.
func TestOverloadCausesFewRetriesAndNoHandshakes(t *testing.T) {
	const clientCount, callInterval = 40, referenceCallInterval / 5
	f := newFleet(*fleetSeed, clientCount, callInterval)
	for _, g := range f.gateways {
		g.reads.serviceTime = 3 * gatewayCount * callInterval / clientCount
	}
	f.runFor(time.Second)
	for _, g := range f.gateways[1:] {
		g.setStatus(&wire.GatewayStatus{Serving: true, Relaying: true})
	}
	f.runFor(15 * time.Second)
	actual := logStatistics(t, f)
	require.Less(t, actual.retryCount, actual.callCount)
	require.Less(t, actual.handshakeCount, clientCount/10)

	for _, g := range f.gateways {
		g.reads.serviceTime = 0
	}
	f.runFor(maxReadQueueDelay + time.Second)
	f.takeStatistics()
	f.runFor(time.Second)
	require.Equal(t, normalLatency, logStatistics(t, f).getLatencyPercentile(100))
}

func TestDeferredRenewalsCauseNoProbeAndDoNotRaiseTheEstimate(t *testing.T) {
	f := newFleet(*fleetSeed, 1, 0)
	for _, g := range f.gateways {
		g.extraDelay = wire.MaxRenewalDeferral
	}
	f.runFor(2 * keepaliveInterval)
	require.LessOrEqual(t, f.probeCount, 1, "only the standby is probed")
	require.Equal(t, minProbeDelay, f.clients[0].pool.roundTrip.getBound())
}

// Each link carries 9,000 packets a second for 6,000 clients, and the pauses leave two gateways for all of them.
func TestSessionsSurvivePausesBehindAPacketLimit(t *testing.T) {
	f := newFleet(*fleetSeed, fleetSize, referenceCallInterval)
	for _, g := range f.gateways {
		g.link.serviceTime = time.Second * 6000 / 9000 / fleetSize
		g.controlSendInterval()
	}
	primary := f.gateways[0]
	for range 6 {
		paused := primary
		paused.pausedUntil = f.now + 10*time.Second
		f.schedule(10*time.Second, func() { paused.setStatus(&wire.GatewayStatus{Serving: true}) })
		primary = f.electPrimary(100 * time.Millisecond)
		f.runFor(6 * time.Second)
	}
	actual := logStatistics(t, f)
	require.Less(t, actual.maxLeaseAge, maxSafeLeaseAge)
	require.Less(t, actual.packetCount, actual.callCount)
	require.Less(t, actual.dropCount, actual.callCount/5, "a real cell's heartbeats share these links")
}

// Gateways start a quarter of the handshakes while they have no primary.
func TestEveryClientRenewsWithinOneLeaseOfAReconnectStorm(t *testing.T) {
	t.Parallel()
	const outage = 30 * time.Second
	for _, survivorCount := range []int{0, 2} {
		f := newFleet(*fleetSeed, stormSize, 0)
		f.outageUntil = f.now + outage
		for index, g := range f.gateways {
			if g.handshakes.serviceTime = 4 * handshakeTime; index < gatewayCount-survivorCount {
				g.killProcess()
			}
			g.setStatus(&wire.GatewayStatus{})
		}
		f.runFor(outage)
		f.takeStatistics()
		for index, g := range f.gateways {
			if g.isDown = false; index != 0 {
				g.handshakes.serviceTime = handshakeTime
			}
			g.setStatus(&wire.GatewayStatus{Serving: true, IsPrimary: index == 0})
		}
		for slices.ContainsFunc(f.clients, func(c *modelClient) bool { return f.now-c.renewedAt > outage }) {
			f.runFor(100 * time.Millisecond)
			require.Less(t, f.now-f.outageUntil, maxSafeLeaseAge)
		}
		t.Logf("%d handshakes in %v", f.handshakeCount, f.now-f.outageUntil)
		require.Less(t, f.handshakeCount, 2*stormSize)
	}
}

// A firewall resets every connection of 40,000 clients, so no dial fails before the gateways' queues are full.
func TestSessionsSurviveTheLossOfAllConnections(t *testing.T) {
	f := newFleet(*fleetSeed, stormSize, 0)
	for _, g := range f.gateways {
		g.killProcess()
		g.isDown, g.handshakes.serviceTime = false, handshakeTime
	}
	f.runFor(20 * time.Second)
	require.Less(t, logStatistics(t, f).maxLeaseAge, maxSafeLeaseAge)
}

func TestIdleClientsReplaceTheirStandbysSlowly(t *testing.T) {
	f := newFleet(*fleetSeed, stormSize, 0)
	f.killAndRestart(f.gateways[1])
	for range 10 {
		f.runFor(time.Second)
		require.Less(t, f.takeStatistics().handshakeCount, stormSize/10)
	}
}

// Every gateway is paused or lags for a part of the time, as in an overloaded cell.
func TestMovesOfOpenReadsDoNotFollowEveryChangeOfRank(t *testing.T) {
	const clientCount, duration, step = 60, 30 * time.Second, 100 * time.Millisecond
	f := newFleet(*fleetSeed, clientCount, referenceCallInterval)
	for range duration / step {
		g := f.gateways[1+f.random.IntN(gatewayCount-1)]
		g.setStatus(&wire.GatewayStatus{Serving: true, Relaying: !g.status.GetRelaying()})
		g.pausedUntil = f.now + step
		f.runFor(step)
	}
	actual := logStatistics(t, f)
	require.Less(t, actual.openingCount, clientCount*waitsPerClient*int(duration/(2500*time.Millisecond)))
	require.LessOrEqual(t, actual.handshakeCount, clientCount*gatewayCount)
}

func TestRenewalsReleasesAndWritesDoNotWaitForQueuedReads(t *testing.T) {
	f := newFleet(*fleetSeed, 1, 0)
	for _, g := range f.gateways {
		g.credit = &wire.Credit{WindowBytes: 17 * wire.RequestOverheadBytes, ReservedWindowBytes: 1 << 20}
	}
	f.runFor(time.Minute)
	c := f.clients[0]
	var lastRead *Call
	for range 150 {
		lastRead = c.startCall(newRead())
	}
	write := c.startCall(&wire.Request{Operation: &wire.Request_Transaction{}})
	release := c.startCall(&wire.Request{Operation: &wire.Request_Release{}})
	renewal := c.startCall(Renewal{}.NewRequest())
	f.runFor(normalLatency)
	require.True(t, write.HasEnded() && release.HasEnded() && renewal.HasEnded())
	require.False(t, lastRead.HasEnded())
	f.runFor(9 * normalLatency)
	require.NotNil(t, lastRead.Response, "15 reads fit the window")
	require.Zero(t, f.creditExcessCount)
}

func TestSendIntervalBoundsPacketsOnlyWhileRepliesAreLate(t *testing.T) {
	const duration, interval, queueDelay = 20 * time.Second, 800 * time.Millisecond, 60 * time.Millisecond
	f := newFleet(*fleetSeed, 1, 2*interval/maxPacedCopyCount)
	setInterval := func(interval, extraDelay time.Duration) {
		for _, g := range f.gateways {
			g.extraDelay = extraDelay
			g.credit = &wire.Credit{WindowBytes: 4 << 20, SendIntervalMs: uint32(interval.Milliseconds())}
		}
		f.runFor(time.Second)
		f.takeStatistics()
		f.runFor(duration)
	}
	setInterval(interval, queueDelay)
	const renewalCount, keepaliveCount = 5, 2
	require.LessOrEqual(t, logStatistics(t, f).packetCount, int(duration/interval)+renewalCount+keepaliveCount)
	f.clients[0].startCall(Renewal{Number: uint64(f.now)}.NewRequest())
	require.Equal(t, 1, f.packetCount, "a renewal leaves at once")
	setInterval(interval, 0)
	require.Equal(t, normalLatency, logStatistics(t, f).getLatencyPercentile(100))
	setInterval(0, queueDelay)
	require.Equal(t, normalLatency+queueDelay, logStatistics(t, f).getLatencyPercentile(100))

	const busyReadInterval = 10 * time.Millisecond
	f = newFleet(*fleetSeed, 1, busyReadInterval)
	setInterval(interval, queueDelay)
	maxPacketCount := int(duration/busyReadInterval)/maxPacedCopyCount + renewalCount + keepaliveCount
	require.LessOrEqual(t, logStatistics(t, f).packetCount, maxPacketCount, "a busy client fills its packets")
}

func TestRandomFaultsAreDeterministicAndLeaveNothingBehind(t *testing.T) {
	runFaults := func(seed uint64) statistics {
		f := newFleet(seed, 3, 100*time.Millisecond)
		for _, g := range f.gateways {
			g.credit = &wire.Credit{WindowBytes: 4 * wire.RequestOverheadBytes}
		}
		for range 100 {
			switch g := f.gateways[f.random.IntN(gatewayCount)]; f.random.IntN(4) {
			case 0:
				f.killAndRestart(g)
			case 1:
				g.pausedUntil = f.now + time.Duration(f.random.IntN(5000))*time.Millisecond
			case 2:
				g.refusal = []*wire.Error{nil, {Code: wire.Code_UNAVAILABLE}, {Code: wire.Code_OVERLOADED}}[f.random.IntN(3)]
			default:
				g.setStatus(&wire.GatewayStatus{Serving: f.random.IntN(4) > 0, IsPrimary: f.random.IntN(4) == 0, Stale: f.random.IntN(4) == 0})
			}
			f.runFor(200 * time.Millisecond)
		}
		for _, g := range f.gateways {
			g.refusal = nil
			g.setStatus(&wire.GatewayStatus{Serving: true})
		}
		f.runFor(time.Minute)
		for _, c := range f.clients {
			require.Len(t, c.pool.connections, targetConnectionCount, "seed %d", seed)
			require.Len(t, c.pool.active.reads, waitsPerClient, "seed %d", seed)
			require.Zero(t, c.pool.connections[1].heldBytes, "seed %d", seed)
			for _, call := range slices.Concat(append(c.pool.queues[:], c.pool.timers)...) {
				require.True(t, call.openRead != nil || f.now-call.Owner.(time.Duration) < 2*normalLatency, "seed %d", seed)
			}
		}
		return f.statistics
	}
	for index := range uint64(10) {
		seed := 10**fleetSeed + index
		require.Equal(t, runFaults(seed), runFaults(seed), "seed %d", seed)
	}
}
