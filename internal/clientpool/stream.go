package clientpool

import (
	"context"
	"time"

	"github.com/rookline/lockcell/internal/base/wakeup"
	"github.com/rookline/lockcell/internal/core/clientcore"
	"github.com/rookline/lockcell/internal/protocol/wire"
)

const (
	// maxStreamQueueBytes bounds the responses that wait for Receive. Past it the read is cancelled, and
	// opened again when the queue is empty.
	maxStreamQueueBytes = 1 << 20
	// responseOverheadBytes estimates the memory of a decoded response beyond its encoded size.
	responseOverheadBytes = 256

	// The mean delay before an open read leaves a closed connection, one that has a worse rank and may
	// recover, and one that works but is to be avoided.
	lostMoveDelay    = 100 * time.Millisecond
	demotedMoveDelay = 400 * time.Millisecond
	avoidedMoveDelay = 700 * time.Millisecond

	// A read that keeps moving must stay ever longer, between these bounds. In an overloaded cell every
	// gateway looks bad in turn, and the moves of its open reads would keep it overloaded.
	minMoveBackoff    = 200 * time.Millisecond
	maxMoveBackoff    = 4 * time.Second
	moveBackoffFactor = 4
)

// Stream is an open read, Watch or WaitLock, that follows the active connection. It has no goroutine:
// it opens and moves inside Receive.
type Stream struct {
	pool        *Pool
	scope       context.Context
	newRequest  func() *wire.Request
	signal      chan struct{}
	createdAt   time.Duration
	moveBackoff time.Duration

	// connection is nil while the read is not open. The next fields describe the latest opening.
	connection       *connection
	ctx              context.Context
	request          *wire.Request
	openedAt         time.Duration
	observedOpenedAt time.Duration
	// reopenAt is when to leave connection (0: never) or, without one, the earliest time to open.
	reopenAt   time.Duration
	errorCount int
	lastError  *wire.Error

	queue       []*wire.Response
	queuedBytes int
}

// NewStream returns a Stream that is not open yet. scope is as in Execute. Receive calls newRequest
// for each opening, and only after it has returned every earlier response, so a watch can resume
// from the last cursor that it saw. The caller must call Close.
func (p *Pool) NewStream(scope context.Context, newRequest func() *wire.Request) *Stream {
	return &Stream{pool: p, scope: scope, newRequest: newRequest, signal: make(chan struct{}, 1), createdAt: p.now()}
}

// Receive returns the next successful response. One goroutine at a time may call it. After ctx has
// ended, the stream stays usable with another context.
func (s *Stream) Receive(ctx context.Context) (*wire.Response, *Failure) {
	p := s.pool
	p.mutex.Lock()
	defer p.mutex.Unlock()
	for {
		if cause := getStopCause(ctx, s.scope); cause != nil {
			return nil, &Failure{Outcome: clientcore.NotExecuted, Reply: s.lastError, Cause: cause}
		}
		switch now := p.now(); {
		case len(s.queue) > 0:
			return s.popResponse()
		case s.connection != nil && s.reopenAt == 0:
			p.waitUnlocked(ctx, s.scope, s.signal, nil)
		case now < s.reopenAt:
			p.waitUnlocked(ctx, s.scope, s.signal, time.After(s.reopenAt-now))
		case p.active == nil:
			if rejection := p.getDialRejection(); rejection != nil {
				return nil, &Failure{Outcome: clientcore.Rejected, Reply: rejection}
			}
			p.waitUnlocked(ctx, s.scope, p.getChangeSignal(), nil)
		case s.connection != nil && !p.shouldStreamsLeave(s.connection, now):
			s.reopenAt = 0
		default:
			s.cancelRead()
			s.open(ctx, now)
		}
	}
}

// Close cancels the read. To end a concurrent Receive, end the scope first.
func (s *Stream) Close() {
	s.pool.mutex.Lock()
	defer s.pool.mutex.Unlock()
	s.cancelRead()
	s.queue, s.queuedBytes = nil, 0
}

func (s *Stream) popResponse() (*wire.Response, *Failure) {
	response := s.queue[0]
	s.queue[0] = nil
	s.queue = s.queue[1:]
	s.queuedBytes -= response.SizeVT() + responseOverheadBytes
	if response.GetError() != nil {
		return nil, &Failure{Outcome: clientcore.Rejected, Reply: response.GetError(), Revision: response.GetRevision()}
	}
	return response, nil
}

func (s *Stream) open(ctx context.Context, now time.Duration) {
	p := s.pool
	reason := SendRetry
	if s.request == nil {
		reason = SendFirst
	} else {
		s.moveBackoff = min(max(moveBackoffFactor*s.moveBackoff-(now-s.openedAt), 0)+minMoveBackoff, maxMoveBackoff)
	}
	s.connection, s.ctx, s.request, s.openedAt, s.reopenAt = p.selectStreamTarget(now), ctx, s.newRequest(), now, 0
	s.request.Tag = p.allocateTag()
	s.connection.streams[s.request.Tag] = s
	s.observedOpenedAt = p.observeSend(s.connection, SendEvent{Context: ctx, Request: s.request, Reason: reason})
	p.joinBatch(s.connection, maxBatchInterval, now)
	if err := s.connection.frames.Send(s.request); err != nil {
		s.scheduleRetry(wire.NewError(wire.Code_UNAVAILABLE, "send to %s: %v", s.connection.endpoint.address, err), now)
	} else if now-s.connection.receivedAt > p.getProbeDelay() {
		// An open read has no reply that could be late, so only a probe shows that its gateway is silent.
		p.sendProbe(s.connection, now)
		p.maintainConnections(now)
	}
}

