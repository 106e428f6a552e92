package state

import "cmp"

// SimulationBounds lower fixed limits, so that a short simulated run reaches them. 0 keeps a limit.
type SimulationBounds struct {
	// ExpiryWorkPerEntry bounds the records that one entry removes.
	ExpiryWorkPerEntry int
	// WatchSegmentBytes is the least amount of watch history that is retained.
	WatchSegmentBytes uint64
}

// SetSimulationBounds must precede Apply, with the same lowered bounds on every replica of the cell.
func (m *Machine) SetSimulationBounds(lowered SimulationBounds) {
	m.bounds.maxExpiryWorkPerEntry = cmp.Or(lowered.ExpiryWorkPerEntry, m.bounds.maxExpiryWorkPerEntry)
	m.bounds.watchSegmentBytes = cmp.Or(lowered.WatchSegmentBytes, m.bounds.watchSegmentBytes)
}
