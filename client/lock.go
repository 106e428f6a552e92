package client

import (
	"context"
	"errors"
	"fmt"
	"sync/atomic"
	"time"

	"github.com/rookline/lockcell/internal/clientcore"
	"github.com/rookline/lockcell/internal/protocol/wire"
)

// Lock is one grant of a lock. It is valid while its session is safe and until it is released. It is
// safe for concurrent use.
//
// A process can be paused between a validity check and the action that depends on it. Pass the
// sequencer to the resource that the lock protects, so that the resource can reject a former holder.
type Lock struct {
	session *Session
	path    string
	// sequencer is 0 until the grant.
	sequencer atomic.Uint64
	// shard is nil unless the cell acquired the lock for a worker.
	shard *ShardGrant

	// The remaining fields are guarded by Session.mutex.
	isReleased bool
	// validity is nil unless Context has been called in the current valid period.
	validity *checkedContext
	// removed is created with isReleased, and closed after removalError is set.
	removed      chan struct{}
	removalError error
}

// Path returns the lock's path.
func (l *Lock) Path() string { return l.path }

// Sequencer returns the grant's sequencer, which exceeds that of every earlier grant in the cell.
func (l *Lock) Sequencer() Sequencer { return Sequencer(l.sequencer.Load()) }

// Session returns the session that owns the grant.
func (l *Lock) Session() *Session { return l.session }

// IsValid reports whether the cell cannot have granted the lock to a conflicting session yet.
func (l *Lock) IsValid() bool { return l.ValidFor() > 0 }

// ValidFor returns how long the lock stays valid without another renewal, or 0 if it is not valid.
func (l *Lock) ValidFor() time.Duration {
	l.session.mutex.Lock()
	defer l.session.mutex.Unlock()
	if l.isReleased {
		return 0
	}
	return l.session.ValidFor()
}

// Context returns a context that is cancelled when the lock stops being valid, which needs no message
// from the cell. Its cause is [ErrJeopardy], [ErrLockReleased] or the session's Err. After
// WaitUntilValid has succeeded, call Context again for the new valid period.
//
// Its Err and Done methods read the clock. A context derived from it is cancelled by a timer, which
// may run a moment after a paused process resumes.
func (l *Lock) Context() context.Context {
	s := l.session
	s.applyDeadline()
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if l.validity == nil {
		l.validity = newCheckedContext(context.Background(), s.applyDeadline)
	}
	validity := l.validity
	if l.isReleased || s.state != SessionSafe {
		l.endContextLocked()
	}
	return validity
}

// WaitUntilValid returns nil as soon as the lock is valid, with its sequencer unchanged. It returns an
// error once the lock was released, or its session or ctx has ended.
func (l *Lock) WaitUntilValid(ctx context.Context) error {
	s := l.session
	s.mutex.Lock()
	defer s.mutex.Unlock()
	err := s.waitUntilLocked(ctx, func() bool { return l.isReleased || s.ValidFor() > 0 })
	if err == nil && l.isReleased {
		return newStopError(ErrLockReleased)
	}
	return err
}

// Release makes the lock invalid at once and releases it in the cell. If ctx ends first, even before
// the call, the release continues in the background. Later calls return the result of the first release.
func (l *Lock) Release(ctx context.Context) error {
	l.startRemoval(ctx, nil)
	return l.waitForRemoval(ctx)
}

// startRemoval runs removeClaim once, in the background and regardless of the cancellation of ctx.
func (l *Lock) startRemoval(ctx context.Context, unanswered *wire.Request) {
	s := l.session
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if l.isReleased {
		return
	}
	l.isReleased, l.removed = true, make(chan struct{})
	l.endContextLocked()
	s.signalChangeLocked()
	go func() {
		err := l.removeClaim(context.WithoutCancel(ctx), unanswered)
		// After ErrClosed, Client.Abort is about to end the session with that cause.
		if err != nil && !errors.Is(err, ErrStaleSequencer) && !errors.Is(err, ErrClosed) {
			// Renewing the session would keep a lock that nobody can release.
			s.client.endSession(s, fmt.Errorf("%w: it could not release %q: %s", ErrSessionExpired, l.path, err.Error()))
		}
		l.unregister(err)
		close(l.removed)
	}()
}

// waitForRemoval returns the result of the removal that startRemoval started.
func (l *Lock) waitForRemoval(ctx context.Context) error {
	select {
	case <-l.removed:
		return l.removalError
	case <-ctx.Done():
		reply := wire.NewError(wire.Code_OUTCOME_UNKNOWN, "the release of %q continues in the background", l.path)
		return convertFailure(&clientcore.Failure{Outcome: clientcore.Unknown, Reply: reply, Cause: ctx.Err()})
	}
}

// unregister frees the lock's path for the session's next acquire.
func (l *Lock) unregister(removalError error) {
	s := l.session
	s.mutex.Lock()
	defer s.mutex.Unlock()
	l.removalError = removalError
	delete(s.locks, l.path)
	s.signalChangeLocked()
}

func (l *Lock) endContextLocked() {
	switch {
	case l.validity == nil:
	case l.isReleased:
		l.validity.cancel(ErrLockReleased)
	case l.session.Err() != nil:
		l.validity.cancel(l.session.Err())
	default:
		l.validity.cancel(ErrJeopardy)
	}
	l.validity = nil
}
