package txn

import (
	"time"

	"github.com/rookline/lockcell/internal/core/generation"
	"github.com/rookline/lockcell/internal/protocol/wire"
)

// ColdStartCounterGap is the increase of a counter that is ahead of the wall clock at a cold start. It is
// 72 minutes in microseconds, so the clock overtakes a counter that was ahead only because of clock skew.
const ColdStartCounterGap = 1 << 32

// RaiseCounters skips the revisions, sequencers and session IDs that entries lost in a cold start may
// have issued. Those entries can include another cold start, so the new values follow the clock, not the old ones.
func (t *Txn) RaiseCounters(timeUnixUs uint64) {
	h := &t.Header
	minCounter := timeUnixUs + h.CounterOffset
	for _, counter := range []*uint64{&h.Revision, &h.Sequencer, &h.SessionID} {
		if *counter < minCounter {
			*counter = minCounter
		} else {
			*counter += ColdStartCounterGap
		}
	}
}

// raiseCounterOffset is the rule of format 5. It takes effect if minCounter or a counter is ahead of the clock. Earlier
// formats do not record minCounter, so it rounds up, and all states and backup files of one cell give the same offset.
func (h *Header) raiseCounterOffset(minCounter, timeUnixUs uint64) {
	const offsetUnit = 1 << 52
	if clockMinimum := timeUnixUs + h.CounterOffset; minCounter > clockMinimum || h.getMaxCounter() >= clockMinimum {
		h.CounterOffset = (max(minCounter, h.getMaxCounter()) + offsetUnit - 1) / offsetUnit * offsetUnit
	}
}

func (h *Header) getMaxCounter() uint64 { return max(h.Revision, h.Sequencer, h.SessionID) }

// GetMinGrantDelay returns for how long after a restore a holder of the old cell may still rely on its lock.
func (h *Header) GetMinGrantDelay() time.Duration {
	return max(h.LongestLease, wire.DefaultSessionLease) + h.LongestLockDelay
}

// InitializeCounterOffset returns the effective minCounter of a new cell of format 5. That of a restored one follows
// the clock, so that it exceeds the counters of the old cell, and of any cell that was restored from the same file.
func (h *Header) InitializeCounterOffset(minCounter, timeUnixUs uint64) uint64 {
	h.raiseCounterOffset(minCounter, timeUnixUs)
	if h.IsRestored {
		return timeUnixUs + h.CounterOffset
	}
	return minCounter
}

// GetGeneration returns the generation of the cell.
func (p Position) GetGeneration() uint64 { return p.CounterOffset / generation.Step }

// InferGeneration returns the generation that a cell must exceed to replace the one that had p. It is above
// GetGeneration if the counters are far ahead of the clock, or if an upgrade of that cell would raise its generation.
func (p Position) InferGeneration(timeUnixUs uint64) uint64 {
	if p.Format >= wire.StateFormat5 {
		return max(p.GetGeneration(), generation.FindNearest(p.MaxCounter, timeUnixUs))
	}
	var upgraded Header
	upgraded.raiseCounterOffset(p.MaxCounter, timeUnixUs)
	return upgraded.CounterOffset / generation.Step
}
