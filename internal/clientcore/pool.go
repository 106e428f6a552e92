package clientcore

import (
	"errors"
	"math"
	"math/rand/v2"
	"time"

	"github.com/rookline/lockcell/internal/protocol/wire"
)

var (
	// ErrClosed is the cause of a Failure after Close.
	ErrClosed = errors.New("client is closed")
	// ErrCellReplaced is the cause of a Failure after the endpoints began to serve a restored copy of the cell.
	ErrCellReplaced = errors.New("a restore or a promotion has replaced the cell, so its earlier state is invalid")
)

// Host performs the effects of a Pool. Its methods must not call the Pool. An endpoint has at most one
// dial or connection, so its index identifies both. The indexes after those of PoolConfig.Endpoints are for learned
// addresses.
type Host interface {
	// Dial is answered by one HandleHello or HandleDialError within QueuedHandshakeTimeout.
	Dial(index int, address string)
	// Send appends request to the connection's buffer.
	Send(index int, request *wire.Request)
	// Flush transmits that buffer.
	Flush(index int)
	// Close ends the connection or the dial, of which the host then reports nothing more.
	Close(index int)
	// IsAcknowledged reports whether the kernel at the other end is known to acknowledge the packets of the connection
	// or dial.
	IsAcknowledged(index int) bool
	// SetKeepalive sets the TCP keepalive interval of the connection. 0 selects the default.
	SetKeepalive(index int, interval time.Duration)
	// Complete reports that call has a Response, a Failure or a batch for TakeBatch.
	Complete(call *Call)
}

// PoolConfig configures a Pool.
type PoolConfig struct {
	// Endpoints holds at least one client address, each once.
	Endpoints []string
	Host      Host
	Random    *rand.Rand
	// Observer may be nil.
	Observer Observer
	// DisableHedging limits a request to one unanswered copy.
	DisableHedging bool
	// DisableProbes keeps a connection however long it is silent.
	DisableProbes bool
	// DisableDiscovery limits the pool to Endpoints.
	DisableDiscovery bool
	// UsesTLS says that Host verifies the certificate and the role of each gateway before HandleHello.
	UsesTLS bool
	// Zone is the label of the client's zone, or "".
	Zone string
	// GetRoundTrip, unless it is nil, returns the least round trip that the kernel has measured on the connection to
	// the endpoint at index, or 0. Unlike the latency of calls, that does not rise when a process is busy.
	GetRoundTrip func(index int) time.Duration
}

