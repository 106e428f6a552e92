package clientcore

import (
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rookline/lockcell/internal/base/clock"
	"github.com/rookline/lockcell/internal/protocol/wire"
	"github.com/rookline/lockcell/internal/testing/knownissue"
)

// balancedCell models five voters that clients reach only through load balancers, or through one alias for each voter.
type balancedCell struct {
	fleet
	directory   *wire.MemberDirectory
	hosts       []*balancedHost
	pausedUntil [gatewayCount]time.Duration
	isIsolated  [gatewayCount]bool
	replyDelay  time.Duration
	// A sticky load balancer always selects the same replica for a client.
	isSticky bool
	// arePrivateAddressesReachable lets clients dial the addresses that the voters advertise.
	arePrivateAddressesReachable bool
	// Before stalledUntil, a replica answers only probes.
	stalledUntil [gatewayCount]time.Duration
}

type balancedSocket struct{ replicaIndex int }

type balancedHost struct {
	modelClient
	cell    *balancedCell
	sockets map[int]*balancedSocket
	// nextReplicaIndexes holds the round-robin position of each load balancer.
	nextReplicaIndexes map[string]int
}

func newBalancedCell(config PoolConfig, lease time.Duration) *balancedCell {
	const clientCount = 40
	m := &balancedCell{directory: &wire.MemberDirectory{}}
	m.random = rand.New(rand.NewPCG(*fleetSeed, 0))
	for index := range gatewayCount {
		m.directory.Members = append(m.directory.Members, &wire.MemberAddresses{Name: fmt.Sprint("r", index), ClientAddress: fmt.Sprint("private", index)})
	}
	for range clientCount {
		h := &balancedHost{modelClient{fleet: &m.fleet, wakeAt: Never}, m, map[int]*balancedSocket{}, map[string]int{}}
		config.Host, config.Random = h, m.random
		for _, address := range config.Endpoints {
			h.nextReplicaIndexes[address] = m.random.IntN(gatewayCount)
		}
		h.pool = NewPool(config, 0)
		h.pool.minLease = lease
		m.schedule(time.Duration(m.random.Int64N(int64(lease/renewalsPerLease))), h.runRenewals)
		m.hosts, m.clients = append(m.hosts, h), append(m.clients, &h.modelClient)
	}
	m.runFor(20 * time.Second)
	m.takeStatistics()
	return m
}

func (m *balancedCell) getStatus(replicaIndex int) *wire.GatewayStatus {
	return &wire.GatewayStatus{Name: fmt.Sprint("r", replicaIndex), CellId: 1, Serving: !m.isIsolated[replicaIndex]}
}

func (m *balancedCell) pauseReplicas(replicaCount int, duration time.Duration) {
	for index := range replicaCount {
		m.pausedUntil[index] = m.now + duration
	}
}

func (m *balancedCell) isolateReplica(replicaIndex int) {
	m.isIsolated[replicaIndex] = true
	for _, h := range m.hosts {
		for _, c := range h.pool.connections {
			if h.sockets[c.endpoint.index].replicaIndex == replicaIndex {
				h.sendResponse(c.endpoint.index, &wire.Response{Result: &wire.Response_GatewayStatus{GatewayStatus: m.getStatus(replicaIndex)}})
			}
		}
	}
}

// scheduleInput runs input after delay, unless the socket at index has changed.
func (h *balancedHost) scheduleInput(index int, delay time.Duration, input func()) {
	socket := h.sockets[index]
	h.cell.schedule(delay, func() {
		if h.sockets[index] == socket {
			input()
			h.setTimer()
		}
	})
}

func (m *balancedCell) getReplyDelay(replicaIndex int) time.Duration {
	return max(m.pausedUntil[replicaIndex]-m.now, 0) + m.replyDelay + normalLatency
}

func (h *balancedHost) sendResponse(index int, response *wire.Response) {
	h.scheduleInput(index, h.cell.getReplyDelay(h.sockets[index].replicaIndex), func() { h.pool.HandleResponse(index, response, h.cell.now) })
}

func (h *balancedHost) Dial(index int, address string) {
	if h.sockets[index] != nil || !h.pool.slots[index].isDialing {
		panic(fmt.Sprintf("the dial of %s has index %d, which belongs to another socket or endpoint", address, index))
	}
	h.sockets[index] = &balancedSocket{}
	if h.IsAcknowledged(index) {
		h.startHandshake(index, address)
	} else {
		h.scheduleInput(index, modelConnectTimeout, func() {
			h.Close(index)
			h.pool.HandleDialError(index, UnreachableError{errModelFault}, h.cell.now)
		})
	}
}

