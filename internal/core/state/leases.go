package state

import (
	"time"

	"github.com/rookline/lockcell/internal/base/defect"
	"github.com/rookline/lockcell/internal/protocol/logwire"
	"github.com/rookline/lockcell/internal/protocol/wire"
)

// getExpiryClock returns the time with which session deadlines are compared.
func (m *Machine) getExpiryClock() time.Duration {
	if defect.IsEnabled(defect.ExpireEarly) {
		return m.header.LeaseClock + m.header.LongestLease/3
	}
	return m.header.LeaseClock
}

// isAlive is false from the deadline on, even while the session waits for its removal.
func (m *Machine) isAlive(s *session) bool { return m.getExpiryClock() < s.deadline }

func (m *Machine) startLease(s *session) {
	s.deadline, s.extensionEpoch = m.header.LeaseClock+s.getLease(), uint32(m.header.ExtensionCount)
	s.extendedMs = 0
}

func (m *Machine) writeSessionLease(s *session) { m.writes.set(m.encodeSessionLease(s)) }

// encodeSessionLease returns m.key and m.value.
func (m *Machine) encodeSessionLease(s *session) (key, value []byte) {
	m.key = buildNumberKey(m.key, kindSessionLease, s.id)
	m.value = appendNumbers(m.value[:0], uint64(s.getStoredDeadline()), s.renewalNumber, uint64(s.extensionEpoch),
		uint64(s.ephemeralFileCount), encodeBool(s.isRevoked))
	return m.key, m.value
}

func (s *session) decodeLease(value []byte) error {
	record := decoder{data: value}
	s.deadline, s.renewalNumber, s.extensionEpoch = time.Duration(record.readNumber()), record.readNumber(), uint32(record.readNumber())
	s.ephemeralFileCount, s.isRevoked = uint16(record.readNumber()), record.readNumber() != 0
	return record.getError("session lease")
}

func (m *Machine) renewSessions(request *wire.RenewSessions, caller *logwire.Caller) *wire.Error {
	m.references = m.references[:0]
	var deniedIDs []uint64
	for _, id := range request.SessionIds {
		found, s := m.sessions.find(id)
		switch {
		case s == nil || !m.isAlive(s) || s.isRevoked:
			found = none
		case !m.sessions.isOwner(s, caller):
			return newNotOwnerError(id, caller)
		case !s.acceptsSecret(m.secret):
			found, deniedIDs = none, append(deniedIDs, id)
		}
		m.references = append(m.references, found)
	}
	result := m.reply.setRenewal()
	result.DeniedSessionIds = deniedIDs
	for index, found := range m.references {
		if found == none {
			result.EndedSessionIds = append(result.EndedSessionIds, request.SessionIds[index])
			continue
		}
		s := m.sessions.get(found)
		if result.LeaseMs == 0 || uint32(s.leaseMs) < result.LeaseMs {
			result.LeaseMs = uint32(s.leaseMs)
		}
		if request.Number == 0 || request.Number > s.renewalNumber {
			s.renewalNumber = max(s.renewalNumber, request.Number)
			m.startLease(s)
			m.recordRenewal(s)
		}
	}
	return nil
}

func (m *Machine) findDueSession() reference {
	return m.sessions.timers.findDue(m.getExpiryClock(), m.sessions.refreshTimer)
}
