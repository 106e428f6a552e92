package client

import (
	"context"
	"errors"
	"time"

	"github.com/rookline/lockcell/internal/clientcore"
	"github.com/rookline/lockcell/internal/protocol/wire"
)

// cancellationTimeout is how long a cancelled acquire waits for the cell to confirm the cancellation
// before it leaves that to the background.
const cancellationTimeout = 500 * time.Millisecond

// AcquireOption configures Acquire and TryAcquire.
type AcquireOption func(*acquireOptions)

type acquireOptions struct {
	acquire  *wire.Acquire
	onQueued func()
}

// Shared requests a lock that other shared holders may hold at the same time.
func Shared() AcquireOption {
	return func(options *acquireOptions) { options.acquire.Mode = wire.LockMode_SHARED }
}

// WithValue attaches up to 1 KiB to the grant, such as the holder's address. GetLock returns it.
func WithValue(value []byte) AcquireOption {
	return func(options *acquireOptions) { options.acquire.Value = value }
}

// WithLockDelay keeps the lock free for delay, at most 1 minute, if the holder's session expires or is
// revoked. It reduces the risk for a resource that cannot check sequencers.
func WithLockDelay(delay time.Duration) AcquireOption {
	return func(options *acquireOptions) { options.acquire.LockDelayMs = convertToMilliseconds(delay) }
}

// OnQueued makes Acquire call callback, on the calling goroutine, when the cell has queued the session.
func OnQueued(callback func()) AcquireOption {
	return func(options *acquireOptions) { options.onQueued = callback }
}

// Acquire waits in the lock's first-in, first-out queue and returns the lock once it is granted and
// the session is safe. The lock is exclusive unless an option says otherwise. If the session already
// holds or awaits the lock, the error is [ErrAlreadyHeld].
//
// After an error the session ends up neither holder nor waiter. When ctx ends, Acquire waits up to
// 500 ms for the cell to confirm that, and the error matches [ErrNotExecuted]. Otherwise it matches
// [ErrOutcomeUnknown], and the client completes the cancellation in the background.
func (s *Session) Acquire(ctx context.Context, path string, options ...AcquireOption) (*Lock, error) {
	return s.acquire(ctx, &wire.Acquire{Path: path, SessionId: s.id, Wait: true}, options)
}

// TryAcquire is like Acquire, but fails with [ErrLockHeld] instead of waiting.
func (s *Session) TryAcquire(ctx context.Context, path string, options ...AcquireOption) (*Lock, error) {
	return s.acquire(ctx, &wire.Acquire{Path: path, SessionId: s.id}, options)
}

func (s *Session) acquire(ctx context.Context, acquire *wire.Acquire, options []AcquireOption) (*Lock, error) {
	selected := acquireOptions{acquire: acquire, onQueued: func() {}}
	for _, option := range options {
		option(&selected)
	}
	request := &wire.Request{Operation: &wire.Request_Acquire{Acquire: acquire}}
	if invalid := wire.ValidateRequest(request); invalid != nil {
		return nil, newRejection(invalid)
	}
	lock, err := s.registerLock(ctx, acquire.GetPath())
	if err != nil {
		return nil, err
	}
	if err := lock.sendAcquire(ctx, request); err != nil {
		return nil, err
	}
	if lock.Sequencer() == 0 {
		selected.onQueued()
	}
	for err == nil && lock.Sequencer() == 0 {
		err = lock.waitForGrant(ctx)
	}
	if err == nil {
		err = s.WaitUntilValid(ctx)
	}
	if err != nil {
		return nil, lock.cancelAcquire(ctx, nil, err)
	}
	return lock, nil
}

