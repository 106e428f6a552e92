package state

import "cmp"

// SimulationBounds lower fixed limits, so that a short simulated run reaches them. 0 keeps a limit.
type SimulationBounds struct {
	// ExpiryWorkPerEntry and WorkPerStep bound the records that one entry, and one step of it, removes.
	ExpiryWorkPerEntry, WorkPerStep int
	// AnswersClosesAtOnce returns one result for each command, in its own entry. It changes no state, and
	// is for a machine that answers no client.
	AnswersClosesAtOnce bool
	// WatchSegmentBytes is the least amount of watch history that is retained.
	WatchSegmentBytes uint64
	// FileHistoryBytes is the most file history that is retained.
	FileHistoryBytes uint64
}

// SetSimulationBounds must precede Apply, with the same lowered bounds on every replica of the cell. It also gives
// the lock history few buckets, which changes no answer.
func (m *Machine) SetSimulationBounds(lowered SimulationBounds) {
	m.tx.Bounds.MaxExpiryWorkPerEntry = cmp.Or(lowered.ExpiryWorkPerEntry, m.tx.Bounds.MaxExpiryWorkPerEntry)
	m.tx.Bounds.MaxWorkPerStep = cmp.Or(lowered.WorkPerStep, m.tx.Bounds.MaxWorkPerStep)
	m.tx.Bounds.AnswersClosesAtOnce = lowered.AnswersClosesAtOnce
	m.tx.Bounds.WatchSegmentBytes = cmp.Or(lowered.WatchSegmentBytes, m.tx.Bounds.WatchSegmentBytes)
	m.tx.Bounds.LockHistoryBucketCount, m.tx.Bounds.LockHistoryTurnBytes = 3, 128
	m.tx.Bounds.LockHistoryRoundsPerCompaction, m.tx.Bounds.MaxFileHistoryBytes = 4, lowered.FileHistoryBytes
}
