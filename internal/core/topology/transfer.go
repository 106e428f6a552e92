package topology

import "time"

const (
	// maxTransferTime bounds the result of a transferMeter, and with it the timeouts of a candidate.
	maxTransferTime = 500 * time.Millisecond
	// transferTimeDecayDivisor is the time in which a recorded transfer time falls to 0, in units of maxTransferTime.
	transferTimeDecayDivisor = 10
)

// transferMeter measures how long an entry takes to arrive after the parent's status has named it. That is 0 unless the
// entries fill a link. Statuses are then late or lost on every such link, and a change of parent would send the same
// entries and commands again.
type transferMeter struct {
	// awaitedIndex is 0, or was named by a status at announcedAt and has not arrived.
	awaitedIndex uint64
	announcedAt  time.Duration
	// peak is the longest recent transfer time, as of peakAt.
	peak, peakAt time.Duration
}

// recordStatus takes the parent's latest status, which arrived at heardAt. A silence therefore extends no timeout.
func (m *transferMeter) recordStatus(heardAt time.Duration, confirmedIndex, nextIndex uint64) {
	switch waitTime := min(heardAt-m.announcedAt, maxTransferTime); {
	case confirmedIndex < nextIndex:
		m.awaitedIndex = 0
	case m.awaitedIndex < nextIndex:
		m.awaitedIndex, m.announcedAt = confirmedIndex, heardAt
	case waitTime > m.getTransferTime(heardAt):
		m.peak, m.peakAt = waitTime, heardAt
	}
}

func (m *transferMeter) getTransferTime(now time.Duration) time.Duration {
	return max(m.peak-(now-m.peakAt)/transferTimeDecayDivisor, 0)
}

// GetTransferTime returns the longest recent time from the parent's announcement of an entry to its arrival.
func (s *Selector) GetTransferTime(now time.Duration) time.Duration {
	return s.transfers.getTransferTime(now)
}