// Pool delivers the requests of one client to a cell. Its clock must be monotonic and not negative, and no
// decision that depends on it affects safety.
//
// Connections are ranked by what their gateways report and by whether they answer. The best is active: it
// gets all new calls, as far as its credit allows, and the open reads follow it. A second is kept as a
// standby, so that a failure costs no handshake before calls continue.
//
// Thousands of pools see the same fault at the same time. Only calls therefore react at once, because a
// change of their connection costs no packet. Dials and moves of open reads follow after a random delay,
// and only if their reason still holds. journal/decisions/client-pool.md has the scenario behind each rule.
type Pool struct {
	config PoolConfig
	// slots holds every endpoint at its index. endpoints holds those that are known to be worth a dial:
	// the configured ones, and the learned ones that a dial has reached.
	slots, endpoints []*endpoint
	// directory is nil until the cell has sent one.
	directory *wire.MemberDirectory
	// hasGatewayOnlyMembers says that the directory lists one for which the pool has an endpoint.
	hasGatewayOnlyMembers bool
	// roundTrips holds the least measured round trip by endpoint.getLocation.
	roundTrips map[string]time.Duration
	survey     survey
	// prefersPrimary is set in half of the pools that have only two near voters. If one of those is the primary, the
	// other would otherwise carry the whole fleet.
	prefersPrimary bool
	// connections is ordered from the best to the worst.
	connections []*connection
	// active is nil only if connections is empty.
	active *connection
	// home, if not nil, is active whenever no other voter is better. Clients thus return to a backup that
	// was briefly unusable, and stay evenly distributed.
	home                   *endpoint
	createdAt, rebalanceAt time.Duration
	// cellID is 0 until the first survey has ended.
	cellID     uint64
	lineage    lineage
	dials      dialSchedule
	maintainAt time.Duration
	// nextStallProbeAt limits the rate of the probes of stalled connections.
	nextStallProbeAt time.Duration

	// Each call in progress is in one heap: in queues while it needs a connection or credit, else in timers.
	timers callHeap
	queues [queueCount]callHeap
	// isReadNext alternates the general lane between reads and other calls.
	isReadNext bool
	lastTag    uint64
	// renewalNumber is that of the latest renewal, which supersedes the earlier ones.
	renewalNumber uint64
	// minLease is the shortest session lease that was requested, and at most the default.
	minLease time.Duration

	roundTrip roundTripEstimator
	latencies latencyWindow
	budget    retryBudget
	// earlyHedgeCount counts the calls with an early hedge, and earlyHedgeWinCount those that have won in a row.
	earlyHedgeCount, earlyHedgeWinCount int
	// errorCounts holds the highest Call.errorCount of each lane since it last completed a call.
	errorCounts [wire.LaneNone + 1]int
	// windowBytes bounds the general lanes of all connections together.
	windowBytes int
	// phase, in [0, 1), is the jitter of all retries and moves, so that those of one pool share packets.
	phase float64
}

// NewPool returns a Pool that dials at its first Advance.
func NewPool(config PoolConfig, now time.Duration) *Pool {
	p := &Pool{
		config: config, createdAt: now, maintainAt: now, windowBytes: math.MaxInt, minLease: wire.DefaultSessionLease,
		phase: config.Random.Float64(), roundTrips: make(map[string]time.Duration),
	}
	p.roundTrip.minimum = maxProbeDelay
	for index, address := range config.Endpoints {
		p.slots = append(p.slots, p.newEndpoint(index, address, memberInfo{}))
	}
	p.updateEndpoints(now)
	p.dials.need, p.dials.neededAt = needService, now
	p.dials.calledAt, p.rebalanceAt = now, now+p.addJitter(rebalanceInterval)
	return p
}

// WakeTime returns when to call Advance next, or Never. Every input can change it.
func (p *Pool) WakeTime() time.Duration {
	wakeTime := min(p.maintainAt, p.timers.getWakeTime())
	for _, c := range p.connections {
		if c.needsFlush {
			wakeTime = min(wakeTime, c.getFlushTime())
		}
	}
	return wakeTime
}

// Advance does everything that is due at now. Every other input ends with it.
func (p *Pool) Advance(now time.Duration) {
	for {
		switch {
		case p.maintainAt <= now:
			p.maintainConnections(now)
		case p.timers.getWakeTime() <= now:
			p.planCall(p.timers[0], now)
		case !p.dispatchCall(now):
			p.flushConnections(now)
			return
		}
	}
}

// Close fails all calls with ErrClosed and closes all connections. No input may follow.
func (p *Pool) Close(now time.Duration) {
	p.failCalls(ErrClosed, nil)
	p.rejectCandidates(ErrClosed, now)
	for len(p.connections) > 0 {
		p.removeConnection(p.connections[0], ConnectionClosed, ErrClosed, now)
	}
	p.maintainAt = Never
}

// CellID returns the ID of the cell that the pool uses, or 0 until it has adopted one.
func (p *Pool) CellID() uint64 { return p.cellID }

// ActiveAddress returns the address of the active connection, or "" without a connection.
func (p *Pool) ActiveAddress() string {
	if p.active == nil {
		return ""
	}
	return p.active.endpoint.address
}

func (p *Pool) allocateTag() uint64 {
	p.lastTag++
	return p.lastTag
}
