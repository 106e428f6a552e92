package clientcore

import (
	"cmp"
	"container/heap"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/rookline/lockcell/internal/protocol/wire"
)

const (
	gatewayCount   = 5
	waitsPerClient = 3
	networkDelay   = time.Millisecond
	commitDelay    = 5 * time.Millisecond
	normalLatency  = 2*networkDelay + commitDelay
	// delayedAckTimeout is when the kernel acknowledges an unanswered packet with a packet of its own.
	delayedAckTimeout            = 40 * time.Millisecond
	initialRetransmissionTimeout = 200 * time.Millisecond
	maxReadQueueDelay            = 3 * time.Second
	maxLinkQueueDelay            = 200 * time.Millisecond
	maxHandshakeQueueDelay       = 6 * time.Second
	modelConnectTimeout          = 3500 * time.Millisecond
)

var errModelFault = errors.New("connection refused or reset")

// fleet is a discrete-event model of many pools, and of the resources of a cell for which they compete.
type fleet struct {
	now      time.Duration
	random   *rand.Rand
	events   eventHeap
	gateways []*modelGateway
	clients  []*modelClient
	// outageUntil is when the gateways answer the requests that they hold.
	outageUntil time.Duration
	eventCount  int
	statistics
}

type statistics struct {
	callCount, packetCount, handshakeCount, openingCount, hedgeCount, probeCount, creditExcessCount int
	latencies                                                                                       []time.Duration
	retryCount, dialCount                                                                           int
	// dropCount counts the packets that a full link lost.
	dropCount int
	// maxLeaseAge is the longest time since the start of a client's latest acknowledged renewal.
	maxLeaseAge time.Duration
}

type event struct {
	at     time.Duration
	number int
	run    func()
}

type eventHeap []event

func (h *eventHeap) Len() int         { return len(*h) }
func (h *eventHeap) Swap(i, j int)    { (*h)[i], (*h)[j] = (*h)[j], (*h)[i] }
func (h *eventHeap) Push(element any) { *h = append(*h, element.(event)) }

func (h *eventHeap) Less(i, j int) bool {
	a, b := &(*h)[i], &(*h)[j]
	return a.at < b.at || (a.at == b.at && a.number < b.number)
}

func (h *eventHeap) Pop() any {
	*h = (*h)[:len(*h)-1]
	return nil
}

// newFleet returns a fleet in which every client has its connections and lock waits, and gateway 0 is the primary.
// A client renews every 4 s, and reads every callInterval on average unless that is 0.
func newFleet(seed uint64, clientCount int, callInterval time.Duration) *fleet {
	f := &fleet{random: rand.New(rand.NewPCG(seed, 0))}
	var endpoints []string
	for index := range gatewayCount {
		g := &modelGateway{fleet: f, credit: &wire.Credit{WindowBytes: 4 << 20, ReservedWindowBytes: 1 << 20}}
		g.setStatus(&wire.GatewayStatus{Serving: true, IsPrimary: index == 0})
		f.gateways, endpoints = append(f.gateways, g), append(endpoints, fmt.Sprint("r", index))
	}
	for range clientCount {
		c := &modelClient{fleet: f, wakeAt: Never}
		c.pool = NewPool(PoolConfig{Endpoints: endpoints, Host: c, Observer: c, Random: f.random}, 0)
		f.clients = append(f.clients, c)
		for range waitsPerClient {
			c.startCall(&wire.Request{Operation: &wire.Request_WaitLock{WaitLock: &wire.WaitLock{}}})
		}
		f.schedule(time.Duration(f.random.Int64N(int64(4*time.Second))), c.runRenewals)
		if callInterval != 0 {
			f.schedule(15*time.Second, func() { c.runReads(callInterval) })
		}
	}
	f.runFor(20 * time.Second)
	f.takeStatistics()
	return f
}

func (f *fleet) schedule(delay time.Duration, run func()) {
	f.eventCount++
	heap.Push(&f.events, event{f.now + max(delay, 0), f.eventCount, run})
}

func (f *fleet) runFor(duration time.Duration) {
	endTime := f.now + duration
	for f.events[0].at <= endTime {
		next := f.events[0]
		heap.Pop(&f.events)
		f.now = next.at
		next.run()
	}
	f.now = endTime
}

// takeStatistics returns the statistics since its previous call.
func (f *fleet) takeStatistics() statistics {
	result := f.statistics
	f.statistics = statistics{}
	for _, c := range f.clients {
		result.maxLeaseAge = max(result.maxLeaseAge, f.now-c.renewedAt)
	}
	slices.Sort(result.latencies)
	return result
}

