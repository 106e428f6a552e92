// Package clientcore holds the decisions of the Go client: the connection pool, session lease deadlines,
// request numbers and the classification of outcomes. It takes time and randomness as inputs and has
// no goroutines, locks or I/O, so the simulator runs the same code as the client.
package clientcore

import (
	"math"
	"slices"
	"time"

	"github.com/rookline/lockcell/internal/base/clock"
	"github.com/rookline/lockcell/internal/base/defect"
	"github.com/rookline/lockcell/internal/protocol/wire"
)

// Never is a time later than every clock reading.
const Never = time.Duration(math.MaxInt64)

const renewalsPerLease = 3

// SessionState is the client's view of a session.
type SessionState uint8

const (
	// Safe means that the local deadline has not passed, so the cell cannot have expired the session.
	Safe SessionState = iota + 1
	// Jeopardy means that the local deadline has passed and the session may have expired.
	Jeopardy
	// Expired is final: the cell reported the end of the session, or the grace period ended.
	Expired
)

// LeaseUpdate reports a new state or a new deadline of one session.
type LeaseUpdate struct {
	SessionID uint64
	State     SessionState
	Deadline  time.Duration
}

// Renewal is one RenewSessions message. The caller may send any number of copies of it, none before SentAt.
type Renewal struct {
	Number     uint64
	SessionIDs []uint64
	SentAt     time.Duration
	// UsefulUntil is the time after which an acknowledgement makes no session safe.
	UsefulUntil time.Duration
}

// NewRequest returns the renewal's request.
func (r Renewal) NewRequest() *wire.Request {
	return &wire.Request{Operation: &wire.Request_RenewSessions{
		RenewSessions: &wire.RenewSessions{SessionIds: r.SessionIDs, Number: r.Number, Deferrable: true},
	}}
}

type sessionLease struct {
	LeaseUpdate
	duration time.Duration
	// renewAt is when the next renewal is due, and expireAt when the grace period ends.
	renewAt, expireAt time.Duration
}

func (s *sessionLease) getWakeTime() time.Duration {
	if s.State == Safe {
		return min(s.renewAt, s.Deadline)
	}
	return min(s.renewAt, s.expireAt)
}

// extend applies the acknowledgement, received at now, of a request whose first copy was sent at
// sentAt. The cell started the lease at an unknown time between the two, so only sentAt is safe.
func (s *sessionLease) extend(sentAt, now time.Duration) {
	if defect.IsEnabled(defect.ClientDeadlineFromReceipt) {
		sentAt = now
	}
	s.Deadline = max(s.Deadline, sentAt+clock.SubtractDriftMargin(s.duration))
	s.expireAt = max(s.expireAt, s.Deadline+wire.GracePeriod)
	if now < s.Deadline {
		s.State = Safe
	}
}

// Leases tracks the session leases of one client. All times are readings of one clock that keeps
// running while the process is paused. The zero value is empty.
type Leases struct {
	sessions      []sessionLease
	indexByID     map[uint64]int
	renewalNumber uint64
	wakeTime      time.Duration
}

// Add starts to track a session whose CreateSession was first sent at sentAt and answered at now.
// After a slow answer the session starts in Jeopardy.
func (l *Leases) Add(sessionID uint64, duration, sentAt, now time.Duration) LeaseUpdate {
	session := sessionLease{
		LeaseUpdate: LeaseUpdate{SessionID: sessionID, State: Jeopardy},
		duration:    duration,
		renewAt:     sentAt + duration/renewalsPerLease,
		expireAt:    now + wire.GracePeriod,
	}
	session.extend(sentAt, now)
	l.wakeTime = min(l.WakeTime(), session.getWakeTime())
	if l.indexByID == nil {
		l.indexByID = make(map[uint64]int)
	}
	l.indexByID[sessionID] = len(l.sessions)
	l.sessions = append(l.sessions, session)
	return session.LeaseUpdate
}

// Remove stops tracking and renewing a session. It ignores an unknown sessionID.
func (l *Leases) Remove(sessionID uint64) {
	index, found := l.indexByID[sessionID]
	if !found {
		return
	}
	lastIndex := len(l.sessions) - 1
	l.sessions[index] = l.sessions[lastIndex]
	l.indexByID[l.sessions[index].SessionID] = index
	l.sessions = l.sessions[:lastIndex]
	delete(l.indexByID, sessionID)
}

