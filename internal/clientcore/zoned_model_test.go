package clientcore

import (
	"fmt"
	"math/rand/v2"
	"time"

	"github.com/rookline/lockcell/internal/protocol/wire"
)

const modelZoneCount = 3

func formatZone(index int) string { return fmt.Sprint("z", index%modelZoneCount) }

// zonedCell models five voters and any number of gateway-only members in three zones, under TLS. A member's name is
// also its address.
type zonedCell struct {
	fleet
	members      []*zonedMember
	memberByName map[string]*zonedMember
	directory    *wire.MemberDirectory
	hosts        []*zonedHost
	// crossZoneRoundTrip is added to the round trip between two zones.
	crossZoneRoundTrip time.Duration
	hasMemberLabels    bool
}

type zonedMember struct {
	name, zone    string
	isGatewayOnly bool
	// A member that is down refuses dials, unless it dropsPackets.
	isDown, dropsPackets, hasNoPrimary, isShedding, isPrimary bool
	// isFull makes a voter refer its clients to the gateway-only members.
	isFull      bool
	pausedUntil time.Duration
	// callDelay is added to every request but Ping. A member with a roundPeriod works only once in each.
	callDelay, roundPeriod time.Duration
	// handshakeCount counts the key exchanges, of which an optional dial that the member refuses has none.
	handshakeCount int
}

type zonedSocket struct {
	member *zonedMember
	isOpen bool
}

type zonedHost struct {
	modelClient
	cell    *zonedCell
	zone    string
	sockets map[int]*zonedSocket
}

func newZonedCell(gatewayOnlyCount int, hasMemberLabels bool) *zonedCell {
	m := &zonedCell{memberByName: map[string]*zonedMember{}, hasMemberLabels: hasMemberLabels}
	m.random = rand.New(rand.NewPCG(*fleetSeed, 0))
	for index := range gatewayCount {
		m.addMember(&zonedMember{name: fmt.Sprint("r", index), zone: formatZone(index)})
	}
	for range gatewayOnlyCount {
		m.addGateway()
	}
	return m
}

func (m *zonedCell) getGateways() []*zonedMember { return m.members[gatewayCount:] }

func (m *zonedCell) addGateway() {
	index := len(m.getGateways())
	m.addMember(&zonedMember{name: fmt.Sprint("g", index), zone: formatZone(index), isGatewayOnly: true})
}

func (m *zonedCell) addMember(member *zonedMember) {
	m.members, m.memberByName[member.name] = append(m.members, member), member
	listed := &wire.MemberAddresses{Name: member.name, ClientAddress: member.name, GatewayOnly: member.isGatewayOnly}
	if m.hasMemberLabels {
		listed.Zone = member.zone
	}
	m.directory = &wire.MemberDirectory{Members: append(m.directory.GetMembers(), listed)}
	m.changeMembers(m.members, func(*zonedMember) {})
}

// startClients spreads idle clients over the zones, and returns when they have their connections.
func (m *zonedCell) startClients(clientCount int, hasClientLabels bool) {
	for index := range clientCount {
		h := &zonedHost{modelClient{fleet: &m.fleet, wakeAt: Never}, m, formatZone(index), map[int]*zonedSocket{}}
		config := PoolConfig{Host: h, Random: m.random, UsesTLS: true, GetRoundTrip: h.getRoundTrip}
		for _, voter := range m.members[:gatewayCount] {
			config.Endpoints = append(config.Endpoints, voter.name)
		}
		if hasClientLabels {
			config.Zone = h.zone
		}
		h.pool, h.renewedAt = NewPool(config, m.now), m.now
		m.schedule(time.Duration(m.random.Int64N(int64(time.Second))), h.runRenewals)
		m.hosts, m.clients = append(m.hosts, h), append(m.clients, &h.modelClient)
	}
	m.runFor(time.Minute)
	m.takeStatistics()
}

// changeMembers applies change to members, whose clients then get a reset or the new status.
func (m *zonedCell) changeMembers(members []*zonedMember, change func(*zonedMember)) {
	isChanged := map[*zonedMember]bool{}
	for _, member := range members {
		change(member)
		isChanged[member] = true
	}
	for _, h := range m.hosts {
		for index := range h.pool.slots {
			switch socket := h.sockets[index]; {
			case socket == nil || !socket.isOpen || !isChanged[socket.member]:
			case socket.member.isDown:
				h.scheduleInput(index, networkDelay, func() { h.pool.HandleLoss(index, errModelFault, m.now) })
			default:
				status := &wire.Response_GatewayStatus{GatewayStatus: socket.member.getStatus()}
				h.sendResponse(index, 0, &wire.Response{Result: status, MemberDirectory: m.directory})
			}
		}
	}
}