func (s statistics) getLatencyPercentile(percent int) time.Duration {
	if len(s.latencies) == 0 {
		return Never
	}
	return s.latencies[(len(s.latencies)-1)*percent/100]
}

func (s statistics) String() string {
	return fmt.Sprintf("%d reads, p99 %v, %d client packets, %d probes, %d hedges, %d retries, %d handshakes, %d openings, %d drops, lease age %v", s.callCount,
		s.getLatencyPercentile(99).Round(time.Millisecond), s.packetCount, s.probeCount, s.hedgeCount, s.retryCount, s.handshakeCount, s.openingCount,
		s.dropCount, s.maxLeaseAge.Round(time.Millisecond))
}

// countActiveClients returns the number of clients whose active connection is to each gateway.
func (f *fleet) countActiveClients() []int {
	counts := make([]int, gatewayCount)
	for _, c := range f.clients {
		if c.pool.active != nil {
			counts[c.pool.active.endpoint.index]++
		}
	}
	return counts
}

// electPrimary selects the live backup with the fewest connections, as a cell does, and returns it.
func (f *fleet) electPrimary(outage time.Duration) *modelGateway {
	f.outageUntil = f.now + outage
	candidates := slices.DeleteFunc(slices.Clone(f.gateways), func(g *modelGateway) bool { return g.isDown || g.pausedUntil > f.now })
	primary := slices.MinFunc(candidates, func(a, b *modelGateway) int { return cmp.Compare(len(a.connections), len(b.connections)) })
	f.schedule(outage, func() { primary.setStatus(&wire.GatewayStatus{Serving: true, IsPrimary: true}) })
	return primary
}

// fifoServer is a queue that serves one item in each serviceTime.
type fifoServer struct{ serviceTime, busyUntil time.Duration }

// enqueueItem returns the time until the new item has been served.
func (s *fifoServer) enqueueItem(now time.Duration) time.Duration {
	s.busyUntil = max(s.busyUntil, now) + s.serviceTime
	return s.busyUntil - now
}

type modelGateway struct {
	fleet       *fleet
	status      *wire.GatewayStatus
	credit      *wire.Credit
	connections []*modelConnection
	isDown      bool
	pausedUntil time.Duration
	// dropsPackets makes a dial of a gateway that is down time out instead of being refused.
	dropsPackets bool
	// refusal, if set, is the answer to every read.
	refusal *wire.Error
	// extraDelay is added to every request but Ping, and generalDelay to those of the general lane.
	extraDelay, generalDelay time.Duration
	link, handshakes, reads  fifoServer
}

func (g *modelGateway) setStatus(status *wire.GatewayStatus) {
	status.CellId, g.status = 1, status
	for _, c := range g.connections {
		c.sendResponse(&wire.Response{Result: &wire.Response_GatewayStatus{GatewayStatus: status}})
	}
}

func (g *modelGateway) isLinkFull() bool { return g.link.busyUntil-g.fleet.now > maxLinkQueueDelay }

func (g *modelGateway) killProcess() {
	g.isDown, g.status = true, &wire.GatewayStatus{CellId: 1, Serving: true}
	for _, c := range g.connections {
		c.isDead = true
		c.deliverToClient(networkDelay, func() { c.client.pool.HandleLoss(c.index, errModelFault, g.fleet.now) })
	}
	g.connections = nil
}

// restartMachine ends the process without a reset of its connections, and starts the next.
func (g *modelGateway) restartMachine() {
	for _, c := range g.connections {
		c.isDead, c.isHalfOpen = true, true
	}
	g.connections, g.pausedUntil = nil, 0
	f, index := g.fleet, slices.Index(g.fleet.gateways, g)
	for _, c := range f.clients {
		if !c.pool.slots[index].isDialing {
			continue
		}
		c.closeCounts[index]++
		closeCount, keepaliveInterval := c.closeCounts[index], c.pool.GetKeepaliveInterval()
		f.schedule(keepaliveInterval-(f.now-c.pool.slots[index].dialedAt)%keepaliveInterval, func() {
			if c.closeCounts[index] == closeCount {
				c.pool.HandleDialError(index, errModelFault, f.now)
				c.setTimer()
			}
		})
	}
}

// controlSendInterval follows the rule of the production gateway.
func (g *modelGateway) controlSendInterval() {
	intervalMs := max(g.credit.GetSendIntervalMs(), 12) - 12
	if g.link.busyUntil-g.fleet.now > 80*time.Millisecond {
		intervalMs = min(max(intervalMs+112, 400), 2400)
	}
	g.credit = &wire.Credit{WindowBytes: g.credit.GetWindowBytes(), ReservedWindowBytes: g.credit.GetReservedWindowBytes(), SendIntervalMs: intervalMs}
	g.fleet.schedule(100*time.Millisecond, g.controlSendInterval)
}