// IsValid reports whether the client may rely on the locks of the session at now.
func (l *Leases) IsValid(sessionID uint64, now time.Duration) bool {
	index, found := l.indexByID[sessionID]
	return found && now < l.sessions[index].Deadline
}

// WakeTime returns when to call Advance next, or Never.
func (l *Leases) WakeTime() time.Duration {
	if len(l.sessions) == 0 {
		return Never
	}
	return l.wakeTime
}

// Advance returns the state changes up to now and the renewals to send. When one session is due, all
// are renewed together. Renewals are due on schedule even while earlier ones are unanswered.
func (l *Leases) Advance(now time.Duration) (updates []LeaseUpdate, renewals []Renewal) {
	if now < l.WakeTime() {
		return nil, nil
	}
	updates = l.applyDeadlines(now)
	if slices.ContainsFunc(l.sessions, func(session sessionLease) bool { return session.renewAt <= now }) {
		renewals = l.startRenewals(now)
	}
	l.updateWakeTime()
	return updates, renewals
}

// Acknowledge applies the result of renewal, received at now, and returns the changes in order.
func (l *Leases) Acknowledge(renewal Renewal, result *wire.RenewResult, now time.Duration) []LeaseUpdate {
	updates := l.applyDeadlines(now)
	for _, sessionID := range result.GetEndedSessionIds() {
		if index, found := l.indexByID[sessionID]; found {
			updates = append(updates, l.expireSession(index))
		}
	}
	updates = slices.Grow(updates, len(renewal.SessionIDs))
	for _, sessionID := range renewal.SessionIDs {
		index, found := l.indexByID[sessionID]
		if !found {
			continue
		}
		session := &l.sessions[index]
		// After an outage several renewals are answered together. The oldest would end the jeopardy for only
		// a moment, and make the application resume and stop again.
		remaining := renewal.SentAt + clock.SubtractDriftMargin(session.duration) - now
		if session.State == Jeopardy && remaining > 0 && remaining < session.duration/4 {
			session.expireAt = max(session.expireAt, renewal.SentAt+wire.GracePeriod)
			continue
		}
		previous := session.LeaseUpdate
		if session.extend(renewal.SentAt, now); session.LeaseUpdate != previous {
			updates = append(updates, session.LeaseUpdate)
		}
	}
	l.updateWakeTime()
	return updates
}

func (l *Leases) applyDeadlines(now time.Duration) (updates []LeaseUpdate) {
	// The order is descending because expireSession moves the last session to index.
	for index := len(l.sessions) - 1; index >= 0; index-- {
		session := &l.sessions[index]
		if session.State == Safe && now >= session.Deadline {
			session.State = Jeopardy
			updates = append(updates, session.LeaseUpdate)
		}
		if now >= session.expireAt {
			updates = append(updates, l.expireSession(index))
		}
	}
	return updates
}

func (l *Leases) expireSession(index int) LeaseUpdate {
	update := l.sessions[index].LeaseUpdate
	update.State = Expired
	l.Remove(update.SessionID)
	return update
}

func (l *Leases) startRenewals(now time.Duration) (renewals []Renewal) {
	l.renewalNumber++
	for chunk := range slices.Chunk(l.sessions, wire.MaxRenewedSessions) {
		renewal := Renewal{Number: l.renewalNumber, SessionIDs: make([]uint64, len(chunk)), SentAt: now}
		for index := range chunk {
			session := &chunk[index]
			session.renewAt = now + session.duration/renewalsPerLease
			renewal.SessionIDs[index] = session.SessionID
			renewal.UsefulUntil = max(renewal.UsefulUntil, now+session.duration)
		}
		renewals = append(renewals, renewal)
	}
	return renewals
}

func (l *Leases) updateWakeTime() {
	l.wakeTime = Never
	for index := range l.sessions {
		l.wakeTime = min(l.wakeTime, l.sessions[index].getWakeTime())
	}
}
