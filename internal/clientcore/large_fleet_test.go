package clientcore

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rookline/lockcell/internal/protocol/wire"
)

const zonedClientCount = 150

// newZonedFleet returns labelled clients of twelve gateway-only members.
func newZonedFleet(clientCount int) *zonedCell {
	m := newZonedCell(12, true)
	m.startClients(clientCount, true)
	return m
}

func (m *zonedCell) listZoneMembers(zoneIndex int) []*zonedMember {
	return slices.DeleteFunc(slices.Clone(m.members), func(g *zonedMember) bool { return g.zone != formatZone(zoneIndex) })
}

func (m *zonedCell) countVoterHandshakes() (handshakeCount int) {
	for _, voter := range m.members[:gatewayCount] {
		handshakeCount += voter.handshakeCount
	}
	return handshakeCount
}

// requirePlacement requires that each client has two connections, of which the active one is in its zone, and that
// members have similar numbers of active connections.
func (m *zonedCell) requirePlacement(t *testing.T, members []*zonedMember, isStandbyInZone bool) {
	t.Helper()
	activeCounts := map[*zonedMember]int{}
	for _, h := range m.hosts {
		require.Len(t, h.pool.connections, targetConnectionCount)
		active, standby := m.memberByName[h.pool.ActiveAddress()], m.memberByName[h.pool.connections[1].endpoint.address]
		require.Equal(t, h.zone, active.zone)
		require.Equal(t, isStandbyInZone, standby.zone == h.zone)
		require.Contains(t, members, standby)
		activeCounts[active]++
	}
	for _, member := range members {
		require.InEpsilon(t, len(m.hosts)/len(members), activeCounts[member], 0.35, member.name)
	}
}

// requireGradualMove runs for a minute, with at most one handshake a second for every divisor clients.
func (m *zonedCell) requireGradualMove(t *testing.T, divisor int) {
	t.Helper()
	m.takeStatistics()
	for range 60 {
		m.runFor(time.Second)
		require.LessOrEqual(t, m.takeStatistics().handshakeCount, len(m.hosts)/divisor)
	}
}

func TestSlowGatewaysGetNoFurtherConnections(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct {
		slowCount, maxHandshakeCount int
		startFault                   func(*zonedMember)
	}{
		"one is starved":  {1, 0, func(g *zonedMember) { g.roundPeriod = 2500 * time.Millisecond }},
		"all are starved": {12, zonedClientCount, func(g *zonedMember) { g.roundPeriod = 2500 * time.Millisecond }},
		"all commit late": {12, zonedClientCount, func(g *zonedMember) { g.callDelay = 5 * time.Second }},
	} {
		t.Run(name, func(t *testing.T) {
			m := newZonedFleet(zonedClientCount)
			voterHandshakeCount := m.countVoterHandshakes()
			m.changeMembers(m.getGateways()[:c.slowCount], c.startFault)
			m.runFor(2 * time.Minute)
			actual := m.takeStatistics()
			t.Logf("%d dials, %v", actual.dialCount, actual)
			require.LessOrEqual(t, actual.handshakeCount, c.maxHandshakeCount)
			require.Equal(t, voterHandshakeCount, m.countVoterHandshakes())
			require.Less(t, actual.maxLeaseAge, maxSafeLeaseAge)
		})
	}
}

func TestOutageOfTheCellCostsNoHandshake(t *testing.T) {
	const outage, dialInterval = 30 * time.Second, wire.DefaultSessionLease / 8
	m := newZonedFleet(zonedClientCount)
	m.changeMembers(m.members, func(g *zonedMember) { g.hasNoPrimary = true })
	m.runFor(400 * time.Millisecond)
	require.Zero(t, m.dialCount, "a slow failover causes no dial")
	m.runFor(outage)
	m.changeMembers(m.members, func(g *zonedMember) { g.hasNoPrimary = false })
	m.runFor(time.Minute)
	actual := m.takeStatistics()
	t.Logf("%d dials, %v", actual.dialCount, actual)
	require.LessOrEqual(t, actual.handshakeCount, zonedClientCount/50, "only dials in progress at the end complete")
	require.LessOrEqual(t, actual.dialCount, zonedClientCount*int(outage/dialInterval+1))
}

// The cell leaves each session one lease after an outage.
func TestClientsPassAllFailedMembersWithinTheirLeaseAfterAnOutage(t *testing.T) {
	t.Parallel()
	const outage = 25 * time.Second
	faults := map[string]func(*zonedMember){
		"killed":      func(g *zonedMember) { g.isDown = true },
		"unreachable": func(g *zonedMember) { g.isDown, g.dropsPackets = true, true },
		"paused":      func(g *zonedMember) { g.pausedUntil = time.Hour },
		"isolated":    func(g *zonedMember) { g.hasNoPrimary = true },
	}
	for failedName, listFailed := range map[string]func(*zonedCell) []*zonedMember{
		"a zone":                      func(m *zonedCell) []*zonedMember { return m.listZoneMembers(0) },
		"all gateways and two voters": func(m *zonedCell) []*zonedMember { return m.members[3:] },
	} {
		for faultName, startFault := range faults {
			t.Run(fmt.Sprint(failedName, "/", faultName), func(t *testing.T) {
				m := newZonedFleet(zonedClientCount / 3)
				failed := listFailed(m)
				others := slices.DeleteFunc(slices.Clone(m.members), func(g *zonedMember) bool { return slices.Contains(failed, g) })
				m.changeMembers(failed, startFault)
				m.changeMembers(others, faults["killed"])
				m.runFor(outage)
				m.changeMembers(others, func(g *zonedMember) { g.isDown = false })
				m.runFor(wire.DefaultSessionLease * 4 / 5)
				for _, c := range m.clients {
					require.Less(t, m.now-c.renewedAt, outage)
				}
			})
		}
	}
}

