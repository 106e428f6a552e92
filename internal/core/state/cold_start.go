package state

// coldStartCounterGap is the increase of a counter that is ahead of the wall clock at a cold start. It is
// 72 minutes in microseconds, so the clock overtakes a counter that was ahead only because of clock skew.
const coldStartCounterGap = 1 << 32

// raiseCounters skips the revisions, sequencers and session IDs that entries lost in a cold start may
// have issued. floor is the Unix time in microseconds.
func (m *Machine) raiseCounters(floor uint64) {
	h := &m.header
	for _, counter := range []*uint64{&h.Revision, &h.Sequencer, &h.SessionID} {
		if *counter < floor {
			*counter = floor
		} else {
			*counter += coldStartCounterGap
		}
	}
}