func (h *balancedHost) startHandshake(index int, address string) {
	m, replicaIndex := h.cell, 0
	if _, err := fmt.Sscanf(strings.Replace(address, "private", "alias", 1), "alias%d", &replicaIndex); err != nil {
		if m.isSticky {
			h.nextReplicaIndexes[address]--
		}
		replicaIndex = h.nextReplicaIndexes[address] % gatewayCount
		h.nextReplicaIndexes[address]++
	}
	m.handshakeCount++
	h.scheduleInput(index, m.getReplyDelay(replicaIndex), func() {
		h.sockets[index] = &balancedSocket{replicaIndex}
		h.pool.HandleHello(index, &wire.ServerHello{ProtocolVersion: wire.ProtocolVersion, Status: m.getStatus(replicaIndex), MemberDirectory: m.directory}, m.now)
	})
}

func (h *balancedHost) Send(index int, request *wire.Request) {
	m, replicaIndex, response := h.cell, h.sockets[index].replicaIndex, &wire.Response{Tag: request.Tag}
	if request.GetPing() != nil {
		h.sendResponse(index, response)
	} else if !m.isIsolated[replicaIndex] {
		h.scheduleInput(index, m.stalledUntil[replicaIndex]-m.now, func() { h.sendResponse(index, response) })
	}
}

func (h *balancedHost) IsAcknowledged(index int) bool {
	return h.cell.arePrivateAddressesReachable || !strings.HasPrefix(h.pool.slots[index].address, "private")
}

func (h *balancedHost) Close(index int)               { delete(h.sockets, index) }
func (*balancedHost) Flush(int)                       {}
func (*balancedHost) SetKeepalive(int, time.Duration) {}

var balancedCellFaults = map[string]func(*balancedCell){
	"one paused": func(m *balancedCell) { m.pauseReplicas(1, time.Hour) },
	"two paused": func(m *balancedCell) { m.pauseReplicas(2, time.Hour) },
	"two isolated": func(m *balancedCell) {
		m.isolateReplica(0)
		m.isolateReplica(1)
	},
	"paused and isolated": func(m *balancedCell) {
		m.pauseReplicas(1, time.Hour)
		m.isolateReplica(1)
	},
}

func runWithLoadBalancers(t *testing.T, test func(t *testing.T, m *balancedCell, lease time.Duration, startFault func(*balancedCell))) {
	t.Helper()
	for configName, config := range map[string]PoolConfig{
		"one address":                     {Endpoints: []string{"a"}},
		"one address and TLS":             {Endpoints: []string{"a"}, UsesTLS: true},
		"two addresses and TLS":           {Endpoints: []string{"a", "b"}, UsesTLS: true},
		"two addresses without discovery": {Endpoints: []string{"a", "b"}, DisableDiscovery: true},
		"five addresses":                  {Endpoints: []string{"a", "b", "c", "d", "e"}},
	} {
		for faultName, startFault := range balancedCellFaults {
			for _, lease := range []time.Duration{3 * time.Second, wire.DefaultSessionLease} {
				t.Run(fmt.Sprintf("%s/%s/%v", configName, faultName, lease), func(t *testing.T) {
					test(t, newBalancedCell(config, lease), lease, startFault)
				})
			}
		}
	}
}

func TestSessionsBehindLoadBalancersSurviveTheFaultOfAMinority(t *testing.T) {
	t.Parallel()
	for _, earlierOutage := range []time.Duration{0, 10 * time.Second} {
		t.Run(fmt.Sprint("earlier outage of ", earlierOutage), func(t *testing.T) {
			runWithLoadBalancers(t, func(t *testing.T, m *balancedCell, lease time.Duration, startFault func(*balancedCell)) {
				t.Helper()
				m.pauseReplicas(gatewayCount, earlierOutage)
				m.runFor(earlierOutage + 5*time.Second)
				m.takeStatistics()
				startFault(m)
				m.runFor(2 * lease)
				require.Less(t, m.takeStatistics().maxLeaseAge, lease*9/10)
			})
		})
	}
}

