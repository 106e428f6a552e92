package sim

import (
	"slices"
	"time"

	"github.com/rookline/lockcell/internal/wire"
)

// sessionRecord describes a live session and the request that last started its lease.
type sessionRecord struct {
	id, renewalNumber uint64
	lease             time.Duration
	// requestedAt is the true time of the request's invocation, and renewedAt the lease clock of its entry.
	requestedAt, renewedAt time.Duration
}

// findSession returns nil if the session has ended in the committed log.
func (m *model) findSession(id uint64) *sessionRecord {
	if index := slices.IndexFunc(m.sessions, func(session *sessionRecord) bool { return session.id == id }); index >= 0 {
		return m.sessions[index]
	}
	return nil
}

func (m *model) applyLeaseRequest(op *operation, response *wire.Response, leaseClock time.Duration) {
	if created := response.GetSession(); created != nil {
		m.sessions = append(m.sessions, &sessionRecord{
			id: created.Id, lease: time.Duration(created.LeaseMs) * time.Millisecond, requestedAt: op.invokedAt, renewedAt: leaseClock,
		})
	}
	renewal := op.request.GetRenewSessions()
	for _, id := range renewal.GetSessionIds() {
		if slices.Contains(response.GetRenew().EndedSessionIds, id) {
			continue
		}
		if session := m.findSession(id); session == nil {
			m.simulation.failf("ended session renewed", "%v", op.request)
		} else if renewal.Number > session.renewalNumber {
			session.renewalNumber, session.requestedAt, session.renewedAt = renewal.Number, op.invokedAt, leaseClock
		}
	}
}

// checkExpirations checks that a session lasts one lease of true time, and at most two on the lease
// clock: its own and one extension.
func (m *model) checkExpirations(leaseClock time.Duration) {
	s := m.simulation
	if s.log.reference.Usage().SessionCount != uint64(len(m.sessions)) {
		m.sessions = slices.DeleteFunc(m.sessions, m.checkSessionEnd)
	}
	for _, session := range m.sessions {
		if age := leaseClock - session.renewedAt; age > 2*session.lease {
			s.failf("late expiry", "session %d with a lease of %v is alive %v after its last renewal", session.id, session.lease, age)
		}
	}
}

func (m *model) checkSessionEnd(session *sessionRecord) (hasEnded bool) {
	s := m.simulation
	request := &wire.Request{Operation: &wire.Request_GetSession{GetSession: &wire.GetSession{SessionId: session.id}}}
	if s.log.reference.Read(request, nil).Error == nil {
		return false
	}
	if slices.ContainsFunc(m.operations, func(op *operation) bool {
		return op.execution != nil && op.request.GetCloseSession().GetSessionId() == session.id
	}) {
		return true
	}
	s.countState("expired a session")
	s.tracef("check", "session %d expired", session.id)
	if age := s.now - session.requestedAt; age < session.lease {
		s.failf("early expiry", "session %d with a lease of %v expired %v after its last renewal was sent", session.id, session.lease, age)
	}
	for _, c := range s.clients {
		if c.isValid(session.id) {
			s.failf("ended session considered valid", "%s relies on session %d at its expiry", c.name, session.id)
		}
	}
	return true
}

// checkValidity is called whenever a client gains a lock or a later deadline.
func (m *model) checkValidity(c *client) {
	s := m.simulation
	if c.session == nil || !c.isValid(c.session.id) {
		return
	}
	if m.findSession(c.session.id) == nil {
		s.failf("ended session considered valid", "%s relies on session %d after its expiry", c.name, c.session.id)
	}
	// A lock has one current grant, so two clients cannot both pass this check while they rely on it.
	for index, lock := range c.session.locks {
		if current := m.findVersion(lockPaths[index], m.revision).sequencer; lock.isHeld && lock.sequencer != current {
			s.failf("two lock holders", "%s relies on sequencer %d of %s; the current one is %d", c.name, lock.sequencer, lockPaths[index], current)
		}
	}
}
