package client

import (
	"context"
	"crypto/rand"
	"slices"

	"github.com/rookline/lockcell/internal/clientcore"
	"github.com/rookline/lockcell/internal/protocol/wire"
)

// maxRequestWindow bounds the results that the cell retains for one session. It is half of the cell's
// limit because each request in the window may be an acquire whose cancellation cannot wait.
const maxRequestWindow = wire.MaxOutstandingRequests / 2

// NewRequestID returns a random ID for [WithRequestID].
func NewRequestID() string { return rand.Text() }

// mutate executes a valid mutation under the session's next request ID.
func (s *Session) mutate(ctx context.Context, request *wire.Request) (*wire.Response, error) {
	if err := s.beginRequest(ctx, request); err != nil {
		return nil, err
	}
	defer s.finishRequest(request)
	return s.send(ctx, request)
}

// beginRequest sets request.Id and the secret once the request window has capacity. finishRequest must follow.
func (s *Session) beginRequest(ctx context.Context, request *wire.Request) error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	err := s.waitUntilLocked(ctx, func() bool { return s.hasCapacityLocked(request) })
	if err == nil {
		request.Id, request.SessionSecret = s.numbers.Begin(s.id), s.client.secret
		if request.GetAcquire() != nil {
			s.acquireCount++
		}
	}
	return err
}

// hasCapacityLocked reports whether request may take the next number. A release may use all that the cell
// permits, except one for the cancellation of each acquire.
func (s *Session) hasCapacityLocked(request *wire.Request) bool {
	windowSize := s.numbers.WindowSize()
	return windowSize < maxRequestWindow || request.GetCancelAcquire().GetAcquireId() != nil ||
		(request.Describe().Lane == wire.LaneReleases && windowSize+s.acquireCount < wire.MaxOutstandingRequests)
}

func (s *Session) finishRequest(request *wire.Request) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if request.GetAcquire() != nil {
		s.acquireCount--
	}
	wasFull := s.numbers.WindowSize() >= maxRequestWindow
	s.numbers.Finish(request.GetId().GetNumber())
	if wasFull && s.numbers.WindowSize() < maxRequestWindow {
		s.signalChangeLocked()
	}
}

// send executes a request that fails when the session ends.
func (s *Session) send(ctx context.Context, request *wire.Request) (*wire.Response, error) {
	response, failure := s.client.pool.Execute(ctx, s.requestScope, request)
	if failure != nil {
		s.expireIfCellIsReplaced()
	}
	if failure != nil && s.isOnlySessionOf(request) {
		s.detectExpiry(failure)
	}
	return response, convertFailure(failure)
}

// detectExpiry ends the session if the cell reported its expiry in failure.
func (s *Session) detectExpiry(failure *clientcore.Failure) {
	if failure.Reply.GetCode() == wire.Code_SESSION_EXPIRED {
		s.client.endSession(s, ErrSessionExpired)
	}
}

// isOnlySessionOf reports whether a SESSION_EXPIRED reply to request can refer only to s.
func (s *Session) isOnlySessionOf(request *wire.Request) bool {
	if transaction := request.GetTransaction(); transaction != nil {
		return !slices.ContainsFunc(transaction.GetOperations(), func(operation *wire.FileOperation) bool {
			return operation.GetEphemeralSessionId() != 0 && operation.GetEphemeralSessionId() != s.id
		})
	}
	return request.GetAcquire().GetSessionId() == s.id || request.GetRelease().GetSessionId() == s.id ||
		request.GetCancelAcquire().GetSessionId() == s.id || request.GetWaitLock().GetSessionId() == s.id
}
