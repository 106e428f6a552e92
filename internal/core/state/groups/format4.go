package groups

import (
	"github.com/rookline/lockcell/internal/core/state/sessions"
	"github.com/rookline/lockcell/internal/core/state/txn"
	"github.com/rookline/lockcell/internal/protocol/wire"
)

// The rules that format 5 has replaced, for the entries that precede the upgrade. They must never change.

// recordFormat4Crash precedes the deletion of w, whose session s has ended. It has no effect in another format.
func (t *Table) recordFormat4Crash(w *worker, s *sessions.Session) {
	if t.tx.Header.Format == wire.StateFormat4 && s.GetEndCause() == wire.Event_SESSION_EXPIRED {
		t.recordCrash(w, max(w.joinedAt, t.tx.Header.LeaseClock-s.GetLease()))
	}
}

// checkFormat4ShardQuota checks the growth of g to shardCount in formats 3 and 4, which have no shares.
func (t *Table) checkFormat4ShardQuota(g *group, shardCount uint32) *wire.Error {
	totalCount := t.shardCount + uint64(shardCount-g.ShardCount)
	return txn.CheckQuota("max_lock_claims", totalCount, t.tx.Header.Limits.MaxLockClaims)
}

// checkPlacementStorage is checkGroupStorage for a cordon, a pin, a cost or a disabled shard. Operators need those in a
// full cell too, and their number is limited, so from format 5 on only checkDiskPressure refuses them.
func (t *Table) checkPlacementStorage(addedBytes uint64) *wire.Error {
	if t.tx.HasFormat5() {
		return nil
	}
	return t.checkGroupStorage(addedBytes)
}
