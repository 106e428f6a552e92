package state

// coldStartCounterGap is the increase of a counter that is ahead of the wall clock at a cold start. It is
// 72 minutes in microseconds, so the clock overtakes a counter that was ahead only because of clock skew.
const coldStartCounterGap = 1 << 32

// raiseCounters skips the revisions, sequencers and session IDs that entries lost in a cold start may
// have issued. Those entries can include another cold start, so the new values follow the clock, not the old ones.
func (m *Machine) raiseCounters(timeUnixUs uint64) {
	h := &m.header
	floor := timeUnixUs + h.CounterOffset
	for _, counter := range []*uint64{&h.Revision, &h.Sequencer, &h.SessionID} {
		if *counter < floor {
			*counter = floor
		} else {
			*counter += coldStartCounterGap
		}
	}
}

// raiseCounterOffset takes effect if floor or a counter is ahead of the clock. Earlier formats do not record their floor,
// so it rounds up, and every state and backup file of one cell gives the same offset.
func (h *header) raiseCounterOffset(floor, timeUnixUs uint64) {
	const offsetUnit = 1 << 52
	if clockFloor := timeUnixUs + h.CounterOffset; floor > clockFloor || h.getMaxCounter() >= clockFloor {
		h.CounterOffset = (max(floor, h.getMaxCounter()) + offsetUnit - 1) / offsetUnit * offsetUnit
	}
}

func (h *header) getMaxCounter() uint64 { return max(h.Revision, h.Sequencer, h.SessionID) }