func TestClientsSpreadOverTheGatewaysOfTheirZone(t *testing.T) {
	t.Parallel()
	m := newZonedFleet(1500)
	m.requirePlacement(t, m.getGateways(), false)
	for range modelZoneCount {
		m.addGateway()
	}
	m.requireGradualMove(t, 30)
	m.requirePlacement(t, m.getGateways(), false)

	voterHandshakeCount := m.countVoterHandshakes()
	m.changeMembers(m.listZoneMembers(0), func(g *zonedMember) { g.isDown, g.dropsPackets = true, true })
	m.runFor(30 * time.Second)
	require.Less(t, m.takeStatistics().maxLeaseAge, wire.DefaultSessionLease/2)
	m.changeMembers(m.listZoneMembers(0), func(g *zonedMember) { g.isDown, g.dropsPackets = false, false })
	m.requireGradualMove(t, 5)
	m.runFor(30 * time.Second)
	m.requirePlacement(t, m.getGateways(), false)
	require.Equal(t, voterHandshakeCount, m.countVoterHandshakes())
}

func TestClientsOfVotersAloneStayInTheirZone(t *testing.T) {
	m := newZonedCell(0, true)
	m.startClients(600, true)
	activeCounts := map[string]int{}
	for _, h := range m.hosts {
		require.Equal(t, h.zone, m.memberByName[h.pool.ActiveAddress()].zone)
		activeCounts[h.pool.ActiveAddress()]++
	}
	require.InDelta(t, activeCounts["r0"], activeCounts["r3"], 60, "the two voters of one zone")
}

func TestClientsKeepBothConnectionsInTheirRegion(t *testing.T) {
	t.Parallel()
	for _, hasClientLabels := range []bool{false, true} {
		m := newZonedCell(6, true)
		m.crossZoneRoundTrip = 40 * time.Millisecond
		m.startClients(600, hasClientLabels)
		m.requirePlacement(t, m.getGateways(), true)
	}
}

func TestClientsFindTheirRegionWithoutAnyLabel(t *testing.T) {
	m := newZonedCell(6, false)
	m.crossZoneRoundTrip = 40 * time.Millisecond
	m.startClients(600, false)
	m.requirePlacement(t, m.getGateways(), true)
}

func TestSlightlyNearerGatewaysAttractNoClient(t *testing.T) {
	m := newZonedCell(6, false)
	m.crossZoneRoundTrip = 5 * time.Millisecond
	m.startClients(zonedClientCount, false)
	for _, h := range m.hosts {
		require.Equal(t, h.pool.active.endpoint.distance, h.pool.connections[1].endpoint.distance)
	}
	handshakeCount := m.countVoterHandshakes()
	for _, g := range m.getGateways() {
		handshakeCount += g.handshakeCount
	}
	require.Equal(t, 3*zonedClientCount, handshakeCount)
}

func TestFullVotersReferNewClientsToTheGateways(t *testing.T) {
	m := newZonedCell(6, true)
	m.changeMembers(m.members[:gatewayCount], func(g *zonedMember) { g.isFull = true })
	m.startClients(600, true)
	m.requirePlacement(t, m.getGateways(), false)
	require.Equal(t, len(m.hosts), m.countVoterHandshakes())
}

// The delays that spare busy gateways must not add up to a lease.
func TestSessionsSurviveRepeatedPausesOfAllGateways(t *testing.T) {
	m := newZonedFleet(zonedClientCount)
	for _, pause := range []time.Duration{2 * time.Second, 15 * time.Second, 15 * time.Second} {
		m.changeMembers(m.getGateways(), func(g *zonedMember) { g.pausedUntil = m.now + pause })
		m.runFor(pause + 20*time.Second)
		require.Less(t, m.takeStatistics().maxLeaseAge, wire.DefaultSessionLease*3/4)
	}
}

func TestClientsReturnToTheirZoneAfterARestartOfTheCell(t *testing.T) {
	t.Parallel()
	m := newZonedFleet(1200)
	m.changeMembers(m.members, func(g *zonedMember) { g.isDown = true })
	m.runFor(20 * time.Second)
	m.changeMembers(m.members, func(g *zonedMember) { g.isDown = false })
	m.runFor(5 * time.Second)
	for range 5 {
		m.runFor(10 * time.Second)
		inZoneCount := 0
		for _, h := range m.hosts {
			if m.memberByName[h.pool.ActiveAddress()].zone == h.zone {
				inZoneCount++
			}
		}
		t.Logf("%d clients are in their zone, after %d handshakes", inZoneCount, m.handshakeCount)
	}
	m.runFor(5 * time.Second)
	m.requirePlacement(t, m.getGateways(), false)
}

func TestPrimaryServesHalfOfItsRegionOnlyIfTheOtherVotersAreRemote(t *testing.T) {
	const regionClientCount = 100
	for roundTrip, expectedCount := range map[time.Duration]int{0: 0, 20 * time.Millisecond: regionClientCount / 2} {
		m := newZonedCell(0, true)
		m.crossZoneRoundTrip, m.members[0].isPrimary = roundTrip, true
		m.startClients(3*regionClientCount, true)
		actualCount := 0
		for _, h := range m.hosts {
			if h.pool.active.endpoint.isPrimary() {
				actualCount++
			}
		}
		require.InDelta(t, expectedCount, actualCount, float64(expectedCount)/3, "round trip %v", roundTrip)
	}
}
