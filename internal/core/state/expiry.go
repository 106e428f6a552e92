package state

import (
	"math"

	"github.com/rookline/lockcell/internal/core/state/results"
	"github.com/rookline/lockcell/internal/core/state/sessions"
	"github.com/rookline/lockcell/internal/core/state/slab"
	"github.com/rookline/lockcell/internal/core/state/txn"
	"github.com/rookline/lockcell/internal/protocol/logwire"
	"github.com/rookline/lockcell/internal/protocol/wire"
)

// smallStepRecordCount covers a session with a few locks and its spare results.
const smallStepRecordCount = 2 * results.SpareResultSlots

// MaxExtraExpiryBudgets bounds logwire.Entry.ExtraExpiryBudgets. It is part of the state format.
const MaxExtraExpiryBudgets = 31

// hasCloseBudget leaves a large session to an entry with an expiry batch, because the primary paces only those.
func (m *Machine) hasCloseBudget(closed *sessions.Session) bool {
	return m.tx.HasCommandBudget() &&
		(!m.defersLargeSteps || closed.ClaimCount+uint32(closed.EphemeralFileCount) <= smallStepRecordCount)
}

// performExpiryBatch gives sessions, locks and retained results a budget each, so that none delays another.
// The budget grows with commandCount, so that expiries keep their share of a saturated cell.
func (m *Machine) performExpiryBatch(commandCount int, body *logwire.Entry) {
	budget, hasExpiryBatch := txn.ChangeWork*commandCount, !body.DefersDueWork
	if hasExpiryBatch {
		budget = max(budget, m.tx.Bounds.MaxExpiryWorkPerEntry)
	}
	limits := stepLimits{work: min(budget, m.tx.Bounds.MaxExpiryWorkPerEntry), recordCount: math.MaxInt}
	if !hasExpiryBatch {
		limits.recordCount = max(budget/txn.ChangeWork, smallStepRecordCount)
	}
	sessionLimits, removeSession := limits, m.removeSession
	if hasExpiryBatch && body.ExtraExpiryBudgets > 0 && m.tx.Header.Format >= wire.StateFormat6 {
		removeSession = m.removeSessionOfBacklog
		sessionLimits.work *= 1 + int(min(body.ExtraExpiryBudgets, MaxExtraExpiryBudgets))
	}
	countRecords := func(r slab.Reference) int { return m.sessions.Get(r).CountRecords() }
	m.performSteps(sessionLimits, m.sessions.FindRemovable, removeSession, countRecords)
	m.performSteps(limits, m.locks.FindDueLock, m.locks.EndLockDelay, m.locks.GetWaiterCount)
	m.performSteps(limits, m.locks.FindDueWaiter, m.locks.ExpireWaiter, m.locks.CountAffectedWaiters)
	// A command retains at most two results, so removal keeps up with any load.
	m.results.ExpireResultRuns(m.results.ExpireQueuedResults(budget/txn.ChangeWork + commandCount + 1))
	if hasExpiryBatch {
		m.files.ContinueCountingFiles()
	}
}

// stepLimits ends the steps of one kind after work units, or before one with over recordCount records. The last step
// can exceed work, so an entry without an expiry batch begins no large step.
type stepLimits struct{ work, recordCount int }

func (m *Machine) performSteps(
	limits stepLimits, findDue func() slab.Reference, performStep func(slab.Reference),
	countRecords func(slab.Reference) int,
) {
	m.tx.Work.BeginPhase()
	for m.tx.Work.GetDone() < limits.work {
		due := findDue()
		if due == slab.None || countRecords(due) > limits.recordCount {
			break
		}
		m.tx.Work.AddDeletion()
		m.tx.Work.BeginStep(m.tx.Bounds.MaxWorkPerStep)
		performStep(due)
	}
}

// describeRemovals sets the fields from which the primary learns how late the takeovers are.
func (m *Machine) describeRemovals(position *Position) {
	if due := m.sessions.FindDue(); due != slab.None {
		position.ExpiredAt = m.sessions.Get(due).Deadline
	}
	position.IsRemovingLargeSession = m.sessions.IsRemovingLargeSession()
}

func (m *Machine) hasDueExpiry() bool {
	return m.sessions.FindRemovable() != slab.None || m.locks.FindDueLock() != slab.None ||
		m.locks.FindDueWaiter() != slab.None || m.results.HasDueRetainedResult() || m.quotas.FindCounting() != nil
}
