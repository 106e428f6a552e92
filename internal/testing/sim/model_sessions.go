package sim

import (
	"bytes"
	"slices"
	"time"

	"github.com/rookline/lockcell/internal/protocol/logwire"
	"github.com/rookline/lockcell/internal/protocol/wire"
)

// sessionRecord describes a live session and the request that last started its lease.
type sessionRecord struct {
	id, renewalNumber uint64
	creation          *operation
	lease             time.Duration
	// requestedAt is the true time of the request's invocation. deadline is on the lease clock.
	requestedAt, deadline time.Duration
	// extension is what outages have added to the deadline since that request.
	extension time.Duration
	isRevoked bool
}

// findSession returns nil if the session has ended in the committed log.
func (ms *modelState) findSession(id uint64) *sessionRecord {
	if index := slices.IndexFunc(ms.sessions, func(session *sessionRecord) bool { return session.id == id }); index >= 0 {
		return ms.sessions[index]
	}
	return nil
}

func (r *sessionRecord) isOwnedBy(caller *logwire.Caller) bool {
	return caller == nil || caller.Principal == r.creation.caller.GetPrincipal()
}

func (r *sessionRecord) acceptsSecret(secret []byte) bool {
	expected := r.creation.request.SessionSecret
	return expected == nil || bytes.Equal(secret, expected)
}

// checkSessionUse returns nil if op may act for the session with id.
func (ms *modelState) checkSessionUse(id uint64, op *operation) (rejection *wire.Response) {
	switch session := ms.findSession(id); {
	case session == nil:
		return newRejection(wire.Code_SESSION_EXPIRED)
	case !session.isOwnedBy(op.caller), op.request.Class() == wire.ClassMutation && !session.acceptsSecret(op.request.SessionSecret):
		return newRejection(wire.Code_PERMISSION_DENIED)
	default:
		return nil
	}
}

func (m *model) startLease(session *sessionRecord, op *operation) {
	session.requestedAt, session.deadline, session.extension = op.invokedAt, m.leaseClock+session.lease, 0
}

// createSession keeps the latest session of c's nonce in c.storedResult.
func (m *model) createSession(c *command, request *wire.CreateSession) *wire.Response {
	switch previousID := c.storedResult.GetSession().GetId(); {
	case m.findSession(previousID) != nil:
		return &wire.Response{Result: c.storedResult.Result}
	case previousID != 0 && c.actual.Error != nil: // The cell has not yet removed that session.
		return newRejection(wire.Code_SESSION_EXPIRED)
	}
	m.lastSessionID = max(c.actual.GetSession().GetId(), m.lastSessionID+1)
	session := &sessionRecord{id: m.lastSessionID, creation: c.operation, lease: time.Duration(request.LeaseMs) * time.Millisecond}
	m.startLease(session, c.operation)
	m.sessions = append(m.sessions, session)
	c.storedResult = &wire.Response{Result: &wire.Response_Session{Session: &wire.SessionInfo{Id: session.id, LeaseMs: request.LeaseMs}}}
	return c.storedResult
}

func (m *model) renewSessions(c *command, request *wire.RenewSessions) *wire.Response {
	result := &wire.RenewResult{}
	for _, id := range request.SessionIds {
		session := m.findSession(id)
		if session == nil || session.isRevoked {
			result.EndedSessionIds = append(result.EndedSessionIds, id)
			continue
		}
		if !session.isOwnedBy(c.caller) {
			return newRejection(wire.Code_PERMISSION_DENIED)
		}
		if !session.acceptsSecret(c.request.SessionSecret) {
			result.EndedSessionIds, result.DeniedSessionIds = append(result.EndedSessionIds, id), append(result.DeniedSessionIds, id)
			continue
		}
		if leaseMs := uint32(session.lease.Milliseconds()); result.LeaseMs == 0 || leaseMs < result.LeaseMs {
			result.LeaseMs = leaseMs
		}
		if request.Number > session.renewalNumber {
			session.renewalNumber = request.Number
			m.startLease(session, c.operation)
		}
	}
	return &wire.Response{Result: &wire.Response_Renew{Renew: result}}
}

func (m *model) closeSession(c *command, id uint64) *wire.Response {
	if rejection := m.checkSessionUse(id, c.operation); rejection != nil {
		return rejection
	}
	m.endSession(id, wire.Event_SESSION_CLOSED)
	return &wire.Response{}
}

func (m *model) revokeSession(id uint64) *wire.Response {
	session := m.findSession(id)
	if session == nil {
		return newRejection(wire.Code_SESSION_EXPIRED)
	}
	session.isRevoked = true
	return &wire.Response{}
}

func (m *model) endSession(id uint64, cause wire.Event_Cause) {
	m.sessions = slices.DeleteFunc(m.sessions, func(session *sessionRecord) bool { return session.id == id })
	m.endCauseBySession[id] = cause
}

// advanceLeaseClock gives a session at most two leases on the lease clock: its own and one of extensions.
func (m *model) advanceLeaseClock(body *logwire.Entry) {
	previousClock := m.leaseClock
	m.leaseClock += time.Duration(body.GetClockAdvanceNs())
	for _, session := range slices.Clone(m.sessions) {
		if body.GetExtendLeases() && !session.isRevoked {
			gain := min(previousClock+session.lease-session.deadline, session.lease-session.extension).Truncate(time.Millisecond)
			if body.OutageMs != 0 {
				gain = min(gain, time.Duration(body.OutageMs)*time.Millisecond)
			}
			session.deadline += gain
			session.extension += gain
		}
		if session.deadline <= m.leaseClock {
			m.expireSession(session)
		}
	}
}

// expireSession checks that session has lasted one lease of true time.
func (m *model) expireSession(session *sessionRecord) {
	s, cause := m.simulation, wire.Event_SESSION_EXPIRED
	if session.isRevoked {
		cause = wire.Event_SESSION_REVOKED
	}
	m.endSession(session.id, cause)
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
	// The model's holders are compatible, so two clients cannot both pass this check with conflicting grants.
	for index, lock := range c.session.locks {
		_, claim := m.locks[lockPaths[index]].findClaim(c.session.id)
		if lock.isHeld && lock.sequencer != claim.sequencer && !slices.Contains(m.cancelledSequencers, lock.sequencer) {
			s.failf("two lock holders", "%s relies on sequencer %d of %s, which is not a current grant", c.name, lock.sequencer, lockPaths[index])
		}
	}
}