func (s *Stream) handleResponse(response *wire.Response, now time.Duration) {
	code := response.GetError().GetCode()
	shouldRetry := code.IsRetryable() || code == wire.Code_OUTCOME_UNKNOWN
	s.pool.observeReply(s.connection, ReplyEvent{
		Context: s.ctx, Request: s.request, Response: response, SentAt: s.observedOpenedAt, Discarded: shouldRetry,
	})
	wakeup.Notify(s.signal)
	if shouldRetry {
		s.connection.recordProgress(code, now)
		s.scheduleRetry(response.GetError(), now)
		return
	}
	s.errorCount, s.lastError = 0, nil
	s.queue = append(s.queue, response)
	s.queuedBytes += response.SizeVT() + responseOverheadBytes
	if response.GetWatch() == nil {
		s.detach()
	} else if s.queuedBytes > maxStreamQueueBytes {
		s.cancelRead()
	}
}

func (s *Stream) scheduleRetry(reply *wire.Error, now time.Duration) {
	s.errorCount++
	s.handleLoss(reply, now)
	s.reopenAt = max(s.reopenAt, now+getBackoff(initialRetryBackoff, s.errorCount))
}

// handleLoss processes the end of the read at its gateway.
func (s *Stream) handleLoss(loss *wire.Error, now time.Duration) {
	s.detach()
	// A read that is not open delivers nothing, so its backoff is bounded more tightly than that of a move.
	s.lastError, s.reopenAt = loss, min(s.getMoveTime(lostMoveDelay, now), now+s.pool.addMoveJitter(avoidedMoveDelay))
	wakeup.Notify(s.signal)
}

// selectStreamTarget returns the connection for an open read. A relaying gateway delivers events late or
// refuses the read, so one that is only slow to answer calls is better.
func (p *Pool) selectStreamTarget(now time.Duration) *connection {
	best := p.active
	for _, c := range p.connections {
		if c.getRank(now) <= rankStalled && c.isMoreCurrentThan(best) {
			best = c
		}
	}
	return best
}

func (c *connection) isMoreCurrentThan(other *connection) bool {
	return other.status.GetRelaying() && !c.status.GetRelaying() || other.status.GetStale() && !c.status.GetStale()
}

func (p *Pool) shouldStreamsLeave(c *connection, now time.Duration) bool {
	connectionRank := c.getRank(now)
	// In a congested cell the backups stall and lag in turn. One that is stale or has no primary ends its open reads.
	if p.pacer.interval >= congestionDelay && (connectionRank == rankRelaying || connectionRank == rankStalled) && !c.status.GetIsPrimary() {
		return false
	}
	return connectionRank > p.selectStreamTarget(now).getRank(now)
}

// scheduleMove makes the read leave its connection, for which shouldStreamsLeave holds.
func (s *Stream) scheduleMove(now time.Duration) {
	if s.reopenAt != 0 {
		return
	}
	if connectionRank := s.connection.getRank(now); connectionRank == rankAvoided || connectionRank == rankRetired {
		s.reopenAt = now + s.pool.addMoveJitter(max(avoidedMoveDelay, s.openedAt+s.moveBackoff-now))
	} else {
		s.reopenAt = s.getMoveTime(demotedMoveDelay, now)
	}
	wakeup.Notify(s.signal)
}

// getMoveTime spreads the thousands of long-lived reads of a failed gateway over meanDelay. A recent
// read, whose caller probably expects an answer soon, is delayed by only a fraction of its age.
func (s *Stream) getMoveTime(meanDelay, now time.Duration) time.Duration {
	return now + s.pool.addMoveJitter(min(max(meanDelay, s.openedAt+s.moveBackoff-now), (now-s.createdAt)/8))
}

// addMoveJitter scales delay by a factor that all reads of the pool share, so that they move in one packet.
func (p *Pool) addMoveJitter(delay time.Duration) time.Duration {
	return time.Duration(float64(delay) * p.moveJitterFactor)
}

// cancelRead ends the read at its gateway, if it is open.
func (s *Stream) cancelRead() {
	if s.connection == nil {
		return
	}
	cancel := &wire.Request_CancelCall{CancelCall: &wire.CancelCall{Tag: s.request.GetTag()}}
	s.pool.joinBatch(s.connection, maxBatchInterval, s.pool.now())
	// If the send fails, the pool ignores the read's responses until the connection ends.
	_ = s.connection.frames.Send(&wire.Request{Tag: s.pool.allocateTag(), Operation: cancel})
	s.detach()
}

func (s *Stream) detach() {
	delete(s.connection.streams, s.request.GetTag())
	s.connection, s.reopenAt = nil, 0
}