func (g *zonedMember) getStatus() *wire.GatewayStatus {
	return &wire.GatewayStatus{
		Name: g.name, CellId: 1, Serving: !g.hasNoPrimary, Shedding: g.isShedding, IsPrimary: g.isPrimary,
	}
}

// getWorkDelay returns the time until the member's process runs.
func (g *zonedMember) getWorkDelay(now time.Duration) time.Duration {
	if g.roundPeriod != 0 {
		return g.roundPeriod - now%g.roundPeriod
	}
	return max(g.pausedUntil-now, 0)
}

func (h *zonedHost) getRoundTrip(index int) time.Duration {
	if h.sockets[index].member.zone == h.zone {
		return networkDelay
	}
	return networkDelay + h.cell.crossZoneRoundTrip
}

// scheduleInput runs input after delay, unless the socket at index has been closed.
func (h *zonedHost) scheduleInput(index int, delay time.Duration, input func()) {
	socket := h.sockets[index]
	h.cell.schedule(delay, func() {
		if h.sockets[index] == socket {
			input()
			h.setTimer()
		}
	})
}

func (h *zonedHost) sendResponse(index int, delay time.Duration, response *wire.Response) {
	delay += h.sockets[index].member.getWorkDelay(h.cell.now+delay) + h.getRoundTrip(index)
	h.scheduleInput(index, delay, func() { h.pool.HandleResponse(index, response, h.cell.now) })
}

func (h *zonedHost) failDial(index int, err error) {
	h.Close(index)
	h.pool.HandleDialError(index, err, h.cell.now)
}

func (h *zonedHost) Dial(index int, address string) {
	m, member := h.cell, h.cell.memberByName[address]
	h.sockets[index] = &zonedSocket{member: member}
	m.dialCount++
	delay := member.getWorkDelay(m.now) + 3*h.getRoundTrip(index)
	switch {
	case member.dropsPackets:
		h.scheduleInput(index, modelConnectTimeout, func() { h.failDial(index, UnreachableError{errModelFault}) })
	case member.isDown:
		h.scheduleInput(index, networkDelay, func() { h.failDial(index, UnreachableError{errModelFault}) })
	case delay > QueuedHandshakeTimeout:
		h.scheduleInput(index, QueuedHandshakeTimeout, func() { h.failDial(index, errModelFault) })
	default:
		h.scheduleInput(index, delay, func() { h.runHandshake(index, member) })
	}
}

// runHandshake follows the rules of the production listener.
func (h *zonedHost) runHandshake(index int, member *zonedMember) {
	m := h.cell
	if h.pool.IsDialOptional(index) && (member.hasNoPrimary || member.isFull) {
		h.failDial(index, errModelFault)
		return
	}
	m.handshakeCount++
	member.handshakeCount++
	hello := &wire.ServerHello{
		ProtocolVersion: wire.ProtocolVersion, Status: member.getStatus(), MemberDirectory: m.directory,
		Credit: &wire.Credit{WindowBytes: 4 << 20, ReservedWindowBytes: 1 << 20},
	}
	if member.isFull {
		hello.Error = &wire.Error{Code: wire.Code_OVERLOADED}
	}
	h.sockets[index].isOpen = true
	h.pool.HandleHello(index, hello, m.now)
}

func (h *zonedHost) Send(index int, request *wire.Request) {
	switch member := h.sockets[index].member; {
	case request.GetPing() != nil:
		h.sendResponse(index, 0, &wire.Response{Tag: request.Tag})
	case !member.hasNoPrimary:
		h.sendResponse(index, commitDelay+member.callDelay, &wire.Response{Tag: request.Tag})
	}
}

func (h *zonedHost) IsAcknowledged(index int) bool { return !h.sockets[index].member.isDown }
func (h *zonedHost) Close(index int)               { delete(h.sockets, index) }
func (*zonedHost) Flush(int)                       {}
func (*zonedHost) SetKeepalive(int, time.Duration) {}
