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

func (h *header) getMaxCounter() uint64 { return max(h.Revision, h.Sequencer, h.SessionID) }
