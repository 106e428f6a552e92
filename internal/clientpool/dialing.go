package clientpool

import (
	"errors"
	"math/rand/v2"
	"slices"
	"strings"
	"time"

	"github.com/rookline/lockcell/internal/base/clock"
	"github.com/rookline/lockcell/internal/core/clientcore"
	"github.com/rookline/lockcell/internal/network/transport"
	"github.com/rookline/lockcell/internal/protocol/wire"
)

const (
	// dialStagger is how long a dial may take before another endpoint is dialed too. A paused replica
	// accepts connections and never answers.
	dialStagger = 500 * time.Millisecond
	// extraConnectionRetention is how long extra connections stay open after none was usable. An
	// overloaded cell fails and recovers repeatedly, and must not pay for handshakes each time.
	extraConnectionRetention = 20 * time.Second
	// Once every endpoint has had its turn, failed dials are this far apart on average: less often if
	// an open connection will report when its gateway serves again.
	disconnectedDialInterval = 700 * time.Millisecond
	connectedDialInterval    = 4 * time.Second
	// A round of failed dials, or a wait of slowHandshake in a gateway's queue, indicates a reconnect storm.
	// A client that is being served then leaves the handshakes to others for about stormDuration, or
	// for slowHandshakeFactor times its own wait.
	slowHandshakeFactor = 3
	slowHandshake       = 500 * time.Millisecond
	stormDuration       = 20 * time.Second
	// stormDialInterval is how long, on average, a handshake or a new connection gets in a storm before
	// the client tries another gateway, which is no less busy.
	stormDialInterval = 8 * time.Second
	// A client that is being served waits for about callsPerDial of its own calls before it adds a connection,
	// and at most maxIdleDialDelay. The handshakes after a failure are thus in proportion to the cell's
	// request rate, and not to its number of clients.
	callsPerDial     = 2
	maxIdleDialDelay = 8 * time.Second
	// stormDialSpread spreads the first dials of clients that lose their connections together.
	stormDialSpread = 3 * time.Second
)

// dialReason says why the pool needs another connection.
type dialReason uint8

const (
	reasonNone dialReason = iota
	reasonNoConnection
	reasonNoneServing
	reasonAllStalled
	// reasonOnlyPrimary: the only usable gateway is the primary or lags.
	reasonOnlyPrimary
	reasonNoStandby
	reasonUnusableStandby
)

// meanDialDelays says how long each reason must last before the first dial. The delays keep the
// handshakes of thousands of clients out of the failover that caused them, and spread them.
var meanDialDelays = [...]time.Duration{
	reasonNoConnection:    0,
	reasonNoneServing:     300 * time.Millisecond,
	reasonAllStalled:      2 * time.Second,
	reasonOnlyPrimary:     400 * time.Millisecond,
	reasonNoStandby:       time.Second,
	reasonUnusableStandby: 2 * stallPenalty,
}

type dialSchedule struct {
	reason dialReason
	// dialAt is the earliest time of the next dial for reason.
	dialAt      time.Duration
	rebalanceAt time.Duration
	// No connection is retired before retainUntil.
	retainUntil time.Duration
	// failureCount counts the dials that failed since the last success.
	failureCount int
	// Before stormUntil only a client without a usable connection dials.
	stormUntil time.Duration
	// stormDialAt is the earliest further dial in a storm, while a dial or a connection is open.
	stormDialAt time.Duration
	// callInterval is the smoothed time between two calls, the last of which began at calledAt.
	callInterval, calledAt time.Duration
}

func (s *dialSchedule) recordCall(now time.Duration) {
	s.callInterval += (min(now-s.calledAt, maxIdleDialDelay) - s.callInterval) / 2
	s.calledAt = now
}

// getDialDelay returns how long, on average, reason must last before the first dial.
func (p *Pool) getDialDelay(reason dialReason) time.Duration {
	delay := meanDialDelays[reason]
	if reason >= reasonOnlyPrimary {
		delay = max(delay, min(callsPerDial*p.schedule.callInterval, maxIdleDialDelay))
	}
	return delay + p.pacer.getDialDelay()
}

func (s *dialSchedule) retainConnections(now time.Duration) {
	s.retainUntil = max(s.retainUntil, now+clock.AddJitter(extraConnectionRetention))
}

