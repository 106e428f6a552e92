package state

import "time"

// A renewal does not rewrite the record of kindSessionLease, which would give the store one key to flush and
// compact for each session. All renewals of an entry share one record of kindRenewals instead, which is deleted
// once it is no session's latest.

// renewalRecord describes a record of kindRenewals.
type renewalRecord struct {
	logIndex       uint64
	hash           recordHash
	referenceCount uint32
}

type renewalLog struct {
	slab[renewalRecord]
	// current, unless it is none, is the record of the current entry, which holds a reference to it.
	current reference
	// value has the lease clock and the extension epoch, and then each session's ID and renewal number. The ID is
	// relative to the newest one, which precedes them.
	value []byte
	// newestSessionID is header.SessionID at the start of value.
	newestSessionID uint64
}

// recordRenewal stores the lease that s has just started.
func (m *Machine) recordRenewal(s *session) {
	log := &m.renewals
	if m.header.Format == oldestFormatVersion {
		m.writeSessionLease(s)
		return
	}
	if log.current == none {
		log.current, log.newestSessionID = log.insert(m.header.Index, absentRecord), m.header.SessionID
		log.value = appendNumbers(log.value[:0], uint64(m.header.LeaseClock), uint64(s.extensionEpoch), log.newestSessionID)
	}
	log.value = appendNumbers(log.value, log.newestSessionID-s.id, s.renewalNumber)
	log.get(log.current).referenceCount++
	m.releaseRenewalRecord(s.latestRenewal)
	s.latestRenewal = log.current
}

// insert returns a record with one reference.
func (l *renewalLog) insert(logIndex uint64, hash recordHash) reference {
	inserted, record := l.allocate()
	*record = renewalRecord{logIndex, hash, 1}
	return inserted
}

// flushRenewals ends an entry.
func (m *Machine) flushRenewals() {
	if log := &m.renewals; log.current != none {
		m.key = buildNumberKey(m.key, kindRenewals, m.header.Index)
		log.get(log.current).hash = m.writes.replace(m.key, log.value, absentRecord)
		m.releaseRenewalRecord(log.current)
		log.current = none
	}
}

// releaseRenewalRecord accepts none.
func (m *Machine) releaseRenewalRecord(r reference) {
	if r == none {
		return
	}
	record := m.renewals.get(r)
	if record.referenceCount--; record.referenceCount == 0 {
		m.key = buildNumberKey(m.key, kindRenewals, record.logIndex)
		m.writes.remove(m.key, record.hash)
		m.renewals.release(r)
	}
}

// loadRenewals raises the loaded leases. Their fields never fall while a session lives, so the order of a
// renewal and a record of kindSessionLease does not matter.
func (l *loader) loadRenewals() error {
	return l.scanKind(kindRenewals, func(key, value []byte, hash recordHash) error {
		loaded, record := l.renewals.insert(parseKeyNumber(key, 0), hash), decoder{data: value}
		renewedAt, epoch, newestID := time.Duration(record.readNumber()), uint32(record.readNumber()), record.readNumber()
		for len(record.data) > 0 {
			id, number := newestID-record.readNumber(), record.readNumber()
			_, s := l.sessions.find(id)
			if s == nil {
				continue
			}
			if s.latestRenewal != none {
				l.renewals.get(s.latestRenewal).referenceCount--
			}
			l.renewals.get(loaded).referenceCount++
			s.latestRenewal, s.renewalNumber, s.extensionEpoch = loaded, max(s.renewalNumber, number), max(s.extensionEpoch, epoch)
			if s.endCause == 0 {
				s.deadline = max(s.deadline, renewedAt+s.getLease())
			}
		}
		l.renewals.get(loaded).referenceCount--
		return record.getError("renewal record")
	})
}
