package state

import (
	"cmp"
	"time"

	"github.com/rookline/lockcell/internal/protocol/logwire"
	"github.com/rookline/lockcell/internal/protocol/wire"
	"github.com/rookline/lockcell/internal/storage/kv"
)

// PrepareRestore detaches a store that was filled from a backup from the log of its old cell. The
// Initialize entry of the new cell completes the restore.
func PrepareRestore(store kv.Store) error {
	return rewriteHeader(store, func(h *header) { h.Index, h.Term, h.IsInitialized, h.IsRestored = 0, 0, false, true })
}

// DelayGrants follows PrepareRestore. The new cell then grants no lock for at least delay, because
// a holder of the old cell may have a longer lease or lock-delay than any that the backup knows.
// effectiveDelay exceeds delay if the leases and lock-delays that the backup knows require it.
func DelayGrants(store kv.Store, delay time.Duration) (effectiveDelay time.Duration, err error) {
	err = rewriteHeader(store, func(h *header) {
		h.GrantsResumeAt = h.LeaseClock + delay
		effectiveDelay = max(delay, h.getMinGrantDelay())
	})
	return effectiveDelay, err
}

func (h *header) getMinGrantDelay() time.Duration {
	return max(h.LongestLease, wire.DefaultSessionLease) + h.LongestLockDelay
}

func rewriteHeader(store kv.Store, change func(*header)) error {
	stored, err := readRoot(store)
	if err != nil {
		return err
	}
	change(&stored.header)
	batch := store.NewBatch()
	writeRoot(batch, nil, &stored.header, nil, &stored.digest)
	return batch.Commit(0)
}

// initializeCounterOffset returns the effective floor of a new cell. That of a restored one follows the clock, so that it
// exceeds the counters of the old cell, and of any cell that was restored from the same backup file.
func (h *header) initializeCounterOffset(floor, timeUnixUs uint64) uint64 {
	h.raiseCounterOffset(floor, timeUnixUs)
	if h.IsRestored {
		return timeUnixUs + h.CounterOffset
	}
	return floor
}

// initialize applies the first Initialize entry of a cell, and ignores any later one.
func (m *Machine) initialize(entry *logwire.Initialize) {
	h, floor := &m.header, entry.Floor
	if h.IsInitialized {
		return
	}
	m.upgradeFormat(cmp.Or(entry.StateFormat, FormatVersion))
	if m.hasFormat5() {
		floor = h.initializeCounterOffset(floor, cmp.Or(entry.TimeUnixUs, floor))
	}
	for _, counter := range []*uint64{&h.Revision, &h.Sequencer, &h.SessionID} {
		if h.IsRestored && floor <= *counter {
			// The old cell counted ahead of the floor, and kept counting after the backup.
			*counter += floor
		}
		*counter = max(*counter, floor)
	}
	if h.IsRestored {
		h.GrantsResumeAt = max(h.GrantsResumeAt, h.LeaseClock+h.getMinGrantDelay())
		// The cell does not serve yet, and must then show no ephemeral file of the old one.
		m.work.beginStep(unlimitedWork)
		for _, ended := range m.sessions.listInOrder() {
			m.sessions.get(ended).endCause = uint8(wire.Event_CELL_RESTORED)
			m.removeSession(ended)
			m.events.reset()
		}
		h.Revision++
	} else if entry.ReplacesCell && m.hasFormat5() {
		h.GrantsResumeAt = h.LeaseClock + wire.MaxSessionLease + wire.MaxLockDelay
	}
	h.IsInitialized, h.IsRestored = true, false
	m.dropWatchHistory()
}
