package clientcore

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rookline/lockcell/internal/protocol/wire"
)

// outageFault begins a fault of g in an outage of the cell that lasts for outage.
type outageFault func(g *modelGateway, outage time.Duration)

func stopMachine(g *modelGateway, _ time.Duration) {
	g.killProcess()
	g.dropsPackets = true
}

// majorityFaults end with the outage.
var majorityFaults = map[string]outageFault{
	"killed": func(g *modelGateway, outage time.Duration) {
		g.killProcess()
		g.fleet.schedule(outage, func() { g.isDown = false })
	},
	"paused and restarted without a reset": func(g *modelGateway, outage time.Duration) {
		g.pausedUntil = g.fleet.now + outage
		g.fleet.schedule(outage, g.restartMachine)
	},
}

// minorityFaults outlast the outage.
var minorityFaults = map[string]outageFault{
	"killed":      func(g *modelGateway, _ time.Duration) { g.killProcess() },
	"unreachable": stopMachine,
	"paused":      func(g *modelGateway, _ time.Duration) { g.pausedUntil = time.Hour },
	"isolated":    isolateGateway,
	"restarted in isolation": func(g *modelGateway, outage time.Duration) {
		g.killProcess()
		isolateGateway(g, outage)
		g.fleet.schedule(outage-1500*time.Millisecond, func() { g.isDown = false })
	},
}

func isolateGateway(g *modelGateway, _ time.Duration) {
	g.setStatus(&wire.GatewayStatus{})
	g.extraDelay = time.Hour
}

// The cell leaves each session one lease after an outage.
func TestEveryClientReachesAMajorityWithinItsLeaseAfterAnOutage(t *testing.T) {
	t.Parallel()
	for majorityName, majorityFault := range majorityFaults {
		for firstName, firstFault := range minorityFaults {
			for secondName, secondFault := range minorityFaults {
				for _, lease := range []time.Duration{2 * time.Second, 5 * time.Second, wire.DefaultSessionLease} {
					if firstName > secondName {
						continue
					}
					t.Run(fmt.Sprintf("%s/%s,%s/%v", majorityName, firstName, secondName, lease), func(t *testing.T) {
						faults := []outageFault{majorityFault, majorityFault, majorityFault, firstFault, secondFault}
						require.Less(t, measureReconnection(lease, faults), lease*4/5)
					})
				}
			}
		}
	}
}

// measureReconnection returns the time from the end of an outage until every client has had a renewal acknowledged.
func measureReconnection(lease time.Duration, faults []outageFault) time.Duration {
	const clientCount, outage = 40, 25 * time.Second
	f := newFleet(*fleetSeed, clientCount, 0)
	for _, c := range f.clients {
		c.pool.minLease = lease
	}
	for index, startFault := range faults {
		startFault(f.gateways[index], outage)
	}
	f.runFor(outage)
	servedAt := f.now
	for _, c := range f.clients {
		for c.renewedAt < servedAt-lease && f.now < servedAt+time.Minute {
			f.runFor(10 * time.Millisecond)
		}
	}
	return f.now - servedAt
}

func TestDormantConnectionRevealsTheRestartOfItsMachine(t *testing.T) {
	const outage = 18 * time.Second
	f, c, _ := newSingleClient()
	for index, g := range f.gateways {
		if c.connections[index] == nil {
			g.killProcess()
		} else {
			majorityFaults["paused and restarted without a reset"](g, outage)
		}
	}
	f.runFor(outage + wire.DefaultSessionLease/2)
	require.Less(t, f.now-c.renewedAt, wire.DefaultSessionLease/2)
}

func TestClientsReachAVoterThatTheyHaveOnlyLearnedOfSoonAfterAnOutage(t *testing.T) {
	const clientCount = 50
	m := newTier(0)
	m.killMember("r2")
	m.startClients(clientCount, PoolConfig{Endpoints: []string{"r0"}, UsesTLS: true})
	m.runFor(5 * time.Second)
	m.killMember("r0")
	m.killMember("r1")
	m.runFor(30 * time.Second)
	delete(m.dialFailureDelays, "r2")
	m.runFor(wire.DefaultSessionLease / 2)
	activeCounts, _ := m.countClients()
	require.Equal(t, clientCount, activeCounts["r2"])
}

// A client's own overload also keeps its dials pending, and a gateway at its connection limit closes them.
func TestClientsDialAtTheIntervalOfTheirLeaseInAnOutage(t *testing.T) {
	const clientCount, duration, dialInterval = 40, 30 * time.Second, wire.DefaultSessionLease / 4
	for name, startFault := range map[string]outageFault{
		"surviving minority": func(g *modelGateway, outage time.Duration) {
			if slices.Index(g.fleet.gateways, g) <= gatewayCount/2 {
				g.killProcess()
			} else {
				isolateGateway(g, outage)
			}
		},
		"pending": stopMachine,
		"closed": func(g *modelGateway, _ time.Duration) {
			g.killProcess()
			g.isDown, g.handshakes.busyUntil = false, time.Hour
		},
	} {
		t.Run(name, func(t *testing.T) {
			f := newFleet(*fleetSeed, clientCount, 0)
			for _, g := range f.gateways {
				startFault(g, duration)
			}
			f.runFor(wire.DefaultSessionLease)
			f.takeStatistics()
			f.runFor(duration)
			require.InDelta(t, int(duration/dialInterval), f.takeStatistics().dialCount/clientCount, 1)
		})
	}
}

// Removed members keep running without a primary, and their directory is outdated.
func TestClientsFindTheLastVoterBesideFourRemovedOnes(t *testing.T) {
	f := newFleet(*fleetSeed, 40, 0)
	for _, g := range f.gateways[1:] {
		isolateGateway(g, time.Hour)
	}
	f.runFor(time.Minute)
	require.Less(t, f.takeStatistics().maxLeaseAge, maxSafeLeaseAge)
}

// The dial of a removed member replaces that of the paused voter, and leaves three connections that never serve.
func TestClientsFindTheLastVoterAfterItsPause(t *testing.T) {
	const pause = 10 * time.Second
	f := newFleet(*fleetSeed, 40, 0)
	for _, g := range f.gateways[1:] {
		isolateGateway(g, time.Hour)
	}
	f.gateways[0].pausedUntil = f.now + pause
	f.runFor(pause + wire.DefaultSessionLease)
	for _, c := range f.clients {
		require.True(t, c.pool.active.isWorking())
	}
}