// The cell leaves each session one lease after an outage.
func TestClientsBehindLoadBalancersReachAMajorityWithinTheirLeaseAfterAnOutage(t *testing.T) {
	t.Parallel()
	const outage = 25 * time.Second
	runWithLoadBalancers(t, func(t *testing.T, m *balancedCell, lease time.Duration, startFault func(*balancedCell)) {
		t.Helper()
		m.pauseReplicas(gatewayCount, outage)
		startFault(m)
		m.runFor(outage + lease*4/5)
		for _, c := range m.clients {
			require.Less(t, m.now-c.renewedAt, outage)
		}
	})
}

func TestCallsCompleteThroughALoadBalancerWithSlowGateways(t *testing.T) {
	m := newBalancedCell(PoolConfig{Endpoints: []string{"a"}}, wire.DefaultSessionLease)
	m.replyDelay = 5 * time.Second
	for _, c := range m.clients {
		c.startCall(newRead())
	}
	m.runFor(MaxSilenceTimeout)
	require.Len(t, m.latencies, len(m.clients))
}

func TestAliasesOfAllVotersAreNotDialedLikeLoadBalancers(t *testing.T) {
	m := newBalancedCell(PoolConfig{Endpoints: []string{"alias0", "alias1", "alias2", "alias3", "alias4"}}, wire.DefaultSessionLease)
	m.pauseReplicas(gatewayCount, time.Hour)
	m.runFor(HandshakeTimeout)
	const maxClientDialCount = maxDialCount + int(HandshakeTimeout/(wire.DefaultSessionLease/4))
	require.LessOrEqual(t, m.handshakeCount, len(m.clients)*maxClientDialCount)
	for _, h := range m.hosts {
		require.Len(t, h.pool.slots, gatewayCount, "no spare endpoint")
	}
}

func TestSpareEndpointOfAnAliasDoesNotStarveOtherEndpoints(t *testing.T) {
	m := newBalancedCell(PoolConfig{Endpoints: []string{"alias0", "alias1"}}, wire.DefaultSessionLease)
	m.isolateReplica(0)
	m.runFor(time.Second)
	for _, h := range m.hosts {
		h.pool.HandleLoss(1, errModelFault, m.now)
		h.setTimer()
	}
	m.runFor(2 * wire.DefaultSessionLease)
	require.Less(t, m.takeStatistics().maxLeaseAge, maxSafeLeaseAge)
}

func TestSessionsBehindLoadBalancersSurviveAFaultRightAfterAStall(t *testing.T) {
	runWithLoadBalancers(t, func(t *testing.T, m *balancedCell, lease time.Duration, startFault func(*balancedCell)) {
		t.Helper()
		const stall = 2 * time.Second
		for index := range m.stalledUntil {
			m.stalledUntil[index] = m.now + stall
		}
		m.runFor(stall + 100*time.Millisecond)
		m.takeStatistics()
		startFault(m)
		m.runFor(2 * lease)
		require.Less(t, m.takeStatistics().maxLeaseAge, clock.SubtractDriftMargin(lease))
	})
}

func TestSessionsBehindALoadBalancerSurviveAStalledGateway(t *testing.T) {
	m := newBalancedCell(PoolConfig{Endpoints: []string{"a"}}, wire.DefaultSessionLease)
	m.stalledUntil[0] = time.Hour
	m.runFor(time.Minute)
	require.Less(t, m.takeStatistics().maxLeaseAge, maxSafeLeaseAge)
}

// doSessionsSurviveBehindAStickyLoadBalancer starts a fault for clients whose only endpoint is that load balancer.
func doSessionsSurviveBehindAStickyLoadBalancer(startFault func(*balancedCell), arePrivateAddressesReachable bool) bool {
	m := newBalancedCell(PoolConfig{Endpoints: []string{"a"}, UsesTLS: true}, wire.DefaultSessionLease)
	m.isSticky, m.arePrivateAddressesReachable = true, arePrivateAddressesReachable
	startFault(m)
	m.runFor(2 * wire.DefaultSessionLease)
	return m.takeStatistics().maxLeaseAge < clock.SubtractDriftMargin(wire.DefaultSessionLease)
}

func TestClientsBypassAStickyLoadBalancerAtAdvertisedAddresses(t *testing.T) {
	for faultName, startFault := range balancedCellFaults {
		require.True(t, doSessionsSurviveBehindAStickyLoadBalancer(startFault, true), faultName)
	}
}

func TestSessionsSurviveAPausedReplicaBehindAStickyLoadBalancer(t *testing.T) {
	knownissue.ExpectFailure(t, "load-balancer", doSessionsSurviveBehindAStickyLoadBalancer(balancedCellFaults["one paused"], false))
}
