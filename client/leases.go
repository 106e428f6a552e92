package client

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"time"

	"github.com/rookline/lockcell/internal/clientcore"
	"github.com/rookline/lockcell/internal/protocol/wire"
)

const (
	// maxLeaseTimerDelay bounds how late a lock's context ends after the machine was suspended: Go's
	// timers do not count that time, and leases do.
	maxLeaseTimerDelay = time.Second
)

func (c *Client) createSession(ctx context.Context, options sessionOptions) (*Session, error) {
	nonce := make([]byte, wire.SessionNonceBytes)
	_, _ = rand.Read(nonce) // It never fails.
	cell, sentAt := c.pool.CellContext(), c.readClock()
	response, err := c.execute(ctx, &wire.Request{SessionSecret: c.secret, Operation: &wire.Request_CreateSession{
		CreateSession: &wire.CreateSession{Nonce: nonce, Name: options.name, LeaseMs: convertToMilliseconds(options.lease)},
	}})
	if err != nil {
		return nil, err
	}
	session := &Session{client: c, cell: cell, id: response.GetSession().GetId(), isInternal: options.isInternal}
	session.lifetime, session.endLifetime = context.WithCancelCause(context.Background())
	session.requestScope, session.endRequestScope = context.WithCancelCause(cell)
	session.workLifetime, session.endWork = context.WithCancelCause(session.lifetime)
	lease := time.Duration(response.GetSession().GetLeaseMs()) * time.Millisecond

	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.isClosed {
		return nil, newStopError(ErrClosed)
	}
	session.stopWatchingCell = context.AfterFunc(cell, session.expireIfCellIsReplaced)
	c.sessions[session.id] = session
	now := c.readClock()
	c.applyUpdatesLocked(c.leases.Add(session.id, lease, sentAt, now))
	c.advanceLeasesLocked(now)
	return session, nil
}

func (s *Session) expireIfCellIsReplaced() {
	if errors.Is(context.Cause(s.cell), ErrCellReplaced) {
		s.client.endSession(s, fmt.Errorf("%w: %w", ErrSessionExpired, ErrCellReplaced))
	}
}

// advanceLeases applies the deadlines that have passed and sends the renewals that are due.
func (c *Client) advanceLeases() {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.advanceLeasesLocked(c.readClock())
}

func (c *Client) advanceLeasesLocked(now time.Duration) {
	updates, renewals := c.leases.Advance(now)
	c.applyUpdatesLocked(updates...)
	for _, renewal := range renewals {
		go c.sendRenewal(renewal)
	}
	if wakeTime := c.leases.WakeTime(); wakeTime != clientcore.Never {
		c.leaseTimer.Reset(min(wakeTime-now, maxLeaseTimerDelay))
	}
}

func (c *Client) sendRenewal(renewal clientcore.Renewal) {
	ctx, cancel := context.WithTimeout(context.Background(), renewal.UsefulUntil-renewal.SentAt)
	defer cancel()
	request := renewal.NewRequest()
	request.SessionSecret = c.secret
	response, err := c.send(ctx, request)
	if err != nil {
		// The next renewal is already scheduled, and the deadlines report the consequence.
		return
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	now := c.readClock()
	c.applyUpdatesLocked(c.leases.Acknowledge(renewal, response.GetRenew(), now)...)
	c.advanceLeasesLocked(now)
}

func (c *Client) applyUpdatesLocked(updates ...clientcore.LeaseUpdate) {
	for _, update := range updates {
		session := c.sessions[update.SessionID]
		if update.State == clientcore.Expired {
			c.endSessionLocked(session, ErrSessionExpired)
		} else {
			c.setSessionStateLocked(session, SessionState(update.State), update.Deadline)
		}
	}
}

// endSession stops renewing session and fails its calls with cause. It ignores an ended session.
func (c *Client) endSession(session *Session, cause error) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.endSessionLocked(session, cause)
}

func (c *Client) endSessionLocked(session *Session, cause error) {
	if session.lifetime.Err() != nil {
		return
	}
	session.endLifetime(cause)
	session.endRequestScope(cause)
	session.stopWatchingCell()
	c.leases.Remove(session.id)
	delete(c.sessions, session.id)
	c.setSessionStateLocked(session, getFinalState(cause), session.getDeadline())
}

func (c *Client) setSessionStateLocked(session *Session, state SessionState, deadline time.Duration) {
	previous := session.setState(state, deadline)
	if c.observer != nil {
		c.observer.ObserveSession(SessionEvent{
			SessionID: session.ID(), State: state, Previous: previous,
			IsInternal: session.isInternal, Deadline: deadline, At: c.readClock(),
		})
	}
}