type modelConnection struct {
	client  *modelClient
	gateway *modelGateway
	index   int
	isDead  bool
	// isHalfOpen is set if the gateway's machine has restarted, and resets the connection at its next packet.
	isHalfOpen, hasKeepalive bool
	// requests and responses have not been flushed.
	requests  []*wire.Request
	responses []*wire.Response
	flushedAt time.Duration
	heldBytes [wire.LaneCount]int
}

// deliverToClient runs input after delay, unless the client has closed c.
func (c *modelConnection) deliverToClient(delay time.Duration, input func()) {
	c.client.fleet.schedule(delay, func() {
		if c.client.connections[c.index] == c {
			input()
			c.client.setTimer()
		}
	})
}

func (c *modelConnection) resetIfHalfOpen() {
	if c.isHalfOpen {
		c.deliverToClient(2*networkDelay, func() { c.client.pool.HandleLoss(c.index, errModelFault, c.client.fleet.now) })
	}
}

func (c *modelConnection) sendKeepalives(interval time.Duration) {
	if c.hasKeepalive && c.client.connections[c.index] == c {
		c.resetIfHalfOpen()
		c.client.fleet.schedule(interval, func() { c.sendKeepalives(interval) })
	}
}

func (c *modelConnection) receivePacket(requests []*wire.Request) {
	f, g := c.client.fleet, c.gateway
	receivedAt := f.now
	if g.link.serviceTime != 0 {
		f.schedule(delayedAckTimeout, func() {
			if c.flushedAt < receivedAt && !g.isLinkFull() {
				g.link.enqueueItem(f.now)
			}
		})
	}
	for _, request := range requests {
		response := &wire.Response{Tag: request.GetTag()}
		if request.GetPing() != nil {
			c.sendResponse(response)
		}
		lane, costBytes := request.ComputeCost()
		if lane == wire.LaneNone {
			continue
		}
		if !g.credit.Allows(lane, c.heldBytes[lane], costBytes) {
			f.creditExcessCount++
		}
		if c.heldBytes[lane] += costBytes; lane == wire.LaneGeneral {
			response.Error = g.refusal
		}
		delay := max(f.outageUntil-f.now, 0) + commitDelay + g.extraDelay
		switch {
		case lane != wire.LaneGeneral:
		case g.reads.busyUntil-f.now > maxReadQueueDelay:
			response.Error = &wire.Error{Code: wire.Code_OVERLOADED}
		default:
			delay += g.generalDelay + g.reads.enqueueItem(f.now)
		}
		f.schedule(delay, func() {
			c.heldBytes[lane] -= costBytes
			c.sendResponse(response)
		})
	}
}

func (c *modelConnection) sendResponse(response *wire.Response) {
	f, g := c.client.fleet, c.gateway
	if c.responses = append(c.responses, response); len(c.responses) > 1 || c.isDead {
		return
	}
	f.schedule(g.pausedUntil-f.now, func() { c.transmitResponses(initialRetransmissionTimeout) })
}

func (c *modelConnection) transmitResponses(retransmissionTimeout time.Duration) {
	f, g := c.client.fleet, c.gateway
	if g.isLinkFull() {
		f.dropCount++
		f.schedule(retransmissionTimeout, func() { c.transmitResponses(2 * retransmissionTimeout) })
		return
	}
	packet := c.responses
	packet[0].Credit, c.responses, c.flushedAt = g.credit, nil, f.now
	c.deliverToClient(g.link.enqueueItem(f.now)+networkDelay, func() {
		for _, response := range packet {
			if c.client.connections[c.index] == c {
				c.client.pool.HandleResponse(c.index, response, f.now)
			}
		}
	})
}

// modelClient is the Host and the Observer of one pool.
type modelClient struct {
	fleet             *fleet
	pool              *Pool
	connections       [gatewayCount]*modelConnection
	wakeAt, renewedAt time.Duration
	// closeCounts identifies the dial of each gateway that has not been cancelled.
	closeCounts [gatewayCount]int
}

// setTimer follows every input of the pool.
func (c *modelClient) setTimer() {
	if socketCount := c.pool.countSockets(); socketCount > maxSocketCount {
		panic(fmt.Sprintf("the pool has %d sockets, expected at most %d", socketCount, maxSocketCount))
	}
	if wakeAt := c.pool.WakeTime(); wakeAt < c.wakeAt {
		c.wakeAt = wakeAt
		c.fleet.schedule(wakeAt-c.fleet.now, func() {
			if c.wakeAt == wakeAt {
				c.wakeAt = Never
				c.pool.Advance(c.fleet.now)
				c.setTimer()
			}
		})
	}
}

