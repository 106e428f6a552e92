package sessions

import (
	"cmp"
	"time"

	"github.com/rookline/lockcell/internal/base/defect"
	"github.com/rookline/lockcell/internal/core/state/codec"
	"github.com/rookline/lockcell/internal/core/state/slab"
	"github.com/rookline/lockcell/internal/protocol/wire"
)

// An extension gives the clients time to reconnect after an outage. It is applied at the moment when a cell
// resumes, so it writes one record and not one for each session. Open derives the raised deadlines from those records.

// leaseExtension describes a record of KindExtension.
type leaseExtension struct {
	epoch      uint64
	leaseClock time.Duration
	// outage is the most that a deadline gains. It is 0 in an extension that precedes format 4.
	outage time.Duration
}

// applyExtension needs the extensions since the last renewal of s, in order.
func (s *Session) applyExtension(extension leaseExtension) {
	if s.IsRevoked || s.Deadline <= extension.leaseClock {
		return
	}
	fullDeadline := extension.leaseClock + s.GetLease()
	switch {
	case defect.IsEnabled(defect.RestartLeasesAtElection):
		s.Deadline = fullDeadline
	case extension.outage != 0:
		gainMs := min(extension.outage, fullDeadline-s.Deadline).Milliseconds()
		gainMs = min(gainMs, int64(s.leaseMs-s.extendedMs))
		s.Deadline += time.Duration(gainMs) * time.Millisecond
		s.extendedMs += uint16(gainMs)
	case extension.epoch == uint64(s.extensionEpoch):
		s.Deadline = max(s.Deadline, fullDeadline) // A stored deadline may already include this extension.
	}
}

// getStoredDeadline omits the extensions that Open applies again.
func (s *Session) getStoredDeadline() time.Duration {
	if s.IsRevoked || s.Deadline == 0 {
		return s.Deadline
	}
	return s.Deadline - time.Duration(s.extendedMs)*time.Millisecond
}

// ExtendLeases compensates an outage, whose duration is 0 if it is unknown.
func (t *Table) ExtendLeases(outage time.Duration) {
	h := &t.tx.Header
	extension := leaseExtension{epoch: h.ExtensionCount, leaseClock: h.LeaseClock}
	if t.tx.HasFormat4() {
		extension.outage = cmp.Or(outage, wire.MaxSessionLease)
	}
	oldestEpoch := h.ExtensionCount
	for _, s := range t.IterateAll() {
		oldestEpoch = min(oldestEpoch, uint64(s.extensionEpoch))
		s.applyExtension(extension)
	}
	for ; h.OldestExtension < oldestEpoch; h.OldestExtension++ {
		t.key = codec.BuildNumberKey(t.key, codec.KindExtension, h.OldestExtension)
		t.tx.Writes.Delete(t.key)
	}
	t.writeExtension(extension)
	h.ExtensionCount++
}

func (t *Table) writeExtension(extension leaseExtension) {
	t.key = codec.BuildNumberKey(t.key, codec.KindExtension, extension.epoch)
	t.value = codec.AppendNumbers(t.value[:0], uint64(extension.leaseClock))
	if extension.outage != 0 {
		t.value = codec.AppendNumbers(t.value, uint64(extension.outage))
	}
	t.tx.Writes.Set(t.key, t.value)
}

// loadExtensions applies to each loaded session the extensions that followed its last renewal.
func (l *Loader) loadExtensions() error {
	return l.tx.ScanKind(codec.KindExtension, func(key, value []byte, _ codec.RecordHash) error {
		record := codec.NewDecoder(value)
		extension := leaseExtension{epoch: codec.ParseKeyNumber(key, 0), leaseClock: time.Duration(record.ReadNumber())}
		if record.HasMore() {
			extension.outage = time.Duration(record.ReadNumber())
		}
		for index := range l.sessionIDs {
			s := l.Get(slab.Reference(index + 1))
			if uint64(s.extensionEpoch) <= extension.epoch {
				s.applyExtension(extension)
			}
		}
		return record.GetError("lease extension")
	})
}
