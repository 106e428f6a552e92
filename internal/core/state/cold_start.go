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

// inferCounterOffset is for a state of an earlier format, which does not record its floor. A lead that cold starts cannot
// explain is a floor, and gives the same offset as the restore of an earlier backup file does.
func (h *header) inferCounterOffset(timeUnixUs uint64) {
	const maxColdStartLead = 1024 * coldStartCounterGap
	if h.CounterOffset = max(h.getMaxCounter(), timeUnixUs) - timeUnixUs; h.CounterOffset > maxColdStartLead {
		h.CounterOffset = h.getMaxCounter()
	}
}

func (h *header) getMaxCounter() uint64 { return max(h.Revision, h.Sequencer, h.SessionID) }
