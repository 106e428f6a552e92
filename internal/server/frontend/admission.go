package frontend

import (
	"context"
	"net"
	"runtime"
	"slices"
	"time"

	"golang.org/x/time/rate"

	"github.com/rookline/lockcell/internal/base/defect"
	"github.com/rookline/lockcell/internal/core/gateway"
	"github.com/rookline/lockcell/internal/core/primary"
	"github.com/rookline/lockcell/internal/network/pki"
	"github.com/rookline/lockcell/internal/network/poller"
	"github.com/rookline/lockcell/internal/network/tcpstate"
	"github.com/rookline/lockcell/internal/protocol/wire"
)

const (
	// A full handshake costs a server about 0.4 ms, so this rate takes about a fifth of each core.
	handshakesPerCoreSecond = 500
	// The primary takes fewer, since a stall there starts an election, and so does a replica that has none.
	primaryHandshakesPerCoreSecond = 125
	handshakeBurstPerCore          = 4
	// These counts of connections are admitted for each socket loop between two rounds. Either takes a few milliseconds.
	tlsAdmissionsPerLoopRound   = 4
	plainAdmissionsPerLoopRound = 32
	// maxUnusedTurnCount bounds the handshakes that can start at once after a series of refusals.
	maxUnusedTurnCount = 32
	// The reference load has up to 3,000 connections on each voter, which has 4 cores.
	voterConnectionsPerCore = 1000
	minVoterCoreCount       = 4
	// A voter is busy if its requests wait this long for a round, on average over about queueDelayRoundCount rounds.
	// The messages of consensus share those rounds.
	busyQueueDelay       = 10 * time.Millisecond
	queueDelayRoundCount = 16
)

// handshakeLimiter bounds the share of an unlimited CPU that TLS handshakes take, which keeps the latency of requests low.
type handshakeLimiter struct{ starts *rate.Limiter }

func newHandshakeLimiter() handshakeLimiter {
	coreCount := runtime.GOMAXPROCS(0)
	return handshakeLimiter{rate.NewLimiter(rate.Limit(coreCount*handshakesPerCoreSecond), coreCount*handshakeBurstPerCore)}
}

func (l handshakeLimiter) setStatus(status *wire.GatewayStatus) {
	perCoreSecond := handshakesPerCoreSecond
	if status.IsPrimary || !status.Serving {
		perCoreSecond = primaryHandshakesPerCoreSecond
	}
	l.starts.SetLimit(rate.Limit(runtime.GOMAXPROCS(0) * perCoreSecond))
}

// admittingListener puts new connections behind the work of the established ones, however little CPU the process gets.
// It admits a few, and then waits until the requests that have arrived meanwhile have reached the Gateway. The other
// connections wait in the kernel's queue, where they cost nothing. See journal/decisions/recovery-from-overload.md.
//
// Only one goroutine may call Accept.
type admittingListener struct {
	net.Listener
	service *Service
	// ctx ends when the listener or the Service is closed.
	ctx    context.Context
	cancel context.CancelFunc
	// handshakes is nil without TLS.
	handshakes *rate.Limiter
	// unusedTurns has an element for each recent connection that was refused before the work of its handshake.
	unusedTurns chan struct{}
	// servesHalfClosed is set for a protocol whose client may close its side before it has read the first response.
	servesHalfClosed bool
	admittedCount    int
}

func (s *Service) newAdmittingListener(listener net.Listener) *admittingListener {
	ctx, cancel := context.WithCancel(s.ctx)
	unusedTurns := make(chan struct{}, maxUnusedTurnCount)
	return &admittingListener{Listener: listener, service: s, ctx: ctx, cancel: cancel, unusedTurns: unusedTurns}
}

func (l *admittingListener) Close() error {
	l.cancel()
	return l.Listener.Close()
}

