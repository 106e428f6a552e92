package clientcore

import (
	"errors"
	"slices"
	"time"

	"github.com/rookline/lockcell/internal/core/topology/distance"
	"github.com/rookline/lockcell/internal/protocol/wire"
)

// maxDialDoublings limits the backoff of the dials that are not urgent to a mean of 16 s.
const maxDialDoublings = 4

// endpoint is one configured or learned address, with at most one connection or dial.
type endpoint struct {
	index      int
	address    string
	connection *connection
	isDialing  bool
	dialedAt   time.Duration
	// dialError is the result of the last dial that the pool did not abandon.
	dialError error
	// wasRefused says that a gateway has processed the last dial and refused it.
	wasRefused   bool
	wasAbandoned bool
	// isDialOptional is the result of Pool.IsDialOptional.
	isDialOptional bool
	// failureCount counts the recent failed dials and lost connections. The next dial waits until retryAt.
	failureCount int
	retryAt      time.Duration
	// dialFailureCount counts the consecutive failed dials. A dial that is not urgent waits until eligibleAt.
	dialFailureCount int
	eligibleAt       time.Duration
	// delay is the longest recent wait for a probe or a handshake.
	delay time.Duration
	// heldHello is not nil while the dial waits for the survey. isHeldSocketClosed says that only the hello is held.
	heldHello          *wire.ServerHello
	isHeldSocketClosed bool
	// score is random. Each pool prefers the gateway-only members with the highest scores, so a fleet is spread evenly
	// without coordination, and the addition or failure of a member moves only that member's share.
	score    uint64
	distance distance.Distance
	memberInfo
	avoidance
}

func (p *Pool) newEndpoint(index int, address string, info memberInfo) *endpoint {
	score := p.config.Random.Uint64()
	return &endpoint{index: index, address: address, score: score, distance: distance.Near, memberInfo: info}
}

// shuffleEndpoints returns a copy of endpoints in a random order.
func (p *Pool) shuffleEndpoints(endpoints []*endpoint) []*endpoint {
	shuffled := slices.Clone(endpoints)
	p.config.Random.Shuffle(len(shuffled), func(i, j int) { shuffled[i], shuffled[j] = shuffled[j], shuffled[i] })
	return shuffled
}

func (e *endpoint) isIdle() bool { return e.connection == nil && !e.isDialing }

func (e *endpoint) hasSocket() bool { return !e.isIdle() && !e.isHeldSocketClosed }

// wasRejected reports whether the last dial that has ended was refused for its credentials or its protocol version.
func (e *endpoint) wasRejected() bool {
	_, isRejection := errors.AsType[RejectionError](e.dialError)
	return isRejection
}

func (e *endpoint) recordDelay(delay time.Duration) { e.delay = max(e.delay/2, delay) }

// recordFailure follows a lost connection or a failed dial.
func (p *Pool) recordFailure(e *endpoint, now time.Duration) {
	if now > e.retryAt+2*dialRefillTime {
		e.failureCount = 0
	}
	e.failureCount++
	e.retryAt = p.getRetryTime(e.failureCount, now)
}

// recordDialFailure follows a dial that has not led to a working connection.
func (p *Pool) recordDialFailure(e *endpoint, now time.Duration) {
	p.recordFailure(e, now)
	e.dialFailureCount++
	e.eligibleAt = now + p.addJitter(dialDelay<<min(e.dialFailureCount+1, maxDialDoublings))
	if p.home == e {
		p.home = nil
	}
}
