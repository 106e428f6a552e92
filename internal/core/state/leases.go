package state

import (
	"time"

	"github.com/rookline/lockcell/internal/base/defect"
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
}

func (m *Machine) writeSessionLease(s *session) { m.writes.set(m.encodeSessionLease(s)) }

// encodeSessionLease returns m.key and m.value.
func (m *Machine) encodeSessionLease(s *session) (key, value []byte) {
	m.key = buildNumberKey(m.key, kindSessionLease, s.id)
	m.value = appendNumbers(m.value[:0], uint64(s.deadline), s.renewalNumber, uint64(s.extensionEpoch),
		uint64(s.ephemeralFileCount), encodeBool(s.isRevoked))
	return m.key, m.value
}

func (s *session) decodeLease(value []byte) error {
	record := decoder{data: value}
	s.deadline, s.renewalNumber, s.extensionEpoch = time.Duration(record.readNumber()), record.readNumber(), uint32(record.readNumber())
	s.ephemeralFileCount, s.isRevoked = uint16(record.readNumber()), record.readNumber() != 0
	return record.getError("session lease")
}

func (m *Machine) renewSessions(request *wire.RenewSessions, caller *wire.Caller) *wire.Error {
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
		if result.LeaseMs == 0 || s.leaseMs < result.LeaseMs {
			result.LeaseMs = s.leaseMs
		}
		if request.Number == 0 || request.Number > s.renewalNumber {
			s.renewalNumber = max(s.renewalNumber, request.Number)
			m.startLease(s)
			m.recordRenewal(s)
		}
	}
	return nil
}

// applyExtension raises the deadline for the extension that occurred when the lease clock was now.
// Applying it twice changes nothing.
func (s *session) applyExtension(now time.Duration) {
	if !s.isRevoked && now < s.deadline {
		s.deadline = max(s.deadline, now+s.getLease())
	}
}

// extendLeases runs at the moment when a cell resumes, so it writes one record and not one per
// session. Open derives the raised deadlines from that record.
func (m *Machine) extendLeases() {
	h := &m.header
	oldestEpoch := h.ExtensionCount
	for r := reference(1); r <= m.sessions.newest; r++ {
		if s := m.sessions.get(r); s.id != 0 {
			oldestEpoch = min(oldestEpoch, uint64(s.extensionEpoch))
			if uint64(s.extensionEpoch) == h.ExtensionCount || defect.IsEnabled(defect.RestartLeasesAtElection) {
				s.applyExtension(h.LeaseClock)
			}
		}
	}
	for ; h.OldestExtension < oldestEpoch; h.OldestExtension++ {
		m.key = buildNumberKey(m.key, kindExtension, h.OldestExtension)
		m.writes.delete(m.key)
	}
	m.key, m.value = buildNumberKey(m.key, kindExtension, h.ExtensionCount), appendNumbers(m.value[:0], uint64(h.LeaseClock))
	m.writes.set(m.key, m.value)
	h.ExtensionCount++
}

// replayExtensions applies to a loaded session the extension, if any, that followed its last renewal.
func (s *session) replayExtensions(clockByEpoch map[uint64]time.Duration) {
	for epoch := s.extensionEpoch; epoch == s.extensionEpoch || defect.IsEnabled(defect.RestartLeasesAtElection); epoch++ {
		now, hasOccurred := clockByEpoch[uint64(epoch)]
		if !hasOccurred {
			return
		}
		s.applyExtension(now)
	}
}

func (m *Machine) findDueSession() reference {
	return m.sessions.timers.findDue(m.getExpiryClock(), m.sessions.refreshTimer)
}