func (l *admittingListener) Accept() (net.Conn, error) {
	if err := l.waitForTurn(); err != nil {
		return nil, net.ErrClosed
	}
	for {
		socket, err := l.Listener.Accept()
		if err != nil {
			return nil, err
		}
		state := tcpstate.Read(socket)
		if state.IsClosedByPeer && !l.servesHalfClosed {
			_ = socket.Close() // Its client has stopped waiting.
			continue
		}
		if l.handshakes == nil { // With TLS, admitHandshake knows whether the client needs the connection.
			l.service.recordAdmissionDelay(state.InputAge)
		}
		l.admittedCount++
		return socket, nil
	}
}

// waitForTurn fails if l.ctx ends.
func (l *admittingListener) waitForTurn() error {
	if defect.IsEnabled(defect.AdmitAllConnections) {
		return nil
	}
	s := l.service
	runtime.Gosched() // The setups that have begun run first.
	if l.admittedCount >= l.getAdmissionsPerRound() {
		l.admittedCount = 0
		if err := s.waitForRounds(l.ctx); err != nil {
			return err
		}
	}
	if l.handshakes == nil {
		return nil
	}
	select {
	case <-l.unusedTurns:
		return nil
	default:
		return l.handshakes.Wait(l.ctx)
	}
}

func (s *Service) recordAdmissionDelay(delay time.Duration) {
	if s.config.ReportBacklog != nil && delay >= primary.MinBacklogDelay {
		s.config.ReportBacklog()
	}
}

// admitHandshake refuses an optional connection before its key exchange, unless the member serves and has room. An
// outage of the cell, or of all gateway-only members, thus costs no handshakes however long the clients dial.
// The primary also refuses a redundant connection that has waited, which then does not count as a backlog.
func (l *admittingListener) admitHandshake(handshake pki.Handshake) bool {
	s := l.service
	hello, delay := s.GetHello(), tcpstate.Read(poller.UnwrapConn(handshake.Conn)).InputAge
	isExcess := handshake.IsRedundant && primary.RefusesRedundantDial(hello.GetStatus(), delay)
	if !isExcess {
		s.recordAdmissionDelay(delay)
	}
	switch {
	case isExcess:
	case !handshake.IsOptional:
		return true
	case !hello.GetStatus().GetServing():
	case s.socketCount.Load() > int64(s.config.MaxConnections):
		s.recordRefusal()
	case s.isVoterFull(hello):
		s.refusedConnectionCount.Add(1)
	default:
		return true
	}
	select {
	case l.unusedTurns <- struct{}{}:
	default:
	}
	return false
}

// isVoterFull reports whether the member that sends hello is a voter that must leave further clients to the
// gateway-only members. A voter with spare CPU and link capacity is never full, because those members may all have failed.
func (s *Service) isVoterFull(hello *wire.ServerHello) bool {
	if time.Duration(s.meanQueueDelay.Load()) < busyQueueDelay && hello.GetCredit().GetSendIntervalMs() == 0 {
		return false
	}
	directory := hello.GetMemberDirectory()
	self := directory.FindMember(hello.GetStatus().GetName())
	return s.socketCount.Load() > int64(s.config.MaxVoterConnections) && self != nil && !self.GatewayOnly &&
		slices.ContainsFunc(directory.Members, (*wire.MemberAddresses).GetGatewayOnly)
}

func (l *admittingListener) getAdmissionsPerRound() int {
	if l.handshakes == nil {
		return plainAdmissionsPerLoopRound * len(l.service.loops)
	}
	return tlsAdmissionsPerLoopRound * len(l.service.loops)
}

// waitForRounds waits for a round of each socket loop, and for the round of the Gateway that takes its inputs.
func (s *Service) waitForRounds(ctx context.Context) error {
	finished := make(chan struct{}, len(s.loops))
	finish := input{run: func(*gateway.Gateway) { finished <- struct{}{} }}
	for _, loop := range s.loops {
		loop.outputs.Put(output{run: func() { loop.addInput(finish, true) }})
	}
	for range s.loops {
		select {
		case <-finished:
		case <-ctx.Done():
			return ctx.Err()
		}
	}
	return nil
}
