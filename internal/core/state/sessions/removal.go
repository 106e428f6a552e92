package sessions

import (
	"time"

	"github.com/rookline/lockcell/internal/core/state/codec"
	"github.com/rookline/lockcell/internal/core/state/slab"
	"github.com/rookline/lockcell/internal/core/state/txn"
	"github.com/rookline/lockcell/internal/protocol/wire"
)

// minLargeRecordCount exceeds the records of the sessions that a backlog defers because nobody awaits their few locks.
const minLargeRecordCount = 25

// CountRecords returns the number of claims, ephemeral files and results of s.
func (s *Session) CountRecords() int {
	return int(s.ClaimCount) + int(s.EphemeralFileCount) + int(s.ResultCount)
}

// GetEndCause returns why s has ended, if it has.
func (s *Session) GetEndCause() wire.Event_Cause {
	switch {
	case s.endCause != 0:
		return wire.Event_Cause(s.endCause)
	case s.IsRevoked:
		return wire.Event_SESSION_REVOKED
	default:
		return wire.Event_SESSION_EXPIRED
	}
}

// FindRemovable prefers a session that has had no step yet.
func (t *Table) FindRemovable() slab.Reference {
	if due := t.FindDue(); due != slab.None {
		return due
	}
	refresh := func(due slab.Timer) (slab.Timer, bool) { return due, t.Get(due.Target).ID == due.ID }
	return t.removalOrder.FindDue(txn.UnlimitedWork, refresh)
}

// Delete deletes a session that owns nothing, and has no record of KindEndedSession.
func (t *Table) Delete(r slab.Reference) {
	s := t.Get(r)
	key, value := t.encodeSession(s)
	t.tx.Writes.Remove(key, codec.HashRecord(key, value))
	t.key = codec.BuildNumberKey(t.key, codec.KindSessionLease, s.ID)
	t.tx.Writes.Remove(t.key, t.leaseHashes[r])
	t.releaseRenewalRecord(s.latestRenewal)
	t.remove(r)
	t.tx.Header.SessionCount--
}

// SetEndCause ends s by a close or a restore. Its removal must follow at once.
func (s *Session) SetEndCause(cause wire.Event_Cause) { s.endCause = uint8(cause) }

// DeferRemoval stores that the session r has ended, so that later entries continue its removal.
func (t *Table) DeferRemoval(r slab.Reference) {
	s := t.Get(r)
	s.Deadline, s.endCause = 0, uint8(s.GetEndCause())
	t.writeSessionLease(s)
	t.key = codec.BuildNumberKey(t.key, codec.KindEndedSession, s.ID)
	t.value = codec.AppendNumbers(t.value[:0], uint64(s.endCause), uint64(s.CountRecords()))
	t.tx.Writes.Replace(t.key, t.value, codec.AbsentRecord)
	t.queueRemoval(r, s.CountRecords())
}

// queueRemoval takes the number of records that the session r had when its removal was deferred.
func (t *Table) queueRemoval(r slab.Reference, recordCount int) {
	s := t.Get(r)
	t.removalOrder.Add(slab.Timer{Deadline: time.Duration(recordCount), ID: s.ID, Target: r})
	if recordCount >= minLargeRecordCount && s.GetEndCause() != wire.Event_SESSION_CLOSED {
		t.largeExpiredIDs[s.ID] = true
	}
}

// IsRemovingLargeSession reports whether the removal of an expired session with many records is deferred.
func (t *Table) IsRemovingLargeSession() bool { return len(t.largeExpiredIDs) > 0 }

// EndDeferredRemoval deletes the record that DeferRemoval has stored for s.
func (t *Table) EndDeferredRemoval(s *Session) {
	delete(t.largeExpiredIDs, s.ID)
	t.key = codec.BuildNumberKey(t.key, codec.KindEndedSession, s.ID)
	t.tx.Writes.Delete(t.key)
}