func (p *Pool) getDialReason(now time.Duration) dialReason {
	switch {
	case p.active == nil:
		return reasonNoConnection
	case p.active.getRank(now) > rankStalled:
		return reasonNoneServing
	case p.active.getRank(now) == rankStalled:
		return reasonAllStalled
	case p.active.getRank(now) > rankPreferred:
		return reasonOnlyPrimary
	case p.countConnectionsBefore(rankSilent, now) < targetConnectionCount:
		return reasonNoStandby
	case p.countUsableConnections(now) < targetConnectionCount:
		return reasonUnusableStandby
	default:
		return reasonNone
	}
}

// maybeDial starts a dial if one is due, and returns when to check again.
func (p *Pool) maybeDial(now time.Duration) time.Duration {
	reason := p.getDialReason(now)
	if min(reason, p.schedule.reason) == reasonAllStalled && max(reason, p.schedule.reason) == reasonOnlyPrimary && p.selectStreamTarget(now).status.GetStale() {
		// Gateways that refuse open reads and relay calls alternate between these reasons, which must not postpone the dial.
		reason = p.schedule.reason
	}
	if reason != p.schedule.reason {
		if p.schedule.reason == reasonNoneServing || p.schedule.reason == reasonAllStalled {
			p.schedule.retainConnections(now)
		}
		p.schedule.reason, p.schedule.dialAt = reason, now+clock.AddJitter(p.getDialDelay(reason))
		if reason == reasonNoConnection && p.schedule.failureCount > len(p.endpoints) {
			p.schedule.dialAt += rand.N(stormDialSpread)
		}
	}
	if reason == reasonNone {
		return clientcore.Never
	}
	if now < p.schedule.dialAt {
		return p.schedule.dialAt
	}
	if reason >= reasonOnlyPrimary && now < p.schedule.stormUntil {
		return p.schedule.stormUntil
	}
	if dialTime := p.getStormDialTime(); now < dialTime {
		return dialTime
	}
	target := p.selectEndpoint(now)
	if target == nil {
		return clientcore.Never
	}
	if now < target.retryAt {
		return target.retryAt
	}
	p.startDial(target, false)
	p.schedule.dialAt = now + clock.AddJitter(dialStagger<<min(p.countDials()-1, 3)+p.pacer.getDialDelay())
	return p.schedule.dialAt
}

// getStormDialTime returns the earliest time at which a storm allows a dial. A silent connection delays
// it only for its silence timeout, even if it stays open for longer.
func (p *Pool) getStormDialTime() time.Duration {
	switch dialTime := min(p.schedule.stormUntil, p.schedule.stormDialAt); {
	case p.countDials() > 0:
		return dialTime
	case p.active == nil:
		return 0
	case p.active.isSilent && len(p.connections) == 1:
		return min(dialTime, p.active.probedAt+p.active.endpoint.getSilenceTimeout())
	default:
		return dialTime
	}
}

// hasOtherReachableEndpoint reports whether an endpoint without a connection may accept a dial.
func (p *Pool) hasOtherReachableEndpoint() bool {
	return slices.ContainsFunc(p.endpoints, func(e endpoint) bool {
		_, isUnreachable := errors.AsType[unreachableError](e.dialError)
		return e.connection == nil && !isUnreachable
	})
}

func (p *Pool) countDials() (dialCount int) {
	for index := range p.endpoints {
		if p.endpoints[index].isDialing {
			dialCount++
		}
	}
	return dialCount
}

// selectEndpoint returns a uniformly random idle endpoint that has not failed recently, or else the
// idle endpoint whose backoff ends first, or nil.
func (p *Pool) selectEndpoint(now time.Duration) (selected *endpoint) {
	for _, index := range rand.Perm(len(p.endpoints)) {
		e := &p.endpoints[index]
		switch {
		case e.connection != nil || e.isDialing:
		case !e.hasFailedRecently(now):
			return e
		case selected == nil || e.retryAt < selected.retryAt:
			selected = e
		}
	}
	return selected
}

