package client

import (
	"context"
	"errors"
	"sync"
	"sync/atomic"
	"time"

	"github.com/rookline/lockcell/internal/clientcore"
	"github.com/rookline/lockcell/internal/protocol/wire"
)

// SessionState is what the client knows about a session.
type SessionState uint8

const (
	// SessionSafe means that the local lease deadline has not passed, so the session's locks are valid.
	SessionSafe = SessionState(clientcore.Safe)
	// SessionJeopardy means that the deadline has passed and the locks may belong to another session.
	// A renewal within the 45 s grace period makes the session safe again, with the same sequencers.
	SessionJeopardy = SessionState(clientcore.Jeopardy)
	// SessionExpired is final: the cell ended the session, or the grace period passed.
	SessionExpired = SessionState(clientcore.Expired)
	// SessionClosed is final: the application closed the session or its client.
	SessionClosed = SessionExpired + 1
)

func (s SessionState) String() string {
	return [...]string{"new", "safe", "jeopardy", "expired", "closed"}[s]
}

func getFinalState(cause error) SessionState {
	if errors.Is(cause, ErrSessionExpired) {
		return SessionExpired
	}
	return SessionClosed
}

// SessionOption configures NewSession.
type SessionOption func(*sessionOptions)

type sessionOptions struct {
	name       string
	lease      time.Duration
	isInternal bool
}

// WithName sets the name that operators see beside the session's locks. The default is Config.Name.
func WithName(name string) SessionOption {
	return func(options *sessionOptions) { options.name = name }
}

// WithLease sets how long the session outlives its last renewal, from 1 s to 1 minute. The default is 12 s.
func WithLease(lease time.Duration) SessionOption {
	return func(options *sessionOptions) { options.lease = lease }
}

// Session owns locks and ephemeral files. The client renews it in the background until it is closed
// or expires. It is safe for concurrent use.
//
// Every method that reports validity reads the clock, so its answer is right immediately after the
// process was paused.
type Session struct {
	client     *Client
	id         uint64
	isInternal bool
	// cell ends when the cell that created the session is replaced.
	cell             context.Context
	stopWatchingCell func() bool
	// lifetime ends, with Client.mutex held, when the session reaches a final state.
	lifetime    context.Context
	endLifetime context.CancelCauseFunc
	// requestScope ends with lifetime, or earlier with cell, so that no request reaches the next cell.
	requestScope    context.Context
	endRequestScope context.CancelCauseFunc
	// workLifetime ends with lifetime, or earlier when Close begins. It ends the work of RunWhileValid.
	workLifetime context.Context
	endWork      context.CancelCauseFunc
	// deadline is the local lease deadline on Client.readClock. It changes with mutex held.
	deadline atomic.Int64

	// mutex guards the fields below and the mutable fields of the session's locks.
	mutex sync.Mutex
	state SessionState
	// changed is closed when the state or a lock changes, or the request window has capacity again. It is
	// nil while nobody waits.
	changed chan struct{}
	numbers clientcore.RequestNumbers
	// acquireCount counts the acquires among the outstanding numbers.
	acquireCount int
	// locks holds each lock by path from the start of its acquire until the cell has removed it.
	locks map[string]*Lock
	// workCount is the number of running calls of RunWhileValid's work.
	workCount int
}

// NewSession creates a session.
func (c *Client) NewSession(ctx context.Context, options ...SessionOption) (*Session, error) {
	selected := sessionOptions{name: c.name}
	for _, option := range options {
		option(&selected)
	}
	return c.createSession(ctx, selected)
}

// ID returns the session's cell-wide ID.
func (s *Session) ID() SessionID { return SessionID(s.id) }

// Secret returns the secret with which another program, such as a client of the HTTP API, can act as
// this session and as every other session of the same Client. Without it, that program can only revoke them.
func (s *Session) Secret() string { return string(s.client.secret) }