func (c *modelClient) startCall(request *wire.Request) *Call {
	call := &Call{Request: request, Owner: c.fleet.now}
	c.pool.Start(call, c.fleet.now)
	c.setTimer()
	return call
}

func (c *modelClient) runRenewals() {
	call := c.startCall(Renewal{Number: uint64(c.fleet.now)}.NewRequest())
	c.fleet.schedule(wire.DefaultSessionLease, func() {
		c.pool.Cancel(call, errModelFault, c.fleet.now)
		c.setTimer()
	})
	c.fleet.schedule(c.pool.minLease/renewalsPerLease, c.runRenewals)
}

func newRead() *wire.Request {
	return &wire.Request{Operation: &wire.Request_GetFile{GetFile: &wire.GetFile{}}}
}

func (c *modelClient) runReads(interval time.Duration) {
	c.fleet.callCount++
	c.startCall(newRead())
	c.fleet.schedule(time.Duration(c.fleet.random.ExpFloat64()*float64(interval)), func() { c.runReads(interval) })
}

func (c *modelClient) Dial(index int, _ string) {
	f, g := c.fleet, c.fleet.gateways[index]
	f.dialCount++
	delay := max(g.pausedUntil-f.now, 0) + 4*networkDelay
	isAdmitted := !g.isDown && delay < HandshakeTimeout && g.handshakes.busyUntil-f.now < maxHandshakeQueueDelay
	if isAdmitted {
		f.handshakeCount++
		delay += g.handshakes.enqueueItem(f.now)
	}
	if g.dropsPackets {
		delay = modelConnectTimeout
	}
	closeCount := c.closeCounts[index]
	f.schedule(min(delay, HandshakeTimeout), func() {
		switch {
		case c.closeCounts[index] != closeCount:
		case g.isDown:
			c.pool.HandleDialError(index, UnreachableError{errModelFault}, f.now)
		case !isAdmitted:
			c.pool.HandleDialError(index, errModelFault, f.now)
		default:
			c.connections[index] = &modelConnection{client: c, gateway: g, index: index}
			g.connections = append(g.connections, c.connections[index])
			c.pool.HandleHello(index, &wire.ServerHello{ProtocolVersion: wire.ProtocolVersion, Status: g.status, Credit: g.credit}, f.now)
		}
		c.setTimer()
	})
}

func (c *modelClient) Send(index int, request *wire.Request) {
	if request.GetPing() != nil {
		c.fleet.probeCount++
	}
	c.connections[index].requests = append(c.connections[index].requests, request)
}

func (c *modelClient) Flush(index int) {
	connection := c.connections[index]
	packet := connection.requests
	connection.requests = nil
	c.fleet.packetCount++
	connection.resetIfHalfOpen()
	c.fleet.schedule(max(networkDelay, connection.gateway.pausedUntil-c.fleet.now), func() { connection.receivePacket(packet) })
}

func (c *modelClient) Close(index int) {
	g := c.fleet.gateways[index]
	g.connections = slices.DeleteFunc(g.connections, func(other *modelConnection) bool { return other.client == c })
	c.connections[index] = nil
	c.closeCounts[index]++
}

func (c *modelClient) IsAcknowledged(index int) bool {
	return !c.fleet.gateways[index].isLinkFull() && !c.fleet.gateways[index].isDown
}

func (c *modelClient) SetKeepalive(index int, interval time.Duration) {
	c.connections[index].hasKeepalive = interval != 0
	c.connections[index].sendKeepalives(interval)
}

func (c *modelClient) Complete(call *Call) {
	switch f, startTime := c.fleet, call.Owner.(time.Duration); {
	case call.Response == nil:
	case call.Request.GetRenewSessions() != nil:
		f.maxLeaseAge, c.renewedAt = max(f.maxLeaseAge, f.now-c.renewedAt), max(c.renewedAt, startTime)
	default:
		f.latencies = append(f.latencies, f.now-startTime)
	}
}

func (c *modelClient) ObserveSend(_ *Call, request *wire.Request, _ string, reason SendReason) time.Duration {
	switch {
	case request.GetWaitLock() != nil:
		c.fleet.openingCount++
	case reason == SendHedge:
		c.fleet.hedgeCount++
	case reason == SendRetry:
		c.fleet.retryCount++
	}
	return c.fleet.now
}

func (*modelClient) ObserveReply(*Call, *wire.Request, *wire.Response, string, time.Duration, bool) {}

func (*modelClient) ObserveConnection(ConnectionEvent) {}
