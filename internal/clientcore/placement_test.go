package clientcore

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rookline/lockcell/internal/protocol/wire"
)

const tierVoterCount = 3

// tier models the connections between many idle pools and a cell with gateway-only members. Names are also addresses.
type tier struct {
	fleet
	directory *wire.MemberDirectory
	hosts     []*tierHost
	// A dial of an address in dialFailureDelays fails after that time. cellIDs holds the addresses that are not of cell 1.
	dialFailureDelays map[string]time.Duration
	cellIDs           map[string]uint64
	// statuses replaces the default status of an address, in which every other cell was restored from cell 1.
	statuses map[string]*wire.GatewayStatus
}

func newTier(gatewayOnlyCount int) *tier {
	m := &tier{directory: &wire.MemberDirectory{}, dialFailureDelays: map[string]time.Duration{}, cellIDs: map[string]uint64{}}
	m.random = rand.New(rand.NewPCG(1, 0))
	for index := range tierVoterCount {
		m.addMember(fmt.Sprint("r", index), false)
	}
	for index := range gatewayOnlyCount {
		m.addMember(fmt.Sprint("g", index), true)
	}
	return m
}

func (m *tier) startClients(clientCount int, config PoolConfig) {
	for range clientCount {
		h := &tierHost{modelClient: modelClient{fleet: &m.fleet, wakeAt: Never}, tier: m, sockets: map[int]*tierSocket{}}
		config.Host, config.Random, config.DisableProbes = h, m.random, true
		h.pool = NewPool(config, m.now)
		h.setTimer()
		m.hosts = append(m.hosts, h)
	}
}

func (m *tier) getStatus(address string) *wire.GatewayStatus {
	if status := m.statuses[address]; status != nil {
		return status
	}
	status := &wire.GatewayStatus{Name: address, CellId: max(m.cellIDs[address], 1), Serving: true}
	if status.CellId != 1 {
		status.AncestorIds = []uint64{1}
	}
	return status
}

func (m *tier) visitConnections(visit func(pool *Pool, index int, address string)) {
	for _, h := range m.hosts {
		for index := range h.pool.slots {
			if socket := h.sockets[index]; socket != nil && socket.isOpen {
				visit(h.pool, index, socket.address)
			}
		}
		h.setTimer()
	}
}

func (m *tier) setMembers(members []*wire.MemberAddresses) {
	m.directory = &wire.MemberDirectory{MembershipVersion: m.directory.MembershipVersion + 1, Members: members}
	m.visitConnections(func(pool *Pool, index int, address string) {
		status := &wire.Response_GatewayStatus{GatewayStatus: m.getStatus(address)}
		pool.HandleResponse(index, &wire.Response{Result: status, MemberDirectory: m.directory}, m.now)
	})
}

func (m *tier) addMember(name string, isGatewayOnly bool) {
	m.setMembers(append(m.directory.Members, &wire.MemberAddresses{Name: name, ClientAddress: name, GatewayOnly: isGatewayOnly}))
}

func (m *tier) killMember(name string) {
	m.dialFailureDelays[name] = networkDelay
	m.visitConnections(func(pool *Pool, index int, address string) {
		if address == name {
			pool.HandleLoss(index, errModelFault, m.now)
		}
	})
}

// countClients returns the number of active and of all connections at each address.
func (m *tier) countClients() (activeCounts, connectionCounts map[string]int) {
	activeCounts, connectionCounts = map[string]int{}, map[string]int{}
	for _, h := range m.hosts {
		activeCounts[h.pool.ActiveAddress()]++
		for _, c := range h.pool.connections {
			connectionCounts[c.endpoint.address]++
		}
	}
	return activeCounts, connectionCounts
}

// requireEvenPlacement requires that each client has two connections, all to the first gatewayOnlyCount gateway-only members.
func (m *tier) requireEvenPlacement(t *testing.T, gatewayOnlyCount int) {
	t.Helper()
	activeCounts, connectionCounts := m.countClients()
	t.Logf("%v: %d handshakes, active connections %v", m.now, m.handshakeCount, activeCounts)
	require.Len(t, connectionCounts, gatewayOnlyCount)
	for index := range gatewayOnlyCount {
		require.InEpsilon(t, len(m.hosts)/gatewayOnlyCount, activeCounts[fmt.Sprint("g", index)], 0.15)
		require.InEpsilon(t, 2*len(m.hosts)/gatewayOnlyCount, connectionCounts[fmt.Sprint("g", index)], 0.15)
	}
}

type tierSocket struct {
	address string
	isOpen  bool
}

type tierHost struct {
	modelClient
	tier    *tier
	sockets map[int]*tierSocket
}

func (h *tierHost) Dial(index int, address string) {
	m, socket := h.tier, &tierSocket{address: address}
	h.sockets[index] = socket
	m.handshakeCount++
	failureDelay, isFailing := m.dialFailureDelays[address]
	m.schedule(max(failureDelay, 4*networkDelay), func() {
		switch {
		case h.sockets[index] != socket:
		case isFailing:
			h.pool.HandleDialError(index, UnreachableError{errModelFault}, m.now)
		default:
			socket.isOpen = true
			hello := &wire.ServerHello{ProtocolVersion: wire.ProtocolVersion, Status: m.getStatus(address), MemberDirectory: m.directory}
			h.pool.HandleHello(index, hello, m.now)
		}
		h.setTimer()
	})
}