// registerLock reserves path for one acquire. The cell identifies a claim by path and session, so two
// concurrent acquires would share one grant, and an earlier cancellation could remove a later waiter.
func (s *Session) registerLock(ctx context.Context, path string) (*Lock, error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if err := s.waitUntilLocked(ctx, func() bool { return s.locks[path] == nil || !s.locks[path].isReleased }); err != nil {
		return nil, err
	}
	if existing := s.locks[path]; existing != nil {
		reply := wire.NewError(wire.Code_ALREADY_HELD, "session %d already holds or awaits lock %q", s.id, path)
		reply.Sequencer = existing.sequencer.Load()
		return nil, newRejection(reply)
	}
	if s.locks == nil {
		s.locks = make(map[string]*Lock)
	}
	s.locks[path] = &Lock{session: s, path: path}
	return s.locks[path], nil
}

// sendAcquire returns nil if request was granted or queued. Otherwise it disposes of l.
func (l *Lock) sendAcquire(ctx context.Context, request *wire.Request) error {
	if err := l.session.beginRequest(ctx, request); err != nil {
		l.unregister(nil)
		return err
	}
	response, err := l.session.send(ctx, request)
	if errors.Is(err, ErrOutcomeUnknown) {
		return l.cancelAcquire(ctx, request, err)
	}
	l.session.finishRequest(request)
	if err != nil {
		l.unregister(nil)
		return err
	}
	l.sequencer.Store(response.GetAcquire().GetSequencer())
	return nil
}

func (l *Lock) waitForGrant(ctx context.Context) error {
	s := l.session
	request := &wire.Request{Operation: &wire.Request_WaitLock{WaitLock: &wire.WaitLock{Path: l.path, SessionId: s.id}}}
	response, err := s.send(ctx, request)
	l.sequencer.Store(response.GetAcquire().GetSequencer())
	return err
}

// cancelAcquire removes the waiter or grant of an acquire that failed with acquireError, and returns
// the error for its caller. unanswered is the acquire's request if its outcome is unknown, else nil.
func (l *Lock) cancelAcquire(ctx context.Context, unanswered *wire.Request, acquireError error) error {
	l.startRemoval(ctx, unanswered)
	waitContext, cancel := context.WithTimeout(context.WithoutCancel(ctx), cancellationTimeout)
	defer cancel()
	failure := &clientcore.Failure{Outcome: clientcore.NotExecuted, Cause: ctx.Err()}
	switch removalError := l.waitForRemoval(waitContext); {
	case l.session.Err() != nil:
		// The cell removes the claims of an ended session.
		return newStopError(l.session.Err())
	case ctx.Err() == nil:
		return acquireError
	case removalError != nil:
		failure.Outcome = clientcore.Unknown
		failure.Reply = wire.NewError(wire.Code_CANCELLED, "acquire of %q is being cancelled in the background", l.path)
	default:
		failure.Reply = wire.NewError(wire.Code_CANCELLED, "acquire of %q was cancelled", l.path)
	}
	return convertFailure(failure)
}

// removeClaim removes the session's waiter or grant from the cell. unanswered is as in cancelAcquire.
func (l *Lock) removeClaim(ctx context.Context, unanswered *wire.Request) error {
	s := l.session
	if l.shard != nil {
		return l.shard.membership.releaseShard(ctx, l.shard)
	}
	if unanswered != nil {
		// The cell must retain the acquire's result until the cancellation has referred to it.
		defer s.finishRequest(unanswered)
	}
	sequencer := l.sequencer.Load()
	if sequencer == 0 {
		// A waiter's acquire was finished long ago, so its cancellation returns a grant instead of releasing it.
		response, err := s.mutate(ctx, &wire.Request{Operation: &wire.Request_CancelAcquire{CancelAcquire: &wire.CancelAcquire{
			Path: l.path, SessionId: s.id, AcquireId: unanswered.GetId(), KeepGrant: unanswered == nil,
		}}})
		if sequencer = response.GetAcquire().GetSequencer(); sequencer == 0 || unanswered != nil {
			return err
		}
	}
	_, err := s.mutate(ctx, &wire.Request{Operation: &wire.Request_Release{
		Release: &wire.Release{Path: l.path, SessionId: s.id, Sequencer: sequencer},
	}})
	return err
}
