package sessions

import (
	"time"

	"github.com/rookline/lockcell/internal/base/defect"
	"github.com/rookline/lockcell/internal/core/state/slab"
	"github.com/rookline/lockcell/internal/protocol/logwire"
	"github.com/rookline/lockcell/internal/protocol/wire"
)

// GetLastRenewalTime requires that the removal of s has not been deferred.
func (s *Session) GetLastRenewalTime() time.Duration { return s.getStoredDeadline() - s.GetLease() }

// getExpiryClock returns the time with which session deadlines are compared.
func (t *Table) getExpiryClock() time.Duration {
	if defect.IsEnabled(defect.ExpireEarly) {
		return t.tx.Header.LeaseClock + t.tx.Header.LongestLease/3
	}
	return t.tx.Header.LeaseClock
}

// IsAlive is false from the deadline on, even while the session waits for its removal.
func (t *Table) IsAlive(s *Session) bool { return t.getExpiryClock() < s.Deadline }

func (t *Table) startLease(s *Session) {
	s.Deadline, s.extensionEpoch = t.tx.Header.LeaseClock+s.GetLease(), uint32(t.tx.Header.ExtensionCount)
	s.extendedMs = 0
}

// Renew executes RenewSessions.
func (t *Table) Renew(request *wire.RenewSessions, caller *logwire.Caller) *wire.Error {
	t.references = t.references[:0]
	var deniedIDs []uint64
	for _, id := range request.SessionIds {
		found, s := t.Find(id)
		switch {
		case s == nil || !t.IsAlive(s) || s.IsRevoked:
			found = slab.None
		case !t.IsOwner(s, caller):
			return newNotOwnerError(id, caller)
		case !s.acceptsSecret(t.tx.Secret):
			found, deniedIDs = slab.None, append(deniedIDs, id)
		}
		t.references = append(t.references, found)
	}
	result := t.tx.Reply.SetRenewal()
	result.DeniedSessionIds = deniedIDs
	for index, found := range t.references {
		if found == slab.None {
			result.EndedSessionIds = append(result.EndedSessionIds, request.SessionIds[index])
			continue
		}
		s := t.Get(found)
		if result.LeaseMs == 0 || uint32(s.leaseMs) < result.LeaseMs {
			result.LeaseMs = uint32(s.leaseMs)
		}
		if request.Number == 0 || request.Number > s.renewalNumber {
			s.renewalNumber = max(s.renewalNumber, request.Number)
			t.startLease(s)
			t.recordRenewal(s)
		}
	}
	return nil
}

// FindDue returns the earliest expired session whose removal has not begun, or slab.None.
func (t *Table) FindDue() slab.Reference {
	return t.timers.FindDue(t.getExpiryClock(), t.refreshTimer)
}

// Revoke prevents further renewals of the session with id.
func (t *Table) Revoke(id uint64) *wire.Error {
	_, s, err := t.FindOwned(id, nil)
	if err == nil {
		s.IsRevoked = true
		t.writeSessionLease(s)
	}
	return err
}