func (h *tierHost) Close(index int) { delete(h.sockets, index) }

func (h *tierHost) IsAcknowledged(index int) bool { return h.sockets[index].isOpen }

var voterConfig = PoolConfig{Endpoints: []string{"r0", "r1", "r2"}, UsesTLS: true}

func TestFleetFollowsTheGatewayOnlyMembers(t *testing.T) {
	t.Parallel()
	const clientCount = 6000
	m := newTier(10)
	m.startClients(clientCount, voterConfig)
	m.runFor(4 * time.Second)
	m.requireEvenPlacement(t, 10)
	require.Equal(t, 3*clientCount, m.takeStatistics().handshakeCount)

	m.runFor(time.Minute)
	m.addMember("g10", true)
	for range 60 {
		m.runFor(time.Second)
		require.Less(t, m.takeStatistics().handshakeCount, clientCount/60)
	}
	m.requireEvenPlacement(t, 11)

	m.killMember("g10")
	m.runFor(5 * time.Second)
	m.requireEvenPlacement(t, 10)
	delete(m.dialFailureDelays, "g10")
	m.runFor(time.Minute)
	m.requireEvenPlacement(t, 11)

	m.setMembers(m.directory.Members[:tierVoterCount+10])
	m.runFor(5 * time.Second)
	m.requireEvenPlacement(t, 10)
	m.takeStatistics()
	m.runFor(10 * time.Minute)
	require.Zero(t, m.handshakeCount)
}

func TestClientOfOneGatewayFallsBackToTheVoters(t *testing.T) {
	m := newTier(2)
	m.startClients(100, PoolConfig{Endpoints: []string{"g0"}, UsesTLS: true})
	m.runFor(5 * time.Second)
	m.killMember("g0")
	m.killMember("g1")
	m.runFor(100 * time.Millisecond)
	activeCounts, _ := m.countClients()
	require.Equal(t, 100, activeCounts["r0"]+activeCounts["r1"]+activeCounts["r2"])
}

func TestClientKeepsItsEndpointsIfLearnedOnesAreUnusable(t *testing.T) {
	for name, prepare := range map[string]func(m *tier, config *PoolConfig, address string){
		"unreachable":        func(m *tier, _ *PoolConfig, address string) { m.dialFailureDelays[address] = 3 * time.Second },
		"of another cell":    func(m *tier, _ *PoolConfig, address string) { m.cellIDs[address] = 2 },
		"remote without TLS": func(_ *tier, config *PoolConfig, _ string) { config.UsesTLS = false },
		"disabled":           func(_ *tier, config *PoolConfig, _ string) { config.DisableDiscovery = true },
	} {
		t.Run(name, func(t *testing.T) {
			m, config := newTier(10), voterConfig
			for _, member := range m.directory.Members[tierVoterCount:] {
				prepare(m, &config, member.ClientAddress)
			}
			m.startClients(100, config)
			m.runFor(5 * time.Second)
			_, connectionCounts := m.countClients()
			require.Len(t, connectionCounts, tierVoterCount)
			require.Equal(t, 200, connectionCounts["r0"]+connectionCounts["r1"]+connectionCounts["r2"])
		})
	}
}

func TestClientAdoptsARestoredCellOnlyWhenItsEndpointsAgree(t *testing.T) {
	m := newTier(2)
	m.startClients(100, voterConfig)
	m.runFor(5 * time.Second)
	for _, member := range m.directory.Members {
		m.killMember(member.Name)
	}
	clear(m.dialFailureDelays)
	m.directory = nil
	m.cellIDs = map[string]uint64{"r0": 2, "r1": 2, "r2": 3, "g0": 4, "g1": 4}
	m.runFor(time.Minute)
	_, connectionCounts := m.countClients()
	require.Empty(t, connectionCounts)

	m.cellIDs["r2"] = 2
	m.runFor(3 * time.Second)
	for _, h := range m.hosts {
		require.EqualValues(t, 2, h.pool.CellID())
		require.Len(t, h.pool.endpoints, tierVoterCount)
	}
}

// The vanished members stay in the directory, and their dials time out.
func TestClientsFindTheLastWorkingGateways(t *testing.T) {
	const gatewayOnlyCount, workingCount, clientCount = 10, 2, 100
	m := newTier(gatewayOnlyCount)
	m.startClients(clientCount, voterConfig)
	m.runFor(5 * time.Second)
	for index := workingCount; index < gatewayOnlyCount; index++ {
		m.dialFailureDelays[fmt.Sprint("g", index)] = modelConnectTimeout
	}
	m.visitConnections(func(pool *Pool, index int, address string) {
		if m.dialFailureDelays[address] != 0 {
			pool.HandleLoss(index, errModelFault, m.now)
		}
	})
	m.runFor(90 * time.Second)
	activeCounts, _ := m.countClients()
	require.Equal(t, clientCount, activeCounts["g0"]+activeCounts["g1"], activeCounts)
}