// startDial connects to target in the background. With shouldActivate the new connection replaces an
// active one of equal rank.
func (p *Pool) startDial(target *endpoint, shouldActivate bool) {
	target.isDialing = true
	p.schedule.stormDialAt = p.now() + clock.AddJitter(stormDialInterval)
	p.goroutines.Go(func() {
		startTime := p.now()
		frames, status, err := p.connect(p.lifetime, target.address)
		p.mutex.Lock()
		defer p.mutex.Unlock()
		now := p.now()
		if err == nil {
			target.recordDelay(now-startTime, now)
			p.recordHandshake(now-startTime, now)
			err = p.addConnection(target, frames, status, now)
		}
		target.isDialing, target.dialError = false, err
		if err != nil {
			p.handleDialError(target, now)
		} else if shouldActivate {
			p.selectActive(target.connection, now)
		}
		p.maintainConnections(now)
	})
}

// recordHandshake decides from a successful dial that took duration whether a storm is in progress.
func (p *Pool) recordHandshake(duration, now time.Duration) {
	s := &p.schedule
	if s.failureCount > len(p.endpoints) {
		s.stormUntil = now + clock.AddJitter(stormDuration)
	} else if duration > slowHandshake {
		s.stormUntil = max(s.stormUntil, now+clock.AddJitter(min(slowHandshakeFactor*duration, stormDuration)))
	}
	s.failureCount, s.stormDialAt = 0, now+clock.AddJitter(stormDialInterval)
}

func (p *Pool) addConnection(target *endpoint, frames *transport.Conn, status *wire.GatewayStatus, now time.Duration) error {
	err := p.lifetime.Err()
	if err == nil {
		err = p.checkCell(status)
	}
	if err != nil {
		_ = frames.Close()
		return err
	}
	c := &connection{
		endpoint: target, frames: frames, status: status, openedAt: now, receivedAt: now,
		copies: make(map[uint64]sentCopy), streams: make(map[uint64]*Stream),
	}
	target.connection = c
	p.connections = append(p.connections, c)
	isReconnect := p.lostCount > 0 || slices.ContainsFunc(p.connections, func(other *connection) bool { return other.isSilent })
	p.observeConnection(c, ConnectionEvent{Kind: ConnectionOpened, IsReconnect: isReconnect})
	p.lostCount = max(p.lostCount-1, 0)
	// A new goroutine does not inherit the large stack of the TLS handshake.
	p.goroutines.Go(func() { p.readResponses(c) })
	return nil
}

func (p *Pool) handleDialError(target *endpoint, now time.Duration) {
	target.recordFailure(now)
	if p.schedule.failureCount++; p.schedule.failureCount > len(p.endpoints) {
		p.schedule.stormUntil = now + clock.AddJitter(stormDuration)
	}
	switch {
	case p.schedule.failureCount <= len(p.endpoints)/2, p.active == nil && p.schedule.failureCount < len(p.endpoints):
		p.schedule.dialAt = now
	case p.active == nil || p.active.isSilent:
		p.schedule.dialAt = now + clock.AddJitter(disconnectedDialInterval)
	default:
		p.schedule.dialAt = now + clock.AddJitter(connectedDialInterval)
	}
	p.signalChange()
	if p.config.Observer != nil && p.lifetime.Err() == nil {
		p.config.Observer.ObserveConnection(ConnectionEvent{
			Kind: ConnectionDialFailed, Endpoint: target.address, Err: target.dialError, At: p.config.ReadClock(),
		})
	}
}

func (p *Pool) haveAllDialsFailed() bool {
	for index := range p.endpoints {
		if p.endpoints[index].dialError == nil {
			return false
		}
	}
	return true
}

// getDialRejection returns the error for a client that the cell refuses, or nil. One refusal is not
// enough while other endpoints may accept: replicas reload their CA files at different times.
func (p *Pool) getDialRejection() *wire.Error {
	var rejection *rejectionError
	rejectionCount := 0
	for index := range p.endpoints {
		if errors.As(p.endpoints[index].dialError, &rejection) {
			rejectionCount++
		}
	}
	if rejectionCount > len(p.endpoints)/2 || (rejectionCount > 0 && p.haveAllDialsFailed()) {
		return rejection.reply
	}
	return nil
}

func (p *Pool) describeDialErrors() *wire.Error {
	descriptions := make([]string, len(p.endpoints))
	for index, e := range p.endpoints {
		descriptions[index] = e.address + ": no reply"
		if e.dialError != nil {
			descriptions[index] = e.dialError.Error()
		}
	}
	return wire.NewError(wire.Code_UNAVAILABLE, "no replica is reachable (%s)", strings.Join(descriptions, "; "))
}
