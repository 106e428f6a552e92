package clientcore

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rookline/lockcell/internal/protocol/wire"
)

func (m *zonedCell) listActiveAddresses() (addresses []string) {
	for _, h := range m.hosts {
		addresses = append(addresses, h.pool.ActiveAddress())
	}
	return addresses
}

func (m *zonedCell) countClientsOutsideTheirZone() (clientCount int) {
	for _, h := range m.hosts {
		if m.memberByName[h.pool.ActiveAddress()].zone != h.zone {
			clientCount++
		}
	}
	return clientCount
}

// setShedding changes the first gateway-only member, and runs for duration.
func (m *zonedCell) setShedding(isShedding bool, duration time.Duration) {
	m.changeMembers(m.getGateways()[:1], func(g *zonedMember) { g.isShedding = isShedding })
	m.runFor(duration)
}

func countAddress(addresses []string, expected string) (count int) {
	for _, address := range addresses {
		if address == expected {
			count++
		}
	}
	return count
}

func TestClientsLeaveASheddingGatewayAndReturnWithoutADial(t *testing.T) {
	for name, c := range map[string]struct {
		hasLabels bool
		duration  time.Duration
	}{"briefly, with zones": {true, maxShedTime / 3}, "for long, without zones": {false, 2 * time.Minute}} {
		t.Run(name, func(t *testing.T) {
			m := newZonedCell(12, c.hasLabels)
			m.startClients(zonedClientCount, c.hasLabels)
			expected := m.listActiveAddresses()
			require.Contains(t, expected, "g0")
			m.setShedding(true, c.duration)
			require.NotContains(t, m.listActiveAddresses(), "g0")
			m.setShedding(false, c.duration)
			require.Equal(t, expected, m.listActiveAddresses())
			require.Zero(t, m.dialCount)
		})
	}
}

func TestShedClientsMoveToAnotherGatewayOfTheirZone(t *testing.T) {
	t.Parallel()
	const duration, step = 3 * time.Minute, time.Second
	// The gateway sheds for one step of each period.
	for name, period := range map[string]time.Duration{"always": step, "repeatedly": 3 * step} {
		t.Run(name, func(t *testing.T) {
			m := newZonedFleet(zonedClientCount)
			for _, c := range m.clients {
				c.runReads(referenceCallInterval)
			}
			expected, voterHandshakeCount := m.listActiveAddresses(), m.countVoterHandshakes()
			shedCount, outsideTime := countAddress(expected, "g0"), time.Duration(0)
			for elapsed := time.Duration(0); elapsed < duration; elapsed += step {
				m.setShedding(elapsed%period == 0, step)
				outsideTime += time.Duration(m.countClientsOutsideTheirZone()) * step
			}
			actual := m.takeStatistics()
			t.Logf("%d clients spent %v outside their zone; %v", shedCount, outsideTime, actual)
			require.Less(t, outsideTime, time.Duration(shedCount)*duration/8)
			require.Less(t, actual.handshakeCount, shedCount*int(duration/(25*time.Second)))
			require.Equal(t, voterHandshakeCount, m.countVoterHandshakes())

			m.setShedding(false, 3*time.Minute)
			require.Equal(t, expected, m.listActiveAddresses())
		})
	}
}

func TestClientsOfTwoSheddingGatewaysDialAThird(t *testing.T) {
	m := newZonedCell(4, false)
	m.startClients(zonedClientCount, false)
	m.changeMembers(m.getGateways()[:2], func(g *zonedMember) { g.isShedding = true })
	m.runFor(30 * time.Second)
	addresses := m.listActiveAddresses()
	require.Equal(t, zonedClientCount, countAddress(addresses, "g2")+countAddress(addresses, "g3"))
}

func TestClientsFollowAReferralUnlessItLeavesTheirZone(t *testing.T) {
	m := newZonedCell(0, true)
	m.startClients(zonedClientCount, true)
	referClients := func(from, to string) {
		status := m.memberByName[from].getStatus()
		status.IdleVoter = to
		for _, h := range m.hosts {
			if h.pool.ActiveAddress() == from {
				response := &wire.Response{Result: &wire.Response_GatewayStatus{GatewayStatus: status}}
				h.sendResponse(h.pool.active.endpoint.index, 0, response)
			}
		}
		m.runFor(15 * time.Second)
	}
	expected := m.listActiveAddresses()
	referClients("r0", "r1")
	require.Equal(t, expected, m.listActiveAddresses())
	referClients("r0", "r3")
	require.Equal(t, zonedClientCount/modelZoneCount, countAddress(m.listActiveAddresses(), "r3"))
}
