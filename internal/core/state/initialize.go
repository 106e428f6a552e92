package state

import (
	"cmp"
	"time"

	"github.com/rookline/lockcell/internal/core/generation"
	"github.com/rookline/lockcell/internal/core/state/txn"
	"github.com/rookline/lockcell/internal/protocol/logwire"
	"github.com/rookline/lockcell/internal/protocol/wire"
	"github.com/rookline/lockcell/internal/storage/kv"
)

// PrepareRestore detaches a store that was filled from a backup from the log of its old cell. The
// Initialize entry of the new cell completes the restore.
func PrepareRestore(store kv.Store) error {
	return txn.RewriteRoot(store, nil,
		func(h *txn.Header) { h.Index, h.Term, h.IsInitialized, h.IsRestored = 0, 0, false, true })
}

// DelayGrants follows PrepareRestore. The new cell then grants no lock for at least delay, because
// a holder of the old cell may have a longer lease or lock-delay than any that the backup knows.
// effectiveDelay exceeds delay if the leases and lock-delays that the backup knows require it.
func DelayGrants(store kv.Store, delay time.Duration) (effectiveDelay time.Duration, err error) {
	err = txn.RewriteRoot(store, nil, func(h *txn.Header) {
		h.GrantsResumeAt = h.LeaseClock + delay
		effectiveDelay = max(delay, h.GetMinGrantDelay())
	})
	return effectiveDelay, err
}

// initialize applies the first Initialize entry of a cell, and ignores any later one.
func (m *Machine) initialize(entry *logwire.Initialize) {
	h, minCounter := &m.tx.Header, entry.Floor
	if h.IsInitialized {
		return
	}
	m.tx.UpgradeFormat(cmp.Or(entry.StateFormat, FormatVersion))
	if h.Format >= wire.StateFormat6 {
		h.CounterOffset = entry.Generation * generation.Step
	} else if m.tx.HasFormat5() {
		minCounter = h.InitializeCounterOffset(minCounter, cmp.Or(entry.TimeUnixUs, minCounter))
	}
	for _, counter := range []*uint64{&h.Revision, &h.Sequencer, &h.SessionID} {
		if h.IsRestored && minCounter <= *counter {
			// The old cell counted ahead of minCounter, and kept counting after the backup.
			*counter += minCounter
		}
		*counter = max(*counter, minCounter)
	}
	if h.IsRestored {
		h.GrantsResumeAt = max(h.GrantsResumeAt, h.LeaseClock+m.computeGrantDelay(entry))
		// The cell does not serve yet, and must then show no ephemeral file of the old one.
		m.tx.Work.BeginStep(txn.UnlimitedWork)
		for _, ended := range m.sessions.ListInOrder() {
			m.sessions.Get(ended).SetEndCause(wire.Event_CELL_RESTORED)
			m.removeSession(ended)
			m.tx.DiscardEvents()
		}
		m.registry.RemoveAll()
		h.Revision++
	} else if entry.ReplacesCell && m.tx.HasFormat5() {
		h.GrantsResumeAt = h.LeaseClock + wire.MaxSessionLease + wire.MaxLockDelay
	}
	h.IsInitialized, h.IsRestored = true, false
	m.tx.DropWatchHistory()
}

// computeGrantDelay returns for how long a holder of the replaced cell may still rely on its lock.
func (m *Machine) computeGrantDelay(entry *logwire.Initialize) time.Duration {
	if !entry.IsSealed {
		return max(m.tx.Header.GetMinGrantDelay(), time.Duration(entry.GrantDelayMs)*time.Millisecond)
	}
	longestLease := wire.DefaultSessionLease
	for _, reference := range m.sessions.ListInOrder() {
		if session := m.sessions.Get(reference); session.ClaimCount > 0 {
			longestLease = max(longestLease, session.GetLease())
		}
	}
	return longestLease + m.tx.Header.LongestLockDelay
}

// SetMetadata replaces Position.Metadata of a stored state. It follows PrepareRestore and DelayGrants, which clear it.
func SetMetadata(store kv.Store, metadata []byte) error {
	return txn.RewriteRoot(store, metadata, func(*txn.Header) {})
}
