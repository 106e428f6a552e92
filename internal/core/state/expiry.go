package state

import (
	"github.com/rookline/lockcell/internal/core/state/results"
	"github.com/rookline/lockcell/internal/core/state/sessions"
	"github.com/rookline/lockcell/internal/core/state/slab"
	"github.com/rookline/lockcell/internal/core/state/txn"
)

// smallStepRecordCount covers a session with a few locks and its spare results.
const smallStepRecordCount = 2 * results.SpareResultSlots

// hasCloseBudget leaves a large session to an entry with an expiry batch, because the primary paces only those.
func (m *Machine) hasCloseBudget(closed *sessions.Session) bool {
	return m.tx.HasCommandBudget() &&
		(!m.defersLargeSteps || closed.ClaimCount+uint32(closed.EphemeralFileCount) <= smallStepRecordCount)
}

// performExpiryBatch gives sessions, locks and retained results a budget each, so that none delays another.
// The budget grows with commandCount, so that expiries keep their share of a saturated cell.
func (m *Machine) performExpiryBatch(commandCount int, hasExpiryBatch bool) {
	budget := txn.ChangeWork * commandCount
	if hasExpiryBatch {
		budget = max(budget, m.tx.Bounds.MaxExpiryWorkPerEntry)
	}
	countRecords := func(r slab.Reference) int { return m.sessions.Get(r).CountRecords() }
	m.performSteps(budget, hasExpiryBatch, m.sessions.FindRemovable, m.removeSession, countRecords)
	m.performSteps(budget, hasExpiryBatch, m.locks.FindDueLock, m.locks.EndLockDelay, m.locks.GetWaiterCount)
	m.performSteps(budget, hasExpiryBatch, m.locks.FindDueWaiter, m.locks.ExpireWaiter, m.locks.CountAffectedWaiters)
	// A command retains at most two results, so removal keeps up with any load.
	m.results.ExpireResultRuns(m.results.ExpireQueuedResults(budget/txn.ChangeWork + commandCount + 1))
	if hasExpiryBatch {
		m.files.ContinueCountingFiles()
	}
}

// performSteps lets its last step exceed budget, so an entry without an expiry batch begins no large step.
func (m *Machine) performSteps(
	budget int, hasExpiryBatch bool, findDue func() slab.Reference, performStep func(slab.Reference),
	countRecords func(slab.Reference) int,
) {
	m.tx.Work.BeginPhase()
	for m.tx.Work.GetDone() < min(budget, m.tx.Bounds.MaxExpiryWorkPerEntry) {
		due := findDue()
		if due == slab.None || !hasExpiryBatch && countRecords(due) > max(budget/txn.ChangeWork, smallStepRecordCount) {
			break
		}
		m.tx.Work.AddDeletion()
		m.tx.Work.BeginStep(m.tx.Bounds.MaxWorkPerStep)
		performStep(due)
	}
}

func (m *Machine) hasDueExpiry() bool {
	return m.sessions.FindRemovable() != slab.None || m.locks.FindDueLock() != slab.None ||
		m.locks.FindDueWaiter() != slab.None || m.results.HasDueRetainedResult() || m.quotas.FindCounting() != nil
}
