package state

import (
	"cmp"
	"time"

	"github.com/rookline/lockcell/internal/base/defect"
	"github.com/rookline/lockcell/internal/protocol/wire"
)

// An extension gives the clients time to reconnect after an outage. It is applied at the moment when a cell
// resumes, so it writes one record and not one for each session. Open derives the raised deadlines from those records.

// leaseExtension describes a record of kindExtension.
type leaseExtension struct {
	epoch      uint64
	leaseClock time.Duration
	// outage is the most that a deadline gains. It is 0 in an extension that precedes format 4.
	outage time.Duration
}

// applyExtension needs the extensions since the last renewal of s, in order.
func (s *session) applyExtension(extension leaseExtension) {
	if s.isRevoked || s.deadline <= extension.leaseClock {
		return
	}
	fullDeadline := extension.leaseClock + s.getLease()
	switch {
	case defect.IsEnabled(defect.RestartLeasesAtElection):
		s.deadline = fullDeadline
	case extension.outage != 0:
		gainMs := min(extension.outage, fullDeadline-s.deadline).Milliseconds()
		gainMs = min(gainMs, int64(s.leaseMs-s.extendedMs))
		s.deadline += time.Duration(gainMs) * time.Millisecond
		s.extendedMs += uint16(gainMs)
	case extension.epoch == uint64(s.extensionEpoch):
		s.deadline = max(s.deadline, fullDeadline) // A stored deadline may already include this extension.
	}
}

// getStoredDeadline omits the extensions that Open applies again.
func (s *session) getStoredDeadline() time.Duration {
	if s.isRevoked || s.deadline == 0 {
		return s.deadline
	}
	return s.deadline - time.Duration(s.extendedMs)*time.Millisecond
}

// extendLeases compensates an outage, whose duration is 0 if it is unknown.
func (m *Machine) extendLeases(outage time.Duration) {
	h := &m.header
	extension := leaseExtension{epoch: h.ExtensionCount, leaseClock: h.LeaseClock}
	if m.hasFormat4() {
		extension.outage = cmp.Or(outage, wire.MaxSessionLease)
	}
	oldestEpoch := h.ExtensionCount
	for r := reference(1); r <= m.sessions.newest; r++ {
		s := m.sessions.get(r)
		if s.id != 0 {
			oldestEpoch = min(oldestEpoch, uint64(s.extensionEpoch))
			s.applyExtension(extension)
		}
	}
	for ; h.OldestExtension < oldestEpoch; h.OldestExtension++ {
		m.key = buildNumberKey(m.key, kindExtension, h.OldestExtension)
		m.writes.delete(m.key)
	}
	m.writeExtension(extension)
	h.ExtensionCount++
}

func (m *Machine) writeExtension(extension leaseExtension) {
	m.key = buildNumberKey(m.key, kindExtension, extension.epoch)
	m.value = appendNumbers(m.value[:0], uint64(extension.leaseClock))
	if extension.outage != 0 {
		m.value = appendNumbers(m.value, uint64(extension.outage))
	}
	m.writes.set(m.key, m.value)
}

// loadExtensions applies to each loaded session the extensions that followed its last renewal.
func (l *loader) loadExtensions() error {
	return l.scanKind(kindExtension, func(key, value []byte, _ recordHash) error {
		record := decoder{data: value}
		extension := leaseExtension{epoch: parseKeyNumber(key, 0), leaseClock: time.Duration(record.readNumber())}
		if len(record.data) > 0 {
			extension.outage = time.Duration(record.readNumber())
		}
		for index := range l.sessionIDs {
			s := l.sessions.get(reference(index + 1))
			if uint64(s.extensionEpoch) <= extension.epoch {
				s.applyExtension(extension)
			}
		}
		return record.getError("lease extension")
	})
}