// State returns the session's current state.
func (s *Session) State() SessionState {
	s.applyDeadline()
	if s.lifetime.Err() == nil {
		s.expireIfCellIsReplaced()
	}
	if cause := s.Err(); cause != nil {
		return getFinalState(cause) // The lifetime ends before state is set.
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.state
}

// ValidFor returns how long the session's locks stay valid without another renewal, or 0 if they are
// not valid.
func (s *Session) ValidFor() time.Duration {
	remaining := s.getDeadline() - s.client.readClock()
	if remaining < 0 || s.lifetime.Err() != nil || s.cell.Err() != nil {
		return 0
	}
	return remaining
}

// WaitUntilValid returns nil as soon as the session is safe, or an error once it has ended or ctx has.
func (s *Session) WaitUntilValid(ctx context.Context) error {
	if s.ValidFor() > 0 {
		return nil
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.waitUntilLocked(ctx, func() bool { return s.ValidFor() > 0 })
}

// Done returns a channel that is closed when the session has expired or was closed. Jeopardy does not close it.
func (s *Session) Done() <-chan struct{} { return s.lifetime.Done() }

// Err returns nil until Done is closed, and then [ErrSessionExpired], [ErrSessionClosed] or [ErrClosed].
func (s *Session) Err() error { return context.Cause(s.lifetime) }

// Close ends the session, which releases its locks and deletes its ephemeral files. If it returns an
// error, the cell does that when the lease expires. Closing an ended session succeeds.
//
// Close first ends the context of all work under [Lock.RunWhileValid], and keeps the locks until that
// work has returned. The work itself must therefore not wait for Close.
func (s *Session) Close(ctx context.Context) error {
	s.endWork(ErrSessionClosed)
	workError := s.waitForWork(ctx)
	// The locks must be invalid here before the cell can grant them to another session.
	s.client.endSession(s, ErrSessionClosed)
	if workError != nil {
		return workError
	}
	request := &wire.Request{SessionSecret: s.client.secret, Operation: &wire.Request_CloseSession{CloseSession: &wire.CloseSession{SessionId: s.id}}}
	_, failure := s.client.pool.Execute(ctx, s.cell, request)
	if err := convertFailure(failure); !errors.Is(err, ErrSessionExpired) && !errors.Is(err, ErrCellReplaced) {
		return err
	}
	return nil
}

func (s *Session) getDeadline() time.Duration { return time.Duration(s.deadline.Load()) }

// applyDeadline changes the state now if the deadline has passed, without waiting for the lease timer.
func (s *Session) applyDeadline() {
	if s.lifetime.Err() == nil && s.client.readClock() >= s.getDeadline() {
		s.client.advanceLeases()
	}
}

// setState returns the previous state. The caller holds Client.mutex.
func (s *Session) setState(state SessionState, deadline time.Duration) SessionState {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.deadline.Store(int64(deadline))
	previous := s.state
	s.state = state
	if state != SessionSafe {
		for _, lock := range s.locks {
			lock.endContextLocked()
		}
	}
	s.signalChangeLocked()
	return previous
}

func (s *Session) signalChangeLocked() {
	if s.changed != nil {
		close(s.changed)
		s.changed = nil
	}
}

// waitUntilLocked waits, with the mutex released, until isSatisfied returns true. It returns an error
// if the session or ctx ends first.
func (s *Session) waitUntilLocked(ctx context.Context, isSatisfied func() bool) error {
	for contextError := error(nil); ; contextError = s.waitForChangeLocked(ctx) {
		switch {
		case s.lifetime.Err() != nil:
			return newStopError(s.Err())
		case isSatisfied():
			return nil
		case contextError != nil:
			return newStopError(contextError)
		}
	}
}

// waitForChangeLocked waits, with the mutex released, for signalChangeLocked or the end of ctx.
func (s *Session) waitForChangeLocked(ctx context.Context) error {
	if s.changed == nil {
		s.changed = make(chan struct{})
	}
	changed := s.changed
	// The methods of ctx run without the mutex, which the context of a Lock may acquire.
	s.mutex.Unlock()
	defer s.mutex.Lock()
	select {
	case <-changed:
		return nil
	case <-ctx.Done():
		return ctx.Err()
	}
}
