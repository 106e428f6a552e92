package sessions

import (
	"time"

	"github.com/rookline/lockcell/internal/core/state/codec"
	"github.com/rookline/lockcell/internal/core/state/slab"
)

// A renewal does not rewrite the record of KindSessionLease, which would give the store one key to flush and
// compact for each session. All renewals of an entry share one record of KindRenewals instead, which is deleted
// once it is no session's latest.

// renewalRecord describes a record of KindRenewals.
type renewalRecord struct {
	logIndex       uint64
	hash           codec.RecordHash
	referenceCount uint32
}

type renewalLog struct {
	slab.Slab[renewalRecord]
	// current, unless it is slab.None, is the record of the current entry, which holds a reference to it.
	current slab.Reference
	// value has the lease clock and the extension epoch, and then each session's ID and renewal number. The ID is
	// relative to the newest one, which precedes them.
	value []byte
	// newestSessionID is Header.SessionID at the start of value.
	newestSessionID uint64
}

// recordRenewal stores the lease that s has just started.
func (t *Table) recordRenewal(s *Session) {
	log := &t.renewals
	if !t.tx.HasFormat3() {
		t.writeSessionLease(s)
		return
	}
	if log.current == slab.None {
		log.current, log.newestSessionID = log.insert(t.tx.Header.Index, codec.AbsentRecord), t.tx.Header.SessionID
		log.value = codec.AppendNumbers(log.value[:0], uint64(t.tx.Header.LeaseClock), uint64(s.extensionEpoch),
			log.newestSessionID)
	}
	log.value = codec.AppendNumbers(log.value, log.newestSessionID-s.ID, s.renewalNumber)
	log.Get(log.current).referenceCount++
	t.releaseRenewalRecord(s.latestRenewal)
	s.latestRenewal = log.current
}

// insert returns a record with one reference.
func (l *renewalLog) insert(logIndex uint64, hash codec.RecordHash) slab.Reference {
	inserted, record := l.Allocate()
	*record = renewalRecord{logIndex, hash, 1}
	return inserted
}

// FlushRenewals ends an entry.
func (t *Table) FlushRenewals() {
	if log := &t.renewals; log.current != slab.None {
		t.key = codec.BuildNumberKey(t.key, codec.KindRenewals, t.tx.Header.Index)
		log.Get(log.current).hash = t.tx.Writes.Replace(t.key, log.value, codec.AbsentRecord)
		t.releaseRenewalRecord(log.current)
		log.current = slab.None
	}
}

// releaseRenewalRecord accepts slab.None.
func (t *Table) releaseRenewalRecord(r slab.Reference) {
	if r == slab.None {
		return
	}
	record := t.renewals.Get(r)
	record.referenceCount--
	if record.referenceCount == 0 {
		t.key = codec.BuildNumberKey(t.key, codec.KindRenewals, record.logIndex)
		t.tx.Writes.Remove(t.key, record.hash)
		t.renewals.Release(r)
	}
}

// loadRenewals raises the loaded leases. Their fields never fall while a session lives, so the order of a
// renewal and a record of KindSessionLease does not matter.
func (l *Loader) loadRenewals() error {
	return l.tx.ScanKind(codec.KindRenewals, func(key, value []byte, hash codec.RecordHash) error {
		loaded, record := l.renewals.insert(codec.ParseKeyNumber(key, 0), hash), codec.NewDecoder(value)
		renewedAt, epoch, newestID := time.Duration(record.ReadNumber()), uint32(record.ReadNumber()),
			record.ReadNumber()
		for record.HasMore() {
			id, number := newestID-record.ReadNumber(), record.ReadNumber()
			_, s := l.Find(id)
			if s == nil {
				continue
			}
			if s.latestRenewal != slab.None {
				l.renewals.Get(s.latestRenewal).referenceCount--
			}
			l.renewals.Get(loaded).referenceCount++
			s.latestRenewal, s.renewalNumber, s.extensionEpoch = loaded, max(s.renewalNumber, number),
				max(s.extensionEpoch, epoch)
			if s.endCause == 0 {
				s.Deadline = max(s.Deadline, renewedAt+s.GetLease())
			}
		}
		l.renewals.Get(loaded).referenceCount--
		return record.GetError("renewal record")
	})
}
